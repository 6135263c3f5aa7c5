package owner

import (
	"testing"
	"time"

	"rowlock/internal/clock"
	"rowlock/internal/net/wire"
)

func TestAClientWhoseCallsAllWaitNeverRunsOutOfCredit(t *testing.T) {
	r := newRig(t, Config{})
	r.connect(1).ok(lockOf(1, 1, 5))
	p, spent := r.connect(2), uint64(0)
	for txn := range uint64(5000) {
		if credit := p.last().Credit; spent >= credit {
			t.Fatalf("it has spent %d of %d", spent, credit)
		}
		request := lockOf(txn, 1, 5)
		p.send(request)
		spent += request.Cost()
	}
	if pongs := len(p.all(wire.Kind_PONG)); pongs > 10 {
		t.Errorf("that took %d replies", pongs)
	}
}

// Each client always has more to send, and the node reads a short call in 5 µs. In each round it reads a window of every link.
func TestWindowsKeepTheQueueShortAndTheNodeBusy(t *testing.T) {
	const perCall = 5 * time.Microsecond
	for _, c := range []struct {
		links      int
		overloaded bool
	}{{1, false}, {3, false}, {200, true}, {1000, true}, {10_000, true}} {
		links, now := make([]credit, c.links), clock.Time(time.Hour)
		for i := range links {
			links[i].open(usualWindow, 0, 0)
		}
		var round time.Duration
		var overloaded bool
		for range 50 {
			calls := func(l *credit) uint64 { return (l.window + wire.CallCost - 1) / wire.CallCost }
			round = 0
			for i := range links {
				round += time.Duration(calls(&links[i])) * perCall
			}
			now = now.Add(round)
			for i := range links {
				for range calls(&links[i]) {
					overloaded = links[i].spend(wire.CallCost, round, now) || overloaded
				}
			}
		}
		least, most := targetWait/2, max(3*targetWait, time.Duration(c.links)*perCall)
		if !c.overloaded {
			least, most = busyWait/2, 2*busyWait
		}
		if round < least || round > most || overloaded != c.overloaded {
			t.Errorf("with %d links a request waits for %v; overloaded: %v", c.links, round, overloaded)
		}
	}
}

func TestOneStallIsNoOverloadAndCostsNoCreditForLong(t *testing.T) {
	r := newRig(t, Config{})
	p := r.connect(1)
	window := func() uint64 { return p.session.credit.window }
	txn := uint64(0)
	call := func() { txn++; p.ok(lockOf(txn, 1, int64(txn))) }
	for range 3 {
		r.pass(2*time.Second, p)
		p.session.NoteWait(time.Second)
		for range 1000 {
			call()
		}
		if window() > usualWindow/10 || r.Stats(r.now).Overloaded {
			t.Fatalf("after a stall the window is %d; %+v", window(), r.Stats(r.now))
		}
		p.session.NoteWait(0)
		for range 1024 {
			call()
		}
		if window() != usualWindow {
			t.Fatalf("the window has grown to only %d", window())
		}
	}
}

// 200 links are each offered 25 calls a second, far less than a window, and the node can read half of them.
func TestWindowsThatWereHardlyUsedStillStopAQueueFromGrowing(t *testing.T) {
	const offered, read = 40 * ms, 80 * ms
	var link credit
	link.open(usualWindow, 0, 0)
	start := clock.Time(time.Hour)
	var queue []clock.Time
	sent, told, backlog, longest := uint64(0), link.tell(start), 0, time.Duration(0)
	for elapsed := time.Duration(0); elapsed < time.Minute; elapsed += offered {
		now := start.Add(elapsed)
		if elapsed%read == 0 && len(queue) > 0 {
			longest = max(longest, now.Sub(queue[0]))
			link.spend(wire.CallCost, now.Sub(queue[0]), now)
			queue, told = queue[1:], link.tell(now)
		}
		for backlog++; backlog > 0 && sent < told; backlog-- {
			queue, sent = append(queue, now), sent+wire.CallCost
		}
	}
	if longest > wire.MinLease {
		t.Errorf("a request waited for %v", longest)
	}
}

func TestALinkThatComesToAnOverloadedNodeBeginsWithOneRequest(t *testing.T) {
	r := newRig(t, Config{})
	p := r.connect(1)
	p.session.NoteWait(3 * targetWait)
	for txn := range uint64(10) {
		p.ok(lockOf(txn, 1, int64(txn)))
		r.pass(3 * targetWait)
	}
	if credit := p.reconnect().last().Credit; credit != leastWindow || !r.Stats(r.now).Overloaded {
		t.Errorf("its credit is %d; %+v", credit, r.Stats(r.now))
	}
}

func TestALullDoesNotDoubleTheWindowOfAnOverloadedLink(t *testing.T) {
	p := newRig(t, Config{}).overload()
	before := p.session.credit.window
	p.session.NoteWait(0)
	for txn := range before / wire.CallCost {
		p.ok(lockOf(1000+txn, 1, int64(txn)))
	}
	if after := p.session.credit.window; after <= before || after > before+before/8 {
		t.Errorf("a round trip took the window from %d to %d", before, after)
	}
}
