package holder

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"rowlock/internal/clock"
	"rowlock/internal/net/wire"
)

// Each owner says how many calls it may be sent that it has not read yet (see owner/credit.go). A transaction's first call to
// a shard waits for that credit: in the shard's backlog if it is the first of all, and otherwise at the link's gate, which goes first.
// So do the parts of a call that spans shards. Whatever else a transaction sends never waits, nor
// does one that has locked many keys: there are few, and each has much to lose.
const (
	heavy = 1000
	// Those that hold nothing get one turn in this many, so that they do not starve.
	gateTurns = 4
	// A call at the gate may close a cycle, which nobody can see meanwhile, and others may be waiting for what its transaction holds.
	// So an overload refuses it after this long.
	gatePatience = 500 * time.Millisecond
	// What piles up in the first longestBurst of a shortage, or in an outage, is served. Backlogs that go on to grow well past that will not
	// drain, and would only make every call slow. An overload then refuses whoever has waited for shortPatience, until it has
	// refused nobody for longestBurst: each new pile of waiting callers would stall their process again.
	longestBurst  = 500 * time.Millisecond
	shortPatience = 25 * time.Millisecond
	// While calls go unread for this long, more credit is of no use: the client or the network is behind, which the owner cannot see.
	longUnread = 250 * time.Millisecond
)

// credit is what a link's owner has allowed on the present connection, and who waits for it.
type credit struct {
	limit      int
	unread     []clock.Time // when the requests left that have spent it, oldest first
	pauseUntil clock.Time
	shedUntil  clock.Time
	shortage   shortage

	gate line
	// The calls that go again on a new connection and are all that their transactions have asked. There can be tens
	// of thousands, standing in queues. They keep their places there, and are on no cycle, so they need not hurry.
	// Nor need the parts of calls that wait elsewhere.
	again    line
	backlogs []*shard // those that have one, in the order of their turns
	turns    int
}

// A shortage lasts for as long as calls wait for credit without a break.
type shortage struct {
	since, reviewed clock.Time
	burst           int // the most that waited in backlogs during the first longestBurst
}

// receive takes back the credit of all that the owner had read when it sent r.
func (c *credit) receive(r *wire.Reply, now clock.Time) {
	read := 0
	for read < len(c.unread) && c.unread[read] <= clock.Time(r.Echo) {
		read++
	}
	if read > 0 || r.PauseNs == 0 {
		c.pauseUntil = now.Add(time.Duration(r.PauseNs))
	}
	if read == len(c.unread) {
		c.unread, c.limit = c.unread[:0], int(r.Credit)
	} else if c.unread = c.unread[read:]; now.Sub(c.unread[0]) < longUnread || int(r.Credit) < c.limit {
		c.limit = int(r.Credit)
	}
}

func (l *Link) hasCredit(now clock.Time) bool {
	return len(l.credit.unread) < l.credit.limit && now >= l.credit.pauseUntil && !l.silent(now)
}

// A line is oldest first. A place in it can outlive its request, and even its stake, which is reused.
type line []place

type place struct {
	stake *stake
	id    uint64
}

func (l *line) join(r *request) {
	r.putOff, r.stake.atGate, *l = true, true, append(*l, place{r.stake, r.id})
}

// oldest returns the request that is next, or nil.
func (l *line) oldest() *request {
	for ; len(*l) > 0; *l = (*l)[1:] {
		if p := (*l)[0]; len(p.stake.requests) > 0 && p.stake.shard.bound {
			if i, found := p.stake.findRequest(p.id); found && p.stake.requests[i].putOff {
				return p.stake.requests[i]
			}
		}
	}
	*l = nil
	return nil
}

// stopPart is stopAtGate for a call that spans, at a shard that it has asked before. When a holder turns long, and again when it
// lets go, every call behind it rearranges all its parts at once. So a part is given back only when there is credit, and the
// request that takes its place goes with that. Its edges are in sight all the while, so there is no hurry, and no need to refuse it.
func (h *Holder) stopPart(r *request) bool {
	st, l := r.stake, r.stake.shard.link
	i, _ := st.findRequest(r.id)
	switch givesBack := r.op == wire.Op_WITHDRAW; {
	case r.call.failure != nil || r.sent && !givesBack:
		return false
	case givesBack && !l.hasCredit(h.now), i > 0 && st.requests[i-1].putOff:
		l.credit.again.join(r)
	case !givesBack && !r.aside && !l.hasCredit(h.now):
		l.credit.gate.join(r)
	default:
		return false
	}
	return true
}

// stopAtGate reports whether r has to wait there.
func (h *Holder) stopAtGate(r *request) bool {
	st, t, l := r.stake, r.stake.txn, r.stake.shard.link
	if st.asked && r.call != nil && r.call.spans && t.Locked() < heavy {
		return h.stopPart(r)
	}
	if st.asked || r.alone || t.Locked() >= heavy || l.hasCredit(h.now) && !st.requests[0].putOff {
		return false
	}
	l.credit.gate.join(r)
	return true
}

// letThrough spends a link's credit on those that wait for it. It stops after one slice, and the next reply brings the next.
func (h *Holder) letThrough(l *Link) {
	c := &l.credit
	for left := defaultSlice; left > 0 && l.hasCredit(h.now); c.turns, left = c.turns+1, left-1 {
		r := c.gate.oldest()
		if (r == nil || c.turns%gateTurns == 0) && h.sendNewcomer(c) {
			continue
		} else if r == nil {
			c.shortage = shortage{}
			return
		}
		h.letIn(r.stake)
	}
	// An owner that reads nothing is not overloaded but away, whatever it last said, and calls wait for it or for its successor.
	if c.gate.oldest() == nil && len(c.backlogs) == 0 || h.now.Sub(l.advanced) > silentAfter {
		c.shortage = shortage{}
		return
	}
	c.reviewShortage(h.now)
	h.shed(l)
}

func (c *credit) reviewShortage(now clock.Time) {
	s, waiting := &c.shortage, 0
	if now.Sub(s.reviewed) < TickEvery {
		return
	}
	if now.Sub(s.reviewed) > renewEvery {
		*s = shortage{} // the client has been paused, which is not the owner's doing
	}
	for _, shard := range c.backlogs {
		waiting += shard.backlog.line.Len()
	}
	if s.since, s.reviewed = cmp.Or(s.since, now), now; now.Sub(s.since) < longestBurst {
		s.burst = max(s.burst, waiting)
	} else if waiting > s.burst+s.burst/4 {
		c.shedUntil = now.Add(longestBurst)
	}
}

// outstays reports whether r has to leave the gate. Time lost to a broken connection is not put down to an overload,
// but a cycle must still be found in time.
func (l *Link) outstays(r *request, now clock.Time) bool {
	return now.Sub(r.since) >= giveUpAfter || l.overloaded && now.Sub(max(r.since, l.credit.shortage.since)) >= gatePatience
}

// shed is the one place that refuses calls for overload, and it does so only on the owner's word.
// If credit is short for another reason, such as a slow route, a call that has to leave the gate is sent without any.
func (h *Holder) shed(l *Link) {
	c, left := &l.credit, defaultSlice
	for r := c.gate.oldest(); r != nil && l.outstays(r, h.now) && left > 0; r, left = c.gate.oldest(), left-1 {
		// A LockAvailable that has taken keys cannot fail, and to end it early would say that the others are not free.
		if l.overloaded && r.call != nil && len(r.call.Picked) == 0 {
			h.refuse(r.call, r.stake.shard, l.overload)
		} else {
			h.letIn(r.stake)
		}
	}
	if !l.overloaded || h.now >= c.shedUntil {
		return
	}
	// Backwards, since a backlog that empties leaves the list.
	for i := len(c.backlogs) - 1; i >= 0; i = min(i, len(c.backlogs)) - 1 {
		b := &c.backlogs[i].backlog
		for ; left > 0 && b.refusable.Len() > 0 && h.now.Sub(b.oldestRefusable().since) >= shortPatience; left-- {
			h.failCalls(b.oldestRefusable().txn, l.overload, (*Call).locks)
			c.shedUntil = h.now.Add(longestBurst)
		}
	}
}

func overloadAt(addr string) error {
	return fmt.Errorf("%w: the node at %s is overloaded", ErrUnavailable, addr)
}

// letIn sends all that a stake has at the gate, in order.
func (h *Holder) letIn(st *stake) {
	if !st.atGate || !st.shard.bound {
		return
	}
	st.atGate = false
	for _, r := range st.requests {
		if r.putOff {
			h.resend(r)
		}
	}
}

// sendNewcomer lets the calls that go again and the backlogs take turns. After a break the former can take seconds.
func (h *Holder) sendNewcomer(c *credit) bool {
	if c.turns/gateTurns%2 == 0 {
		return h.sendAgain(c) || h.beginNext(c)
	}
	return h.beginNext(c) || h.sendAgain(c)
}

func (h *Holder) sendAgain(c *credit) bool {
	r := c.again.oldest()
	if r != nil {
		h.letIn(r.stake)
	}
	return r != nil
}

// noLongerAlone must come before any further call of t.
func (h *Holder) noLongerAlone(t *Txn) {
	if len(t.stakes) == 0 || len(t.stakes[0].requests) == 0 {
		return
	}
	r := t.stakes[0].requests[0]
	hurry := r.alone && r.putOff && r.stake.shard.bound
	if r.alone = false; hurry {
		h.resend(r)
	}
}

func (c *credit) forget(s *shard) {
	c.backlogs = slices.DeleteFunc(c.backlogs, func(o *shard) bool { return o == s })
}
