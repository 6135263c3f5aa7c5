package owner

import (
	"rowlock/internal/clock"
	"rowlock/internal/net/wire"
)

// A transaction that is quiet here may be busy elsewhere. So under an idle limit an owner only tells it, in rounds, for how long others
// have been waiting. Those that have yielded to it wait too. Rounds go on for as long as anything in the shard waits.
const roundEvery = wire.RenewEvery

type idleRound struct {
	next    clock.Time // when its next slice is due, or 0
	left    int        // the branches at the front of shard.list that it has yet to come to
	anyWait bool       // it has met a wait, or one has begun
}

// watchIdle follows the beginning of a wait.
func (s *shard) watchIdle() {
	if s.o.config.IdleLimit > 0 {
		s.idle.anyWait = true
		s.idle.next = earlier(s.idle.next, s.now.Add(roundEvery))
	}
}

// remindIdle does one slice of a round. It goes backwards, because a release moves the last branch into its place.
func (s *shard) remindIdle() {
	round := &s.idle
	if round.left == 0 {
		round.left, round.anyWait = len(s.list), false
	}
	round.left = min(round.left, len(s.list))
	for effort := s.o.slice; effort > 0 && round.left > 0; effort-- {
		round.left--
		if b := s.list[round.left]; b.waits() {
			round.anyWait = true
		} else if b.verdict == nil {
			s.remind(b)
		}
	}
	switch {
	case round.left > 0:
	case round.anyWait:
		round.next = s.now.Add(roundEvery)
	default:
		round.next = 0
	}
}

func (s *shard) remind(b *branch) {
	block, blocks := b.locks.Blocking()
	// Notices for a client that has gone quiet would only pile up unread.
	if !blocks || s.now.Sub(b.session.lastHeard()) > wire.LongestBreak {
		return
	}
	w := &b.wanted
	if s.now.Sub(w.lastRound) > 2*roundEvery {
		w.firstRound = s.now
	}
	w.lastRound = s.now
	reply := s.newNotice(wire.Kind_WANTED, b)
	reply.Blocker, reply.IdleLimitNs, reply.BlockingNs = s.blocker(&block), int64(s.o.config.IdleLimit), int64(s.now.Sub(w.firstRound))
	s.tell(b, reply)
}

// waits reports whether b has a call waiting here.
func (b *branch) waits() bool {
	if b.locks != nil {
		for range b.locks.Waits {
			return true
		}
	}
	return false
}
