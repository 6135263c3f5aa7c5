package locktable

import (
	"runtime"
	"testing"
	"time"

	"rowlock/internal/core/held"
	"rowlock/internal/core/keyspace"
	"rowlock/internal/net/wire"
)

func liveHeap() int64 {
	var m runtime.MemStats
	runtime.GC()
	runtime.GC() // pools let go on the second
	runtime.ReadMemStats(&m)
	return int64(m.HeapAlloc)
}

func TestWaitersAreChargedForTheirHeap(t *testing.T) {
	for name, keys := range map[string]int{"one key": 0, "30 keys": 29, "1,000 keys": 999} {
		for place, bounds := range map[string]Bounds{"inside": withoutGates, "outside": {Permits: 1}} {
			r, dice, before := newRig(t, keyspace.DefaultBudget, 1<<30, bounds), newDice(), liveHeap()
			r.open(Granted, ints(-1)...)
			for r.store.Bytes() < 16<<20 {
				r.open(Waiting, append(ints(-1), scattered(dice, keys)...)...)
			}
			if heap, charged := liveHeap()-before, r.store.Bytes(); charged < heap*85/100 || keys < fewKeys && charged > 2*heap {
				t.Errorf("with %s %s, %d bytes are charged for a heap of %d", name, place, charged, heap)
			}
			r.Close()
			if used := r.memory.Used(); used != 0 {
				t.Errorf("%d bytes are left", used)
			}
		}
	}
}

// fill has newcomers wait for key -1 and others until one is refused, and returns how many wait.
func (r *rig) fill(mode keyspace.Mode, others int) (waiting int) {
	for b := r.Begin(); b != nil; b, waiting = r.Begin(), waiting+1 {
		req := r.request(mode, append(ints(-1), keysEvery(1, int64(r.calls)<<10, int64(r.calls)<<10+int64(others)-1)...)...)
		if res := r.Lock(b, &req, r.clock); res.Outcome != Waiting {
			r.finish(b)
			break
		}
	}
	return waiting
}

func TestAQueueThatFillsMemoryIsServedWithinIt(t *testing.T) {
	const limit = 16 << 20
	for _, others := range []int{0, 29, 500} {
		for _, mode := range []keyspace.Mode{shared, exclusive} {
			r := newRig(t, keyspace.DefaultBudget, limit, withoutGates)
			r.granted = append(r.granted, r.open(Granted, ints(-1)...))
			waiting := r.fill(mode, others)
			for turn := 0; turn < len(r.granted); turn++ {
				r.finish(r.granted[turn])
			}
			if waiting < 100 || len(r.granted) != 1+waiting || r.memory.Peak() > limit || r.store.Bytes() != 0 {
				t.Errorf("with %d keys %v, %d of %d were granted, the peak was %d bytes, and %d are left",
					1+others, mode, len(r.granted)-1, waiting, r.memory.Peak(), r.store.Bytes())
			}
		}
	}
}

func TestAWaiterIsNotRefusedForBeingLookedAtWhileMemoryIsFull(t *testing.T) {
	r := newRig(t, keyspace.DefaultBudget, 8<<20, withoutGates)
	r.config.Done = func(_ *Wait, res Result) { t.Fatalf("a call that waited was answered %+v", res) }
	holder := r.open(Granted, ints(-1)...)
	r.fill(exclusive, 15)
	r.memory.Reserve(r.memory.Limit() - r.memory.Used())
	r.say(holder, wire.Progress_STUCK)
	r.sleep(time.Second)
	r.say(holder, wire.Progress_RUNNING)
	r.drain()
}

func TestATransactionMayHaveOnlySoManyWaits(t *testing.T) {
	r := newRig(t, 1<<20, 1<<30, withoutGates)
	_, waiter := r.waitMany(wire.MaxWaiting)
	r.want(TooManyWaits, r.lock(waiter, exclusive, ints(1)...))
	r.want(Granted, r.lock(waiter, exclusive, ints(0)...))
}

func TestBadRequestsAreRefusedAndLeaveNothing(t *testing.T) {
	for name, spoil := range map[string]func(*Request){
		"no mode":                    func(r *Request) { r.Mode = 0 },
		"no call":                    func(r *Request) { r.Call = 0 },
		"an unknown manner":          func(r *Request) { r.Manner = 99 },
		"an unknown shape":           func(r *Request) { r.Shape = -1 },
		"keys out of order":          func(r *Request) { r.Keys = ints(2, 1) },
		"an empty frame":             func(r *Request) { r.Keys, r.More = nil, true },
		"a range with one end":       func(r *Request) { r.Shape, r.Keys = wire.Shape_RANGE, ints(1) },
		"a range upside down":        func(r *Request) { r.Shape, r.Keys = wire.Shape_RANGE, ints(2, 1) },
		"a range in frames":          func(r *Request) { r.Shape, r.More = wire.Shape_RANGE, true },
		"a range of a sharded table": func(r *Request) { r.Shape, r.Table = wire.Shape_RANGE, keyspace.Sharded(1) },
		"a candidate twice":          func(r *Request) { r.Shape, r.Limit, r.Keys = wire.Shape_PICK, 2, ints(1, 1) },
		"a pick that is a shadow":    func(r *Request) { r.Shape, r.Manner = wire.Shape_PICK, wire.Manner_SHADOW },
	} {
		r := newRig(t, 3, 1<<20, Bounds{})
		b, req := r.Begin(), r.request(exclusive, ints(1, 2)...)
		spoil(&req)
		if res := r.Lock(b, &req, r.clock); res.Outcome != Refused || res.Why != held.Invalid || b.Held.Weight() != 0 || b.waits != 0 {
			t.Errorf("%s is answered %+v", name, res)
		}
	}
}

func TestAFrameOutOfTurnFailsItsRequestAndTheRestAreDropped(t *testing.T) {
	r := newRig(t, 100, 1<<20, Bounds{})
	b, req := r.Begin(), r.request(exclusive)
	for _, frame := range []struct {
		number uint32
		want   Outcome
	}{{0, Staged}, {2, Refused}, {3, Staged}} {
		req.Frame, req.More, req.Keys = frame.number, frame.number < 3, ints(int(frame.number))
		r.want(frame.want, r.Lock(b, &req, r.clock))
	}
	if r.finish(b); r.store.Bytes() != 0 {
		t.Errorf("%d bytes are left", r.store.Bytes())
	}
}
