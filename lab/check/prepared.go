package check

import (
	"fmt"

	"rowlock/internal/clock"
	"rowlock/lab/history"
)

// A prepared transaction is one transaction from its first lock to its release, whichever client has it, and also if a recovery
// has locked its rows again. From Prepare until it is decided, no fault excuses either of these:
//
//   - One of its keys is granted to another.
//   - It is aborted, or Attach does not find it, unless a recovery takes care of it afterwards.

// recoveries is what the history says of the database's recovery.
type recoveries struct {
	ended   map[history.TxnID]clock.Time    // when it last had a transaction in hand
	actsFor map[history.TxnID]history.TxnID // by each transaction that has locked another's rows again
}

// note reports whether e is the recovery's. That may speak of a transaction which the checker has forgotten.
func (r *recoveries) note(e *history.Event) bool {
	switch e.More().Phase {
	case history.Relocking:
		r.actsFor[e.More().Holder] = e.Txn
	case history.Recovered:
		r.ended[e.Txn] = max(r.ended[e.Txn], e.At.Latest)
	default:
		return false
	}
	return true
}

// notePhase reports whether e has more to say than its phase.
func (c *Checker) notePhase(t *txn, e *history.Event) (more bool) {
	switch e.More().Phase {
	case history.Preparing:
		t.durable, t.preparing, t.takenAt = true, true, e.Began()
		return false
	case history.Prepared:
		t.mirrored, t.prepared, t.decided = min(t.mirrored, e.At.Latest), true, never
		c.report.Verdicts[KeptPrepared].Evidence++
	case history.Attached:
		t.takenAt = e.Began()
		if e.Outcome == history.Aborted { // a later Attach may succeed
			c.judgePreparedAbort(t, e)
			return false
		}
	case history.Displaced:
		c.report.Attached++
		if e.Outcome == history.OK {
			c.violate(LossReported, "a client still had a prepared transaction after another had attached it", e)
		}
		return false
	case history.Decided:
		t.decided = e.Began()
		return false
	}
	if e.Kind == history.Release {
		t.decided = min(t.decided, e.At.Earliest)
	} else if e.Outcome == history.Aborted && t.aborted == nil && t.isUndecidedAt(e.At.Latest) && !e.More().Killed {
		c.judgePreparedAbort(t, e)
	}
	return true
}

func (t *txn) isUndecidedAt(at clock.Time) bool { return t.prepared && at < t.decided }

func (c *Checker) judgePreparedAbort(t *txn, e *history.Event) {
	id, since := t.id, t.takenAt
	c.accuse(KeptPrepared, fmt.Sprintf("%v was lost while it was prepared, and no recovery locked its rows again", id),
		func() bool { return c.recoveries.ended[id] >= since }, e)
}

// checkKeptPrepared is given the proof that another was granted a key of t. It waits for any decision that came first.
func (c *Checker) checkKeptPrepared(t *txn, o *overtake) {
	if !t.preparing && !t.prepared {
		return
	}
	c.agenda.Add(o.at, func() {
		if t.isUndecidedAt(o.at) {
			c.violate(KeptPrepared, fmt.Sprintf("%v in table %v went to a rival while %v was prepared", o.span, o.proof[0].Table, t.id), o.proof[:]...)
		}
	})
}
