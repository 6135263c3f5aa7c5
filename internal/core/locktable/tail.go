package locktable

import "rowlock/internal/core/keyspace"

// A backlog can leave tens of thousands of newcomers waiting for a table's few hottest keys. If they all stood in the queue,
// each holder that turned long would have them all looked at, twice, which takes long enough to turn other holders long:
// the table would never get back to its rate.
//
// So only the front of a long queue waits in the usual way. The rest is its tail, a line that one of those calls leads.
// A call in a tail reserves nothing and is never stuck, and nothing wakes it until it is the first.
// Its leader keeps later newcomers from the key that it queues for. Its other keys stay free, for if it reserved one that is
// in demand, that key's queue would have to wait for the whole of this one.
//
// A call joins a tail only behind an earlier call, moves up whenever its leader leaves, and is passed there only by earlier calls.
// So nobody starves. Its transaction holds and reserves nothing, so it is on no cycle, and it is woken if it becomes a holder.

// sharesQueue reports whether a call in a mode can lead a tail or stand in one. Any two such modes either are the same
// or conflict. So whatever their order, a call in a tail is stopped by its leader, or by what stops its leader.
func sharesQueue(mode keyspace.Mode) bool { return mode.Conflicts(keyspace.NoKeyUpdate) }

// leadsAt reports whether w waits for k in its turn, and keeps it from later newcomers.
func (w *Wait) leadsAt(k keyspace.Key) bool {
	reserves := w.scope.extent == everywhere || w.scope.extent == atKey
	return w.key == k && reserves && onlyKeys(w.need) && sharesQueue(w.mode) && w.standing != holder
}

// tailFor returns the wait in whose tail w is to wait for o, if any.
func (s *Shard) tailFor(w *Wait, o *obstacle) *Wait {
	first := o.ahead()
	if first == nil || o.scope.extent != everywhere || w.standing != newcomer || w.overdue() || !onlyFewKeys(w.need) || !sharesQueue(o.in.Mode) {
		return nil
	}
	hasOwn := w.key == o.at.Lo && w.tail.first() != nil // those would all lose their places
	if hasOwn || w.olderThan(first) || !first.leadsAt(o.at.Lo) {
		return nil
	}
	for v, n := first, 1; v != nil; v, n = v.Ahead(), n+1 {
		if v.tail.first() != nil || n >= s.config.Bounds.Front {
			return first
		}
	}
	return nil
}

func (s *Shard) joinTail(w, first *Wait) {
	if w.place == outside {
		s.countOutside(w, -1)
	}
	s.standAside(w)
	w.place, w.key, w.wasStuck = inTail, first.key, false // or every later call would go before it: see ranksBefore
	w.join(&first.tail)
	w.reindex()
	s.show(w, blocked)
}
