package owner

import (
	"testing"
	"time"

	"rowlock/internal/clock"
	"rowlock/internal/next/wire"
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
			links[i].open(mostWindow)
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
		least := min(targetWait/2, time.Duration(c.links)*mostWindow/wire.CallCost*perCall)
		if most := max(2*targetWait, time.Duration(c.links)*perCall); round < least || round > most || overloaded != c.overloaded {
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
		r.pass(time.Second)
		p.session.NoteWait(time.Second)
		for range 1000 {
			call()
		}
		if window() > mostWindow/10 || r.Stats(r.now).Overloaded {
			t.Fatalf("after a stall the window is %d; %+v", window(), r.Stats(r.now))
		}
		p.session.NoteWait(0)
		for range 1024 {
			call()
		}
		if window() != mostWindow {
			t.Fatalf("the window has grown to only %d", window())
		}
	}
}
