package owner

import (
	"slices"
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
	manyEdges = 128 // past this, even reading them is charged

	// What is charged: several times the real cost, so that all this takes a small part of a core.
	messageCost = 20 * time.Microsecond
	edgeCost    = 200 * time.Nanosecond
	allowance   = 20 * time.Millisecond

	maxPostponed = 1024 // of each length

	// See excuse.
	queuePatience = 20 * time.Millisecond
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
	if short {
		edges = slices.DeleteFunc(edges, func(e locktable.Edge) bool { return e.Soft && o.excuse(rec, e.Call) })
	}
	if len(edges) <= 1 || !short {
		return edges
	}
	o.postpone(rec, p)
	return edges[o.counts.Probes%uint64(len(edges)):][:1]
}

// excuse lets a call pass those ahead of it without asking whether it is on a cycle. Most of a tangle is made of
// such calls, and passing is always safe. It is only unfair, so it is kept for when probes cannot keep up,
// and for calls that have waited a while and whose transaction, since a probe came, is holding someone up.
func (o *Owner) excuse(rec *record, call uint64) bool {
	if o.now.Sub(rec.waitingCall(call).since) < queuePatience {
		return false
	}
	o.pass(rec, call)
	return true
}

// postponedProbes are kept by the length of their path, the last for all longer ones.
// A tangle's cycles are mostly short, and breaking those thins it for the rest.
type postponedProbes [6][]postponed

func (q *postponedProbes) shortest() *[]postponed {
	for i := range q {
		if len(q[i]) > 0 {
			return &q[i]
		}
	}
	return nil
}

func (o *Owner) postpone(rec *record, p *wire.Probe) {
	if q := &o.postponed[min(int(p.Length), len(o.postponed)-1)]; !p.Fresh && len(*q) < maxPostponed {
		*q = append(*q, postponed{rec.id(), rec.shard, p})
	}
}

func (o *Owner) resume() {
	for q := o.postponed.shortest(); q != nil && o.affordable(); q = o.postponed.shortest() {
		next := (*q)[0]
		*q = (*q)[1:]
		if rec := o.find(next.waiter, next.shard); rec != nil && rec.shard == next.shard && o.serves(rec.shard) {
			o.search(rec, next.probe)
			o.work(rec.shard)
		}
	}
}
