package driver

import (
	"context"
	"crypto/tls"
	"fmt"
	"net"
	"testing"
	"time"

	"rowlock/internal/clock"
	"rowlock/internal/net/wire"
)

// newStuckDriver returns a driver with TLS whose attempts last as long as the test.
func newStuckDriver(t *testing.T) *Driver {
	d := newDriver(Config{Lease: time.Hour, TLS: func() *tls.Config { return nil }, Dial: func(context.Context, string) (net.Conn, error) {
		<-t.Context().Done()
		return nil, t.Context().Err()
	}})
	t.Cleanup(func() {
		d.cancel()
		d.running.Wait()
	})
	return d
}

// begins asks for a dial as the holder does, and reports whether an attempt is then under way.
func begins(d *Driver, addr string) (began bool) {
	(*env)(d).Dial(addr)
	d.attempts.with(addr, func(t *target) { began = len(t.pending) > 0 })
	return began
}

func TestTheClientsOfAProcessShareABoundOnTheirHandshakes(t *testing.T) {
	defer func(most int) { handshakes.most = most }(handshakes.most)
	handshakes.most = 12
	for _, round := range []string{"at first", "once those have ended"} {
		t.Run(round, func(t *testing.T) {
			// Each node is paused. The next still gets its share, and so would one that answers.
			for node, want := range []int{12, 6, 4} {
				began := 0
				for range 20 {
					if begins(newStuckDriver(t), fmt.Sprint("node:", node)) {
						began++
					}
				}
				if began != want {
					t.Errorf("%d clients dial node %d, want %d", began, node, want)
				}
			}

			d, link, now := newStuckDriver(t), new(mute), clock.Now()
			welcome := &wire.Reply{Kind: wire.Kind_WELCOME, Cluster: &wire.Cluster{Id: "test/1", Shards: 1}, Echo: int64(now)}
			d.holder.Receive(d.holder.Connected("node:0", link, 0, now), link, welcome, now)
			if !begins(d, "node:0") {
				t.Error("a client waits for others' handshakes while its lease runs out")
			}
		})
	}
}
