package locktable

import (
	"slices"

	"rowlock/internal/core/keyspace"
)

// A call is a request that is waiting, or whose parts are still arriving.
type call struct {
	ask
	holding  *holding
	age      uint64 // zero while it is staged
	bytes    int64
	entries  int
	needCost int64 // of the need for which it was last admitted

	parts uint32       // how many have been staged
	last  keyspace.Key // the last key that they had

	need     []piece       // as of the last look
	cover    cover         // likewise: the replacement
	former   []formerCover // see stamp.go
	joint    *jointNeed    // see together.go
	fresh    *freshPlan    // see freshplan.go
	key      keyspace.Key  // likewise: where it was stopped
	turn     Turn
	cause    cause
	scope    scope
	band     band
	stops    []keyspace.Key // if not nil, it reserves only these: see noteStop
	wanted   []*claim
	reserved []*claim
	inTail   *claim // unless nil, it stands in a tail, and this is in table.inTails

	sightings sightings

	link       link
	behind     *call // the call that it is parked on, if it is not parked on a held claim
	followers  line  // the calls that are parked on it
	companions line  // see parkOnHolder
	tail       line  // see tail.go

	passedBy      uint64 // the last grant that was counted in passed
	lastRange     uint64 // the last that was counted in laterRanges
	inquiry       uint64 // the shard's, when blocked was worked out
	shrunk        uint32 // changes all its stamps
	gathered      uint32 // the shard's, at the last look
	passed        uint8  // see countPasses
	passedOutside uint8  // see countPassOutside
	laterRanges   uint8  // see noteLaterRange
	longHolders   uint8  // see noteCause
	causeCounted  bool   // likewise
	lateAnswers   uint8  // see AnswerIsLate
	reminders     uint8  // likewise
	passes        bool   // it ignores reservations
	insists       bool   // it is in Shard.insisting
	stale         bool   // need is out of date until the next look
	leads         bool   // it is a writer that a holder of exact keys stops, so it can have companions
	unreserved    bool   // see reserve
	replaced      bool   // it has needed a replacement while it waited
	keepsNeed     bool   // see WithdrawPart
	accompanies   bool
	wasStuck      bool // see givesWay and rank
	side          side
	question      question
	deep          bool // the holder in its way was waiting too
	blocked       bool // see isBlockedBy
	gap           bool
	passive       bool
	onlyAsks      bool // it will not wait, so any obstacle will do, with any scope
}

// look grants a waiting call, fails it, or parks it again.
func (s *Shard) look(c *call) {
	h, a := c.holding, c.ask
	defer s.entered(h.gate, c)
	a.waited = c.question != answered
	p := s.planJointly(c, &a)
	var r Result
	asks := p.takesInUnsettled(h, &a)
	if p.limit != 0 {
		s.withdraw(c)
		r = h.refuse(p)
	} else if o := c.obstacleUnlessPassive(p.need); !s.admitGrowth(c, p, c.passive || o.claim != nil || asks) {
		s.withdraw(c)
		r = h.result(OverMemory)
	} else if c.passive {
		s.keepPassive(c, &a, p)
		return
	} else if c.goesBackOut(o) && s.admit(cost(p.need), 0) {
		s.keepOut(c, &a, p) // it is now charged for a whole reservation, so with no memory left it stays inside
		return
	} else if o.claim != nil {
		c.question = unasked
		s.park(c, &a, p, o)
		return
	} else if asks {
		s.askClient(c, &a, p)
		return
	} else {
		s.countPasses(c, p.need)
		s.withdraw(c) // which frees about as much memory as the grant takes: see want
		r = s.grant(h, &a, p)
		h.txn.keepAge(c)
		r.Answered = c.question == answered
	}
	s.config.Done(h.txn, c.id, r)
}

// renewReservations comes before a call that does not wait is planned. A replacement in its way may still reach to keys that have been
// given back, because Work has yet to look at it. A call that waits would be woken by that look, but this one would fail (rule 2).
// So the first few such are parked afresh, and any others reserve nothing until that look. All stay due.
func (s *Shard) renewReservations(h *holding, a *ask) {
	left := 4 // each takes as long as a look
	p := piece{span: a.span, mode: a.mode, kind: explicitRange}
	if len(a.keys) > 0 {
		p.span = keysPiece(a.keys, a.mode).span
	}
	var outdated []*call
	indexes := h.table.reserved.against(a.mode)
	for i := range indexes {
		indexes[i].ranges.meet(p, others(h), func(r *claim, _ keyspace.Range) step {
			if r.call.stale && r.kind == coarseRange {
				outdated = append(outdated, r.call)
			}
			return next
		})
	}
	for _, c := range outdated {
		switch {
		case !c.stale || c.scope.empty: // it had several ranges in the way
		case left > 0:
			left--
			s.parkAfresh(c)
		default:
			s.reserve(c, nowhere, c.band)
		}
	}
}

// parkAfresh is a look that neither grants nor fails c, and leaves it due for one that may.
func (s *Shard) parkAfresh(c *call) {
	a := c.ask
	a.waited = c.question != answered
	p := s.planJointly(c, &a)
	if p.limit != 0 || len(p.need) == 0 || !s.admitGrowth(c, p, true) {
		s.reserve(c, nowhere, c.band)
		return
	}
	o := c.obstacle(p.need)
	if o.claim != nil {
		c.question = unasked
	}
	s.park(c, &a, p, o)
	s.wake(c)
}

func (c *call) obstacleUnlessPassive(need []piece) obstacle {
	if c.passive {
		return obstacle{}
	}
	return c.obstacle(need)
}

// admitGrowth admits what c has come to need since its last look. A call for one key can come to need a replacement of hundreds of pieces.
func (s *Shard) admitGrowth(c *call, p *plan, waits bool) bool {
	h, growth := c.holding, cost(p.need)-c.needCost
	switch {
	case growth <= 0:
		return true
	case !waits:
		return s.admitGrant(h, p)
	case p.tally.entries() < h.tally.entries():
		return s.admit(2*growth, 0) // it waits in order to shrink
	}
	return s.admit(2*growth, h.txn.entries)
}

// park makes c wait for its obstacle, and brings its claims up to date.
func (s *Shard) park(c *call, a *ask, p *plan, o obstacle) {
	c.stale, c.gathered = false, s.gathered
	if leader := s.tailFor(c, a, p.need, o); leader != nil && s.admitToTail(c, p) {
		s.joinTail(c, leader, a, p)
		return
	}
	s.leaveTail(c)
	c.gap = o.claim != nil && o.claim.kind == coarseRange && c.onlyCoarseHolders(p.need)
	stood := c.standing()
	s.noteCover(c, p)
	if a.isPart() && len(c.cover) > 0 {
		c.holding.pin(a.call)
	} else if stood.replaces {
		c.unpinOthers()
	}
	newCause, queuedAt := c.noteCause(o), c.key
	c.noteParked(o.scope.confined)
	changed := c.need == nil || len(a.keys) != len(c.keys) || !slices.EqualFunc(c.need, p.need, samePiece)
	stopped := s.noteStop(c, p, o, changed)
	if changed {
		s.want(c, a, p)
	}
	s.join(c, o, newCause)
	if w, b := c.dueScope(o), c.dueBand(); changed || stopped || c.unreserved || w != c.scope || b != c.band {
		s.reserve(c, w, b)
	}
	if newCause {
		s.wakeAll(&c.followers)
	}
	if !c.leadsAt(queuedAt) {
		s.passTailOn(c)
	}
	news := newCause || c.deep != o.deep() || c.standing() != stood
	c.deep = o.deep()
	if news && (c.holding.txn.holder || c.isPart()) && s.config.Queuing != nil {
		s.config.Queuing(c.holding.txn, c.id)
	}
	if o.claim == nil || c.behind != nil {
		return
	}
	s.contest(o.claim)
	if !o.claim.holding.txn.state.Active() && !o.claim.soft() && s.config.Wanted != nil {
		s.config.Wanted(o.claim.holding.txn, Waiter{c.holding.txn, c.id, c.stop()})
	}
}

// join puts c in the line of its obstacle. It keeps its companions only if nothing has changed that concerns them.
func (s *Shard) join(c *call, o obstacle, newCause bool) {
	leads := o.claim != nil && o.claim.call == nil && o.claim.kind == exactKeys && onlyKeys(c.need) && c.mode.Writes()
	if !leads || o.key != c.key || newCause {
		s.leaveCompanions(c)
	}
	c.key, c.leads, c.accompanies, c.behind = o.key, leads, false, nil
	switch {
	case c.question.isOpen():
		c.link.leave()
	case o.claim == nil:
		s.wake(c)
	case o.claim.call != nil:
		c.behind = o.claim.call
		c.behind.followers.join(c)
		s.hurry(c.behind)
	default:
		// An upgrade is no companion, for its own transaction could be what stops the other.
		c.parkOnHolder(o.claim, leads && !c.holding.blocksKey(o.key, c.mode))
	}
}

const (
	defaultCrowd = 32 // waiting calls in one table; calm traffic has fewer
	maxStops     = 64 // a call for more keys could be stopped that often, so it reserves them all at once
)

// noteStop keeps a call that joins a crowd from reserving any keys but those that have stopped it, and reports
// whether that has changed. Reserving them all would put everyone who wants any of them behind its longest queue,
// and after a stall that convoy drains more slowly than new calls arrive. It is stopped at most once by each key.
func (s *Shard) noteStop(c *call, p *plan, o obstacle, changed bool) bool {
	fewKeys := o.claim != nil && !o.scope.confined && onlyKeys(p.need) && len(p.keys) <= maxStops
	simple := fewKeys && !c.goesFirst(p.need) && !c.outOfPatience()
	switch joins := c.need == nil && (c.stops != nil || c.holding.table.waiters > s.crowd); {
	case !joins && c.stops == nil:
		return false
	case !simple || changed && !joins:
		c.stops = nil
		return true
	}
	at, known := slices.BinarySearchFunc(c.stops, o.key, keyspace.Key.Compare)
	if !known {
		c.stops = slices.Concat(c.stops[:at], []keyspace.Key{o.key}, c.stops[at:]) // the old claim still uses the old list
	}
	return !known
}

func samePiece(a, b piece) bool {
	return a.span == b.span && a.mode == b.mode && a.kind == b.kind && slices.Equal(a.keys, b.keys)
}

func (c *call) onlyCoarseHolders(need []piece) bool {
	return !slices.ContainsFunc(need, func(p piece) bool {
		return !c.holding.table.held.conflicts(&p, others(c.holding), func(held *claim, _ keyspace.Range) step {
			if held.kind == coarseRange {
				return next
			}
			return stop
		})
	})
}

// keep makes c keep its own copy of what it asks for.
func (s *Shard) keep(c *call, a *ask) {
	c.ask = *a
	c.waited = true
	if limits := s.config.Limits(c.holding.table.id); c.mustFold(c.holding.table.id, limits) {
		s.fold(c.holding, &c.ask, limits)
	}
	c.keys = append([]keyspace.Key(nil), c.keys...)
}

// want does that for what it needs too.
func (s *Shard) want(c *call, a *ask, p *plan) {
	c.need = append([]piece{}, p.need...)
	c.reviewSightings()
	s.keep(c, a)
	if len(p.keys) > 0 && len(p.cut.cover) == 0 {
		c.need[0].keys = c.keys
	}
	c.wanted = s.replaceClaims(c, &c.holding.table.wanted, c.wanted, c.need, inTurn)
	c.needCost = cost(c.need)
	bytes := c.cost() + pieceBytes*int64(cap(c.need)+c.cover.size()) + c.joint.cost() + c.formerCost() + c.sightings.cost()
	if len(p.cut.cover) > 0 {
		bytes += keyBytes * int64(cap(p.keys)) // a copy
	}
	// Keys that wait as a run take no room in an index, and may when they are held. They pay now, so that their grant needs no admission.
	for _, w := range c.wanted {
		if w.run {
			bytes += hashedBytes * int64(w.len())
		}
	}
	s.resize(c, c.size(), bytes)
}

// reserve makes c reserve what it needs inside w.
func (s *Shard) reserve(c *call, w scope, b band) {
	parts := c.need
	if c.stops != nil {
		parts = []piece{keysPiece(c.stops, c.mode)}
	}
	c.unreserved = (c.scope.confined || c.unreserved) && !s.admit(cost(parts), 0)
	if c.unreserved {
		parts = nil // with no memory left, it does without, until a look finds some
	}
	c.setScope(w)
	c.setBand(b)
	s.wakeAll(&c.followers)
	if w.confined {
		parts = w.clip(parts)
	}
	c.reserved = s.replaceClaims(c, &c.holding.table.reserved, c.reserved, parts, b)
	if c.age == s.youngest {
		return
	}
	for i := range parts {
		// The range that seals c has confined the others already, but for the holders that pass it.
		bindsHolders := b == overdue || parts[i].kind == coarseRange
		if (w.inRange() || parts[i].kind != exactKeys) && (!w.sealed() || bindsHolders) {
			s.confine(c.holding, &parts[i], c.age)
		}
	}
}

// replaceClaims replaces the old claims of c in a layer with claims on pieces. They share the keys of c.
func (s *Shard) replaceClaims(c *call, l *layer, old []*claim, pieces []piece, b band) []*claim {
	for _, r := range old {
		s.drop(r)
	}
	var made []*claim
	add := func(p piece, b band) {
		r := s.newClaim(l, c.holding, &p, uint64(b)*bandAges+c.age)
		r.call, r.keys = c, p.keys
		s.indexKeys(r, 0)
		made = append(made, r)
	}
	for _, p := range pieces {
		if p.kind != exactKeys {
			add(p, inTurn)
		}
		for part := range slices.Chunk(p.keys, maxClaim) {
			add(keysPiece(part, p.mode), b)
		}
	}
	return made
}

// confine wakes the calls younger than age that want something in p, which a range has just come to block.
func (s *Shard) confine(h *holding, p *piece, age uint64) {
	if h.table.sealed+h.table.keptOut == h.table.waiters {
		return // which keeps the hand-over of a hot range from visiting its whole queue
	}
	h.table.wanted.conflicts(p, others(h), func(r *claim, _ keyspace.Range) step {
		if w := &r.call.scope; r.age > age && !w.sealed() && !w.liesIn(p) {
			s.wake(r.call)
		}
		return next
	})
}

// replan wakes the waiting calls of a holding that has changed.
func (s *Shard) replan(h *holding) {
	if h.txn.ending {
		return // they are all about to be withdrawn
	}
	for _, c := range h.txn.calls {
		if c.holding == h && !c.keepsNeed {
			s.outdate(c)
		}
	}
}

// replanAfterGain leaves alone the calls that wait for a holder of their keys and are still far from any limit.
// Otherwise each grant would cost a transaction with thousands of waiting calls thousands of looks.
func (s *Shard) replanAfterGain(h *holding) {
	if h.txn.waiting == 0 || h.txn.ending {
		return
	}
	room := s.config.Limits(h.table.id).Budget - h.tally.counted()
	for _, c := range h.txn.calls {
		if c.holding != h {
			continue
		}
		onHolder, staysExact := c.behind == nil && !c.accompanies, !c.isRange && c.cover == nil && len(c.keys) <= room
		if !onHolder || !staysExact {
			s.outdate(c)
		}
	}
}

func (s *Shard) outdate(c *call) {
	if c.age != 0 && !c.stale {
		c.stale = true
		s.wake(c)
	}
}

func (s *Shard) wake(c *call) { s.due.join(c) }

// wakeAll wakes a line. Most of a long one goes to the run queue, so that it delays no other wake-up.
func (s *Shard) wakeAll(q *line) {
	for range 16 {
		c := q.first()
		if c == nil {
			return
		}
		s.wake(c)
	}
	s.runQueue.take(q)
}

// cancel is withdraw for a call that is not being looked at.
func (s *Shard) cancel(c *call) {
	g := c.holding.gate
	s.withdraw(c)
	s.entered(g, c)
}

// withdraw removes every trace of c.
func (s *Shard) withdraw(c *call) {
	h := c.holding
	if c.age != 0 {
		if c.followers.first() != nil {
			s.replan(h) // the other calls of h may have passed those followers
		}
		if c.replaced && c.isPart() && !c.passive {
			c.unpinOthers()
		}
		c.link.leave()
		s.dropClaims(c)
		c.setSide(uncounted)
		c.setLaterRanges(0)
		h.table.inBand[c.band]--
		h.txn.waiting--
		h.table.waiters--
		if h.table.waiters == 0 {
			s.contended.remove(&h.table.slot)
		}
	} else if c.bytes > 0 {
		s.keepSpare(h.txn)
	}
	s.setFreshPlan(c, nil)
	s.resize(c, 0, 0)
	h.txn.removeCall(c)
	c.holding, c.behind = nil, nil
}

// dropClaims ends all that c wants and reserves, and wakes those who wait on it.
func (s *Shard) dropClaims(c *call) {
	s.wakeAll(&c.followers)
	s.leaveCompanions(c)
	s.passTailOn(c)
	s.leaveTail(c)
	c.wanted, c.reserved = s.replaceClaims(c, nil, c.wanted, nil, inTurn), s.replaceClaims(c, nil, c.reserved, nil, inTurn)
	c.setScope(scope{})
}

// enqueue gives c the next age, unless it has one. It is to be parked in the same step.
func (s *Shard) enqueue(c *call) {
	h := c.holding
	if c.age == 0 {
		c.age = s.tick()
		s.youngest = c.age
	}
	h.txn.addCall(c)
	h.txn.waiting++
	if h.txn.waiting > 1 {
		s.forks.add(h.txn, &h.txn.forkSlot)
	}
	h.table.waiters++
	h.table.inBand[c.band]++
	s.contended.add(h.table, &h.table.slot)
}

func (a *ask) size() int { return len(a.keys) + 2*len(a.folded) }

func (a *ask) cost() int64 {
	bytes := callBytes + keyBytes*int64(cap(a.keys)+2*cap(a.folded)) + tailBytes(a.keys...) + a.named.cost()
	if a.isRange {
		bytes += tailBytes(a.span.Lo, a.span.Hi)
	}
	for _, r := range a.folded {
		bytes += tailBytes(r.Lo, r.Hi)
	}
	return bytes
}

func (s *Shard) resize(c *call, entries int, bytes int64) {
	c.holding.txn.entries += entries - c.entries
	s.used += bytes - c.bytes
	c.entries, c.bytes = entries, bytes
}
