package shards

import (
	"context"
	"fmt"
	"log/slog"
	"maps"
	"sync"
	"sync/atomic"
	"time"

	"rowlock/internal/clock"
	"rowlock/internal/cluster/placement"
	"rowlock/internal/cluster/record"
	"rowlock/internal/core/held"
	"rowlock/internal/core/keyspace"
	"rowlock/internal/node/api"
	"rowlock/internal/node/renewal"
	"rowlock/internal/node/server"
)

// Config is what an Agent needs from its node.
type Config struct {
	In     *placement.Incarnation
	Server *server.Server
	Lease  *renewal.Renewer
	Peers  api.Client
	Moves  *MoveStats
	Log    *slog.Logger

	// AwaitSaved returns nil once a majority of the keepers have the checkpoint on disk.
	AwaitSaved func(context.Context, record.Checkpoint) error
	// A node that is draining takes a shard only from one that is stopping. That one takes none, and cannot keep any.
	Draining, Stopping func() bool
}

// An Agent looks after the shards of one incarnation.
type Agent struct {
	Config
	ctx    context.Context
	slots  []slot
	limit  epochLimit
	moving chan struct{} // a token for each shard that is being handed over

	copies atomic.Int32

	publishing sync.Mutex
	published  *placement.Map
	heard      record.Checkpoint // see Hear
	tables     record.Tables     // the settings in force
}

// A slot is what the server has of one shard. Whoever has put a token in mutex may touch the rest.
type slot struct {
	mutex chan struct{}
	used  atomic.Bool // somebody has held the mutex
	phase phase
	epoch uint64

	suggested []string // the IDs that this node has itself named as the shard's receiver
}

type phase int

const (
	absent  phase = iota
	serving       // at epoch
	frozen        // it was served here at epoch
	copying       // it is served elsewhere at epoch, and a part of it is here
	staged        // it was served elsewhere at epoch
)

// New passes the present map's routes and settings on to the lock server, and opens nothing yet.
func New(cfg Config) *Agent {
	shards := cfg.In.Cluster().Shards
	a := &Agent{Config: cfg, ctx: cfg.In.Context(), slots: make([]slot, shards), moving: make(chan struct{}, MovesAtOnce),
		published: &placement.Map{Shards: make([]record.Shard, shards)}, limit: epochLimit{raising: make(chan struct{}, 1)}}
	for i := range a.slots {
		a.slots[i].mutex = make(chan struct{}, 1)
	}
	a.latest()
	return a
}

// Run returns once the incarnation has ended and the server holds nothing.
func (a *Agent) Run() {
	var workers sync.WaitGroup
	workers.Go(a.renewEpochs)
	before := &placement.Map{Shards: make([]record.Shard, len(a.slots))}
	for a.ctx.Err() == nil {
		m, changed := a.latest()
		for i, s := range m.Shards {
			isOrWasHere := s.Owner.ID == a.In.ID || a.slots[i].used.Load()
			if isOrWasHere && s.Revision != before.Shards[i].Revision {
				workers.Go(func() { a.reconcile(i) })
			}
		}
		before = m
		select {
		case <-changed:
		case <-a.ctx.Done():
		}
	}
	workers.Wait()
	for i := range a.slots {
		a.slots[i].mutex <- struct{}{} // and keep it: no late hand-over may stage anything
		a.drop(i)
	}
}

// latest returns the newest map, having passed its coordinators, routes and settings on.
func (a *Agent) latest() (*placement.Map, <-chan struct{}) {
	a.publishing.Lock()
	defer a.publishing.Unlock()
	m, changed := a.In.View.Map()
	old := a.published
	if m == old || a.ctx.Err() != nil { // the next incarnation may be of another raft group
		return m, changed
	}
	a.publishSettings(m)
	var routes []server.Route
	for i, s := range m.Shards {
		if s.Epoch != old.Shards[i].Epoch {
			routes = append(routes, server.Route{Shard: i, Epoch: s.Epoch, Addr: s.Owner.Addr})
		}
	}
	if len(routes) > 0 {
		a.Server.SetRoutes(routes)
	}
	a.published = m
	return m, changed
}

// publishSettings passes on m's coordinators, and its settings unless later ones have been heard of. The caller holds publishing.
func (a *Agent) publishSettings(m *placement.Map) {
	inForce := *m
	if a.heard.Revision > m.Version {
		inForce.Tables = a.heard.Tables
	}
	a.Lease.Follow(a.In, &inForce)
	if a.published.Version == 0 || !maps.Equal(inForce.Tables, a.tables) {
		a.Server.SetLimits(limits(inForce.Tables))
	}
	a.tables = inForce.Tables
}

// Hear puts in force the settings of a checkpoint from another node, if that is later than the map.
// A lease does not depend on etcd, so an owner that cannot reach etcd may serve for ever.
func (a *Agent) Hear(c record.Checkpoint) {
	a.publishing.Lock()
	defer a.publishing.Unlock()
	isNews := c.Cluster.Group == a.In.Cluster().Group && c.Revision > max(a.published.Version, a.heard.Revision)
	if isNews && a.ctx.Err() == nil {
		a.heard = c
		a.publishSettings(a.published)
	}
}

// ForgetHeard goes by the map alone again, if etcd answers. What was heard may be from a history that an external etcd has lost.
// It must not run beside Hear.
func (a *Agent) ForgetHeard() {
	a.publishing.Lock()
	heard := a.heard.Revision > 0
	a.publishing.Unlock()
	if !heard {
		return
	}
	ctx, cancel := context.WithTimeout(a.ctx, placement.CallLimit)
	defer cancel()
	if _, err := a.In.View.Refresh(ctx); err != nil {
		return
	}
	a.latest()
	a.publishing.Lock()
	defer a.publishing.Unlock()
	if a.heard = (record.Checkpoint{}); a.ctx.Err() == nil {
		a.publishSettings(a.published)
	}
}

func limits(tables record.Tables) func(keyspace.Table) held.Limits {
	of := func(table string) held.Limits {
		s := tables.Of(table)
		return held.Limits{Budget: s.Budget, ExactLimit: s.ExactLimit, KeepGaps: s.Policy == record.KeepGaps}
	}
	fallback, special := of(record.Default), map[keyspace.Table]held.Limits{}
	for name := range tables {
		if table, err := keyspace.ParseTable(name); err == nil {
			special[table] = of(name)
		}
	}
	return func(table keyspace.Table) held.Limits {
		if l, ok := special[table]; ok {
			return l
		}
		return fallback
	}
}

func (a *Agent) lock(ctx context.Context, shard int) (unlock func(), err error) {
	select {
	case a.slots[shard].mutex <- struct{}{}:
		a.slots[shard].used.Store(true)
		return func() { <-a.slots[shard].mutex }, nil
	case <-ctx.Done():
		return nil, ctx.Err()
	}
}

// retryAfter is the pause after a step that failed: a tenth of the default lease, so that one failure adds little to a failover.
const retryAfter = 50 * time.Millisecond

// reconcile takes steps until the server and the shard's record agree.
func (a *Agent) reconcile(shard int) {
	unlock, err := a.lock(a.ctx, shard)
	if err != nil {
		return
	}
	defer unlock()
	for a.ctx.Err() == nil {
		m, _ := a.latest()
		done, err := a.step(shard, m.Shards[shard])
		if done {
			return
		}
		if err != nil {
			clock.Sleep(a.ctx, retryAfter)
			a.Log.Debug("a shard's step failed", "shard", shard, "err", err)
		}
	}
}

func (a *Agent) step(shard int, s record.Shard) (done bool, err error) {
	switch slot := &a.slots[shard]; {
	case s.Owner.ID != a.In.ID:
		arriving := slot.phase >= copying && slot.epoch == s.Epoch && s.Next.ID == a.In.ID
		if !arriving {
			a.drop(shard)
		}
		return true, nil
	case slot.phase == absent || slot.epoch < s.Epoch:
		return false, a.open(shard, s)
	case slot.phase == frozen: // the move did not happen: rule 4
		return false, a.apply(placement.HandOver(shard, s, s.Owner))
	case s.Next.ID != "":
		return false, a.handOver(shard, s)
	}
	return true, nil
}

func (a *Agent) open(shard int, s record.Shard) error {
	slot := &a.slots[shard]
	inherit := s.Inherit && slot.phase != absent && slot.phase != copying && slot.epoch == s.Epoch-1 // rule 3
	if !inherit && slot.phase != absent {
		a.drop(shard)
	}
	if slot.phase == serving { // rule 6
		a.Log.Info("a shard has used half of its epoch's fences, and begins the next", "shard", shard, "epoch", s.Epoch)
		slot.phase = frozen
		if err := a.endEpoch(shard); err != nil {
			return err
		}
	}
	if covered := a.awaitLease(shard, s, inherit); !covered {
		return nil
	}
	if err := a.raiseLimit(a.ctx, s.Epoch); err != nil {
		return err
	}
	if !inherit { // or the owner before has seen to it
		if err := a.In.Tally(a.ctx); err != nil {
			return err
		}
	}
	if s.Inherit && !inherit {
		a.Log.Error("a shard's locks were lost in a move", "shard", shard, "epoch", s.Epoch)
	}
	if err := a.Server.Open(shard, s.Epoch, inherit); err != nil {
		a.Log.Error("cannot open a shard", "shard", shard, "epoch", s.Epoch, "err", err)
		a.drop(shard)
		return err
	}
	slot.phase, slot.epoch = serving, s.Epoch
	return nil
}

// awaitLease waits until the lease covers the shard as s has it, or until s is out of date.
func (a *Agent) awaitLease(shard int, s record.Shard, inherited bool) (covered bool) {
	for {
		m, changed := a.latest()
		if m.Shards[shard].Revision != s.Revision || a.ctx.Err() != nil {
			return false
		}
		pending := a.Lease.Claim(shard, s.Epoch, inherited)
		if pending == nil {
			return true
		}
		select {
		case <-pending:
		case <-changed:
		case <-a.ctx.Done():
			return false
		}
	}
}

// An epochLimit is the highest epoch that an incarnation may open: one that no later raft group can use again.
type epochLimit struct {
	highest atomic.Uint64
	raising chan struct{} // a token while the keepers are asked
}

func (l *epochLimit) allows(epoch uint64) bool {
	return epoch <= max(l.highest.Load(), record.EpochMargin)
}

// raiseLimit returns nil once the limit is at least epoch, which is in the agent's map or next. It asks the keepers once in half a margin.
func (a *Agent) raiseLimit(ctx context.Context, epoch uint64) error {
	if a.limit.allows(epoch) {
		return nil
	}
	select {
	case a.limit.raising <- struct{}{}:
		defer func() { <-a.limit.raising }()
	case <-ctx.Done():
		return fmt.Errorf("the keepers have not saved enough for epoch %d: %w", epoch, ctx.Err())
	}
	if a.limit.allows(epoch) {
		return nil
	}
	m, _ := a.In.View.Map()
	// An epoch from a while ago will do, and as a rule the disks have had that for long.
	c := record.Checkpoint{Cluster: a.In.Cluster(), Coordinators: m.Coordinators, Epoch: epoch - record.EpochMargin/2}
	if err := a.AwaitSaved(ctx, c); err != nil {
		return err
	}
	a.limit.highest.Store(c.Epoch + record.EpochMargin)
	return nil
}

func (a *Agent) drop(shard int) {
	if slot := &a.slots[shard]; slot.phase != absent {
		a.Server.Drop(shard)
		slot.phase, slot.epoch, slot.suggested = absent, 0, nil
	}
	a.Lease.Forget(shard)
}

func (a *Agent) apply(change placement.Change) error {
	ctx, cancel := context.WithTimeout(a.ctx, placement.CallLimit)
	defer cancel()
	return a.In.Apply(ctx, change)
}
