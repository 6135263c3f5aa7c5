package locktable

import (
	"time"

	"rowlock/internal/clock"
	"rowlock/internal/core/heap"
	"rowlock/internal/core/held"
	"rowlock/internal/core/keyspace"
	"rowlock/internal/net/wire"
)

// A cause is the long holder that a call waits for, directly or through the calls that it is parked behind. The zero cause is none.
// It can outlive that holder until the call's next look.
type cause struct {
	branch *Branch
	serial uint64
	moving bool // it has only stood in moving queues for that long. That is what a jam looks like, so gates must go on counting it
}

func (c cause) long() bool { return c.branch != nil }

func (c cause) standsStill() bool { return c.long() && !c.moving }

// slow reports whether all locks of b are long, however young. A wait in this shard does not make it so: it may be about to yield.
func (b *Branch) slow() bool {
	return b.coarsened || b.said == wire.Progress_STUCK || b.said == wire.Progress_STUCK_DEEP
}

// yields reports whether b will give l up as soon as it hears that someone waits.
func (b *Branch) yields(l *held.Lock) bool {
	return b.said == wire.Progress_YIELDING && (l.Call != b.stuckCall || l.Form == held.Coarsened)
}

// judge says whether a lock in the way of w is long, or else when it will be. A holder that yields is told, and gets time to do so.
// Otherwise all who wait for it would be stuck at once, and yield too.
func (s *Shard) judge(w *Wait, in *held.Claim, l *held.Lock) (cause, clock.Time) {
	b, since := BranchOf(l.Holding), l.Since
	if s.stopDiverting(b); b.yields(l) {
		if b.wantedAt == 0 && w.Manner == wire.Manner_WAIT {
			s.tellWanted(w, in, l)
		}
		if since = max(since, b.wantedAt); b.wantedAt == 0 {
			since = s.now
		}
	}
	if turning := since.Add(wire.LongAfter); turning > s.now && !b.slow() {
		return cause{}, turning
	}
	moving := b.activity.moves() && (b.activity != running || s.now < b.timerEnds) // while nobody waited, it was not retired
	return cause{b, b.serial, moving}, 0
}

func (s *Shard) tellWanted(w *Wait, in *held.Claim, l *held.Lock) {
	b := BranchOf(l.Holding)
	b.wantedAt = s.now
	s.config.Wanted(b, w.BlockByLock(in, l))
}

// remindWanted tells a holder that yields of a call that waits for it already, wherever that is parked.
func (s *Shard) remindWanted(b *Branch) {
	if b.said != wire.Progress_YIELDING || b.wantedAt != 0 {
		return
	}
	s.holderAsked = s.now
	b.meetWaiters(anyTable, func(l *held.Lock, e *entry) step {
		if b.yields(l) {
			s.tellWanted(e.wait, e.claim, l)
		}
		return stop
	}, func() bool { return b.wantedAt != 0 })
}

// noteSlowness wakes the calls for which it matters that b has turned slow, or has ceased to be. Those are also the ones
// that want a lock of b and are parked elsewhere, perhaps on a call that queues behind them.
func (s *Shard) noteSlowness(b *Branch) {
	for _, h := range b.Held.Holdings() {
		holdingOf(h).eachLine(s.wakeAll)
	}
	if b.coarsened || !b.slow() {
		return
	}
	seen := 0
	b.meetWaiters(anyTable, func(_ *held.Lock, e *entry) step {
		if w := e.wait; !w.cause.long() && (w.place == onHolder || w.place == leader || w.place == follower && w.Holder()) {
			s.wake(w)
		}
		if seen++; seen == fewKeys {
			return stop
		}
		return next
	}, func() bool { return seen == fewKeys })
}

// meetWaiters visits what others want of each lock of b, until it has had enough. It sees all that a transaction which may yield can hold.
func (b *Branch) meetWaiters(counts func(keyspace.Table) bool, visit func(*held.Lock, *entry) step, enough func() bool) {
	left := 2 * keyspace.ManyKeys
	p, l := new(probe), new(held.Lock) // one of each, since they escape
	visitAt := func(e *entry, _ keyspace.Range) step { return visit(l, e) }
	for _, locks := range b.Held.Holdings() {
		if tb := holdingOf(locks).table; tb.waiting > 0 && left > 0 && !enough() && counts(locks.Table.ID) {
			locks.Locks(func(next held.Lock) bool {
				q := search{roles: wanted, except: b}
				if *l = next; tb.index.meet(p.lock(l), &q, visitAt) {
					tb.otherKeys.meet(p.lock(l), &q, visitAt)
				}
				left--
				return left > 0 && !enough()
			})
		}
	}
}

// timers is a heap of the waits that have a lock in their way which is not long yet. Those that only stand behind them have none.
type timers = heap.Heap[*Wait, byTimer]

type byTimer struct{}

func (byTimer) Less(w, v *Wait) bool     { return w.timerEnds < v.timerEnds }
func (byTimer) Moved(w *Wait, place int) { w.timer = place }

// nextLook returns when w, which has just been parked on o, is to be looked at though nothing has woken it, or 0.
func (s *Shard) nextLook(w *Wait, o *obstacle) clock.Time {
	if o.turning == 0 && w.keepsGaps() {
		return w.nextPlan()
	}
	return o.turning
}

// nextPlan returns when a replacement that keeps gaps is planned again. It leaves open those that others hold, so any release in the table can change it.
// One of millions of keys is planned less often, or the shard would do little else.
func (w *Wait) nextPlan() clock.Time {
	const keysPerPause = 1 << 19
	return w.plannedAt.Add(wire.LongAfter * time.Duration(1+w.Holding.Entries()/keysPerPause))
}

// setTimer has w looked at again at the given time, or with 0 not at all. A companion leaves that to its leader.
func (s *Shard) setTimer(w *Wait, ends clock.Time) {
	if w.timer > 0 {
		s.timers.Remove(w.timer)
	}
	if w.timerEnds = ends; ends != 0 && w.place != companion {
		s.timers.Push(w)
	}
}

func (s *Shard) wakeTimedOut(most int) {
	for ; most > 0 && len(s.timers) > 0 && s.timers[0].timerEnds <= s.now; most-- {
		s.wake(s.timers.Pop())
	}
}
