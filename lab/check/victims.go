package check

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"rowlock/internal/clock"
	"rowlock/lab/history"
)

const (
	// verdictAge is how long before its verdict a victim's cycle may have stood last (rule 13.1).
	verdictAge = 500 * time.Millisecond
	// A part counts as held once its recall is so old, or its call has stepped aside so often (rules 2.4 and 2.5).
	recallPatience, mostRetreats = 200 * time.Millisecond, 16
)

// judgeVictim is given each ErrDeadlock. That need not come from a call for locks, since a verdict can follow the call's return.
// It looks for a cycle by itself, and then at the one that the error names.
func (c *Checker) judgeVictim(t *txn, e *history.Event) {
	if t.verdict != nil {
		return
	}
	t.victim, t.verdict = true, e
	// By then it is known which of the other members' calls were granted.
	c.agenda.Add(e.At.Latest.Add(time.Second), func() {
		stood, own := c.whenOnCycle(t)
		// A victim that was paused for long may have been on a cycle that is forgotten.
		if c.isBlind(stood) || stood.to.Sub(max(stood.from, t.believedAt())) > linger-2*time.Second {
			c.report.Unjudged++
			return
		}
		c.report.Verdicts[RealVictim].Evidence++
		// A crowd can make millions of possible edges, and those to holders are usually enough to close the cycle.
		known := t.onCycle
		if !known {
			known, _ = c.explore(t, stood, false, (*call).likelyBlockers)
		}
		closes, ring := c.explore(t, stood, known, (*call).blockers)
		proof := []*history.Event{e}
		for _, k := range own[:min(len(own), 3)] {
			b := k.firstBlocker()
			proof = append(proof, k.ask, k.answer, b.ask, b.answer)
		}
		if !closes {
			c.violate(RealVictim, fmt.Sprintf("%v was aborted, but was on no possible cycle of two or more", t.id), proof...)
		} else if told := e.More(); (told.Cycle != nil || c.config.Strict) && !c.isPossible(t, told.Cycle, told.Unlisted, stood) {
			c.violate(RealVictim, fmt.Sprintf("the cycle that %v was told of cannot have stood", t.id), proof...)
		}
		c.countVictim(t, ring)
	})
}

// whenOnCycle returns a time in which a victim's cycle must have stood, and the calls by which it can have been on that.
func (c *Checker) whenOnCycle(t *txn) (stood period, own []*call) {
	told := t.verdict.At.Latest
	// The verdict had not arrived when it last counted on its locks.
	recent := period{max(t.believedAt(), t.began).Add(-c.inTransit() - verdictAge), told}
	if !c.wasPrompt(t, recent) || t.via != "" {
		recent.from = t.began
	}
	stood = period{told, told}
	for _, k := range t.waits {
		if k.queues() && c.possiblyOut(k).overlaps(recent) && k.firstBlocker() != nil {
			stood.from, own = min(stood.from, max(k.asked, recent.from)), append(own, k)
		}
	}
	return stood, own
}

// leastListed is how many waits of a cycle an error must list before it may leave out the rest.
const leastListed = 20

// isPossible reports whether the waits that a victim was told of follow one another, and can all have stood at one instant of a period.
func (c *Checker) isPossible(victim *txn, waits [][2]history.TxnID, unlisted int, common period) bool {
	t := victim
	for _, w := range waits {
		if w[0] != t.id {
			return false
		}
		var span period
		t, span = c.waitFor(t, w[1])
		if t == nil {
			return false
		}
		common = period{max(common.from, span.from), min(common.to, span.to)}
	}
	whole := unlisted == 0 && t == victim && len(waits) >= 2
	return (whole || unlisted > 0 && len(waits) >= leastListed) && common.from <= common.to
}

// waitFor returns the transaction of that name if t may have waited for it, and from when to when.
func (c *Checker) waitFor(t *txn, id history.TxnID) (holder *txn, span period) {
	span = period{never, 0}
	for _, k := range t.waits {
		for b := range k.blockers {
			if b.txn.id == id && k.queues() {
				holder, span = b.txn, period{min(span.from, max(k.asked, b.asked)), max(span.to, min(c.possiblyOut(k).to, b.txn.gone))}
			}
		}
	}
	return holder, span
}

// explore follows every possible edge from a victim during its wait. It reports whether one leads back, if that is not known,
// and if there was never more than one way to go, the calls of that lone ring.
func (c *Checker) explore(victim *txn, wait period, known bool, edges func(*call, func(*claim) bool)) (closes bool, ring []*call) {
	closes = known
	lone, search := true, c.newSearch()
	visit := func(t *txn, holding *claim) {
		for _, k := range t.waits {
			if k.search != search && c.possiblyOut(k).overlaps(wait) && k.firstBlocker() != nil && (holding == nil || c.possiblyHeldDuring(holding, k, wait.to)) {
				k.search, ring = search, append(ring, k)
			}
		}
	}
	visit(victim, nil)
	own := len(ring)
	for i := 0; i < len(ring) && (lone || !closes); i++ {
		k, before := ring[i], len(ring)
		var first *txn
		for b := range func(yield func(*claim) bool) { edges(k, yield) } {
			switch {
			case !wait.overlaps(period{b.asked, b.txn.gone}), c.isGone(b, max(wait.from, k.asked)):
				continue
			case b.txn != victim:
				visit(b.txn, b)
			default:
				closes = closes || slices.ContainsFunc(ring[:own], func(k *call) bool { return c.possiblyHeldDuring(b, k, wait.to) })
			}
			first = cmp.Or(first, b.txn)
			lone = lone && b.txn == first
			if closes && !lone {
				break
			}
		}
		lone = lone && len(ring) <= before+1
	}
	if !closes || !lone || own > 1 {
		return closes, nil
	}
	return true, ring
}

// possiblyHeldDuring reports whether cl may have counted as held while k, a call of the same transaction, waited, and by a given time.
// A part holds nothing while it waits, so a cycle of queue order alone is no cycle here.
func (c *Checker) possiblyHeldDuring(cl *claim, k *call, by clock.Time) bool {
	switch {
	case cl.kind == reach: // it stands for the reach of earlier calls too
		return cl.call != k || k.overlapped
	case k.sharesPart(cl.call) && !k.table.id.IsSharded():
		return false
	case cl.call == k || k.joined() && cl.together == k.together:
		return c.mayHaveKeptParts(k, by)
	}
	return cl.asked <= k.possiblyWaiting().to
}

// mayHaveKeptParts reports whether the other parts of a waiting call can have counted as held by a given time (rules 2.4 and 2.5).
func (c *Checker) mayHaveKeptParts(k *call, by clock.Time) bool {
	out := period{k.asked, min(c.possiblyOut(k).to, by)}
	if out.length() >= recallPatience && (c.config.Stalls > 0 || !c.wasPrompt(k.txn, out)) {
		return true
	}
	// Each time that it steps aside, it is for another lock.
	met := map[*call]bool{}
	for _, request := range k.requests() {
		for b := range request.blockers {
			if met[b.call] = true; len(met) >= mostRetreats {
				return true
			}
		}
	}
	return false
}

func (c *Checker) countVictim(t *txn, ring []*call) {
	if ring == nil {
		return
	}
	if first := ring[0].ringVictim; first != nil && !slices.ContainsFunc(ring, func(o *call) bool { return o.ringVictim != first }) {
		c.violate(OneVictim, fmt.Sprintf("a lone ring of %d had a second victim", len(ring)), first.verdict, ring[0].ask, t.verdict)
		return
	}
	c.report.Verdicts[OneVictim].Evidence++
	for _, o := range ring {
		o.ringVictim = t
	}
}
