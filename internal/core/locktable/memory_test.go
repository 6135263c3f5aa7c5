package locktable

import (
	"runtime"
	"slices"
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

// A call in a crowd has no entries for most of its keys, but pays for them: it may need them later, and is not refused then.
func TestWaitersAreChargedForTheirHeap(t *testing.T) {
	for name, keys := range map[string]int{"one key": 0, "30 keys": 29, "1,000 keys": 999} {
		for place, bounds := range map[string]Bounds{"inside": withoutGates, "outside": {Permits: 1}} {
			r, dice, before := newRig(t, keyspace.LeastBudget, 1<<30, bounds), newDice(), liveHeap()
			r.open(Granted, ints(-1)...)
			var waits []*Wait
			for r.store.Bytes() < 16<<20 {
				waits = slices.AppendSeq(waits, r.open(Waiting, append(ints(-1), scattered(dice, keys)...)...).Waits)
			}
			if heap, charged := liveHeap()-before, r.store.Bytes(); charged < heap*85/100 || keys == 0 && charged > 2*heap || keys < fewKeys && charged > 3*heap {
				t.Errorf("with %s %s, %d bytes are charged for a heap of %d", name, place, charged, heap)
			}
			for _, w := range waits {
				r.setEntries(w, allKeys)
				w.reindex()
			}
			if heap, charged := liveHeap()-before, r.store.Bytes(); charged < heap*85/100 || keys < fewKeys && charged > 2*heap {
				t.Errorf("with %s %s and all their entries, %d bytes are charged for a heap of %d", name, place, charged, heap)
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
	for _, others := range []int{0, 29, 300, 400, 500, 600, 700} {
		for _, mode := range []keyspace.Mode{shared, exclusive} {
			r := newRig(t, keyspace.LeastBudget, limit, withoutGates)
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
	r := newRig(t, keyspace.LeastBudget, 8<<20, withoutGates)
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
		"no mode":                 func(r *Request) { r.Mode = 0 },
		"no call":                 func(r *Request) { r.Call = 0 },
		"an unknown manner":       func(r *Request) { r.Manner = 99 },
		"an unknown shape":        func(r *Request) { r.Shape = -1 },
		"keys out of order":       func(r *Request) { r.Keys = ints(2, 1) },
		"an empty frame":          func(r *Request) { r.Keys, r.More = nil, true },
		"a range with one end":    func(r *Request) { r.Shape, r.Keys = wire.Shape_RANGE, ints(1) },
		"a range upside down":     func(r *Request) { r.Shape, r.Keys = wire.Shape_RANGE, ints(2, 1) },
		"a range in frames":       func(r *Request) { r.Shape, r.More = wire.Shape_RANGE, true },
		"a candidate twice":       func(r *Request) { r.Shape, r.Limit, r.Keys = wire.Shape_PICK, 2, ints(1, 1) },
		"a pick that is a shadow": func(r *Request) { r.Shape, r.Manner = wire.Shape_PICK, wire.Manner_SHADOW },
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

func TestWaitersStayWithinMemoryWhenTheirRangeGoes(t *testing.T) {
	const limit = 8 << 20
	r, dice := newRig(t, keyspace.LeastBudget, limit, withoutGates), newDice()
	r.open(Granted, ints(-1)...)
	settlement := r.lockAs(Granted, asRange(r.request(exclusive, ints(-9, -5)...)))
	for outcome := Waiting; outcome == Waiting && r.memory.Used() < limit*95/100; {
		outcome = r.lock(r.Begin(), exclusive, append(ints(-7, -1), scattered(dice, 28)...)...).Outcome
	}
	if r.finish(settlement); r.memory.Used() < limit/2 || r.memory.Peak() > limit {
		t.Errorf("%d of %d bytes are in use, and the peak was %d", r.memory.Used(), limit, r.memory.Peak())
	}
}

// Another call uses up the budget, so that each waiting one needs a replacement. In a table that keeps gaps, that has hundreds of pieces.
func TestWaitersStayWithinMemoryWhenTheyComeToNeedAReplacement(t *testing.T) {
	const limit, calls = 8 << 20, 100
	for _, keepGaps := range []bool{false, true} {
		r := newRig(t, keyspace.LeastBudget, limit, Bounds{})
		r.limits.KeepGaps = keepGaps
		ended := 0
		r.config.Done = func(*Wait, Result) { ended++ }
		r.open(Granted, ints(-1)...)
		b := r.Begin()
		ask := func(want Outcome, req Request, floor uint64) {
			req.Holder, req.Floor = true, floor
			r.want(want, r.Lock(b, &req, r.clock))
		}
		for i := range keyspace.LeastBudget/2 - 1 {
			req := asRange(r.request(exclusive, ints(10*i, 10*i+5)...))
			ask(Granted, req, req.Call)
		}
		floor := r.calls + 1
		for range calls {
			ask(Waiting, r.request(exclusive, ints(-1)...), floor)
		}
		r.drain()
		before := liveHeap() - r.memory.Used()
		ask(Granted, r.request(exclusive, ints(7, 8)...), floor)
		r.drain()
		if heap := liveHeap() - before; r.memory.Peak() > limit || heap > limit*5/4 {
			t.Errorf("of %d bytes, %d were charged at the peak, and the live heap is %d", limit, r.memory.Peak(), heap)
		}
		if ended > 0 && !keepGaps {
			t.Errorf("%d calls were refused, although there is room for all", ended)
		}
		r.finish(b)
	}
}

// The calls are granted into the hash table, because too many runs overlap among the held keys.
func TestWaitersStayWithinMemoryWhenTheyAreGranted(t *testing.T) {
	const limit, each = 16 << 20, 4000
	r, before := newRig(t, keyspace.LeastBudget, limit, withoutGates), liveHeap()
	for i := range int64(4) {
		r.open(Granted, keysEvery(1<<32, -1-2*i, 100<<32)...)
	}
	blocker, waiting := r.lockAs(Granted, asRange(r.request(exclusive, ints(0, 1<<31)...))), int64(0)
	for r.lock(r.Begin(), exclusive, keysEvery(2, 2*each*waiting, 2*each*(waiting+1)-1)...).Outcome == Waiting {
		waiting++
	}
	r.config.Done = func(_ *Wait, res Result) {
		r.want(Granted, res)
		waiting--
	}
	r.finish(blocker)
	if heap := liveHeap() - before; waiting != 0 || r.memory.Peak() > limit || heap > limit {
		t.Errorf("%d calls still wait. Of %d bytes, %d were charged at the peak, and the live heap is %d", waiting, limit, r.memory.Peak(), heap)
	}
	r.Close()
}

// Its range goes while memory is full. If it then reserved nothing for good, later calls could take its keys in turn for ever.
func TestACallThatHadNoMemoryToReserveDoesSoOnceThereIsSome(t *testing.T) {
	r := newRig(t, 100, 1<<20, withoutGates)
	settlement, first := r.lockAs(Granted, asRange(r.request(exclusive, ints(0, 1)...))), r.open(Granted, ints(2)...)
	r.open(Granted, ints(3)...)
	r.open(Waiting, ints(1, 2, 3, 4)...)
	rest := r.memory.Limit() - r.memory.Used()
	r.memory.Reserve(rest)
	r.finish(settlement)
	r.memory.Free(rest)
	r.finish(first)
	r.lockAs(Conflict, inManner(wire.Manner_NO_WAIT, r.request(exclusive, ints(4)...)))
}
