package holder

import "rowlock/internal/net/wire"

// together runs ask, which makes one request of the kind op at each of the branches of t, and sends those to one node in one frame.
// Each is still answered, and sent again, by itself.
func (h *Holder) together(t *Txn, op wire.Op, ask func()) {
	h.gathering = op
	ask()
	h.gathering = 0
	for _, l := range h.gathered {
		h.sendGathered(l, t, op)
	}
	h.gathered = h.gathered[:0]
}

// gather takes the place of send meanwhile.
func (h *Holder) gather(l *Link, t *Txn, r *wire.Request) {
	if len(l.gathered) == 0 {
		h.gathered = append(h.gathered, l)
	}
	l.gathered = append(l.gathered, wire.Piggyback{uint64(r.Shard), r.Epoch, r.Id})
	if len(l.gathered) == wire.MaxPiggybacks {
		h.sendGathered(l, t, r.Op)
	}
}

func (h *Holder) sendGathered(l *Link, t *Txn, op wire.Op) {
	if len(l.gathered) == 0 {
		return
	}
	out, first := h.newRequest(op), l.gathered[0]
	h.also = wire.PackPiggybacks(h.also[:0], l.gathered[1:])
	out.Txn, out.Shard, out.Epoch, out.Id, out.Also = t.Seq, uint32(first[0]), first[1], first[2], h.also
	l.gathered = l.gathered[:0]
	h.send(l, out)
}

// receivePiggybacks handles the answers that came in the frame of r. They are older than r.
func (h *Holder) receivePiggybacks(l *Link, r *wire.Reply) {
	for done := range wire.Piggybacks(r.Done) {
		if t := h.txns[done[0]]; t != nil {
			h.piggyback.Id, h.piggyback.RecordId = done[1], int64(done[2])
			h.answer(t, l, &h.piggyback)
		}
	}
}
