package driver

import (
	"errors"
	"fmt"
	"slices"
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
	if d.config.longestSilence() < wire.LongestBreak+longestChance+patiencePerHandshake*old.roundTrip {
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
	if due && d.ctx.Err() == nil {
		d.relayAt(invitation.Text, old).request(old, invitation.Ticket, now)
	}
}

// An owner that stalls silences all its relayed links, and their clients dial it. Once it runs again it answers both the dials and
// the trunks. If the dials won, it would be crowded again just when it has a pile to work off. So the relay gets a moment's start.
const leastChance, longestChance = 2 * wire.Tick, wire.LongAfter

// giveRelayAChance comes before the holder is offered a connection to addr, which took so long to make.
func (d *Driver) giveRelayAChance(addr string, took time.Duration) {
	isRelayed := false
	d.attempts.with(addr, func(t *target) { isRelayed = t.latest != nil && t.latest.relay != nil })
	if isRelayed {
		_ = clock.Sleep(d.ctx, min(max(took, leastChance), longestChance)) // the caller looks at the context
	}
}

// A relay is a driver's one connection to a node that relays for owners. The requests of a step to all those owners share a packet.
// It belongs to whoever has the holder, and lasts for as long as it has a link.
type relay struct {
	pipe  // its stream is nil while it is being dialled
	addr  string
	links []relayed // at most two for each owner, so a list will do
	last  uint64    // of their numbers
	frame wire.Relayed
}

// A relayed is a conn through a relay. The holder gets it only once the relay has opened it, so a relay that is dead takes no link with it.
type relayed struct {
	*conn
	replaces *conn // nil once the holder has it
	ticket   uint64
	invited  clock.Time
}

// relayAt returns the relay at addr. It dials one that is new, or that has yet to open the last link that was to replace old.
func (d *Driver) relayAt(addr string, old *conn) *relay {
	r := d.relays[addr]
	if r != nil && r.stream != nil && slices.ContainsFunc(r.links, func(l relayed) bool { return l.replaces != nil && l.addr == old.addr }) {
		r.giveUp()
	}
	if r = d.relays[addr]; r == nil {
		r = &relay{pipe: pipe{driver: d}, addr: addr}
		d.relays[addr] = r
		d.running.Go(r.run)
	}
	return r
}

// request asks for a link that is to replace old.
func (r *relay) request(old *conn, ticket uint64, now clock.Time) {
	r.last++
	r.links = slices.DeleteFunc(r.links, func(l relayed) bool { return r.stream == nil && l.addr == old.addr })
	r.links = append(r.links, relayed{&conn{pipe: &r.pipe, addr: old.addr, relay: r, number: r.last}, old, ticket, now})
	if r.stream != nil {
		r.queue(&wire.Relayed{Link: r.last, Ticket: ticket}, now)
	}
}

// run makes the connection, and reads it until it ends.
func (r *relay) run() {
	d := r.driver
	stream, err := d.open(d.ctx, r.addr, func() {})
	if err == nil {
		stream.RaiseLimit(wire.Envelope)
		d.withUrgency(func(_ *holder.Holder, now clock.Time) {
			if r.stream = stream; r.closing.Load() {
				r.close()
				return
			}
			r.queue(&wire.Request{Op: wire.Op_HELLO, Hello: &wire.Hello{Token: d.token[:], WantsRelay: true}}, now)
			for _, l := range r.links {
				r.queue(&wire.Relayed{Link: l.number, Ticket: l.ticket}, now)
			}
		})
		err = r.read(r.receive)
	}
	d.withUrgency(func(_ *holder.Holder, now clock.Time) {
		for r.giveUp(); len(r.links) > 0; {
			r.breakOff(r.links[0].conn, err, now)
		}
	})
}

// giveUp closes the connection. To each of its links that is an ordinary break.
func (r *relay) giveUp() {
	if r.driver.relays[r.addr] == r {
		delete(r.driver.relays, r.addr)
	}
	if wasClosing := r.closing.Swap(true); !wasClosing && r.stream != nil {
		r.close()
	}
}

func (r *relay) send(c *conn, request *wire.Request) {
	size := request.SizeVT()
	r.frame.Link, r.frame.Message = c.number, slices.Grow(r.frame.Message[:0], size)[:size]
	_, _ = request.MarshalToSizedBufferVT(r.frame.Message) // generated code fails only for a wrong size
	r.queue(&r.frame, clock.Time(request.Sent))
}

func (r *relay) find(number uint64) int {
	return slices.IndexFunc(r.links, func(l relayed) bool { return l.number == number })
}

// hangUp ends c, unless it has ended already.
func (r *relay) hangUp(c *conn) {
	i := r.find(c.number)
	if i < 0 {
		return
	}
	if r.links = slices.Delete(r.links, i, i+1); c.link != nil {
		r.driver.attempts.noteEnded(c)
	}
	if len(r.links) == 0 {
		r.giveUp()
	} else if !r.closing.Load() {
		r.queue(&wire.Relayed{Link: c.number, Closed: true}, clock.Now())
	}
}

func (r *relay) breakOff(c *conn, why error, now clock.Time) {
	if r.hangUp(c); c.link != nil {
		r.driver.holder.Disconnected(c.link, c, why, now)
	}
}

var errClosedByRelay = errors.New("the connection broke: its relay has closed it")

// receive is a transport.Handler.
func (r *relay) receive(message []byte, now clock.Time) error {
	d, handedOver := r.driver, false
	for more := true; more; message, more = r.stream.Next() {
		var m wire.Relayed
		if err := m.UnmarshalVTUnsafe(message); err != nil {
			return fmt.Errorf("malformed reply: %w", err)
		}
		switch i := r.find(m.Link); {
		case i < 0 || r.closing.Load():
		case m.Closed:
			r.breakOff(r.links[i].conn, errClosedByRelay, now)
		case r.links[i].replaces != nil && m.Ticket != r.links[i].ticket:
			return errors.New("the relay has refused the connection")
		case r.links[i].replaces != nil:
			r.changeOver(&r.links[i], now)
		default:
			if err := r.links[i].take(m.Message, now); err != nil {
				return err
			}
			handedOver = handedOver || endsAWait(&d.reply)
		}
	}
	if handedOver && d.readers != nil {
		d.readers.NoteHandOver()
	}
	return nil
}

// changeOver offers the holder a link that the relay has opened.
func (r *relay) changeOver(opened *relayed, now clock.Time) {
	d, l := r.driver, *opened // the holder's hanging up can move the list
	opened.replaces = nil
	if l.link = d.holder.Relayed(l.replaces.link, l.replaces, l.conn, now); l.link == nil {
		r.hangUp(l.conn)
	} else {
		d.attempts.noteInUse(l.conn, l.invited)
	}
}
