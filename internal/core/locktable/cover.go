package locktable

import (
	"cmp"
	"encoding/binary"
	"slices"
	"sort"
	"sync"

	"rowlock/internal/core/keyspace"
)

// maxCover is the most ranges in a replacement that keeps gaps. More would make each coarsening hold the shard longer.
const maxCover = 512

// coverSize returns how many ranges a replacement may have beside so many shared entries.
// They take at most half of the room, so that coarsening stays rare.
func (l Limits) coverSize(shared int) int {
	if !l.KeepGaps {
		return 1
	}
	return min(max(min(l.Budget, l.exact()-shared), 0)/4+1, maxCover)
}

// cover returns the replacement for all that h and a have exclusive: nothing if they have nothing.
func (s *Shard) cover(h *holding, a *ask, limits Limits) []keyspace.Range {
	shared := h.tally.counted() - h.tally.budgeted()
	if a.mode == keyspace.Shared {
		shared += len(a.keys) + 2
	}
	o := newOutline(limits.coverSize(shared))
	for _, m := range h.claims {
		if m.value.mode == keyspace.Exclusive {
			o.claims = append(o.claims, m.value)
		}
	}
	o.addClaims()
	if a.mode == keyspace.Exclusive {
		o.addAsk(a)
	}
	return o.close(h)
}

// fold replaces the keys of a with their cover.
func (s *Shard) fold(h *holding, a *ask, limits Limits) {
	_, fresh := s.alreadyHeld(h, a, a.keys)
	o := newOutline(limits.coverSize(0))
	o.addAsk(a)
	a.folded, a.keys, a.locked = o.close(h), nil, a.locked+int64(fresh.keys)
}

// An outline collects what a replacement must cover. For a single range the bounds are enough.
type outline struct {
	claims []*claim
	spans  []keyspace.Range
	most   int // ranges
}

var outlines = sync.Pool{New: func() any { return new(outline) }}

func newOutline(most int) *outline {
	o := outlines.Get().(*outline)
	o.claims, o.spans, o.most = o.claims[:0], o.spans[:0], most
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
	var cover []keyspace.Range
	from := 0
	for _, g := range append(openGaps(h, spans, o.most-1), len(spans)-1) {
		cover, from = append(cover, hull(spans[from], spans[g])), g+1
	}
	return cover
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
func openGaps(h *holding, spans []keyspace.Range, n int) (open []int) {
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
	eachHeldGap(h, spans, func(after int) bool {
		choose(after)
		return len(open) < n
	})
	for _, g := range gaps {
		choose(g.after)
	}
	slices.Sort(open)
	return open
}

// eachHeldGap yields gaps in which others hold something, until yield returns false or it has looked at many keys.
func eachHeldGap(h *holding, spans []keyspace.Range, yield func(after int) bool) {
	all := piece{span: hull(spans[0], spans[len(spans)-1]), mode: keyspace.Exclusive, kind: coarseRange}
	patience := 16 * maxCover
	note := func(k keyspace.Key) bool {
		i := sort.Search(len(spans), func(i int) bool { return !spans[i].Hi.Less(k) })
		patience--
		return patience > 0 && (!k.Less(spans[i].Lo) || yield(i-1))
	}
	h.table.held.conflicts(&all, others(h), func(c *claim, at keyspace.Range) step {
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
	if shared = min(shared, max(len(lo), len(hi))-8); shared <= 0 {
		return func(lo, hi keyspace.Key) uint64 { return head(hi) - head(lo) }
	}
	var b []byte
	position := func(k keyspace.Key) uint64 {
		b = append(k.Append(b[:0]), make([]byte, 8)...)
		return binary.BigEndian.Uint64(b[shared:])
	}
	return func(lo, hi keyspace.Key) uint64 { return position(hi) - position(lo) }
}
