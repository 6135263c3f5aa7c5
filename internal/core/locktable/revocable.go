package locktable

import (
	"cmp"
	"slices"
	"sort"

	"rowlock/internal/core/keyspace"
)

// A call can fail while its grant is on the way, and must then leave nothing (rule 2). So a grant is revocable until its client
// says that the call has returned, which it does with its next request. It is a provisional grant that nobody asks to have back:
//
//   - As with any, its claims carry its id and satisfy no other call. So [Shard.Revoke] frees nothing on which another call relies.
//   - Edges to it are hard, and it is never contested. Its call has most likely returned.
//   - [Shard.Withdraw] leaves it, since a grant that wins that race is the caller's (rule 5).
//   - A range absorbs the locks inside it only when it is kept. One that has no room beside them is final.
//   - A replacement that takes the place of nothing but its keys becomes a claim of the grant.

// Revocable reports whether t has a revocable grant with that id.
func (t *Txn) Revocable(id uint64) bool {
	i, found := t.findProvision(id)
	return found && t.provisions[i].revocable
}

// revocable reports whether only revocable grants rely on a held claim.
func (c *claim) revocable() bool {
	p := c.provision()
	return c.count != nil || p != nil && p.revocable
}

// soleGrant returns the revocable grant of another call that p replaces with one range, if that range takes in nothing else; or 0.
// Nothing but that grant relies on the range, so it can go if the call fails.
func (p *plan) soleGrant(a *ask) (id uint64) {
	staysExact := !a.isRange && len(a.folded) == 0 && len(p.keys) == len(a.keys)
	if p.cut.cover.size() != 1 || !staysExact || len(p.lost) == 0 {
		return 0
	}
	others, first := a.others(), p.lost[0]
	others.waited = false
	isUnsettled := first.count == nil && first.revocable() && len(first.provision().shares) == 0 && others.has(first)
	if !isUnsettled || slices.ContainsFunc(p.lost, func(c *claim) bool { return c.kind != exactKeys || c.part != first.part }) {
		return 0
	}
	return first.part
}

// Revoke frees what a call has been granted, unless that has been kept. A replacement that it caused stays.
func (s *Shard) Revoke(t *Txn, id uint64) {
	s.takeBack(t, id)
	s.reconcile()
}

// KeepBelow keeps the revocable grants of t with lower ids. Work does what is left after one slice.
func (s *Shard) KeepBelow(t *Txn, id uint64) {
	t.keptBelow = max(t.keptBelow, id)
	i, effort := 0, s.slice()
	for i < len(t.provisions) && t.provisions[i].id < t.keptBelow {
		switch p := &t.provisions[i]; {
		case !p.revocable:
			i++
		case effort <= 0:
			s.settling.add(t, &t.settlingSlot)
			return
		default:
			effort -= s.keepWithEffort(t, p)
		}
	}
}

// HasRangeToKeep reports whether Work has yet to keep a range of t. Until then t is counted with the locks that this absorbs.
func (t *Txn) HasRangeToKeep() bool {
	for i := 0; i < len(t.provisions) && t.provisions[i].id < t.keptBelow; i++ {
		if p := &t.provisions[i]; p.revocable && p.heldRange() != nil {
			return true
		}
	}
	return false
}

// keepWithEffort is Keep. A range goes through those that it overlaps, and may have all keys counted afresh: see cut.tally.
func (s *Shard) keepWithEffort(t *Txn, p *provision) (effort int) {
	h := p.holding
	effort, had, recounts := 1+len(p.shares), h.records, false
	if c := p.heldRange(); c != nil {
		effort, recounts = effort+c.index.ranges.count(c.span, fewClaims*s.slice())/16, h.tally.twice
	}
	if s.Keep(t, p.id); recounts && h.records < had {
		effort += had / fewClaims
	}
	return effort + max(had-h.records, 0)/16 // see noteAbsorbed
}

// keepFurther is Work's.
func (s *Shard) keepFurther() {
	if n := len(s.settling); n > 0 {
		t := s.settling[n-1].value
		s.settling.remove(&t.settlingSlot)
		s.KeepBelow(t, t.keptBelow)
	}
}

// Picked is for a LockAvailable that comes again while its grant is revocable. It returns the positions of the keys that only
// that grant holds, and up to limit those of the first that t has anyway. To revoke the grant and pick afresh would not be safe:
// a request can come twice on one connection, and its client then relies on the first answer.
func (s *Shard) Picked(t *Txn, r *Request, limit int) (positions []uint32) {
	h := t.find(r.Table)
	if h == nil || !t.Revocable(r.ID) {
		return nil
	}
	var anyway []uint32
	with, without := r.ask(), ask{mode: r.Mode, level: r.Level}
	for i := range r.Keys {
		if lacks, _ := s.sift(h, &without, r.Keys[i:i+1]); len(lacks) == 0 {
			anyway = append(anyway, uint32(i))
		} else if lacks, _ := s.sift(h, &with, r.Keys[i:i+1]); len(lacks) == 0 {
			positions = append(positions, uint32(i))
		}
	}
	positions = positions[:min(len(positions), limit)] // its keys may have become a range
	positions = append(positions, anyway[:min(len(anyway), max(limit-len(positions), 0))]...)
	slices.Sort(positions)
	return positions
}

// RangesFor is Ranges for the answer to a call that has just been granted. It leaves out those that the call's own range is about to absorb.
// Only the client knows which ranges of other calls will stand, and so what they absorb. If there are any, it gets twice as many of each kind:
// those whose calls may be out, and the rest. The rest include those that Work has yet to keep.
func (s *Shard) RangesFor(t *Txn, id uint64, table keyspace.Table, buf []HeldRange) []HeldRange {
	var absorbs cut
	var own *claim
	i, found := t.findProvision(id)
	if found {
		if own = t.provisions[i].heldRange(); own != nil {
			absorbs = own.absorbs()
		}
	}
	mayBeOut := func(c *claim) bool { return !c.serves(id) && c.savedPart() >= t.keptBelow }
	start, most := len(buf), shownRanges
	if len(t.provisions) > 1 || len(t.provisions) == 1 && !found {
		most = 2 * shownRanges
		buf = t.ranges(table, most, buf, func(buf []HeldRange, c *claim) []HeldRange {
			if !mayBeOut(c) || absorbs.takes(c, c.span) {
				return buf
			}
			return c.describeEachGrant(buf, most)
		})
	}
	buf = t.ranges(table, most, buf, func(buf []HeldRange, c *claim) []HeldRange {
		if mayBeOut(c) || c != own && absorbs.takes(c, c.span) {
			return buf
		}
		r := c.describe()
		if c.serves(id) {
			r.Grant = 0
		}
		return append(buf, r)
	})
	if !slices.ContainsFunc(buf[start:], func(r HeldRange) bool { return r.Grant != 0 }) {
		return buf[:min(len(buf), start+shownRanges)]
	}
	slices.SortStableFunc(buf[start:], lowestFirst)
	return buf
}

// describeEachGrant appends a held range once for each grant that relies on it, up to most.
func (c *claim) describeEachGrant(buf []HeldRange, most int) []HeldRange {
	r := c.describe()
	if c.count == nil {
		return append(buf, r)
	}
	for _, r.Grant = range c.count.grants[:min(len(c.count.grants), most)] {
		buf = append(buf, r)
	}
	return buf
}

// heldRange returns the range of a revocable grant, unless that is for keys, or the range has been absorbed or made final.
func (p *provision) heldRange() *claim {
	c := p.claim
	if len(p.shares) > 0 {
		c = cmp.Or(c, p.shares[0].claim)
	}
	if c == nil || c.kind == exactKeys {
		return nil
	}
	return c
}

// leaveProvision must come before a held claim is dropped, since any shard may use it afterwards.
func (c *claim) leaveProvision() {
	if p := c.provision(); p != nil && p.claim == c {
		p.claim = nil
	} else if p != nil {
		p.unlist(c)
	}
	c.uncount()
}

// absorbs names the locks that a held range makes redundant, and that range too.
func (c *claim) absorbs() cut { return cut{mode: c.mode, level: c.level, span: c.span} }

// absorbedOnceKept returns how many entries go when the revocable range of that grant is kept.
func (h *holding) absorbedOnceKept(id uint64) int {
	i, found := h.txn.findProvision(id)
	if !found || h.txn.provisions[i].heldRange() == nil {
		return 0
	}
	c := h.txn.provisions[i].heldRange()
	x, lost := c.absorbed()
	after := x.tally(c.holding, lost)
	return c.holding.entries() - c.holding.entriesOf(&after)
}

// absorbed returns what a held range makes redundant.
func (c *claim) absorbed() (x cut, lost []*claim) {
	x = c.absorbs()
	return x, slices.DeleteFunc(x.lost(nil, c.holding), func(o *claim) bool { return o == c })
}

// aboutToBeAbsorbed returns the ranges of h that go once the revocable ones are kept. Of two that are alike, the first stays.
// There can be thousands that overlap, so it sweeps over them once, from the lowest and widest.
func (h *holding) aboutToBeAbsorbed() (absorbed map[*claim]bool) {
	if len(h.txn.provisions) == 0 || h.tally.entries() == h.tally.keys.all() {
		return nil
	}
	var ranges []*claim
	for _, c := range h.claims {
		if c.value.kind != exactKeys {
			ranges = append(ranges, c.value)
		}
	}
	slices.SortStableFunc(ranges, func(a, b *claim) int {
		return cmp.Or(byLo(a.span, b.span), b.span.Hi.Compare(a.span.Hi), cmp.Compare(b.mode, a.mode), cmp.Compare(a.level, b.level))
	})
	absorbed = map[*claim]bool{}
	var fronts [keyspace.NumModes]front
	for _, c := range ranges {
		i := c.mode.Index()
		absorbed[c] = slices.ContainsFunc(fronts[i:], func(f front) bool { return f.reaches(c) })
		if !absorbed[c] && c.revocable() {
			fronts[i] = fronts[i].with(c)
		}
	}
	return absorbed
}

// A front is those of the ranges so far that reach further than all of their level and the earlier ones. It ascends in both respects.
type front []*claim

func (f front) upTo(level uint32) int {
	return sort.Search(len(f), func(i int) bool { return f[i].level > level })
}

func (f front) reaches(c *claim) bool {
	n := f.upTo(c.level)
	return n > 0 && !f[n-1].span.Hi.Less(c.span.Hi)
}

// with adds c, which f does not reach.
func (f front) with(c *claim) front {
	from := f.upTo(c.level)
	to := from
	if from > 0 && f[from-1].level == c.level {
		from--
	}
	for to < len(f) && !c.span.Hi.Less(f[to].span.Hi) {
		to++
	}
	return slices.Replace(f, from, to, c)
}

// noteRevocable follows when a grant has made c, and no other claim.
func (h *holding) noteRevocable(c *claim) {
	if p := c.provision(); p != nil && p.revocable {
		p.claim = c
	}
}

// putOffAbsorbing changes the plan of a range so that it absorbs nothing. If the bound of rule 9 has no room for both that range
// and what it absorbs, it changes nothing and reports false. The bound comes first, so that range is final, as a replacement is.
func (s *Shard) putOffAbsorbing(h *holding, a *ask, p *plan) bool {
	both := plan{addRange: true, cut: cut{cover: p.cut.cover, spares: p.cut.spares}}
	both.count(h, a, keyCount{})
	after, limits := &both.tally, s.config.Limits(h.table.id)
	passesBudget := !h.table.id.IsSharded() && after.writing() > max(limits.Budget+2, p.tally.writing())
	if passesBudget || after.entries() > max(limits.exact()+2, p.tally.entries()) {
		return false
	}
	p.cut, p.lost, p.tally = both.cut, append(emptied(p.lost), both.lost...), both.tally
	return true
}

// settle leaves the claim of a grant that has been kept as if that had been final from the start.
func (s *Shard) settle(c *claim) {
	if c.kind == exactKeys {
		s.joinOpenClaim(c)
		return
	}
	h := c.holding
	if x, lost := c.absorbed(); len(lost) > 0 {
		after := x.tally(h, lost)
		s.noteAbsorbed(h, &x, lost, &after)
		s.apply(&x, h, lost)
		h.tally = after
		s.boundSketch(h)
		s.replan(h)
		s.reclassify(h)
	}
}

// joinOpenClaim spares a transaction that locks one key at a time a claim for each. Calls that are parked on c are not disturbed.
func (s *Shard) joinOpenClaim(c *claim) {
	h := c.holding
	if h.tally.twice {
		if s.dropRedundant(c); c.holding == nil {
			return
		}
	}
	c.part = 0
	s.scratch.keys = c.appendKeys(s.scratch.keys[:0])
	keys, open, o := s.scratch.keys, &h.open[c.mode.Index()], origin{level: c.level}
	if *open == nil || *open == c || !(*open).sharesOrigin(o) || !(*open).hasRoomFor(keys, tailBytes(keys...)) {
		*open = c
	} else if c.parked.first() == nil {
		s.letGo(h, c)
		s.holdKeys(h, sorted(keys), c.mode, o)
	}
}
