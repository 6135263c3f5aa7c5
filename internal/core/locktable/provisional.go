package locktable

import (
	"cmp"
	"math"
	"slices"
	"weak"

	"rowlock/internal/core/fifo"
	"rowlock/internal/core/keyspace"
)

// A client's call can have parts in several shards and tables, and is granted whole or not at all. So each part is granted
// provisionally: [Shard.Withdraw] frees it, until [Shard.Keep] says that the call has returned. Only the client decides which.
//
//   - Its claims carry its id, and satisfy no other call. One that wants the same keys records them again, so it loses nothing.
//     Once it is kept, Work removes such doubles. Until then mostRecords bounds them.
//   - It makes no range redundant, nor any key. A replacement that it causes stays.
//   - An edge to it is soft. The first call to be parked on it contests it, and a call that is told to pass insists.
//   - If it is given back by [Shard.StepAside], only calls that pass get its keys. It is asked for again in the same step, and keeps its age.
//   - Once a part has been told to pass, so do those that follow it, until one is kept. Otherwise each would be given
//     back while the next found the same cycle.
//   - It is pinned while another part of its call waits for a replacement in its table, and edges to it are hard for that long.
//     The two may pass the budget only together, so giving it back would end no cycle: the other would be granted, and it would wait instead.
//     In a long wait it is given back all the same: see together.go.
//
// While one part waits, the others may be passive. Such a call has edges to the holders of what it needs, and nothing else
// of a call: it reserves nothing, stands in no line, and is never granted. It stays until it is withdrawn.

// A provision is one provisional grant.
type provision struct {
	id, call          uint64
	holding           *holding
	locked            int64
	shed              uint32 // its transaction's, at the time
	contested, pinned bool
	claims            *claim // of a part: the first in their list

	age      uint64             // of its call; 0 after a move
	insister weak.Pointer[call] // the last call that has insisted on it, whose memory is not counted once it has ended

	revocable bool
	claim     *claim   // of a revocable grant: its range, or its keys if they are few. It is nil once that is dropped.
	shares    []*count // see counted.go
}

func (t *Txn) findProvision(id uint64) (at int, found bool) {
	return slices.BinarySearchFunc(t.provisions, id, func(p provision, id uint64) int { return cmp.Compare(p.id, id) })
}

// provision returns the grant with which a held claim may yet be given back, or nil. A grant is in one table:
// what a faulty client gets in another under the same id is final, or the shard's snapshot could not be imported.
func (c *claim) provision() *provision {
	if c.part == 0 {
		return nil
	}
	t := c.holding.txn
	if i, found := t.findProvision(c.part); found && t.provisions[i].holding == c.holding {
		return &t.provisions[i]
	}
	return nil
}

func (c *claim) provisional() bool { return c.count != nil || c.provision() != nil }

// serves reports whether the grant with that id can rely on a held claim.
func (c *claim) serves(id uint64) bool {
	if c.count != nil {
		return c.count.has(id)
	}
	return c.part == id || c.provision() == nil
}

// unsettled names the held claims that may yet be given back by other calls than one which is asking. The zero value names none.
// A request says which calls have returned, so that is known at its first look. Later, a revocable grant has most likely returned
// without a word, so a replacement waits as if it had, and then asks (question.go). Of a part the client does say so.
type unsettled struct {
	call, part             uint64 // as in its ask
	asking, isPart, waited bool
}

func (a *ask) others() unsettled {
	return unsettled{asking: true, call: a.call, part: a.part, isPart: a.isPart(), waited: a.waited}
}

func (u *unsettled) has(c *claim) bool {
	if !u.asking || c.serves(u.part) {
		return false
	}
	t := c.holding.txn
	i, _ := t.findProvision(c.savedPart())
	p := &t.provisions[i]
	sameCall := p.call == u.call && (u.call != 0 || u.isPart && !p.revocable)
	mayHaveReturned := p.id < t.keptBelow || p.call == UnknownCall || p.revocable && u.waited
	return !sameCall && !mayHaveReturned
}

// soft reports whether an edge to a held claim is.
func (c *claim) soft() bool {
	p := c.provision()
	return p != nil && !p.pinned && !p.revocable
}

// A Lead is the part for which a transaction's call waits. A call's parts are ordered by table, and then by shard.
type Lead struct {
	Table               keyspace.Table
	Known, InLaterShard bool
}

// SetLead goes with SetState. It applies from the next look at each call that waits for t.
func (t *Txn) SetLead(lead Lead) { t.lead = lead }

// givesWay reports whether a held claim is a part that does not come before its call's lead. Its client gives that back as soon as it is contested.
func (c *claim) givesWay() bool {
	lead, table := c.holding.txn.lead, c.holding.table.id
	before := table < lead.Table || table == lead.Table && lead.InLaterShard
	return lead.Known && !before && c.soft()
}

func (h *holding) pin(call uint64) {
	for i := range h.txn.provisions {
		if p := &h.txn.provisions[i]; p.holding == h && p.call == call {
			p.harden()
			p.pinned = true
		}
	}
}

// unpinOthers follows when c has stopped waiting for a replacement. Edges to the other parts of its call turn soft again,
// unless one more of them waits for one. For stamps that is a lapse, so no cycle is confirmed from an earlier sighting.
func (c *call) unpinOthers() {
	h := c.holding
	pins := func(o *call) bool {
		return o != c && o.holding == h && o.call == c.call && o.isPart() && !o.passive && len(o.cover) > 0
	}
	if slices.ContainsFunc(h.txn.calls, pins) {
		return
	}
	lapsed := false
	for i := range h.txn.provisions {
		if p := &h.txn.provisions[i]; p.pinned && p.holding == h && p.call == c.call {
			p.pinned, lapsed = false, true
		}
	}
	if lapsed {
		h.forgetSightings()
		h.txn.countLapse()
		h.lapses = h.txn.lapses
	}
}

// provide must come before a provisional grant is carried out.
func (s *Shard) provide(h *holding, a *ask, p *plan, shares bool) {
	t, id := h.txn, a.part
	switch i, found := t.findProvision(id); {
	case found && t.provisions[i].revocable:
	case found:
		// It is asked for again on a new connection, and its client may not have heard who waits.
		t.provisions[i].contested = false
		for _, c := range h.claims {
			if c.value.part == id {
				s.wakeAll(&c.value.parked)
			}
		}
	case len(p.keys) > 0 || p.addRange || shares:
		t.provisions = slices.Insert(t.provisions, i, provision{id: id, call: a.call, holding: h, locked: p.locked, shed: t.shed, revocable: a.revocable, age: s.tick()})
		s.used += provisionBytes
	}
}

func (s *Shard) endProvision(t *Txn, id uint64) (p provision, found bool) {
	i, found := t.findProvision(id)
	if found {
		p = t.provisions[i]
		t.provisions = fifo.Trim(fifo.Delete(t.provisions, i))
		s.used -= provisionBytes
		s.unshare(t, &p)
	}
	return p, found
}

// Keep makes a provisional grant final, and reports whether there was one.
func (s *Shard) Keep(t *Txn, id uint64) bool {
	defer s.reconcile()
	p, found := s.endProvision(t, id)
	p.harden()
	t.partsPass = t.partsPass && (!found || p.revocable)
	if h := p.holding; found && h.leftOut {
		h.leftOut = false
		s.replan(h)
	}
	if c := p.claim; c != nil {
		s.settle(c)
	} else if h := p.holding; found && h.tally.twice {
		h.unmerged = len(h.claims)
		s.unmerged.add(h, &h.unmergedSlot)
	}
	for _, n := range p.shares {
		if c := n.claim; c != nil {
			c.uncount()
			s.settle(c)
		}
	}
	return found
}

// mergeKept is Work's. It takes from parts that have been kept the keys that their transactions have in other claims,
// so that requests which overlap retain a key once. It goes backwards, because a removal moves the last claim into its place.
func (s *Shard) mergeKept(effort int) {
	for ; effort > 0 && len(s.unmerged) > 0; effort-- {
		h := s.unmerged[len(s.unmerged)-1].value
		h.unmerged = min(h.unmerged, len(h.claims)) - 1
		if h.unmerged < 0 {
			s.unmerged.remove(&h.unmergedSlot)
		} else if c := h.claims[h.unmerged].value; c.kind == exactKeys && c.part != 0 && !c.merged && !c.provisional() {
			effort -= s.dropRedundant(c)
		}
	}
}

// dropRedundant takes from c the keys of which its holding has another record that is final, as strong and as early. It returns its effort.
// The holding loses nothing by that, so its tally stands.
func (s *Shard) dropRedundant(c *claim) (effort int) {
	p := keysPiece(sorted(c.appendKeys(nil)), c.mode)
	var gone []keyspace.Key
	c.holding.meet(&p, func(o *claim, at keyspace.Range) step {
		effort++
		if o == c || o.kind != exactKeys || o.mode < c.mode || o.level > c.level || o.provisional() {
			return next
		}
		gone = append(gone, at.Lo)
		return nextKey
	})
	c.merged = true
	if gone = slices.Compact(sorted(gone)); len(gone) == c.len() {
		s.letGo(c.holding, c)
	} else if len(gone) > 0 {
		s.thin(c, gone)
	}
	return effort + 4*len(p.keys)
}

// takeBack frees a provisional grant, if there is one. Its keys no longer count as locked, or each retry would make t heavier.
func (s *Shard) takeBack(t *Txn, id uint64) {
	p, found := s.endProvision(t, id)
	if !found {
		return
	}
	h, x := p.holding, cut{mode: keyspace.Exclusive, part: id, everywhere: true}
	before := h.tally.entries()
	lost := x.lost(nil, h)
	for _, n := range p.shares {
		if n.claim != nil && len(n.grants) == 0 {
			lost = append(lost, n.claim)
		}
	}
	if len(lost) == 0 && p.revocable {
		return
	}
	// Another call that has met those keys has not counted them. If it has been granted, it still has them,
	// unless it has let go of them or folded them into a range.
	hasMetThem := func(c *call) bool {
		return c.holding == h && !c.passive && (c.age != 0 || len(c.folded) > 0) && !c.isOtherPartApart(&p, lost)
	}
	uncounts := p.shed == t.shed && h.tally.coarse == 0 && !slices.ContainsFunc(t.calls, hasMetThem)
	var unknown []keyspace.Key
	someKnown, noted := false, 0
	if uncounts {
		unknown, someKnown = h.notInSketch(lost)
	}
	for _, c := range lost {
		if hard := p.revocable || p.pinned; hard && h.table.waiters > 0 {
			h.noteLapse(&piece{keys: sorted(c.appendKeys(nil)), span: c.span, mode: c.mode, kind: c.kind})
		}
		var keys []keyspace.Key
		switch {
		case uncounts || !h.remembersKeysInRanges():
		case noted < mostNoted || c.kind != exactKeys:
			keys = c.keysInRanges()
			noted += len(keys)
		default:
			s.addToBacklog(h, c, keyspace.AllKeys)
		}
		s.uncountAndLetGo(h, c)
		s.noteLeftInRange(h, keys, math.MaxUint32)
	}
	s.settleDoubts(h)
	if uncounts {
		freed := min(int64(before-h.tally.entries()), p.locked)
		if someKnown { // those keep the weight that they had before, or it would be lost for good
			gone := s.notExact(h, unknown)
			freed = min(freed, int64(gone.all()))
		}
		h.locked, t.locked = h.locked-freed, t.locked-freed
	}
	if p.pinned {
		t.shed++
	}
	s.replan(h)
	s.reclassify(h)
}

// isOtherPartApart reports whether c is another part of the call that p is a part of, and is sure to have named no key of those claims.
func (c *call) isOtherPartApart(p *provision, claims []*claim) bool {
	if p.revocable || !c.isPart() || c.call != p.call || c.isRange || len(c.keys) == 0 || len(c.folded) > 0 || c.locked > 0 {
		return false
	}
	named := keysPiece(c.keys, c.mode)
	return !slices.ContainsFunc(claims, func(held *claim) bool {
		return held.kind != exactKeys || !held.meet(&named, func(*claim, keyspace.Range) step { return stop })
	})
}

// isNext reports whether c is a part that waits only for a holder, and for one that will soon let go.
func (c *call) isNext() bool {
	return c.isPart() && c.behind == nil && !c.accompanies && c.side == inside
}

// A standing is what the client of a part must be told of, beside what any holder's is.
type standing struct{ confined, coarse, replaces, next bool }

func (c *call) standing() standing {
	if !c.isPart() {
		return standing{}
	}
	return standing{c.scope.inRange(), c.scope.coarse, len(c.cover) > 0, c.isNext()}
}

// contest follows when a call has been parked on a held claim.
func (s *Shard) contest(held *claim) {
	t := held.holding.txn
	if i, found := t.findProvision(held.part); found && !t.provisions[i].contested && !t.provisions[i].revocable && s.config.Contested != nil {
		t.provisions[i].contested = true
		s.config.Contested(t, held.part, false)
	}
}

// insist asks for the provisional grants in the way of c. They may lie behind any number of other holders, so Work does what is left after one slice.
func (s *Shard) insist(c *call) {
	if c.insists || s.config.Contested == nil {
		return // to begin again at each pass would never come to the end
	}
	in := insistence{call: c}
	if over := s.goOnInsisting(&in, effort(4*s.slice())); !over {
		s.insisting = append(s.insisting, in)
	}
}

// StepAside frees a provisional grant for the call that has insisted on it. It returns the Turn for the request that is to
// follow, which must come before Work does. Otherwise all who wait for those keys would be granted too.
//
// It does nothing for a call that has stepped aside itself: the two could swap their parts for ever.
func (s *Shard) StepAside(t *Txn, id uint64) Turn {
	i, found := t.findProvision(id)
	if !found {
		return Turn{}
	}
	age, c := t.provisions[i].age, t.provisions[i].insister.Value()
	waits := c != nil && c.holding != nil
	if age == 0 || waits && c.turn.age != 0 {
		return Turn{}
	}
	defer s.reconcile()
	defer s.Ration(s.rationed)
	s.Ration(false) // the call is another's
	s.takeBack(t, id)
	if !waits || c.passive {
		return Turn{age: age, Needless: true}
	}
	s.look(c)
	return Turn{age: age, behind: weak.Make(c)}
}

// noteInsister prefers a call that can be granted to a passive one.
func (p *provision) noteInsister(c *call) {
	if w := p.insister.Value(); !c.passive || w == nil || w.holding == nil {
		p.insister = weak.Make(c)
	}
}

// A Turn is what a part keeps when it steps aside. The zero value is that of any other request.
type Turn struct {
	age    uint64
	behind weak.Pointer[call]

	Needless bool // the call that insisted had ended, or is passive
}

// passerAhead returns the call for which c has stepped aside, while that waits for another holder. Readers share their keys,
// so without this two of them would step aside in turn, and each be back before the other had gone.
func (c *call) passerAhead() obstacle {
	w := c.turn.behind.Value()
	if w == nil || w.holding == nil || c.passes {
		return obstacle{}
	}
	isNext := !w.passive && w.behind == nil && len(w.wanted) > 0 && !w.stuck()
	leavesKeysOutside := w.scope.inRange() && !w.holding.table.id.IsSharded() // which c must not hold up: rule 10
	if !isNext || leavesKeysOutside || c.holdsUp(w) {
		return obstacle{}
	}
	return obstacle{claim: w.wanted[0], key: w.key}
}

// keepAge follows when a call that has waited is granted.
func (t *Txn) keepAge(c *call) {
	if i, found := t.findProvision(c.id); found {
		t.provisions[i].age = c.age
	}
}

// An insistence is a search for the provisional grants in the way of a call.
type insistence struct {
	call   *call
	search search
}

// insistFurther is Work's.
func (s *Shard) insistFurther() {
	if len(s.insisting) == 0 {
		return
	}
	if over := s.goOnInsisting(&s.insisting[0], effort(s.slice())); over {
		s.insisting = fifo.Delete(s.insisting, 0)
	}
}

func (s *Shard) goOnInsisting(in *insistence, e effort) (over bool) {
	c, last := in.call, (*claim)(nil)
	over = c.holding == nil || in.search.run(&c.holding.table.held, c.need, &e, func(held *claim, _ keyspace.Range) {
		if held != last && held.holding != c.holding && held.soft() {
			held.provision().noteInsister(c)
			s.config.Contested(held.holding.txn, held.part, true)
		}
		last = held
	})
	c.insists = !over
	return over
}

func (s *Shard) tryPassive(h *holding, a *ask, p *plan, id uint64) Result {
	if !s.admitWait(h, a, p) {
		return h.result(OverMemory)
	}
	c := &call{ask: ask{id: id}, holding: h, passive: true}
	s.enqueue(c)
	s.keepPassive(c, a, p)
	return c.waitingResult()
}

// keepPassive is park for such a call.
func (s *Shard) keepPassive(c *call, a *ask, p *plan) {
	c.link.leave()
	c.stale = false
	s.noteCover(c, p)
	s.want(c, a, p)
}
