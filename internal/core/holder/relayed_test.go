package holder

import (
	"testing"
	"time"

	"rowlock/internal/net/wire"
)

const callsPerTick = 10

// A crowd is a steady load on an owner that falls silent, and then has its client move to a relay.
type crowd struct {
	*rig
	calls []*Call
}

func newCrowd(t *testing.T) *crowd {
	c := &crowd{rig: newRig(t)}
	c.holding(0)
	for range 900 * time.Millisecond / TickEvery {
		c.tick()
	}
	if c.routes[0].backlogs.len() == 0 {
		t.Fatal("the silence has left no backlog")
	}
	old := c.conn
	c.conn = new(script)
	c.link = c.Relayed(c.link, old, c.conn, c.clock)
	c.conn.echo, c.clock = c.conn.unread[0].Sent, c.clock.Add(time.Millisecond) // later answers wait for a batch
	c.reply(&wire.Reply{Kind: wire.Kind_WELCOME, Cluster: &wire.Cluster{Id: "c", Shards: shards}, Routes: c.served()})
	return c
}

func (c *crowd) tick() {
	for range callsPerTick {
		c.calls = append(c.calls, c.lock(c.begin(), 0))
		c.clock = c.clock.Add(TickEvery / callsPerTick)
	}
	for c.Tick(c.clock); c.Busy(); {
		c.Work(c.clock)
	}
}

// serve grants all that has been sent, a tick after it left. It calls each before every tick.
func (c *crowd) serve(length time.Duration, each func()) {
	for range length / TickEvery {
		sent := c.conn.unread
		c.conn.unread = nil
		each()
		c.tick()
		for _, q := range sent {
			switch c.conn.echo = q.Sent; q.Op {
			case wire.Op_LOCK:
				c.grant(q)
			case wire.Op_RESUME:
				c.answer(q, &wire.Reply{})
			default:
				c.answer(q, &wire.Reply{Kind: wire.Kind_PONG})
			}
		}
	}
}

func TestABacklogEndsSoonBehindARelay(t *testing.T) {
	c := newCrowd(t)
	c.serve(1500*time.Millisecond, func() {})
	if n := c.routes[0].backlogs.len(); n > 0 {
		t.Errorf("%d calls are still held back", n)
	}
}

func TestAPileThatShrinksIsNotRefused(t *testing.T) {
	c := newCrowd(t)
	c.overloaded, c.credit = true, c.link.spent
	c.serve(4*time.Second, func() { c.credit += (callsPerTick + 3) * wire.CallCost })
	for i, call := range c.calls {
		if call.Err != nil {
			t.Fatalf("call %d of %d: %v", i, len(c.calls), call.Err)
		}
	}
}

func TestALinkStaysWithARelayThatBringsItsOwnersLateReplies(t *testing.T) {
	for name, repliesCome := range map[string]bool{"the owner has stalled": true, "the relay is dead": false} {
		c := newCrowd(t)
		c.serve(1500*time.Millisecond, func() {})
		for range 2 * silentAfter / TickEvery {
			c.tick()
		}
		if repliesCome {
			c.conn.echo = c.conn.unread[0].Sent
			c.answer(c.conn.unread[0], &wire.Reply{Kind: wire.Kind_PONG})
		}
		if stays := c.Connected(c.link.addr, new(script), time.Millisecond, c.clock) == nil; stays != repliesCome {
			t.Errorf("%s: it stays: %t", name, stays)
		}
	}
}
