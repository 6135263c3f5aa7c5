package main

import (
	"bufio"
	"context"
	"encoding/json"
	"fmt"
	"io"
	"os"
	"os/exec"
	"sync"
	"syscall"
	"time"

	"github.com/jackc/pgx/v5"

	"rowlock"
	"rowlock/examples/ledger/books"
	"rowlock/internal/node/api"
	"rowlock/lab/local"
	"rowlock/lab/local/localtest"
	"rowlock/lab/peer"
)

const (
	accounts = rowlock.Table(1)
	busy     = 16 // accounts above the settled ones, which most transfers use
	opening  = 1_000_000
	interest = 1
	clerks   = 4
	pause    = 2500 * time.Millisecond // a lease is 1.5 s
)

type harness struct {
	scenario
	say       func(format string, args ...any)
	cluster   *local.Cluster
	processes []*process
	log       log
}

type process struct {
	*exec.Cmd
	input  io.Closer
	events chan string // "ready" and "paused"; closed when it has ended
}

func run(ctx context.Context, s scenario, out io.Writer) (r report, err error) {
	ctx, fail := context.WithCancelCause(ctx)
	defer fail(nil)
	began := time.Now()
	h := &harness{scenario: s, log: log{changes: map[int64]int64{}}, say: func(format string, args ...any) {
		fmt.Fprintf(out, "%5.1fs  %s\n", time.Since(began).Seconds(), fmt.Sprintf(format, args...))
	}}
	url, stop, err := peer.ScratchPostgres(ctx, "--fsync=off", "--jit=off") // PostgreSQL itself is never crashed here
	if err != nil {
		return r, err
	}
	defer stop()
	db, err := h.openAccounts(ctx, url)
	if err != nil {
		return r, err
	}
	defer db.Close(ctx)
	dir, err := os.MkdirTemp("", "rowlock-ledger-")
	if err != nil {
		return r, err
	}
	defer os.RemoveAll(dir)
	binary, err := localtest.Build()
	if err != nil {
		return r, err
	}
	if h.cluster, err = local.Start(ctx, local.Config{Binary: binary, Dir: dir, Nodes: 3, Restart: true}); err != nil {
		return r, err
	}
	defer h.cluster.Stop()
	h.say("PostgreSQL has %d accounts, and 3 lock nodes serve", s.Settled+busy+1)

	var running sync.WaitGroup
	if err := h.work(ctx, url, &running, fail); err != nil {
		fail(err)
	}
	if running.Wait(); ctx.Err() != nil {
		return r, context.Cause(ctx)
	}
	if r, err = h.audit(ctx, db); err == nil {
		h.say("%s", r)
	}
	return r, err
}

func (h *harness) openAccounts(ctx context.Context, url string) (*pgx.Conn, error) {
	db, err := pgx.Connect(ctx, url)
	if err != nil {
		return nil, err
	}
	script := books.Schema + fmt.Sprintf("insert into accounts select id, %d from generate_series(0, %d) id; analyze;", opening, h.Settled+busy)
	if h.Without != "" { // without locks there are no fences either
		script += "drop trigger fence on accounts;"
	}
	_, err = db.Exec(ctx, script)
	return db, err
}

// work starts the clerks, does the faults in turn, and tells the clerks to stop once the settlement has committed.
func (h *harness) work(ctx context.Context, url string, running *sync.WaitGroup, fail func(error)) error {
	for number := range clerks {
		p, output, err := startClerk(ctx, clerk{scenario: h.scenario, Seeds: h.cluster.Seeds(), URL: url, Number: number})
		if err != nil {
			return err
		}
		defer p.input.Close()
		h.processes = append(h.processes, p)
		running.Go(func() {
			defer close(p.events)
			h.log.follow(output, p.events)
			if err := p.Wait(); err != nil {
				fail(fmt.Errorf("process %d: %w", number, err))
			} else if number == 0 {
				h.say("the settlement of %d accounts has committed", h.Settled)
			}
		})
		<-p.events
	}
	h.say("process 0 settles, and %d others transfer", clerks-1)
	time.Sleep(time.Second)
	for round := 0; round < max(h.Kills, h.Pauses) && ctx.Err() == nil; round++ {
		if round < h.Kills {
			if err := h.killOwner(ctx); err != nil {
				return err
			}
		}
		if round < h.Pauses {
			h.pause((round + 1) % clerks)
		}
	}
	<-h.processes[0].events
	return nil
}

func startClerk(ctx context.Context, c clerk) (p *process, output *bufio.Scanner, err error) {
	self, err := os.Executable()
	if err != nil {
		return nil, nil, err
	}
	config, _ := json.Marshal(c)
	p = &process{Cmd: exec.CommandContext(ctx, self), events: make(chan string, 1)}
	p.Env, p.Stderr = append(os.Environ(), clerkEnv+"="+string(config)), os.Stderr
	if p.input, err = p.StdinPipe(); err != nil {
		return nil, nil, err
	}
	pipe, err := p.StdoutPipe()
	if err != nil {
		return nil, nil, err
	}
	return p, bufio.NewScanner(pipe), p.Start()
}

func (h *harness) killOwner(ctx context.Context) error {
	owner, err := api.Client{}.Owner(ctx, h.cluster.Seeds()[0], accounts.String())
	if err != nil {
		return err
	}
	for i, node := range h.cluster.Nodes() {
		if node.Name == owner.Node {
			h.say("killing %s, which owns the accounts", node.Name)
			_ = h.cluster.Signal(i, os.Kill)
		}
	}
	// Another owner serves, and the dead node has started again.
	for now := owner; now.Epoch <= owner.Epoch && ctx.Err() == nil; time.Sleep(100 * time.Millisecond) {
		now, _ = api.Client{}.Owner(ctx, h.cluster.Seeds()[0], accounts.String())
	}
	return h.cluster.WaitReady(ctx)
}

func (h *harness) pause(number int) {
	p := h.processes[number]
	_ = p.Process.Signal(syscall.SIGUSR1)
	if <-p.events != "paused" {
		return // the settlement has finished
	}
	h.say("process %d is paused for %v, just before it writes", number, pause)
	time.Sleep(pause)
	_ = p.Process.Signal(syscall.SIGCONT)
}
