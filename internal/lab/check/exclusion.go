package check

import (
	"fmt"

	"rowlock/internal/clock"
	"rowlock/internal/keyspace"
	"rowlock/internal/lab/history"
)

// An overtake is proof that a transaction no longer has a lock: a conflicting one was granted after it.
//
// That is no fault yet, for the transaction may be paused, or releasing. It is one if the transaction is afterwards
// told that all is well. Fences say which grant came second, so the two holders' clocks need only order that one
// pair of events, and the second holder need not have held the lock for any time at all.
type overtake struct {
	at    clock.Time // by when both grants had been seen
	span  keyspace.Range
	proof [4]*history.Event
}

// hold compares a granted claim with every other grant of its keys that is remembered.
func (c *Checker) hold(cl *claim) {
	c.report.Verdicts[Exclusion].Evidence++
	for o := range cl.rivals() {
		if o.held() {
			c.order(cl, o.call)
		}
	}
	for _, o := range cl.table.past {
		if cl.conflicts(o) {
			c.order(cl, o.call)
		}
	}
	if cl.kind == exact && cl.answer.Fence != 0 {
		c.fences.swap(cl, func(earlier *call) { c.order(cl, earlier) })
	}
}

// order works out which of two conflicting grants came first. cl's was seen second.
func (c *Checker) order(cl *claim, o *call) {
	mine, theirs := cl.answer.Fence, o.answer.Fence
	inTurn := o.answer.At.Before(cl.ask.At)
	if inTurn && mine != 0 {
		c.report.Verdicts[Fences].Evidence++
		if mine <= theirs {
			why := fmt.Sprintf("the fence of %v in table %v did not rise", cl.span, cl.table.id)
			c.violate(Fences, why, o.ask, o.answer, cl.ask, cl.answer)
		}
	}
	if inTurn || theirs <= mine && mine != 0 {
		c.overtaken(o, cl.call, cl.span)
	}
	if !inTurn && mine <= theirs && mine != 0 {
		c.overtaken(cl.call, o, cl.span)
	}
}

func (c *Checker) overtaken(first, second *call, span keyspace.Range) {
	if first.holding == nil {
		return // only its fence is remembered
	}
	t, at := first.txn, max(first.answer.At.Latest, second.answer.At.Latest)
	if t.overtake == nil && (t.release == nil || at < t.release.At.Earliest) {
		c.report.Verdicts[LossReported].Evidence++
	}
	if t.overtake == nil || at < t.overtake.at {
		t.overtake = &overtake{at: at, span: span, proof: [4]*history.Event{first.ask, first.answer, second.ask, second.answer}}
	}
}

// believe takes what Err or Validate returned.
func (c *Checker) believe(t *txn, e *history.Event) {
	if e.Outcome == history.Aborted || e.Outcome == history.Deadlock {
		if t.lost == nil {
			t.lost = e
		}
		t.victim = t.victim || e.Outcome == history.Deadlock
		return
	}
	called := e.At.Earliest.Add(-e.Ago)
	if e.Outcome != history.OK || called <= t.believedAt() {
		return
	}
	if t.belief = e; len(t.open) > 0 {
		c.stuck[t] = true
	}
	if t.lost != nil && t.lost.At.Latest < called {
		c.violate(LossReported, "an aborted transaction carried on", t.lost, e)
		t.lost = nil
	}
	if o := t.overtake; o != nil && o.at < called {
		why := fmt.Sprintf("%v still counted on %v in table %v at least %v after another was granted it",
			t.id, o.span, o.proof[0].Table, called.Sub(o.at))
		c.violate(Exclusion, why, append(o.proof[:], e)...)
		t.overtake = nil
	}
	c.judgeSuspects(t)
}

// checkSilentLoss is given the nil from a Release, which only a victim may get after it has lost a lock.
func (c *Checker) checkSilentLoss(t *txn, e *history.Event) {
	o := t.overtake
	if o == nil || t.release == nil || o.at >= t.release.At.Earliest || t.victim {
		return
	}
	c.violate(LossReported, fmt.Sprintf("%v had lost %v, yet Release returned nil", t.id, o.span), append(o.proof[:], t.release, e)...)
}
