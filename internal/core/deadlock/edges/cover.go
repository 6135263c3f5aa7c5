package edges

import (
	"math"
	"slices"

	"rowlock/internal/core/held"
	"rowlock/internal/core/keyspace"
)

// A thousand keys under 10,000 readers' ranges would make 10M edges. So claims under many ranges share a cover: a claim whose
// holders are those with a range over all of it. Their waits need it too, and they keep only the holders that it lacks.
// That is exact whichever span a cover has. Its choice decides only how much is saved.
//
// The ends of a sample of the ranges divide the keys into spans, in each of which few others end. A larger sample would leave
// fewer edges to each claim, but make more covers.
const (
	sampledRanges = 32
	mostCovers    = 4 * sampledRanges
)

// counts reports whether l, which meets c, gives its holder an edge from c.
func (c *claim) counts(l held.Lock) bool {
	if c.isCover {
		return l.Keys.Covers(c.span)
	}
	return c.cover == nil || !l.Keys.Covers(c.cover.span)
}

// coverFor returns one for a new claim, or nil.
func (r *Reporter) coverFor(x *index, w *wait, p *piece) *piece {
	if i := slices.IndexFunc(x.covers, func(c *claim) bool { return c.mode == p.mode && c.span.Covers(p.span) }); i >= 0 {
		return &x.covers[i].piece
	}
	least := max(r.cfg.Slice/4, 1)
	if len(x.covers) == mostCovers || len(w.Holding.Table.Holdings()) < least {
		return nil
	}
	last, seen := keyspace.Range{}, 0
	r.store.Conflicts(w.Holding, p.asNeed(), func(_ *held.Claim, l held.Lock) bool {
		if l.Form == held.Keys || !l.Keys.Covers(p.span) {
			return false
		}
		last, seen = l.Keys, seen+1
		return seen < least
	})
	if seen < least {
		return nil
	}
	span, isUnderOne := r.spanAround(p, w.Holding.Table.Holdings())
	if !isUnderOne {
		span = p.narrow(span, last)
	}
	return &piece{span: span, mode: p.mode, isCover: true}
}

// spanAround also reports whether a range of the sample lies over p.
func (r *Reporter) spanAround(p *piece, holdings []*held.Holding) (span keyspace.Range, isUnderOne bool) {
	span = keyspace.AllKeys
	all, left := []held.Claim{{Form: held.Explicit, Mode: p.mode, Range: keyspace.AllKeys}}, sampledRanges
	for i := 0; i < r.cfg.Slice && left > 0; i++ {
		_, at := math.Modf(float64(i) * math.Phi) // which spreads any number of places evenly
		if in, l := holdings[int(at*float64(len(holdings)))].FirstInTheWay(all); in != nil && l.Form != held.Keys {
			span, left, isUnderOne = p.narrow(span, l.Keys), left-1, isUnderOne || l.Keys.Covers(p.span)
		}
	}
	return span, isUnderOne
}

// narrow returns the part of span around p that has no end of a range inside it.
func (p *piece) narrow(span, by keyspace.Range) keyspace.Range {
	if end := by.Hi; !end.Less(p.span.Hi) {
		if p.span.Hi.Less(by.Lo) {
			end = by.Lo
		}
		if end.Less(span.Hi) {
			span.Hi = end
		}
	}
	if end := by.Lo; !p.span.Lo.Less(end) {
		if by.Hi.Less(p.span.Lo) {
			end = by.Hi
		}
		if span.Lo.Less(end) {
			span.Lo = end
		}
	}
	return span
}
