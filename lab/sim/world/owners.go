package world

import (
	"slices"

	"rowlock/internal/clock"
	"rowlock/internal/core/deadlock"
	"rowlock/internal/core/dispatch"
	"rowlock/internal/core/keyspace"
	"rowlock/internal/core/locktable"
	"rowlock/internal/core/owner"
	"rowlock/internal/net/wire"
)

// Owners are all those of one node, with the methods of one. They do as package server's workers do, but in turn.
type Owners struct {
	node   *Node
	all    []*owner.Owner
	shards *dispatch.Map
	turn   int // for Work
}

func newOwners(n *Node, count int, config owner.Config, limits func(keyspace.Table) locktable.Limits) *Owners {
	os := &Owners{node: n, shards: dispatch.NewMap(config.Shards, count)}
	config.Shared = owner.NewShared()
	for range count {
		o := owner.New(config)
		o.SetLimits(limits)
		os.all = append(os.all, o)
	}
	return os
}

// Of returns the owner of a shard.
func (os *Owners) Of(shard int) *owner.Owner { return os.all[os.shards.Owner(shard)] }

// Handling returns the request to which the node is replying, if any: one that has just come, or one that was deferred.
func (n *Node) Handling() *wire.Request {
	for _, o := range n.Owner.all {
		if r := o.TakenUp(); r != nil {
			return r
		}
	}
	return &n.Request
}

func (os *Owners) assign(shard int) *owner.Owner {
	if os.shards.Assign(shard) {
		for _, k := range os.node.world.conns {
			if k.node == os.node {
				k.far.Extend()
			}
		}
	}
	return os.Of(shard)
}

// any calls f with every owner.
func (os *Owners) any(f func(*owner.Owner) bool) (some bool) {
	for _, o := range os.all {
		some = f(o) || some
	}
	return some
}

func (os *Owners) due() clock.Time {
	due := os.all[0].Due()
	for _, o := range os.all[1:] {
		due = min(due, o.Due())
	}
	return due
}

func (os *Owners) tick(now clock.Time) {
	for _, o := range os.all {
		if len(os.all) == 1 || o.Due() <= now {
			o.Tick(now)
		}
	}
}

func (os *Owners) busy() bool { return slices.ContainsFunc(os.all, (*owner.Owner).Busy) }

func (os *Owners) work(now clock.Time) {
	os.turn = (os.turn + 1) % len(os.all)
	if o := os.all[os.turn]; len(os.all) == 1 || o.Busy() {
		o.Work(now)
	}
}

func (os *Owners) stalled(now clock.Time) bool {
	return os.any(func(o *owner.Owner) bool { return o.Stalled(now) })
}

func (os *Owners) setLease(until, now clock.Time) {
	for _, o := range os.all {
		o.SetLease(until, now)
	}
}

func (os *Owners) setRoutes(routes []*wire.Route, now clock.Time) {
	for _, o := range os.all {
		o.SetRoutes(routes, now)
	}
}

// Kill is owner.Owner.Kill.
func (os *Owners) Kill(id deadlock.TxnID, reason string, now clock.Time) bool {
	return os.any(func(o *owner.Owner) bool { return o.Kill(id, reason, now) })
}

// Stats is owner.Owner.Stats.
func (os *Owners) Stats(now clock.Time) (stats owner.Stats) {
	for _, o := range os.all {
		stats.Add(o.Stats(now))
	}
	return stats
}
