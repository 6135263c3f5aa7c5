package held

import "rowlock/internal/core/keyspace"

// A request leaves the rest of absorbing to later ones after so many looks. That takes thousands of overlapping ranges,
// or far more keys than the default budget, in calls that return together.
const absorbedAtOnce, mostLooks = 32, 1 << 18

// absorb tidies up after the calls of c, which have succeeded. It reports whether h has lost anything.
func (s *Store) absorb(h *Holding, c *Change) (changed bool) {
	from, to := h.calls(c.first, c.last)
	var ranges []listed
	var doubles []loss
	s.looks += to - from
	for _, r := range h.records[from:to] {
		if r.form == Explicit {
			ranges = append(ranges, listed{r, r.serial})
		} else if l, any := s.redundant(r); any && c.form != Explicit {
			doubles = append(doubles, l)
		}
	}
	if changed = len(doubles) > 0; changed {
		for _, l := range doubles {
			h.tally.recorded[l.record.mode.Index()] -= int32(l.record.keys.len() - len(l.rest))
		}
		s.remove(h, doubles)
	}
	return s.absorbInto(h, ranges) || changed
}

// redundant returns the keys of r that an earlier call holds too. Whatever takes them from that call takes them from r's.
func (s *Store) redundant(r *record) (l loss, any bool) {
	if !r.doubled {
		return l, false
	}
	s.keys = r.keys.appendTo(s.keys[:0])
	has := s.blankPossessions(len(s.keys))
	s.looks += len(s.keys)
	r.holding.meetKeys(s.keys, allModes, func(o *record, i int) step {
		if o.call < r.call && o.mode.Covers(r.mode) {
			has[i].hold = firmly
		}
		return nextMode
	})
	return split(r, func(i int, _ keyspace.Key) bool { return has[i].hold == firmly })
}

// A listed record may have been absorbed since, and used again.
type listed struct {
	record *record
	serial uint64
}

// absorbInto lets each of the explicit ranges take in what it can, with its weight.
func (s *Store) absorbInto(h *Holding, ranges []listed) (changed bool) {
	for _, l := range ranges {
		r := l.record
		if !r.held() || r.serial != l.serial {
			continue
		}
		c, before := absorbingCut(r.mode, r.span, r.savepoint), h.tally.weight()
		if c.by = r; s.cut(h, &c) {
			gain := before - h.tally.weight()
			h.tally.absorbed += gain
			s.replace(r, []keyspace.Key{r.span.Lo, r.span.Hi}, r.absorbed+gain)
			changed = true
		}
	}
	return changed
}
