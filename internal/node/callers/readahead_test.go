package callers

import (
	"net"
	"testing"
	"time"

	"rowlock/internal/net/transport"
)

// flooded returns a socket whose peer writes without end.
func flooded(t *testing.T) transport.Incoming {
	l, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	defer l.Close()
	peer, err := net.Dial("tcp", l.Addr().String())
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { peer.Close() })
	conn, err := l.Accept()
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { conn.Close() })
	go func() {
		for b, err := make([]byte, 1<<20), error(nil); err == nil; {
			_, err = peer.Write(b)
		}
	}()
	return transport.NewIncoming(conn)
}

// All that the node takes in must be handled, at 200 steps a second, before a dead caller's locks can go.
// What is left with the caller's library can be given up unsent.
func TestANodeDoesNotTakeInAFloodThatOnlyItsOwnThrottleHoldsUp(t *testing.T) {
	socket := flooded(t)
	c := newWebConn(socket, socket, nil, nil, new(Shortcuts))
	c.account = newBench(64<<20, 1<<20).connect("caller", "flood")
	c.account.http2.Store(true)
	c.spool.account = c.account
	c.proven.Store(1)
	const most = throttledSpool + chunkBytes
	for looks := 0; looks < 3; {
		began := time.Now()
		for range stepBurst/stepCost + 2 {
			c.step()
		}
		c.pause()
		c.await(time.Millisecond, nil) // for a handler
		if c.spool.bytes.Load() > most && time.Since(began) < stepBurst/2 {
			t.Fatalf("it has taken in %d KiB", c.spool.bytes.Load()>>10)
		} else if c.spool.bytes.Load() >= throttledSpool {
			looks++
		}
		for c.spool.bytes.Load() > most { // this test was stalled, which looks like the end of the flood
			c.spool.read(make([]byte, chunkBytes))
		}
	}
	for c.spool.bytes.Load() <= most { // it reads ahead again once the steps have stopped
		c.await(longestPause, nil)
	}
}
