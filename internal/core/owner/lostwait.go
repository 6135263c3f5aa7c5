package owner

import (
	"time"

	"rowlock/internal/clock"
	"rowlock/internal/core/deadlock"
	"rowlock/internal/net/wire"
)

// A wait that no copy has (carry.go) is lost with its epoch, and only its client can ask again. The searchers keep what they had
// been told of it, and ask the next owner whether that client has yet to come. If so, the call still counts as waiting.

// expectRepeats follows when a session begins to send its unanswered requests again. They have all come if it is heard after so long.
func (ss *Session) expectRepeats(now clock.Time, within time.Duration) {
	ss.mu.Lock()
	defer ss.mu.Unlock()
	ss.repeating, ss.repeatMs = now, uint16(within.Milliseconds())
}

// repeatsSince reports whether it has begun that after the given time.
func (ss *Session) repeatsSince(t clock.Time) bool {
	ss.mu.Lock()
	defer ss.mu.Unlock()
	return ss.repeating > t
}

// noteEnded tells the copies too, but no answer waits for that. No call has the number 0.
func (s *shard) noteEnded(b *branch, ended wire.EndedCalls) {
	if ended == b.wanted.ended || ended <= wire.EndedBelow(1) {
		return
	}
	b.wanted.ended = ended
	for _, st := range s.streams {
		if m := st.members[b]; m != nil {
			e := entryOf(b.id)
			e.EndedCalls = uint64(ended)
			s.enqueue(st, m, e)
		}
	}
}

// judgeLost is edges.Config.JudgeLost.
func (s *shard) judgeLost(id deadlock.TxnID, call uint64) wire.Finding_Standing {
	if b := s.branch(id); b != nil && (b.isEnding() || b.lastCall > s.openedAt || b.handle() != id || s.now.Sub(b.session.lastHeard()) > b.lease) {
		return wire.Finding_ENDED
	} else if b != nil && b.waitsIn(call) {
		return wire.Finding_LAPSED // its edges may yet find no lock memory
	}
	if ss := s.o.sessionOf(id.Client); ss != nil {
		ss.mu.Lock()
		defer ss.mu.Unlock()
		switch {
		case ss.repeating < s.openedAt:
		case ss.heard.Sub(ss.repeating).Milliseconds() >= int64(ss.repeatMs):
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
