package holder

import (
	"fmt"

	"rowlock/internal/net/wire"
)

// A request that no owner will ever take is a bug in this client. It must cost only its own transaction: if it closed the link,
// it would be repeated on the next, and cut all the others off from that node. The transaction is aborted, since nobody knows any more
// whether it holds what its caller believes.

// abortIfInvalid comes before an answer is handled. A LOCK that is refused has changed nothing, so only its call fails.
func (h *Holder) abortIfInvalid(reply *wire.Reply) {
	if reply.Status != wire.Status_INVALID {
		return
	}
	if q := h.out.get(reply.Id); q != nil && q.op != wire.Op_LOCK {
		h.abort(q.branch.txn, fmt.Errorf("shard %d refused its %s: %s", q.branch.route.shard, q.op, reply.Text))
	}
}

// abortOverlong is for the requests that write has left out. It could not abort anybody in the middle of its caller's step.
func (h *Holder) abortOverlong() {
	for n := h.slice(); n > 0 && len(h.overlong) > 0; n-- {
		t := h.txns.get(h.overlong[0])
		if h.overlong = h.overlong[1:]; t != nil {
			h.abort(t, fmt.Errorf("one of its requests has more than the %d bytes that a node takes", wire.MaxRequest))
		}
	}
}
