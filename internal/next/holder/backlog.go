package holder

import (
	"cmp"
	"slices"
	"time"

	"rowlock/internal/clock"
)

// Credit protects an owner, but not the hot keys that its callers go on to. So the newcomers that have piled up while a shard was away
// do not all leave when it is back. They stand in its backlog, and leave in the order and rhythm in which their work first began,
// only faster. Later newcomers line up behind them until none is left. journal/backlogs-by-age.md has the figures.
const (
	// The oldest waits no longer under a slow replay than under a quick one, and everyone else has less load to put up with.
	leastSpeedup  = 1.5
	longestReplay = time.Second          // of what came during the outage
	longestGap    = 5 * time.Millisecond // or a few calls, far apart, would wait for nothing
)

// A replay is the zero value until the shard is back.
type replay struct {
	speedup     float64
	reached, at clock.Time // it came to the work that began at reached when the time was at
}

// holdBack reports whether br has joined the backlog. A call that has stood in the owner's queues is no new load.
func (h *Holder) holdBack(br *branch) bool {
	joins := br.unsent.len > 0 && (br.isNewcomer() || br.holdsWhileAbsent()) && !br.unsent.oldest().repeated
	if joins {
		br.route.backlog.push(&br.inLine, br)
	}
	return joins
}

// holdsWhileAbsent reports whether all that the transaction of br is doing is to wait for its shard, and it yields if it holds anyone up.
func (br *branch) holdsWhileAbsent() bool {
	t, q := br.txn, br.unsent.oldest()
	return hold && br.route.away && br.state == fresh && t.holds > 0 && t.mayYield() && t.locking.len == 1 && q.call != nil && q.call.absent == q && len(q.call.parts) == 1
}

func (br *branch) inBacklog() bool { return br.inLine.in == &br.route.backlog }

// replayBacklog lets go of those that are due. It follows each tick and each answer from the shard.
func (h *Holder) replayBacklog(r *route) {
	p := &r.replay
	if r.backlog.len == 0 || r.state != open || r.link.silent(h.now) {
		*p = replay{}
		return
	}
	if p.at == 0 {
		h.startReplay(r)
	}
	for r.backlog.len > 0 {
		br := r.backlog.oldest()
		gap := float64(max(br.txn.began.Sub(p.reached), 0)) / p.speedup
		due := p.at.Add(min(time.Duration(gap), longestGap))
		if h.now < due || spare && r.link.newcomers.len+r.link.begun.len > 0 && h.now.Sub(due) < longestReplay {
			break
		}
		p.reached, p.at = max(p.reached, br.txn.began), due
		h.queueUp(br)
		h.report(br.txn)
		if spare {
			h.spendCredit(r.link)
		}
	}
	h.spendCredit(r.link)
}

// startReplay sorts by age, so that a retry does not wait its turn a second time.
func (h *Holder) startReplay(r *route) {
	branches, formed := r.backlog.snapshot(), h.now
	slices.SortStableFunc(branches, func(a, b *branch) int { return cmp.Compare(a.txn.began, b.txn.began) })
	for _, br := range branches {
		r.backlog.push(&br.inLine, br)
		formed = min(formed, br.unsent.oldest().since)
	}
	r.replay = replay{max(speedup, float64(h.now.Sub(formed))/float64(longestReplay)), branches[0].txn.began, h.now}
}
