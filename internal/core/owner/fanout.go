package owner

import (
	"time"

	"rowlock/internal/clock"
	"rowlock/internal/core/deadlock"
	"rowlock/internal/core/locktable"
	"rowlock/internal/net/wire"
)

// allowances cap all that a node spends on probes, or a tangle could bury its links, renewals and all.
// They are apart so that a tangle, which spends the first, does not hold up a simple cycle beside it.
// When one of the first two runs out the node asks for a sweep and drops fresh probes. Periodic ones wait their turn.
type allowances struct {
	branching deadlock.Allowance // for waiters with several blockers, which multiply every probe that reaches them
	following deadlock.Allowance // for those with one, and for confirmations
	rounds    deadlock.Allowance // for periodic nudges
	ahead     deadlock.Allowance // for the nudges of a scout that is turned away, past its first
}

const (
	// Branching pays for each edge that it reads, on top of its messages: most of them lead nowhere new.
	edgeCost  = 10 * time.Microsecond
	manyEdges = 128 // past this they cost a tenth, and are not even read unless that is allowed

	maxPostponed = 1024 // of each length
)

// afford passes on whether some work is allowed, and asks for a sweep if not.
func (o *Owner) afford(allowed bool) bool {
	o.wantsSweep = o.wantsSweep || !allowed
	return allowed
}

// giveWay charges a step of a sweep to the probes that it competes with. In a large tangle the sweep does far more
// with the time. They are never set back by more than a round.
func (o *Owner) giveWay() {
	for _, a := range []*deadlock.Allowance{&o.branching, &o.rounds} {
		if a.Allows(o.now.Add(round)) {
			a.Spend(2*deadlock.MessageCost, o.now)
		}
	}
}

// ration returns the edges of rec that p is to cross now, what pays for them, and whether p is to go on with the walk.
func (o *Owner) ration(rec *record, walk *locktable.Walk, p *wire.Probe) (_ []locktable.Edge, _ *deadlock.Allowance, more bool) {
	branches, follows := o.branching.Allows(o.now), o.following.Admits(p, o.now)
	if origin := o.find(deadlock.IDOf(p.Origin), rec.shard); origin != nil && follows && (!branches || rec.wide) {
		// That is a cycle. Once it is broken, another probe looks for the next.
		if e, found := rec.locks.EdgeTo(origin.locks, 0); found {
			return append(o.edges[:0], e), &o.following, false
		}
	}
	before := *walk
	if branches || !rec.wide && !rec.branched {
		edges := o.edgesOf(rec, walk)
		if walk.Done() && (len(edges) == 0 || len(edges) == 1 && follows) {
			return edges, &o.following, false
		} else if branches && (len(edges) > 1 || !p.Fresh || !walk.Done()) {
			return edges, &o.branching, !walk.Done()
		}
	}
	o.wantsSweep = true
	o.postpone(rec, before.Afresh(), p)
	return nil, nil, false
}

// A bookmark finds a record again, unless it has gone.
type bookmark struct {
	txn   deadlock.TxnID
	shard *shard
}

func (rec *record) bookmark() bookmark { return bookmark{rec.id(), rec.shard} }

func (o *Owner) reopen(b bookmark) *record {
	if rec := o.find(b.txn, b.shard); rec != nil && rec.shard == b.shard && o.serves(rec.shard) {
		return rec
	}
	return nil
}

type postponed struct {
	waiter bookmark
	walk   locktable.Walk // as far as the probe has got with its edges
	probe  *wire.Probe
}

// postponedProbes are kept by the length of their path, the last for all longer ones.
// They break what no sweep can. A tangle's cycles are mostly short, and breaking those thins it for the rest.
type postponedProbes [6][]postponed

func (q *postponedProbes) shortest() *[]postponed {
	for i := range q {
		if len(q[i]) > 0 {
			return &q[i]
		}
	}
	return nil
}

func (o *Owner) postpone(rec *record, walk locktable.Walk, p *wire.Probe) {
	if q := &o.postponed[min(int(p.Length), len(o.postponed)-1)]; !p.Fresh && len(*q) < maxPostponed {
		*q = append(*q, postponed{rec.bookmark(), walk, p})
	}
}

// resume does one slice of what had to wait its turn, if that is allowed.
func (o *Owner) resume() {
	effort := o.config.Slice
	for q := o.postponed.shortest(); effort > 0 && q != nil && o.branching.Allows(o.now); q = o.postponed.shortest() {
		effort -= 8
		next := (*q)[0]
		*q = (*q)[1:]
		if rec := o.reopen(next.waiter); rec != nil {
			o.search(rec, &next.walk, next.probe)
			o.work(rec.shard)
		}
	}
	for effort = o.config.Slice; effort > 0 && len(o.unnudged) > 0 && o.rounds.Allows(o.now); o.unnudged = o.unnudged[1:] {
		effort--
		if rec := o.reopen(o.unnudged[0]); rec != nil {
			o.nudge(rec, false, &o.rounds)
			o.remindWanted(rec)
		}
	}
}

// resumeAt returns the earlier of due and when resume has something to do. It leaves time to earn a batch.
func (o *Owner) resumeAt(due clock.Time) clock.Time {
	if o.postponed.shortest() != nil {
		due = min(due, o.branching.Due().Add(time.Millisecond))
	}
	if len(o.unnudged) > 0 {
		due = min(due, o.rounds.Due().Add(time.Millisecond))
	}
	return due
}
