package locktable

import (
	"rowlock/internal/clock"
	"rowlock/internal/core/keyspace"
	"rowlock/internal/core/list"
	"rowlock/internal/net/wire"
)

// Queues and gates need to know how soon each holder will let go. No shard can see that alone. So the owner where a call waits
// tells its client (QUEUED), and the client tells the other shards where the transaction holds locks (PROGRESS).

// An activity is what a holder is doing, as gates count it.
type activity uint8

// A wait is deep if the holder that it waits for is waiting too.
const (
	running activity = iota
	blocked          // in a queue that is moving
	blockedDeep
	stuck // behind something long, whether it may yield or not
	stuckDeep
	idle // it holds nothing, or is long
)

func (a activity) moves() bool { return a < stuck }

func (a activity) waits() bool { return a != running && a != idle }

// progress is what a shard knows about how a transaction is getting on.
type progress struct {
	said      wire.Progress
	stuckCall uint64     // the call that waits, by its client's word
	wantedAt  clock.Time // when Config.Wanted was told, since that word
	coarsened bool
	wasStuck  bool // so it is part of a pile

	holdsSince clock.Time
	timer      list.Link[Branch] // in Shard.active, unless it has run for too long or is stuck
	timerEnds  clock.Time
	activity   activity
	// It has got through a wait after holding locks for as long as a cycle may last. So it is a long transaction that only goes on
	// to its next statement, and gates do not wait for it to finish.
	lingers bool
}

// SetProgress takes a client's word for its transaction, which is no newcomer from now on. call is the one that waits elsewhere.
func (s *Shard) SetProgress(b *Branch, p wire.Progress, call uint64, now clock.Time) {
	if p < wire.Progress_RUNNING || p > wire.Progress_STUCK_DEEP {
		p = wire.Progress_RUNNING
	}
	wasSlow := b.slow()
	s.now, b.said, b.stuckCall, b.wantedAt = now, p, call, 0
	s.noteOtherCall(b, call)
	if b.holdsSince == 0 {
		return
	}
	s.restartTimer(b)
	s.noteActivity(b)
	if b.slow() != wasSlow {
		s.noteSlowness(b)
	}
	s.remindWanted(b)
}

// Progress returns what its client last said, or what its waits in this shard show.
func (b *Branch) Progress() wire.Progress {
	if b.said == wire.Progress_YIELDING {
		return b.said
	}
	return [...]wire.Progress{
		running: wire.Progress_RUNNING, blocked: wire.Progress_BLOCKED, blockedDeep: wire.Progress_BLOCKED_DEEP,
		stuck: wire.Progress_STUCK, stuckDeep: wire.Progress_STUCK_DEEP,
	}[b.waiting()]
}

// waiting returns the worst of what its client has said and what its waits here show.
func (b *Branch) waiting() activity {
	if b.said == wire.Progress_YIELDING {
		return stuck
	}
	said := [...]activity{
		wire.Progress_BLOCKED: blocked, wire.Progress_BLOCKED_DEEP: blockedDeep, wire.Progress_STUCK: stuck, wire.Progress_STUCK_DEEP: stuckDeep,
	}[b.said]
	for a := stuckDeep; a > said; a-- {
		if b.shown[a] > 0 {
			return a
		}
	}
	return said
}

// show notes what w shows of its transaction. Running is nothing.
func (s *Shard) show(w *Wait, a activity) {
	if b := w.Branch; a != w.shows {
		b.shown[w.shows]--
		b.shown[a]++
		if w.shows = a; b.holdsSince != 0 {
			s.restartTimer(b)
			s.noteActivity(b)
		}
	}
}

// noteLocks must follow when h has gained or lost locks.
func (s *Shard) noteLocks(h *holding) {
	b := h.branch
	switch {
	case h.held.Entries() == 0 && b.Held.Weight() == 0:
		b.timer.Leave()
		b.progress = progress{} // its client will say no more of it here
	case b.holdsSince == 0:
		b.holdsSince = s.now
		s.retireHolders(2)
		s.restartTimer(b)
	}
	if !b.coarsened && h.held.Coarsened() {
		b.coarsened = true
		s.noteSlowness(b)
	}
	s.noteActivity(b)
	s.recount(h)
}

func (s *Shard) restartTimer(b *Branch) {
	b.timerEnds = s.now.Add(wire.LongAfter)
	s.active.Push(&b.timer, b)
}

// moves reports whether b is on its way to its end. One that stands in a queue is believed for as long as its client is heard from:
// a paused client cannot say that the call has been granted.
func (s *Shard) moves(b *Branch) bool {
	a := b.waiting()
	if !a.moves() || b.coarsened || b.Held.Weight() >= keyspace.ManyKeys {
		return false
	}
	return s.now < b.timerEnds || a != running && !s.config.Silent(b)
}

// retireHolders sees to those that may have ceased to move. While nobody waits it is left to the next grant, so a calm shard needs no timer.
func (s *Shard) retireHolders(most int) {
	for b := s.active.First(); b != nil && b.timerEnds <= s.now && most > 0; b, most = s.active.First(), most-1 {
		b.timer.Leave()
		s.noteActivity(b)
		if a := b.waiting(); a == blocked || a == blockedDeep {
			s.restartTimer(b)
		}
		if b.activity == blocked {
			s.returnPermits(b)
		}
	}
}

func (s *Shard) noteActivity(b *Branch) {
	was, a := b.activity, b.waiting()
	if b.coarsened || a.moves() && !s.moves(b) {
		a = idle
	}
	if a == was {
		return
	}
	b.activity, b.wasStuck = a, b.wasStuck || a == stuck || a == stuckDeep
	b.lingers = b.lingers || was.waits() && a == running && s.now.Sub(b.holdsSince) >= wire.CycleBound
	for _, locks := range b.Held.Holdings() {
		h := holdingOf(locks)
		if s.recount(h); a.moves() != was.moves() {
			s.wakeAll(&h.parked) // see cause.moving
		}
	}
}
