package locktable

import (
	"math"
	"time"

	"rowlock/internal/clock"
	"rowlock/internal/core/held"
	"rowlock/internal/core/keyspace"
	"rowlock/internal/net/wire"
)

// A grant may be thin (see held.Thin) if the waits have no interest in it: it passes nobody, and makes no edge.
// Its gate counts it as any holder: as running until its lock is long, and then as idle. Nothing else about it can change until it is met.

// thinFor ends before any lease can, since only a Branch is reaped. It is no shorter, because a stall makes all grants old together.
// To inflate them would slow the owner just when it has a pile to work off.
const thinFor = wire.MinLease - wire.LongAfter

// LockThin grants a call for keys thinly. Or it returns nil, and the call is one for Lock.
func (s *Shard) LockThin(id keyspace.Table, a *held.ThinAsk, isNewcomer bool, now clock.Time) (t *held.Thin) {
	s.now = now
	entered, isNew := s.store.Enter(id)
	if entered == nil {
		return nil
	}
	tb := s.tableOf(entered, isNew)
	at := seat{table: tb, gate: tb.gate, counted: running}
	if !tb.isHot(a.Keys) && tb.gate.keptOut == 0 && !(isNewcomer && at.isShutOut()) && !s.concernsWaits(tb, a) {
		t = s.store.GrantThin(entered, a)
	}
	if t == nil {
		s.store.Leave(entered)
		return nil
	}
	if t.Opens() {
		if isNewcomer {
			at.takePermit()
		}
		at.count(+1)
		tb.holdings++
	}
	if t.Since, t.Mark = now, uint8(at.permit); a.First == nil {
		s.ageThinBy(now, wire.LongAfter)
	}
	return t
}

func (s *Shard) concernsWaits(tb *table, a *held.ThinAsk) bool {
	const reserved = reservedKeys | reservedRange
	passesAWait := tb.waiting > 0 && tb.index.has(reserved) && tb.index.any(&held.Claim{Mode: a.Mode, Keys: a.Keys}, &search{roles: reserved})
	return passesAWait || s.config.Observer.Follows(tb.id, a.Mode, a.Keys)
}

// seatOf is for a thin grant that opens its table.
func seatOf(t *held.Thin) seat {
	tb := t.Table.Data.(*table)
	return seat{table: tb, gate: tb.gate, counted: activityOf(t), permit: permit(t.Mark)}
}

func activityOf(t *held.Thin) activity {
	if t.IsOld() {
		return idle
	}
	return running
}

// ReleaseThin is Release for a transaction whose first thin grant is given.
func (s *Shard) ReleaseThin(first *held.Thin, now clock.Time) {
	s.now = now
	for t := first; t != nil; t = t.Next {
		if t.Opens() {
			at := seatOf(t)
			at.table.holdings--
			if s.uncount(&at); at.table.hotspot != nil {
				s.reviewHotspot(at.table, false)
			}
		}
	}
	s.store.ReleaseThin(first)
}

// UndoThin is ReleaseThin for a transaction that has one grant, and has not finished. So it brings back only the permit that it took.
func (s *Shard) UndoThin(only *held.Thin, now clock.Time) {
	if at := seatOf(only); at.permit == taken {
		at.returnPermit()
		only.Mark = uint8(at.permit)
	}
	s.ReleaseThin(only, now)
}

// inflated is held.Config.Inflated. It can come in the middle of any look at a wait, so it wakes nothing and changes no gate.
func (s *Shard) inflated(locks *held.Branch, first *held.Thin) {
	b := s.attach(locks)
	for t := first; t != nil; t = t.Next {
		if t.Opens() {
			b.attach(locks.Holding(t.Table.ID), seatOf(t))
		}
	}
	b.holdsSince, b.timerEnds = first.Since, first.Since.Add(wire.LongAfter)
	if b.activity = activityOf(first); b.activity == running {
		// The search for its place is bounded. Out of order, it only counts as running for a little longer.
		s.active.PushPast(&b.timer, b, sliceSteps, func(o *Branch) bool { return o.timerEnds > b.timerEnds })
	}
	s.config.Inflated(b, first)
}

// ageThinBy has inflateOld run about when a grant of that time, if there is one, has that age.
func (s *Shard) ageThinBy(granted clock.Time, age time.Duration) {
	if granted == 0 {
		return
	}
	at := granted.Add(age)
	if at > s.now {
		at = max(at, s.now.Add(wire.Tick))
	}
	s.inflateAt = clock.Earliest(s.inflateAt, lastTick(at))
}

// lastTick rounds down, so that all of a node's shards share their wake-ups.
func lastTick(t clock.Time) clock.Time { return t - t%clock.Time(wire.Tick) }

func (s *Shard) inflateOld() {
	if s.inflateAt == 0 || s.now < s.inflateAt {
		return
	}
	s.inflateAt = 0
	s.ageThinBy(s.store.InflateOlder(s.now.Add(1-thinFor)), thinFor)
	s.ageThinBy(s.store.AgeThin(s.now.Add(1-wire.LongAfter), s.retireThin), wire.LongAfter)
}

// retireThin is what retireHolders does for a Branch.
func (s *Shard) retireThin(t *held.Thin) {
	if t.Opens() {
		at := seatOf(t)
		at.count(-1)
		s.letInTo(at.table)
	}
}

// ShowThin yields a copy of what inflation would make of each transaction with thin grants. It is for checkers, which must not inflate.
func (s *Shard) ShowThin(yield func(*Branch)) {
	var copies *Shard
	for first := range s.store.EachThin {
		if copies == nil {
			copies = NewShard(Config{Held: held.Config{Memory: held.NewMemory(math.MaxInt64), Limits: s.config.Held.Limits}})
		}
		b := copies.Begin()
		b.ID, b.Label, b.Priority, b.Born = first.ID, first.Label, first.Priority, first.Born
		for t := first; t != nil; t = t.Next {
			copies.Replay(b, new(s.store.Change(t)), t.Since)
		}
		yield(b)
	}
}
