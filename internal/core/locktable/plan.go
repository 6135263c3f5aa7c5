package locktable

import (
	"slices"

	"rowlock/internal/core/keyspace"
)

// An ask is what a call asked for, less what its transaction turned out to hold already.
type ask struct {
	keys      []keyspace.Key
	folded    []keyspace.Range // in place of keys that were too many to stay exact
	span      keyspace.Range
	locked    int64 // how many keys were folded, or lay in a range already held
	elsewhere int
	level     uint32
	mode      keyspace.Mode
	isRange   bool
}

// A plan is what granting a call would do at this instant. It never outlives the step that made it.
type plan struct {
	need     []piece        // what nobody else may have a conflicting claim on
	keys     []keyspace.Key // to be held exact
	addRange bool           // the call's own range is to be held
	cut      cut            // with the replacement, if the call coarsens
	lost     []*claim
	tally    tally // afterwards
	locked   int64
	limit    int // not zero if the call does not fit, and this limit is why
}

// What a transaction already has of a key.
const (
	hasEnough    = 1 << iota // at least the mode asked for, and until at least the same rollback
	hasExact                 // in any mode, at any level
	hasExclusive             // likewise exact
)

// novelty counts the keys of a call that are not yet held exact, and not yet exact and exclusive.
type novelty struct{ keys, exclusive int }

// alreadyHeld returns what h has of each of keys, or nil if it has nothing of any, and how many are new to it.
func (s *Shard) alreadyHeld(h *holding, a *ask, keys []keyspace.Key) (has []uint8, fresh novelty) {
	fresh = novelty{len(keys), len(keys)}
	if len(keys) == 0 {
		return nil, fresh
	}
	p := keysPiece(keys, a.mode)
	h.meet(&p, func(c *claim, at keyspace.Range) step {
		if has == nil {
			has = append(s.scratch.has[:0], make([]uint8, len(keys))...)
		}
		from, to := within(keys, at)
		for i, flags := from, c.gives(a); i < to; i++ {
			has[i] |= flags
		}
		return next
	})
	for _, flags := range has {
		if flags&(hasEnough|hasExact) != 0 {
			fresh.keys--
		}
		if flags&(hasEnough|hasExclusive) != 0 {
			fresh.exclusive--
		}
	}
	if has != nil && len(keys) <= maxClaim {
		s.scratch.has = has
	}
	return has, fresh
}

// sift returns those of keys that h must still record for a, perhaps in scratch space. The rest
// can be forgotten for good: a rollback that took them away would withdraw the call first.
func (s *Shard) sift(h *holding, a *ask, keys []keyspace.Key) ([]keyspace.Key, novelty) {
	has, fresh := s.alreadyHeld(h, a, keys)
	if has == nil {
		return keys, fresh
	}
	left := s.scratch.keys[:0]
	for i, flags := range has {
		if flags&hasEnough == 0 {
			left = append(left, keys[i])
		} else if flags == hasEnough {
			a.locked++
		}
	}
	if len(keys) <= maxClaim {
		s.scratch.keys = left
	}
	return left, fresh
}

func (c *claim) gives(a *ask) (flags uint8) {
	if c.mode >= a.mode && c.level <= a.level {
		flags = hasEnough
	}
	if c.kind == exactKeys {
		if flags |= hasExact; c.mode == keyspace.Exclusive {
			flags |= hasExclusive
		}
	}
	return flags
}

// owns reports whether one range of h already gives a all of r.
func (h *holding) owns(a *ask, r keyspace.Range) bool {
	lo := keysPiece([]keyspace.Key{r.Lo}, a.mode)
	return !h.meet(&lo, func(c *claim, _ keyspace.Range) step {
		if c.gives(a) == hasEnough && c.span.Covers(r) {
			return stop
		}
		return next
	})
}

func (l Limits) exact() int { return max(l.ExactLimit, l.Budget) }

// mustFold reports whether a's keys alone pass the budget, so that only their cover matters.
func (a *ask) mustFold(id keyspace.Table, l Limits) bool {
	return a.mode == keyspace.Exclusive && !id.IsSharded() && (len(a.keys) > l.Budget || len(a.folded) > 0)
}

// plan works out what a needs, from what h holds now. The keys of a may point into scratch space afterwards.
func (s *Shard) plan(h *holding, a *ask) *plan {
	p := &s.scratch.plan
	*p = plan{need: emptied(p.need), lost: emptied(p.lost), tally: h.tally}
	var fresh novelty
	a.keys, fresh = s.sift(h, a, a.keys)
	if len(a.folded) > 0 && !slices.ContainsFunc(a.folded, func(r keyspace.Range) bool { return !h.owns(a, r) }) {
		a.folded = nil
	}
	p.keys, p.addRange = a.keys, a.isRange && !h.owns(a, a.span)
	if p.locked = a.locked + int64(fresh.keys); len(p.keys) == 0 && len(a.folded) == 0 && !p.addRange {
		return p
	}
	if p.addRange {
		p.locked += 2
		p.cut = cut{mode: a.mode, level: a.level, span: a.span}
	}
	p.count(h, a, fresh)

	limits := s.config.Limits(h.table.id)
	h.table.treeOnly = limits.KeepGaps
	over := p.tally.counted()+a.elsewhere > limits.exact()
	if !h.table.id.IsSharded() && (over || p.tally.budgeted() > limits.Budget || len(a.folded) > 0) {
		s.coarsen(p, h, a, limits)
		over = p.tally.counted() > limits.exact()
	}
	if over && (p.tally.entries() > h.tally.entries() || len(p.cut.cover) > 0) {
		p.limit, p.keys = limits.exact(), nil
		return p
	}
	p.listNeed(a)
	s.expectRanges(h.table, p.need)
	return p
}

// count works out the claims lost, and the tally.
func (p *plan) count(h *holding, a *ask, fresh novelty) {
	if p.addRange || len(p.cut.cover) > 0 {
		p.lost = p.cut.lost(p.lost[:0], h)
		p.tally = p.cut.tally(h, p.lost)
		p.tally.coarse += len(p.cut.cover)
	}
	if p.addRange {
		p.tally.addRanges(a.mode, explicitRange, 1)
	}
	p.tally.addKeys(a.mode, len(p.keys), fresh)
}

// coarsen changes p so that it replaces all that h and a have exclusive.
func (s *Shard) coarsen(p *plan, h *holding, a *ask, limits Limits) {
	if p.cut.cover = s.cover(h, a, limits); len(p.cut.cover) == 0 {
		return
	}
	var fresh novelty
	if a.mode == keyspace.Exclusive {
		p.keys, p.addRange = nil, false
	} else {
		p.keys = slices.DeleteFunc(slices.Clone(p.keys), func(k keyspace.Key) bool { return covering(p.cut.cover, only(k)) >= 0 })
		p.addRange = p.addRange && covering(p.cut.cover, a.span) < 0
		_, fresh = s.alreadyHeld(h, a, p.keys)
	}
	p.count(h, a, fresh)
}

// listNeed lists what p takes that its transaction does not have.
func (p *plan) listNeed(a *ask) {
	if len(p.keys) > 0 {
		p.need = append(p.need, keysPiece(p.keys, a.mode))
	}
	if !p.addRange && len(p.cut.cover) == 0 {
		return
	}
	var had []keyspace.Range
	for _, c := range p.lost {
		if c.kind != exactKeys && c.mode == keyspace.Exclusive {
			had = append(had, c.span)
		}
	}
	slices.SortFunc(had, byLo)
	for _, r := range p.cut.cover {
		had = p.needFlanks(piece{span: r, mode: keyspace.Exclusive, kind: coarseRange}, had)
	}
	if p.addRange {
		p.needFlanks(piece{span: a.span, mode: a.mode, kind: explicitRange}, had)
	}
}

// needFlanks needs the parts of a range that lie between the ranges that it had, and returns those of
// had that lie beyond it. So widening a range does not visit the thousands of calls that wait inside.
func (p *plan) needFlanks(rest piece, had []keyspace.Range) []keyspace.Range {
	end, done := rest.span.Hi, false
	for ; len(had) > 0 && !end.Less(had[0].Lo); had = had[1:] {
		if rest.span.Lo.Less(had[0].Lo) {
			flank := rest
			flank.span.Hi = had[0].Lo
			p.need = append(p.need, flank)
		}
		if rest.span.Lo.Less(had[0].Hi) {
			rest.span.Lo = had[0].Hi
		}
		done = done || had[0].Hi == end
	}
	if !done {
		p.need = append(p.need, rest)
	}
	return had
}
