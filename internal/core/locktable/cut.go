package locktable

import (
	"cmp"
	"slices"
	"sort"

	"rowlock/internal/core/keyspace"
)

// A cut names locks that a holding is to lose: those that a new range makes
// redundant, or those of a provisional grant that is given back. The zero cut names none.
type cut struct {
	cover  cover     // everything that it absorbs
	spares unsettled // of which it absorbs only what lies inside

	// And the locks that are no stronger than mode and no earlier than level, inside span or everywhere.
	mode       keyspace.Mode
	level      uint32
	span       keyspace.Range
	everywhere bool
	part       uint64 // unless 0, only the claims of this provisional grant
}

// covering returns which of the ascending, disjoint ranges covers r, or -1.
func covering(ranges []keyspace.Range, r keyspace.Range) int {
	i := sort.Search(len(ranges), func(i int) bool { return !ranges[i].Hi.Less(r.Hi) })
	if i == len(ranges) || r.Lo.Less(ranges[i].Lo) {
		return -1
	}
	return i
}

// takes reports whether the cut takes all that c has in r.
func (x *cut) takes(c *claim, r keyspace.Range) bool {
	if x.cover.replaces(c.mode) && !x.spares.has(c) || x.cover.absorbs(c.mode, r) {
		return true
	}
	return x.concerns(c) && (x.everywhere || x.span.Covers(r))
}

// concerns reports whether c is of the modes and levels that the cut names.
func (x *cut) concerns(c *claim) bool {
	return c.mode <= x.mode && c.level >= x.level && (x.part == 0 || c.part == x.part)
}

// spared appends the keys of c that the cut leaves.
func (x *cut) spared(keys []keyspace.Key, c *claim) []keyspace.Key {
	if x.takes(c, c.span) {
		return keys
	}
	for i := range c.len() {
		if k := c.key(i); !x.takes(c, only(k)) {
			keys = append(keys, k)
		}
	}
	return keys
}

// touches reports whether the cut takes anything of c.
func (x *cut) touches(c *claim) bool {
	if x.takes(c, c.span) {
		return true
	}
	inCover := len(x.cover) > 0 && c.mode <= x.cover[0].mode && c.span.Overlaps(x.cover.bounds())
	if !inCover && !(x.concerns(c) && c.span.Overlaps(x.span)) {
		return false
	}
	for i := range c.len() {
		if x.takes(c, only(c.key(i))) {
			return true
		}
	}
	return false
}

// lost appends the claims of h that the cut takes anything of.
func (x *cut) lost(found []*claim, h *holding) []*claim {
	if len(x.cover) > 0 || x.everywhere {
		for _, c := range h.claims {
			found = append(found, c.value)
		}
	} else {
		h.meet(&piece{span: x.span, kind: explicitRange}, func(c *claim, _ keyspace.Range) step {
			found = append(found, c)
			return next
		})
		slices.SortFunc(found, func(a, b *claim) int { return cmp.Compare(a.slot, b.slot) })
		found = slices.Compact(found)
	}
	return slices.DeleteFunc(found, func(c *claim) bool { return !x.touches(c) })
}

// tally returns what h would retain after the cut.
func (x *cut) tally(h *holding, lost []*claim) tally {
	t, recount := h.tally, false
	for _, c := range lost {
		switch {
		case c.kind != exactKeys:
			t.addRanges(c.mode, c.kind, -1)
		case t.twice:
			recount = true
		default:
			t.keys.add(c.mode, len(x.spared(nil, c))-c.len())
		}
	}
	if recount {
		x.countKeys(h, &t)
	}
	return t
}

// countKeys counts the distinct exact keys that the cut leaves h.
func (x *cut) countKeys(h *holding, t *tally) {
	var keys []keyspace.Key
	t.twice = false
	for i, mode := range slices.Backward(keyspace.Modes[:]) {
		stronger := len(keys)
		for _, c := range h.claims {
			if c.value.mode == mode {
				keys = x.spared(keys, c.value)
			}
		}
		if records := len(keys); records > stronger {
			keys = slices.Compact(sorted(keys))
			t.twice = t.twice || len(keys) < records
		}
		t.keys[i] = int32(len(keys))
	}
}

func sorted(keys []keyspace.Key) []keyspace.Key {
	slices.SortFunc(keys, keyspace.Key.Compare)
	return keys
}

// apply takes the lost claims from h, and gives it back what the cut spares of them. That keeps its age,
// or the calls that wait for it would take it for a new holder's.
func (s *Shard) apply(x *cut, h *holding, lost []*claim) {
	spared := make([][]keyspace.Key, len(lost))
	for i, c := range lost {
		spared[i] = sorted(x.spared(nil, c))
		s.letGo(h, c)
	}
	for i, c := range lost {
		s.holdKeys(h, spared[i], c.mode, origin{c.level, c.part, c.age})
	}
}
