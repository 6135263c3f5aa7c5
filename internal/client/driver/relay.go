package driver

import (
	"time"

	"rowlock/internal/clock"
	"rowlock/internal/core/holder"
	"rowlock/internal/net/wire"
)

// A relay may be out of this client's reach, or fail it again and again. So each invitation that it follows doubles the time for which
// it ignores that owner's next, and one that has served for the longest such pause clears that.
const firstRelayPause, longestRelayPause = wire.LongestBreak / 2, 30 * time.Second

// follow moves the link of old to the relay that its owner has named. It must be called during a step.
func (d *Driver) follow(old *conn, invitation *wire.Reply, now clock.Time) {
	if d.config.longestSilence() < wire.LongestBreak+patiencePerHandshake*old.roundTrip {
		return // if the relay fell silent, locks could go before the client had noticed and come back
	}
	due := false
	d.attempts.with(old.addr, func(t *target) {
		since := now.Sub(t.invited)
		if due = since >= t.relayPause; !due {
			return
		}
		if t.invited, t.relayPause = now, min(max(2*t.relayPause, firstRelayPause), longestRelayPause); since > longestRelayPause+wire.LongestBreak {
			t.relayPause = firstRelayPause
		}
	})
	if relay, ticket := invitation.Text, invitation.Ticket; due && d.ctx.Err() == nil {
		d.running.Go(func() { d.connectThrough(relay, ticket, old) })
	}
}

// connectThrough is connect for a link that is to replace old.
func (d *Driver) connectThrough(relay string, ticket uint64, old *conn) {
	began := time.Now()
	if stream, err := d.open(d.ctx, relay, func() {}); err == nil {
		c := &conn{driver: d, stream: stream, addr: old.addr, relayed: true}
		d.use(c, began, func(h *holder.Holder, now clock.Time) *holder.Link { return h.Relayed(old.link, old, c, ticket, now) })
	}
}
