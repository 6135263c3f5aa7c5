package locktable

import (
	"cmp"
	"slices"

	"rowlock/internal/clock"
	"rowlock/internal/core/keyspace"
)

// Two-phase locking thrashes. Past some number of transactions most holders are themselves waiting, and each newcomer
// takes keys that the others need in order to finish. Such a knot comes apart only by deadlocks, at a hundred or so a second,
// so it must not be allowed to form. A gate keeps newcomers outside, in order, where they hold and reserve nothing:
//
//  1. While the table is jammed, which is when more than one in 16 of its active holders, and at least a few, are in a deep
//     wait. Those who only queue for a hot key do not count: that queue moves as fast as it can.
//  2. While the gate has no permit. That a holder is blocked is known only a round trip or two after its grant, and a burst
//     would be in by then. So each newcomer that is granted takes one permit, and brings back two when it finishes, as in
//     TCP's slow start. A gate can save up mostPermits, but each call that has to queue inside costs it a quarter of its savings,
//     down to a few. So the more often a table's transactions meet, the smaller the burst that it lets in. A jammed one saves two.
//
// Neither idle holders nor waits for something long make a jam, or a settlement would shut the table to bystanders.
// A holder that becomes stuck returns its permit: at once, or if it is StuckDeep when it leaves. So a convoy closes the gate
// only once it has spread so far that over half of those let in join it.
//
// All that assumes that those who get through their deep waits will finish. Long transactions only go on to their next statement.
// So once calls have been outside for a second in which no such holder has finished, each that gets through a wait ceases to count.
// The end of one that came in by TryLock shows no draining, for no gate keeps its successor out.
// And whatever keeps a gate shut, its oldest call is let in after five seconds in which nobody was.
//
// A gate that nobody leaves is opened by the owner's clock: see tick. A jam among a few keys gets a gate of its own
// (hotspot.go), and sharded tables need more than these rules (sharded.go).

// A gate admits newcomers to one whole table, to its hotspot, or to all the sharded tables in a shard.
type gate struct {
	gateBounds
	sharded bool
	first   *gate // if this is a hotspot's, its table's

	holders  [Long]int // by state
	permits  int       // below zero, it is in debt
	expected int       // active holders that will bring permits back

	outside  line
	keptOut  int   // the calls in that line, and those let in that have yet to be looked at
	entering *call // one of the latter
	slot     slot  // in Shard.closed

	// It has had calls outside ever since closedAt, which is for operators, like the table of the first of them.
	closedAt    clock.Time
	closedFor   keyspace.Table
	closedTicks int

	conflict     int // for so many more ticks, it remembers that a call had to wait inside
	rest, rested int // ticks between two trials, and since the last

	undrained int32 // ticks with deep waits since a holder that had been in one finished, up to drainTicks
	shut      int32 // ticks with calls outside since one was let in
}

type gateBounds struct {
	few         int // the least that counts as evidence
	leastJam    int // deep waits
	mostPermits int
}

const (
	// It is the square of a quarter, the share of blocked holders past which the rate falls.
	jamShare = 16
	// A burst of this many does not jam a table for long, and calm traffic has none as large, even after a hiccup.
	mostPermits = 256
	// A jammed table lets in no more than one finished holder would have.
	jammedPermits = 2
	// In ticks. A conflict is remembered for as long as a holder counts as running, and trials come at least every 5 s.
	conflictTicks, longestRest = 10, 500
	// Ten times as long as a holder counts as running. Even a knot loses a member every few ticks.
	drainTicks = 10 * conflictTicks
)

func (b Bounds) newGate() gate {
	few, most := cmp.Or(b.Few, 8), cmp.Or(b.Permits, mostPermits)
	return gate{gateBounds: gateBounds{few, few, most}, permits: most}
}

func (g *gate) jammed() bool {
	deep := g.holders[BlockedDeep]
	evidence := deep
	if g.first != nil {
		evidence += g.first.holders[BlockedDeep] // or two gates would let in twice as many to a table that is hot all over
	}
	return evidence >= g.leastJam && jamShare*deep > g.holders[Running]+g.holders[Blocked]+deep
}

// earn neither saves up more than it may, nor takes away what the clock has given beyond that.
func (g *gate) earn(n int) { g.permits = max(g.permits, min(g.permits+n, g.mostPermits)) }

func (g *gate) limitPermits(most int) { g.permits = min(g.permits, most) }

func (g *gate) admits() bool { return g.permits > 0 && !g.jammed() }

// closed reports whether a newcomer must stay outside: it may not pass those who already are.
func (g *gate) closed() bool { return g.keptOut > 0 || !g.admits() }

// A permit says what a holder will bring back to its gate when it finishes.
type permit uint8

const (
	noPermit  permit = iota // nothing: it has taken none, or has returned it
	taken                   // two
	inConvoy                // only the one that it took
	forfeited               // a debt, if calls wait outside then: see sharded.go
	exempt                  // nothing: it is let in without one
)

func (p permit) expected() bool { return p == taken || p == forfeited }

// takePermit must come before the first grant to a newcomer. One that has waited inside is granted even if none is left.
func (h *holding) takePermit() {
	if g := h.gate; h.permit != exempt {
		h.permit = taken
		if g.permits > 0 {
			g.permits--
		}
	}
}

// reclassify must follow a grant to h, a rollback, and a change of its transaction's state.
func (s *Shard) reclassify(h *holding) {
	g, st := h.gate, Long
	gotThrough := (h.counted == Blocked || h.counted == BlockedDeep) && h.txn.state == Running
	h.lingers = h.lingers || gotThrough && g.undrained == drainTicks
	h.wasDeep = h.wasDeep || len(h.claims) > 0 && h.txn.state == BlockedDeep
	if len(h.claims) > 0 && !h.lingers {
		st = h.txn.state
	}
	if st == h.counted {
		return
	}
	h.count(-1)
	h.counted = st
	switch {
	case !h.permit.expected():
	case st == BlockedDeep && g.sharded:
		h.permit, g.conflict = forfeited, conflictTicks
	case st == Yielding || st == Stuck:
		h.permit = noPermit
		g.earn(1)
	case st == StuckDeep:
		h.permit = inConvoy
		g.limitPermits(2 * g.few)
		g.rest = min(2*g.rest+1, longestRest)
	}
	h.count(+1)
	if st == BlockedDeep && h.feedsJam() {
		s.noteHotKeys(h)
	}
	s.letInTo(h.table)
}

// uncount must come before h is freed.
func (s *Shard) uncount(h *holding) {
	g := h.gate
	h.count(-1)
	switch {
	case h.permit == forfeited && g.keptOut > 0:
		g.penalize()
	case h.permit.expected():
		g.earn(2)
	case h.permit == inConvoy:
		g.earn(1)
	}
	if g.permits >= g.few {
		g.rest = 0
	}
	if h.wasDeep && !h.wentRound {
		g.undrained = 0
	}
	s.letInTo(h.table)
}

func (h *holding) count(n int) {
	g := h.gate
	if h.counted != Long {
		g.holders[h.counted] += n
	}
	if h.counted.waits() {
		h.table.waitingHolders += n
	}
	if h.counted.Active() && h.permit.expected() {
		g.expected += n
	}
}

// letInTo must follow when the holders of tb have changed.
func (s *Shard) letInTo(tb *table) {
	s.letIn(tb.gate)
	if tb.hotspot != nil {
		s.letIn(&tb.hotspot.gate)
	}
}

// letIn wakes the first outside, if it may come in. They come one by one, since only those that are granted take a permit.
func (s *Shard) letIn(g *gate) {
	if g.jammed() {
		g.limitPermits(jammedPermits)
	}
	if c := g.outside.first(); c != nil && g.entering == nil && g.admits() {
		g.entering, g.shut = c, 0
		s.wake(c)
	}
}

// entered must follow when c has been looked at or withdrawn.
func (s *Shard) entered(g *gate, c *call) {
	if g.entering == c {
		g.entering = nil
		s.letIn(g)
	}
}

// A side is where a call waits, as its gate sees it.
type side uint8

const (
	uncounted side = iota // it is stuck, or is passive
	inside
	outside
)

func (c *call) setSide(to side) {
	c.countOutside(-1)
	c.side = to
	c.countOutside(+1)
}

func (c *call) countOutside(n int) {
	if c.side != outside {
		return
	}
	g, tb, s := c.holding.gate, c.holding.table, c.holding.txn.shard
	if g.keptOut == 0 && s.config.Now != nil {
		g.closedAt, g.closedFor = s.config.Now(), tb.id
	}
	tb.keptOut, s.keptOut = tb.keptOut+n, s.keptOut+n
	g.keptOut += n
	if g.keptOut > 0 {
		s.closed.add(g, &g.slot)
	} else {
		s.closed.remove(&g.slot)
		g.closedTicks = 0
	}
}

// noteParked must follow when c has been parked inside. A wait for a range is no conflict to the gate, and costs it no permits.
// Otherwise the calls that run into a settlement would slow those that want only keys outside its range (rule 10).
func (c *call) noteParked(forRange bool) {
	g := c.holding.gate
	if !forRange {
		g.conflict = conflictTicks
	}
	switch {
	case c.stuck():
		c.setSide(uncounted)
	case forRange:
		c.setSide(inside)
	case c.side != inside:
		c.setSide(inside)
		g.limitPermits(max(g.permits*3/4, 2*g.few))
	}
}

// setAside leaves a newcomer's call with no claims, and no need.
func (s *Shard) setAside(c *call, a *ask, p *plan) {
	s.dropClaims(c)
	s.keep(c, a)
	c.needCost = cost(p.need)
	c.need, c.cover, c.behind, c.cause.age, c.gap = nil, nil, nil, 0, false
	c.joint, c.former, c.question = nil, nil, unasked
	c.shrunk, c.sightings = c.shrunk+1, nil
}

// keepOut makes c wait outside its table.
func (s *Shard) keepOut(c *call, a *ask, p *plan) {
	s.setAside(c, a, p)
	s.resize(c, c.size(), c.cost()+2*c.needCost) // what it will take inside, where it cannot be refused
	c.stale = true
	c.setSide(outside)
	c.holding.gate.outside.join(c)
	if c.isPart() && s.config.Queuing != nil {
		s.config.Queuing(c.holding.txn, c.id)
	}
	s.letIn(c.holding.gate) // it may have been closed only for the sake of calls that are on their way in
}

// goesBackOut reports whether c, which has just found o, must pass the gate again. Newcomers pile up behind
// something long without taking permits, and all of them together would jam the table when it has gone.
func (c *call) goesBackOut(o obstacle) bool {
	h, g := c.holding, c.holding.gate
	if h.txn.holder || c.overdue() || c.outOfPatience() {
		return false
	}
	freed := c.stuck() && o.cause().age == 0
	itsTurn := o.claim == nil && c.side == inside
	return freed && g.closed() || itsTurn && g.sharded && h.permit != exempt && !g.admits()
}

// countPassOutside lets in the oldest newcomer once it has been passed often enough.
// Holders, and calls that cannot wait, are never kept out, and could keep this one jammed for good.
func (s *Shard) countPassOutside(g *gate) {
	if c := g.outside.first(); c != nil {
		c.passedOutside++
		if c.passedOutside >= s.config.Bounds.passes() {
			c.passedOutside = 0
			s.wake(c)
		}
	}
}

// countTakenFromOutside counts the grant of need to c against the oldest newcomer outside, if it takes something that this one asks for.
// A call reserves nothing there. So one that is sent out whenever its key is free, and finds it taken when it is let in, would never be overdue.
func (s *Shard) countTakenFromOutside(c *call, need []piece) {
	w := c.holding.gate.outside.first()
	if w == nil || w.holding.table != c.holding.table || w.age > c.age || w.overdue() || !slices.ContainsFunc(need, w.conflictsWith) {
		return
	}
	w.passed++
	if w.overdue() {
		s.wake(w)
	}
}

// conflictsWith reports whether a asks for something that p would stop. Its transaction must hold nothing.
func (a *ask) conflictsWith(p piece) bool {
	overlaps := func(r keyspace.Range) bool { _, found := p.clip(r); return found }
	switch {
	case !a.mode.Conflicts(p.mode):
		return false
	case a.isRange:
		return overlaps(a.span)
	case p.kind != exactKeys:
		from, to := within(a.keys, p.span)
		return from < to || slices.ContainsFunc(a.folded, p.span.Overlaps)
	}
	return slices.ContainsFunc(p.keys, func(k keyspace.Key) bool {
		_, found := slices.BinarySearchFunc(a.keys, k, keyspace.Key.Compare)
		return found || covering(a.folded, only(k)) >= 0
	})
}

// tick gives permits to a gate that may get none otherwise.
func (g *gate) tick() {
	g.closedTicks, g.rested, g.conflict = g.closedTicks+1, g.rested+1, max(g.conflict-1, 0)
	g.shut++
	if g.holders[BlockedDeep] > 0 {
		g.undrained = min(g.undrained+1, drainTicks)
	}
	convoy := g.holders[StuckDeep] >= g.few
	if g.holders[BlockedDeep] == 0 && !convoy {
		// Nothing points to a jam, and any number of transactions may be open. Those that have met a conflict vouch for that.
		// Those that run may only have been slow to meet theirs, so they count for little, and for nothing where others have.
		g.earn(g.holders[Blocked])
		if g.conflict == 0 {
			g.permits += 2 + g.holders[Running]/8 // they are taken at once, so they may be more than can be saved up
		}
	}
	// One is let in on trial. In a convoy each trial that fails makes it worse, so they grow rare.
	if g.permits <= 0 && g.expected == 0 && (g.rested > g.rest || !convoy) {
		g.earn(1)
		g.rested = 0
	}
}

// Admit is the clock of the gates. The owner calls it every 10 ms while KeptOut is not 0. Work must follow.
func (s *Shard) Admit() {
	for range min(len(s.closed), DefaultSlice) {
		s.nextClosed = (s.nextClosed + 1) % len(s.closed)
		g := s.closed[s.nextClosed].value
		g.tick()
		s.letIn(g)
		if c := g.outside.first(); c != nil && g.shut > longestRest {
			g.shut = 0
			s.wake(c)
		}
	}
	s.letBystandersIn()
}

// KeptOut returns how many calls wait outside a table, and at how many gates.
func (s *Shard) KeptOut() (calls, gates int) { return s.keptOut, len(s.closed) }
