package owner

import (
	"cmp"
	"slices"
	"time"

	"rowlock/internal/clock"
	"rowlock/internal/core/held"
	"rowlock/internal/core/keyspace"
	"rowlock/internal/net/wire"
)

// A transaction that is quiet here may be busy elsewhere. So under an idle limit an owner only tells it, in rounds, for how long others
// have been waiting. Those that have yielded to it wait too. Rounds go on for as long as anything waits under a limit.
const roundEvery = wire.RenewEvery

type idleRound struct {
	next    clock.Time // when its next slice is due, or 0
	left    int        // the branches at the front of shard.list that it has yet to come to
	anyWait bool       // it has met a wait, or one has begun
}

// A blocking is a run of rounds that have found a branch in somebody's way, in tables with one idle limit.
type blocking struct {
	limit                 time.Duration
	firstRound, lastRound clock.Time
}

func (s *shard) idleLimit(t keyspace.Table) time.Duration {
	return cmp.Or((*s.o.limits.Load())(t).IdleLimit, s.o.config.IdleLimit)
}

// watchIdle follows the beginning of a wait under a limit, and any change of the limits.
func (s *shard) watchIdle() {
	s.idle.anyWait = true
	s.idle.next = clock.Earliest(s.idle.next, s.now.Add(roundEvery))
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
			round.anyWait = round.anyWait || s.waitsUnderLimit(b)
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

func (s *shard) waitsUnderLimit(b *branch) bool {
	return slices.ContainsFunc(b.locks.Held.Holdings(), func(h *held.Holding) bool { return s.idleLimit(h.Table.ID) > 0 })
}

// remind sends one notice for each limit, so that a wait in one table counts neither towards another's nor against it.
func (s *shard) remind(b *branch) {
	runs := slices.DeleteFunc(b.wanted.blocking, func(r blocking) bool { return s.now.Sub(r.lastRound) > 2*roundEvery })
	find := func(limit time.Duration) int {
		return slices.IndexFunc(runs, func(r blocking) bool { return r.limit == limit })
	}
	untold := func(t keyspace.Table) bool {
		limit := s.idleLimit(t)
		i := find(limit)
		return limit > 0 && (i < 0 || runs[i].lastRound != s.now)
	}
	for range b.locks.Held.Holdings() {
		block, blocks := b.locks.BlockingIn(untold)
		// Notices for a client that has gone quiet would only pile up unread.
		if !blocks || s.now.Sub(b.session.lastHeard()) > wire.LongestBreak {
			break
		}
		limit := s.idleLimit(block.Table)
		if find(limit) < 0 {
			runs = append(runs, blocking{limit: limit, firstRound: s.now})
		}
		run := &runs[find(limit)]
		run.lastRound = s.now
		reply := s.newNotice(wire.Kind_WANTED, b)
		reply.Blocker, reply.IdleLimitNs, reply.BlockingNs = s.blocker(&block), int64(limit), int64(s.now.Sub(run.firstRound))
		s.tell(b, reply)
	}
	b.wanted.blocking = runs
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
