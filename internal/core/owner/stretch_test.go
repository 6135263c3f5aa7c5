package owner

import (
	"testing"
	"time"

	"rowlock/internal/net/wire"
)

// overload has the requests of another client wait until the node says that it is overloaded.
func (r *rig) overload() *peer {
	p := r.connect(100)
	p.session.NoteWait(3 * targetWait)
	for txn := uint64(1); !r.overloaded(r.now); txn++ {
		p.ok(lockOf(txn, 1, -int64(txn)))
		r.pass(3 * targetWait)
	}
	return p
}

func TestALeaseIsStretchedOnlyWhileComingBackIsSlow(t *testing.T) {
	const far = 100 * ms
	for name, c := range map[string]struct {
		overloaded            bool
		distance, asked, want time.Duration
	}{
		"near":              {false, 0, wire.DefaultLease, wire.DefaultLease},
		"far":               {false, far, wire.DefaultLease, wire.StretchedLease},
		"too far":           {false, 3 * far, wire.DefaultLease, wire.DefaultLease},
		"overloaded":        {true, 0, wire.DefaultLease, wire.StretchedLease},
		"a shorter one":     {true, far, time.Second, time.Second},
		"a much longer one": {true, far, time.Minute, time.Minute},
	} {
		t.Run(name, func(t *testing.T) {
			r := newRig(t, Config{})
			if c.overloaded {
				r.overload()
			}
			p, request := (&peer{rig: r, number: 1, generation: 1, lease: c.asked}).hello("", 0), lockOf(1, 1, 5)
			request.DistanceNs = int64(c.distance)
			if p.ok(request); p.last().Stretched != (c.want != c.asked) {
				t.Errorf("the answer was %v", p.last())
			}
			p.wantLeaseEndIn(c.want)
		})
	}
}

func TestAStretchedLeaseIsKeptThoughLaterOnesAreNotStretched(t *testing.T) {
	r := newRig(t, Config{})
	p, request := r.connect(1), lockOf(1, 1, 5)
	request.DistanceNs = int64(100 * ms)
	p.ok(request)
	r.pass(100 * ms)
	p = p.reconnect()
	if p.ok(&wire.Request{Op: wire.Op_RESUME, Txns: []uint64{1}}); p.last().Stretched {
		t.Error("the lease of a client that is near again is stretched")
	}
	p.wantLeaseEndIn(wire.StretchedLease - 100*ms)
}

func (p *peer) wantLeaseEndIn(lease time.Duration) {
	p.Helper()
	if p.pass(lease); p.closed {
		p.Fatalf("the lease has ended within %v", lease)
	}
	if p.pass(reapGrace); !p.closed {
		p.Fatalf("the lease has outlasted %v", lease)
	}
}
