package holder

import (
	"slices"

	"rowlock/internal/net/wire"
)

// A count can fail for what may never be held. The call is then counted again once that is known:
//
//   - In a whole table, another call's sharing keys may never be granted, or its writing keys may widen a range over
//     this one's. The call is deferred until one of the open calls has ended. It takes no room meanwhile, so no two wait for each other.
//   - In a sharded table, it fits once some keys have been given back. It waits for their shards, as if it had a part there.

// A callSet stands for the open calls of a transaction. It changes whenever one begins or ends.
type callSet struct {
	latest uint64
	open   int
}

func (t *Txn) callSet() callSet { return callSet{t.lastCall, t.locking.len} }

// awaitDecision is for a call that has given back its parts, and has no count to come.
func (h *Holder) awaitDecision(c *Call) {
	t, hasRivals := c.txn, true
	for i := range c.asks {
		a := &c.asks[i]
		if a.basis == undecided && !t.recounts[a.table].hasAdmitted() {
			hasRivals = false
		}
		a.basis = deferred
	}
	for i := range c.parts {
		c.parts[i].coarsens = false
	}
	if c.keepsRoom = false; hasRivals && c.countedAmong == t.callSet() {
		h.watch(t)
		return
	}
	c.unreserve()
	c.admit()
	h.step(c)
}

func (r *recount) hasAdmitted() bool {
	for _, a := range r.asks {
		if a.isAdmitted() {
			return true
		}
	}
	return false
}

// awaitUndos reports whether so many entries of a sharded table may be about to go. The counter then waits to hear from their shards.
func (h *Holder) awaitUndos(r *recount, counter *Call, excess int) bool {
	y := r.txn.tallies[r.table]
	var undoing []*branch
	for _, br := range r.txn.branches {
		going := 0
		if br.isUndoing() {
			going = br.shareOf(y).entries
		}
		for _, q := range slices.Concat(br.out.snapshot(), br.unsent.snapshot()) {
			if q.undo.table == r.table {
				going += q.undo.reserved
			}
		}
		if going > 0 {
			undoing, excess = append(undoing, br), excess-going
		}
	}
	if excess > 0 || len(undoing) == 0 {
		return false
	}
	counter.askIn(r.table).basis = uncounted
	for _, br := range undoing {
		h.sendFor(counter, h.request(br, wire.Op_PING))
	}
	return true
}
