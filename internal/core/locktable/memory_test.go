package locktable

import (
	"math/rand/v2"
	"runtime"
	"slices"
	"sync"
	"testing"

	"rowlock/internal/core/keyspace"
)

// ownersShare is what the table charges for each transaction on behalf of its owner, who is absent here.
const ownersShare = 448

func TestAccountingFollowsTheHeap(t *testing.T) {
	many := func(n int, status Status, keys func(r *rig, i int) []keyspace.Key) func(*rig) {
		return func(r *rig) {
			for i := range n {
				r.open(status, keys(r, i)...)
			}
		}
	}
	hot := func(r *rig, i int) []keyspace.Key {
		return append([]keyspace.Key{keyspace.Int(-1)}, r.scattered(i%30, keyspace.Int)...)
	}
	for name, fill := range map[string]func(*rig){
		"short":     many(10_000, Granted, func(r *rig, i int) []keyspace.Key { return r.scattered(1+i%30, keyspace.Int) }),
		"long keys": many(5000, Granted, func(r *rig, i int) []keyspace.Key { return r.scattered(1+i%30, longKey) }),
		"scattered": many(200, Granted, func(r *rig, _ int) []keyspace.Key { return r.scattered(1000, keyspace.Int) }),
		"runs": many(1000, Granted, func(_ *rig, i int) []keyspace.Key {
			return ascending(make([]keyspace.Key, 1000), int64(i)*2000)
		}),
		"longest keys": many(3000, Granted, func(r *rig, _ int) []keyspace.Key {
			return r.scattered(3, func(n int64) keyspace.Key {
				return keyspace.Bytes(keyspace.Int(n).Append(make([]byte, keyspace.MaxKeyLen-8)))
			})
		}),
		"ranges": func(r *rig) {
			for i := range int64(10_000) {
				r.want(Granted, r.lockRange(r.Begin(), keyspace.Shared, i, i+5))
			}
		},
		"tables": func(r *rig) {
			for i := range 5000 {
				r.want(Granted, r.Lock(r.Begin(), &Request{Table: keyspace.Table(i), Mode: keyspace.Shared, Keys: hot(r, 0)}))
			}
		},
		"waiters behind a key": func(r *rig) {
			r.open(Granted, keyspace.Int(-1))
			many(5000, Waiting, hot)(r)
		},
		"waiters behind a range": func(r *rig) {
			r.want(Granted, r.lockRange(r.Begin(), keyspace.Exclusive, -5, -1))
			many(5000, Waiting, hot)(r)
		},
	} {
		t.Run(name, func(t *testing.T) {
			r, before := newRig(t, 10_000, 1<<30).withoutGates(), liveHeap()
			fill(r)
			r.drain()
			heap, charged := liveHeap()-before, r.memory.Used()-ownersShare*int64(len(r.txns))-r.keptForTails()
			t.Logf("heap %d, charged %d: %.2f", heap, charged, float64(charged)/float64(heap))
			if charged < heap*85/100 || charged > heap*115/100 {
				t.Errorf("charged %d bytes for a heap of %d", charged, heap)
			}
			for len(r.txns) > 0 {
				r.Release(r.txns[len(r.txns)-1].value)
			}
			r.drain()
			if left := liveHeap() - before; r.memory.Used() != 0 || left > heap/50 {
				t.Errorf("%d bytes are still charged, and %d of %d are still on the heap", r.memory.Used(), left, heap)
			}
			runtime.KeepAlive(r)
		})
	}
}

// keptForTails is what the calls in tails are charged for claims that they do not have yet.
func (r *rig) keptForTails() (bytes int64) {
	for _, t := range r.txns {
		for _, c := range t.value.calls {
			if c.inTail == nil {
				continue
			}
			if bytes += cost(c.need); c.inTail.run {
				bytes += cost(c.need) // a run has yet to take room in an index
			}
		}
	}
	return bytes
}

func TestShortTransactionsGetThroughWhenMemoryIsFull(t *testing.T) {
	const limit = 16 << 20
	r := newRig(t, 10_000, limit).withoutGates()
	settlement := r.open(Granted, ascending(make([]keyspace.Key, 10_000), -1<<40)...)
	for _, size := range []int{9000, 1000, 100, 40} {
		for {
			txn := r.Begin()
			if res := r.lock(txn, keyspace.Exclusive, r.scattered(size, keyspace.Int)...); res.Status != Granted {
				r.want(OverMemory, res)
				r.finish(txn)
				break
			}
		}
	}
	for range 300 {
		r.open(Granted, r.scattered(30, keyspace.Int)...)
	}
	for r.Begin() != nil { // now not even those fit
	}
	if res := r.lock(settlement, keyspace.Exclusive, keyspace.Int(-1<<39)); !res.Coarsened {
		t.Errorf("a call that gives memory back was answered %+v", res)
	}
	if !r.memory.Reserve(limit/50) || r.memory.Peak() > limit {
		t.Errorf("no room was kept for links, or the peak of %d passed the limit", r.memory.Peak())
	}
}

func TestShardsShareOneMemory(t *testing.T) {
	const limit = 8 << 20
	memory := NewMemory(limit)
	var shards sync.WaitGroup
	for range 4 {
		r := newRig(t, 10_000, 0)
		r.config.Memory = memory
		shards.Go(func() {
			defer r.Close()
			for txn := r.Begin(); txn != nil; txn = r.Begin() {
				r.lock(txn, keyspace.Exclusive, r.scattered(30, keyspace.Int)...)
				if r.calls%3 == 0 {
					r.finish(txn)
				}
			}
		})
	}
	shards.Wait()
	if memory.Used() != 0 || memory.Peak() > limit || memory.Peak() < limit*9/10 {
		t.Errorf("%d bytes are left, after a peak of %d", memory.Used(), memory.Peak())
	}
}

func TestWaitersStayWithinMemoryWhenTheirRangeGoes(t *testing.T) {
	const limit = 8 << 20
	r := newRig(t, 10_000, limit).withoutGates()
	r.open(Granted, keyspace.Int(-1))
	settlement := r.Begin()
	r.want(Granted, r.lockRange(settlement, keyspace.Exclusive, -9, -5))
	for status := Waiting; status == Waiting; {
		keys := append([]keyspace.Key{keyspace.Int(-7), keyspace.Int(-1)}, r.scattered(28, keyspace.Int)...)
		status = OverMemory
		if r.memory.Used() < limit*95/100 {
			status = r.lock(r.Begin(), keyspace.Exclusive, keys...).Status
		}
	}
	r.finish(settlement)
	if r.memory.Peak() > limit {
		t.Errorf("the peak was %d of %d bytes", r.memory.Peak(), limit)
	}
}

// With gates, first calls wait outside from the start, or go back out when the long holder that they waited for has gone.
func TestCallsOutsideAGateAreChargedAndAllGetInWithinMemory(t *testing.T) {
	const limit = 8 << 20
	for name, holders := range map[string]int64{"from the start": mostPermits, "after a long wait": 0} {
		t.Run(name, func(t *testing.T) {
			r, before := newRig(t, 10_000, limit), liveHeap()
			settlement := r.Begin()
			r.want(Granted, r.lockRange(settlement, keyspace.Exclusive, -1<<20, -1))
			r.SetState(settlement, Long)
			for i := range holders { // they use up the permits
				r.lock(r.Begin(), keyspace.Exclusive, keyspace.Int(-1<<30-i))
			}
			for i := int64(1); r.memory.Used() < limit*3/4; i++ {
				r.open(Waiting, append([]keyspace.Key{keyspace.Int(-i)}, r.scattered(29, keyspace.Int)...)...)
			}
			r.finish(settlement)
			heap, charged := liveHeap()-before, r.memory.Used()
			if outside, _ := r.KeptOut(); outside < len(r.txns)/2 || charged < heap*85/100 {
				t.Errorf("%d of %d are outside, and %d bytes are charged for a heap of %d", outside, len(r.txns), charged, heap)
			}
			r.config.Done = func(txn *Txn, _ uint64, res Result) {
				r.want(Granted, res)
				r.granted = append(r.granted, txn)
			}
			for len(r.granted) > 0 || r.keptOut > 0 {
				if len(r.granted) == 0 {
					r.Admit()
				} else {
					r.Release(r.granted[0])
					r.granted = r.granted[1:]
				}
				r.drain()
			}
			if len(r.txns) > int(holders) || r.memory.Peak() > limit {
				t.Errorf("%d transactions are left, and the peak was %d of %d bytes", len(r.txns), r.memory.Peak(), limit)
			}
		})
	}
}

// Rule 14: keys that are folded into a range count. Between the parts of a big call, another call of its transaction gets a range over the first.
func TestTheKeysOfABigCallCountThoughARangeCoversThemMidway(t *testing.T) {
	r := newRig(t, 100, 1<<30)
	txn := r.Begin()
	part := func(n int64) Result {
		return r.Lock(txn, &Request{ID: 100, Table: 1, Mode: keyspace.Exclusive, Keys: keysEvery(1, 80*n, 80*n+79), Part: uint32(n), More: n == 0})
	}
	r.want(Staged, part(0))
	before := r.lockRange(txn, keyspace.Exclusive, 0, 79)
	r.want(Granted, before)
	if res := part(1); res.Status != Granted || res.Locked != before.Locked+160 {
		t.Errorf("the transaction had locked %d keys, and a call for 160 more gives %+v", before.Locked, res)
	}
}

func TestSettlementOfEightMillionKeysStaysSmall(t *testing.T) {
	const rows, budget = 8_000_000, 10_000
	for name, c := range map[string]struct{ keys, parts int }{"calls of 1000": {1000, 1}, "one call": {4000, rows / 4000}} {
		t.Run(name, func(t *testing.T) {
			r, keys := newRig(t, budget, 1<<30), make([]keyspace.Key, c.keys)
			txn, res := r.Begin(), Result{}
			for i := range rows / c.keys {
				part := i % c.parts
				res = r.Lock(txn, &Request{Table: 1, Mode: keyspace.Exclusive, Keys: ascending(keys, int64(2*i*c.keys)), Part: uint32(part), More: part < c.parts-1})
				r.drain()
				if res.Entries > budget+2 {
					t.Fatalf("%+v", res)
				}
			}
			if res.Status != Granted || res.Locked != rows || r.memory.Peak() > 1<<20 {
				t.Fatalf("%+v, with a peak of %d bytes", res, r.memory.Peak())
			}
			r.open(Granted, keyspace.Int(-1), keyspace.Int(2*rows-1))
			for _, k := range []int64{0, 1, rows + 1, 2*rows - 2} {
				r.open(Waiting, keyspace.Int(k))
			}
			r.finish(txn)
			if len(r.granted) != 4 {
				t.Fatalf("%d of 4 calls were granted after the release", len(r.granted))
			}
		})
	}
}

func TestExactKeysAreSmallAndGoAtOnce(t *testing.T) {
	const rows = 300_000
	r, keys, before := newRig(t, rows, 1<<30), make([]keyspace.Key, 10), liveHeap()
	txn := r.Begin()
	for i := range int64(rows / 10) {
		r.want(Granted, r.lock(txn, keyspace.Exclusive, ascending(keys, i*20)...))
	}
	if each := (liveHeap() - before) / rows; each > 64 {
		t.Errorf("a key takes %d bytes", each)
	}
	r.Release(txn)
	r.open(Granted, keys...)
	if !r.Work() {
		t.Error("one slice of work freed all the keys")
	}
}

// The answers were lost with a connection. A refusal would say that the calls had left nothing.
func TestBigCallsThatWereGrantedAreGrantedAgainHoweverFullMemoryIs(t *testing.T) {
	const limit, calls, parts, each = 1 << 20, 3, 4, 400
	for _, percent := range []int64{82, 97, 100} {
		for _, moves := range []bool{false, true} {
			r := newRig(t, keyspace.DefaultBudget, limit)
			txn := r.Begin()
			send := func(call, part int64) {
				t.Helper()
				from, want := (call*parts+part)*each, Staged
				if part == parts-1 {
					want = Granted
				}
				r.want(want, r.Lock(txn, &Request{
					ID: uint64(1 + call), Table: 1, Mode: keyspace.Exclusive, Keys: keysEvery(1, from, from+each-1), Part: uint32(part), More: want == Staged,
				}))
			}
			for i := range int64(calls * parts) {
				send(i/parts, i%parts)
			}
			if moves {
				txn = r.move()[0]
			}
			ballast := limit*percent/100 - r.memory.Used()
			r.memory.Reserve(ballast)
			for i := range int64(2 * calls * parts) { // all at once, and then once more
				send(i%calls, i/calls%parts)
			}
			r.finish(txn)
			if r.memory.Peak() > limit || r.memory.Used() != ballast {
				t.Errorf("the peak was %d bytes, and %d are left", r.memory.Peak(), r.memory.Used()-ballast)
			}
		}
	}
}

// A transaction keeps the room of all the big calls that it has had out at once.
func TestAnyNumberOfBigCallsThatWereGrantedAreGrantedAgainWhenMemoryIsFull(t *testing.T) {
	const limit, calls = 1 << 20, maxSpares + 1
	r := newRig(t, keyspace.DefaultBudget, limit)
	txn := r.Begin()
	sendAll := func() {
		for part, want := range []Status{Staged, Granted} {
			for call := range calls {
				key := keyspace.Int(int64(2*call + part))
				r.want(want, r.Lock(txn, &Request{ID: uint64(1 + call), Table: 1, Mode: keyspace.Exclusive, Keys: []keyspace.Key{key}, Part: uint32(part), More: want == Staged}))
			}
		}
	}
	sendAll()
	r.memory.Reserve(limit*97/100 - r.memory.Used())
	sendAll()
}

func TestRequestsThatOverlapRetainAKeyOnce(t *testing.T) {
	keys := ascending(make([]keyspace.Key, keyspace.DefaultBudget), 0)
	for name, requests := range map[string][][]keyspace.Key{
		"the same": slices.Repeat([][]keyspace.Key{keys}, 16),
		"shifted":  {keys[:6000], keys[3000:9000], keys[5000:], keys[10:20], keys[15:25]},
	} {
		r := newRig(t, keyspace.DefaultBudget, 1<<30)
		txn := r.Begin()
		r.lockAll(txn, keyspace.Exclusive, 0, requests...)
		r.drain()
		if records := txn.find(1).records; records != len(keys) || r.memory.Used() > 16*int64(len(keys)) {
			t.Errorf("%s: %d keys have %d records, in %d bytes", name, len(keys), records, r.memory.Used())
		}
		for _, k := range keys {
			if !txn.Holds(1, k) {
				t.Fatalf("%s: key %v is lost", name, k)
			}
		}
	}
}

// An owner hears that a call has returned with the next call, so Work has had no time for its doubles.
func TestTheRecordsOfACallThatHasReturnedCountAgainstNoOther(t *testing.T) {
	keys := ascending(make([]keyspace.Key, keyspace.DefaultBudget), 0)
	r := newRig(t, keyspace.DefaultBudget, 1<<30)
	txn := r.Begin()
	r.lockAll(txn, keyspace.Shared, 0, slices.Repeat([][]keyspace.Key{keys}, 16)...)
	r.want(Granted, r.lock(txn, keyspace.Exclusive, keys...))
}

// Neither parts that are never kept nor levels that fall satisfy the next call for the same keys.
func TestTheRecordsOfOneKeyAreBounded(t *testing.T) {
	keys := ascending(make([]keyspace.Key, keyspace.DefaultBudget), 0)
	for _, provisional := range []bool{true, false} {
		r := newRig(t, keyspace.DefaultBudget, 1<<30)
		txn := r.Begin()
		for i := range uint32(17) {
			want, request := Granted, Request{ID: uint64(1 + i), Table: 1, Mode: keyspace.Shared, Keys: keys, Provisional: provisional}
			if !provisional {
				request.Level = 100 - i
			}
			if i == 16 {
				want = OverRecords
			}
			r.want(want, r.Lock(txn, &request))
		}
		if records := txn.find(1).records; records != 16*len(keys) {
			t.Errorf("the refused call has left %d records", records-16*len(keys))
		}
	}
}

// A transaction that is just under its budget has calls waiting, for one key each. Then it is granted two more keys, and each of those calls
// needs a replacement. In a table that keeps gaps, that has hundreds of pieces.
func TestWaitersStayWithinMemoryWhenTheyComeToNeedAReplacement(t *testing.T) {
	const limit, calls = 8 << 20, 100
	for _, keepGaps := range []bool{false, true} {
		r := newRig(t, keyspace.DefaultBudget, limit)
		r.limits.KeepGaps = keepGaps
		r.open(Granted, keyspace.Int(-1))
		txn := r.Begin()
		for i := range int64(keyspace.DefaultBudget/2 - 1) {
			r.want(Granted, r.lockRange(txn, keyspace.Exclusive, 10*i, 10*i+5))
		}
		for range calls {
			r.want(Waiting, r.lock(txn, keyspace.Exclusive, keyspace.Int(-1)))
		}
		r.drain()
		before := liveHeap() - r.memory.Used()
		r.want(Granted, r.lock(txn, keyspace.Exclusive, keyspace.Int(7), keyspace.Int(8)))
		r.drain()
		if heap := liveHeap() - before; r.memory.Peak() > limit || heap > limit*5/4 {
			t.Errorf("of %d bytes, %d were charged at the peak, and the live heap is %d", limit, r.memory.Peak(), heap)
		}
		if ended := len(r.granted); ended > 0 && !keepGaps {
			t.Errorf("%d calls were refused, although there is room for all", ended)
		}
		r.finish(txn)
	}
}

// The calls wait indexed by their bounds, and are granted into the hash table, because too many runs overlap among the held keys.
func TestWaitersStayWithinMemoryWhenTheyAreGranted(t *testing.T) {
	const limit, each = 16 << 20, 4000
	r, before := newRig(t, keyspace.DefaultBudget, limit).withoutGates(), liveHeap()
	for i := range int64(maxOverlap) {
		keys := make([]keyspace.Key, minRun)
		for k := range keys {
			keys[k] = keyspace.Int(int64(k)<<32 - 1 - 2*i)
		}
		r.open(Granted, keys...)
	}
	blocker, waiting := r.Begin(), int64(0)
	r.want(Granted, r.lockRange(blocker, keyspace.Exclusive, 0, 1<<31))
	for r.lock(r.Begin(), keyspace.Exclusive, ascending(make([]keyspace.Key, each), 2*each*waiting)...).Status == Waiting {
		waiting++
	}
	r.config.Done = func(_ *Txn, _ uint64, res Result) {
		r.want(Granted, res)
		waiting--
	}
	r.finish(blocker)
	if heap := liveHeap() - before; waiting != 0 || r.memory.Peak() > limit || heap > limit {
		t.Errorf("%d calls still wait. Of %d bytes, %d were charged at the peak, and the live heap is %d", waiting, limit, r.memory.Peak(), heap)
	}
	r.Close()
}

func TestABigCallInASharingModeIsNotKeptWhole(t *testing.T) {
	keys := keysEvery(2, 0, 1_000_000)
	for mode, want := range map[keyspace.Mode]Status{keyspace.Shared: OverLimit, keyspace.Exclusive: Granted} {
		r := newRig(t, keyspace.DefaultBudget, 1<<30)
		txn := r.Begin()
		r.want(Granted, r.lock(txn, mode, keyspace.Int(-1), keyspace.Int(1<<40)))
		res, kept := r.lockInParts(txn, keyspace.Shared, keys)
		if r.want(want, res); kept > 3*keyspace.DefaultBudget {
			t.Errorf("between two %v keys, the owner kept %d entries", mode, kept)
		}
	}
}

// Each transaction has some keys in every mode, and then asks for many more, mostly in between.
func TestABigCallInASharingModeGetsTheSameInPartsAsInOne(t *testing.T) {
	for seed := range uint64(100) {
		outcome := func(inParts bool) (res Result, locks []Lock) {
			r := newRig(t, 100, 1<<30)
			r.rand = rand.New(rand.NewPCG(seed, 0))
			r.limits.KeepGaps = seed%2 == 0
			txn := r.Begin()
			for _, mode := range keyspace.Modes {
				lo, hi := r.rand.Int64N(10_000)-5000, r.rand.Int64N(30_000)
				r.lock(txn, mode, keysEvery((10_000+hi-lo)/(1+r.rand.Int64N(20)), lo, 10_000+hi)...)
			}
			keys := keysEvery(1, r.rand.Int64N(6000), 12_000+r.rand.Int64N(8000))
			if inParts {
				res, _ = r.lockInParts(txn, keyspace.Shared, keys)
			} else {
				res = r.lock(txn, keyspace.Shared, keys...)
			}
			txn.Locks(func(l Lock) { locks = append(locks, l) })
			return res, locks
		}
		got, gotLocks := outcome(true)
		if want, wantLocks := outcome(false); got != want || !slices.Equal(gotLocks, wantLocks) {
			t.Errorf("seed %d: in parts it was %+v, and in one %+v", seed, got, want)
		}
	}
}

func TestABigCallInASharingModeIsRefusedOnceNoReplacementWouldAbsorbIt(t *testing.T) {
	r := newRig(t, 100, 1<<30)
	txn, inAGap := r.Begin(), r.open(Granted, keyspace.Int(1))
	r.want(Granted, r.lock(txn, keyspace.Exclusive, keyspace.Int(0)))
	r.want(Granted, r.Lock(txn, &Request{ID: 100, Table: 1, Mode: keyspace.Exclusive, Keys: keysEvery(1, 1<<40, 1<<40), Provisional: true}))
	res, _ := r.lockInParts(txn, keyspace.Shared, keysEvery(1, 2, 4801)) // the last part has them all folded
	r.want(Waiting, res)
	if txn.Travels(r.calls) {
		t.Error("version 0.1.0 could not read this call")
	}
	var answers []Status
	r.config.Done = func(_ *Txn, _ uint64, res Result) { answers = append(answers, res.Status) }
	r.Withdraw(txn, 100)
	r.finish(inAGap)
	if !slices.Equal(answers, []Status{OverLimit}) {
		t.Errorf("it was answered %v", answers)
	}
}

// Its scope opens while memory is full, so it reserves nothing. If that lasted, later calls could take its keys in turn for ever.
func TestACallThatHadNoMemoryToReserveDoesSoOnceThereIsSome(t *testing.T) {
	r := newRig(t, 100, 1<<20).withoutGates()
	settlement, waiter := r.Begin(), r.Begin()
	r.want(Granted, r.lockRange(settlement, keyspace.Exclusive, 0, 1))
	first := r.open(Granted, keyspace.Int(2))
	r.open(Granted, keyspace.Int(3))
	r.want(Waiting, r.lock(waiter, keyspace.Exclusive, intKeys([]int{1, 2, 3, 4})...))
	r.memory.Free(-r.memory.Limit())
	r.finish(settlement)
	r.memory.Free(r.memory.Limit())
	r.finish(first)
	r.want(Conflict, r.tryLock(r.Begin(), keyspace.Exclusive, keyspace.Int(4)))
}
