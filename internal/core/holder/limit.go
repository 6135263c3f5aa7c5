package holder

import (
	"bytes"
	"slices"

	"rowlock/internal/net/wire"
)

// clearWay follows a refusal for the limit that need not be the last word, so p is asked for again. See held/displace.go and held/pending.go.
func (h *Holder) clearWay(c *Call, p *part, reply *wire.Reply) {
	c.displaced = nil
	for _, b := range reply.Displaced {
		c.displaced = append(c.displaced, bytes.Clone(b))
	}
	var returned []uint64
	for span := range slices.Chunk(c.returned, 2) {
		returned = append(returned, span[0])
	}
	for _, number := range reply.Pending {
		switch o := c.txn.openCall(number); {
		case o == nil:
			returned = append(returned, number)
		case o.asks[0].shape != wire.Shape_RANGE: // it may wait elsewhere for long, while a range has only to be handed back
			h.giveBackIn(o, p.branch)
		}
	}
	if c.returned = c.txn.returnedAround(returned); !c.fitsItsRequests() {
		h.turnDown(c, refusal(p.ask.table, reply))
	}
}

// fitsItsRequests is false if a LOCK of c would be too long. A node closes the connection for that, and it would be repeated on the next.
func (c *Call) fitsItsRequests() bool {
	const otherFields = wire.MaxLabel + 384
	room := wire.MaxRequest - otherFields - (&wire.Request{Displaced: c.displaced, Returned: c.returned}).SizeVT()
	if c.op == pickOp { // its later rounds are not packed yet
		return room >= wire.MaxKeyBytes
	}
	return !slices.ContainsFunc(c.frames, func(f frame) bool { return len(f.packed) > room })
}

// returnedAround widens calls that have returned to the spans between the open ones, in the form of wire.Request.
func (t *Txn) returnedAround(calls []uint64) (spans []uint64) {
	slices.Sort(calls)
	var first uint64
	endAt := func(end uint64) {
		if inSpan, _ := slices.BinarySearch(calls, end); inSpan > 0 {
			spans, calls = append(spans, first, end), calls[inSpan:]
		}
	}
	for o := range t.locking.all {
		if endAt(o.first); len(calls) == 0 {
			break
		}
		first = o.first + uint64(len(o.all)) + 1
	}
	endAt(t.lastCall + 1)
	return spans
}
