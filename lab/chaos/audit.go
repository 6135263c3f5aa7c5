package chaos

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"time"

	"rowlock/internal/core/holder"
	"rowlock/internal/net/wire"
	"rowlock/internal/node/api"
	"rowlock/lab/history"
	"rowlock/lab/local"
	"rowlock/lab/traffic"
	"rowlock/lab/workload"
)

// Audit runs traffic.Audit under one fault at a time. The cluster recovers between two, and each is recorded with what it may cost.
// Of Config it reads the binaries, Dir, Seed, Nodes, Zones, Rate, Kinds and Live.
type Audit struct {
	Config
	Duration         time.Duration // of the faults
	TLS, API, Crowds bool
	Restore          bool // adds that fault to the Kinds
}

const (
	auditClients = 5
	auditMemory  = 64 << 20 // each node's lock memory

	// The first client has the longest lease, which outlasts the usual faults. One has a lease between that and the default,
	// the last has a shorter one, and the rest have the default.
	longestLease      = 5 * time.Second
	longer, shorter   = 3, 4
	mostOfLongerLease = 4 * time.Second

	// failoverLimit is how soon a lost shard must grant again, even if its owner led etcd too.
	failoverLimit = 6 * time.Second
)

// An audit is one under way.
type audit struct {
	*run
	dice *rand.Rand
}

// Run returns an error only if the run could not be made. What it found is in the Result.
func (cfg Audit) Run(ctx context.Context) (*Result, error) {
	deck, err := cfg.deck()
	if err != nil {
		return nil, err
	}
	cfg.Clients, cfg.Shards, cfg.Budget = auditClients, traffic.AuditShards, traffic.AuditBudget
	a := audit{newRun(ctx, cfg.Config), rand.New(rand.NewPCG(cfg.Seed, 0))}
	settings := traffic.Client{Audit: traffic.Audit{On: true}}.Settings()
	return a.conduct(local.Config{TLS: cfg.TLS, LockMemory: auditMemory}, settings, checkLive, func() error {
		flags := []string{"--audit", fmt.Sprint("--crowds=", cfg.Crowds)}
		if cfg.API {
			flags, a.gateways = append(flags, "--api="+strings.Join(a.httpAddrs(), ",")), a.Nodes
		}
		for i := range auditClients {
			a.addClient(i, traffic.ClientOptions{Lease: a.drawLease(i)}, flags...).wrap = []string{"env", "GOMAXPROCS=2"}
		}
		return a.drive(deck, cfg.Duration)
	})
}

func (a audit) httpAddrs() (addrs []string) {
	for _, n := range a.cluster.Nodes() {
		addrs = append(addrs, n.HTTP)
	}
	return addrs
}

func (a audit) drawLease(client int) time.Duration {
	switch client {
	case 0:
		return longestLease
	case longer:
		return workload.Evenly(a.dice, holder.DefaultLease+ms, mostOfLongerLease)
	case shorter:
		return workload.Evenly(a.dice, wire.MinLease, holder.DefaultLease)
	}
	return holder.DefaultLease
}

// deck returns the faults to deal, one of each.
func (cfg Audit) deck() (deck []auditFault, _ error) {
	for _, name := range cfg.Kinds {
		if name != "harmless" && name != "none" && !slices.Contains(AuditKinds(), name) {
			return nil, fmt.Errorf("no fault is called %q; there are %v", name, AuditKinds())
		} else if !cfg.canLoseZone() && slices.ContainsFunc(zonedAuditFaults, func(f auditFault) bool { return f.name == name }) {
			return nil, fmt.Errorf("the fault %s needs at least 3 zones", name)
		}
	}
	faults := auditFaults
	if cfg.canLoseZone() {
		faults = slices.Concat(faults, zonedAuditFaults)
	}
	for _, f := range faults {
		byDefault := len(cfg.Kinds) == 0 && f.name != "restore" || cfg.Restore && f.name == "restore"
		if byDefault || slices.Contains(cfg.Kinds, f.name) || f.harmless && slices.Contains(cfg.Kinds, "harmless") {
			deck = append(deck, f)
		}
	}
	return deck, nil
}

func (a audit) drive(deck []auditFault, length time.Duration) error {
	a.result.Before = a.survey(a.admin.StatsAfterGC)
	if err := a.command("backup", a.backup(), "--addr", a.cluster.Seeds()[0], "--certs", a.cluster.Certs("admin")); err != nil {
		return err
	}
	stop, err := a.startClients(length + time.Hour) // they are stopped when the last fault is over
	if err != nil {
		return err
	}
	defer stop()
	for i := 0; time.Since(a.start) < length; i++ {
		// The checker gives a fault's effects a lease to end.
		if !workload.Sleep(a.ctx, holder.DefaultLease+workload.Evenly(a.dice, time.Second, 2*time.Second)) {
			return a.ctx.Err()
		}
		if len(deck) == 0 {
			continue
		}
		if i%len(deck) == 0 {
			a.dice.Shuffle(len(deck), func(i, j int) { deck[i], deck[j] = deck[j], deck[i] })
		}
		if err := a.strike(i+1, deck[i%len(deck)]); err != nil {
			a.problem("fault %d, %s: %v", i+1, deck[i%len(deck)].name, err)
		}
	}
	a.end = time.Now()
	for _, c := range a.clients {
		c.stop()
	}
	if err := a.awaitClients(); err != nil {
		return err
	}
	a.checkRecovery()
	return nil
}

// strike injects one fault, which counts as in force until the cluster has recovered.
func (a audit) strike(number int, f auditFault) error {
	status, err := a.settle()
	if err != nil {
		return err
	}
	b := &blow{before: status, step: step{node: a.dice.IntN(a.Nodes), client: a.dice.IntN(a.Clients), length: workload.Evenly(a.dice, time.Second, 4*time.Second)}}
	inject := f.plan(a, b)
	stall := history.Event{Note: fmt.Sprintf("#%d %s %s", number, f.name, b.what), Host: b.host, Details: &history.Details{Harm: &b.harm}}
	defer a.noteFault(f.name, stall)()
	err = inject()
	_, unsettled := a.settle()
	return errors.Join(err, unsettled)
}

// settle waits until every node is back and every shard serves.
func (a audit) settle() (api.Status, error) {
	ctx, cancel := context.WithTimeout(a.ctx, recovery)
	defer cancel()
	if err := a.cluster.WaitReady(ctx); err != nil {
		return api.Status{}, err
	}
	return a.admin.Status(ctx, a.cluster.Seeds()[0])
}
