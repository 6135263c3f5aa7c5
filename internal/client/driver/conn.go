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

// A conn is a holder.Conn on a real connection.
type conn struct {
	driver  *Driver
	stream  *transport.Conn
	addr    string // its node's
	relayed bool   // so the stream ends at another
	link    *holder.Link
	closing atomic.Bool
	paced   atomic.Bool // its node is full of packets

	// These belong to whoever has the holder. See sound.
	echo      clock.Time    // when the latest request left that the node has heard
	asked     clock.Time    // when a request left that it has yet to answer, if that is after echo
	roundTrip time.Duration // the shortest yet
	losses    int64
	lossesAt  clock.Time
	ride      ride
}

func (c *conn) Send(r *wire.Request) {
	if c.asked <= c.echo {
		c.asked = clock.Time(r.Sent)
	}
	c.driver.riders.board(c, c.stream.Queue(r), clock.Time(r.Sent))
}

func (c *conn) Close() {
	c.closing.Store(true)
	c.driver.riders.schedule(c, clock.Now())
}

func (c *conn) flush() {
	switch {
	case c.closing.Load():
		c.stream.Close()
	case c.paced.Load():
		time.AfterFunc(linger, c.stream.Flush)
	default:
		c.stream.Flush()
	}
}

// read returns when the connection has ended.
func (c *conn) read() (err error) {
	if d := c.driver; d.readers != nil {
		err = d.readers.Join(c.stream, c.receive)
	} else {
		err = c.stream.InSteps(d.receive, c.receive)
	}
	return fmt.Errorf("the connection broke: %w", err)
}

// receive is a transport.Handler. It takes one message, and those that arrived with it.
func (c *conn) receive(message []byte, now clock.Time) error {
	d, reply := c.driver, &c.driver.reply
	first, handedOver := c.echo == 0, false
	for more := true; more; message, more = c.stream.Next() {
		if err := reply.Decode(message); err != nil {
			return fmt.Errorf("malformed reply: %w", err)
		}
		if echo := clock.Time(reply.Echo); echo > c.echo {
			if took := now.Sub(echo); c.echo == 0 || took < c.roundTrip {
				c.roundTrip = took
			}
			c.echo = echo
		}
		handedOver = handedOver || reply.WaitedNs > 0 && reply.Status == wire.Status_OK && reply.Blocker == nil
		if d.holder.Receive(c.link, c, reply, now); reply.Kind == wire.Kind_RELAY {
			d.follow(c, reply, now)
		}
	}
	if handedOver && d.readers != nil {
		d.readers.NoteHandOver()
	}
	c.noteLosses(now)
	c.paced.Store(reply.PaceNs > 0)
	if first {
		d.answer.Send()
	}
	return nil
}
