package locktable

import (
	"rowlock/internal/clock"
	"rowlock/internal/core/held"
	"rowlock/internal/core/list"
)

// A call in a crowd is in the index only at its stop. Its other keys matter just to a holder that asks whether it holds anybody up,
// in order to yield or under an idle limit. Mostly none asks, and most waits are short. So those keys get an index of their own,
// and are put there only when a holder has asked since the call stopped.

// otherKeys is what a wait keeps for that.
type otherKeys struct {
	link    list.Link[Wait] // in Shard.unlisted, until they have entries
	since   clock.Time
	entries []entry
}

// deferOtherKeys must follow when w has been left with entries for only some of its keys.
func (s *Shard) deferOtherKeys(w *Wait) {
	if w.onlyAwaitsTurn() {
		return // the holder of its key finds the front of its queue
	}
	if o := &w.others; !o.link.Listed() && o.entries == nil && w.indexed.len() < held.CountKeys(w.need) && w.indexed != allKeys {
		o.since = s.now
		s.unlisted.Push(&o.link, w)
	}
}

// listingDue returns when listOtherKeys has something to do, or 0.
func (s *Shard) listingDue() clock.Time {
	if w := s.unlisted.First(); w != nil && w.others.since <= s.holderAsked {
		return w.others.since
	}
	return 0
}

func (s *Shard) listOtherKeys() {
	for effort := sliceSteps; effort > 0 && s.listingDue() != 0 && s.listingDue() <= s.now; {
		w := s.unlisted.First()
		w.others.link.Leave()
		w.others.entries = s.appendPoints(make([]entry, 0, held.CountKeys(w.need)-w.indexed.len()), w, ^w.indexed)
		for i := range w.others.entries {
			e := &w.others.entries[i]
			w.holding.table.otherKeys.put(e, wanted&inMode(e.claim.Mode))
		}
		w.findHolders(w.need, new(obstacle), new(obstacle)) // which tells those that have asked in vain
		effort -= len(w.others.entries)
	}
}

func (w *Wait) unlistOtherKeys() {
	for i := range w.others.entries {
		w.holding.table.otherKeys.put(&w.others.entries[i], 0)
	}
	w.others.link.Leave()
	w.others.entries = nil
}
