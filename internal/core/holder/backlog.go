package holder

import (
	"cmp"
	"container/heap"
	"time"

	"rowlock/internal/clock"
	"rowlock/internal/net/wire"
)

// Credit protects an owner, but not the hot keys that its callers go on to. So the calls that have piled up while a shard was away
// do not all leave when it is back. They stand in its backlogs, and leave in the order and rhythm in which their work first began,
// only faster. journal/backlogs-by-age.md and journal/the-pile-after-a-failover.md have the figures.
//
//  1. Later newcomers line up behind those in the backlog until none is left.
//  2. Holders have a backlog of their own, which they join only while the shard is away. They pass every gate, so a thousand at once
//     would jam the table, and the owner would be too busy with that for its other shards.
//  3. For a holder there, the shard is still away. So it yields if it holds anyone up, and one that may not yield does not stay.
const (
	// The oldest waits no longer under a slow replay than under a quick one, and everyone else has less load to put up with.
	leastSpeedup = 1.5
	// These are for what came during the outage.
	longestReplay, longestReplayOfHolders = time.Second, wire.CycleBound / 4

	longestGap = 5 * time.Millisecond // or a few calls, far apart, would wait for nothing
)

type backlog struct {
	list[*branch]
	// A retry can join at any time, and must not wait its turn a second time. Those that have left the list are skipped.
	order byAge
	replay
}

func (b *backlog) join(br *branch) {
	if len(b.order) > 2*b.len { // or calls that time out would fill it for as long as the shard is away
		b.order = nil
		for br := range b.all {
			b.order = append(b.order, ticketOf(br))
		}
		heap.Init(&b.order)
	}
	b.push(&br.inLine, br)
	heap.Push(&b.order, ticketOf(br))
}

// eldest returns the member whose work began first. There must be one.
func (b *backlog) eldest() *branch {
	for ; ; heap.Pop(&b.order) {
		if t := b.order[0]; t.branch.inLine.in == &b.list && t == ticketOf(t.branch) {
			return t.branch
		}
	}
}

// A replay is the zero value until the shard is back.
type replay struct {
	speedup     float64
	reached, at clock.Time // it came to the work that began at reached when the time was at
}

// backlogs are a route's.
type backlogs struct{ ofNewcomers, ofHolders backlog }

func (b *backlogs) len() int { return b.ofNewcomers.len + b.ofHolders.len }

func (b *backlogs) stopReplays() { b.ofNewcomers.replay, b.ofHolders.replay = replay{}, replay{} }

// mustLineUp is rule 1. A retry whose age the replay has passed goes at once.
func (b *backlogs) mustLineUp(t *Txn) bool {
	return b.ofNewcomers.len > 0 && t.began > b.ofNewcomers.reached
}

func (br *branch) isHolderInBacklog() bool { return br.inLine.in == &br.route.backlogs.ofHolders.list }

// holdBack reports whether br has joined a backlog. A call that has stood in the owner's queues is no new load.
func (h *Holder) holdBack(br *branch) bool {
	switch q, r := br.unsent.oldest(), br.route; {
	case q == nil || q.repeated:
		return false
	case br.isNewcomer():
		r.backlogs.ofNewcomers.join(br)
	case r.away && br.state <= asked && q.isAllThatAYieldingHolderDoes():
		r.backlogs.ofHolders.join(br)
		h.mindAbsence(q)
		h.watch(br.txn)
	default:
		return false
	}
	return true
}

func (q *request) isAllThatAYieldingHolderDoes() bool {
	t := q.branch.txn
	return t.holds > 0 && t.mayYield() && t.locking.len == 1 && q.part != nil && q.call.state == asking && len(q.call.parts) == 1
}

// replayBacklogs lets go of those that are due. It follows each tick and each answer from the shard.
func (h *Holder) replayBacklogs(r *route) {
	if r.backlogs.len() == 0 {
		r.backlogs = backlogs{}
		return
	}
	if r.state != open || r.link.silent(h.now) {
		r.backlogs.stopReplays()
		return
	}
	h.replay(&r.backlogs.ofHolders, longestReplayOfHolders)
	h.replay(&r.backlogs.ofNewcomers, longestReplay)
	h.spendCredit(r.link)
}

func (h *Holder) replay(b *backlog, longest time.Duration) {
	if b.len > 0 && b.at == 0 {
		b.start(longest, h.now)
	}
	for b.len > 0 {
		br := b.eldest()
		gap := float64(max(br.txn.began.Sub(b.reached), 0)) / b.speedup
		due := b.at.Add(min(time.Duration(gap), longestGap))
		if h.now < due {
			return
		}
		b.reached, b.at = max(b.reached, br.txn.began), due
		h.queueUp(br)
		h.report(br.txn)
	}
	*b = backlog{}
}

func (b *backlog) start(longest time.Duration, now clock.Time) {
	formed := now
	for br := range b.all {
		formed = min(formed, br.unsent.oldest().since)
	}
	b.replay = replay{max(leastSpeedup, float64(now.Sub(formed))/float64(longest)), b.eldest().txn.began, now}
}

// A ticket names its transaction too, since branches are used again.
type ticket struct {
	branch *branch
	began  clock.Time
	seq    uint64
}

func ticketOf(br *branch) ticket { return ticket{br, br.txn.began, br.txn.Seq} }

// byAge is a heap, with the work that began first at the top.
type byAge []ticket

func (a byAge) Len() int      { return len(a) }
func (a byAge) Swap(i, j int) { a[i], a[j] = a[j], a[i] }
func (a *byAge) Push(t any)   { *a = append(*a, t.(ticket)) }

func (a byAge) Less(i, j int) bool {
	return cmp.Or(cmp.Compare(a[i].began, a[j].began), cmp.Compare(a[i].seq, a[j].seq)) < 0
}

func (a *byAge) Pop() any {
	*a = (*a)[:len(*a)-1]
	return nil
}
