package holder

import (
	"slices"

	"rowlock/internal/net/wire"
)

// SetValidate makes c ask every owner whether the locks have been held without a break.
func (c *Call) SetValidate() { c.reset(validateOp) }

// startValidate sends each owner a PING. Any bad news comes before the PONG, and trust vouches for the rest.
func (h *Holder) startValidate(c *Call) {
	var few [8]*Link
	pinged := few[:0]
	for _, br := range c.txn.branches {
		r := br.route
		if br.state != holding || r.state == open && slices.Contains(pinged, r.link) {
			continue
		}
		if r.state == open {
			pinged = append(pinged, r.link)
		}
		h.sendFor(c, h.request(br, wire.Op_PING))
	}
}
