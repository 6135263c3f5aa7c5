package holder

import (
	"cmp"
	"container/list"
	"slices"
	"time"

	"rowlock/internal/clock"
	"rowlock/internal/net/wire"
)

// A backlog is the transactions that wait to begin at a shard that is away, or whose owner is behind.
// They have no stake there, and either hold nothing or will yield, so however many there are, they cost the others nothing.
//
// Let go all at once, three seconds' worth would swamp every shard that they go on to, and queue up on its
// hot keys. So they go as they came, only faster, and newcomers line up behind them until none is left.
type backlog struct {
	line    list.List     // of *heldBack, oldest first
	served  clock.Time    // since when it has stood at an owner that serves the shard
	next    clock.Time    // when the oldest may go
	overdue int           // how many in a row have gone late
	lost    time.Duration // the turns given up in the trend's period
	trend
}

type heldBack struct {
	txn   *Txn
	shard *shard
	since clock.Time
	place *list.Element
}

const (
	longestGap = 5 * time.Millisecond // or a few calls, far apart, would wait for nothing
	// Making up for more lost turns than this would follow each stall with a burst, and so with another stall.
	mostOverdue = 32
	// But no more than this is given up in a period. Calls that wait get no reply, and then only ticks bring turns.
	mostLost = trendPeriod / 4
	// Those that waited longer than this for their shard go faster still, so that a long outage leaves no long tail.
	longOutage = 4 * time.Second
	// Nobody waits much longer than this in a long line for an owner that is overloaded.
	shedAfter = 2 * time.Second
)

func (b *backlog) oldest() *heldBack {
	if e := b.line.Front(); e != nil {
		return e.Value.(*heldBack)
	}
	return nil
}

// holdBack reports whether a call that locks has been put aside to begin later, or refused.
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
	switch {
	case s.takesNewcomers(h.now):
		return false
	case s.backlogIsFull(h.now) && !t.Persistent:
		h.finish(c, s.overload())
	default:
		h.joinBacklog(t, s)
	}
	return true
}

func (s *shard) takesNewcomers(now clock.Time) bool { return s.backlog.line.Len() == 0 && s.open(now) }

// waitsInBacklog reports whether c, whose transaction holds locks elsewhere, is to wait for s there all the same.
// Sent all at once when the shard is back, such calls would jam its hottest keys, and then the tables that they come from.
func (c *Call) waitsInBacklog(s *shard, now clock.Time) bool {
	if !s.away || s.bound && !s.link.silent(now) {
		return false
	}
	t := c.txn
	return t.mayYield() && len(t.calls) == 1 && !t.sharded && t.holdsBeside(s) && !t.hasStake(s)
}

func (t *Txn) hasStake(s *shard) bool {
	return slices.ContainsFunc(t.stakes, func(st *stake) bool { return st.shard == s })
}

func (h *Holder) joinBacklog(t *Txn, s *shard) {
	h.enqueue(t, s, h.now, s.backlog.line.PushBack)
	if h.want(s); s.bound {
		h.askForEcho(s.link)
	}
}

func (s *shard) open(now clock.Time) bool {
	return s.bound && !s.link.silent(now) && !s.link.window.full()
}

func (h *Holder) enqueue(t *Txn, s *shard, since clock.Time, push func(any) *list.Element) {
	t.heldBack = &heldBack{txn: t, shard: s, since: since}
	if t.heldBack.place = push(t.heldBack); s.bound && s.backlog.line.Len() == 1 {
		h.serveBacklog(s)
	}
}

func (h *Holder) serveBacklog(s *shard) {
	b := &s.backlog
	b.served, b.next, b.lost, b.trend = h.now, h.now, 0, trend{since: h.now, length: b.line.Len(), from: b.line.Len()}
	s.link.window.backlogs = append(s.link.window.backlogs, s)
}

func (t *Txn) leaveBacklog() {
	s := t.heldBack.shard
	s.backlog.line.Remove(t.heldBack.place)
	if t.heldBack = nil; s.bound && s.backlog.line.Len() == 0 {
		s.link.window.forget(s)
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
			h.nextPart(c)
		}
	}
}

// beginNext reports whether a backlog had one to begin. They take turns, and share half of the window:
// after a failover one shard has one, and the others should not notice.
func (h *Holder) beginNext(w *window) bool {
	for i := 0; i < len(w.backlogs) && w.roomForBacklog(); i++ {
		s := w.backlogs[0]
		w.backlogs = append(w.backlogs[1:], s)
		if b := &s.backlog; h.now >= b.next {
			first := b.oldest()
			w.after.late++
			b.gone++
			if h.begin(first.txn); b.line.Len() > 0 {
				b.pace(first.since, h.ease.speedup(h.now), h.now)
			}
			return true
		}
	}
	return false
}

// pace sets the time of the oldest, given when the one came that has just gone.
func (b *backlog) pace(previous clock.Time, speedup float64, now clock.Time) {
	since := b.oldest().since
	gap := min(time.Duration(float64(max(since.Sub(previous), 0))/speedup), longestGap) / (1 + max(b.served.Sub(since), 0)/longOutage)
	if b.next = b.next.Add(gap); b.next > now {
		b.overdue = 0
	} else if b.overdue++; b.overdue >= mostOverdue && b.lost < mostLost {
		b.lost += now.Sub(b.next)
		b.next, b.overdue = now.Add(gap), 0
	}
}

// backlogIsFull reports whether a new transaction is to be refused.
func (s *shard) backlogIsFull(now clock.Time) bool {
	b := &s.backlog
	return s.bound && b.refusing && b.line.Len() >= b.drained && now.Sub(s.link.window.heard) <= silentAfter
}

// shed refuses those who joined before the overload was known, and would wait for many seconds yet.
func (h *Holder) shed(s *shard) {
	b := &s.backlog
	if !b.refusing || h.now >= s.link.window.strained {
		return
	}
	for b.line.Len() > b.drained && !b.oldest().txn.Persistent && len(b.oldest().txn.stakes) == 0 && h.now.Sub(max(b.oldest().since, b.served)) > shedAfter {
		h.failCalls(b.oldest().txn, s.overload(), (*Call).locks)
	}
}

// takeBack returns to the backlog the first calls that went to an owner whose state is now lost, as if they never had.
func (h *Holder) takeBack(s *shard) {
	stakes := slices.DeleteFunc(slices.Clone(s.stakes), func(st *stake) bool { return !st.onlyBegun() })
	slices.SortFunc(stakes, func(a, b *stake) int { return cmp.Compare(b.requests[0].id, a.requests[0].id) })
	for _, st := range stakes {
		t, r := st.txn, st.requests[0]
		since := r.since
		r.call.next = r.call.firstPart()
		r.remove()
		h.removeStake(st)
		h.enqueue(t, s, since, s.backlog.line.PushFront)
	}
}

// onlyBegun reports whether all that the transaction has done is to ask this shard for a whole table's keys.
func (st *stake) onlyBegun() bool {
	t := st.txn
	if len(t.stakes) != 1 || len(t.calls) != 1 || len(st.requests) != 1 || st.belief != none || st.tenure != 0 {
		return false
	}
	r := st.requests[0]
	return (r.op == wire.Op_LOCK || r.op == wire.Op_LOCK_RANGE) && r.sent && !r.call.table.IsSharded()
}
