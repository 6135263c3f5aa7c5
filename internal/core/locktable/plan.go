package locktable

import (
	"math/bits"
	"slices"

	"rowlock/internal/core/keyspace"
)

// An ask is what a call asked for, less what its transaction turned out to hold already.
type ask struct {
	keys    []keyspace.Key
	folded  []keyspace.Range // in place of keys that were too many to stay exact; see fold and foldAbsorbed
	span    keyspace.Range
	locked  int64     // how many keys were folded
	inRange int64     // and how many lay in a range already held: see sketch.go
	named   namedKeys // and those of them that inRange does not count yet
	id      uint64
	part    uint64 // its id, if it is to be granted provisionally
	call    uint64 // as in Request
	level   uint32
	mode    keyspace.Mode
	isRange bool

	revocable bool // see revocable.go
	waited    bool // what its client has said of other calls is old news: see question.go
}

// isPart reports whether a is one part of a call that may wait for others, and give this one back meanwhile.
func (a *ask) isPart() bool { return a.part != 0 && !a.revocable }

// A plan is what granting a call would do at this instant. It never outlives the step that made it.
type plan struct {
	need         []piece        // what nobody else may have a conflicting claim on
	keys         []keyspace.Key // to be held exact
	addRange     bool           // the call's own range is to be held
	absorbsLater bool           // that is revocable, so h may grow now, whatever the tally says
	cut          cut            // with the replacement, if the call coarsens
	lost         []*claim
	tally        tally // afterwards
	locked       int64
	limit        int  // not zero if the call does not fit, and this limit is why
	repeats      bool // that is mostRecords
}

// A possession is what a transaction already has of a key that it asks for.
// Bit m is set if it holds the key exact in mode m, at any level.
type possession uint8

// hasEnough is set if it has at least the mode asked for, and until at least the same rollback.
const hasEnough possession = 1

// exact returns the strongest mode in which the key is held exact, or zero.
func (p possession) exact() keyspace.Mode { return keyspace.Mode(bits.Len8(uint8(p >> 1))) }

// alreadyHeld returns what h has of each of keys, or nil if it has nothing of any. For each mode,
// fresh counts those that a must record and that are not yet held exact in that mode or a stronger one.
func (s *Shard) alreadyHeld(h *holding, a *ask, keys []keyspace.Key) (has []possession, fresh keyCount) {
	fresh.add(keyspace.Exclusive, len(keys))
	if len(keys) == 0 {
		return nil, fresh
	}
	p := keysPiece(keys, a.mode)
	h.meetKeys(&p, func(c *claim, at keyspace.Range) step {
		if has == nil {
			has = append(s.scratch.has[:0], make([]possession, len(keys))...)
		}
		from, to := within(keys, at)
		for i, gives := from, c.gives(a); i < to; i++ {
			has[i] |= gives
		}
		return next
	})
	enough := 0
	for _, key := range has {
		if key&hasEnough != 0 {
			enough++
		} else if key != 0 {
			fresh.add(key.exact(), -1)
		}
	}
	fresh.add(keyspace.Exclusive, -enough)
	if has != nil && len(keys) <= maxClaim {
		s.scratch.has = has
	}
	return has, fresh
}

// notExact counts, for each mode, those of keys that h does not hold exact in that mode or a stronger one.
func (s *Shard) notExact(h *holding, keys []keyspace.Key) (fresh keyCount) {
	if len(keys) == 0 {
		return fresh
	}
	fresh.add(keyspace.Exclusive, len(keys))
	var counted []bool
	for _, mode := range slices.Backward(keyspace.Modes[:]) { // so each key is looked at once in a mode, however many records it has
		h.eachDouble(keys, mode, nil, func(k keyspace.Key, _ *claim) {
			if counted == nil {
				counted = make([]bool, len(keys))
			}
			if i := below(keys, k); !counted[i] {
				counted[i] = true
				fresh.add(mode, -1)
			}
		})
	}
	return fresh
}

// sift returns those of keys that h must still record for a, perhaps in scratch space. The rest
// can be forgotten for good: a rollback that took them away would withdraw the call first.
func (s *Shard) sift(h *holding, a *ask, keys []keyspace.Key) ([]keyspace.Key, keyCount) {
	has, fresh := s.alreadyHeld(h, a, keys)
	if has == nil {
		return keys, fresh
	}
	left := s.scratch.keys[:0]
	for i, key := range has {
		if key&hasEnough == 0 {
			left = append(left, keys[i])
		} else if key == hasEnough {
			s.noteInRange(h, a, keys[i])
		}
	}
	if len(keys) <= maxClaim {
		s.scratch.keys = left
	}
	return left, fresh
}

func (c *claim) gives(a *ask) (p possession) {
	if c.mode >= a.mode && c.level <= a.level && c.serves(a.part) {
		p = hasEnough
	}
	if c.kind == exactKeys {
		p |= 1 << c.mode
	}
	return p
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

// mostEntries keeps a tally from overflowing, whatever the limits. So many keys would take over 8 GiB.
const mostEntries = 1 << 30

func (l Limits) exact() int { return min(max(l.ExactLimit, l.Budget), mostEntries) }

// mostRecords bounds a holding where the limit, which counts a key once, does not: a key has a record for each part that is out, and
// a faulty client can get one for each level. A step may visit them all. This leaves room for every key in every mode, four times over.
func (l Limits) mostRecords() int {
	return 4 * keyspace.NumModes * max(l.exact(), keyspace.DefaultBudget)
}

// hasRoomForRecords allows as many again while Work is removing the doubles of calls that have returned, for those no longer count.
func (h *holding) hasRoomForRecords(n int, l Limits) bool {
	if h.unmergedSlot != 0 {
		return h.records+n <= 2*l.mostRecords()
	}
	return h.records+n <= l.mostRecords()
}

// mustFold reports whether a's keys alone pass the budget, so that only their cover matters.
func (a *ask) mustFold(id keyspace.Table, l Limits) bool {
	return a.mode.Writes() && !id.IsSharded() && (len(a.keys) > l.Budget || len(a.folded) > 0)
}

// plan works out what a needs, from what h holds now. The keys of a may point into scratch space afterwards.
func (s *Shard) plan(h *holding, a *ask) *plan {
	p := &s.scratch.plan
	*p = plan{need: emptied(p.need), lost: emptied(p.lost), tally: h.tally}
	var fresh keyCount
	a.keys, fresh = s.sift(h, a, a.keys)
	if len(a.folded) > 0 && !slices.ContainsFunc(a.folded, func(r keyspace.Range) bool { return !h.owns(a, r) }) {
		a.folded = nil
	}
	p.keys, p.addRange = a.keys, a.isRange && !h.owns(a, a.span)
	p.locked = a.locked + int64(fresh.all())
	if len(p.keys) == 0 && len(a.folded) == 0 && !p.addRange {
		return p
	}
	if p.addRange {
		p.locked += 2
	}
	if p.addRange && !a.isPart() {
		p.cut = cut{mode: a.mode, level: a.level, span: a.span}
	}
	p.count(h, a, fresh)

	limits := s.config.Limits(h.table.id)
	h.table.treeOnly = limits.KeepGaps
	over := h.table.id.IsSharded() && p.tally.keys.all()+p.tally.laterRanges() > limits.exact() // its client sees to the sum over all shards
	if !h.table.id.IsSharded() && (!p.tally.fits(limits) || len(a.folded) > 0) {
		s.coarsen(p, h, a, limits)
		over = !p.tally.fits(limits)
	}
	if p.cut.cover.leavesOut(h, a) {
		p.limit, p.keys = limits.exact(), nil
		return p
	}
	if over && (p.tally.entries() > h.tally.entries() || len(p.cut.cover) > 0) {
		p.limit, p.keys = limits.exact(), nil
		if !h.table.id.IsSharded() && p.tally.counted() <= p.limit {
			p.limit = limits.Budget // a budget of 1 has no room for a range in each writing mode
		}
		return p
	}
	if len(p.keys) > 0 && !h.hasRoomForRecords(len(p.keys), limits) {
		p.limit, p.keys, p.repeats = limits.mostRecords(), nil, true
		return p
	}
	p.absorbsLater = p.addRange && a.revocable
	p.listNeed(a)
	s.expectRanges(h.table, p.need)
	return p
}

// count works out the claims lost, and the tally.
func (p *plan) count(h *holding, a *ask, fresh keyCount) {
	if p.addRange || len(p.cut.cover) > 0 {
		p.lost = p.cut.lost(p.lost[:0], h)
		p.tally = p.cut.tally(h, p.lost)
	}
	for _, r := range p.cut.cover {
		p.tally.addRanges(r.mode, coarseRange, len(r.ranges))
	}
	if p.addRange {
		p.tally.addRanges(a.mode, explicitRange, 1)
	}
	p.tally.addKeys(a.mode, len(p.keys), fresh)
}

// sparedPerKey bounds the work of replacements that leave out a burst of calls. Each looks at all their claims,
// so it must make room for a key for so many of them. Otherwise every further call would need one of its own.
const sparedPerKey = 64

// hasRoomFor reports whether n more keys in a writing mode would fit.
func (p *plan) hasRoomFor(n int, l Limits) bool {
	var fresh keyCount
	fresh.add(keyspace.Exclusive, n)
	after := p.tally
	after.addKeys(keyspace.Exclusive, n, fresh)
	return after.fits(l)
}

// coarsen leaves out of the replacement what other calls have been granted and may yet give back, for a range never shrinks (rule 2).
// If that leaves no room, or hardly any, the bound comes first.
func (s *Shard) coarsen(p *plan, h *holding, a *ask, limits Limits) {
	others := a.others()
	spared := 0
	if len(h.txn.provisions) > 0 {
		for _, m := range h.claims {
			if m.value.mode.Writes() && others.has(m.value) {
				spared++
			}
		}
	}
	if spared > 0 {
		before := *p
		before.lost = nil
		h.leftOut, p.cut.spares = true, others
		if s.replaceLarger(p, h, a, limits); len(p.cut.cover) > 0 && p.hasRoomFor(spared/sparedPerKey, limits) && !p.cut.cover.leavesOut(h, a) {
			return
		}
		*p = before
		if p.addRange {
			p.lost = p.cut.lost(nil, h)
		}
	}
	s.replaceLarger(p, h, a, limits)
}

// replaceLarger changes p so that it replaces all that h and a have in the writing mode with the more entries, and in the other
// only if that is not enough. A settlement that deletes a few rows must not shut out every foreign-key check between them.
func (s *Shard) replaceLarger(p *plan, h *holding, a *ask, limits Limits) {
	larger, smaller := keyspace.NoKeyUpdate, keyspace.Exclusive
	exclusiveIsLarger := p.tally.entriesIn(smaller) > p.tally.entriesIn(larger)
	if a.mustFold(h.table.id, limits) { // its keys may have been folded, and are then in no tally
		exclusiveIsLarger = a.mode == keyspace.Exclusive
	}
	if exclusiveIsLarger {
		larger, smaller = smaller, larger
	}
	addRange, room, kept := p.addRange, min(limits.Budget, limits.exact()-p.tally.sharing()), p.tally.entriesIn(smaller)
	if a.isAbsorbed() {
		room = 0 // as it would be if those keys were in the tally
	}
	s.replace(p, h, a, addRange, s.cover(h, a, &p.cut.spares, limits.coverSize(room-kept), larger))
	if kept > 0 && (!p.tally.fits(limits) || p.cut.cover.leavesOut(h, a)) {
		s.replace(p, h, a, addRange, s.cover(h, a, &p.cut.spares, limits.coverSize(room/2-1), keyspace.Exclusive, keyspace.NoKeyUpdate))
	}
}

// replace makes p take a cover, and what that leaves of a. addRange says that a is for a range which h lacks.
func (s *Shard) replace(p *plan, h *holding, a *ask, addRange bool, c cover) {
	if len(c) == 0 {
		return
	}
	p.cut.cover, p.keys, p.addRange = c, nil, addRange && !c.absorbs(a.mode, a.span)
	if !c.replaces(a.mode) {
		p.keys = slices.DeleteFunc(slices.Clone(a.keys), func(k keyspace.Key) bool { return c.absorbs(a.mode, only(k)) })
	}
	has, fresh := s.alreadyHeld(h, a, p.keys)
	for i, key := range has {
		if held := key.exact(); held != 0 && c.absorbs(held, only(p.keys[i])) {
			fresh.add(held, 1) // the weaker record goes, so the key counts anew
		}
	}
	p.count(h, a, fresh)
}

// listNeed lists what p takes that its transaction does not have.
func (p *plan) listNeed(a *ask) {
	if len(p.keys) > 0 {
		p.need = append(p.need, keysPiece(p.keys, a.mode))
	}
	for _, r := range p.cut.cover {
		p.needRanges(r.ranges, piece{mode: r.mode, kind: coarseRange})
	}
	if p.addRange {
		p.needRanges([]keyspace.Range{a.span}, piece{mode: a.mode, kind: explicitRange})
	}
}

// needRanges needs the ascending ranges, but for the parts that they take over from ranges in the same writing mode.
func (p *plan) needRanges(ranges []keyspace.Range, like piece) {
	var had []keyspace.Range
	for _, c := range p.lost {
		if c.widenedBy(ranges, like.mode) >= 0 {
			had = append(had, c.span)
		}
	}
	if len(had) > len(ranges)+fewClaims {
		had = nil // each flank would be a search of its own, and two claims while the call waits
	}
	slices.SortFunc(had, byLo)
	for _, like.span = range ranges {
		had = p.needFlanks(like, had)
	}
}

// widenedBy returns which of the ascending ranges takes the place of c and stops just whom c stops, or -1.
func (c *claim) widenedBy(ranges []keyspace.Range, mode keyspace.Mode) int {
	if c.kind == exactKeys || c.mode != mode || !mode.Writes() {
		return -1
	}
	return covering(ranges, c.span)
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
