package main

import (
	"context"
	"encoding/json"
	"errors"
	"os"
	"slices"
	"syscall"
	"time"

	"rowlock"
	"rowlock/internal/node/api"
	"rowlock/lab/local"
)

// pause outlasts a client's lease of 1.5 s, and the time after which a prepared part is recovered.
const pause = 2500 * time.Millisecond

// The moments at which a process is trapped, each as a part of the statement that follows.
const (
	beforeWrite        = "set balance"
	beforePrepare      = "prepare transaction"       // a transfer has validated, and has written nothing
	beforeDecision     = "decisions (attempt, work)" // its parts are prepared
	afterDecision      = "commit prepared"           // it has committed at home, and nowhere else
	afterLocksPrepared = "insert into undecided"
	afterCommit        = "delete from undecided" // its locks are still prepared
)

// everyFault is one round.
var everyFault = []string{
	"pause the settlement", "kill a database", "kill an owner", "pause an owner", "pause a database",
	"pause a writer", "pause undecided", "kill undecided", "kill decided", "kill the settlement", "cut the power", "lose the logs",
}

// everyPowerCut has one at each step of a settlement's two-phase commit.
var everyPowerCut = []string{"cut the power unprepared", "cut the power with the locks prepared", "cut the power undecided", "cut the power", "cut the power committed"}

// Each fault returns once what it harmed runs again.
var faults = map[string]func(*harness, context.Context) error{
	"pause the settlement": trapped(0, syscall.SIGSTOP, beforeWrite, "just before it writes"),
	"kill the settlement":  trapped(0, syscall.SIGKILL, afterDecision, "with the settlement committed on one server of three"),
	"pause a writer":       trapped(1, syscall.SIGSTOP, beforePrepare, "between Validate and its writes"),
	"pause undecided":      trapped(2, syscall.SIGSTOP, beforeDecision, "just before it decides to commit"),
	"pause when prepared":  trapped(0, syscall.SIGSTOP, beforeDecision, "with the settlement prepared, but not decided"),
	"kill undecided":       trapped(0, syscall.SIGKILL, beforeDecision, "with the settlement prepared, but not decided"),
	"kill decided":         trapped(1, syscall.SIGKILL, afterDecision, "with a transfer committed on one server of two"),
	"kill an owner":        func(h *harness, ctx context.Context) error { return h.harmOwner(ctx, 0, syscall.SIGKILL) },
	"pause an owner":       func(h *harness, ctx context.Context) error { return h.harmOwner(ctx, 1, syscall.SIGSTOP) },
	"kill a database": func(h *harness, ctx context.Context) error {
		h.say("database 1 is killed")
		h.postgres[1].Kill()
		return h.postgres[1].Start(ctx)
	},
	"pause a database": func(h *harness, _ context.Context) error {
		h.say("database 2 is paused for %v", pause)
		h.postgres[2].Signal(syscall.SIGSTOP)
		time.Sleep(pause)
		h.postgres[2].Signal(syscall.SIGCONT)
		return nil
	},

	"cut the power unprepared":              powerCut(beforeWrite, "with nothing prepared", false),
	"cut the power with the locks prepared": powerCut(afterLocksPrepared, "with the settlement's locks prepared, and no server", false),
	"cut the power undecided":               powerCut(beforeDecision, "with the settlement prepared, but not decided", false),
	"cut the power":                         powerCut(afterDecision, "with the settlement committed on one server of three", false),
	"cut the power committed":               powerCut(afterCommit, "with the settlement committed, and its locks not yet released", false),
	"lose the logs":                         powerCut(afterDecision, "with the settlement committed on one server of three, and every lock node loses its log", true),
}

// trapped returns a fault that pauses or kills a clerk at one moment of its work.
func trapped(number int, signal syscall.Signal, before, moment string) func(*harness, context.Context) error {
	return func(h *harness, ctx context.Context) error {
		p := h.processes[number]
		_ = json.NewEncoder(p.input).Encode(trap{Before: before, Signal: signal})
		if <-p.events != "trapped" {
			return nil // it has failed, and so has the run
		} else if signal == syscall.SIGKILL {
			h.say("process %d is killed %s", number, moment)
			<-p.events
			return h.startClerk(ctx, number)
		}
		h.say("process %d is paused for %v, %s", number, pause, moment)
		time.Sleep(pause)
		return p.Process.Signal(syscall.SIGCONT)
	}
}

// powerCut returns a fault that kills the settlement's process at one moment, with every lock node and every database.
// The other processes stay, so their transfers are waiting when the nodes are back. Unless logs are lost, the cluster must be ready
// before that process starts again, and so with nobody's recovery.
func powerCut(before, moment string, losesLogs bool) func(*harness, context.Context) error {
	return func(h *harness, ctx context.Context) error {
		p := h.processes[0]
		_ = json.NewEncoder(p.input).Encode(trap{Before: before, Signal: syscall.SIGKILL})
		if <-p.events != "trapped" {
			return nil // it has failed, and so has the run
		}
		<-p.events
		h.say("the power is cut at process 0, the lock nodes and the databases, %s", moment)
		if err := h.restartServers(ctx, losesLogs); err != nil {
			return err
		}
		if h.cluster == nil {
			return h.startClerk(ctx, 0)
		} else if losesLogs {
			return errors.Join(h.startClerk(ctx, 0), h.cluster.WaitReady(ctx))
		}
		return errors.Join(h.cluster.WaitReady(ctx), h.startClerk(ctx, 0))
	}
}

// harmOwner kills or pauses the lock node that owns one database's accounts, until another has taken over.
func (h *harness) harmOwner(ctx context.Context, server int, signal os.Signal) error {
	if h.cluster == nil {
		return nil
	}
	table := (firstTable + rowlock.Table(server)).String()
	owner, err := api.Client{}.Owner(ctx, h.Seeds[0], table)
	if err != nil {
		return err
	}
	i := slices.IndexFunc(h.cluster.Nodes(), func(n local.Node) bool { return n.Name == owner.Node })
	h.say("lock node %s, which owns the accounts of database %d, is %v", owner.Node, server, map[os.Signal]string{syscall.SIGKILL: "killed", syscall.SIGSTOP: "paused"}[signal])
	if err := h.cluster.Signal(i, signal); err != nil {
		return err
	}
	for now := owner; now.Epoch <= owner.Epoch && ctx.Err() == nil; time.Sleep(100 * time.Millisecond) {
		now, _ = api.Client{}.Owner(ctx, h.Seeds[(i+1)%len(h.Seeds)], table)
	}
	_ = h.cluster.Signal(i, syscall.SIGCONT) // one that was killed starts again by itself
	return h.cluster.WaitReady(ctx)
}
