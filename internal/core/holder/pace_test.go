package holder

import (
	"errors"
	"slices"
	"testing"
	"time"

	"rowlock/internal/core/admission"
	"rowlock/internal/core/keyspace"
	"rowlock/internal/net/wire"
)

func TestAPacedNewcomerWaitsForCompanyOrForThePace(t *testing.T) {
	r := newRig(t)
	a, b := r.holding(0), r.holding(0)
	newcomer := func() {
		r.clock = r.clock.Add(time.Millisecond)
		r.reply(&wire.Reply{Kind: wire.Kind_PONG, PaceNs: int64(2 * TickEvery)})
		r.lock(r.begin(), 3)
		r.want()
	}
	newcomer()
	r.start(a, (*Call).SetRelease)
	r.want("release 0", "wait 3")

	newcomer()
	r.lock(b, 1)
	r.want("wait 1", "wait 3")

	newcomer()
	r.pass(TickEvery, false)
	r.want()
	r.pass(TickEvery, false)
	r.want("wait 3")
}

func TestASilentOwnerThatWasOverloadedIsSoughtAndDialledLater(t *testing.T) {
	for overloaded, wantDial := range map[bool]bool{false: true, true: false} {
		r := newRig(t)
		r.overloaded = overloaded
		r.lock(r.holding(0), 0)
		r.pass(dialAfter+wire.LongAfter, false)
		if soon := r.nextLookup.Sub(r.clock) <= 2*TickEvery; r.link.needsDial(r.clock) != wantDial || soon != wantDial {
			t.Errorf("overloaded: %t; the next lookup is in %v", overloaded, r.nextLookup.Sub(r.clock))
		}
	}
}

func TestAClientThatOnlyHoldsLocksTicksOnlyToRenew(t *testing.T) {
	r := newRig(t)
	txn := r.holding(0)
	r.pass(2*mirrorAfter, true)
	for r.young.Len() > 0 {
		r.Work(r.clock)
		r.pass(TickEvery, true)
	}
	r.conn.unread, r.clock = nil, r.clock.Add(wire.RenewEvery)
	for range 20 {
		r.Tick(r.clock)
		rest := r.NextTick()
		if !slices.ContainsFunc(r.conn.unread, func(q *wire.Request) bool { return q.Op == wire.Op_PING }) || rest > wire.RenewEvery {
			t.Fatalf("a tick sent %v, and the next is in %v", r.conn.unread, rest)
		}
		r.want()
		if r.reply(&wire.Reply{Kind: wire.Kind_PONG}); r.Roused() {
			t.Fatal("the answer to a renewal has ended the rest")
		}
		r.clock = r.clock.Add(rest)
		r.wantErr(txn, nil)
	}
	if r.lock(r.begin(), 1); !r.Roused() {
		t.Error("a call has not ended the rest")
	}
}

func TestAHerdThatGathersSlowlyIsNotRefused(t *testing.T) {
	r := newRig(t)
	r.overloaded, r.credit = true, 0
	var calls []*Call
	for range 2 * time.Second / TickEvery {
		for range 100 {
			calls = append(calls, r.lock(r.begin(), 0))
		}
		r.credit += 20 * wire.CallCost
		r.pass(TickEvery, true)
	}
	for _, c := range calls {
		if c.Err != nil {
			t.Fatal(c.Err)
		}
	}
}

func TestASilentOwnerThatWasOverloadedIsDialledInTimeForAShortLease(t *testing.T) {
	r := newRig(t)
	r.overloaded, r.config.Lease = true, 11*wire.LongAfter
	r.connect()
	r.lock(r.holding(0), 0)
	if r.pass(8*wire.LongAfter, false); !r.link.needsDial(r.clock) {
		t.Errorf("it is not dialled with %v left of the lease", r.link.leased.Sub(r.clock))
	}
}

func TestACallAtAnOverloadedOwnerIsNotGivenUpForAnAbsenceBeforeIt(t *testing.T) {
	r := newRig(t)
	r.overloaded = true
	r.holding(0)
	r.Disconnected(r.link, r.conn, errors.New("broken"), r.clock)
	c := r.lock(r.begin(), 0)
	if route := &r.routes[0]; !c.awaitsQueue(route, r.clock.Add(giveUpAfter)) || c.awaitsQueue(route, r.clock.Add(giveUpAtLast)) {
		t.Errorf("the call does not get %v", giveUpAtLast)
	}
}

func TestAClientWhoseConnectionWasSlowToMakeSaysThatItIsFar(t *testing.T) {
	for took, far := range map[time.Duration]bool{wire.Tick: false, silentAfter: true} {
		r := newRig(t)
		r.Disconnected(r.link, r.conn, errors.New("broken"), r.clock)
		r.conn = new(script)
		r.Connected(r.addr, r.conn, took, r.clock)
		r.want("hello 0")
		r.reply(&wire.Reply{Kind: wire.Kind_WELCOME, Cluster: &wire.Cluster{Id: "c", Shards: shards}, Routes: r.served()})
		r.lock(r.begin(), 0)
		if said := r.want("wait 0")[0].DistanceNs; said > 0 != far {
			t.Errorf("after a dial of %v its distance is %v", took, time.Duration(said))
		}
	}
}

func TestAnAbsenceThatOutlastsAFailoverShedsTheNewestOfItsPile(t *testing.T) {
	const excess = 100
	r, control := newRig(t), admission.New(shards, admission.DefaultMaxOpen, admission.DefaultBurst)
	r.Disconnected(r.link, r.conn, errors.New("broken"), r.clock)
	r.lock(r.begin(), 0)
	r.pass(wire.LongAfter, false)
	var calls []*Call
	for range admission.AbsenceRoom + excess {
		calls = append(calls, r.start(r.begin(), func(c *Call) {
			_ = c.SetLock(shards, 0, keyspace.Exclusive, false, []keyspace.Key{keyspace.Int(1)})
			c.Ticket = control.Pend(0)
		}))
	}
	firstFailed := func() int { return slices.IndexFunc(calls, func(c *Call) bool { return errors.Is(c.Err, ErrFull) }) }
	if r.pass(wire.LongestBreak, false); firstFailed() >= 0 {
		t.Fatalf("a break failed call %d", firstFailed())
	}
	if r.pass(wire.LongestBreak, false); firstFailed() != admission.AbsenceRoom {
		t.Errorf("the first to fail was call %d", firstFailed())
	}
}
