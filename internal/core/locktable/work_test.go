package locktable

import (
	"slices"
	"testing"
	"time"

	"rowlock/internal/core/keyspace"
	"rowlock/internal/net/wire"
)

func TestAnUncontendedTransactionAllocatesNothingAndLeavesNoWork(t *testing.T) {
	r, keys := newRig(t, keyspace.LeastBudget, 1<<30, Bounds{}), keysEvery(1, 1, 30)
	r.pileUp(100)
	allocations := testing.AllocsPerRun(100, func() {
		if r.Release(r.open(Granted, keys...), r.clock); r.slices() > 0 {
			t.Fatal("there is work to do")
		}
	})
	if allocations > 0 {
		t.Errorf("it allocates %v times", allocations)
	}
}

func TestStandingWaitersCostNoWork(t *testing.T) {
	r := newRig(t, keyspace.LeastBudget, 1<<30, withoutGates)
	r.pileUp(1000)
	r.open(Granted, ints(0)...)
	r.queueUp(1000)
	for range 1000 {
		r.lockAs(Waiting, asHolder(r.request(exclusive, ints(0)...)))
	}
	if r.sleep(time.Second); r.Due() != 0 {
		t.Error("something is still to be done")
	}
}

func TestAHandOverWakesNoQueue(t *testing.T) {
	for name, request := range map[string]func(*rig) Request{
		"newcomers": func(r *rig) Request { return r.request(exclusive, ints(1)...) },
		"holders":   func(r *rig) Request { return asHolder(r.request(exclusive, ints(1)...)) },
		"parts":     func(r *rig) Request { return asPart(r.request(exclusive, ints(1)...)) },
		"ranges":    func(r *rig) Request { return asRange(r.request(exclusive, ints(1, 9)...)) },
	} {
		r := newRig(t, 100, 1<<30, withoutGates)
		r.granted = append(r.granted, r.lockAs(Granted, request(r)))
		for range 1000 {
			r.lockAs(Waiting, request(r))
		}
		for turn := range 500 {
			if r.Release(r.granted[turn], r.clock); r.slices() > 1 {
				t.Fatalf("among %s, hand-over %d takes several slices", name, turn)
			}
		}
	}
}

func TestAPileIsNotWokenByTheWorkOfItsBlocker(t *testing.T) {
	r := newRig(t, keyspace.LeastBudget, 1<<30, withoutGates)
	job := r.pileUp(1000)
	r.want(Granted, r.lock(job, shared, ints(-1)...))
	for range 100 {
		r.open(Waiting, ints(-1)...)
	}
	first := r.calls + 1
	for name, step := range map[string]func(){
		"a rollback": func() { r.Undo(job.Held.Holding(1), first, lastCall, nil, r.clock) },
		"an unlock":  func() { r.Undo(job.Held.Holding(1), 1, lastCall, ints(-2), r.clock) },
	} {
		r.want(Granted, r.lock(job, exclusive, ints(-2)...))
		if step(); r.nextDue() != nil {
			t.Errorf("%s has woken it", name)
		}
	}
	r.want(Granted, r.lock(job, exclusive, keysEvery(1, -1<<29, -1<<29+keyspace.LeastBudget)...))
	if looks := r.slices(); looks > 20 {
		t.Errorf("widening the range takes %d slices", looks)
	}
}

func TestAMassWakeUpIsFairAndServesBystanders(t *testing.T) {
	const pile = 5000
	r := newRig(t, keyspace.LeastBudget, 1<<30, withoutGates)
	settlement := r.lockAs(Granted, asRange(r.request(exclusive, ints(0, pile)...)))
	for i := range pile {
		r.open(Waiting, ints(i)...)
	}
	holder, bystander := r.open(Granted, ints(-1)...), r.open(Waiting, ints(-1)...)
	r.Release(settlement, r.clock)
	r.Work(r.clock)
	r.open(Waiting, ints(pile-1)...) // free, but someone has been waiting for it
	r.Release(holder, r.clock)
	if r.sleep(time.Second); len(r.granted) != pile+1 || slices.Index(r.granted, bystander) > 50 {
		t.Errorf("%d calls were granted, the bystander's as number %d", len(r.granted), slices.Index(r.granted, bystander))
	}
}

// They go four times as fast as they came. Those who have yielded go so too, though their blocker was small.
func TestTheWakeQueueSpreadsAHerd(t *testing.T) {
	const herd = 4000
	for manner, blocker := range map[wire.Manner][]keyspace.Key{wire.Manner_WAIT: keysEvery(1, 0, herd), wire.Manner_AWAIT: ints(0)} {
		r := newRig(t, keyspace.LeastBudget, 1<<30, withoutGates)
		holder := r.open(Granted, blocker...)
		r.sleep(wire.LongAfter)
		for i := range herd {
			req := inManner(manner, r.request(exclusive, blocker[i%len(blocker)]))
			req.Awaits = holder
			r.lockAs(Waiting, req)
		}
		r.sleep(time.Second)
		r.finish(holder)
		for tenth := 1; len(r.granted) < herd; tenth++ {
			before := len(r.granted)
			if r.sleep(25 * time.Millisecond); len(r.granted)-before > herd/8 || tenth > 12 {
				t.Fatalf("with %v, %d have gone after %d tenths of the time, %d of them in the last", manner, len(r.granted), tenth, len(r.granted)-before)
			}
		}
	}
}

func TestTheWakeQueueCostsACallOneLookHoweverManyQueueBehindIt(t *testing.T) {
	r, keys := newRig(t, keyspace.LeastBudget, 1<<30, withoutGates), keysEvery(2, 0, 2000)
	settlement := r.pileUp(1000)
	r.open(Granted, keys[0])
	r.sleep(time.Second)
	r.open(Waiting, keys...)
	r.finish(settlement)
	looks := 0
	for _, k := range keys[1:] {
		now := r.clock
		b, req := r.Begin(), r.request(exclusive, k)
		r.clock = now
		if r.Lock(b, &req, r.clock); r.nextDue() != nil {
			looks++
		}
		r.drain()
	}
	if looks > 1 {
		t.Errorf("it was looked at %d times", looks)
	}
}

// The call in the wake queue reserves key 5. Once it is looked at, another range confines it elsewhere.
func TestTheWakeQueueFailsNoCallThatCannotWait(t *testing.T) {
	r := newRig(t, 3, 1<<30, withoutGates)
	settlement := r.open(Granted, ints(1, 2, 8, 9)...)
	for range 100 {
		r.open(Waiting, ints(1)...)
	}
	r.open(Waiting, ints(5, 25)...)
	r.open(Granted, ints(21, 22, 28, 29)...)
	r.sleep(time.Second)
	r.finish(settlement)
	r.lockAs(Granted, inManner(wire.Manner_NO_WAIT, r.request(exclusive, ints(5)...)))
}

// All of the grants are in one step of Work each, and the transaction's other waits must not all be looked at for each.
func TestThousandsOfWaitsOfOneTransactionAreGrantedInLinearWork(t *testing.T) {
	work := func(waits int64) int {
		r := newRig(t, 1<<20, 1<<30, withoutGates)
		holder, _ := r.waitMany(waits)
		r.Release(holder, r.clock)
		r.clock = r.clock.Add(2 * longestSpread)
		n := 0
		for due := r.Due(); due != 0; due, n = r.Due(), n+1 {
			r.clock = max(r.clock, due)
			r.Work(r.clock)
		}
		if len(r.granted) != int(waits) {
			t.Fatalf("%d of %d were granted", len(r.granted), waits)
		}
		return n
	}
	if few, many := work(1000), work(10_000); many > 15*few {
		t.Errorf("1,000 take %d slices, and 10,000 take %d", few, many)
	}
}

func TestOneHolderThatTurnsLongDoesNotTellThousandsAtOnce(t *testing.T) {
	const waiters = 10_000
	r, told := newRig(t, waiters, 1<<30, withoutGates), 0
	holder := r.open(Granted, keysEvery(1, 1, waiters)...)
	for k := range waiters {
		r.lockAs(Waiting, asHolder(r.request(exclusive, ints(1+k)...)))
	}
	r.config.Queuing = func(*Wait) { told++ }
	r.say(holder, wire.Progress_STUCK)
	if r.sleep(10 * time.Millisecond); told > waiters/10 {
		t.Errorf("%d were told within 10 ms", told)
	}
	if r.sleep(time.Second); told != waiters {
		t.Errorf("%d of %d were told", told, waiters)
	}
}

// The writer is parked on only one of the readers. A client acts on WANTED only while it is stuck, so it must come at once.
func TestAHolderThatWouldYieldIsToldAtOnceOfAWaiterThatIsParkedElsewhere(t *testing.T) {
	r, told := newRig(t, 100, 1<<30, withoutGates), map[*Branch]bool{}
	r.config.Wanted = func(b *Branch, _ Block) { told[b] = true }
	readers := []*Branch{r.lockAs(Granted, r.request(shared, ints(1)...)), r.lockAs(Granted, r.request(shared, ints(1)...))}
	r.open(Waiting, ints(1)...)
	for i, b := range readers {
		if r.say(b, wire.Progress_YIELDING); !told[b] {
			t.Errorf("reader %d has not been told", i)
		}
	}
}
