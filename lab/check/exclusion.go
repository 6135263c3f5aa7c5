package check

import (
	"cmp"
	"fmt"

	"rowlock/internal/clock"
	"rowlock/internal/core/keyspace"
	"rowlock/lab/history"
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

// holdRange compares a granted range with every other grant of its keys that is remembered.
func (c *Checker) holdRange(r *claim) {
	c.report.Verdicts[Exclusion].Evidence++
	for o := range r.rivals {
		if o.held() {
			c.order(r, o.call, c.shardOf(r.table.id, o.span.Lo))
		}
	}
	for _, o := range r.table.past {
		if r.conflicts(o) {
			c.order(r, o.call, c.shardOf(r.table.id, o.span.Lo))
		}
	}
}

// holdKeys does the same for each key of a granted call.
func (c *Checker) holdKeys(k *call) {
	c.report.Verdicts[Exclusion].Evidence += k.staked
	hashes, near := c.hashes(k), c.near(k, k.table.spans, k.table.past)
	grant := pastGrant{at: k.answer.At, txn: k.txn.id, mode: k.mode}
	c.fences.warm(hashes)
	for nth := len(hashes) - 1; nth >= 0; nth-- {
		cl := k.claim(nth)
		if !k.isStaked(nth) || !cl.held() {
			continue
		}
		shard := c.shardOf(k.table.id, cl.span.Lo)
		grant.fence = k.fenceAt(shard)
		compare := func(o *call) { c.order(new(k.claim(nth)), o, shard) }
		for _, r := range near {
			if r.held() && r.span.Contains(k.ask.Keys[nth]) {
				compare(r.call)
			}
		}
		if m := k.member(nth); m != nil {
			for o := range m.rivalHolders {
				compare(o.call)
			}
			m.crowd.grant(m)
		}
		if grant.fence == 0 {
			continue
		}
		c.fences.swap(hashes[nth], &grant, func(past *pastGrant) {
			if past.fence < grant.fence && past.at.Before(k.ask.At) {
				c.report.Verdicts[Fences].Evidence++ // as order would find, but with no event to build
				return
			}
			compare(&call{answer: &history.Event{Kind: history.Answer, At: past.at, Txn: past.txn, Fence: past.fence}})
		})
	}
}

func (c *Checker) shardOf(table keyspace.Table, key keyspace.Key) int {
	if table.IsSharded() {
		return table.ShardOf(key, c.config.Shards)
	}
	return table.Shard(c.config.Shards)
}

// order works out which of two grants came first, that conflict in a shard. cl's was seen second.
func (c *Checker) order(cl *claim, o *call, shard int) {
	mine, theirs := cl.fenceAt(shard), o.fenceAt(shard)
	inTurn, fenced := o.answer.At.Before(cl.ask.At), mine != 0 && theirs != 0
	if inTurn && fenced {
		c.report.Verdicts[Fences].Evidence++
		if mine <= theirs {
			why := fmt.Sprintf("the fence of %v in table %v did not rise", cl.span, cl.table.id)
			c.violate(Fences, why, o.ask, o.answer, cl.ask, cl.answer)
		}
	}
	if inTurn || theirs <= mine && fenced {
		c.overtaken(o, cl.call, cl.span)
	}
	if !inTurn && mine <= theirs && fenced {
		c.overtaken(cl.call, o, cl.span)
	}
}

func (c *Checker) overtaken(first, second *call, span keyspace.Range) {
	if first.holding == nil || first.undone {
		return // only its fence is remembered
	}
	t, at := first.txn, max(first.answer.At.Latest, second.answer.At.Latest)
	if t.overtake == nil && (t.release == nil || at < t.release.At.Earliest) {
		c.report.Verdicts[LossReported].Evidence++
		if c.silentSince(c.pulses[t.source]) < c.now.Add(-defaultLease/2) { // not merely a late tick
			c.report.Reaped++
		}
	}
	if t.overtake == nil || at < t.overtake.at {
		t.overtake = &overtake{at: at, span: span, proof: [4]*history.Event{first.ask, first.answer, second.ask, second.answer}}
		c.checkTrust(t)
		c.checkKeptPrepared(t, t.overtake)
	}
}

// checkTrust requires that nobody was granted a lock for as long as HeldUntil promised it, unless its holder had let go.
// A holder that dies or is paused says nothing afterwards, so only this can show that its lock went too soon.
func (c *Checker) checkTrust(t *txn) {
	o, trust := t.overtake, t.trust
	if o == nil || trust == nil || o.proof[1].At.Latest >= trust.Began() {
		return // it speaks only of the locks that had been granted
	}
	const mostDrift = 1000 // the clocks of two machines may differ by one part in so many
	early := trust.Began().Add(trust.More().Ahead - trust.More().Ahead/mostDrift).Sub(o.at)
	if early <= 0 {
		return
	}
	c.agenda.Add(o.at, func() {
		if t.overtake == o && t.trust == trust && (t.release == nil || o.at < t.release.At.Earliest) {
			t.trust = nil
			c.violate(Exclusion, fmt.Sprintf("%v had been promised %v in table %v until %v after another was granted it",
				t.id, o.span, o.proof[0].Table, early), append(o.proof[:], trust)...)
		}
	})
}

// checkFinal requires that nothing succeeds which was called after ErrAborted (rule 18). Grants and Err are seen to elsewhere.
func (c *Checker) checkFinal(t *txn, e *history.Event) {
	switch frees := e.Kind == history.Released || e.Kind == history.Unlocked; {
	case e.Kind == history.Release || e.Kind == history.Unlock:
		t.freeing = e
	case e.Outcome == history.Aborted && t.aborted == nil:
		t.aborted, t.lost = e, cmp.Or(t.lost, e)
	case frees && e.Outcome == history.OK && t.aborted != nil && t.freeing != nil && t.aborted.At.Before(t.freeing.At):
		c.violate(LossReported, "a call of an aborted transaction returned nil", t.aborted, t.freeing, e)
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
	called := e.Began()
	if e.Outcome == history.Unavailable && e.Kind == history.Checked && t.via == "" { // a caller of the API cannot tell doubt from a late keep-alive
		t.doubted = called
		c.checkDoubt(t, e, called)
	}
	if e.More().Ahead > 0 {
		t.trust = e
	}
	if e.Outcome != history.OK || called <= t.believedAt() {
		return
	}
	t.belief = e
	if len(t.open) > 0 && !t.stuck {
		t.stuck, c.stuck = true, append(c.stuck, t)
	}
	if t.lost != nil && t.lost.At.Latest < called {
		c.violate(LossReported, "an aborted transaction carried on", t.lost, e)
		t.lost = nil
	}
	if o := t.overtake; o != nil && o.at < called {
		why := fmt.Sprintf("%v still counted on %v in table %v at least %v after another was granted it",
			t.id, o.span, o.proof[0].Table, called.Sub(o.at))
		if rival := o.proof[2]; rival != nil && rival.Source != t.source {
			c.report.ExclusionAcross++
			why += fmt.Sprintf("; their files are numbers %d and %d", t.source, rival.Source)
		}
		c.violate(Exclusion, why, append(o.proof[:], e)...)
		t.overtake = nil
	}
	c.checkTrust(t)
	c.judgeSuspects(t)
}

// checkDoubt is given an Err that says that t is in doubt. If its lock has gone to another, the doubt began before
// that, and no owner can have ended it well. So it must have ended in an abort within t's patience.
func (c *Checker) checkDoubt(t *txn, e *history.Event, called clock.Time) {
	o, lease := t.overtake, c.leaseOf(c.pulses[t.source])
	silence := min(lease, longestSilence)
	if mayBeVictim := len(t.waits) > 0; mayBeVictim {
		silence = min(lease, victimGrace)
	}
	if o == nil || t.doubtedTooLong || called.Sub(o.at) <= c.patience(t, o.at.Add(-silence)) {
		return
	}
	t.doubtedTooLong = true
	c.violate(LossReported, fmt.Sprintf("%v was still in doubt %v after it had lost %v, under a lease of %v", t.id, called.Sub(o.at), o.span, lease),
		append(o.proof[:], e)...)
}

// checkSilentLoss is given the nil from a Release, which nobody may get who had lost a lock before asking, not even a victim.
func (c *Checker) checkSilentLoss(t *txn, e *history.Event) {
	o := t.overtake
	if o == nil || t.release == nil || o.at >= t.release.At.Earliest {
		return
	}
	c.violate(LossReported, fmt.Sprintf("%v had lost %v, yet Release returned nil", t.id, o.span), append(o.proof[:], t.release, e)...)
}
