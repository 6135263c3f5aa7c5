package locktable

import (
	"fmt"
	"math"
	"slices"
	"testing"

	"rowlock/internal/core/keyspace"
)

// queueUp has n newcomers wait for key 0 of a table, and each for a key of its own: the first for 1, and so on.
func (r *rig) queueUp(table keyspace.Table, n int) (queue []*Txn) {
	for i := range int64(n) {
		t := r.Begin()
		r.calls++
		t.ID.Seq = r.calls
		r.want(Waiting, r.Lock(t, &Request{ID: r.calls, Table: table, Mode: keyspace.Exclusive, Keys: []keyspace.Key{keyspace.Int(0), keyspace.Int(1 + i)}}))
		queue = append(queue, t)
	}
	return queue
}

// slices counts the slices that Work takes to finish.
func (r *rig) slices() (n int) {
	for n = 1; r.Work(); n++ {
	}
	return n
}

// An owner that takes 100 ms over one slow holder makes others slow, and so on for ever.
func TestSlowHoldersCostNoMoreWorkForALongerQueue(t *testing.T) {
	work := func(tables, waiters int) (slices int) {
		r := newRig(t, 100, 1<<30).withoutGates()
		var queues [][]*Txn
		for table := range keyspace.Table(tables) {
			holder, _ := r.lockAs(false, table, 0)
			queues = append(queues, append([]*Txn{holder}, r.queueUp(table, waiters)...))
		}
		for turn := range 2 * queueFront {
			for _, queue := range queues {
				r.SetState(queue[turn], Long)
				slices += r.slices()
				r.Release(queue[turn])
				slices += r.slices()
				if r.granted[len(r.granted)-1] != queue[turn+1] {
					t.Fatalf("waiter %d has not been granted the key in its turn", turn+1)
				}
			}
		}
		return slices
	}
	for _, tables := range []int{1, 8} {
		t.Run(fmt.Sprint(tables, " tables"), func(t *testing.T) {
			if short, long := work(tables, 100), work(tables, 2000); long > short+short/4 {
				t.Errorf("they cost %d slices with 100 waiters for each hot key, and %d with 2,000", short, long)
			}
		})
	}
}

func TestALongQueueKeepsNobodyFromOtherKeys(t *testing.T) {
	const waiters = 4000
	r := newRig(t, 100, 1<<30).withoutGates()
	queue := append([]*Txn{r.open(Granted, keyspace.Int(0))}, r.queueUp(1, waiters)...)
	for turn := range 2 * maxLongHolders {
		r.SetState(queue[turn], Long)
		r.drain()
		r.finish(queue[turn])
	}
	r.open(Granted, keyspace.Int(waiters)) // though the last in the queue wants it too
	r.open(Granted, keyspace.Int(waiters+1))
}

func TestACallLetsGoOfTheKeyThatStoppedItWhenItComesToALongQueue(t *testing.T) {
	r := newRig(t, 100, 1<<30).withoutGates()
	holder := r.open(Granted, keyspace.Int(-1))
	r.open(Waiting, keyspace.Int(-1))
	r.open(Granted, keyspace.Int(0))
	r.queueUp(1, 1000)
	r.open(Waiting, keyspace.Int(-1), keyspace.Int(0))
	r.finish(holder)
	r.finish(r.granted[0])
	r.open(Granted, keyspace.Int(-1))
}

func TestALongQueueIsServedInOrderThroughMovesAndWithdrawals(t *testing.T) {
	r := newRig(t, 100, 1<<30).withoutGates()
	holder := r.open(Granted, keyspace.Int(0))
	queue := r.queueUp(1, 500)
	for len(queue) > 0 {
		switch r.rand.IntN(10) {
		case 0:
			old, _ := r.Export()
			moved := r.move()
			follow := func(t *Txn) *Txn { return moved[slices.Index(old, t)] }
			holder = follow(holder)
			for i := range queue {
				queue[i] = follow(queue[i])
			}
		case 1, 2:
			i := r.rand.IntN(min(len(queue), 2*queueFront))
			r.finish(queue[i])
			queue = slices.Delete(queue, i, i+1)
		default:
			r.granted = nil
			r.finish(holder)
			if !slices.Equal(r.granted, queue[:1]) {
				t.Fatalf("with %d left in the queue, %d were granted the key, and it should be just the first", len(queue), len(r.granted))
			}
			holder, queue = queue[0], queue[1:]
		}
	}
	r.finish(holder)
	if used := r.memory.Used(); used != 0 {
		t.Errorf("%d bytes are left", used)
	}
}

func TestACallAtTheBackOfALongQueueHasItsEdgesAndGoesFirstOnceItIsAHolders(t *testing.T) {
	r := newRig(t, 100, 1<<30).withoutGates()
	holder := r.open(Granted, keyspace.Int(0))
	last := r.queueUp(1, 1000)[999]
	if blocks := last.Blocks(nil, r.calls, 1); len(blocks) != 1 || blocks[0].Blocker != holder {
		t.Fatalf("an operator is told that it waits for %+v", blocks)
	}
	last.Fork()
	r.drain()
	if _, found := last.EdgeTo(holder, 0); !found {
		t.Fatal("it has no edge to the holder")
	}
	r.finish(holder)
	if !slices.Equal(r.granted, []*Txn{last}) {
		t.Fatal("it did not go first")
	}
}

func TestALongQueueStaysWithinMemory(t *testing.T) {
	const limit = 16 << 20
	fill := func(r *rig, mode keyspace.Mode) (waiting int) {
		for r.lock(r.Begin(), mode, append([]keyspace.Key{keyspace.Int(-1)}, r.scattered(maxStops-1, keyspace.Int)...)...).Status == Waiting {
			waiting++
		}
		return waiting
	}
	t.Run("and none is refused in its turn", func(t *testing.T) {
		r := newRig(t, 10_000, limit).withoutGates()
		r.config.Done = func(txn *Txn, _ uint64, res Result) { r.want(Granted, res); r.granted = append(r.granted, txn) }
		r.granted = append(r.granted, r.open(Granted, keyspace.Int(-1)))
		for turn := range 2 * fill(r, keyspace.Exclusive) {
			r.Release(r.granted[turn])
			r.drain()
			if r.memory.Used() < limit*95/100 {
				fill(r, keyspace.Exclusive)
			}
		}
	})
	t.Run("when all of it is granted at once", func(t *testing.T) {
		r := newRig(t, 10_000, limit).withoutGates()
		r.config.Done = func(txn *Txn, _ uint64, res Result) { r.want(Granted, res); r.granted = append(r.granted, txn) }
		holder := r.open(Granted, keyspace.Int(-1))
		for range queueFront {
			r.open(Waiting, keyspace.Int(-1))
		}
		fill(r, keyspace.Shared)
		for r.finish(holder); len(r.granted) == 1; r.drain() {
			r.Release(r.granted[0])
			r.granted = nil
		}
		if len(r.granted) < 1000 || r.memory.Peak() > limit {
			t.Errorf("%d calls were answered, and the peak was %d of %d bytes", len(r.granted), r.memory.Peak(), limit)
		}
	})
}

func TestSlowHoldersDoNotMakeAQueueReserveItsOtherKeys(t *testing.T) {
	r := newRig(t, 100, 1<<30).withoutGates()
	queue := append([]*Txn{r.open(Granted, keyspace.Int(0))}, r.queueUp(1, 10)...)
	for turn := range 2 * maxLongHolders {
		r.SetState(queue[turn], Long)
		r.drain()
		r.finish(queue[turn])
	}
	r.SetState(queue[2*maxLongHolders], Long)
	r.drain()
	r.open(Granted, keyspace.Int(10)) // the last in the queue wants it, but has lost no key to any of those
}

// Elsewhere in a table, a call that has been stuck stands behind later ones.
func TestACallThatHasBeenStuckKeepsItsPlaceInALongQueue(t *testing.T) {
	const ahead = 100
	r := newRig(t, 100, 1<<30).withoutGates()
	slow := r.open(Granted, keyspace.Int(-1))
	r.SetState(slow, Long)
	r.open(Waiting, keyspace.Int(-1))
	holder := r.open(Granted, keyspace.Int(0))
	r.queueUp(1, ahead)
	patient := r.open(Waiting, keyspace.Int(-1), keyspace.Int(0))
	r.finish(slow)
	r.finish(r.granted[0])
	for gone := 0; holder != patient; gone++ {
		if gone > ahead {
			t.Fatal("all who came first have gone, and it still waits")
		}
		r.open(Waiting, keyspace.Int(0))
		r.finish(holder)
		holder = r.granted[len(r.granted)-1]
	}
}

// A call takes more memory at the front than in a tail. That must not come out of the room which is left for others.
func TestATailThatComesForwardLeavesRoomForShortTransactions(t *testing.T) {
	for name, each := range map[string]struct {
		keys     int
		rationed bool
	}{"of larger calls": {maxStops, false}, "of a client that has had its ration": {16, true}} {
		t.Run(name, func(t *testing.T) {
			r := newRig(t, 10_000, 8<<20).withoutGates()
			r.config.Done = func(_ *Txn, _ uint64, res Result) { t.Errorf("a call that waited was answered %v", res.Status) }
			r.open(Granted, keyspace.Int(-2))
			r.Ration(each.rationed)
			for txn := r.Begin(); txn != nil; txn = r.Begin() {
				if r.lock(txn, keyspace.Exclusive, append([]keyspace.Key{keyspace.Int(-2)}, r.scattered(each.keys-1, keyspace.Int)...)...).Status != Waiting {
					break
				}
			}
			r.Ration(false)
			r.calls++
			everything := keyspace.Range{Lo: keyspace.Int(0), Hi: keyspace.Int(math.MaxInt64)}
			r.want(Granted, r.Lock(r.Begin(), &Request{ID: r.calls, Table: 1, Mode: keyspace.Exclusive, IsRange: true, Range: everything, Holder: true}))
			r.drain()
			if !r.memory.Admits(4096) {
				t.Errorf("%d%% of the memory is in use, so short transactions are refused", 100*r.memory.Used()/r.memory.Limit())
			}
		})
	}
}

// A foreign-key check waits for a delete, but not for the updates that queue behind that.
func TestAKeyShareCallDoesNotWaitForALongQueueOfUpdates(t *testing.T) {
	r := newRig(t, 100, 1<<30).withoutGates()
	r.want(Granted, r.lock(r.Begin(), keyspace.NoKeyUpdate, keyspace.Int(0)))
	deletes := r.queueUp(1, queueFront)
	for range 100 {
		r.want(Waiting, r.lock(r.Begin(), keyspace.NoKeyUpdate, keyspace.Int(0)))
	}
	check := r.Begin()
	r.want(Waiting, r.lock(check, keyspace.KeyShare, keyspace.Int(0)))
	for _, txn := range deletes {
		r.finish(txn)
	}
	if !slices.Equal(r.granted, []*Txn{check}) {
		t.Error("it still waits, though nothing that is held or asked for conflicts with it")
	}
}

// Its client would otherwise keep the call's other parts for as long as the queue stood still.
func TestAPartAtTheBackOfALongQueueHearsThatItIsStuck(t *testing.T) {
	r := newRig(t, 100, 1<<30).withoutGates()
	holder := r.open(Granted, keyspace.Int(0))
	r.queueUp(1, 100)
	txn, told := r.Begin(), false
	r.config.Queuing = func(of *Txn, call uint64) { told = told || of == txn && txn.Queuing(call).Stuck }
	r.want(Waiting, r.Lock(txn, &Request{ID: 1, Table: 1, Mode: keyspace.Exclusive, Keys: []keyspace.Key{keyspace.Int(0)}, Provisional: true}))
	r.SetState(holder, Long)
	r.drain()
	if !told {
		t.Error("its owner was not told")
	}
}

// If all who want its key stood in the tail of its own upgrade, it would seem to hold up nobody, and would never yield.
func TestAnUpgradeDoesNotHideThoseWhoWaitForItsTransaction(t *testing.T) {
	r := newRig(t, 100, 1<<30).withoutGates()
	r.config.Bounds.Front = 1
	r.want(Granted, r.lock(r.Begin(), keyspace.KeyShare, keyspace.Int(0)))
	upgrader := r.Begin()
	r.want(Granted, r.lock(upgrader, keyspace.NoKeyUpdate, keyspace.Int(0)))
	r.want(Waiting, r.lock(upgrader, keyspace.Exclusive, keyspace.Int(0)))
	queue := r.queueUp(1, 3)
	if waiters := slices.Collect(upgrader.Waiters); len(waiters) == 0 || waiters[0].Txn != queue[0] {
		t.Error("it is not told of the first who waits for it")
	}
}
