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
