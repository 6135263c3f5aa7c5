package held

import (
	"cmp"
	"slices"

	"rowlock/internal/core/keyspace"
)

// A request leaves the rest of absorbing to later ones after so many looks. That takes thousands of overlapping ranges,
// or over three times the keys of the default budget. A look at a record counts as one.
const absorbedAtOnce, mostLooks, looksPerKey, copiesPerLook = 32, 1 << 18, 8, 4

// OutOfLooks reports whether the latest Prepare may have left something to absorb.
func (s *Store) OutOfLooks() bool { return s.looks >= s.sizes.looks }

// absorbCalls advances next towards end, for as far as a request's looks go. Its changes are like c.
func (s *Store) absorbCalls(h *Holding, c Change, next *uint64, end uint64) (changed bool) {
	for *next < end && !s.OutOfLooks() {
		first, last := *next, end-1
		from, to := h.calls(first, last)
		var slice []keyspace.Key
		for i, r := range h.records[from:to] {
			if r.form != Explicit && i < absorbedAtOnce {
				continue
			}
			last = r.call
			if end, any := s.firstPackedSlice(r); any {
				c.op, slice = opAbsorbPacked, []keyspace.Key{end, keyspace.Word(h.packing.last)}
			} else {
				slice = s.firstSlice(r)
			}
			break
		}
		if slice != nil {
			c.form, c.first, c.last, c.keys = Explicit, last, last, slice
			changed = s.make(h, c, 0) || changed
			s.looks = s.sizes.looks
			break
		}
		c.first, c.last = first, last
		changed = s.make(h, c, 0) || changed
		if *next = last + 1; c.form == Explicit {
			changed = h.noteReturned(first, last) || changed
		}
	}
	return changed
}

// firstSlice returns nil unless r is a range that has more to absorb than one request has looks for.
// It then returns some of the calls that have that, as the keys of an opAbsorb.
func (s *Store) firstSlice(r *record) (calls []keyspace.Key) {
	h, looks := r.holding, 0
	if r.form != Explicit || looksPerKey*sum(&h.tally.recorded) <= s.sizes.looks {
		return nil
	}
	note := func(o *record) bool {
		if _, found := o.keys.firstIn(r.span); !found || o.call < r.savepoint {
			return true
		}
		if looks >= s.sizes.looks || len(calls) == maxRecordKeys {
			return false
		}
		from := o.keys.seek(0, r.span.Lo)
		looks += o.looksToLose(o.keys.seek(from+1, r.span.Hi) - from)
		calls = append(calls, keyspace.Word(o.call))
		return true
	}
	inside := Claim{Form: Explicit, Range: r.span}
	if h.trees[run].meet(&inside, covered[r.mode], nil, note) && h.trees[hashed].meet(&inside, covered[r.mode], nil, note) {
		return nil
	}
	keyspace.Sort(calls)
	return slices.Compact(calls)
}

func (r *record) looksToLose(keys int) int { return looksPerKey*keys + r.keys.len()/copiesPerLook }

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
	return s.absorbInto(h, ranges, c) || changed
}

// redundant returns the keys of r that an earlier call holds too. Whatever takes them from that call takes them from r's.
func (s *Store) redundant(r *record) (l loss, any bool) {
	if gainsAll := r.added >= r.holding.gainsFrom && int(r.gain[r.mode.Index()]) == r.keys.len(); gainsAll || !r.doubled {
		return l, false
	}
	s.keys = r.keys.appendTo(s.keys[:0])
	has := s.blankPossessions(len(s.keys))
	s.looks += len(s.keys)
	r.holding.meetKeys(s.keys, covering[r.mode], func(o *record, i int) step {
		if o.call < r.call {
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
func (s *Store) absorbInto(h *Holding, ranges []listed, of *Change) (changed bool) {
	for _, l := range ranges {
		r := l.record
		if !r.held() || r.serial != l.serial {
			continue
		}
		c, before := absorbingCut(r.mode, r.span, r.savepoint), h.tally.weight()
		c.by, c.mayGoFrom = r, cmp.Or(of.savepoint, r.call)
		if of.op == opAbsorb {
			c.calls = of.keys
		} else if c.last = head(of.keys[1]); r.span.Contains(of.keys[0]) {
			c.cover[0].ranges[0].Hi = of.keys[0]
		}
		if s.cut(h, &c) {
			gain := before - h.tally.weight() + c.outlived
			h.tally.absorbed += gain
			s.replace(loss{record: r}, r.absorbed+gain)
			changed = true
		}
	}
	return changed
}
