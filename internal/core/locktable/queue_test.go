package locktable

import (
	"fmt"
	"math"
	"slices"
	"strings"
	"testing"

	"rowlock/internal/core/keyspace"
	"rowlock/lab/suite"
)

// Under traffic that never leaves its keys free, a call is granted once those ahead of it have gone (rule 4).
func TestNobodyStarves(t *testing.T) {
	one, all := []keyspace.Key{keyspace.Int(0)}, ascending(make([]keyspace.Key, 8), 0)
	oneOfAll := func(r *rig, t *Txn) Result { return r.lock(t, keyspace.Exclusive, all[r.rand.IntN(len(all))]) }
	writer := func(r *rig, t *Txn) Result { return r.lock(t, keyspace.Exclusive, one...) }
	for name, c := range map[string]struct{ traffic, call func(*rig, *Txn) Result }{
		"a writer among readers": {func(r *rig, t *Txn) Result { return r.lock(t, keyspace.Shared, one...) }, writer},
		"a writer among shared ranges": {func(r *rig, t *Txn) Result {
			return r.lockRange(t, keyspace.Shared, -r.rand.Int64N(9), r.rand.Int64N(9))
		}, writer},
		"many keys among hot keys": {oneOfAll, func(r *rig, t *Txn) Result { return r.lock(t, keyspace.Exclusive, all...) }},
		"a range":                  {oneOfAll, func(r *rig, t *Txn) Result { return r.lockRange(t, keyspace.Shared, 0, 99) }},
		"a replacement": {oneOfAll, func(r *rig, t *Txn) Result {
			return r.lock(t, keyspace.Exclusive, ascending(make([]keyspace.Key, 20), -5)...)
		}},
	} {
		t.Run(name, func(t *testing.T) {
			const ahead = 30
			r := newRig(t, 10, 1<<30)
			arrive := func() {
				if txn := r.Begin(); c.traffic(r, txn).Status == Granted {
					r.granted = append(r.granted, txn)
				}
			}
			for range ahead {
				arrive()
			}
			patient := r.Begin()
			r.want(Waiting, c.call(r, patient))
			for gone := 0; !slices.Contains(r.granted, patient); gone++ {
				if gone == ahead {
					t.Fatal("all who came first have gone, and it still waits")
				}
				arrive()
				first := r.granted[0]
				r.granted = r.granted[1:]
				r.finish(first)
			}
		})
	}
}

// A newcomer wants key 0 of a sharded table. Transactions that hold locks elsewhere take that key one after another, each for two ticks of
// the gate's clock. Other newcomers each lock a key of their own, and use up the gate's permits whenever the key is about to be free.
func TestACallThatIsSentBackToAShardedGateIsPassedAtMost64Times(t *testing.T) {
	r := newRig(t, keyspace.DefaultBudget, 1<<30)
	lock := func(key int64, holder bool) (*Txn, Status) { return r.lockAs(holder, keyspace.Sharded(1), key) }
	rival, _ := lock(0, true)
	waiter, _ := lock(0, false)
	for passes, own := 0, int64(1); ; passes++ {
		var others []*Txn
		for status := Granted; status == Granted; own++ {
			var other *Txn
			other, status = lock(own, false)
			others = append(others, other)
		}
		r.finish(others[len(others)-1]) // it was kept outside
		r.finish(rival)
		if slices.Contains(r.granted, waiter) {
			return
		} else if passes == maxPasses {
			t.Fatalf("%d later calls have been granted the key, and the first still waits", passes)
		}
		rival, _ = lock(0, true)
		r.Admit()
		r.drain()
		for _, other := range others[:len(others)-1] {
			r.finish(other)
		}
		r.Admit()
		r.drain()
	}
}

func TestTheOldestCallIsPassedAtMost64TimesInAJammedTableToo(t *testing.T) {
	const hot = 0
	r := newRig(t, 100, 1<<30)
	current, _ := r.lockAs(true, 1, hot)
	for key := range int64(8) {
		jammed, _ := r.lockAs(true, 1, 1+key)
		r.SetState(jammed, BlockedDeep)
	}
	newcomer, _ := r.lockAs(false, 1, hot)
	for passes := 0; !slices.Contains(r.granted, newcomer); passes++ {
		if passes > maxPasses {
			t.Fatalf("%d later calls were granted its key first", passes)
		}
		next, _ := r.lockAs(true, 1, hot)
		r.finish(current)
		current = next
	}
}

func TestInACrowdACallReservesOnlyWhatStopsItAndStillGetsThrough(t *testing.T) {
	r, keys := newRig(t, 10, 1<<30), ascending(make([]keyspace.Key, 4), 0)
	r.open(Granted, keyspace.Int(-1))
	for range defaultCrowd {
		r.open(Waiting, keyspace.Int(-1))
	}
	holder := r.open(Granted, keys[0])
	patient := r.open(Waiting, keys...)
	for i := range keys {
		r.open(Waiting, keys[i])
		previous := holder
		if i+1 < len(keys) {
			holder = r.open(Granted, keys[i+1])
		}
		r.finish(previous)
	}
	if !slices.Equal(r.granted, []*Txn{patient}) {
		t.Fatalf("%d calls were granted, and it should be just the one that was stopped by each key in turn", len(r.granted))
	}
}

func TestAMoveChangesNobodysReservations(t *testing.T) {
	r := newRig(t, 10, 1<<30)
	r.open(Granted, keyspace.Int(-1))
	first := r.open(Granted, keyspace.Int(1))
	for range defaultCrowd {
		r.open(Waiting, keyspace.Int(-1))
	}
	r.open(Waiting, keyspace.Int(1), keyspace.Int(2), keyspace.Int(3))
	r.open(Granted, keyspace.Int(2))
	r.finish(first)

	_, state := r.Export()
	var err error
	if r.Shard, _, err = Import(r.config, state); err != nil {
		t.Fatal(err)
	}
	r.drain()
	r.open(Waiting, keyspace.Int(1)) // free, but it has stopped the call once already
	r.open(Granted, keyspace.Int(3))
}

func TestMassWakeUpIsFairAndServesBystanders(t *testing.T) {
	const crowd = 5000
	r := newRig(t, 10_000, 1<<30).withoutGates()
	settlement := r.Begin()
	r.want(Granted, r.lockRange(settlement, keyspace.Exclusive, 0, crowd))
	for i := range int64(crowd) {
		r.open(Waiting, keyspace.Int(i))
	}
	holder, bystander := r.open(Granted, keyspace.Int(-1)), r.open(Waiting, keyspace.Int(-1))
	r.Release(settlement)
	r.Work()
	r.open(Waiting, keyspace.Int(crowd-1)) // free, but someone has been waiting for it
	r.Release(holder)
	r.drain()
	if len(r.granted) != crowd+1 || slices.Index(r.granted, bystander) > 50 {
		t.Errorf("%d calls were granted, the bystander's as number %d", len(r.granted), slices.Index(r.granted, bystander))
	}
}

// A stamp that changed with each row of the holder's scan would fail the confirmations of a cycle through this edge.
func TestAnEdgeKeepsItsStampThroughAScanThoughItsCallsNeedHasChanged(t *testing.T) {
	r, row := newRig(t, 100, 1<<30), []keyspace.Key{keyspace.Int(1000)}
	job, waiter := r.open(Granted, keyspace.Int(9)), r.Begin()
	r.want(Waiting, r.lockRange(waiter, keyspace.Exclusive, 0, 9))
	r.want(Granted, r.lockRange(waiter, keyspace.Exclusive, 0, 1))
	var stamps []uint32
	for range 3 {
		r.calls++
		r.want(Granted, r.Lock(job, &Request{ID: r.calls, Table: 1, Mode: keyspace.Exclusive, Keys: row, Level: 1, Holder: true}))
		payer := r.open(Waiting, row...)
		r.Unlock(job, 1, row, 0)
		r.finish(payer)
		r.edgesOfEachCall(waiter, func(e Edge) { stamps = append(stamps, e.Stamp) })
	}
	if len(stamps) != 3 || len(slices.Compact(slices.Clone(stamps))) != 1 {
		t.Errorf("the stamps of an edge that never lapsed are %v", stamps)
	}
}

// The job's key lies in a gap, which the replacement comes to cover only after a while. It goes on growing, or grows and shrinks.
func TestAnEdgeKeepsItsStampThroughAScanWhileItsReplacementKeepsChanging(t *testing.T) {
	const rounds = 1000
	for _, shrinks := range []bool{false, true} {
		r, row := newRig(t, 3, 1<<30), []keyspace.Key{keyspace.Int(-1000)}
		r.limits.ExactLimit = 100
		r.open(Granted, keyspace.Int(2))
		job, waiter := r.open(Granted, keyspace.Int(50)), r.Begin()
		r.want(Waiting, r.lock(waiter, keyspace.Exclusive, keysEvery(1, 1, 4)...))
		call := r.calls
		lockAt := func(txn *Txn, level uint32, keys ...keyspace.Key) {
			r.calls++
			r.want(Granted, r.Lock(txn, &Request{ID: r.calls, Table: 1, Mode: keyspace.Exclusive, Keys: keys, Level: level, Holder: true}))
			r.drain()
		}
		lockAt(waiter, 0, keyspace.Int(60))
		var stamps []uint32
		for i := range int64(rounds) {
			lockAt(job, 1, row...)
			payer := r.open(Waiting, row...)
			r.Unlock(job, 1, row, 0)
			r.finish(payer)
			if shrinks {
				r.Rollback(waiter, 0)
				r.drain()
			}
			lockAt(waiter, 1, keyspace.Int(100+i))
			e, found := waiter.EdgeTo(job, call)
			if !found {
				t.Fatal("the edge has lapsed")
			}
			stamps = append(stamps, e.Stamp)
		}
		if changes := len(slices.Compact(stamps)) - 1; changes > 0 {
			t.Errorf("shrinking: %t, the stamp of an edge that never lapsed changed %d times in %d rounds", shrinks, changes, rounds)
		}
	}
}

// Each replacement is a new claim.
func TestAnEdgeKeepsItsStampWhileASettlementWidensItsRangeAndScansAnotherTable(t *testing.T) {
	r, row := newRig(t, 3, 1<<30), []keyspace.Key{keyspace.Int(1)}
	job := r.open(Granted, keysEvery(1, 1, 4)...)
	waiter := r.open(Waiting, keyspace.Int(2))
	var stamps []uint32
	for i := range int64(3) {
		r.calls++
		r.want(Granted, r.Lock(job, &Request{ID: r.calls, Table: 2, Mode: keyspace.Exclusive, Keys: row, Level: 1}))
		payer, _ := r.lockAs(true, 2, 1)
		r.Unlock(job, 2, row, 0)
		r.finish(payer)
		r.want(Granted, r.lock(job, keyspace.Exclusive, keysEvery(1, 10*i+10, 10*i+14)...))
		r.edgesOfEachCall(waiter, func(e Edge) { stamps = append(stamps, e.Stamp) })
	}
	if len(stamps) != 3 || len(slices.Compact(slices.Clone(stamps))) != 1 {
		t.Errorf("the stamps of an edge that never lapsed are %v", stamps)
	}
}

// The part is older than the key that is given back, and the edge is soft until it is kept.
func TestAnEdgeThatTurnsHardAgainHasAnotherStamp(t *testing.T) {
	r, row := newRig(t, 100, 1<<30), []keyspace.Key{keyspace.Int(2)}
	job := r.Begin()
	r.want(Granted, r.Lock(job, &Request{ID: 1, Table: 1, Mode: keyspace.Exclusive, Keys: keysEvery(1, 1, 1), Provisional: true}))
	r.want(Granted, r.Lock(job, &Request{ID: 2, Table: 1, Mode: keyspace.Exclusive, Keys: row, Level: 1}))
	waiter := r.open(Waiting, keysEvery(1, 1, 2)...)
	before, _ := waiter.EdgeTo(job, 0)
	r.Rollback(job, 0)
	r.drain()
	r.Keep(job, 1)
	if after, hard := waiter.EdgeTo(job, 0); !hard || after.Stamp == before.Stamp {
		t.Errorf("it was %+v, and is %+v", before, after)
	}
}

// The waiter wants the key itself, or a range around it. The holder takes it again before the waiter's next look.
func TestAnEdgeToAKeyThatWasGivenBackAndTakenAgainHasAnotherStamp(t *testing.T) {
	key := []keyspace.Key{keyspace.Int(5)}
	for way, wait := range []func(*rig, *Txn) Result{
		func(r *rig, w *Txn) Result { return r.lock(w, keyspace.Exclusive, key...) },
		func(r *rig, w *Txn) Result { return r.lockRange(w, keyspace.Shared, 0, 9) },
	} {
		for _, variant := range []struct{ rollBack, moved bool }{{false, false}, {false, true}, {true, false}, {true, true}} {
			r := newRig(t, 3, 1<<30)
			holder, waiter := r.Begin(), r.Begin()
			var stamps []uint32
			take := func() {
				r.calls++
				r.want(Granted, r.Lock(holder, &Request{ID: r.calls, Table: 1, Mode: keyspace.Exclusive, Keys: key, Level: 1, Holder: true}))
			}
			take()
			r.want(Waiting, wait(r, waiter))
			r.edgesOfEachCall(waiter, func(e Edge) { stamps = append(stamps, e.Stamp) })
			if variant.moved {
				txns := r.move()
				holder, waiter = txns[0], txns[1]
			}
			if variant.rollBack {
				r.Rollback(holder, 0)
			} else {
				r.Unlock(holder, 1, key, 0)
			}
			take()
			r.edgesOfEachCall(waiter, func(e Edge) { stamps = append(stamps, e.Stamp) })
			if len(stamps) != 2 || stamps[0] == stamps[1] {
				t.Errorf("waiter %d, %+v: the stamps are %v", way, variant, stamps)
			}
		}
	}
}

func TestAStampChangesThoughTheCountOfLapsesIsUsedUp(t *testing.T) {
	r, key := newRig(t, 3, 1<<30), []keyspace.Key{keyspace.Int(5)}
	holder, waiter, seen := r.Begin(), r.Begin(), map[uint32]bool{}
	holder.lapses, holder.leastStamp = math.MaxUint32-2, math.MaxUint32-2 // as a move leaves them
	for turn := range 6 {
		r.calls++
		r.want(Granted, r.Lock(holder, &Request{ID: r.calls, Table: 1, Mode: keyspace.Exclusive, Keys: key, Level: 1, Holder: true}))
		if turn == 0 {
			r.want(Waiting, r.lock(waiter, keyspace.Exclusive, key...))
		}
		edge, _ := waiter.EdgeTo(holder, 0)
		if seen[edge.Stamp] {
			t.Fatalf("after %d lapses the edge has a stamp that it had before", turn)
		}
		seen[edge.Stamp] = true
		r.Rollback(holder, 0)
	}
}

func TestWideningWakesNobodyInside(t *testing.T) {
	r, keys := newRig(t, 10, 1<<30), make([]keyspace.Key, 11)
	settlement := r.open(Granted, ascending(keys, 0)...)
	waiter := r.open(Waiting, keyspace.Int(-1), keyspace.Int(5))
	var stamps []uint32
	for i := range int64(3) {
		r.edgesOfEachCall(waiter, func(e Edge) { stamps = append(stamps, e.Stamp) })
		r.want(Granted, r.lock(settlement, keyspace.Exclusive, ascending(keys, 100*(i+1))...))
		if r.nextDue() != nil {
			t.Fatal("a call was woken")
		}
	}
	if len(stamps) != 3 || len(slices.Compact(stamps)) != 1 {
		t.Errorf("the stamps of an edge that never lapsed are %v", stamps)
	}
}

// A simulator replays a shard from a seed, down to which call is refused for lack of memory.
func TestSameStepsGiveSameAnswers(t *testing.T) {
	replay := func() string {
		var log strings.Builder
		r := newRig(t, 100, 1<<19)
		r.config.Done = func(t *Txn, call uint64, res Result) { fmt.Fprintln(&log, call, res) }
		var txns []*Txn
		for i := range 3000 {
			if txn := r.Begin(); txn != nil {
				txn.Data, txns = i, append(txns, txn)
			}
			txn, from := txns[r.rand.IntN(len(txns))], r.rand.Int64N(100_000)
			res := r.lock(txn, []keyspace.Mode{keyspace.Shared, keyspace.Exclusive}[i%2], ascending(make([]keyspace.Key, 1+r.rand.IntN(80)), from)...)
			r.edgesOfEachCall(txn, func(e Edge) { fmt.Fprintln(&log, e.Blocker.Data, e.Keys) })
			if i%50 == 0 {
				r.blockers(func(t *Txn) { fmt.Fprintln(&log, t.Data) })
			}
			if len(txns) > 300 {
				r.Release(txns[0])
				txns = txns[1:]
			}
			fmt.Fprintln(&log, res, r.Work(), r.memory.Used())
		}
		return log.String()
	}
	if first := replay(); first != replay() {
		t.Error("two runs differ")
	} else if !strings.Contains(first, OverMemory.String()) {
		t.Error("memory never ran out")
	}
}

// Tables come and go around the one that a Listing is in, and so do its holders and waiters.
func TestAListingInSlicesFindsEveryLastingBlockerOnce(t *testing.T) {
	for _, waitersEach := range []int{1, 5} { // fewer keys wanted than held, and more
		r := newRig(t, 10_000, 1<<30).withoutGates()
		found, passing := map[*Txn]int{}, [][2]*Txn{}
		churn := func() {
			if i := r.rand.IntN(20); i < len(passing) {
				r.finish(passing[i][1])
				r.finish(passing[i][0])
				passing = slices.Delete(passing, i, i+1)
			}
			r.calls++
			pair, request := [2]*Txn{r.Begin(), r.Begin()}, Request{Table: keyspace.Table(1 + r.calls%2*r.calls), Mode: keyspace.Exclusive, Keys: r.scattered(1, keyspace.Int)}
			r.want(Granted, r.Lock(pair[0], &request))
			r.want(Waiting, r.Lock(pair[1], &request))
			passing = append(passing, pair)
		}
		for i := range 2000 {
			keys := r.scattered(3, keyspace.Int)
			found[r.open(Granted, keys...)] = 0
			for range waitersEach {
				r.open(Waiting, keys[0])
			}
			if i%100 == 0 {
				churn()
			}
		}
		steps := 0
		for l := r.ListBlockers(); !l.Done(); steps++ {
			l.Step(func(t *Txn) {
				if n, lasting := found[t]; lasting {
					found[t] = n + 1
				}
			})
			churn()
		}
		for _, n := range found {
			if n != 1 || steps < 20 {
				t.Fatalf("a blocker was found %d times, in %d steps", n, steps)
			}
		}
	}
}

func TestAWakeQueueCostsACallOneLookHoweverManyQueueBehindIt(t *testing.T) {
	r, keys := newRig(t, 10_000, 1<<30).withoutGates(), ascending(make([]keyspace.Key, 1000), 0)
	settlement := r.Begin()
	r.want(Granted, r.lockRange(settlement, keyspace.Exclusive, -9, -1))
	r.open(Waiting, keyspace.Int(-1))
	r.open(Granted, keys[0])
	r.open(Waiting, keys...)
	r.Gather(settlement, false)
	r.finish(settlement)
	looks := 0
	for _, k := range keys[1:] {
		r.open(Waiting, k)
		if r.nextDue() != nil {
			looks++
		}
		r.drain()
	}
	if looks > 1 {
		t.Errorf("it was looked at %d times", looks)
	}
}

func TestAPassiveCallThatNoLongerFitsIsRefusedAfterAMoveToo(t *testing.T) {
	r := newRig(t, 1, 1<<30)
	txn := r.Begin()
	r.want(Waiting, r.Lock(txn, &Request{ID: 1, Table: keyspace.Sharded(1), Mode: keyspace.Shared, Keys: []keyspace.Key{keyspace.Int(1)}, Passive: true}))
	r.want(Granted, r.Lock(txn, &Request{ID: 2, Table: keyspace.Sharded(1), Mode: keyspace.Shared, Keys: []keyspace.Key{keyspace.Int(2)}}))
	_, state := r.Export()
	var status Status
	var err error
	r.config.Done = func(_ *Txn, _ uint64, res Result) { status = res.Status }
	if r.Shard, _, err = Import(r.config, state); err != nil {
		t.Fatal(err)
	}
	r.drain()
	if status != OverLimit {
		t.Error("it was not refused")
	}
}

// Each piece of a need is a search of its own, and one for a range may have to read every held key of the table.
func TestAReplacementOfManyRangesNeedsFewPieces(t *testing.T) {
	r := newRig(t, keyspace.DefaultBudget, 1<<30)
	job, inAGap := r.Begin(), r.open(Granted, keyspace.Int(18))
	for i := range int64(keyspace.DefaultBudget / 2) {
		r.want(Granted, r.lockRange(job, keyspace.Exclusive, 10*i, 10*i+5))
	}
	r.open(Waiting, keyspace.Int(21), keyspace.Int(27)) // an earlier call, which waits for the job
	r.want(Waiting, r.lock(job, keyspace.Exclusive, keyspace.Int(7)))
	if pieces := len(job.call(r.calls).need); pieces > 2*fewClaims {
		t.Errorf("it needs %d pieces", pieces)
	}
	r.finish(inAGap)
	if !slices.Equal(r.granted, []*Txn{job}) {
		t.Errorf("%d calls were granted, and only the job's should be", len(r.granted))
	}
}

// starve has ranges in the given mode over key 1 and key 11 in turn stop a writer of both, each just before the last has left.
// It returns the writer, the reader that is in its way, and the first that has had to wait for it.
func (r *rig) starve(mode keyspace.Mode, each func(reader *Txn)) (writer, reader, heldUp *Txn) {
	reader = r.Begin()
	r.want(Granted, r.lockRange(reader, mode, 0, 5))
	writer = r.open(Waiting, keyspace.Int(1), keyspace.Int(11))
	for passes := range int64(maxPasses) {
		reader.ID.Seq = uint64(1 + passes)
		each(reader)
		r.drain()
		next, lo := r.Begin(), 10-passes%2*10
		if r.lockRange(next, mode, lo, lo+5).Status == Waiting {
			return writer, reader, next
		}
		r.finish(reader)
		reader = next
	}
	r.Fatalf("%d later readers have passed the writer, and it still waits", maxPasses)
	return nil, nil, nil
}

func TestRangesThatShareNoKeyStarveNobody(t *testing.T) {
	for _, state := range []State{Running, Long} {
		r := newRig(t, 100, 1<<30)
		writer, reader, heldUp := r.starve(keyspace.Shared, func(reader *Txn) { r.SetState(reader, state) })
		r.finish(r.open(Granted, keyspace.Int(11), keyspace.Int(12))) // no call for keys waits outside the range
		r.finish(reader)
		r.finish(writer)
		if !slices.Equal(r.granted, []*Txn{writer, heldUp}) {
			t.Errorf("behind %v readers, %d calls were granted, and not the writer and then the reader", state, len(r.granted))
		}
	}
}

func TestAStarvedCallStaysSoThroughAMove(t *testing.T) {
	r := newRig(t, 100, 1<<30)
	r.starve(keyspace.Shared, func(*Txn) {})
	r.move()
	r.want(Waiting, r.lockRange(r.Begin(), keyspace.Shared, 11, 11))
}

func TestAStarvedCallHoldsUpNoRangeWhileItWaitsForASettlement(t *testing.T) {
	r := newRig(t, 3, 1<<30)
	r.starve(keyspace.Shared, func(reader *Txn) { r.SetState(reader, Long) })
	r.open(Granted, keysEvery(1, 6, 11)...)
	r.drain()
	r.want(Granted, r.lockRange(r.Begin(), keyspace.Shared, 1, 1))
}

// The holder is long already, so the only news is that its range is now a coarsened one.
func TestAStarvedCallHoldsUpNoRangeOnceTheRangeInItsWayIsCoarsened(t *testing.T) {
	r := newRig(t, 3, 1<<30)
	_, job, heldUp := r.starve(keyspace.Exclusive, func(job *Txn) { r.SetState(job, Long) })
	beside := keysEvery(1, 16, 19)
	if job.Holds(1, keyspace.Int(1)) {
		beside = keysEvery(1, -4, -1)
	}
	r.want(Granted, r.lock(job, keyspace.Exclusive, beside...))
	r.drain()
	if !slices.Equal(r.granted, []*Txn{heldUp}) {
		t.Errorf("a call for a range outside %v still waits", r.Ranges(job, 1, nil))
	}
}

// cursorStamps has a job go hand over hand through a range that another waits for, and returns the stamps that their edge shows.
// each comes before a row is given back.
func cursorStamps(t *testing.T, each func(r *rig, job *Txn, row int64)) (stamps []uint32) {
	r := newRig(t, 100, 1<<30)
	r.open(Granted, keyspace.Int(1000))
	job, waiter := r.Begin(), r.Begin()
	r.takeRow(job, 0)
	r.want(Waiting, r.lockRange(waiter, keyspace.Shared, 0, 1000))
	for row := range int64(10) {
		r.takeRow(job, row+1)
		each(r, job, row)
		r.Unlock(job, 1, keysEvery(1, row, row), 0)
		r.drain()
		e, found := waiter.EdgeTo(job, waiter.calls[0].id)
		if !found {
			t.Fatal("there is no edge")
		}
		stamps = append(stamps, e.Stamp)
	}
	return slices.Compact(stamps)
}

func (r *rig) takeRow(job *Txn, row int64) {
	r.calls++
	r.want(Granted, r.Lock(job, &Request{ID: r.calls, Table: 1, Mode: keyspace.Exclusive, Keys: keysEvery(1, row, row), Level: 1, Holder: true}))
}

func TestAnEdgeKeepsItsStampWhileACursorMovesThroughItsRange(t *testing.T) {
	if stamps := cursorStamps(t, func(*rig, *Txn, int64) {}); len(stamps) != 1 {
		t.Errorf("the stamps of an edge that never lapsed are %v", stamps)
	}
}

func TestAnEdgeHasAnotherStampWhenACursorHasLeftItsRangeMeanwhile(t *testing.T) {
	stamps := cursorStamps(t, func(r *rig, job *Txn, row int64) {
		r.takeRow(job, -1-row)
		r.Unlock(job, 1, keysEvery(1, row, row+1), 0)
		r.takeRow(job, row+1)
	})
	if len(stamps) != 10 {
		t.Errorf("the stamps of an edge that lapsed ten times are %v", stamps)
	}
}

func TestAnEdgeKeepsItsStampWhileACursorMovesOverRowsThatOthersWant(t *testing.T) {
	if stamps := cursorStamps(t, func(r *rig, _ *Txn, row int64) { r.lockAs(true, 1, row) }); len(stamps) != 1 {
		t.Errorf("the stamps of an edge that never lapsed are %v", stamps)
	}
}

func TestAnEdgeKeepsItsStampThoughThousandsWantEachRowOfACursor(t *testing.T) {
	suite.KnownIssue(t)
	stamps := cursorStamps(t, func(r *rig, _ *Txn, row int64) {
		for range mostDoubtEffort {
			r.lockAs(true, 1, row)
		}
	})
	if len(stamps) != 1 {
		t.Errorf("the stamps of an edge that never lapsed are %v", stamps)
	}
}

// The holder is out of the way only for a moment, in which nobody reads the edge. The waiter may have another blocker all the while.
func TestAnEdgeThatIsRememberedHasAnotherStampAfterEachLapse(t *testing.T) {
	key := keysEvery(1, 50, 50)
	lock := func(r *rig, txn *Txn, keys []keyspace.Key) uint64 {
		r.calls++
		r.want(Granted, r.Lock(txn, &Request{ID: r.calls, Table: 1, Mode: keyspace.Exclusive, Keys: keys, Level: 1, Holder: true, Revocable: true}))
		return r.calls
	}
	for name, letGo := range map[string]func(r *rig, job *Txn, grant uint64){
		"a rollback":   func(r *rig, job *Txn, _ uint64) { r.Rollback(job, 0) },
		"an unlock":    func(r *rig, job *Txn, _ uint64) { r.Unlock(job, 1, key, 0) },
		"a revocation": func(r *rig, job *Txn, grant uint64) { r.Revoke(job, grant) },
	} {
		for _, crowd := range []int{0, 2 * mostDoubtEffort} { // which leaves no time to find the waiter
			r := newRig(t, 100, 1<<30)
			job, waiter := r.Begin(), r.Begin()
			grant := lock(r, job, key)
			for range crowd {
				r.want(Waiting, r.lock(r.Begin(), keyspace.KeyShare, key...))
			}
			r.want(Waiting, r.lockRange(waiter, keyspace.Exclusive, 0, 100))
			var stamps []uint32
			for range 4 {
				e, _ := waiter.EdgeTo(job, 0)
				stamps = append(stamps, e.Stamp)
				letGo(r, job, grant)
				grant = lock(r, job, key)
			}
			if len(slices.Compact(slices.Clone(stamps))) != 4 {
				t.Errorf("with %s and %d others, the stamps are %v", name, crowd, stamps)
			}
		}
	}

	r := newRig(t, 3, 1<<30)
	r.limits.ExactLimit = 100
	r.open(Granted, keyspace.Int(2))
	job, waiter := r.open(Granted, key...), r.Begin()
	r.want(Waiting, r.lock(waiter, keyspace.Exclusive, keysEvery(1, 1, 4)...))
	var stamps []uint32
	for range 4 {
		r.Keep(waiter, lock(r, waiter, keysEvery(1, 60, 60)))
		r.drain()
		e, _ := waiter.EdgeTo(job, 0)
		stamps = append(stamps, e.Stamp)
		r.Rollback(waiter, 0)
		r.drain()
	}
	if len(slices.Compact(slices.Clone(stamps))) != 4 {
		t.Errorf("with a replacement that shrinks, the stamps are %v", stamps)
	}
}

// Its call has more blockers that scan than it can remember, and a walk comes to this one last.
func TestAnEdgeOnASuspectedCycleKeepsItsStampAmongManyCursors(t *testing.T) { amongCursors(t, 5, 1) }

func TestSoDoesOneThoughAllTheirEdgesAreSuspected(t *testing.T) {
	amongCursors(t, 3, 3)
	amongCursors(t, 40, 40)
}

// amongCursors checks the edges to the last few cursors again and again, as their cycles' searches would.
func amongCursors(t *testing.T, jobs, suspected int) {
	r := newRig(t, 100, 1<<30)
	var cursors []*Txn
	for i := range int64(jobs) {
		cursors = append(cursors, r.Begin())
		r.takeRow(cursors[i], 100*i)
	}
	waiter := r.Begin()
	r.want(Waiting, r.lockRange(waiter, keyspace.Shared, 0, 200*int64(jobs)))
	var stamps []uint32
	for step := range int64(5) {
		for i, job := range cursors {
			row := 100*int64(i) + step
			r.takeRow(job, row+1)
			r.lockAs(true, 1, row)
			r.Unlock(job, 1, keysEvery(1, row, row), 0)
			r.drain()
		}
		r.edgesOfEachCall(waiter, func(Edge) {})
		e, _ := waiter.EdgeTo(cursors[jobs-1], 0)
		stamps = append(stamps, e.Stamp)
		for _, job := range cursors[jobs-suspected : jobs-1] {
			waiter.EdgeTo(job, 0)
		}
	}
	if stamps = slices.Compact(stamps); len(stamps) != 1 {
		t.Errorf("the stamps of an edge that never lapsed are %v", stamps)
	}
}

func TestAnEdgeKeepsItsStampWhileASettlementWidensItsRangeAndScansTheSameTable(t *testing.T) {
	r, row := newRig(t, 3, 1<<30), []keyspace.Key{keyspace.Int(-5)}
	job := r.open(Granted, keysEvery(1, 1, 4)...)
	waiter := r.open(Waiting, keyspace.Int(2))
	var stamps []uint32
	for i := range int64(3) {
		r.calls++
		r.want(Granted, r.Lock(job, &Request{ID: r.calls, Table: 1, Mode: keyspace.Exclusive, Keys: row, Level: 1}))
		payer, _ := r.lockAs(true, 1, -5)
		r.Unlock(job, 1, row, 0)
		r.finish(payer)
		r.want(Granted, r.lock(job, keyspace.Exclusive, keysEvery(1, 10*i+10, 10*i+14)...))
		r.edgesOfEachCall(waiter, func(e Edge) { stamps = append(stamps, e.Stamp) })
	}
	if len(stamps) != 3 || len(slices.Compact(slices.Clone(stamps))) != 1 {
		t.Errorf("the stamps of an edge that never lapsed are %v", stamps)
	}
}
