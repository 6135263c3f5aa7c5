package holder

import (
	"cmp"
	"fmt"

	"rowlock/internal/clock"
	"rowlock/internal/net/wire"
)

// Calls that wait for credit are refused here and nowhere else, and only while their owner says that it is overloaded.
// A large transaction is never refused: it is let in, and the window keeps it from burying its link.
//
//  1. A burst is served, and so is what has piled up in an outage, however long that takes to drain. A link begins to shed load
//     only if its backlogs still grow after longestBurst without credit to spare, or if a call has been in its credit queue that long.
//  2. From then on it refuses soon. Waiting longer would get no more calls through. It would make them all slow, fill the
//     client's process with waiting callers, and hide the cycles that the calls in the credit queue close.
//  3. It sheds for shedFor, and then the overload must show itself again as in 1. Refusals that come soon are no evidence:
//     they would be made of any burst too, and so go on for ever.
const (
	// No probe sees a call in the credit queue, so it may use up only a part of the time that its cycle has.
	longestBurst = wire.CycleBound / 4
	// While a link sheds, a newcomer waits for about a tick. One that has begun gets a few round trips at a starved owner.
	newcomersPatience = 5 * TickEvery / 4
	holdersPatience   = wire.LongAfter
	// Holders are refused soon for twice as long, which outlasts both a fresh look at the overload and a broken connection.
	// A cycle that has waited for longestBurst and then meets a break is not broken in time.
	shedFor = 2 * wire.LongestBreak
	// While a link sheds, its backlogs hold so many times its credit. That lasts the owner through a stall of the client.
	backlogPerCredit = 4
)

// A shortage lasts for as long as calls wait for credit without a break.
type shortage struct {
	since, reviewed clock.Time
	burst           int // the most that waited in backlogs during the first longestBurst
}

func overloadAt(addr string) error {
	return fmt.Errorf("%w: the node at %s is overloaded", ErrUnavailable, addr)
}

func (l *Link) sheds(now clock.Time) bool {
	return l.overloaded && l.shedUntil != 0 && now < l.shedUntil
}

// shed follows when a link's credit has been spent.
func (h *Holder) shed(l *Link) {
	c := &l.credit
	// An owner that reads nothing is not overloaded but away, whatever it last said, and calls wait for it or for its successor.
	if c.queue.oldest() == nil && len(c.backlogs) == 0 || h.now.Sub(l.advanced) > silentAfter {
		c.shortage = shortage{}
		return
	}
	l.reviewShortage(h.now)
	h.shedHolders(l)
	if l.sheds(h.now) {
		h.shedNewcomers(l)
	}
}

func (l *Link) reviewShortage(now clock.Time) {
	s, waiting := &l.credit.shortage, 0
	if now.Sub(s.reviewed) < TickEvery {
		return
	}
	if now.Sub(s.reviewed) > renewEvery {
		*s = shortage{} // the client has been paused, which is not the owner's doing
	}
	for _, shard := range l.credit.backlogs {
		waiting += shard.backlog.line.Len()
	}
	s.since, s.reviewed = cmp.Or(s.since, now), now
	if now.Sub(s.since) < longestBurst {
		s.burst = max(s.burst, waiting)
		return
	}
	// A backlog that is draining can still gain a little from one tick to the next.
	if grows := waiting > s.burst+s.burst/4; grows && l.overloaded {
		l.shedUntil = now.Add(shedFor)
	}
}

// outstays reports whether r has to leave the credit queue. Time lost to a broken connection is not put down to an overload,
// but a cycle must still be found in time.
func (l *Link) outstays(r *request, now clock.Time) bool {
	patience := longestBurst
	if l.sheds(now.Add(-shedFor)) {
		patience = holdersPatience
	}
	return now.Sub(r.since) >= giveUpAfter || l.overloaded && now.Sub(max(r.since, l.credit.shortage.since)) >= patience
}

// isItsOwnLoad reports whether t has so much, locked or asked for, that it may be the overload by itself.
// It would then be refused at every attempt, and lose all its work each time.
func (t *Txn) isItsOwnLoad() bool {
	size := t.Locked()
	for i := 0; i < len(t.branches) && size < heavy; i++ {
		size += int64(len(t.branches[i].requests))
	}
	return size >= heavy
}

// shedHolders sends a call without credit if that is short for another reason than overload, such as a slow route.
func (h *Holder) shedHolders(l *Link) {
	queue := &l.credit.queue
	for r, left := queue.oldest(), defaultSlice; r != nil && l.outstays(r, h.now) && left > 0; r, left = queue.oldest(), left-1 {
		// A LockAvailable that has taken keys would have to give them all back, which is more load than to go on.
		if l.overloaded && r.call != nil && len(r.call.Picked) == 0 && !r.branch.txn.isItsOwnLoad() {
			if h.now.Sub(r.since) >= longestBurst {
				l.shedUntil = h.now.Add(shedFor)
			}
			h.refuse(r.call, r.branch.shard, l.overload)
		} else {
			h.letIn(r.branch)
		}
	}
}

func (h *Holder) shedNewcomers(l *Link) {
	c, left := &l.credit, defaultSlice
	// Backwards, since a backlog that empties leaves the list.
	for i := len(c.backlogs) - 1; i >= 0; i = min(i, len(c.backlogs)) - 1 {
		b := &c.backlogs[i].backlog
		for ; left > 0 && b.refusable.Len() > 0 && h.now.Sub(b.oldestRefusable().since) >= newcomersPatience; left-- {
			h.failCalls(b.oldestRefusable().txn, l.overload, (*Call).locks)
		}
	}
}

// turnsAway reports whether a newcomer is refused at once, in place of joining the backlog of s. Its caller then need not sleep.
func (s *shard) turnsAway(t *Txn, now clock.Time) bool {
	if !s.answers(now) || t.Persistent || !s.link.sheds(now) || now.Sub(s.link.advanced) > silentAfter {
		return false
	}
	c := &s.link.credit
	return s.backlog.line.Len()*len(c.backlogs) > backlogPerCredit*c.limit
}

// letInBlocker follows the word that someone waits for t. Its calls in credit queues may close a cycle, and credit that is short for
// another reason than overload can keep them there until giveUpAfter. On a slow route that would leave the search too little time.
func (h *Holder) letInBlocker(t *Txn) {
	for _, br := range t.branches {
		if s := br.shard; br.somePutOff && len(br.requests) > 0 && s.answers(h.now) && !s.link.overloaded {
			if r := br.requests[0]; !br.asked && h.now.Sub(r.since) >= holdersPatience {
				h.letIn(br)
			}
		}
	}
}
