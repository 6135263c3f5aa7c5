package check

import "rowlock/lab/history"

// A prepared transaction is one transaction from its first lock to its release, whichever client has it. So a nil from Attach
// vouches for all its locks since they were granted, also for the time when it had no client.

// notePhase reports whether e has more to say than its phase.
func (c *Checker) notePhase(t *txn, e *history.Event) (more bool) {
	switch e.More().Phase {
	case history.Preparing:
		t.durable, t.preparing = true, true
		return false
	case history.Prepared:
		t.mirrored, t.prepared = min(t.mirrored, e.At.Latest), true
	case history.Displaced:
		c.report.Attached++
		if e.Outcome == history.OK {
			c.violate(LossReported, "a client still had a prepared transaction after another had attached it", e)
		}
		return false
	}
	return true
}
