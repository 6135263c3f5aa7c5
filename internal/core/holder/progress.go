package holder

import (
	"slices"

	"rowlock/internal/core/deadlock"
	"rowlock/internal/core/keyspace"
	"rowlock/internal/net/wire"
)

// Only the client knows both where a transaction holds locks and what it waits for. It tells the former about the latter,
// which is how an owner knows that a table is jammed, and whom to ask to yield.

// A queuing is what an owner has said of a call: that it stands in a queue, and behind which long obstacle, if any.
type queuing struct {
	queued, deep bool
	obstacle     *wire.Obstacle
}

// waits counts a transaction's calls by what each would make of its progress, if it could not yield.
type waits [wire.Progress_STUCK_DEEP + 1]int32

func (t *Txn) count(q queuing, n int32) {
	switch {
	case q.obstacle != nil && q.deep:
		t.waits[wire.Progress_STUCK_DEEP] += n
	case q.obstacle != nil:
		t.waits[wire.Progress_STUCK] += n
	case q.deep:
		t.waits[wire.Progress_BLOCKED_DEEP] += n
	case q.queued:
		t.waits[wire.Progress_BLOCKED] += n
	}
}

func (h *Holder) setQueuing(t *Txn, c *Call, q queuing) {
	if c.queuing != q {
		t.count(c.queuing, -1)
		t.count(q, +1)
		c.queuing = q
		h.progressChanged(t)
	}
}

// queued handles an owner's word that a call waits.
func (h *Holder) queued(t *Txn, reply *wire.Reply) {
	r := t.request(reply.Id)
	if r == nil || r.call == nil || !r.waits() || r.passive || r.call.isFailing() {
		return
	}
	if c := r.call; !c.spans || h.partQueued(r, reply) {
		h.setQueuing(t, c, queuing{true, reply.Deep, reply.Obstacle})
	}
}

// A progress is what owners are told. The zero value is that of a transaction that runs.
type progress struct {
	state wire.Progress
	root  deadlock.Root // if it is stuck behind a holder, and may not yield
}

// progress is that of the call that is worst off.
func (h *Holder) progress(t *Txn) progress {
	if t.isLarge() {
		return progress{} // so it soon counts as long, and stays so: thousands may be parked on it
	}
	p := wire.Progress_STUCK_DEEP
	for p > wire.Progress_RUNNING && t.waits[p] == 0 {
		p--
	}
	away := t.heldBack != nil || slices.ContainsFunc(t.branches, (*branch).waitsForShard)
	if away {
		p = max(p, wire.Progress_STUCK)
	}
	switch {
	case t.mayYield():
		return progress{state: min(p, wire.Progress_YIELDING)}
	case away || p < wire.Progress_STUCK:
		return progress{state: p}
	}
	if root, found := h.rootOf(t); found {
		return progress{p, root}
	}
	h.watch(t) // the root may turn long again
	return progress{state: wire.Progress_BLOCKED_DEEP}
}

func (br *branch) waitsForShard() bool {
	return br.shard.away && slices.ContainsFunc(br.requests, func(r *request) bool {
		return r.call != nil && r.call.locks() && r.call.awaited() == r
	})
}

func (h *Holder) progressChanged(t *Txn) {
	// That a transaction need no longer yield can wait for the next tick. By then most have been released, which says as much.
	if p := h.progress(t); p.state != wire.Progress_RUNNING || t.said != wire.Progress_YIELDING {
		h.report(t, p)
	} else if t.reported {
		h.watch(t)
	}
}

// report tells the owners that have credit for it, and leaves the others to a later tick, when it may no longer be needed.
// Thousands of transactions can become stuck at once, and what they say must not keep an owner from their renewals.
func (h *Holder) report(t *Txn, p progress) {
	newRoot := p.root != t.root
	t.said, t.root, t.reported = p.state, p.root, p.state != wire.Progress_RUNNING
	for _, br := range t.branches {
		br.unsure = br.unsure || newRoot && br.reported
		switch s := br.shard; {
		case t.releasing:
		case !br.hasLocks() && br.provisional == 0: // nobody waits for it there
			// But a grant may be on its way. Its owner has then held something all along, and still believes what it was last told.
			t.reported = t.reported || br.progress != wire.Progress_RUNNING && len(br.requests) > 0
		case br.progress == p.state && !br.unsure: // that owner knows
		case s.open(h.now):
			br.progress, br.reported, br.unsure = p.state, true, false
			out := h.newRequest(wire.Op_PROGRESS)
			out.Progress, out.Root, out.WaitsAt = p.state, p.root.Wire(), t.waitsAt()
			h.sendFor(br, out)
		default:
			t.reported = true
			h.watch(t)
		}
	}
}

// reportAgain is for a branch whose shard has been announced anew: what was last said may never have arrived.
func (h *Holder) reportAgain(br *branch) {
	if br.reported {
		br.unsure, br.txn.reported = true, true
		h.watch(br.txn)
	}
}

// setAway notes whether calls to s wait for something long: the shard itself.
func (h *Holder) setAway(s *shard, away bool) {
	if s.away != away {
		s.away = away
		for _, br := range s.awaited() {
			if x := br.txn.index; x != nil {
				x.shardsChanged = true
				h.watch(br.txn)
				continue
			}
			if away {
				h.standBackFrom(br)
			}
			h.progressChanged(br.txn)
		}
	}
}

// branchesPerTick is some tens of milliseconds of followShards.
const branchesPerTick = 4 * keyspace.MaxShards

// followShards is what setAway leaves to a tick for a transaction with many branches. Thousands of its shards
// can go away together, and to go through all its branches for each of them would take seconds.
func (h *Holder) followShards(t *Txn) {
	if t.index == nil || !t.index.shardsChanged {
		return
	}
	if h.followed >= branchesPerTick {
		h.watch(t)
		return
	}
	t.index.shardsChanged, h.followed = false, h.followed+len(t.branches)
	for _, c := range slices.Clone(t.calls) {
		if c.txn == t && slices.ContainsFunc(c.requests, func(r *request) bool { return r.isOut(c) && r.branch.shard.away }) {
			h.standBack(c)
		}
	}
	h.progressChanged(t)
}
