package held

import (
	"cmp"
	"encoding/binary"
	"slices"
	"sort"

	"rowlock/internal/core/keyspace"
)

// An outline collects what a replacement must cover. For a single range the bounds are enough.
type outline struct {
	spans []keyspace.Range
	words []uint64 // single keys, which sort far faster so
	most  int      // ranges
	mode  keyspace.Mode
}

func (o *outline) add(r keyspace.Range) {
	if o.most == 1 && len(o.spans) == 1 {
		o.spans[0] = hull(o.spans[0], r)
	} else {
		o.spans = append(o.spans, r)
	}
}

func (o *outline) addKeys(keys *keyList) {
	n := keys.len()
	if o.most == 1 && n > 0 {
		o.add(keyspace.Range{Lo: keys.at(0), Hi: keys.at(n - 1)})
		return
	}
	o.words = append(o.words, keys.words...)
	for _, k := range keys.keys {
		if w, whole := k.Word(); whole {
			o.words = append(o.words, w)
		} else {
			o.add(only(k))
		}
	}
}

func (o *outline) addHolding(h *Holding) {
	if bounds, any := h.boundsIn(setOf(o.mode)); any && o.most == 1 && h.dead[o.mode.Index()] == 0 {
		o.add(bounds)
		return
	}
	if o.most > 1 {
		o.words = slices.Grow(o.words, h.tally.entriesIn(o.mode)+maxRecordKeys) // to grow by steps takes several times as long
	}
	h.each(setOf(o.mode), func(r *record) bool {
		if r.form == Keys {
			o.addKeys(&r.keys)
		} else {
			o.add(r.span)
		}
		return true
	})
}

func (o *outline) addClaims(claims []Claim) {
	for _, c := range claims {
		switch {
		case c.Mode != o.mode:
		case c.Form == Keys:
			o.addKeys(&keyList{keys: c.Keys})
		default:
			o.add(c.Range)
		}
	}
}

// close joins the spans into as many ranges as there may be.
func (o *outline) close(h *Holding) []keyspace.Range {
	slices.SortFunc(o.spans, byLo)
	if o.spans = mergeSpans(o.spans, clusters(sortWords(o.words), len(o.spans))); len(o.spans) <= 1 {
		return o.spans
	}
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

// mergeSpans takes two ascending lists.
func mergeSpans(a, b []keyspace.Range) []keyspace.Range {
	i, j := len(a)-1, len(b)-1
	for b = append(b, a...); i >= 0; {
		if j >= 0 && a[i].Lo.Less(b[j].Lo) {
			b[i+j+1], j = b[j], j-1
		} else {
			b[i+j+1], i = a[i], i-1
		}
	}
	return b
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
func openGaps(h *Holding, mode keyspace.Mode, spans []keyspace.Range, n int) (open []int) {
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
func eachHeldGap(h *Holding, mode keyspace.Mode, spans []keyspace.Range, yield func(after int) bool) {
	all, patience := Claim{Form: Coarsened, Range: hull(spans[0], spans[len(spans)-1])}, 16*maxCover
	note := func(k keyspace.Key) bool {
		i := sort.Search(len(spans), func(i int) bool { return !spans[i].Hi.Less(k) })
		patience--
		return patience > 0 && (i == 0 || !k.Less(spans[i].Lo) || yield(i-1))
	}
	noteAll := func(keys *keyList) bool {
		for i := keys.seek(0, all.Range.Lo); i < keys.len() && !all.Range.Hi.Less(keys.at(i)); i++ {
			if !note(keys.at(i)) {
				return false
			}
		}
		return true
	}
	visit := func(r *record) bool {
		if r.form != Keys {
			return note(r.span.Lo)
		}
		return noteAll(&r.keys)
	}
	t, modes := h.Table, against[mode]
	more := t.trees[ranged].meet(&all, modes, h, visit) && t.trees[run].meet(&all, modes, h, visit) &&
		t.logsIn(h, all.Range, modes, func(o *Holding) bool { return o.trees[hashed].meet(&all, modes, nil, visit) })
	for _, l := range t.thin {
		if more && l.lo <= head(all.Range.Hi) && head(all.Range.Lo) <= l.hi && l.grant.mode.Conflicts(mode) {
			more = noteAll(&l.grant.keys)
		}
	}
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
