package check

import (
	"fmt"
	"maps"
	"slices"
	"time"

	"rowlock/internal/clock"
	"rowlock/lab/history"
)

const (
	maxYields = 3
	manyKeys  = 1000
	// yieldLimit is how long a transaction that may yield may hold someone up while it waits for an idle holder.
	yieldLimit = time.Second
	// outage is how long after a fault a shard may still be away, or its backlog still be served.
	outage = 8 * time.Second
)

// mayAwait reports whether k may have been waiting, at no owner, for what an earlier attempt yielded to.
func (k *call) mayAwait() bool { return k.opening && k.txn.terms.Yielded }

// keysHeld is at least how many keys t had been granted before an instant.
func (t *txn) keysHeld(before clock.Time) (n int) {
	for _, h := range t.holdings {
		for _, k := range h.calls {
			if k.granted() && k.answer.At.Latest < before && !k.overlapped {
				n += k.staked
			}
		}
	}
	return n
}

// judgeYield is given each call that failed with ErrYield. The error names two others, and the history must bear that out.
func (c *Checker) judgeYield(k *call) {
	t, wait := k.txn, period{k.asked, k.answer.At.Latest}
	if k.asked > t.yielded { // calls that were out together may have yielded as one
		t.yields, t.yielded = t.yields+1, wait.to
	}
	if waiter := c.txns[k.answer.Terms.HeldUp]; waiter != nil {
		k.promptYield = wait.to.Sub(max(k.asked, waiter.began)) < longAfter
	}
	yields, keys, beside := t.yields, t.keysHeld(k.asked), slices.Clone(t.open)
	for b := range k.holders {
		if c.idleSince(b.txn) < c.now {
			c.report.Verdicts[TimelyYield].Evidence++
			break
		}
	}
	c.agenda.Add(wait.to, func() {
		why := ""
		c.report.Verdicts[RealYield].Evidence++
		switch {
		case !t.terms.MayYield:
			why = "without the option"
		case t.terms.Raised:
			why = "in spite of its priority"
		case keys >= manyKeys:
			why = fmt.Sprintf("with %d keys", keys)
		case yields > maxYields && !k.answer.Terms.ToQueue:
			why = fmt.Sprintf("%d times", yields)
		case c.isBlind(wait) || wait.to.Sub(wait.from) > linger/2: // or the others may be forgotten
			c.report.Unjudged++
		case !c.heldUp(k, wait, c.anotherWasStuck(k, beside, wait)):
			why = "though it did not hold up the one that it names"
		case !c.wasStuck(k, wait):
			why = "though it was not behind anything long that it names"
		}
		if why != "" {
			c.violate(RealYield, fmt.Sprintf("%v yielded %s", t.id, why), k.ask, k.answer)
		}
	})
}

// mayBeStuck is false if the answer of k shows that it waited for no transaction.
func (k *call) mayBeStuck() bool { return k.answer == nil || k.dequeued == never || k.waited() > 0 }

// anotherWasStuck reports whether a call that was out together with k can have yielded. Those beside it were still out when k returned.
func (c *Checker) anotherWasStuck(k *call, beside []*call, wait period) bool {
	return k.besideStuck || k.concurrent && c.mayLackShard(k.txn, wait) ||
		slices.ContainsFunc(beside, func(o *call) bool { return k.isApartFrom(o) && o.mayBeStuck() })
}

// mayLackShard reports whether a shard can have been away for t. That takes a move, a node's fault, or a fault of its client's own.
func (c *Checker) mayLackShard(t *txn, wait period) bool {
	return c.config.Moves || c.faultFeltBy(t, wait, outage)
}

// heldUp reports whether the one that k yielded for may have waited for a lock of k's transaction. Its owner must not
// have heard it withdrawn before that transaction's calls began (rule 24.1).
func (c *Checker) heldUp(k *call, wait period, anotherWasStuck bool) bool {
	waiter := c.txns[k.answer.Terms.HeldUp]
	for i := len(c.retired) - 1; waiter == nil && i >= 0; i-- {
		if c.retired[i].id == k.answer.Terms.HeldUp {
			waiter = c.retired[i]
		}
	}
	// A call never yields for its own parts. But another may, and all that are stuck then fail as one.
	ownParts := k.overlapped || anotherWasStuck && (k.joined() || k.table.id.IsSharded())
	return waiter != nil && slices.ContainsFunc(waiter.waits, func(w *call) bool {
		for b := range w.blockers {
			if b.txn == k.txn && (b.call != k || ownParts || b.kind == reach) {
				return c.possiblyOut(w).overlaps(period{k.busySince, wait.to})
			}
		}
		return false
	})
}

// wasStuck reports whether k may have been behind the one that it names, and that one behind something long or long itself.
func (c *Checker) wasStuck(k *call, wait period) bool {
	named := k.answer.Terms.Obstacle
	if named == (history.TxnID{}) {
		return c.mayLackShard(k.txn, wait) || wait.length() >= longAfter || c.config.Stalls > 0 // the shard may have been silent before k was asked
	}
	if k.answer.Terms.ToQueue {
		return slices.ContainsFunc(k.requests(), func(o *call) bool { return c.wasInLongQueue(o, named, wait.to) })
	}
	long := func(t *txn) bool {
		return c.mayLackShard(t, wait) || wait.to.Sub(t.began) >= longAfter ||
			slices.ContainsFunc(t.holdings, func(h *holding) bool { return h.entries > h.table.Budget })
	}
	obstacle := c.seekBehind(k.requests(), func(t *txn) bool { return t.id == named })
	return obstacle != nil && (long(obstacle) || c.seekBehind(obstacle.waits, long) != nil)
}

// wasInLongQueue wants two others in the way of k, the one that it names among them, at a key that may take long. Those who have yielded to a queue
// go on making it long, and their calls do not show where they wait. So one other will do after such a yield in the table, beside a retry.
func (c *Checker) wasInLongQueue(k *call, named history.TxnID, end clock.Time) bool {
	others, isAmong := 0, false
	for b := range k.blockers {
		if others, isAmong = others+1, isAmong || b.txn.id == named; isAmong && others > 1 {
			break
		}
	}
	if isAmong && others > 1 && slices.ContainsFunc(k.members, func(m *member) bool { return m != nil && m.joinedCrowd.mayTakeLong(end) }) {
		k.table.hadLongQueue = true
		return true
	}
	isRetry := func(t *txn) bool { return t.terms.Yielded && t.gone >= k.asked.Add(-jamMemory) }
	return isAmong && k.table.hadLongQueue && (slices.ContainsFunc(slices.Collect(maps.Values(c.txns)), isRetry) || slices.ContainsFunc(c.retired, isRetry))
}

// mayTakeLong is the 100 ms of rule 22.4. No turn at the key has taken longer than its oldest claimant has lived, nor has anyone queued for longer.
func (g *crowd) mayTakeLong(by clock.Time) bool {
	return time.Duration(g.most)*by.Sub(g.began) >= longAfter
}

// seekBehind returns such a transaction among those that some calls may have waited for, directly or not.
func (c *Checker) seekBehind(calls []*call, wanted func(*txn) bool) *txn {
	search, calls := c.newSearch(), slices.Clone(calls)
	for i := 0; i < len(calls); i++ {
		for b := range calls[i].blockers {
			if wanted(b.txn) {
				return b.txn
			}
			if b.txn.search != search {
				b.txn.search, calls = search, append(calls, b.txn.waits...)
			}
		}
	}
	return nil
}

// mustYield reports whether t certainly may. A yield that loses the race with a grant counts too, so any call may have used one up.
func (t *txn) mustYield() bool {
	return t.terms.MayYield && !t.terms.Raised && !t.terms.Retry && t.calls <= maxYields && !t.isLarge() && !t.victim && t.release == nil
}

// findLateYields looks for a transaction that may yield, and has long waited for an idle holder while another waited for it.
func (c *Checker) findLateYields() {
	for _, t := range c.stuck {
		if t.lateYield || !t.mustYield() {
			continue
		}
		for _, k := range t.open {
			if !k.table.id.IsSharded() && k.ask.At.Latest < c.now.Add(-yieldLimit) && c.onlyWaitsHere(k) {
				c.judgeLateYield(k)
			}
		}
	}
}

func (c *Checker) judgeLateYield(k *call) {
	t := k.txn
	for b := range k.holders {
		// All must have been so from then on, for the limit.
		since := min(t.believedAt(), b.txn.believedAt()).Add(-yieldLimit - c.config.Stalls)
		if c.idleSince(b.txn) > since || k.ask.At.Latest > since || !k.certainlyWants(b) || c.faultNear(period{since, c.now}, stallLimit) {
			continue
		}
		if w := c.waiterFor(t, since); w != nil {
			t.lateYield = true
			c.violate(TimelyYield, fmt.Sprintf("%v held up %v for over %v while it waited for %v, which was idle", t.id, w.txn.id, yieldLimit, b.txn.id),
				b.answer, k.ask, w.ask, t.belief)
			return
		}
	}
}

// waiterFor returns a call that has stood in the queue for a key of t since then, or nil.
func (c *Checker) waiterFor(t *txn, since clock.Time) *call {
	for _, held := range t.crowded(make([]*member, 0, fewClaims)) {
		if held.answer.At.Latest > since || held.table.id.IsSharded() {
			continue
		}
		for _, o := range held.crowd.roll.members {
			if o.ask.At.Latest <= since && o.certainlyWants(&held.claim) && slices.Contains(o.txn.open, o.call) && c.onlyWaitsHere(o.call) && !o.mayAwait() && !c.mayBeKeptOut(o.call) {
				return o.call
			}
		}
	}
	return nil
}
