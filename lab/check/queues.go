package check

import (
	"fmt"
	"slices"
	"time"

	"rowlock/internal/clock"
	"rowlock/internal/core/keyspace"
	"rowlock/lab/history"
)

const (
	// maxPasses is how often a call may be passed while it is the oldest at its key.
	maxPasses = 64
	// longAfter is how soon a holder may count as long, and idleAfter how soon one that makes no call must.
	longAfter, idleAfter = 100 * time.Millisecond, 300 * time.Millisecond
)

// judgePasses requires that a call for one key was passed at most maxPasses times for itself and for each that was ahead
// of it. A phase counts once. A call for more keys may leave some unreserved, and then the clients cannot tell who passed it.
func (c *Checker) judgePasses(k *call, end clock.Time) {
	m := k.member(0)
	if m == nil || m.crowd == nil || len(k.ask.Keys) > 1 || k.entries > k.table.Budget || m.crowd.grants-m.grants <= 1 {
		return
	}
	if k.joined() && (!c.onlyWaitsHere(k) || c.faultNear(period{k.asked, end}, outage)) {
		return // it also stands aside while one of its shards is away
	}
	c.report.Verdicts[Passing].Evidence++
	if m.crowd.grants-m.grants <= maxPasses*(m.found+1) || c.mayBeKeptOut(k) {
		return
	}
	queued := end.Add(-k.waited())
	if !k.granted() {
		queued = k.ask.At.Latest.Add(idleAfter + c.config.Stalls)
		if k.mayAwait() || c.faultNear(period{k.asked, end}, outage) {
			return
		}
	}
	ahead, passes, shard := 0, 0, c.shardOf(k.table.id, k.ask.Keys[0])
	var last *claim
	var open phases
	for o := range k.blockers {
		if o.asked <= queued {
			ahead++
		} else if o.held() && !k.letsPass(o) && o.answer.At.Latest < end && (!k.granted() || o.fenceAt(shard) < k.fenceAt(shard)) {
			if last = o; !open.takeIn(o) {
				passes++
			}
		}
	}
	if passes > maxPasses*(ahead+1) {
		c.violate(Passing, fmt.Sprintf("a call with %d ahead of it was passed %d times", ahead, passes), k.ask, last.ask, last.answer, k.answer)
	}
}

// phases has, for each sharing mode, when its latest phase had certainly closed. All the calls of a phase are asked before any is granted.
type phases [keyspace.NumModes]clock.Time

// takeIn is given granted claims in the order of their asking. It reports whether o may be in the same phase as an earlier one.
func (p *phases) takeIn(o *claim) (joins bool) {
	closed := &p[o.mode.Index()]
	if joins = !o.mode.Writes() && o.asked <= *closed; joins {
		*closed = min(*closed, o.answer.At.Latest)
	} else {
		*closed = o.answer.At.Latest
	}
	return joins
}

// letsPass reports whether k may have waited for a range that o passes straight through, and so reserved nothing against o.
func (k *call) letsPass(o *claim) bool {
	return slices.ContainsFunc(k.listed, func(r *claim) bool { return r.kind != exact && r.mode.Writes() && !conflict(r.mode, o.mode) })
}

func (k *call) waited() time.Duration {
	if k.answer == nil {
		return 0
	}
	return k.answer.Waited
}

// idleSince is from when t has certainly been long for making no call.
func (c *Checker) idleSince(t *txn) clock.Time {
	if len(t.open) > 0 {
		return never
	}
	return t.active.Add(idleAfter + c.config.Stalls)
}

// longWaitBeside returns a lock that w waits for, if w waits for nobody but its holder, that one has been idle since before
// k was asked, and k wants none of the keys at which w can be stopped.
func (c *Checker) longWaitBeside(k, w *call) (held *claim) {
	if w.table.id.IsSharded() || w.entries > w.table.Budget || k.entries > k.table.Budget {
		return nil
	}
	for r := range w.blockers {
		switch {
		case r.call == k:
		case held != nil && r.txn != held.txn, c.idleSince(r.txn) > k.asked, k.touches(r.span):
			return nil
		case r.held() && r.answer.At.Before(w.ask.At) && w.certainlyWants(r):
			held = r
		}
	}
	return held
}

func (k *call) touches(span keyspace.Range) bool {
	return slices.ContainsFunc(k.ask.Keys, span.Contains) || slices.ContainsFunc(k.ask.Ranges, span.Overlaps)
}

func (c *Checker) blockedOnlyBeside(k *call, idle *txn) bool {
	for b := range k.partBlockers {
		if r := c.longWaitBeside(k, b.call); r == nil || r.txn != idle || b.kind == reach {
			return false
		}
	}
	return true
}

func (c *Checker) countBesideLongWait(k *call) {
	m := k.member(0)
	if m == nil || m.found != 1 {
		return // a crowd takes long to look through
	}
	if b := k.firstBlocker(); b != nil && b.answer == nil && len(b.members) <= fewClaims && c.longWaitBeside(k, b.call) != nil {
		c.report.Verdicts[OtherKeys].Evidence++
	}
}

// firstInTheWay is the first blocker of k's part, but for the calls that had failed and left nothing before k was asked.
func (c *Checker) firstInTheWay(k *call) *claim {
	for b := range k.partBlockers {
		if !c.isGone(b, k.asked) {
			return b
		}
	}
	return nil
}

// isGone reports whether cl is of a call that had failed, and that by then must have left nothing (rule 2). A range that it coarsened may stay.
func (c *Checker) isGone(cl *claim, by clock.Time) bool {
	k := cl.call
	if cl.kind == reach || cl.kind == coarsened || k.answer == nil || k.answer.At.Latest >= by {
		return false
	}
	switch k.answer.Outcome {
	case history.Conflict, history.Limit:
		return c.wasAnswered(k) || c.hasAnsweredSince(k, by)
	case history.Yield:
		return c.ownerAnswered(k, period{k.asked, k.answer.At.Latest}) && c.wasAnswered(k) || c.hasAnsweredSince(k, by)
	case history.Timeout, history.Unavailable:
		// A caller of the public API gets these from its own transport too, when its node's call may have succeeded.
		return k.txn.via == "" && c.hasAnsweredSince(k, by)
	}
	return false
}

// wasAnswered reports whether no fault can have kept an owner from answering k before it failed.
func (c *Checker) wasAnswered(k *call) bool {
	wait := period{k.asked, k.answer.At.Latest}
	return !c.faultNear(wait, stallLimit) && wait.to > c.now.Add(-linger/2) // faults are forgotten
}

// hasAnsweredSince reports whether the shards of k have been answering for long enough, between its failure and then.
// Only a strict history shows every fault.
func (c *Checker) hasAnsweredSince(k *call, by clock.Time) bool {
	calm := period{by.Add(-stallLimit - c.config.Stalls), by}
	answering := !c.faultNear(calm, aftermath) && !c.causes.starved(calm, 0) && by > c.now.Add(-linger/2)
	return c.config.Strict && k.answer.At.Latest < calm.from && answering
}

// ownerAnswered reports whether a call that yielded, with no fault near, must have waited for its owner to confirm the withdrawal.
// Its client does not wait for a shard that is moving, nor for an owner that is silent for longAfter (rule 5).
func (c *Checker) ownerAnswered(k *call, wait period) bool {
	if k.answer.Terms.Obstacle == (history.TxnID{}) || c.config.Moves {
		return false
	}
	mayHaveStalled := c.config.Stalls > 0 || c.causes.starved(wait, 0)
	return k.promptYield || !mayHaveStalled
}
