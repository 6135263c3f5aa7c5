package node

import (
	"context"
	"maps"
	"sync"
	"sync/atomic"
	"time"

	"rowlock/internal/clock"
	"rowlock/internal/cluster/placement"
	"rowlock/internal/cluster/record"
	"rowlock/internal/core/keyspace"
	"rowlock/internal/core/locktable"
	"rowlock/internal/node/server"
)

// An agent makes the lock server hold what the map says that one incarnation owns.
// It acts on the map's state, never on its events, so a step that fails is simply taken again.
type agent struct {
	node   *node
	server *server.Server
	in     *placement.Incarnation
	ctx    context.Context
	slots  []slot
	limit  epochLimit
	moving chan struct{} // limits the shards that are frozen at once

	publishing sync.Mutex
	published  *placement.Map
}

// A slot is what the server has of one shard. Whoever has put a token in turn may touch the rest.
type slot struct {
	turn  chan struct{}
	used  atomic.Bool // somebody has had the turn
	phase phase
	epoch uint64
}

type phase int

const (
	absent  phase = iota
	serving       // at epoch
	frozen        // it was served here at epoch
	staged        // it was served elsewhere at epoch
)

func newAgent(n *node, srv *server.Server, in *placement.Incarnation, shards int) *agent {
	a := &agent{node: n, server: srv, in: in, ctx: in.Context(), slots: make([]slot, shards), moving: make(chan struct{}, movesAtOnce),
		published: &placement.Map{Shards: make([]record.Shard, shards)}}
	for i := range a.slots {
		a.slots[i].turn = make(chan struct{}, 1)
	}
	return a
}

// run returns once the incarnation has ended and the server holds nothing.
func (a *agent) run() {
	var workers sync.WaitGroup
	before := &placement.Map{Shards: make([]record.Shard, len(a.slots))}
	for a.ctx.Err() == nil {
		m, changed := a.latest()
		for i, s := range m.Shards {
			if s.Revision != before.Shards[i].Revision && (s.Owner.ID == a.in.ID || a.slots[i].used.Load()) {
				workers.Go(func() { a.settle(i) })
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
		a.slots[i].turn <- struct{}{} // and keep it: no late hand-over may stage anything
		a.drop(i)
	}
}

// latest returns the newest map, having passed its coordinators, routes and settings on.
func (a *agent) latest() (*placement.Map, <-chan struct{}) {
	a.publishing.Lock()
	defer a.publishing.Unlock()
	m, changed := a.in.View.Map()
	old := a.published
	if m == old || a.ctx.Err() != nil { // the next incarnation may be of another raft group
		return m, changed
	}
	a.node.asker.follow(a.in, m)
	var routes []server.Route
	for i, s := range m.Shards {
		if s.Epoch != old.Shards[i].Epoch {
			routes = append(routes, server.Route{Shard: i, Epoch: s.Epoch, Addr: s.Owner.Addr})
		}
	}
	if old.Version == 0 || !maps.Equal(m.Tables, old.Tables) {
		a.server.SetLimits(limits(m.Tables))
	}
	if len(routes) > 0 {
		a.server.SetRoutes(routes)
	}
	a.published = m
	return m, changed
}

func limits(tables record.Tables) func(keyspace.Table) locktable.Limits {
	of := func(table string) locktable.Limits {
		s := tables.Of(table)
		return locktable.Limits{Budget: s.Budget, ExactLimit: s.ExactLimit, KeepGaps: s.Policy == record.KeepGaps}
	}
	fallback, special := of(record.Default), map[keyspace.Table]locktable.Limits{}
	for name := range tables {
		if table, err := keyspace.ParseTable(name); err == nil {
			special[table] = of(name)
		}
	}
	return func(table keyspace.Table) locktable.Limits {
		if l, ok := special[table]; ok {
			return l
		}
		return fallback
	}
}

// take waits for a shard's turn.
func (a *agent) take(ctx context.Context, shard int) (done func(), err error) {
	select {
	case a.slots[shard].turn <- struct{}{}:
		a.slots[shard].used.Store(true)
		return func() { <-a.slots[shard].turn }, nil
	case <-ctx.Done():
		return nil, ctx.Err()
	}
}

// settle takes steps until the server and the shard's record agree.
func (a *agent) settle(shard int) {
	done, err := a.take(a.ctx, shard)
	if err != nil {
		return
	}
	defer done()
	for a.ctx.Err() == nil {
		m, _ := a.latest()
		settled, err := a.step(shard, m.Shards[shard])
		if settled {
			return
		}
		if err != nil && clock.Sleep(a.ctx, 50*time.Millisecond) == nil {
			a.node.log.Debug("a shard's step failed", "shard", shard, "err", err)
		}
	}
}

func (a *agent) step(shard int, s record.Shard) (settled bool, err error) {
	switch slot := &a.slots[shard]; {
	case s.Owner.ID != a.in.ID:
		if slot.phase != staged || slot.epoch != s.Epoch || s.Next.ID != a.in.ID {
			a.drop(shard)
		}
		return true, nil
	case slot.phase == absent || slot.epoch < s.Epoch:
		return false, a.open(shard, s)
	case slot.phase == frozen:
		// The move did not happen. Its receiver may have the state, so this epoch is over even so.
		return false, a.apply(placement.HandOver(shard, s, s.Owner))
	case s.Next.ID != "":
		return false, a.handOver(shard, s)
	}
	return true, nil
}

func (a *agent) open(shard int, s record.Shard) error {
	slot := &a.slots[shard]
	inherit := s.Inherit && slot.phase != absent && slot.epoch == s.Epoch-1
	if !inherit && slot.phase != absent {
		a.drop(shard)
	}
	if !a.claim(shard, s, inherit) {
		return nil
	}
	if err := a.reach(s.Epoch); err != nil {
		return err
	}
	if s.Inherit && !inherit {
		a.node.log.Error("a shard's locks were lost in a move", "shard", shard, "epoch", s.Epoch)
	}
	if err := a.server.Open(shard, s.Epoch, inherit); err != nil {
		a.node.log.Error("cannot open a shard", "shard", shard, "epoch", s.Epoch, "err", err)
		a.drop(shard)
		return err
	}
	slot.phase, slot.epoch = serving, s.Epoch
	return nil
}

// An epochLimit is the highest epoch that an incarnation may open: one that no later raft group can use again.
type epochLimit struct {
	mu      sync.Mutex
	highest uint64
}

// reach returns nil once the limit is at least epoch, which is in the agent's map. It asks the coordinators once in half a margin.
func (a *agent) reach(epoch uint64) error {
	a.limit.mu.Lock()
	defer a.limit.mu.Unlock()
	if epoch <= max(a.limit.highest, record.EpochMargin) {
		return nil
	}
	m, _ := a.in.View.Map()
	// An epoch from a while ago will do, and as a rule the disks have had that for long.
	c := record.Checkpoint{Cluster: a.in.Cluster(), Coordinators: m.Coordinators, Epoch: epoch - record.EpochMargin/2}
	if err := a.node.awaitSaved(a.ctx, c); err != nil {
		return err
	}
	a.limit.highest = c.Epoch + record.EpochMargin
	return nil
}

func (a *agent) drop(shard int) {
	if slot := &a.slots[shard]; slot.phase != absent {
		a.server.Drop(shard)
		slot.phase, slot.epoch = absent, 0
	}
	a.node.asker.forget(shard)
}

func (a *agent) apply(change placement.Change) error {
	ctx, cancel := context.WithTimeout(a.ctx, placement.CallLimit)
	defer cancel()
	return a.in.Apply(ctx, change)
}
