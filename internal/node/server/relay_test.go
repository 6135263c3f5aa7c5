package server

import (
	"net"
	"sync"
	"testing"
	"time"

	"rowlock/internal/core/keyspace"
	"rowlock/internal/net/transport"
	"rowlock/internal/net/wire"
	"rowlock/internal/node/callers"
	"rowlock/internal/node/callers/callerstest"
)

const trunkTicket = 7

// relayTo makes r a relay, and gives the owner's end of its trunk to serve.
func (r *rig) relayTo(serve func(*transport.Conn)) {
	l, err := net.Listen("tcp", "127.0.0.1:0")
	r.must(err)
	callerstest.ServeLinks(r.T, l, 64<<20, func(link *callers.Link) { serve(link.Conn) })
	var relaying sync.WaitGroup
	r.Cleanup(relaying.Wait)
	trunk := (&rig{T: r.T, addr: l.Addr().String()}).connect()
	trunk.send(&wire.Request{Op: wire.Op_HELLO, Hello: &wire.Hello{Token: token}})
	relaying.Go(func() { r.server.Relay(trunk.conn, trunkTicket) })
	for open := false; !open; time.Sleep(time.Millisecond) {
		_, open = r.server.relays.Load(uint64(trunkTicket))
	}
}

// floodThroughRelay returns a relayed link that has sent so many requests after its HELLO.
func (r *rig) floodThroughRelay(requests int) *rawLink {
	l := r.connect()
	l.send(&wire.Request{Op: wire.Op_HELLO, Hello: &wire.Hello{Token: token, Generation: 1, LeaseNs: int64(time.Minute), Ticket: trunkTicket}})
	for range requests {
		l.conn.Queue(&wire.Request{Op: wire.Op_PING})
	}
	l.conn.Flush()
	return l
}

// Another caller's renewal waits for all that the trunk carries.
func TestATrunkCarriesOnlyAWindowOfOneCallersRequests(t *testing.T) {
	r := newRig(t)
	ends := make(chan *transport.Conn)
	r.relayTo(func(end *transport.Conn) {
		ends <- end
		<-t.Context().Done()
	})
	ownersEnd := <-ends
	r.floodThroughRelay(10 * callerWindow)
	for range 3 {
		for range callerWindow {
			_, err := ownersEnd.Read()
			r.must(err)
		}
		ownersEnd.Queue(&wire.Relayed{Sent: 1})
		ownersEnd.Flush()
		frame, err := ownersEnd.Read()
		r.must(err)
		var next wire.Relayed
		if r.must(next.UnmarshalVT(frame)); next.Link != 0 {
			t.Fatalf("a ping lies behind over %d requests of one caller", callerWindow)
		}
		ownersEnd.Queue(&wire.Relayed{Handled: callerWindow})
		ownersEnd.Flush()
	}
}

func TestARelayedLinkIsServedBeyondItsFirstWindow(t *testing.T) {
	owner, relay := newRig(t), newRig(t)
	relay.relayTo(func(end *transport.Conn) { owner.server.NewTrunk(end, relay.addr, trunkTicket).Serve() })
	l := relay.floodThroughRelay(3 * callerWindow)
	l.send(lockRequest(1, 1, keyspace.Int(2)))
	l.await(wire.Kind_ANSWER)
}
