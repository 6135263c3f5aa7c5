package held

import (
	"slices"

	"rowlock/internal/core/keyspace"
)

// tallyAfter returns the tally of h without what c takes. The weight that coarsened ranges stand for stays.
//
// A key that has several records must be looked up, to see in which mode it counts from now on. That is too slow for millions,
// so a rollback goes back to an earlier count, and a coarsening counts what it leaves if that is less.
func (s *Store) tallyAfter(h *Holding, c *cut, losses []loss) tally {
	t := h.tally
	var doubles [keyspace.NumModes]int // the keys in losses that may have other records
	for _, l := range losses {
		r, n := l.record, l.record.keys.len()-len(l.rest)
		switch {
		case r.form != Keys:
			t.dropRange(r)
		case r.doubled:
			t.recorded[r.mode.Index()] -= int32(n)
			doubles[r.mode.Index()] += n
		default:
			t.addKeys(r.mode, -n)
		}
	}
	h.trees[ranged].meet(&Claim{Form: Explicit, Range: keyspace.AllKeys}, c.whole, nil, func(r *record) bool {
		t.dropRange(r)
		return true
	})
	first := h.latest(losses)
	for i, mode := range keyspace.Modes {
		switch {
		case c.whole.has(i):
			t.count(mode, -int(t.keys[i]))
			t.recorded[i] = 0
		case first != nil && c.whole == 0:
			t.count(mode, int(first.counted[i]-t.keys[i]))
		case doubles[i] == 0:
		case c.coarsens && int(h.tally.recorded[i]) < 2*doubles[i]:
			t.count(mode, s.countLeft(h, c, mode)-int(t.keys[i]))
		default:
			s.uncountDoubles(&t, c, mode, losses)
		}
	}
	return t
}

// latest returns the first of the records in losses, if they go whole and are all that has happened to h since it came.
func (h *Holding) latest(losses []loss) (first *record) {
	for _, l := range losses {
		if len(l.rest) > 0 {
			return nil
		}
		if first == nil || l.record.version < first.version {
			first = l.record
		}
	}
	if first == nil || h.version-first.version != uint64(len(losses)) {
		return nil
	}
	return first
}

// countLeft returns how many keys count in mode after a coarsening. That takes a key's weaker records with its stronger, so none changes mode.
func (s *Store) countLeft(h *Holding, c *cut, mode keyspace.Mode) (n int) {
	h.each(setOf(mode), func(r *record) bool {
		if !c.takes(r, r.span) {
			s.keys = slices.DeleteFunc(r.keys.appendTo(s.keys[:0]), func(k keyspace.Key) bool { return c.takes(r, only(k)) })
			n += len(s.keepLed(r, s.keys))
		}
		return true
	})
	return n
}

// uncountDoubles counts each key that is lost in mode in the strongest mode that c leaves of it.
func (s *Store) uncountDoubles(t *tally, c *cut, mode keyspace.Mode, losses []loss) {
	for _, l := range losses {
		r := l.record
		if r.mode != mode || !r.doubled {
			continue
		}
		if s.keys = append(s.keys[:0], l.gone...); len(l.gone) == 0 {
			s.keys = r.keys.appendTo(s.keys)
		}
		led := s.keepLed(r, s.keys)
		left := s.blankPossessions(len(led))
		r.holding.meetKeys(led, allModes, func(o *record, i int) step {
			if c.takes(o, only(led[i])) {
				return next
			}
			left[i].exact = stronger(left[i].exact, o.mode)
			return nextMode
		})
		for _, key := range left {
			t.move(mode, key.exact)
		}
	}
}

// keepLed deletes those of keys for which r is not the leading record, so that each key is counted by just one.
func (s *Store) keepLed(r *record, keys []keyspace.Key) []keyspace.Key {
	if !r.doubled {
		return keys
	}
	has := s.blankPossessions(len(keys))
	r.holding.meetKeys(keys, allModes, func(o *record, i int) step {
		if o.leads(r) {
			has[i].hold = firmly
		}
		return nextMode
	})
	led := keys[:0]
	for i, k := range keys {
		if has[i].hold == loosely {
			led = append(led, k)
		}
	}
	return led
}

// leads orders the records of one key: the strongest first, and then as in a crowd.
func (r *record) leads(o *record) bool {
	if r.mode != o.mode {
		return stronger(r.mode, o.mode) == r.mode
	}
	return r.call < o.call || r.call == o.call && r.id < o.id
}
