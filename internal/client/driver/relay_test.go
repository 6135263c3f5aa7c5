package driver

import (
	"testing"
	"time"

	"rowlock/internal/clock"
	"rowlock/internal/net/wire"
)

// If the relay fell silent, a far client would be back too late for the locks that others wait for.
func TestOnlyANearClientFollowsARelayHoweverLongItsLease(t *testing.T) {
	for roundTrip, want := range map[time.Duration]bool{time.Millisecond: true, 200 * time.Millisecond: false} {
		d := newDriver(Config{Seeds: []string{"owner"}, Lease: time.Minute})
		d.close() // so it decides, and dials nobody
		d.follow(&conn{addr: "owner", roundTrip: roundTrip}, &wire.Reply{Text: "relay"}, clock.Now())
		d.attempts.with("owner", func(to *target) {
			if follows := to.invited != 0; follows != want {
				t.Errorf("over a round trip of %v it follows: %t", roundTrip, follows)
			}
		})
	}
}
