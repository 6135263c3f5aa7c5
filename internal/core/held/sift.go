package held

import (
	"slices"

	"rowlock/internal/core/keyspace"
)

// sift sets what p adds for a, and adds that to its tally. With a cut, it does so as if h had lost that, and had the cover.
// It returns how many keys of a lie in a coarsened range of h.
func (s *Store) sift(h *Holding, a *Ask, p *Plan, taken *cut) (inRanges int64) {
	p.adds, p.folded, p.fresh = emptied(p.adds), emptied(p.folded), taken == nil
	for _, mode := range strongestFirst {
		for i := range a.Claims {
			switch c := &a.Claims[i]; {
			case c.Mode != mode:
			case c.IsDrafted() && taken == nil:
				p.siftDrafted(c)
			case c.Form == Keys:
				inRanges += s.siftKeys(h, a, c, p, taken)
			case h.owns(c, a) || p.cover.absorbs(mode, c.Range):
			case c.Form == Coarsened:
				p.folded = append(p.folded, *c)
			default:
				p.adds = append(p.adds, *c)
				p.tally.addRanges(mode, Explicit, 1)
			}
		}
	}
	return inRanges
}

func (s *Store) siftKeys(h *Holding, a *Ask, c *Claim, p *Plan, taken *cut) (inRanges int64) {
	keys := c.Keys
	if len(keys) == 0 || p.cover.absorbs(c.Mode, boundsOf(keys)) {
		return 0
	}
	if has := s.possessions(h, c, a, p.adds, taken); has != nil {
		start := len(p.keys)
		p.fresh = false
		for i, key := range has {
			switch key.hold {
			case loosely:
				p.keys = append(p.keys, keys[i])
				p.tally.countOnce(c.Mode, key.exact)
			case coarsely:
				inRanges++
			}
		}
		keys = slices.Clip(p.keys[start:])
	}
	if len(keys) > 0 {
		p.adds = append(p.adds, Claim{Mode: c.Mode, Keys: keys})
		p.tally.addKeys(c.Mode, len(keys))
	}
	return inRanges
}

// A possession is what a holding has of a key that it asks for.
type possession struct {
	exact keyspace.Mode // the strongest mode in which it has a record of the key itself, or zero
	hold  hold

	overtaken, settled bool // as in meeting, and only for Store.meet
}

// A hold says whether a call can rely on having a key in the mode that it asks for.
type hold uint8

const (
	loosely  hold = iota // not at all, or by a call that may yet fail
	firmly               // by a call that has succeeded, or by this one
	coarsely             // by a coarsened range
)

func (s *Store) blankPossessions(n int) []possession {
	s.has = append(s.has[:0], make([]possession, n)...)
	return s.has
}

// possessions returns what h and the earlier claims of a call have of each key of c, in scratch space, or nil if they have nothing.
func (s *Store) possessions(h *Holding, c *Claim, a *Ask, earlier []Claim, taken *cut) (has []possession) {
	note := func(from, to int, exact keyspace.Mode, hold hold) {
		if has == nil && from < to {
			has = s.blankPossessions(len(c.Keys))
		}
		for i := from; i < to; i++ {
			has[i] = possession{exact: stronger(has[i].exact, exact), hold: max(has[i].hold, hold)}
		}
	}
	unknown := c.Keys
	if a.kept != nil && a.kept.newAt == h.Basis() {
		unknown = nil
	}
	h.meetKeys(unknown, allModes, func(r *record, i int) step {
		if taken == nil || !taken.takes(r, only(c.Keys[i])) {
			note(i, i+1, r.mode, r.gives(c.Mode, a))
		}
		return nextMode
	})
	var noted [keyspace.NumModes][coarsely + 1]int // a mode's ranges ascend, so each key is noted once however many lie over it
	h.trees[ranged].meet(c, covering[c.Mode], nil, func(r *record) bool {
		hold := r.gives(c.Mode, a)
		from, to := within(c.Keys, r.span)
		if done := &noted[r.mode.Index()][hold]; hold != loosely && *done < to {
			note(max(from, *done), to, 0, hold)
			*done = to
		}
		return hold != coarsely || to-from < len(c.Keys)
	})
	for _, e := range earlier {
		hold := loosely
		if e.Mode.Covers(c.Mode) {
			hold = firmly
		}
		for i := range (&keyList{keys: e.Keys}).common(c.Keys) {
			note(i, i+1, e.Mode, hold)
		}
	}
	if taken != nil {
		for r := range taken.cover.ranges(c.Mode) {
			from, to := within(c.Keys, r)
			note(from, to, 0, coarsely)
		}
	}
	return has
}

// gives says how r holds its keys for a call in the given mode.
func (r *record) gives(mode keyspace.Mode, a *Ask) hold {
	switch {
	case !r.mode.Covers(mode):
		return loosely
	case r.form == Coarsened:
		return coarsely
	case r.call < a.floor(), r.form == Explicit && r.savepoint <= a.Savepoint && r.hasReturned(a): // no rollback can part the two
		return firmly
	}
	return loosely
}

// owns reports whether a call can rely on one range of h for all of the range c.
func (h *Holding) owns(c *Claim, a *Ask) bool {
	return !h.trees[ranged].meet(&Claim{Form: Explicit, Range: only(c.Range.Hi)}, covering[c.Mode], nil, func(r *record) bool {
		return r.gives(c.Mode, a) == loosely || !r.span.Covers(c.Range)
	})
}
