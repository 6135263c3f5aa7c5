package locktable

import (
	"slices"
	"testing"

	"rowlock/internal/core/keyspace"
	"rowlock/internal/net/wire"
)

// An owner that takes 100 ms over one slow holder makes others slow, and so on for ever.
func TestSlowHoldersCostNoMoreWorkForALongerQueue(t *testing.T) {
	work := func(waiters int) (slices int) {
		r := newRig(t, 100, 1<<30, withoutGates)
		queue := append([]*Branch{r.open(Granted, ints(0)...)}, r.queueUp(waiters)...)
		for turn := range 2 * crowd {
			r.clock = r.clock.Add(wire.LongAfter)
			slices += r.slices()
			r.Release(queue[turn], r.clock)
			if slices += r.slices(); r.granted[turn] != queue[turn+1] {
				t.Fatalf("waiter %d has not been granted the key in its turn", turn+1)
			}
		}
		return slices
	}
	if short, long := work(100), work(2000); long > short+short/4 {
		t.Errorf("they cost %d slices with 100 waiters, and %d with 2,000", short, long)
	}
}

// takeLong has the first of a queue hold the key until that is long, and release it, so many times.
func (r *rig) takeLong(queue []*Branch, turns int) {
	for _, holder := range queue[:turns] {
		r.sleep(wire.LongAfter)
		r.finish(holder)
	}
}

func TestALongQueueKeepsNobodyFromOtherKeys(t *testing.T) {
	const waiters = 4000
	r := newRig(t, 100, 1<<30, withoutGates)
	r.takeLong(append([]*Branch{r.open(Granted, ints(0)...)}, r.queueUp(waiters)...), 2*wire.RetreatsForLongHolders)
	r.open(Granted, ints(waiters)...) // though the last in the queue wants it too
}

func TestSlowHoldersDoNotMakeAQueueReserveItsOtherKeys(t *testing.T) {
	r := newRig(t, 100, 1<<30, withoutGates)
	r.takeLong(append([]*Branch{r.open(Granted, ints(0)...)}, r.queueUp(10)...), 2*wire.RetreatsForLongHolders)
	r.sleep(wire.LongAfter)
	r.open(Granted, ints(10)...) // the last in the queue wants it, but has lost no key to any of those
}

func TestACallLetsGoOfTheKeyThatStoppedItWhenItComesToALongQueue(t *testing.T) {
	r := newRig(t, 100, 1<<30, withoutGates)
	holder := r.open(Granted, ints(-1)...)
	r.open(Waiting, ints(-1)...)
	r.open(Granted, ints(0)...)
	r.queueUp(1000)
	r.open(Waiting, ints(-1, 0)...)
	r.finish(holder)
	r.finish(r.granted[0])
	r.open(Granted, ints(-1)...)
}

func TestALongQueueIsServedInOrderThroughWithdrawals(t *testing.T) {
	r, dice := newRig(t, 100, 1<<30, withoutGates), newDice()
	holder := r.open(Granted, ints(0)...)
	for queue := r.queueUp(500); len(queue) > 0; {
		if i := dice.IntN(min(len(queue), 2*crowd)); dice.IntN(5) == 0 {
			r.finish(queue[i])
			queue = slices.Delete(queue, i, i+1)
			continue
		}
		r.granted = nil
		if r.finish(holder); !slices.Equal(r.granted, queue[:1]) {
			t.Fatalf("with %d left in the queue, %d were granted the key, and it should be just the first", len(queue), len(r.granted))
		}
		holder, queue = queue[0], queue[1:]
	}
	if r.finish(holder); r.store.Bytes() != 0 {
		t.Errorf("%d bytes are left", r.store.Bytes())
	}
}

func TestACallAtTheBackOfALongQueueNamesItsBlockerAndGoesFirstOnceItIsAHolders(t *testing.T) {
	r := newRig(t, 100, 1<<30, withoutGates)
	holder := r.open(Granted, ints(0)...)
	last := r.queueUp(1000)[999]
	if blocks := slices.Collect(last.Waits)[0].Blocks(nil, 1); len(blocks) != 1 || blocks[0].Blocker != holder {
		t.Fatalf("an operator is told that it waits for %+v", blocks)
	}
	r.say(last, wire.Progress_RUNNING)
	r.drain()
	if r.finish(holder); !slices.Equal(r.granted, []*Branch{last}) {
		t.Fatal("it did not go first")
	}
}

func TestAHolderYieldsForACallInATail(t *testing.T) {
	r := newRig(t, 100, 1<<30, withoutGates)
	r.open(Granted, ints(0)...)
	last, holder := r.queueUp(1000)[999], r.open(Granted, ints(1000)...)
	var waiter *Branch
	r.config.Wanted = func(_ *Branch, by Block) { waiter = by.Waiter }
	r.say(holder, wire.Progress_YIELDING)
	if r.sleep(wire.LongAfter); waiter != last {
		t.Error("it is not told of the call that wants its key")
	}
}

// Elsewhere in a table, a call that has been stuck stands behind later ones.
func TestACallThatHasBeenStuckKeepsItsPlaceInALongQueue(t *testing.T) {
	const ahead = 100
	r := newRig(t, 100, 1<<30, withoutGates)
	slow := r.open(Granted, ints(-1)...)
	r.sleep(wire.LongAfter)
	r.open(Waiting, ints(-1)...)
	holder := r.open(Granted, ints(0)...)
	r.queueUp(ahead)
	patient := r.open(Waiting, ints(-1, 0)...)
	r.finish(slow)
	r.finish(r.granted[0])
	for gone := 0; holder != patient; gone++ {
		if gone > ahead {
			t.Fatal("all who came first have gone, and it still waits")
		}
		r.open(Waiting, ints(0)...)
		r.finish(holder)
		holder = r.granted[len(r.granted)-1]
	}
}

// A foreign-key check waits for a delete, but not for the updates that queue behind that.
func TestAKeyShareCallDoesNotWaitForALongQueueOfUpdates(t *testing.T) {
	r := newRig(t, 100, 1<<30, withoutGates)
	r.lockAs(Granted, r.request(keyspace.NoKeyUpdate, ints(0)...))
	deletes := r.queueUp(crowd)
	for range 100 {
		r.lockAs(Waiting, r.request(keyspace.NoKeyUpdate, ints(0)...))
	}
	check := r.lockAs(Waiting, r.request(keyspace.KeyShare, ints(0)...))
	for _, b := range deletes {
		r.finish(b)
	}
	if !slices.Equal(r.granted, []*Branch{check}) {
		t.Error("it still waits, though nothing that is held or asked for conflicts with it")
	}
}

// Its client would otherwise keep the call's other parts for as long as the queue stood still.
func TestAPartAtTheBackOfALongQueueHearsThatItIsStuck(t *testing.T) {
	r := newRig(t, 100, 1<<30, withoutGates)
	r.open(Granted, ints(0)...)
	r.queueUp(100)
	part, told := r.lockAs(Waiting, asPart(r.request(exclusive, ints(0)...))), false
	r.config.Queuing = func(w *Wait) { told = told || w.Branch == part && w.Queuing().Aside }
	if r.sleep(wire.LongAfter); !told {
		t.Error("its owner was not told")
	}
}

// A range brings a whole tail forward. The memory for that must not come out of the room which is left for others.
func TestATailThatComesForwardLeavesRoomForShortTransactions(t *testing.T) {
	for _, others := range []int{15, 31, 39} {
		r := newRig(t, keyspace.LeastBudget, 8<<20, withoutGates)
		r.config.Done = func(_ *Wait, res Result) { t.Fatalf("a call that waited was answered %+v", res) }
		r.open(Granted, ints(-1)...)
		const forTwoMore = 4 << 10 // or it is chance whether the last call that fitted has left that much
		r.memory.Reserve(forTwoMore)
		room := []*Branch{r.lockAs(Granted, asRange(r.request(exclusive, ints(-9, -8)...))), r.open(Granted, ints(-5)...)}
		r.fill(exclusive, others)
		for _, b := range room {
			r.finish(b)
		}
		r.memory.Free(forTwoMore)
		before := r.memory.Used()
		r.lockAs(Granted, asHolder(asRange(r.request(exclusive, ints(0, 1<<62)...))))
		if r.drain(); r.memory.Used() > before+r.memory.Limit()/100 {
			t.Errorf("with %d keys each, the calls went from %d bytes to %d", 1+others, before, r.memory.Used())
		}
		r.open(Granted, ints(-5)...)
	}
}

// If all who want its key stood in the tail of its own upgrade, it would seem to hold up nobody, and would never yield.
func TestAnUpgradeDoesNotHideThoseWhoWaitForItsTransaction(t *testing.T) {
	r := newRig(t, 100, 1<<30, withoutGates)
	r.lockAs(Granted, r.request(keyspace.KeyShare, ints(0)...))
	upgrader := r.lockAs(Granted, r.request(keyspace.NoKeyUpdate, ints(0)...))
	r.want(Waiting, r.lock(upgrader, exclusive, ints(0)...))
	queue := r.queueUp(100)
	var waiter *Branch
	r.config.Wanted = func(_ *Branch, by Block) { waiter = by.Waiter }
	if r.say(upgrader, wire.Progress_YIELDING); !slices.Contains(queue, waiter) {
		t.Error("it is not told of anyone who waits for it")
	}
}

func TestACallThatReturnsToAQueueStillGoesBeforeLaterOnes(t *testing.T) {
	r := newRig(t, 100, 1<<30, withoutGates)
	holder := r.open(Granted, ints(0)...)
	oldest := r.open(Waiting, ints(0, 1)...)
	for range shortFront {
		r.sleep(wire.Tick)
		r.open(Waiting, ints(0)...)
	}
	for turn := 1; turn <= 6; turn++ { // holders pass it at each of its keys in turn
		r.sleep(wire.Tick)
		next := r.lockAs(Granted, asHolder(r.request(keyspace.Exclusive, ints(turn%2)...)))
		r.finish(holder)
		holder = next
	}
	if r.finish(holder); !slices.Equal(r.granted, []*Branch{oldest}) {
		t.Error("a later first call was granted before it")
	}
}
