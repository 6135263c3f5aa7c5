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
	for _, number := range reply.Pending {
		switch o := c.txn.openCall(number); {
		case o == nil:
			c.returned = append(c.returned, number)
		case o.asks[0].shape != wire.Shape_RANGE: // it may wait elsewhere for long, while a range has only to be handed back
			h.giveBackIn(o, p.branch)
		}
	}
	slices.Sort(c.returned)
}
