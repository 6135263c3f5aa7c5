package held

import (
	"slices"

	"rowlock/internal/core/keyspace"
	"rowlock/internal/net/wire"
)

// An adaptive budget is large, and falls to Limits.Least for a call at which coarsening is free or needed.
//
//  1. It is free if all that the holding has in the call's mode is one unbroken run of integers. Like the rest of a plan, that follows from the holding.
//  2. It is needed if the node or its standby is short of lock memory, or if the call has more keys than one step may grant.
//     Memory changes at any time, but what a waiting call needs must change only when its lock table looks at it.
//     So only Store.Adapt reads the memory. It marks the Ask, and the mark stays.
//  3. A replacement looks at each weaker key that it absorbs, or at each that it leaves. If both are many it is not made, since that step
//     would take seconds. The holding then stays exact for as long as it fits.
//  4. What can never be coarsened must leave room for what can. So large shared and sharded holdings get a quarter of lock memory together.

// A Cause says why a holding has been coarsened.
type Cause uint8

// Only the first applies under a fixed budget.
const (
	OverBudget Cause = iota
	UnbrokenRun
	ShortOfMemory
	HugeCall
	NumCauses = iota
)

func (c Cause) String() string { return [NumCauses]string{"budget", "run", "memory", "call"}[c] }

// Explain returns the end of a sentence that begins "It was coarsened because".
func (c Cause) Explain() string {
	return [NumCauses]string{
		"its keys passed the table's budget or exact limit",
		"its keys were consecutive integers",
		"its owner or its standby was short of lock memory",
		"one call had too many keys to keep exact",
	}[c]
}

// A Load is how a node's lock memory is used, in bytes. The zero Load is short of nothing.
type Load struct {
	Limit         int64
	Lasting       int64 // in use, and not being freed
	Uncoarsenable int64 // by large shared and sharded holdings under adaptive budgets, copies included
}

// presses reports whether a writer of so many bytes must coarsen. One that has a twentieth of the memory must from 60% on, and any from 65%.
// So the largest go first, and the small ones stay exact unless the large ones are idle. Standbys discard their copies from 75% on.
func (l Load) presses(bytes int64) bool {
	return l.Lasting > l.Limit/100*60 && l.Lasting+bytes > l.Limit/100*65
}

func (l Load) passesQuarter(bytes int64) bool {
	return l.Limit > 0 && l.Uncoarsenable+bytes > l.Limit/4
}

func (s *Store) loadOfCopy(b *Branch) Load {
	if !b.Mirrored || s.config.CopyLoad == nil {
		return Load{}
	}
	return s.config.CopyLoad(b)
}

// Adapt lowers an adaptive budget for a, if that is needed now. A new plan must follow, with a new search for conflicts.
func (s *Store) Adapt(h *Holding, a *Ask) {
	least, keys := s.config.Limits(h.Table.ID).Least, a.ExactKeys()
	if small := h.Entries()+keys+2*len(a.Claims) <= least; small || least == 0 || a.lowered != OverBudget || h.Table.ID.IsSharded() {
		return
	}
	growth := a.cost(keys)
	size := h.bytesOf(h.Entries()-h.tally.sharing()) + growth
	switch {
	case keys > s.sizes.call:
		a.lowered = HugeCall
	case s.config.Memory.Load().presses(size), s.loadOfCopy(h.Branch).presses(size), !s.hasRoom(h, growth, keys):
		a.lowered = ShortOfMemory
	}
}

// cost estimates what an exact grant of a would take, given its keys. It looks at none that has been staged.
func (a *Ask) cost(keys int) int64 {
	if a.kept == nil {
		return costOf(a.Claims)
	}
	return a.kept.bytes + hashedBytes*int64(keys) + recordBytes*(int64(len(a.Claims))+a.kept.tails/maxRecordTails)
}

// limitsFor returns those that apply to a.
func (s *Store) limitsFor(h *Holding, a *Ask) Limits {
	l := s.config.Limits(h.Table.ID)
	if a.lowered != OverBudget && l.Least > 0 {
		l.Budget, l.ExactLimit = l.Least, l.exact()
	}
	return l
}

// straddled returns the strongest mode in which h has more keys than the least budget within the bounds of a coarsening, and as many outside its ranges.
// It returns zero if there is none, or the budget is fixed.
func (h *Holding) straddled(c *cut, least int) keyspace.Mode {
	for _, mode := range strongestFirst {
		m := mode.Index()
		if least == 0 || !(c.cover.modes() &^ c.whole).has(m) || int(h.tally.recorded[m]) <= least {
			continue
		}
		pack := h.pack(m)
		room := func(sideOf func(*record, int) *side) int {
			if pack == nil {
				return least
			}
			return least - len(sideOf(pack, least).keys)
		}
		first := func() bool { return h.listsOver(room(c.insideOf), mode, nil, c.cover.bounds()) }
		second := func() bool {
			bounds, _ := h.boundsIn(setOf(mode))
			return h.listsOver(room(c.leftOf), mode, c.cover, c.cover.gapsIn(mode, bounds)...)
		}
		if pack != nil && c.takesMostOf(pack) { // the smaller side mostly decides, and the plan needs just its keys
			first, second = second, first
		}
		if first() && second() {
			return mode
		}
	}
	return 0
}

// listsOver reports whether the listed records of h have over so many keys of a mode in some spans, apart from those that a cover absorbs.
func (h *Holding) listsOver(most int, mode keyspace.Mode, but cover, spans ...keyspace.Range) bool {
	count := func(k keyspace.Key) bool {
		if !but.absorbs(mode, only(k)) {
			most--
		}
		return most >= 0
	}
	return most < 0 || slices.ContainsFunc(spans, func(span keyspace.Range) bool {
		inside, countIn := Claim{Form: Explicit, Range: span}, func(r *record) bool { return r.keys.each(span, count) }
		return !h.trees[run].meet(&inside, setOf(mode), nil, countIn) || !h.trees[hashed].meet(&inside, setOf(mode), nil, countIn)
	})
}

// StaysExact reports whether a, which asks for keys, is sure to fit without a replacement. It looks at no key.
func (s *Store) StaysExact(h *Holding, a *Ask) bool {
	l, keys := s.limitsFor(h, a), a.ExactKeys()
	if entries := h.Entries() + keys; l.Least == 0 || entries <= l.Least || entries > l.Budget {
		return entries <= l.Budget
	}
	return !slices.ContainsFunc(writingModes[:], func(mode keyspace.Mode) bool {
		asked := keysIn(a.Claims, mode)
		_, between, ok := h.integersBetweenRanges(mode, a.Claims)
		return asked > 0 && ok && between <= uint64(int(h.tally.keys[mode.Index()])+asked)
	})
}

// writingModes has the stronger first, as a cover does.
var writingModes = [...]keyspace.Mode{keyspace.Exclusive, keyspace.NoKeyUpdate}

// unbrokenModes returns the modes in which p adds to an unbroken run of integers that then has more entries than the least budget.
func (h *Holding) unbrokenModes(p *Plan, least int) (modes []keyspace.Mode) {
	if least == 0 || p.tally.entries() <= least || h.Table.ID.IsSharded() {
		return nil
	}
	spareEndpoints := p.tally.entries() - p.tally.counted(h.Table.ID)
	for _, mode := range writingModes {
		adds := slices.ContainsFunc(p.adds, func(c Claim) bool { return c.Mode == mode })
		if adds && p.tally.entriesIn(mode)-spareEndpoints > least && h.recordedBelow(mode) <= least && h.isUnbroken(mode, p) {
			modes = append(modes, mode)
		}
	}
	return modes
}

// recordedBelow counts the keys in the modes that are weaker than one. To absorb many of those is not free.
func (h *Holding) recordedBelow(mode keyspace.Mode) (n int) {
	for i, keys := range h.tally.recorded {
		if (covered[mode] &^ setOf(mode)).has(i) {
			n += int(keys)
		}
	}
	return n
}

// isUnbroken goes by counts. Keys inside a range would hide as many holes, so until they are absorbed they count as a break.
func (h *Holding) isUnbroken(mode keyspace.Mode, p *Plan) bool {
	ranges, between, ok := h.integersBetweenRanges(mode, p.adds)
	if !ok || between != uint64(p.tally.keys[mode.Index()]) {
		return false
	}
	for _, c := range p.adds {
		liesIn := func(r keyspace.Range) bool {
			from, to := within(c.Keys, r)
			return from < to
		}
		if c.Mode == mode && (tailBytes(c.Keys) > 0 || slices.ContainsFunc(ranges, liesIn)) {
			return false
		}
	}
	hasPacked := func(span keyspace.Range) bool {
		r := h.pack(mode.Index())
		return r != nil && !r.keysIn(span, func(keyspace.Key) bool { return false })
	}
	return !slices.ContainsFunc(ranges, hasPacked) && !h.listsOver(0, mode, nil, ranges...)
}

// mostRangesInRun bounds what each call costs. A holding with more stays exact, which blocks nobody.
const mostRangesInRun = wire.ShownRanges

// integersBetweenRanges returns the joined ranges that h and the claims have in a mode, and how many integers within their bounds lie in none.
// It is not ok if they are known to be no run of integers.
func (h *Holding) integersBetweenRanges(mode keyspace.Mode, claims []Claim) (ranges []keyspace.Range, n uint64, ok bool) {
	if h.nonIntegers.has(mode.Index()) || h.tally.ranges[mode.Index()] > mostRangesInRun {
		return nil, 0, false
	}
	all := outline{mode: mode, most: 1}
	all.addHolding(h)
	if all.addClaims(claims); len(all.spans) == 0 {
		return nil, 0, false
	}
	h.trees[ranged].meet(&Claim{Form: Explicit, Range: all.spans[0]}, setOf(mode), nil, func(r *record) bool {
		ranges = append(ranges, r.span)
		return true
	})
	for _, c := range claims {
		if c.Mode == mode && c.Form != Keys {
			ranges = append(ranges, c.Range)
		}
	}
	if len(ranges) > 0 {
		ranges = joined(ranges)
	}
	n, ok = integersIn(all.spans[0])
	for _, r := range ranges {
		inside, whole := integersIn(r)
		n, ok = n-inside, ok && whole
	}
	return ranges, n, ok
}

// integersIn counts modulo 2^64, and reports whether both ends of r are integers.
func integersIn(r keyspace.Range) (n uint64, ok bool) {
	return head(r.Hi) - head(r.Lo) + 1, rangeBytes(r) == 0
}

// uncoarsenable is the entries that no replacement can be made for.
func (t *tally) uncoarsenable(table keyspace.Table) int {
	if table.IsSharded() {
		return t.entries()
	}
	return t.sharing()
}

// passesQuarter reports whether p, which adds so many bytes, grows a large holding that cannot be coarsened beyond what all such may have.
func (s *Store) passesQuarter(h *Holding, a *Ask, p *Plan, least int, bytes int64) bool {
	had, has := h.tally.uncoarsenable(h.Table.ID), p.tally.uncoarsenable(h.Table.ID)
	// A sharded table's range counts as two entries, but takes memory in every shard. So far fewer ranges than keys are large.
	isLarge := max(has, a.Total) > least || h.Table.ID.IsSharded() && sum(&p.tally.ranges) > ShortEntries
	if least == 0 || has <= had || !isLarge {
		return false
	}
	bytes += h.bytesOf(had) - h.uncoarsenable // it may not have counted so far
	return s.config.Memory.Load().passesQuarter(bytes) || s.loadOfCopy(h.Branch).passesQuarter(bytes)
}

// countUncoarsenable must follow each change to what h is charged.
// A standby does not know a sharded table's sum over its shards, so there any holding counts that is not short.
func (s *Store) countUncoarsenable(h *Holding) {
	var bytes int64
	if n := h.tally.uncoarsenable(h.Table.ID); n > 0 {
		least := s.config.Limits(h.Table.ID).Least
		if isLarge := n > least || n > ShortEntries && h.Table.ID.IsSharded(); isLarge && least > 0 {
			bytes = h.bytesOf(n)
		}
	}
	if more := bytes - h.uncoarsenable; more != 0 {
		h.uncoarsenable, s.uncoarsenable = bytes, s.uncoarsenable+more
		s.config.Memory.uncoarsenable.Add(more)
	}
}
