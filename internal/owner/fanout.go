package owner

import (
	"time"

	"rowlock/internal/clock"
	"rowlock/internal/deadlock"
	"rowlock/internal/locktable"
	"rowlock/internal/wire"
)

// A waiter with many blockers multiplies every probe that reaches it, and a knot of such waiters can bury a node's
// links, renewals and all. So they draw on one allowance of time, which leaves other waiters' probes alone.
// When it runs low, fresh probes cross only a few edges or none. Periodic ones, which must miss nothing, wait their turn.
const (
	narrow = 8 // the most edges that cost nothing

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

func (o *Owner) spend(rec *record, cost time.Duration) {
	if rec.wide {
		o.spent = max(o.spent, o.now).Add(cost)
	}
}

func (o *Owner) affordable() bool { return o.affordableAt() <= o.now }

func (o *Owner) affordableAt() clock.Time { return o.spent.Add(-allowance) }

// thin leaves a fresh probe only a few edges once half the allowance is gone. In a knot, any will do.
func (o *Owner) thin(p *wire.Probe, edges []locktable.Edge) []locktable.Edge {
	if !p.Fresh || len(edges) <= narrow || o.spent.Sub(o.now) < allowance/2 {
		return edges
	}
	const few = 2
	from := int(o.counts.Probes % uint64(len(edges)-few+1))
	return edges[from : from+few]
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
