package owner

import (
	"slices"

	"time"

	"rowlock/internal/clock"
	"rowlock/internal/core/deadlock"
	"rowlock/internal/core/locktable"
	"rowlock/internal/net/wire"
)

// A search multiplies at each waiter that has several blockers, so in a tangle probes could bury a node's links, renewals
// and all. They draw on one allowance. While that is spent the node asks for a sweep, and starts no fresh probes.
// Those under way wait their turn, because they must break the cycles that no sweep can see.

const (
	edgeCost = deadlock.MessageCost / 5 // for reading one, whether or not the probe crosses it
	// A probe that does not multiply may overdraw the allowance by so many messages: see mayProbe.
	overdraft = 2000 * deadlock.MessageCost
	// So many searches of each length wait. One that is dropped is started again by a later round.
	maxPostponed = 1024
)

// A postponed search goes on from where its walk has got to.
type postponed struct {
	waiter bookmark
	walk   locktable.Walk
	probe  *wire.Probe
}

// postponedProbes are kept by the length of their path, the last for all longer ones.
// A tangle's cycles are mostly short, and breaking those thins it for the rest.
type postponedProbes [6][]postponed

func (q *postponedProbes) add(p postponed) {
	if line := &q[min(int(p.probe.Length), len(q)-1)]; len(*line) < maxPostponed {
		*line = append(*line, p)
	}
}

func (q *postponedProbes) shortest() *[]postponed {
	for i := range q {
		if len(q[i]) > 0 {
			return &q[i]
		}
	}
	return nil
}

// afford passes on whether some work is allowed, and asks for a sweep if not.
func (o *Owner) afford(allowed bool) bool {
	o.wantsSweep = o.wantsSweep || !allowed
	return allowed
}

// mayProbe reports whether the allowance has room. What does not multiply may overdraw it, so a tangle holds up no simple cycle beside it.
func (o *Owner) mayProbe(fans bool) bool {
	return o.afford(o.probes.Allows(o.now) || !fans && o.probes.Allows(o.now.Add(overdraft)))
}

// search sends p across one slice of the edges of rec. Nearly always that is all of them. It returns the effort.
func (o *Owner) search(rec *record, walk locktable.Walk, p *wire.Probe) (effort int) {
	if e, closes := o.shortcut(rec, p); closes {
		o.forwardProbe(recordOf(e.Blocker), o.relay.Cross(p, describe(rec, e), false))
		return 0
	}
	if o.mayProbe(rec.fans) {
		var edges []locktable.Edge
		edges, effort = o.readEdgesForProbes(rec, &walk)
		for _, e := range edges {
			// One that comes home is worth its place in any queue.
			if to := recordOf(e.Blocker); rec.fans && to.id() != deadlock.IDOf(p.Origin) && !o.afford(o.takesProbes(to.client)) {
				continue
			}
			if next := o.relay.Cross(p, describe(rec, e), rec.fans); next != nil {
				o.forwardProbe(recordOf(e.Blocker), next)
			}
		}
	}
	if !o.afford(walk.Done()) {
		o.postponed.add(postponed{rec.bookmark(), walk, p})
	}
	return effort
}

// takesProbes reports whether c may be sent those that multiply. If it is late with a roll call, they would hold up the next one too.
func (o *Owner) takesProbes(c *client) bool { return c.credit.takesProbes() && !o.lately(c.lateAt) }

// shortcut returns the edge from rec to the origin of p, if it has one and its other edges cannot be afforded.
// That closes a cycle, and once it is broken another probe looks for the next.
func (o *Owner) shortcut(rec *record, p *wire.Probe) (_ locktable.Edge, closes bool) {
	origin := o.find(deadlock.IDOf(p.Origin), rec.shard)
	if origin == nil || o.mayProbe(rec.fans) || !o.mayProbe(false) {
		return locktable.Edge{}, false
	}
	return rec.locks.EdgeTo(origin.locks, 0)
}

// readEdges takes one step of a walk. It returns scratch space that is valid until the next call.
func (o *Owner) readEdges(rec *record, walk *locktable.Walk) []locktable.Edge {
	o.edges = slices.DeleteFunc(walk.Step(rec.locks, o.edges[:0]), func(e locktable.Edge) bool {
		return e.Soft && o.stepsAsideInTime(recordOf(e.Blocker)) && rec.waitingCall(e.Call).passive
	})
	return o.edges
}

// stepsAsideInTime reports whether a passive part need have no edge to the provisional grants of rec. It could not be granted if rec
// stepped aside, and will have the edge when it can. If the call of rec returns first, its client says so before it waits again.
func (o *Owner) stepsAsideInTime(rec *record) bool {
	return rec.steppedAside && rec.client != nil && !o.isNearlySilent(rec.client)
}

// readEdgesForProbes is readEdges at the expense of the allowance. A slice that finds few edges can still have been a whole one.
func (o *Owner) readEdgesForProbes(rec *record, walk *locktable.Walk) (edges []locktable.Edge, effort int) {
	resumed := walk.Begun()
	edges = o.readEdges(rec, walk)
	rec.fans = len(edges) > 1 || resumed || !walk.Done()
	effort = len(edges)
	if !walk.Done() {
		effort = o.config.Slice
	}
	if rec.fans { // one edge is free, or a burst of calls behind a settlement would call for a sweep
		o.probes.Spend(edgeCost*time.Duration(effort), o.now)
	}
	return edges, effort
}

// resumeSearches does one slice of those that were postponed, if that is allowed.
func (o *Owner) resumeSearches() {
	for effort := o.config.Slice; effort > 0 && o.probes.Allows(o.now); effort -= messageEffort {
		line := o.postponed.shortest()
		if line == nil {
			return
		}
		next := (*line)[0]
		(*line)[0], *line = postponed{}, (*line)[1:]
		if rec := o.reopen(next.waiter); rec != nil {
			effort -= o.search(rec, next.walk, next.probe)
			o.schedule(rec.shard) // reading the edges can let a call pass
		}
	}
}

// resumeAt returns the earlier of due and when postponed searches or blocking notices can go on. It leaves time to earn a batch.
func (o *Owner) resumeAt(due clock.Time) clock.Time {
	if o.postponed.shortest() != nil {
		due = min(due, o.probes.Due().Add(time.Millisecond))
	}
	if len(o.unnotified) > 0 {
		due = min(due, o.blockingNotices.Due().Add(time.Millisecond))
	}
	return due
}
