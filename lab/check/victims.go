package check

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"rowlock/internal/clock"
	"rowlock/lab/history"
)

// judgeVictim is given each call that failed with ErrDeadlock. It looks for a cycle by itself, and then at the one that the error names.
func (c *Checker) judgeVictim(k *call) {
	t := k.txn
	if t.judged {
		return
	}
	t.told = k.answer.At.Earliest
	certain := c.timeCycle(k)
	t.victim, t.judged = true, true
	waiting := append(slices.Clone(t.open), k)
	wait := period{waiting[0].ask.At.Earliest, k.answer.At.Latest}
	wait.from = min(wait.from, k.ask.At.Earliest)
	// By then it is known which of the other members' calls were granted. A victim that was paused for long
	// may have been on a cycle that is forgotten.
	c.agenda.Add(wait.to.Add(time.Second), func() {
		if c.isBlind(wait) || wait.to.Sub(max(wait.from, t.believedAt())) > linger-2*time.Second {
			c.report.Unjudged++
			return
		}
		c.report.Verdicts[RealVictim].Evidence++
		// A crowd can make millions of possible edges, and those to holders are usually enough to close the cycle.
		if !certain {
			certain, _ = c.explore(t, wait, false, (*call).likelyBlockers)
		}
		closes, ring := c.explore(t, wait, certain, (*call).blockers)
		if !closes {
			proof := []*history.Event{k.ask, k.answer}
			for b := range k.blockers {
				proof = append(proof, b.ask, b.answer)
				if len(proof) >= 8 {
					break
				}
			}
			c.violate(RealVictim, fmt.Sprintf("%v was aborted, but was on no possible cycle of two or more", t.id), proof...)
		} else if told := k.answer.More(); (told.Cycle != nil || c.config.Strict) && !c.isPossible(t, told.Cycle, told.Unlisted, wait.to) {
			c.violate(RealVictim, fmt.Sprintf("the cycle that %v was told of cannot have stood", t.id), k.ask, k.answer)
		}
		c.countVictim(k, ring)
	})
}

// leastListed is how many waits of a cycle an error must list before it may leave out the rest.
const leastListed = 20

// isPossible reports whether the waits that a victim was told of follow one another, and can all have stood at one instant by then.
func (c *Checker) isPossible(victim *txn, waits [][2]history.TxnID, unlisted int, by clock.Time) bool {
	t, common := victim, period{0, by}
	for _, w := range waits {
		if w[0] != t.id {
			return false
		}
		var span period
		t, span = c.waitFor(t, w[1], by)
		if t == nil {
			return false
		}
		common = period{max(common.from, span.from), min(common.to, span.to)}
	}
	whole := unlisted == 0 && t == victim && len(waits) >= 2
	return (whole || unlisted > 0 && len(waits) >= leastListed) && common.from <= common.to
}

// waitFor returns the transaction of that name if t may have waited for it, and from when to when.
func (c *Checker) waitFor(t *txn, id history.TxnID, by clock.Time) (holder *txn, span period) {
	span = period{never, 0}
	for _, k := range t.waits {
		for b := range k.blockers {
			if b.txn.id == id && k.queues() {
				holder, span = b.txn, period{min(span.from, max(k.asked, b.asked)), max(span.to, min(c.possiblyOut(k, by).to, b.txn.gone))}
			}
		}
	}
	return holder, span
}

// possiblyOut is when k may have been on the cycle of a victim that was told by a given time.
// By rule 13 that ends when it returns, though its owner may hear of that later.
// A silent client is not asked, and a caller of the public API is not its transaction's client.
func (c *Checker) possiblyOut(k *call, by clock.Time) period {
	p := k.possiblyWaiting()
	if k.answer != nil && k.answer.At.Latest < p.to && k.txn.via == "" && !c.mayBeSilent(k.txn, p, by) {
		p.to = k.answer.At.Latest
	}
	return p
}

// explore follows every possible edge from a victim during its wait. It reports whether one leads back, if that is not known,
// and if there was never more than one way to go, the calls of that lone ring.
func (c *Checker) explore(victim *txn, wait period, known bool, edges func(*call, func(*claim) bool)) (closes bool, ring []*call) {
	closes = known
	lone, search := true, c.newSearch()
	visit := func(t *txn, holding *claim) {
		for _, k := range t.waits {
			if (holding == nil || c.possiblyHeldDuring(holding, k, wait) || c.mayBeStranded(holding, k, wait.to)) && k.search != search && c.possiblyOut(k, wait.to).overlaps(wait) && k.firstBlocker() != nil {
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
			case !wait.overlaps(period{b.asked, b.txn.gone}), c.isGone(b, wait.from):
				continue
			case b.txn != victim:
				visit(b.txn, b)
			default:
				closes = closes || slices.ContainsFunc(ring[:own], func(k *call) bool {
					return c.possiblyHeldDuring(b, k, wait) || !k.isOnlyCall() && c.mayBeStranded(b, k, wait.to) // rule 2
				})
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

// possiblyHeldDuring reports whether cl may have been granted while k, a call of the same transaction, waited.
// A call holds nothing while it waits, in any table or shard, so a cycle of queue order alone is no cycle here.
// But a LockAll that coarsens can be a victim (rule 2), through one request in a table where another waits for the replacement
// during the victim's wait.
func (c *Checker) possiblyHeldDuring(cl *claim, k *call, wait period) bool {
	switch {
	case cl.kind == reach: // it stands for the reach of earlier calls too
		return cl.call != k || k.overlapped
	case cl.call == k:
		return false
	case k.joined() && cl.together == k.together:
		pins := func(o *call) bool {
			return o != cl.call && o.holding == cl.holding && c.mayStillWait(o, wait)
		}
		return slices.ContainsFunc(*k.together, pins) && cl.holding.entries > cl.table.Budget && !cl.table.id.IsSharded()
	}
	return cl.asked <= k.possiblyWaiting().to
}

// mayStillWait reports whether one request of a LockAll can itself have waited during p. Its answer does not show that, since all are answered together.
// Once its way is clear it waits only for its owner, and for its client if that has made another call in the table.
func (c *Checker) mayStillWait(k *call, p period) bool {
	p.from = p.from.Add(-longAfter)
	others := k.holding.asked
	for _, o := range k.requests() {
		if o.holding == k.holding {
			others--
		}
	}
	mayBeLate := others > 0 || c.faultNear(p, stallLimit) || c.causes.starved(p, 0)
	for b := range k.blockers {
		if mayBeLate || p.overlaps(period{b.asked, b.txn.gone}) {
			return true
		}
	}
	return false
}

// mayBeStranded reports whether cl may be a part of k's own call, which a silent client cannot give back.
// That is the known issue of TestAPartOfACallThatStillWaitsMakesNoVictimThoughItsClientIsSilent.
func (c *Checker) mayBeStranded(cl *claim, k *call, by clock.Time) bool {
	isPart := cl.call == k && k.table.id.IsSharded() || cl.call != k && k.joined() && cl.together == k.together
	return isPart && cl.kind != reach && c.mayBeSilent(k.txn, k.possiblyWaiting(), by)
}

// isOnlyCall reports whether k's transaction has made no other call.
func (k *call) isOnlyCall() bool { return k.txn.calls == len(k.requests()) }

func (c *Checker) countVictim(k *call, ring []*call) {
	if ring == nil {
		return
	}
	if first := ring[0].ringVictim; first != nil && !slices.ContainsFunc(ring, func(o *call) bool { return o.ringVictim != first }) {
		c.violate(OneVictim, fmt.Sprintf("a lone ring of %d had a second victim", len(ring)), first.ask, first.answer, k.ask, k.answer)
		return
	}
	c.report.Verdicts[OneVictim].Evidence++
	for _, o := range ring {
		o.ringVictim = k
	}
}
