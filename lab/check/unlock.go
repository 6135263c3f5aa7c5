package check

import (
	"slices"

	"rowlock/internal/core/keyspace"
	"rowlock/lab/history"
)

// eachUnlocked yields the claims that an Unlock or Unlocked event is about: its keys, in the answered calls since its savepoint.
// While a call in its table is out, it must fail and free nothing.
func (t *txn) eachUnlocked(e *history.Event, yield func(k *call, nth int)) {
	i := slices.IndexFunc(t.holdings, func(h *holding) bool { return h.table.id == e.Table })
	if i < 0 {
		return
	}
	named := map[keyspace.Key]bool{}
	for _, key := range e.Keys {
		named[key] = true
	}
	for _, k := range t.holdings[i].calls {
		if k.answer == nil || k.ask.Call <= e.Since || k.ask.Call > e.Call {
			continue
		}
		for nth, key := range k.ask.Keys {
			if named[key] && k.isStaked(nth) {
				yield(k, nth)
			}
		}
	}
}

// unlock ends the certain holds of the keys that t is about to unlock.
func (c *Checker) unlock(t *txn, e *history.Event) {
	t.eachUnlocked(e, func(k *call, nth int) {
		if m := k.member(nth); m != nil && m.held() {
			m.crowd.ungrant(k)
		}
		if k.unlocked == nil {
			k.unlocked = map[keyspace.Key]bool{}
		}
		k.unlocked[k.ask.Keys[nth]] = true
	})
	// Where clocks differ, a rival's grant that came after this event can be read before it.
	if o := t.overtake; o != nil && o.at >= e.At.Earliest && o.proof[0].Table == e.Table && slices.ContainsFunc(e.Keys, o.span.Contains) {
		t.overtake = nil
	}
}

// unlocked ends their possible holds too, once every event that may have come earlier has been read.
func (c *Checker) unlocked(t *txn, e *history.Event) {
	c.agenda.Add(e.At.Latest, func() {
		t.eachUnlocked(e, func(k *call, nth int) {
			// A key that may lie in a range which no grant has told of stays, for the range may end there.
			if !k.mayHaveCoarsened() {
				c.report.Unlocked++
				c.dropKey(k, nth, hashOf(e.Table, k.ask.Keys[nth]))
				k.markUnstaked(nth)
			}
		})
	})
}

// rollBack ends the certain holds of the calls that t is about to roll back.
func (c *Checker) rollBack(t *txn, e *history.Event) {
	t.active, t.holdsSince = e.At.Latest, never
	undo := func(k *call) {
		if k.undone || k.ask.Call <= e.Since || k.ask.Call > e.Call {
			return
		}
		for _, m := range k.members {
			if m != nil && m.crowd != nil {
				m.crowd.ungrant(k)
			}
		}
		k.undone = true
	}
	for _, k := range t.open {
		undo(k)
	}
	for _, h := range t.holdings {
		for _, k := range h.calls {
			undo(k)
		}
		for _, r := range slices.Concat(h.explicit, h.ranges, h.table.past) {
			if r.txn == t {
				undo(r.call)
			}
		}
		// A coarsened range stays, but the clients cannot tell it from one that was asked for, until the next grant.
		for _, r := range h.ranges {
			if r.undone {
				h.former = append(h.former, r)
			}
		}
		h.ranges = slices.DeleteFunc(h.ranges, isUndone)
	}
	if o := t.overtake; o != nil && o.at >= e.At.Earliest { // as in unlock
		t.overtake = nil
	}
}

func isUndone(cl *claim) bool { return cl.undone }

// rolledBack ends their possible holds too, in the tables where nothing can have been coarsened.
func (c *Checker) rolledBack(t *txn, e *history.Event) {
	c.agenda.Add(e.At.Latest, func() {
		for _, h := range t.holdings {
			if !h.passedBudget {
				c.dropUndone(h, e.Call)
			}
		}
	})
}

// dropUndone forgets what h's calls up to the last had asked, if they have been answered and rolled back.
func (c *Checker) dropUndone(h *holding, last int) {
	gone := func(k *call) bool { return k.undone && k.answer != nil && k.ask.Call <= last }
	for _, k := range h.calls {
		for nth, key := range k.ask.Keys {
			if gone(k) && k.isStaked(nth) {
				c.report.Unlocked++
				c.dropKey(k, nth, hashOf(h.table.id, key))
				k.markUnstaked(nth)
			}
		}
	}
	for _, r := range slices.Concat(h.explicit, h.former) {
		if gone(r.call) {
			r.drop()
		}
	}
	isGone := func(r *claim) bool { return gone(r.call) }
	h.explicit, h.former = slices.DeleteFunc(h.explicit, isGone), slices.DeleteFunc(h.former, isGone)
}
