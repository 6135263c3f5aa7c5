package owner

import (
	"time"

	"rowlock/internal/clock"
	"rowlock/internal/core/deadlock"
	"rowlock/internal/net/wire"
)

// A wait that no copy has (carry.go) is lost with its epoch, and only its client can ask again. The searchers keep what they had
// been told of it, and ask the next owner whether that client has yet to come. If so, and if the wait closes a cycle, its transaction ends.
// It gets no ErrDeadlock, since the owner before may have ended the wait at the last moment.
const lostOnCycle = "it seems to be deadlocked through a wait whose shard changed its owner, and whose client did not ask again in time"

// repeats is when a session last began to send its unanswered requests again. They have all come if it is heard after until.
type repeats struct{ from, until clock.Time }

func (ss *Session) expectRepeats(now clock.Time, within time.Duration) {
	ss.mu.Lock()
	defer ss.mu.Unlock()
	ss.repeats = repeats{now, now.Add(within)}
}

// judgeLost is edges.Config.JudgeLost. A holder's branch that has begun in this epoch has nothing of what was waited for.
func (s *shard) judgeLost(hop *wire.Hop) wire.Finding_Standing {
	switch b := s.branches[deadlock.TxnID{Client: hop.Client, Seq: hop.Seq}]; {
	case hop.Seq != 0 && (b == nil || b.isEnding() || b.began > s.openedAt):
		return wire.Finding_ENDED
	case hop.Lost.Waiter == nil:
		return wire.Finding_HELD
	}
	return s.judgeLostWaiter(deadlock.IDOf(hop.Lost.Waiter), hop.Lost.Call)
}

func (s *shard) judgeLostWaiter(id deadlock.TxnID, call uint64) wire.Finding_Standing {
	if b := s.branch(id); b != nil && (b.isEnding() || b.lastCall > s.openedAt || b.handle() != id) {
		return wire.Finding_ENDED
	} else if b != nil && b.waitsIn(call) {
		return wire.Finding_LAPSED // its edges may yet find no lock memory
	}
	if ss := s.o.sessionOf(id.Client); ss != nil {
		ss.mu.Lock()
		defer ss.mu.Unlock()
		switch {
		case ss.repeats.from < s.openedAt:
		case ss.heard >= ss.repeats.until:
			return wire.Finding_ENDED
		case s.now.Sub(ss.heard) < wire.RenewEvery+wire.LongAfter: // it may have nothing to repeat
			return wire.Finding_LAPSED
		}
	}
	if s.now.Sub(s.openedAt) < wire.Patience {
		return wire.Finding_LAPSED
	}
	return wire.Finding_HELD
}

// waitsIn reports whether a wait of that call, or with 0 of any, has been carried here.
func (b *branch) waitsIn(call uint64) bool {
	for w := range b.locks.Waits {
		if w.Call == call || call == 0 {
			return true
		}
	}
	return false
}

// sessionOf returns nil unless the client has one that is open.
func (o *Owner) sessionOf(client uint64) *Session {
	o.mu.Lock()
	defer o.mu.Unlock()
	if c := o.clients[client]; c != nil {
		return c.latest
	}
	return nil
}
