package owner

import (
	"testing"
	"time"

	"rowlock/internal/net/wire"
)

func TestNoWaiterIsGrantedWithoutALease(t *testing.T) {
	r := newUnleasedRig(t, Config{})
	r.SetLease(r.now.Add(1500*ms), r.now)
	a, b := r.connect(1), r.connect(2)
	a.ok(lockOf(1, 1, 5))
	call := b.waits(lockOf(1, 1, 5))
	r.pass(1400*ms, b)
	r.pass(300 * ms) // the holder's lease ends in the stall
	if b.wantGranted(call, false); !r.Stalled(r.now) || b.closed {
		t.Fatalf("stalled: %v; closed: %v", r.Stalled(r.now), b.closed)
	}
	r.SetLease(r.now.Add(time.Second), r.now)
	r.pass(0)
	b.wantGranted(call, true)
}

func TestANodeWithoutALeaseSendsItsClientsAway(t *testing.T) {
	r := newUnleasedRig(t, Config{})
	r.SetLease(r.now.Add(500*ms), r.now)
	p := r.connect(1)
	p.ok(lockOf(1, 1, 5))
	if r.pass(500*ms + stallPatience); p.only(wire.Kind_REFUSED).Text != noLease || r.Stalled(r.now) || r.Due() != 0 {
		t.Fatalf("got %v", p.replies)
	}
	p = p.reconnect()
	if welcome := p.only(wire.Kind_WELCOME); len(welcome.Routes) != 0 || welcome.Trust != 0 || welcome.Text != noLease {
		t.Fatalf("got %v", welcome)
	}
	// A request that was dropped in silence would never be repeated, since neither the session nor the epoch would be new.
	if p.send(resumeOf(1)); !p.closed {
		t.Fatalf("got %v", p.replies)
	}
	p = p.reconnect()
	r.SetLease(r.now.Add(500*ms), r.now)
	if routes := p.only(wire.Kind_ROUTES).Routes; len(routes) != 1 || !routes[0].ServedHere || len(p.ok(resumeOf(1)).Lost) != 0 {
		t.Errorf("got %v", p.replies)
	}
}

func TestALongLeaseIsWantedWhileItsReasonLasts(t *testing.T) {
	for name, reason := range map[string]func(*peer) (end func()){
		"a short trust": func(p *peer) func() {
			p.send(&wire.Request{Op: wire.Op_PING, ShortTrust: true})
			return func() { p.pass(slowRemembered) }
		},
		"overload": func(p *peer) func() {
			p.session.NoteWait(3 * targetWait)
			for txn := range uint64(10) {
				p.ok(lockOf(txn, 1, int64(txn)))
				p.pass(3 * targetWait)
			}
			return func() { p.pass(slowRemembered) }
		},
	} {
		t.Run(name, func(t *testing.T) {
			r := newRig(t, Config{})
			end := reason(r.connect(1))
			if !r.WantsLongLease(r.now) {
				t.Error("it is not wanted")
			}
			if end(); r.WantsLongLease(r.now) {
				t.Error("it is still wanted")
			}
		})
	}
}
