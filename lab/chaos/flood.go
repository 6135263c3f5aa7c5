package chaos

import (
	"context"
	"errors"
	"fmt"
	"os/exec"
	"slices"
	"sync"
	"time"

	"rowlock/internal/node/api"
	"rowlock/lab/cores"
	"rowlock/lab/local"
	"rowlock/lab/traffic"
	"rowlock/lab/workload"
)

// Flood runs traffic.Audit with its flood, at two owners that each share a core with a busy loop and get a sixth of it.
// Three coordinators, which own nothing, and four client processes have the other cores. Each of those processes is cut off
// four times in the flood. The cuts are not in the history, so they excuse nothing.
//
// Of Config it reads the binaries, Dir and Live. The rest is fixed, so that all runs can be compared.
type Flood struct {
	Config
	Cores    cores.Set
	NoBreaks bool
}

const (
	floodCoordinators, floodOwners, floodProcesses = 3, 2, 4
	floodSeed                                      = 7
	floodRate, floodAuditRate                      = 4000, 400 // of each process, and as Audit.Rate
	floodRun                                       = time.Minute
	starvedNiceness                                = 7 // beside a busy loop, that leaves a sixth of the core

	// Process n is first cut off n seconds after firstBreak, so no two are at once.
	firstBreak, breakLength, breakEvery, breaks = 17 * time.Second, 900 * ms, 8 * time.Second, 4
)

// Run returns an error only if the run could not be made. What it found is in the Result.
func (f Flood) Run(ctx context.Context) (*Result, error) {
	if len(f.Cores) <= floodOwners {
		return nil, fmt.Errorf("a flood needs more than %d cores", floodOwners)
	}
	f.Nodes, f.Clients, f.Shards, f.Budget = floodCoordinators+floodOwners, auditClients, traffic.AuditShards, traffic.AuditBudget
	f.Seed, f.Rate = floodSeed, floodAuditRate
	r, starved, others := newRun(ctx, f.Config), f.Cores[:floodOwners], []string{"taskset", "-c", f.Cores[floodOwners:].String()}
	r.seeds = floodCoordinators
	for part := 1; part <= floodProcesses; part++ {
		r.addClient(part, traffic.ClientOptions{}, "--audit", fmt.Sprint("--flood=", floodRate)).wrap = others
	}
	setup := local.Config{Coordinators: floodCoordinators, Wrap: func(i int, argv []string) []string {
		if i < floodCoordinators {
			return slices.Concat(others, argv, []string{"--capacity=0"})
		}
		return slices.Concat([]string{"taskset", "-c", fmt.Sprint(starved[i-floodCoordinators]), "nice", "-n", fmt.Sprint(starvedNiceness)}, argv, []string{"--capacity=1"})
	}}
	return r.conduct(setup, traffic.Client{Audit: traffic.Audit{On: true}}.Settings(), checkAfterwards, func() error {
		if err := r.awaitEqualShares(); err != nil {
			return err
		}
		ctx, cancel := context.WithCancel(ctx)
		var all sync.WaitGroup
		defer all.Wait()
		defer cancel()
		for _, core := range starved {
			all.Go(func() {
				local.RunChild(exec.CommandContext(ctx, "taskset", "-c", fmt.Sprint(core), "sh", "-c", "while :; do :; done"), func(err error) {
					if err != nil {
						r.problem("starving core %d: %v", core, err)
					}
				})
			})
		}
		workload.Sleep(ctx, time.Second)
		stop, err := r.startClients(floodRun)
		if err != nil {
			return err
		}
		defer stop()
		for _, c := range r.clients {
			if !f.NoBreaks {
				all.Go(func() { r.breakAgainAndAgain(ctx, c) })
			}
		}
		return r.awaitClients()
	})
}

func (r *run) awaitEqualShares() error {
	ctx, cancel := context.WithTimeout(r.ctx, recovery)
	defer cancel()
	unequal := func(n api.NodeStatus) bool { return len(n.Shards) != 0 && len(n.Shards) != r.Shards/floodOwners }
	for {
		status, err := r.admin.Status(ctx, r.cluster.Seeds()[0])
		if err == nil && status.Ready && !slices.ContainsFunc(status.Nodes, unequal) {
			return nil
		}
		if !workload.Sleep(ctx, 300*ms) {
			return errors.Join(errors.New("the owners did not get equal shares"), err)
		}
	}
}

func (r *run) breakAgainAndAgain(ctx context.Context, c *client) {
	for n := range time.Duration(breaks) {
		if !workload.Sleep(ctx, time.Until(r.start.Add(firstBreak+time.Duration(c.part)*time.Second+n*breakEvery))) {
			return
		}
		if err := c.disturb(ctx, "cut", breakLength); err != nil {
			r.problem("cutting off %s: %v", c.name, err)
		}
	}
}
