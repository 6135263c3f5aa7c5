package locktable

import (
	"cmp"

	"rowlock/internal/clock"
	"rowlock/internal/core/keyspace"
)

// Two-phase locking thrashes. Past some number of transactions most holders are themselves waiting, and each newcomer
// takes keys that the others need in order to finish. Such a knot comes apart only by deadlocks, at a few dozen a second,
// so it must not be allowed to form. A gate keeps newcomers outside, in order, where they hold and reserve nothing:
//
//  1. While the table is jammed, which is when more than one in 16 of its active holders, and at least a few, wait for
//     a holder that is waiting too. Those who only queue for a hot key do not count: that queue moves as fast as it can.
//  2. While the gate has no credit. That a holder is blocked is known only a round trip or two after its grant, and a burst
//     would be in by then. So each newcomer that is granted takes one credit, and brings back two when it finishes.
//     A gate can save up mostCredit, but only a few while the table is contended, and two while it is jammed.
//
// Neither idle holders nor waits for something long make a jam, or a settlement would shut the table to bystanders.
// A holder that becomes stuck returns its credit: at once, or if it is StuckDeep when it leaves. So a convoy closes the gate
// only once it has spread so far that over half of those let in join it.
//
// A gate that nobody leaves is opened by the owner's clock: see tick.

// Sharded tables share a gate in each shard, since each has too few holders there to judge. Even so, 64 gates that
// each let in two or three at a time can keep a small table in a knot. So these gates can go lower:
//
//  3. While calls wait outside, a holder that has been in a deep wait takes more credit away when it finishes. The gate can
//     fall into debt, which its clock pays off. And a newcomer that has had to wait inside must pass it again.
//  4. A sharded table in which nobody waits, in this shard, is no part of the jam. Its newcomers walk past the gate.

// A gate admits newcomers to one whole table, or to all the sharded tables in a shard.
type gate struct {
	holders  [Long]int // by state
	queued   int       // calls that wait inside, and not for something long
	spent    int       // of mostCredit
	expected int       // active holders that will bring credit back

	outside  line
	keptOut  int   // the calls in that line, and those let in that have yet to be looked at
	entering *call // one of the latter
	slot     slot  // in Shard.closed

	// For operators: when it last began to keep calls out, and the table of the first.
	closedAt  clock.Time
	closedFor keyspace.Table

	conflict     int // for so many more ticks, it remembers that a call had to wait inside
	rest, rested int // ticks between two trials, and since the last

	ticks, pause int
	sharded      bool
	few          int // the least that counts as evidence
	mostCredit   int
}

const (
	// It is the square of a quarter, the share of blocked holders past which the rate falls.
	jamShare = 16
	// A burst of this many does not jam a table for long, and calm traffic has none as large, even after a hiccup.
	mostCredit = 256
	// One at a time would never fill a table again.
	trialCredit = 2
	// The credit holds steady when one holder in five has been in a deep wait. A debt lasts for so many ticks at most.
	deepPenalty, mostDebt = 3, 16
	// In ticks. A conflict is remembered for as long as a holder counts as running, and trials come at least every 5 s.
	conflictTicks, longestRest = 10, 500
)

func (b Bounds) newGate(sharded bool) gate {
	few, most := 8, mostCredit
	if sharded {
		if Trial != "" {
			most = 8
		}
		if few = 4; perTable {
			few = 2
		} // a sharded table has a gate in every shard, so each must make do with less
	}
	return gate{sharded: sharded, few: cmp.Or(b.Few, few), mostCredit: cmp.Or(b.Credit, most)}
}

func (g *gate) jammed() bool {
	deep := g.holders[BlockedDeep]
	least := g.few
	if g.sharded && !perTable {
		least = (least + 1) / 2 // each such holder counts at the gates of all its shards
	}
	return !noJam && deep >= least && jamShare*deep > g.holders[Running]+g.holders[Blocked]+deep
}

func (g *gate) credit() int { return g.mostCredit - g.spent }

func (g *gate) earn(n int) {
	g.spent = min(max(g.spent-n, min(g.spent, 0)), max(g.spent, g.mostCredit))
}

func (g *gate) penalize() {
	g.limitCredit(g.few)
	g.spent = min(g.spent+deepPenalty, g.mostCredit+mostDebt)
}

func (g *gate) limitCredit(most int) { g.spent = max(g.spent, g.mostCredit-most) }

func (g *gate) admits() bool { return g.credit() > 0 && !g.jammed() }

// closed reports whether a newcomer must stay outside: it may not pass those who already are.
func (g *gate) closed() bool { return g.keptOut > 0 || !g.admits() }

// keepsOut reports whether a newcomer that has just come must wait outside.
func (h *holding) keepsOut() bool {
	tb := h.table
	h.pastGate = tb.gate.closed() && tb.gate.sharded && tb.waiters == 0 && tb.waitingHolders == 0 &&
		!perTable && (!afterTick || tb.gate.ticks > 0) && (!ownCredit || tb.spare > 0)
	return tb.gate.closed() && !h.pastGate
}

// admitted must come before the first grant to a newcomer.
func (h *holding) admitted() {
	if !h.pastGate {
		h.owesCredit = true
		h.table.gate.earn(-1)
	} else {
		h.table.spare--
	}
}

// recount must follow a grant to h, a rollback, and a change of its transaction's state.
func (s *Shard) recount(h *holding) {
	st := Long
	if len(h.claims) > 0 {
		st = h.txn.state
	}
	if st == h.counted {
		return
	}
	g := h.table.gate
	h.count(-1)
	h.counted = st
	switch {
	case !h.owesCredit:
	case st == BlockedDeep && (g.sharded || oneRule) && !noPenalty:
		h.wasDeep, g.conflict = true, conflictTicks
	case st == Yielding || st == Stuck:
		h.owesCredit = false
		g.earn(1)
	case st == StuckDeep:
		h.owesCredit, h.keepsCredit = false, true
		g.limitCredit(2 * g.few)
		g.rest = min(2*g.rest+1, longestRest)
	}
	h.count(+1)
	s.letIn(g)
}

// uncount must come before h is freed.
func (s *Shard) uncount(h *holding) {
	g := h.table.gate
	h.count(-1)
	switch {
	case h.pastGate:
		h.table.spare += 2
	case perTable && h.owesCredit && h.wasDeep && g.keptOut > 0:
		if g.spent = min(g.spent+1, g.mostCredit); g.credit() == 0 && g.expected == 0 {
			g.pause, g.rested = min(2*g.pause+1, 64), 0
		}
	case h.owesCredit && g.pause > 0:
		g.pause -= (g.pause + 3) / 4
		if g.rested = 0; g.keptOut == 0 || g.pause == 0 {
			g.pause = 0
			g.earn(1)
		}
	case h.owesCredit && h.wasDeep && g.keptOut > 0:
		g.penalize()
	case h.owesCredit:
		g.earn(2)
	case h.keepsCredit:
		g.earn(1)
	}
	if g.credit() >= g.few {
		g.rest = 0
	}
	s.letIn(g)
}

func (h *holding) count(n int) {
	g := h.table.gate
	if h.counted != Long {
		g.holders[h.counted] += n
	}
	if h.counted.waits() {
		h.table.waitingHolders += n
	}
	if h.counted.Active() && h.owesCredit {
		g.expected += n
	}
}

// letIn wakes the first outside, if it may come in. They come one by one, since only those that are granted take credit.
func (s *Shard) letIn(g *gate) {
	if g.jammed() {
		g.limitCredit(trialCredit)
	}
	if c := g.outside.first(); c != nil && g.entering == nil && g.admits() {
		g.entering = c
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

// A side is where a waiting call is counted.
type side uint8

const (
	uncounted side = iota // it is stuck, or stands aside
	inside
	outside
)

func (c *call) setSide(to side) {
	c.countSide(-1)
	c.side = to
	c.countSide(+1)
}

func (c *call) countSide(n int) {
	tb, s := c.holding.table, c.holding.txn.shard
	switch g := tb.gate; c.side {
	case inside:
		if g.queued += n; g.queued >= g.few {
			g.limitCredit(2 * g.few)
		}
	case outside:
		if g.keptOut == 0 && s.config.Now != nil {
			g.closedAt, g.closedFor = s.config.Now(), tb.id
		}
		tb.keptOut, s.keptOut = tb.keptOut+n, s.keptOut+n
		if g.keptOut += n; g.keptOut > 0 {
			s.closed.add(g, &g.slot)
		} else {
			s.closed.remove(&g.slot)
			g.ticks = 0
		}
	}
}

// noteParked must follow when c has been parked inside.
func (c *call) noteParked() {
	if c.holding.table.gate.conflict = conflictTicks; c.stuck() {
		c.setSide(uncounted)
	} else {
		c.setSide(inside)
	}
}

// keepOut makes c wait outside its table.
func (s *Shard) keepOut(c *call, a *ask, p *plan) {
	s.dropClaims(c)
	s.keep(c, a)
	s.resize(c, c.size(), c.cost()+2*cost(p.need)) // what it will take inside, where it cannot be refused
	c.need, c.cover, c.behind, c.cause.age, c.gap, c.stale = nil, nil, nil, 0, false, true
	c.shrunk++
	c.setSide(outside)
	c.holding.table.gate.outside.join(c)
	if c.part != 0 && s.config.Queuing != nil {
		s.config.Queuing(c.holding.txn, c.id)
	}
	s.letIn(c.holding.table.gate) // it may have been closed only for the sake of calls that are on their way in
}

// goesBackOut reports whether c, which has just found o, must pass the gate again. Newcomers pile up behind
// something long without taking credit, and all of them together would jam the table when it has gone.
func (c *call) goesBackOut(o obstacle) bool {
	h, g := c.holding, c.holding.table.gate
	if h.txn.holder || c.overdue() || c.outOfPatience() {
		return false
	}
	freed := c.stuck() && o.cause().age == 0
	itsTurn := o.claim == nil && c.side == inside
	return freed && g.closed() || itsTurn && (g.sharded || oneRule) && !noReturn && !h.pastGate && !g.admits()
}

// countPassOutside lets in the oldest newcomer once it has been passed often enough.
// Holders, and calls that cannot wait, are never kept out, and could keep this one jammed for good.
func (s *Shard) countPassOutside(g *gate) {
	if c := g.outside.first(); c != nil {
		if c.passedOutside++; c.passedOutside >= s.config.Bounds.passes() {
			c.passedOutside = 0
			s.wake(c)
		}
	}
}

// tick gives credit to a gate that may get none otherwise.
func (g *gate) tick() {
	g.conflict, g.rested = max(g.conflict-1, 0), g.rested+1
	inConvoy := g.holders[StuckDeep] >= g.few
	if g.holders[BlockedDeep] == 0 && !inConvoy && g.pause == 0 {
		// Nothing points to a jam, and any number of transactions may be open. Those that have met a conflict vouch for that.
		// Those that run may only have been slow to meet theirs, so they count for little, and for nothing where others have.
		if g.earn(g.holders[Blocked]); g.conflict == 0 {
			g.spent -= trialCredit + g.holders[Running]/8 // it is spent at once, so it may be more than can be saved up
		}
	}
	if g.credit() <= 0 && g.expected == 0 && g.rested >= g.pause && (g.rested > g.rest || !inConvoy) {
		g.earn(g.trial()) // in a convoy each trial that fails makes it worse, so they grow rare
		g.rested = 0
	}
}

func (g *gate) trial() int {
	if g.sharded {
		return 1
	}
	return trialCredit
}

// Admit is the clock of the gates. The owner calls it every 10 ms while KeptOut is not 0. Work must follow.
func (s *Shard) Admit() {
	const mostGates = 256
	for range min(len(s.closed), mostGates) {
		s.nextClosed = (s.nextClosed + 1) % len(s.closed)
		g := s.closed[s.nextClosed].value
		g.tick()
		if g.ticks++; g.sharded && afterTick {
			var lone []*call
			for at, n := g.outside.last(), 0; at.call != nil && n < 256; at, n = at.prev, n+1 {
				if h := at.call.holding; h.table.waiters == 1 && h.table.waitingHolders == 0 {
					lone = append(lone, at.call)
				}
			}
			for _, c := range lone {
				c.holding.pastGate = true
				s.wake(c)
			}
		}
		s.letIn(g)
	}
}

// KeptOut returns how many calls wait outside a table, and at how many gates.
func (s *Shard) KeptOut() (calls, gates int) { return s.keptOut, len(s.closed) }
