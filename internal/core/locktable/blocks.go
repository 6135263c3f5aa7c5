package locktable

import (
	"slices"

	"rowlock/internal/clock"
	"rowlock/internal/core/deadlock"
	"rowlock/internal/core/held"
	"rowlock/internal/core/keyspace"
	"rowlock/internal/core/list"
)

// A Block is one reason why a call waits.
type Block struct {
	Waiter, Blocker *Branch // there is no Blocker if a gate keeps the call out
	Table           keyspace.Table
	Mode            keyspace.Mode  // the call's
	Keys            keyspace.Range // where the call meets the blocker
	Claim           keyspace.Range // the blocker's range there, or else the key
	Since           clock.Time     // when the blocker got that, unless it is Queued
	Gap             bool           // they meet in a coarsened range: the blocker's, held or awaited, or the one that the call needs
	Queued          bool           // the blocker holds nothing in its way, but has a call ahead of it, or stops one
}

// Wait returns b as clients and operators are shown it. That has no Holder if b has no Blocker.
func (b *Block) Wait() deadlock.Wait {
	wait := deadlock.Wait{Waiter: b.Waiter.ID, Label: b.Waiter.Label, Table: b.Table, Mode: b.Mode, Keys: b.Keys, Gap: b.Gap}
	if b.Blocker != nil {
		wait.Holder = b.Blocker.ID
	}
	return wait
}

// A Queuing is what a waiting call's client needs to know of it. The first six are as in wire.Reply.
type Queuing struct {
	Deep, Long, Moving, Aside, LongQueue, Early bool
	Outside                                     bool // a gate keeps it out
}

// Queuing describes w as of its last look.
func (w *Wait) Queuing() Queuing {
	if w.place == inTail {
		long := w.turn > 0 && w.queue.long && w.Holder()
		return Queuing{Deep: w.deep, Long: long, Moving: long, Aside: long, LongQueue: long}
	}
	aside := w.scope.extent != everywhere && w.place != outside && !w.hasHadEnoughRanges()
	return Queuing{Deep: w.deep, Long: w.cause.long(), Moving: w.cause.moving, Aside: aside, Early: w.parts == askedEarly, Outside: w.place == outside}
}

// BlockByLock describes a lock that is in the way of one claim of w.
func (w *Wait) BlockByLock(in *held.Claim, l *held.Lock) Block {
	return Block{
		Waiter: w.Branch, Blocker: BranchOf(l.Holding), Table: w.holding.table.id, Mode: in.Mode,
		Keys: meetingLock(in, l), Claim: l.Keys, Since: l.Since, Gap: l.Form == held.Coarsened || in.Form == held.Coarsened,
	}
}

func (w *Wait) blockAt(o *obstacle) Block {
	if o.entry == nil {
		return w.BlockByLock(o.in, &o.lock)
	}
	b := Block{Waiter: w.Branch, Blocker: o.ahead().Branch, Table: w.holding.table.id, Mode: o.in.Mode, Keys: o.at, Claim: o.at, Queued: true}
	if theirs := o.entry.claim; theirs.Form != held.Keys {
		b.Claim = theirs.Range
	}
	b.Gap = o.entry.claim.Form == held.Coarsened || o.in.Form == held.Coarsened
	return b
}

func (w *Wait) blockAtGate() Block {
	b := Block{Waiter: w.Branch, Table: w.holding.table.id}
	if len(w.ask.Claims) > 0 {
		c := &w.ask.Claims[0]
		b.Mode, b.Keys = c.Mode, only(bounds(c).Lo)
	}
	return b
}

// Blocks appends why w waits, for at most so many blockers. If the wait is long, the first is what makes it so.
func (w *Wait) Blocks(buf []Block, most int) []Block {
	if most <= 0 {
		return buf
	}
	if w.place == outside {
		return append(buf, w.blockAtGate())
	}
	start := len(buf)
	add := func(b Block) {
		if len(buf)-start < most && !slices.ContainsFunc(buf[start:], func(o Block) bool { return o.Blocker == b.Blocker }) {
			buf = append(buf, b)
		}
	}
	if b, long := w.blockByCause(); long {
		add(b)
	} else if b, queued := w.blockInTail(); queued {
		add(b)
	}
	if len(buf)-start == most {
		return buf
	}
	need, seen := w.Need(), 0
	w.Branch.shard.store.Conflicts(w.Holding, need, func(in *held.Claim, l held.Lock) bool {
		add(w.BlockByLock(in, &l))
		seen++
		return len(buf)-start < most && seen < most+keyspace.ManyKeys
	})
	if o := (obstacle{}); len(buf) == start && w.place != shadow && w.anyObstacle(need, &o) {
		add(w.blockAt(&o))
	}
	return buf
}

// blockByCause names the long holder that w is stuck behind, if that is still there. Through a queue they meet where w is stopped.
func (w *Wait) blockByCause() (b Block, long bool) {
	id := w.holding.table.id
	if !w.cause.long() || w.cause.branch.serial != w.cause.serial || w.cause.branch.Held.Holding(id) == nil {
		return b, false
	}
	b = Block{Waiter: w.Branch, Blocker: w.cause.branch, Table: id, Mode: w.mode, Keys: only(w.key), Claim: only(w.key), Queued: true}
	b.Gap = w.scope.coarse
	w.cause.branch.Held.Holding(id).InTheWay(w.Need(), func(in *held.Claim, l held.Lock) bool {
		b = w.BlockByLock(in, &l)
		return !b.Keys.Contains(w.key)
	})
	return b, true
}

// blockInTail names a holder of the key in whose tail w stands, or between two of those a call that wants it too.
func (w *Wait) blockInTail() (b Block, found bool) {
	if w.place != inTail {
		return b, false
	}
	s := w.Branch.shard
	key := s.probe.key(w.key, w.mode)
	if in, l := s.store.FirstConflict(w.Holding, key); in != nil {
		return w.BlockByLock(in, &l), true
	}
	w.holding.table.index.meet(&key[0], &search{roles: wanted, except: w.Branch}, func(e *entry, at keyspace.Range) step {
		b, found = w.blockAt(&obstacle{in: &key[0], at: at, entry: e}), true
		return stop
	})
	return b, found
}

// Blocking returns a call that waits for a lock of b, if it can find one in a short time. It always does for a call that is parked on b.
func (b *Branch) Blocking() (block Block, found bool) { return b.BlockingIn(anyTable) }

func anyTable(keyspace.Table) bool { return true }

// BlockingIn is Blocking for only some tables.
func (b *Branch) BlockingIn(counts func(keyspace.Table) bool) (block Block, found bool) {
	for _, locks := range b.Held.Holdings() {
		holdingOf(locks).eachLine(func(q *list.Ring[Wait]) {
			if w := q.First(); w != nil && !found && counts(locks.Table.ID) {
				if in, l := locks.FirstInTheWay(w.Need()); in != nil {
					block, found = w.BlockByLock(in, &l), true
				}
			}
		})
	}
	if !found {
		b.shard.holderAsked = b.shard.now
	}
	b.meetWaiters(counts, func(l *held.Lock, e *entry) step {
		block, found = e.wait.BlockByLock(e.claim, l), true
		return stop
	}, func() bool { return found })
	return block, found
}
