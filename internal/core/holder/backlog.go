package holder

import (
	"cmp"
	"container/list"
	"slices"
	"time"

	"rowlock/internal/clock"
	"rowlock/internal/net/wire"
)

// A backlog is the transactions that wait to begin at a shard, because it is away or for credit.
// They have no stake there, and either hold nothing or will yield, so however many there are, they cost the others nothing.
//
// Credit protects the shard's owner, but not the hot keys that they go on to. So after an outage they go
// as they came, only faster, and newcomers line up behind them until none is left.
type backlog struct {
	line      list.List  // of *heldBack, oldest first
	refusable list.List  // those of them that are not Persistent
	served    clock.Time // since when it has stood at an owner that serves the shard
	next      clock.Time // when the oldest may go
}

type heldBack struct {
	txn              *Txn
	shard            *shard
	since            clock.Time
	place, refusable *list.Element
}

const (
	replaySpeedup = 3
	longestGap    = 5 * time.Millisecond // or a few calls, far apart, would wait for nothing
	// Those that waited longer than this for their shard go faster still, so that a long outage leaves no long tail.
	longOutage = 4 * time.Second
)

func (b *backlog) oldest() *heldBack          { return b.line.Front().Value.(*heldBack) }
func (b *backlog) oldestRefusable() *heldBack { return b.refusable.Front().Value.(*heldBack) }

// holdBack reports whether a call that locks has been put aside to begin later.
// Only a transaction that has asked nothing yet is, and only while all its calls are for one shard.
func (h *Holder) holdBack(c *Call) bool {
	t := c.txn
	if len(t.stakes) > 0 || len(c.parts) == 0 {
		return false
	}
	s := &h.shards[c.parts[0].shard]
	if t.heldBack != nil {
		if t.heldBack.shard != s {
			h.begin(t)
		}
		return true
	}
	if s.takesNewcomers(h.now) {
		return false
	}
	if s.turnsAway(t, h.now) {
		h.abandon(c, s.link.overload)
		s.link.shedUntil = h.now.Add(shedFor)
	} else {
		h.joinBacklog(t, s)
	}
	return true
}

func (s *shard) takesNewcomers(now clock.Time) bool { return s.backlog.line.Len() == 0 && s.open(now) }

// waitsInBacklog reports whether c, whose transaction holds locks elsewhere, is to wait for s there all the same.
// Sent all at once when the shard is back, such calls would jam its hottest keys, and then the tables that they come from.
func (c *Call) waitsInBacklog(s *shard, now clock.Time) bool {
	if !s.away || s.answers(now) {
		return false
	}
	t := c.txn
	return t.mayYield() && len(t.calls) == 1 && !t.sharded && !c.spans && t.holdsBeside(s) && !t.hasStake(s)
}

func (t *Txn) hasStake(s *shard) bool {
	return slices.ContainsFunc(t.stakes, func(st *stake) bool { return st.shard == s })
}

func (h *Holder) joinBacklog(t *Txn, s *shard) {
	h.enqueue(t, s, h.now, (*list.List).PushBack)
	h.want(s)
}

func (s *shard) open(now clock.Time) bool { return s.bound && !s.frozen && s.link.hasCredit(now) }

func (h *Holder) enqueue(t *Txn, s *shard, since clock.Time, push func(*list.List, any) *list.Element) {
	if t.heldBack = (&heldBack{txn: t, shard: s, since: since}); !t.Persistent && len(t.stakes) == 0 {
		t.heldBack.refusable = push(&s.backlog.refusable, t.heldBack)
	}
	if t.heldBack.place = push(&s.backlog.line, t.heldBack); s.bound && s.backlog.line.Len() == 1 {
		h.serveBacklog(s)
	}
}

func (h *Holder) serveBacklog(s *shard) {
	s.backlog.served, s.backlog.next = h.now, h.now
	s.link.credit.backlogs = append(s.link.credit.backlogs, s)
}

func (t *Txn) leaveBacklog() {
	s := t.heldBack.shard
	if s.backlog.line.Remove(t.heldBack.place); t.heldBack.refusable != nil {
		s.backlog.refusable.Remove(t.heldBack.refusable)
	}
	if t.heldBack = nil; s.bound && s.backlog.line.Len() == 0 {
		s.link.credit.forget(s)
	}
}

// begin starts the calls of a transaction that was held back.
func (h *Holder) begin(t *Txn) {
	if t.awaits != nil {
		h.resume(t)
		return
	}
	if t.leaveBacklog(); t.reported {
		h.progressChanged(t)
	}
	h.startCalls(t)
}

func (h *Holder) startCalls(t *Txn) {
	for _, c := range slices.Clone(t.calls) {
		if slices.Contains(t.calls, c) {
			h.proceed(c)
		}
	}
}

// beginNext reports whether a backlog had one to begin. They take turns: after a failover one shard has a long one,
// and the others should not notice.
func (h *Holder) beginNext(c *credit) bool {
	for range c.backlogs {
		s := c.backlogs[0]
		c.backlogs = append(c.backlogs[1:], s)
		if b := &s.backlog; h.now >= b.next {
			first := b.oldest()
			if h.begin(first.txn); b.line.Len() > 0 {
				b.pace(first.since)
			}
			return true
		}
	}
	return false
}

// pace sets the time of the oldest, given when the one came that has just gone.
func (b *backlog) pace(previous clock.Time) {
	since := b.oldest().since
	speedup := replaySpeedup * (1 + max(b.served.Sub(since), 0)/longOutage)
	b.next = b.next.Add(min(max(since.Sub(previous), 0)/speedup, longestGap))
}

// takeBack returns to the backlog the first calls that went to an owner whose state is now lost, as if they never had.
func (h *Holder) takeBack(s *shard) {
	stakes := slices.DeleteFunc(slices.Clone(s.stakes), func(st *stake) bool { return !st.onlyBegun() })
	slices.SortFunc(stakes, func(a, b *stake) int { return cmp.Compare(b.requests[0].id, a.requests[0].id) })
	for _, st := range stakes {
		t, r := st.txn, st.requests[0]
		since := r.since
		r.remove()
		h.removeStake(st)
		h.enqueue(t, s, since, (*list.List).PushFront)
	}
}

// onlyBegun reports whether all that the transaction has done is to ask this shard for a whole table's keys.
func (st *stake) onlyBegun() bool {
	t := st.txn
	if len(t.stakes) != 1 || len(t.calls) != 1 || len(st.requests) != 1 || st.belief != none || st.tenure != 0 {
		return false
	}
	r := st.requests[0]
	return (r.op == wire.Op_LOCK || r.op == wire.Op_LOCK_RANGE) && r.sent && !r.call.spans && !r.part.ask.table.IsSharded()
}
