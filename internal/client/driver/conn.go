package driver

import (
	"fmt"
	"sync/atomic"
	"time"

	"rowlock/internal/clock"
	"rowlock/internal/core/holder"
	"rowlock/internal/net/transport"
	"rowlock/internal/net/wire"
)

// Transactions that were granted together end about together. At a node that is full of packets, their releases wait so long for one another.
const linger = time.Millisecond

// A pipe is a real connection. One to an owner carries one conn, and one to a relay carries a conn for each of several owners.
type pipe struct {
	driver  *Driver
	stream  *transport.Conn
	closing atomic.Bool
	paced   atomic.Bool // its node is full of packets
	ride    ride        // belongs to whoever has the holder
}

// A conn is a holder.Conn. It belongs to whoever has the holder.
type conn struct {
	*pipe
	addr  string // its node's
	link  *holder.Link
	relay *relay // nil unless the pipe ends at one

	number uint64 // at its relay

	// See sound.
	echo      clock.Time    // when the latest request left that the node has heard
	asked     clock.Time    // when a request left that it has yet to answer, if that is after echo
	roundTrip time.Duration // the shortest yet
	losses    int64
	lossesAt  clock.Time
}

func (c *conn) Send(r *wire.Request) {
	if c.asked <= c.echo {
		c.asked = clock.Time(r.Sent)
	}
	if c.relay != nil {
		c.relay.send(c, r)
	} else {
		c.queue(r, clock.Time(r.Sent))
	}
}

func (c *conn) Close() {
	if c.relay != nil {
		c.relay.hangUp(c)
	} else {
		c.close()
	}
}

func (p *pipe) queue(m transport.Message, now clock.Time) {
	p.driver.riders.board(p, p.stream.Queue(m), now)
}

func (p *pipe) close() {
	p.closing.Store(true)
	p.driver.riders.schedule(p, clock.Now())
}

func (p *pipe) flush() {
	switch {
	case p.closing.Load():
		p.stream.Close()
	case p.paced.Load():
		time.AfterFunc(linger, p.stream.Flush)
	default:
		p.stream.Flush()
	}
}

// read returns when the connection has ended.
func (p *pipe) read(receive transport.Handler) (err error) {
	if d := p.driver; d.readers != nil {
		err = d.readers.Join(p.stream, receive)
	} else {
		err = p.stream.InSteps(d.receive, receive)
	}
	return fmt.Errorf("the connection broke: %w", err)
}

// receive is the transport.Handler of a conn that has its pipe to itself. It takes one message, and those that arrived with it.
func (c *conn) receive(message []byte, now clock.Time) error {
	d, first, handedOver := c.driver, c.echo == 0, false
	for more := true; more; message, more = c.stream.Next() {
		if err := c.take(message, now); err != nil {
			return err
		}
		handedOver = handedOver || endsAWait(&d.reply)
	}
	if handedOver && d.readers != nil {
		d.readers.NoteHandOver()
	}
	c.noteLosses(now)
	c.paced.Store(d.reply.PaceNs > 0)
	if first {
		d.answer.Send()
	}
	return nil
}

func endsAWait(r *wire.Reply) bool {
	return r.WaitedNs > 0 && r.Status == wire.Status_OK && r.Blocker == nil
}

// take handles one reply, and leaves it in Driver.reply.
func (c *conn) take(message []byte, now clock.Time) error {
	d, reply := c.driver, &c.driver.reply
	if err := reply.Decode(message); err != nil {
		return fmt.Errorf("malformed reply: %w", err)
	}
	if echo := clock.Time(reply.Echo); echo > c.echo {
		if took := now.Sub(echo); c.echo == 0 || took < c.roundTrip {
			c.roundTrip = took
		}
		c.echo = echo
	}
	if d.holder.Receive(c.link, c, reply, now); reply.Kind == wire.Kind_RELAY {
		d.follow(c, reply, now)
	}
	return nil
}
