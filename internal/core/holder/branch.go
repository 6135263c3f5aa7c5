package holder

import (
	"rowlock/internal/clock"
	"rowlock/internal/core/list"
	"rowlock/internal/net/wire"
)

// A branch is a transaction's business with one shard. It keeps no keys.
type branch struct {
	txn      *Txn
	route    *route
	inRoute  list.Place[branch]
	index    int // in Txn.branches
	state    branchState
	lastCall uint64 // the latest that has asked for anything here

	// As the owner last said.
	weight    int64
	retained  []retained
	copied    bool // to a standby
	condemned bool // its transaction is a victim there, and no grant is still to come
	listed    int  // the edition of the tickets that it has, if it is prepared
	enlisting bool // a PREPARE is out
	// As it was last told.
	unreachedAt clock.Time // when the other shards were last told that its own is
	told        progress

	out, unsent   list.List[request] // each oldest first
	failedRanges  int                // the UNDOs among those that take a range back, which answers can show until then
	mayHoldRushed bool               // so its calls stay out of the line for a rush
	dated         clock.Time         // what places it in a backlog
	inLine        list.Place[branch] // for credit, or in one of its route's lines
}

// The states of a branch. A fresh one is simply forgotten, and any other at the answer to its RELEASE.
//
//	fresh ── a LOCK leaves ──► asked ── a call succeeds ──► holding ── its locks are lost ──► abandoned
//	                            │ ▲                          │ │
//	                            │ └── all has been undone ───┘ │
//	                            └────────► releasing ◄─────────┘
type branchState uint8

const (
	fresh     branchState = iota // no owner has heard of it
	asked                        // it has at most parts of open calls, which can be asked for again
	holding                      // the caller relies on its locks
	releasing                    // its RELEASE is out
	abandoned                    // likewise, but nobody waits for the answer
)

func (br *branch) isStalled() bool { return br.route.stalled.Has(&br.inLine) }

// requests yields the unanswered requests of br, those that have left first. The one in hand may be forgotten.
func (br *branch) requests(yield func(*request) bool) {
	for _, requests := range [...]*list.List[request]{&br.out, &br.unsent} {
		for q := range requests.All {
			if !yield(q) {
				return
			}
		}
	}
}

func (br *branch) become(state branchState) {
	br.countHolding(-1)
	br.state = state
	br.countHolding(+1)
}

func (br *branch) countHolding(n int) {
	if br.state == holding {
		br.txn.holds += n
		br.route.holders += n
	}
}

// weigh takes in the weight that an answer reports.
func (br *branch) weigh(weight int64) {
	br.txn.weight += weight - br.weight
	if br.weight = weight; weight > 0 {
		return
	}
	for i := range br.retained {
		br.retain(br.retained[i].tally, 0)
	}
}

// fewBranches are searched faster than a map is.
const fewBranches = 16

// branchIn returns nil if there is none, or no transaction.
func (t *Txn) branchIn(r *route) *branch {
	if t == nil {
		return nil
	}
	if t.byShard != nil {
		return t.byShard[r.shard]
	}
	for _, br := range t.branches {
		if br.route == r {
			return br
		}
	}
	return nil
}

// branchNamedIn returns the one that a notice is about, or nil.
func (h *Holder) branchNamedIn(notice *wire.Reply) *branch {
	if int(notice.Shard) >= len(h.routes) {
		return nil
	}
	return h.txns.get(notice.Txn).branchIn(&h.routes[notice.Shard])
}

// branch returns that of t in a shard, and makes it if need be.
func (h *Holder) branch(t *Txn, shard int) *branch {
	r := &h.routes[shard]
	if br := t.branchIn(r); br != nil {
		h.enlist(br)
		return br
	}
	if len(t.branches) == 0 {
		t.branches = t.firstBranches[:0]
		h.txns.put(t.Seq, t)
	}
	br := h.branches.get()
	br.txn, br.route, br.index = t, r, len(t.branches)
	r.branches.Push(&br.inRoute, br)
	t.branches = append(t.branches, br)
	if t.byShard != nil {
		t.byShard[r.shard] = br
	} else if len(t.branches) > fewBranches {
		t.byShard = map[uint32]*branch{}
		for _, br := range t.branches {
			t.byShard[br.route.shard] = br
		}
	}
	if len(t.branches) == 2 && t.weight == 0 {
		h.hurry(t.branches[0])
	}
	h.want(r)
	h.enlist(br)
	return br
}

// release needs the transaction's calls for locks to have failed. What has left is ahead of the RELEASE, and the rest never leaves.
func (h *Holder) release(br *branch, state branchState) {
	for q := range br.requests {
		h.forget(q)
	}
	if br.state == fresh {
		h.removeBranch(br)
		return
	}
	br.become(state)
	h.send(h.request(br, wire.Op_RELEASE))
}

func (h *Holder) removeBranch(br *branch) {
	t := br.txn
	last := len(t.branches) - 1
	t.branches[br.index], t.branches[last].index = t.branches[last], br.index
	t.branches[last], t.branches = nil, t.branches[:last]
	delete(t.byShard, br.route.shard)
	if last == 0 {
		t.branches, t.byShard = nil, nil
		clear(t.firstBranches[:]) // they would lead to the transactions that use those branches next
		h.txns.remove(t.Seq)
	}
	if br.copied {
		br.route.copies--
	}
	br.inRoute.Leave()
	br.inLine.Leave()
	clear(br.retained)
	*br = branch{retained: br.retained[:0]}
	h.branches.put(br)
}
