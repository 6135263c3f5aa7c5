//go:build unix

package main

import (
	"cmp"
	"slices"
	"time"

	"rowlock"
)

const (
	ordinaryLease = 1500 * ms
	shortestLease = 500 * ms
	cycleBound    = 2 * time.Second
	leastListed   = 20 // of a cycle that is too long to be listed whole
)

func (j *court) leaseOf(client string) time.Duration { return cmp.Or(j.leases[client], ordinaryLease) }

// A step is a wait, and a hold that was in its way.
type step struct{ wait, hold *claim }

// A cycle is steps that can all have stood between two instants.
type cycle struct {
	steps    []step
	from, to time.Duration
}

type graph struct {
	*court
	byTxn   map[string][]*claim
	byTable map[rowlock.Table][]*claim
}

// judgeDeadlocks checks rules 12 and 13, and each yield.
func (j *court) judgeDeadlocks(byTxn map[string][]*claim, byTable map[rowlock.Table][]*claim) {
	g := graph{j, byTxn, byTable}
	for _, claims := range byTxn {
		for _, c := range claims {
			if c.Waited || c.Err == "deadlock" || c.To-c.From > cycleBound {
				g.judgeWait(c)
			}
			if c.Err == "yield" {
				g.judgeYield(c)
			}
			if c.Err == "deadlock" {
				j.check("victim on a real cycle", possible(c, byTxn), c.event)
			}
		}
	}
}

// judgeWait tries the cycles through w until one is late and has no excuse.
func (g graph) judgeWait(w *claim) {
	var proof []*event
	excuse := true
	g.follow(w, cycle{to: never}, func(c cycle) bool {
		if c.to = g.endOf(c); c.to-c.from <= cycleBound {
			return true
		}
		proof = nil
		for _, s := range c.steps {
			proof = append(proof, s.wait.event)
		}
		proof = append(proof, &event{Op: "stood", From: c.from, To: c.to})
		// Rule 17 lets a long lease delay it, and several faults may add their stalls.
		anyCycle := g.stalled(w.From, w.To, 300*ms) || during(g.faults, w.From, w.To, func(f *event) bool { return f.Note == "several" })
		excuse = anyCycle || during(g.faults, w.From, w.To, func(f *event) bool { return g.heldUpByLongLease(c, f) })
		return excuse && !anyCycle
	})
	g.excusable("cycle broken in 2 s", proof == nil, excuse, proof...)
}

// follow yields each way from w back to the first waiter of c that can have stood for longer than the bound.
func (g graph) follow(w *claim, c cycle, yield func(cycle) bool) (more bool) {
	c.from, c.to = max(c.from, w.From), min(c.to, w.To)
	if c.to-c.from <= cycleBound || slices.ContainsFunc(c.steps, func(s step) bool { return s.wait.Txn == w.Txn }) {
		return true
	}
	for _, h := range g.byTable[w.Table] {
		c := cycle{c.steps, max(c.from, h.To), min(c.to, max(h.kept, h.lost))}
		if c.to-c.from <= cycleBound || !h.blocks(w) {
			continue
		}
		// endOf would clear every cycle through such a hold, and a knot at a lost shard has too many to try.
		if h.kept-c.from <= cycleBound && g.silencing(h) == nil {
			continue
		}
		if c.steps = append(c.steps, step{w, h}); h.Txn == c.steps[0].wait.Txn {
			if !yield(c) {
				return false
			}
			continue
		}
		for _, next := range g.byTxn[h.Txn] {
			if !g.follow(next, c, yield) {
				return false
			}
		}
	}
	return true
}

// silences reports whether f paused that client or cut it off.
func (j *court) silences(f *event, client string) bool {
	return f.Client == client || f.Note == "pause-long-lease" && j.leaseOf(client) == longLease
}

// endOf is until when c stood, as far as the record can say. A client that is silent for longer than its lease hears
// of a verdict or an abort only as it comes back, so that says nothing of when its holds ended. They count until the
// lease ran out (rules 12 and 15), or for as long as another client was seen to be stuck behind one of them.
func (g graph) endOf(c cycle) time.Duration {
	end := c.to
	for _, s := range c.steps {
		h, client := s.hold, s.hold.client()
		if f := g.silencing(h); f == nil {
			end = min(end, h.kept)
		} else {
			end = min(end, max(h.held, f.From+g.leaseOf(client), g.stuckBehind(c, client)))
		}
	}
	return end
}

// silencing returns the fault, longer than a lease, at whose end the client of h heard that h was over; or nil.
func (g graph) silencing(h *claim) *event {
	client, heard := h.client(), max(h.kept, h.lost)
	for _, f := range g.faults {
		if g.silences(f, client) && f.From+g.leaseOf(client) < min(f.To, heard) && heard < f.To+300*ms {
			return f
		}
	}
	return nil
}

// stuckBehind is the last instant at which a call of another client had been behind that one's holds on c for over the bound.
func (g graph) stuckBehind(c cycle, client string) (until time.Duration) {
	for _, s := range c.steps {
		if s.hold.client() != client {
			continue
		}
		for _, w := range g.byTable[s.hold.Table] {
			if min(w.To, c.to)-max(w.From, c.from) > cycleBound && s.hold.blocks(w) && w.client() != client {
				until = max(until, w.To)
			}
		}
	}
	return until
}

// heldUpByLongLease reports whether f struck a member that has a long lease, and c kept to the bound apart from f.
// That lease can delay it only by as much as it is longer than an ordinary one.
func (j *court) heldUpByLongLease(c cycle, f *event) bool {
	return slices.ContainsFunc(c.steps, func(s step) bool {
		client := s.wait.client()
		delay := min(min(c.to, f.To)-max(c.from, f.From), j.leaseOf(client)-ordinaryLease)
		return j.silences(f, client) && c.to-c.from-delay <= cycleBound
	})
}

// possible reports whether the cycle that a victim was told of can have stood, all at one instant.
func possible(victim *claim, byTxn map[string][]*claim) bool {
	from, to := time.Duration(0), victim.To
	for i, edge := range victim.Cycle {
		earliest, latest := never, time.Duration(0)
		for _, w := range byTxn[edge[0]] {
			for _, h := range byTxn[edge[1]] {
				if (w.Op == "lock" || w.Op == "range") && w.Table == h.Table && w.mayConflict(h) {
					earliest, latest = min(earliest, max(w.From, h.From)), max(latest, min(w.queuedUntil(), h.gone))
				}
			}
		}
		from, to = max(from, earliest), min(to, latest)
		if next := (i + 1) % (len(victim.Cycle) + victim.Unlisted); next < len(victim.Cycle) && edge[1] != victim.Cycle[next][0] {
			return false
		}
	}
	whole := victim.Unlisted == 0 || victim.Unlisted > 0 && len(victim.Cycle) >= leastListed
	return whole && len(victim.Cycle) >= 2 && victim.Cycle[0][0] == victim.Txn && from <= to
}
