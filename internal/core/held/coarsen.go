package held

import (
	"iter"
	"slices"
	"sort"

	"rowlock/internal/core/keyspace"
)

// A replacement is the ranges, ascending and disjoint, that take the place of all that a holding has in one writing mode.
type replacement struct {
	mode   keyspace.Mode
	ranges []keyspace.Range
}

// A cover is a replacement for each mode that a grant coarsens, the stronger first.
type cover []replacement

// absorbs reports whether one range of c makes a lock on span redundant.
func (c cover) absorbs(mode keyspace.Mode, span keyspace.Range) bool {
	for _, r := range c {
		i := sort.Search(len(r.ranges)-1, func(i int) bool { return !r.ranges[i].Hi.Less(span.Lo) })
		if r.mode.Covers(mode) && r.ranges[i].Covers(span) {
			return true
		}
	}
	return false
}

// ranges yields those that absorb locks in mode.
func (c cover) ranges(mode keyspace.Mode) iter.Seq[keyspace.Range] {
	return func(yield func(keyspace.Range) bool) {
		for _, r := range c {
			for _, span := range r.ranges {
				if r.mode.Covers(mode) && !yield(span) {
					return
				}
			}
		}
	}
}

// gapsIn returns what lies in span between the ranges that absorb locks in mode, with their ends.
func (c cover) gapsIn(mode keyspace.Mode, span keyspace.Range) (gaps []keyspace.Range) {
	for _, taken := range append(joined(slices.Collect(c.ranges(mode))), only(span.Hi)) {
		if !taken.Lo.Less(span.Lo) {
			gaps = append(gaps, keyspace.Range{Lo: span.Lo, Hi: taken.Lo})
		}
		span.Lo = taken.Hi
	}
	return gaps
}

// modes returns those of the locks that c can absorb.
func (c cover) modes() (modes modeSet) {
	for _, r := range c {
		modes |= covered[r.mode]
	}
	return modes
}

// bounds returns the smallest range around c, which must not be empty.
func (c cover) bounds() keyspace.Range {
	all := c[0].ranges[0]
	for _, r := range c {
		all = hull(all, hull(r.ranges[0], r.ranges[len(r.ranges)-1]))
	}
	return all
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

// coarsen changes p so that it replaces all that h and a have in the writing mode with the more entries, and in the other
// only if that is not enough. A settlement that deletes a few rows must not shut out every foreign-key check between them.
// It reports false if an adaptive budget forbids the replacement.
func (s *Store) coarsen(h *Holding, a *Ask, p *Plan, limits Limits) (allowed bool) {
	take := func(c cover) (straddled keyspace.Mode) {
		if len(c) == 0 {
			return 0
		}
		taken := coarseningCut(h, c)
		if straddled = h.straddled(&taken, limits.Least); straddled == 0 {
			s.planCut(h, a, p, &taken)
		}
		return straddled
	}
	asked := slices.Concat(p.adds, p.folded)
	larger, smaller := keyspace.Exclusive, keyspace.NoKeyUpdate
	if !mustFold(asked, larger, limits) && (mustFold(asked, smaller, limits) || p.tally.entriesIn(smaller) >= p.tally.entriesIn(larger)) {
		larger, smaller = smaller, larger
	}
	room, kept := min(limits.Budget, limits.exact()-p.tally.sharing()), p.tally.entriesIn(smaller)
	if slices.ContainsFunc(p.folded, func(c Claim) bool { return !c.Mode.Writes() }) {
		room = 0 // as it would be if those keys were in the tally
	}
	straddled := take(s.cover(h, asked, limits.coverSize(room-kept), larger))
	if straddled == smaller || straddled == 0 && (kept > 0 || mustFold(asked, smaller, limits)) && !p.fits(h.Table.ID, limits) {
		straddled = take(s.cover(h, asked, limits.coverSize(room/2-1), writingModes[:]...))
	}
	return straddled == 0
}

// mustFold reports whether the claims in a writing mode alone pass the budget, so that only their cover matters.
func mustFold(claims []Claim, mode keyspace.Mode, l Limits) bool {
	return keysIn(claims, mode) > l.Budget || slices.ContainsFunc(claims, func(c Claim) bool { return c.Mode == mode && c.Form == Coarsened })
}

func keysIn(claims []Claim, mode keyspace.Mode) (n int) {
	for i := range claims {
		if claims[i].Mode == mode {
			n += len(claims[i].Keys)
		}
	}
	return n
}

// cover returns the replacements, of at most so many ranges each, for all that h has and asks in some modes, the stronger first.
func (s *Store) cover(h *Holding, asked []Claim, most int, modes ...keyspace.Mode) (c cover) {
	for _, mode := range modes {
		o := outline{mode: mode, most: most}
		o.addHolding(h)
		o.addClaims(asked)
		ranges := slices.DeleteFunc(o.close(h), func(r keyspace.Range) bool { return c.absorbs(mode, r) })
		if len(ranges) > 0 {
			c = append(c, replacement{mode, ranges})
		}
	}
	return c
}

// planCut makes p take the cover of a coarsening, and what that leaves of a.
func (s *Store) planCut(h *Holding, a *Ask, p *Plan, taken *cut) {
	taken.counted = new(s.count(h, taken))
	p.cover, p.taken, p.tally = taken.cover, taken, taken.counted.tally
	for _, r := range p.cover {
		p.tally.addRanges(r.mode, Coarsened, len(r.ranges))
	}
	s.sift(h, a, p, taken)
}

// appendNeed needs the ranges of c, but for the parts that h has coarsened already in the same mode.
// So widening a range does not visit the thousands of calls that wait inside.
func (c cover) appendNeed(need []Claim, h *Holding) []Claim {
	for _, r := range c {
		var had []keyspace.Range
		for _, o := range h.coarse {
			if o.mode == r.mode && (cover{r}).absorbs(o.mode, o.span) {
				had = append(had, o.span)
			}
		}
		if len(had) > len(r.ranges)+16 {
			had = nil // each flank would be a search of its own
		}
		slices.SortFunc(had, byLo)
		for _, span := range r.ranges {
			need, had = appendFlanks(need, Claim{Form: Coarsened, Mode: r.mode, Range: span}, had)
		}
	}
	return need
}

// appendFlanks appends the parts of rest that lie between the ranges that it had, and also returns those of had that lie beyond it.
func appendFlanks(need []Claim, rest Claim, had []keyspace.Range) ([]Claim, []keyspace.Range) {
	end, done := rest.Range.Hi, false
	for ; len(had) > 0 && !end.Less(had[0].Lo); had = had[1:] {
		if rest.Range.Lo.Less(had[0].Lo) {
			flank := rest
			flank.Range.Hi = had[0].Lo
			need = append(need, flank)
		}
		rest.Range.Lo, done = had[0].Hi, had[0].Hi == end
	}
	if !done {
		need = append(need, rest)
	}
	return need, had
}
