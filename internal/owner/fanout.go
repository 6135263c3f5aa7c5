package owner

import (
	"time"

	"rowlock/internal/clock"
	"rowlock/internal/deadlock"
	"rowlock/internal/locktable"
	"rowlock/internal/wire"
)

// A waiter with several blockers multiplies every probe that reaches it, and a tangle of such waiters can bury a node's
// links, renewals and all. So branching draws on one allowance of time; following a chain or a ring is free.
// When the allowance runs low a fresh probe takes one edge only. A periodic one, which must miss nothing, waits its turn.
const (
	manyEdges = 8 // past this, even reading them is charged

	// What is charged: several times the real cost, so that all this takes a small part of a core.
	messageCost = 20 * time.Microsecond
	edgeCost    = 200 * time.Nanosecond
	allowance   = 20 * time.Millisecond

	maxPostponed = 4096
)

type postponed struct {
	waiter deadlock.TxnID
	shard  *shard
	probe  *wire.Probe
}

func (o *Owner) spend(cost time.Duration) { o.spent = max(o.spent, o.now).Add(cost) }

func (o *Owner) affordable() bool { return o.affordableAt() <= o.now }

func (o *Owner) affordableAt() clock.Time { return o.spent.Add(-allowance) }

// ration returns the edges of rec that p is to cross now.
func (o *Owner) ration(rec *record, p *wire.Probe) []locktable.Edge {
	short := !o.affordable() || p.Fresh && o.spent.Sub(o.now) > allowance/2
	if origin := o.find(deadlock.IDOf(p.Origin), rec.shard); origin != nil && (short || rec.wide) {
		// That is a cycle. Once it is broken, another probe looks for the next.
		if e, found := rec.locks.EdgeTo(origin.locks, 0); found {
			return append(o.edges[:0], e)
		}
	}
	if rec.wide && !o.affordable() {
		o.postpone(rec, p)
		return nil
	}
	edges := o.edgesOf(rec)
	if len(edges) <= 1 || !short {
		return edges
	}
	o.postpone(rec, p)
	return edges[o.counts.Probes%uint64(len(edges)):][:1]
}

func (o *Owner) postpone(rec *record, p *wire.Probe) {
	if !p.Fresh && len(o.postponed) < maxPostponed {
		o.postponed = append(o.postponed, postponed{rec.id(), rec.shard, p})
	}
}

func (o *Owner) resume() {
	for len(o.postponed) > 0 && o.affordable() {
		next := o.postponed[0]
		o.postponed = o.postponed[1:]
		if rec := o.find(next.waiter, next.shard); rec != nil && rec.shard == next.shard && o.serves(rec.shard) {
			o.search(rec, next.probe)
			o.work(rec.shard)
		}
	}
}
