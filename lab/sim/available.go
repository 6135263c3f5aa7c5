package sim

import "slices"

// noteContention must follow when a call begins, and whenever the views change while it is out.
func (r *run) noteContention(c *call) {
	if c.op != lockAvailable {
		return
	}
	table := c.requests[0].table
	for _, v := range r.views {
		for i := range v.holds {
			if h := &v.holds[i]; h.txn != c.txn && h.table == table {
				c.contended.add(h.claim)
			}
		}
		for _, w := range v.waits {
			if w.ask.txn != c.txn && w.ask.table == table {
				c.contended.add(w.need)
			}
		}
	}
}

// checkPicks follows a LockAvailable that has succeeded. From now on its transaction has a right only to the keys that it returned.
func (r *run) checkPicks(q *request, picked keySet) {
	t, tb := q.txn, r.tables[q.table]
	q.unlocked |= q.keys &^ picked
	for _, v := range r.views {
		for i := range v.holds {
			if h := &v.holds[i]; h.txn == t && h.table == q.table && !v.stale() && h.unexplained() != 0 {
				r.fail(Picks, "%s returns %v, and holds %v", q.call, q.Picked, h.unexplained())
			}
		}
	}
	if !tb.id.IsSharded() && t.entries[q.table]-max(q.keys.len()-q.limit, 0) > tb.limits.Budget {
		return // it may have left out keys that would have needed a replacement
	}
	passed := q.candidates
	if len(q.Picked) == q.limit {
		passed = passed[:slices.Index(passed, q.Picked[q.limit-1])]
	}
	for _, k := range passed {
		if key := keySet(1) << numberOf(k); picked&key == 0 && !q.contended.conflicts(claimOf(key, q.mode)) {
			r.fail(Picks, "%s, with a limit of %d, returns %v, though nobody held or awaited %v", q.call, q.limit, q.Picked, key)
		}
	}
}
