package holder

import (
	"cmp"
	"container/heap"
	"container/list"
	"slices"
	"time"

	"rowlock/internal/clock"
	"rowlock/internal/net/wire"
)

// A backlog is the transactions that wait in the client for a shard, because it is away or for credit.
// They have no branch there, and either hold nothing or will yield, so however many there are, they cost the others nothing.
//
//  1. They stand in the order in which their work first began. So one that has already waited, for another shard or in an
//     earlier attempt, does not wait its turn a second time.
//  2. Credit protects the shard's owner, but not the hot keys that they go on to. So after an outage they go as they began,
//     only faster, and newcomers line up behind them until none is left.
//  3. Holders join only while the shard is away. Later ones go straight there and pass them, so they stay for at most
//     longestBurst once it is back. From then on they get the link's credit first, ahead of those later ones.
type backlog struct {
	line byAge
	// Of *heldBack, in the order in which they joined: those that hold locks, and those that neither do nor are Persistent.
	holders, refusable list.List

	formed clock.Time // when its first member began to wait
	served clock.Time // since when the shard has been there
	// The replay came to the work that began at replayed when the time was replayedAt.
	replayed, replayedAt clock.Time
}

type heldBack struct {
	txn               *Txn
	shard             *shard
	since             clock.Time
	index             int           // in the line
	holder, refusable *list.Element // in one of those lists, at most
}

// byAge is a heap whose first element is the work that began first.
type byAge []*heldBack

func (l byAge) Len() int { return len(l) }

func (l byAge) Less(i, j int) bool {
	a, b := l[i].txn, l[j].txn
	return a.began < b.began || a.began == b.began && a.Seq < b.Seq
}

func (l byAge) Swap(i, j int) {
	l[i], l[j] = l[j], l[i]
	l[i].index, l[j].index = i, j
}

func (l *byAge) Push(x any) {
	x.(*heldBack).index, *l = len(*l), append(*l, x.(*heldBack))
}

// Pop lets go of the array once it is empty, since an outage can have made it large.
func (l *byAge) Pop() any {
	last := len(*l) - 1
	x := (*l)[last]
	(*l)[last], *l = nil, (*l)[:last]
	if last == 0 {
		*l = nil
	}
	return x
}

const (
	// The oldest waits no longer under a slow replay than under a quick one, and everyone else has less load to put up with.
	// But newcomers wait until it has caught up, so what came during a long outage is replayed within longestReplay.
	leastSpeedup  = 1.5
	longestReplay = time.Second          // as long as a wake queue takes
	longestGap    = 5 * time.Millisecond // or a few calls, far apart, would wait for nothing
)

func (b *backlog) oldest() *heldBack          { return b.line[0] }
func (b *backlog) oldestRefusable() *heldBack { return b.refusable.Front().Value.(*heldBack) }

// holdBack reports whether a call that locks has been put aside to begin later.
// Only a transaction that has asked nothing yet is, and only while all its calls are for one shard.
func (h *Holder) holdBack(c *Call) bool {
	t := c.txn
	if len(t.branches) > 0 || len(c.parts) == 0 {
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
	simple := len(t.calls) == 1 && !t.sharded && !c.spans
	return simple && t.mayYield() && t.holdsBeside(s) && !t.hasBranch(s)
}

func (t *Txn) hasBranch(s *shard) bool {
	return slices.ContainsFunc(t.branches, func(br *branch) bool { return br.shard == s })
}

func (h *Holder) joinBacklog(t *Txn, s *shard) {
	h.enqueue(t, s, h.now, (*list.List).PushBack)
	h.want(s)
}

func (s *shard) open(now clock.Time) bool { return s.bound && !s.frozen && s.link.hasCredit(now) }

func (h *Holder) enqueue(t *Txn, s *shard, since clock.Time, push func(*list.List, any) *list.Element) {
	b, member := &s.backlog, &heldBack{txn: t, shard: s, since: since}
	t.heldBack = member
	if len(t.branches) > 0 {
		member.holder = push(&b.holders, member)
	} else if !t.Persistent {
		member.refusable = push(&b.refusable, member)
	}
	heap.Push(&b.line, member)
	if b.line.Len() > 1 {
		b.formed = min(b.formed, since)
		return
	}
	b.formed = since
	if s.bound {
		h.serveBacklog(s)
	}
}

func (h *Holder) serveBacklog(s *shard) {
	s.backlog.startReplay(h.now)
	s.link.credit.backlogs = append(s.link.credit.backlogs, s)
}

func (b *backlog) startReplay(now clock.Time) {
	b.served, b.replayed, b.replayedAt = now, b.oldest().txn.began, now
}

// tendBacklog is called at each tick. An owner that was only silent announces nothing when it is back,
// so until then the replay starts afresh every time.
func (h *Holder) tendBacklog(s *shard) {
	if s.backlog.line.Len() > 0 && !s.answers(h.now) {
		s.backlog.startReplay(h.now)
	}
}

// beginOverdueHolders is rule 3. It returns how many it has begun, which is at most a slice.
func (h *Holder) beginOverdueHolders(l *Link) (begun int) {
	c := &l.credit
	// Backwards, since a backlog that empties leaves the list.
	for i := len(c.backlogs) - 1; i >= 0; i = min(i, len(c.backlogs)) - 1 {
		s := c.backlogs[i]
		b := &s.backlog
		for ; b.holders.Len() > 0 && h.now.Sub(b.served) >= longestBurst && begun < defaultSlice && s.open(h.now); begun++ {
			h.begin(b.holders.Front().Value.(*heldBack).txn)
		}
	}
	return begun
}

func (t *Txn) leaveBacklog() {
	member, s := t.heldBack, t.heldBack.shard
	t.heldBack = nil
	heap.Remove(&s.backlog.line, member.index)
	if member.holder != nil {
		s.backlog.holders.Remove(member.holder)
	} else if member.refusable != nil {
		s.backlog.refusable.Remove(member.refusable)
	}
	if s.bound && s.backlog.line.Len() == 0 {
		s.link.credit.forget(s)
	}
}

// begin starts the calls of a transaction that was held back.
func (h *Holder) begin(t *Txn) {
	if t.awaits != nil {
		h.resume(t)
		return
	}
	t.leaveBacklog()
	if t.reported {
		h.progressChanged(t)
	}
	h.startCalls(t)
}

func (h *Holder) startCalls(t *Txn) {
	for _, c := range slices.Clone(t.calls) {
		if c.txn == t { // an earlier one may have ended it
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
		b := &s.backlog
		if t, due := b.oldest().txn, b.due(); h.now >= due {
			b.replayed, b.replayedAt = max(b.replayed, t.began), due
			h.begin(t)
			return true
		}
	}
	return false
}

// due returns when the oldest may go. If the replay has passed its age already, that is at once.
func (b *backlog) due() clock.Time {
	gap, outage := max(b.oldest().txn.began.Sub(b.replayed), 0), b.served.Sub(b.formed)
	speedup := max(leastSpeedup, float64(outage)/float64(longestReplay))
	return b.replayedAt.Add(min(time.Duration(float64(gap)/speedup), longestGap))
}

// takeBack returns to the backlog the first calls that went to an owner whose state is now lost, as if they never had.
func (h *Holder) takeBack(s *shard) {
	branches := slices.DeleteFunc(slices.Clone(s.branches), func(br *branch) bool { return !br.onlyBegun() })
	slices.SortFunc(branches, func(a, b *branch) int { return cmp.Compare(b.requests[0].id, a.requests[0].id) })
	for _, br := range branches {
		t, r := br.txn, br.requests[0]
		since := r.since
		r.remove()
		h.removeBranch(br)
		h.enqueue(t, s, since, (*list.List).PushFront)
	}
}

// onlyBegun reports whether all that the transaction has done is to ask this shard for a whole table's keys.
func (br *branch) onlyBegun() bool {
	t := br.txn
	if len(t.branches) != 1 || len(t.calls) != 1 || len(br.requests) != 1 || br.belief != none || br.recordID != 0 {
		return false
	}
	r := br.requests[0]
	return (r.op == wire.Op_LOCK || r.op == wire.Op_LOCK_RANGE) && r.sent && !r.call.spans && !r.part.ask.table.IsSharded()
}
