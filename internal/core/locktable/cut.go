package locktable

import (
	"cmp"
	"slices"
	"sort"

	"rowlock/internal/core/keyspace"
)

// A cut names locks that a holding is to lose: those that a new range makes
// redundant, or those that a rollback frees. The zero cut names none.
type cut struct {
	cover []keyspace.Range // everything inside a replacement: ascending and disjoint

	// And the locks that are no stronger than mode and no earlier than level, inside span or everywhere.
	mode       keyspace.Mode
	level      uint32
	span       keyspace.Range
	everywhere bool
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
	if len(x.cover) > 0 && c.mode == keyspace.Exclusive || covering(x.cover, r) >= 0 {
		return true
	}
	return c.mode <= x.mode && c.level >= x.level && (x.everywhere || x.span.Covers(r))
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
	n := len(x.cover)
	inCover := n > 0 && c.span.Overlaps(hull(x.cover[0], x.cover[n-1]))
	if !inCover && (c.mode > x.mode || c.level < x.level || !c.span.Overlaps(x.span)) {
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
			n := c.len() - len(x.spared(nil, c))
			if t.keys -= n; c.mode == keyspace.Exclusive {
				t.exclusive -= n
			}
		}
	}
	if recount {
		x.countKeys(h, &t)
	}
	return t
}

// countKeys counts the distinct exact keys that the cut leaves h.
func (x *cut) countKeys(h *holding, t *tally) {
	var all, exclusive []keyspace.Key
	for _, c := range h.claims {
		from := len(all)
		if all = x.spared(all, c.value); c.value.mode == keyspace.Exclusive {
			exclusive = append(exclusive, all[from:]...)
		}
	}
	t.keys, t.exclusive = len(slices.Compact(sorted(all))), len(slices.Compact(sorted(exclusive)))
	t.twice = t.keys < len(all)
}

func sorted(keys []keyspace.Key) []keyspace.Key {
	slices.SortFunc(keys, keyspace.Key.Compare)
	return keys
}

// apply takes the lost claims from h, and gives it back what the cut spares of them.
func (s *Shard) apply(x *cut, h *holding, lost []*claim) {
	for _, c := range lost {
		s.letGo(h, c)
	}
	for _, c := range lost {
		s.holdKeys(h, sorted(x.spared(nil, c)), c.mode, c.level)
	}
}
