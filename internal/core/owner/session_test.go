package owner

import (
	"runtime"
	"slices"
	"testing"
	"time"
	"weak"

	"rowlock/internal/clock"
	"rowlock/internal/net/wire"
)

func TestTrustEndsWithTheFirstOfItsLimits(t *testing.T) {
	for name, c := range map[string]struct{ node, client, want time.Duration }{
		"the node's lease":   {300 * ms, time.Minute, 300 * ms},
		"the client's lease": {time.Hour, wire.MinLease, wire.MinLease},
		"the longest trust":  {time.Hour, time.Minute, wire.MaxTrust},
	} {
		t.Run(name, func(t *testing.T) {
			r := newUnleasedRig(t, Config{})
			r.SetLease(r.now.Add(c.node), r.now)
			p := (&peer{rig: r, generation: 1, lease: c.client}).hello("", 0)
			if got := ours(p.ok(lockOf(1, 1, 5)).Trust).Sub(r.now); got != clock.Discount(c.want) {
				t.Errorf("the trust lasts %v", got)
			}
		})
	}
}

func TestALateGrantCarriesOnlyTheTrustOfTheLastRequest(t *testing.T) {
	r := newRig(t, Config{})
	a, b := r.connect(1), r.connect(2)
	a.ok(lockOf(1, 1, 5))
	call, asked := b.waits(lockOf(1, 1, 5)), r.now
	r.pass(time.Second, a)
	a.ok(releaseOf(1))
	if grant := b.answer(call); ours(grant.Trust) > asked.Add(wire.MaxTrust) || grant.WaitedNs != int64(time.Second) {
		t.Errorf("got %v", grant)
	}
}

func TestTimeInTheNodesQueueDoesNotUseUpTrust(t *testing.T) {
	r := newRig(t, Config{})
	p := r.connect(1)
	late := &wire.Request{Op: wire.Op_PING, Sent: int64(r.now.Add(ahead))}
	r.pass(time.Second)
	r.Receive(p.session, late, r.now)
	if left := ours(p.last().Trust).Sub(r.now); left < 700*ms || left > wire.MaxTrust {
		t.Errorf("the trust has %v left", left)
	}
}

func TestASilentClientsLocksGoAfterItsLease(t *testing.T) {
	for name, hangUp := range map[string]bool{"connected": false, "disconnected": true} {
		t.Run(name, func(t *testing.T) {
			r := newRig(t, Config{})
			a, b := r.connect(1), r.connect(2)
			first := a.ok(lockOf(1, 1, 5))
			call := b.waits(lockOf(1, 1, 5))
			r.pass(time.Minute, a, b)
			if hangUp {
				r.Disconnect(a.session)
			}
			r.pass(wire.DefaultLease, b)
			b.wantGranted(call, false)
			r.pass(reapGrace, b)
			b.wantGranted(call, true)
			if !a.closed || b.answer(call).Fence <= first.Fence || r.Stats(r.now).Reaped != 1 {
				t.Errorf("closed: %v; the waiter got %v; %+v", a.closed, b.answer(call), r.Stats(r.now).Counts)
			}
			replies := len(a.replies)
			if a.send(&wire.Request{Op: wire.Op_PING}); len(a.replies) != replies {
				t.Errorf("the session was renewed after its end: %v", a.last())
			}
			r.wantNothingLeft(a, b)
		})
	}
}

func TestASessionWithoutBranchesNeedsNoRenewalsAndNoWork(t *testing.T) {
	r := newRig(t, Config{Shards: 64})
	p := r.connect(1)
	p.ok(lockOf(1, 1, 5))
	p.ok(releaseOf(1))
	r.pass(time.Minute)
	if due := r.agenda.due(); p.closed || due != 0 {
		t.Fatalf("closed: %v; work is due in %v", p.closed, due.Sub(r.now))
	}
	p.ok(lockOf(2, 1, 5))
	if r.pass(2 * time.Second); !p.closed {
		t.Error("its next branch has no lease")
	}
}

func TestManyBranchesAreReapedInSlices(t *testing.T) {
	r := newRig(t, Config{Slice: 10})
	p := r.connect(1)
	for txn := range uint64(100) {
		p.ok(lockOf(txn, 1, int64(txn)))
	}
	r.pass(wire.MinLease) // so that all are inflated, and reaped in a known order
	r.now, r.noWork = r.now.Add(2*time.Second), true
	for r.Stats(r.now).Reaped == 0 {
		r.Work(r.now)
	}
	// One that is left has lasted without a break.
	lost := p.reconnect().ok(resumeOf(0, 99)).Lost
	r.pass(0)
	if stats := r.Stats(r.now); !slices.Equal(lost, []uint64{99}) || stats.Txns != 1 {
		t.Errorf("lost %v; %+v", lost, stats)
	}
}

func TestALaterSessionFencesAnEarlierOne(t *testing.T) {
	r := newRig(t, Config{})
	old := r.connect(1)
	current := old.reconnect()
	old.send(lockOf(1, 1, 5))
	r.connect(2).ok(lockOf(1, 1, 5))
	if stale := old.reconnect(); !old.closed || !stale.closed || current.closed {
		t.Errorf("closed: the first %v, the current %v, one that is not newer %v", old.closed, current.closed, stale.closed)
	}
}

func TestResumeKeepsLocksAndWaitsUntilTheyAreUndone(t *testing.T) {
	r := newRig(t, Config{})
	a, b := r.connect(1), r.connect(2)
	b.ok(lockOf(1, 1, 6))
	a.ok(lockOf(1, 1, 5))
	a.ok(lockOf(2, 1, 7))
	a.waits(lockOf(1, 2, 6))
	r.pass(time.Second, b)
	a = a.reconnect()
	if lost := a.ok(resumeOf(1, 3)).Lost; !slices.Equal(lost, []uint64{3}) {
		t.Errorf("lost %v", lost)
	}
	b.ok(releaseOf(1))
	b.gets(wire.Status_CONFLICT, inManner(wire.Manner_NO_WAIT, lockOf(4, 1, 6)))
	undo := releaseOf(1)
	undo.Op, undo.Call, undo.LastCall = wire.Op_UNDO, 2, 2
	a.ok(undo)
	r.pass(time.Minute, a, b)
	b.ok(lockOf(2, 1, 6, 7)) // the one has been undone, and the other's transaction has not been resumed
	b.gets(wire.Status_CONFLICT, inManner(wire.Manner_NO_WAIT, lockOf(3, 1, 5)))
	r.wantNothingLeft(a, b)
}

// The new session is fenced while its RESUME is under way.
func TestABranchAlwaysHasALease(t *testing.T) {
	r := newRig(t, Config{})
	first := r.connect(1)
	first.ok(lockOf(1, 1, 5))
	second := first.reconnect()
	r.Disconnect(second.session)
	s := r.shards[0]
	s.lock(r.now)
	s.resumeAll(second.session, resumeOf(1))
	s.unlock()
	other := r.connect(2)
	call := other.waits(lockOf(1, 1, 5))
	r.pass(wire.DefaultLease, other)
	other.wantGranted(call, false)
	r.pass(reapGrace, other)
	other.wantGranted(call, true)
	r.wantNothingLeft(other)
}

func TestALinkBeginsWithOneGoodHello(t *testing.T) {
	r := newRig(t, Config{})
	for name, requests := range map[string][]*wire.Request{
		"none":        {lockOf(1, 1, 5)},
		"empty":       {{Op: wire.Op_HELLO}},
		"short token": {{Op: wire.Op_HELLO, Hello: &wire.Hello{Token: []byte{1}, Generation: 1, LeaseNs: int64(time.Second)}}},
		"long lease":  {{Op: wire.Op_HELLO, Hello: &wire.Hello{Token: tokenOf(1), Generation: 1, LeaseNs: int64(2 * time.Hour)}}},
		"two":         slices.Repeat([]*wire.Request{{Op: wire.Op_HELLO, Hello: &wire.Hello{Token: tokenOf(1), Generation: 1, LeaseNs: int64(time.Second)}}}, 2),
	} {
		p := &peer{rig: r}
		p.session = NewSession(p)
		for _, request := range requests {
			p.send(request)
		}
		if !p.closed || p.only(wire.Kind_REFUSED).Text == "" {
			t.Errorf("%s: got %v", name, p.replies)
		}
	}
	r.wantNothingLeft()
}

// A connection has tens of kilobytes of buffers.
func TestWhatAClientLeavesBehindDoesNotKeepItsConnection(t *testing.T) {
	r := newRig(t, Config{})
	p := r.connect(1)
	p.ok(lockOf(1, 1, 5))
	p.waits(lockOf(2, 1, 5))
	r.Disconnect(p.session)
	conn := weak.Make(p)
	p = nil
	if runtime.GC(); conn.Value() != nil {
		t.Error("it is still in use")
	}
	r.wantNothingLeft()
}
