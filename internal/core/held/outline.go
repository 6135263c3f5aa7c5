package held

import (
	"slices"
	"sort"

	"rowlock/internal/core/heap"
	"rowlock/internal/core/keyspace"
)

// An outline collects what a replacement must cover. For a single range the bounds are enough.
type outline struct {
	spans []keyspace.Range
	lists []*keyList
	keys  int // in those
	most  int // ranges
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
	switch n := keys.len(); {
	case n == 0:
	case o.most == 1:
		o.add(keyspace.Range{Lo: keys.at(0), Hi: keys.at(n - 1)})
	default:
		o.lists, o.keys = append(o.lists, keys), o.keys+n
	}
}

func (o *outline) addHolding(h *Holding) {
	if bounds, any := h.boundsIn(setOf(o.mode)); any && o.most == 1 && h.dead[o.mode.Index()] == 0 {
		o.add(bounds)
		return
	}
	if r := h.pack(o.mode.Index()); r != nil {
		o.addPack(r)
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

// addPack looks at no more keys of a pack than it makes pieces. It cuts the pack where others hold keys, and then the widest piece
// at its middle, again and again. So a gap that it misses is narrower than every piece that is left.
func (o *outline) addPack(r *record) {
	if o.most == 1 {
		o.add(r.span)
		return
	}
	var measure ruler
	cut := func(span keyspace.Range, at keyspace.Key) (below, above keyspace.Range) {
		gap := r.tree().Around(at)
		return keyspace.Range{Lo: span.Lo, Hi: gap.Lo}, keyspace.Range{Lo: gap.Hi, Hi: span.Hi}
	}
	spans := []keyspace.Range{r.span}
	eachKeyAgainst(r.holding, o.mode, r.span, func(k keyspace.Key) bool {
		if i := sort.Search(len(spans), func(i int) bool { return k.Less(spans[i].Hi) }); i < len(spans) && spans[i].Lo.Less(k) {
			below, above := cut(spans[i], k)
			spans = slices.Replace(spans, i, i+1, below, above)
		}
		return len(spans) <= o.most/2
	})
	pieces := make(heap.Heap[piece, widestPiece], 0, o.most)
	add := func(span keyspace.Range) { pieces.Push(piece{span, measure.across(span)}) }
	for _, span := range spans {
		add(span)
	}
	for len(pieces) < o.most && pieces[0].width != noGap {
		widest := pieces[0].span
		below, above := cut(widest, measure.middle(widest.Lo, widest.Hi))
		pieces[0] = piece{below, measure.across(below)}
		pieces.Fix(1)
		add(above)
	}
	for _, p := range pieces {
		o.spans = append(o.spans, p.span)
	}
}

type piece struct {
	span  keyspace.Range
	width gap
}

// widestPiece prefers the lower of equal ones.
type widestPiece struct{}

func (widestPiece) Moved(piece, int) {}

func (widestPiece) Less(a, b piece) bool {
	order := widestFirst(a.width, b.width)
	return order < 0 || order == 0 && a.span.Lo.Less(b.span.Lo)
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

const (
	// mostSorted is the most keys that an outline sorts, and likewise ranges. That is over three times the least budget.
	mostSorted = 1 << 15
	// mostCuts is how often a larger outline may cut its lists at gaps, besides once for each list. That takes about as long as the sort.
	mostCuts = 1 << 17
)

// close joins all into as many ranges as there may be. If that is too much to sort, a sample says where the gaps are.
// Each gap then costs a search in each list that lies across it, so among thousands of scattered lists only the best stay open.
func (o *outline) close(h *Holding) []keyspace.Range {
	if o.most == 1 || len(o.spans)+o.keys == 0 {
		return o.spans
	}
	sample := o.sample()
	if max(len(o.spans), o.keys) < mostSorted { // the sample is all
		o.spans, o.lists = sample, nil
	} else {
		sample = o.fillIn(sample)
	}
	gaps := openGaps(h, o.mode, sample, o.most-1)
	for {
		ranges, reached := o.cutAt(slices.SortedFunc(slices.Values(gaps), keyspace.Key.Compare))
		if reached == len(o.lists) {
			return ranges
		}
		gaps = gaps[:len(gaps)*reached/len(o.lists)/2] // half of what would just do, so that the next try is the last
	}
}

// sample returns both ends of o and every so many of its ranges and keys, joined.
func (o *outline) sample() []keyspace.Range {
	all, _ := o.cutAt(nil)
	spans := slices.Grow([]keyspace.Range{only(all[0].Lo)}, min(len(o.spans)+o.keys, mostSorted)+1)
	for i := 0; i < len(o.spans); i += len(o.spans)/mostSorted + 1 {
		spans = append(spans, o.spans[i])
	}
	at, stride := 0, uint64(o.keys/mostSorted+1)
	for _, keys := range o.lists {
		// The steps are uneven, or the same few places of every list could be all that is seen.
		for ; at < keys.len(); at += 1 + int(keyspace.Mix(uint64(len(spans)+1))%(2*stride-1)) {
			spans = append(spans, only(keys.at(at)))
		}
		at -= keys.len()
	}
	return joined(append(spans, only(all[0].Hi))) // the keys of one call are then in order already
}

// fillIn adds to a sample all that it has missed in its widest gaps. A lone key there makes two gaps of one, and both may be wide.
func (o *outline) fillIn(sample []keyspace.Range) []keyspace.Range {
	var r ruler
	widest := r.widest(sample, o.most)
	if len(widest) == o.most { // among even keys none stands out, and a second sort would gain nothing
		closed := widest[o.most-1]
		widest = slices.DeleteFunc(widest, func(g gap) bool {
			g.after = closed.after
			return g == closed
		})
	}
	for ; len(widest) > 0; widest = widest[:len(widest)/4] {
		var gaps []keyspace.Range
		for _, g := range widest {
			gaps = append(gaps, keyspace.Range{Lo: sample[g.after].Hi, Hi: sample[g.after+1].Lo})
		}
		slices.SortFunc(gaps, byLo)
		if missed, all := o.inside(gaps); all {
			return joinedWith(sample, missed)
		}
	}
	return sample
}

// inside returns the keys and ranges of o that begin in some ascending gaps, unless that is too much to find or to sort.
func (o *outline) inside(gaps []keyspace.Range) (found []keyspace.Range, all bool) {
	gapFor := func(k keyspace.Key) int {
		return sort.Search(len(gaps), func(i int) bool { return k.Less(gaps[i].Hi) })
	}
	for _, r := range o.spans {
		if i := gapFor(r.Lo); i < len(gaps) && gaps[i].Lo.Less(r.Lo) {
			found = append(found, r)
		}
	}
	left := mostCuts + 2*len(o.lists)
	for _, keys := range o.lists {
		for at := 0; at < keys.len(); left-- {
			switch k, i := keys.at(at), gapFor(keys.at(at)); {
			case left < 0 || len(found) > mostSorted:
				return nil, false
			case i == len(gaps):
				at = keys.len()
			case gaps[i].Lo.Less(k):
				found, at = append(found, only(k)), at+1
			default:
				at = keys.seek(at+1, gaps[i].Lo)
			}
		}
	}
	return found, true
}

// cutAt returns the fewest and smallest ranges that cover o, and leave open the gap around each of the ascending keys that lies in one.
// It gives up after mostCuts, and says how many lists it has got through.
func (o *outline) cutAt(gaps []keyspace.Key) (ranges []keyspace.Range, reached int) {
	parts := slices.Repeat([]outline{{most: 1}}, len(gaps)+1)
	for _, r := range o.spans {
		parts[seek(gaps, 0, r.Lo)].add(r)
	}
	left := mostCuts + 2*len(o.lists)
	for i, keys := range o.lists {
		for from, part := 0, 0; from < keys.len(); left-- {
			to := keys.len()
			if part = seek(gaps, part, keys.at(from)); part < len(gaps) {
				to = keys.seek(from+1, gaps[part])
			}
			parts[part].add(keyspace.Range{Lo: keys.at(from), Hi: keys.at(to - 1)})
			from = to
		}
		if left < 0 {
			return nil, i
		}
	}
	for i := range parts {
		ranges = append(ranges, parts[i].spans...)
	}
	return joined(ranges), len(o.lists)
}

// joined sorts some ranges, and joins those that overlap.
func joined(ranges []keyspace.Range) []keyspace.Range {
	slices.SortFunc(ranges, byLo)
	return joinedInOrder(ranges)
}

// joinedWith is joined for ranges that are in order, and some more that are not.
func joinedWith(ranges, more []keyspace.Range) []keyspace.Range {
	slices.SortFunc(more, byLo)
	end := len(ranges) // of those that have not been moved
	ranges = append(ranges, more...)
	for i, r := range slices.Backward(more) {
		for ; end > 0 && r.Lo.Less(ranges[end-1].Lo); end-- {
			ranges[end+i] = ranges[end-1]
		}
		ranges[end+i] = r
	}
	return joinedInOrder(ranges)
}

func joinedInOrder(ranges []keyspace.Range) []keyspace.Range {
	apart := ranges[:1]
	for _, r := range ranges[1:] {
		if last := &apart[len(apart)-1]; last.Hi.Less(r.Lo) {
			apart = append(apart, r)
		} else {
			*last = hull(*last, r)
		}
	}
	return apart
}
