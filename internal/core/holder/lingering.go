package holder

import (
	"slices"

	"rowlock/internal/clock"
	"rowlock/internal/core/fifo"
	"rowlock/internal/net/wire"
)

// A call that fails leaves nothing (rule 2 of the contract), also if its transaction is a deadlock's victim. The transaction ends at once,
// but a call of several parts is handed back only when their owners have taken those back. That uses up the victim's time to undo its work
// (rule 15), so it waits for no shard that is away, for no longer than the route should take, and never for over half of that time.
type lingering struct {
	in    *Txn // unless nil, the call has finished, and has yet to be handed back
	left  []leftover
	until clock.Time
}

// A leftover is a part that may have been granted. It does not point to its request, whose memory is reused.
type leftover struct {
	shard *shard
	id    uint64
}

// noteLeftovers comes before c is abandoned, which withdraws them.
func (h *Holder) noteLeftovers(c *Call) {
	for _, r := range c.requests {
		if !c.spans || !r.isOut(c) || !r.sent || r.passive || !r.branch.shard.bound {
			continue
		}
		s, l := r.branch.shard, &c.lingering
		l.left = append(l.left, leftover{s, r.id})
		l.until = max(l.until, h.now.Add(min(2*s.link.distance()+wire.LongAfter, undoGrace/2)))
	}
}

func (o leftover) mayBlock(t *Txn) bool {
	br := t.branchIn(o.shard)
	if br == nil || o.shard.away {
		return false
	}
	_, unanswered := br.findRequest(o.id)
	return unanswered || br.belief >= releasing
}

// handBack is the last step of a call of t.
func (h *Holder) handBack(t *Txn, c *Call) {
	if len(c.lingering.left) == 0 {
		h.env.Finished(c)
		return
	}
	c.lingering.in, t.lingering = t, append(t.lingering, c)
	h.watch(t)
}

// tendLingering hands back the calls in their order, so that an answer costs no walk over them all.
func (h *Holder) tendLingering(t *Txn) {
	for len(t.lingering) > 0 {
		c := t.lingering[0]
		l := &c.lingering
		for len(l.left) > 0 && !l.left[0].mayBlock(t) {
			l.left = l.left[1:]
		}
		if len(l.left) > 0 && h.now < l.until && !h.closed {
			h.watch(t)
			return
		}
		h.stopLingering(c)
	}
}

func (h *Holder) stopLingering(c *Call) {
	t := c.lingering.in
	t.lingering, c.lingering = fifo.Delete(t.lingering, slices.Index(t.lingering, c)), lingering{}
	h.env.Finished(c)
}
