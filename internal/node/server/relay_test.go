package server

import (
	"math"
	"net"
	"slices"
	"sync"
	"testing"
	"time"

	"rowlock/internal/core/keyspace"
	"rowlock/internal/net/transport"
	"rowlock/internal/net/wire"
	"rowlock/internal/node/callers"
	"rowlock/internal/node/callers/callerstest"
)

// relayTo makes r a relay, and gives the owner's end of its trunk to serve.
func (r *rig) relayTo(ticket uint64, serve func(*transport.Conn)) {
	l, err := net.Listen("tcp", "127.0.0.1:0")
	r.must(err)
	callerstest.ServeLinks(r.T, l, 64<<20, func(link *callers.Link) { serve(link.Conn) })
	var relaying sync.WaitGroup
	r.Cleanup(relaying.Wait)
	trunk := (&rig{T: r.T, addr: l.Addr().String()}).connect()
	trunk.send(&wire.Request{Op: wire.Op_HELLO, Hello: &wire.Hello{Token: token}})
	relaying.Go(func() { r.server.Relay(trunk.conn, ticket) })
	for open := false; !open; time.Sleep(time.Millisecond) {
		r.server.relay.mu.Lock()
		open = slices.ContainsFunc(r.server.relay.uplinks, func(u *uplink) bool { return u.ticket == ticket })
		r.server.relay.mu.Unlock()
	}
}

// idleOwner gives r a trunk, and returns the other end, which the test is to play.
func (r *rig) idleOwner(ticket uint64) relayEnd {
	ends := make(chan *transport.Conn)
	r.relayTo(ticket, func(end *transport.Conn) {
		end.RaiseLimit(wire.MaxRequest) // as a real trunk has
		ends <- end
		<-r.Context().Done()
	})
	return relayEnd{r, <-ends}
}

// A relayEnd is a client's or an owner's connection to a relay.
type relayEnd struct {
	*rig
	conn *transport.Conn
}

// openLinks returns a client's connection with a link for each ticket, whose number is that ticket.
func (r *rig) openLinks(tickets ...uint64) relayEnd {
	l := r.connect()
	l.send(&wire.Request{Op: wire.Op_HELLO, Hello: &wire.Hello{Token: token, WantsRelay: true}})
	c := relayEnd{r, l.conn}
	for _, ticket := range tickets {
		c.write(&wire.Relayed{Link: ticket, Ticket: ticket})
		if answer := c.read(); answer.Link != ticket || answer.Ticket != ticket || answer.Closed {
			r.Fatalf("link %d was not opened: %v", ticket, answer)
		}
	}
	return c
}

func (e relayEnd) write(frames ...*wire.Relayed) {
	for _, m := range frames {
		e.conn.Queue(m)
	}
	e.conn.Flush()
}

func (e relayEnd) read() *wire.Relayed {
	e.Helper()
	e.must(e.conn.Stream().SetReadDeadline(time.Now().Add(time.Minute)))
	frame, err := e.conn.Read()
	e.must(err)
	m := new(wire.Relayed)
	e.must(m.UnmarshalVT(frame))
	return m
}

func (e relayEnd) request(link uint64, r *wire.Request) *wire.Relayed {
	message, err := r.MarshalVT()
	e.must(err)
	return &wire.Relayed{Link: link, Message: message}
}

// flood sends a HELLO and so many requests.
func (e relayEnd) flood(link uint64, requests int) {
	e.write(e.request(link, &wire.Request{Op: wire.Op_HELLO, Hello: &wire.Hello{Token: token, Generation: 1, LeaseNs: int64(time.Minute)}}))
	e.write(slices.Repeat([]*wire.Relayed{e.request(link, &wire.Request{Op: wire.Op_PING})}, requests)...)
}

// Another caller's renewal waits for all that the trunk carries.
func TestATrunkCarriesOnlyAWindowOfOneCallersRequests(t *testing.T) {
	r := newRig(t)
	owner := r.idleOwner(1)
	r.openLinks(1).flood(1, 10*callerWindow)
	for range 3 {
		for range callerWindow {
			owner.read()
		}
		if owner.write(&wire.Relayed{Sent: 1}); owner.read().Link != 0 {
			t.Fatalf("a ping lies behind over %d requests of one caller", callerWindow)
		}
		owner.write(&wire.Relayed{Handled: callerWindow})
	}
}

func TestARelayedLinkIsServedBeyondItsFirstWindow(t *testing.T) {
	owner, relay := newRig(t), newRig(t)
	relay.relayTo(1, func(end *transport.Conn) { owner.server.NewTrunk(end, relay.addr, 1).Serve() })
	c := relay.openLinks(1)
	c.flood(1, 3*callerWindow)
	c.write(c.request(1, lockRequest(1, 1, keyspace.Int(2))))
	for reply := new(wire.Reply); reply.Kind != wire.Kind_ANSWER; {
		relay.must(reply.Decode(c.read().Message))
	}
}

func TestAnOwnerThatStandsStillHoldsUpNoLinkToAnother(t *testing.T) {
	r := newRig(t)
	_, well := r.idleOwner(1), r.idleOwner(2)
	c := r.openLinks(1, 2)
	c.flood(1, callerWindow+10)
	c.write(&wire.Relayed{Link: 2, Message: []byte("request")})
	passed := well.read()
	well.write(&wire.Relayed{Link: passed.Link, Message: []byte("reply")}, &wire.Relayed{Handled: 1})
	if got := c.read(); string(passed.Message) != "request" || got.Link != 2 || string(got.Message) != "reply" {
		t.Errorf("the owner got %v, and the client %v", passed, got)
	}
}

// A settlement's frames have filled the trunk to an owner that stands still. Another client has only renewed its lease there.
func TestAFullTrunkHoldsUpNoBystandersLinkToAnotherOwner(t *testing.T) {
	r := newRig(t)
	stalled, well := r.idleOwner(1), r.idleOwner(2)
	settlement, bystander := r.openLinks(1), r.openLinks(1, 2)
	unsent := func() int {
		r.server.relay.mu.Lock()
		defer r.server.relay.mu.Unlock()
		return r.server.relay.uplinks[0].conn.Unsent()
	}
	frames := 0
	for ; unsent() <= congestedBytes; frames++ {
		time.Sleep(time.Millisecond)
		settlement.write(&wire.Relayed{Link: 1, Message: make([]byte, wire.MaxRequest)})
	}
	const turns = 3
	for turn := range byte(turns) {
		bystander.write(&wire.Relayed{Link: 1, Message: []byte{turn}}, &wire.Relayed{Link: 2, Message: []byte("request")})
		stalled.write(&wire.Relayed{Link: math.MaxUint64}) // or the relay would give up the trunk
		if got := well.read(); string(got.Message) != "request" {
			t.Fatalf("the owner that is well got %v", got)
		}
	}
	for renewals := byte(0); frames > 0 || renewals < turns; stalled.write(&wire.Relayed{Handled: 1}) {
		switch got := stalled.read().Message; {
		case len(got) == wire.MaxRequest:
			frames--
		case slices.Equal(got, []byte{renewals}):
			renewals++
		default:
			t.Fatalf("the owner runs again, and gets %v in place of renewal %d", got, renewals)
		}
	}
}

func TestTheRepliesOfSeveralOwnersWaitForOneAnother(t *testing.T) {
	r := newRig(t)
	owners := []relayEnd{r.idleOwner(1), r.idleOwner(2)}
	c := r.openLinks(1, 2)
	owners[0].write(&wire.Relayed{Sent: 1, BatchNs: int64(time.Hour)})
	owners[0].read()
	c.write(&wire.Relayed{Link: 1, Message: []byte("a")}, &wire.Relayed{Link: 2, Message: []byte("b")})
	awaitRelay := func(done func(*relay) bool) {
		for isDone, end := false, time.Now().Add(time.Minute); !isDone; time.Sleep(time.Millisecond) {
			r.server.relay.mu.Lock()
			isDone = done(&r.server.relay)
			if r.server.relay.mu.Unlock(); time.Now().After(end) {
				t.Fatal("the relay has kept nothing back")
			}
		}
	}
	awaitRelay(func(r *relay) bool { return r.uplinks[1].gathered == 1 })
	r.server.relay.flush()
	owners[0].write(&wire.Relayed{Link: owners[0].read().Link, Message: []byte("a")}, &wire.Relayed{Handled: 1})
	awaitRelay(func(r *relay) bool { return len(r.uplinks[0].windows.inOrder) == 0 && len(r.answered) == 1 })
	owners[1].write(&wire.Relayed{Link: owners[1].read().Link, Message: []byte("b")}, &wire.Relayed{Handled: 1})
	c.read()
	if _, cameWithIt := c.conn.Next(); !cameWithIt {
		t.Error("the second reply has a packet of its own")
	}
}

func TestATrunksEndClosesOnlyItsOwnLinks(t *testing.T) {
	r := newRig(t)
	dying, well := r.idleOwner(1), r.idleOwner(2)
	c := r.openLinks(1, 2)
	dying.conn.Close()
	if got := c.read(); got.Link != 1 || !got.Closed {
		t.Errorf("the client is told %v", got)
	}
	if c.write(&wire.Relayed{Link: 2, Message: []byte("request")}); string(well.read().Message) != "request" {
		t.Error("the other link has broken")
	}
}

func TestARelayTakesNothingOnAClientsWord(t *testing.T) {
	r := newRig(t)
	owner := r.idleOwner(1)
	c := r.openLinks(1)
	for name, ticket := range map[string]uint64{"an unknown ticket": 9, "a second link to one owner": 1} {
		if c.write(&wire.Relayed{Link: 5, Ticket: ticket}); !c.read().Closed {
			t.Errorf("it has accepted %s", name)
		}
	}
	c.write(&wire.Relayed{Link: 1, Caller: "admin", From: "afar", Handled: 5, Message: make([]byte, wire.MaxRequest)})
	if got := owner.read(); got.Caller == "admin" || got.From == "afar" || got.Handled != 0 || len(got.Message) != wire.MaxRequest {
		t.Errorf("the owner is told of %s at %s, with %d bytes", got.Caller, got.From, len(got.Message))
	}
	if c.write(&wire.Relayed{Link: 1, Message: make([]byte, wire.MaxRequest+1)}); !owner.read().Closed {
		t.Error("it has passed on an overlong request")
	}
}
