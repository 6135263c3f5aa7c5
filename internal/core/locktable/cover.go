package locktable

import (
	"cmp"
	"encoding/binary"
	"slices"
	"sort"
	"sync"

	"rowlock/internal/core/keyspace"
)

// A replacement is the ranges, ascending and disjoint, that take the place of all that a transaction has in one writing mode.
type replacement struct {
	mode   keyspace.Mode
	ranges []keyspace.Range
}

// A cover is a replacement for each mode that a grant coarsens, the stronger first.
type cover []replacement

// replaces reports whether c takes the place of everything in mode.
func (c cover) replaces(mode keyspace.Mode) bool {
	return slices.ContainsFunc(c, func(r replacement) bool { return r.mode == mode })
}

// absorbs reports whether c makes a lock on span redundant. A range absorbs its own mode and the weaker ones.
func (c cover) absorbs(mode keyspace.Mode, span keyspace.Range) bool {
	return slices.ContainsFunc(c, func(r replacement) bool { return mode <= r.mode && covering(r.ranges, span) >= 0 })
}

// includes reports whether c takes all that o does.
func (c cover) includes(o cover) bool {
	return !slices.ContainsFunc(o, func(r replacement) bool {
		return slices.ContainsFunc(r.ranges, func(span keyspace.Range) bool { return !c.absorbs(r.mode, span) })
	})
}

// bounds returns the smallest range around c, which must not be empty.
func (c cover) bounds() keyspace.Range {
	all := c[0].ranges[0]
	for _, r := range c {
		all = hull(all, hull(r.ranges[0], r.ranges[len(r.ranges)-1]))
	}
	return all
}

func (c cover) size() (ranges int) {
	for _, r := range c {
		ranges += len(r.ranges)
	}
	return ranges
}

// maxCover is the most ranges in a replacement that keeps gaps. More would make each coarsening hold the shard longer.
const maxCover = 512

// coverSize returns how many ranges a replacement may have, where there is room for so many entries.
// They take at most half of it, so that coarsening stays rare.
func (l Limits) coverSize(room int) int {
	if !l.KeepGaps {
		return 1
	}
	return min(max(room, 0)/4+1, maxCover)
}

// cover returns the replacements, of at most so many ranges each, for all that h and a have in some modes, the stronger first.
func (s *Shard) cover(h *holding, a *ask, leftOut *unsettled, most int, modes ...keyspace.Mode) (c cover) {
	for _, mode := range modes {
		o := newOutline(mode, most)
		for _, m := range h.claims {
			if m.value.mode == mode && !leftOut.has(m.value) {
				o.claims = append(o.claims, m.value)
			}
		}
		o.addClaims()
		if a.mode == mode {
			o.addAsk(a)
		}
		ranges := slices.DeleteFunc(o.close(h), func(r keyspace.Range) bool { return c.absorbs(mode, r) })
		if len(ranges) > 0 {
			c = append(c, replacement{mode, ranges})
		}
	}
	return c
}

// fold replaces the keys of a with their cover, all but the first and the last. Its transaction may come to hold them all,
// through other calls, as one range and one key beside it. That can fit where a second range does not, so a must be able to tell.
func (s *Shard) fold(h *holding, a *ask, limits Limits) {
	last := len(a.keys) - 1
	if last < 2 {
		return
	}
	ends := []keyspace.Key{a.keys[0], a.keys[last]}
	a.keys = a.keys[1:last]
	has, fresh := s.alreadyHeld(h, a, a.keys)
	for i, key := range has {
		if key == hasEnough { // a range has come to cover it since it was staged, and it counts as in sift
			s.noteInRange(h, a, a.keys[i])
		}
	}
	o := newOutline(a.mode, limits.coverSize(limits.Budget))
	o.addAsk(a)
	a.folded, a.keys, a.locked = o.close(h), ends, a.locked+int64(fresh.all())
}

// foldAbsorbed is fold for a call in a sharing mode, whose keys fit only because c absorbs most of them. It keeps just the bounds of those,
// in each replacement. They widen nothing: the call is granted only with a cover that takes them in anyway.
func (s *Shard) foldAbsorbed(h *holding, a *ask, c cover) {
	keys, earlier := slices.Clone(a.keys), slices.Clone(a.folded)
	a.folded = nil
	for _, r := range c {
		for _, span := range r.ranges {
			o := newOutline(a.mode, 1)
			for _, f := range earlier {
				if span.Covers(f) {
					o.add(f)
				}
			}
			earlier = slices.DeleteFunc(earlier, span.Covers)
			if from, to := within(keys, span); from < to {
				_, fresh := s.alreadyHeld(h, a, keys[from:to])
				a.locked += int64(fresh.all())
				o.add(keysPiece(keys[from:to], a.mode).span)
				keys = slices.Delete(keys, from, to)
			}
			a.folded = append(a.folded, o.close(h)...)
		}
	}
	a.keys, a.folded = slices.Clone(keys), append(a.folded, earlier...)
}

// isAbsorbed reports whether a is in a sharing mode, and has had keys folded.
func (a *ask) isAbsorbed() bool { return len(a.folded) > 0 && !a.mode.Writes() }

// leavesOut reports whether a has folded keys that h would not have with c.
func (c cover) leavesOut(h *holding, a *ask) bool {
	return a.isAbsorbed() && slices.ContainsFunc(a.folded, func(r keyspace.Range) bool { return !c.absorbs(a.mode, r) && !h.owns(a, r) })
}

// An outline collects what a replacement must cover. For a single range the bounds are enough.
type outline struct {
	claims []*claim
	spans  []keyspace.Range
	most   int // ranges
	mode   keyspace.Mode
}

var outlines = sync.Pool{New: func() any { return new(outline) }}

func newOutline(mode keyspace.Mode, most int) *outline {
	o := outlines.Get().(*outline)
	o.claims, o.spans, o.most, o.mode = o.claims[:0], o.spans[:0], most, mode
	return o
}

func (o *outline) add(r keyspace.Range) {
	if o.most == 1 && len(o.spans) == 1 {
		o.spans[0] = hull(o.spans[0], r)
	} else {
		o.spans = append(o.spans, r)
	}
}

func (o *outline) addClaims() {
	if o.most > 1 { // so that an ascending settlement's spans come out sorted
		slices.SortFunc(o.claims, func(a, b *claim) int { return byLo(a.span, b.span) })
		spans := 0
		for _, c := range o.claims {
			spans += max(c.len(), 1)
		}
		o.spans = slices.Grow(o.spans, spans) // to grow to millions by steps takes several times as long
	}
	for _, c := range o.claims {
		if o.most == 1 || c.kind != exactKeys {
			o.add(c.span)
			continue
		}
		for i := range c.len() {
			o.add(only(c.key(i)))
		}
	}
}

func (o *outline) addAsk(a *ask) {
	if a.isRange {
		o.add(a.span)
	}
	for _, r := range a.folded {
		o.add(r)
	}
	if o.most == 1 && len(a.keys) > 0 {
		o.add(keysPiece(a.keys, a.mode).span)
		return
	}
	o.spans = slices.Grow(o.spans, len(a.keys))
	for _, k := range a.keys {
		o.add(only(k))
	}
}

// close joins the spans into as many ranges as there may be.
func (o *outline) close(h *holding) []keyspace.Range {
	defer outlines.Put(o)
	if len(o.spans) <= 1 {
		return append([]keyspace.Range(nil), o.spans...)
	}
	slices.SortFunc(o.spans, byLo)
	spans := o.spans[:1]
	for _, r := range o.spans[1:] {
		if last := &spans[len(spans)-1]; last.Hi.Less(r.Lo) {
			spans = append(spans, r)
		} else {
			*last = hull(*last, r)
		}
	}
	var ranges []keyspace.Range
	from := 0
	for _, g := range append(openGaps(h, o.mode, spans, o.most-1), len(spans)-1) {
		ranges, from = append(ranges, hull(spans[from], spans[g])), g+1
	}
	return ranges
}

// A gap lies between spans[after] and the next span.
type gap struct {
	width uint64
	after int
}

// widestFirst prefers the lower of equal gaps, which an ascending settlement has left open before.
func widestFirst(a, b gap) int {
	if a.width != b.width {
		return cmp.Compare(b.width, a.width)
	}
	return a.after - b.after
}

// openGaps chooses up to n gaps to leave open, in ascending order. The widest come first, but those that others hold
// may displace the narrower half: others soon leave, while a gap once closed stays closed.
func openGaps(h *holding, mode keyspace.Mode, spans []keyspace.Range, n int) (open []int) {
	width := ruler(hull(spans[0], spans[len(spans)-1]))
	var gaps []gap
	narrowest := uint64(1) // between neighbouring keys there is nothing to keep
	for i := range len(spans) - 1 {
		if w := width(spans[i].Hi, spans[i+1].Lo); w > narrowest {
			gaps = append(gaps, gap{w, i})
		}
		if len(gaps) > 2*n {
			slices.SortFunc(gaps, widestFirst)
			gaps, narrowest = gaps[:n], gaps[n].width
		}
	}
	slices.SortFunc(gaps, widestFirst)
	chosen := make([]bool, len(spans))
	choose := func(after int) {
		if !chosen[after] && len(open) < n {
			chosen[after], open = true, append(open, after)
		}
	}
	for _, g := range gaps[:min(n/2, len(gaps))] {
		choose(g.after)
	}
	eachHeldGap(h, mode, spans, func(after int) bool {
		choose(after)
		return len(open) < n
	})
	for _, g := range gaps {
		choose(g.after)
	}
	slices.Sort(open)
	return open
}

// eachHeldGap yields gaps in which others hold something in conflict with mode, until yield returns false or it has looked at many keys.
func eachHeldGap(h *holding, mode keyspace.Mode, spans []keyspace.Range, yield func(after int) bool) {
	const patience = 16 * maxCover
	g := gapSearch{in: piece{span: hull(spans[0], spans[len(spans)-1]), mode: mode, kind: coarseRange}}
	eachHeldKey(h, &g.in, func(k keyspace.Key) bool {
		i := sort.Search(len(spans), func(i int) bool { return !spans[i].Hi.Less(k) })
		g.show(k)
		g.stopped = g.keys == patience || k.Less(spans[i].Lo) && !yield(i-1)
		return !g.stopped
	})
	if f := h.txn.shard.scratch.fresh; f != nil {
		f.searches = append(f.searches, g)
	}
}

// eachHeldKey shows note the keys that others hold in conflict with a range, and where their ranges begin in it, until note returns false.
func eachHeldKey(h *holding, all *piece, note func(keyspace.Key) bool) {
	h.table.held.conflicts(all, others(h), func(c *claim, at keyspace.Range) step {
		more := note(at.Lo)
		if c.run { // of which only the first key is shown
			for i := c.search(0, at.Lo) + 1; more && i < c.len() && all.span.Contains(c.key(i)); i++ {
				more = note(c.key(i))
			}
		}
		if !more {
			return stop
		}
		return next
	})
}

// ruler returns a measure for the distance between keys in r: it reads the 8 bytes after the prefix that they all share.
func ruler(r keyspace.Range) func(lo, hi keyspace.Key) uint64 {
	lo, hi := r.Lo.Append(nil), r.Hi.Append(nil)
	shared := 0
	for shared < min(len(lo), len(hi)) && lo[shared] == hi[shared] {
		shared++
	}
	shared = min(shared, max(len(lo), len(hi))-8)
	if shared <= 0 {
		return func(lo, hi keyspace.Key) uint64 { return head(hi) - head(lo) }
	}
	var b []byte
	position := func(k keyspace.Key) uint64 {
		b = append(k.Append(b[:0]), make([]byte, 8)...)
		return binary.BigEndian.Uint64(b[shared:])
	}
	return func(lo, hi keyspace.Key) uint64 { return position(hi) - position(lo) }
}
