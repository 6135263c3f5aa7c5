package locktable

import (
	"bytes"
	"encoding/gob"
	"slices"
	"testing"

	"rowlock/internal/core/keyspace"
	"rowlock/lab/suite"
)

// Each revocable grant has a claim of its own, which takes many times the memory of a key.
func TestKeysThatAreLockedOneByOneShareClaimsOnceTheyAreKept(t *testing.T) {
	const calls = 1000
	r := newRig(t, 10_000, 1<<30)
	txn := r.Begin()
	for id := uint64(1); id <= calls; id++ {
		r.KeepBelow(txn, id)
		r.want(Granted, r.Lock(txn, &Request{ID: id, Table: 1, Mode: keyspace.Exclusive, Keys: intKeys([]int{int(id)}), Revocable: true}))
	}
	if claims := len(txn.find(1).claims); claims > calls/20 || len(txn.provisions) != 1 {
		t.Errorf("%d keys are in %d claims, and %d grants are revocable", calls, claims, len(txn.provisions))
	}
}

func TestACallIsNotToldOfTheRangesThatItsOwnWillAbsorb(t *testing.T) {
	r := newRig(t, 10, 1<<20)
	txn := r.Begin()
	lock := func(id uint64, lo, hi int64, want int) {
		t.Helper()
		span := keyspace.Range{Lo: keyspace.Int(lo), Hi: keyspace.Int(hi)}
		r.want(Granted, r.Lock(txn, &Request{ID: id, Table: 1, Mode: keyspace.Exclusive, IsRange: true, Range: span, Revocable: true}))
		if told := r.RangesFor(txn, id, 1, nil); len(told) != want || told[want-1].Range != span {
			t.Errorf("call %d is told of %v", id, told)
		}
	}
	lock(1, 1, 2, 1)
	lock(2, 4, 5, 2)
	r.KeepBelow(txn, 3)
	lock(3, 4, 9, 2) // it takes the place of the second
}

// Version 0.1.0 frees a provisional grant on any withdrawal, though the grant has won the race and its caller relies on it.
func TestASnapshotShowsNothingRevocableAsProvisional(t *testing.T) {
	r := newRig(t, 10, 1<<20)
	for _, status := range []Status{Granted, Waiting} {
		r.want(status, r.Lock(r.Begin(), &Request{ID: 1, Table: 1, Mode: keyspace.Exclusive, Keys: intKeys([]int{1}), Revocable: true}))
	}
	var snap snapshot
	_, state := r.Export()
	if err := gob.NewDecoder(bytes.NewReader(state)).Decode(&snap); err != nil {
		t.Fatal(err)
	}
	if held, waiting := snap.Txns[0].Holdings[0].Claims[0], snap.Calls[0]; held.Part != 0 || waiting.Provisional {
		t.Errorf("it has %+v and %+v", held, waiting)
	}
}

// Rule 2: a call that fails leaves nothing. This range has room only in place of the key inside it.
func TestARangeThatFitsOnlyByAbsorbingCanBeRevoked(t *testing.T) {
	suite.KnownIssue(t)
	r := newRig(t, 2, 1<<20)
	txn, ends := r.Begin(), intKeys([]int{10, 20})
	r.want(Granted, r.Lock(txn, &Request{ID: 1, Table: 1, Mode: keyspace.Exclusive, Keys: intKeys([]int{1, 2, 3})}))
	r.want(Granted, r.Lock(txn, &Request{ID: 2, Table: 1, Mode: keyspace.Exclusive, Keys: ends[:1]}))
	r.want(Granted, r.Lock(txn, &Request{ID: 3, Table: 1, Mode: keyspace.Exclusive, IsRange: true, Range: keyspace.Range{Lo: ends[0], Hi: ends[1]}, Revocable: true}))
	r.Revoke(txn, 3)
	r.want(Conflict, r.Lock(r.Begin(), &Request{ID: 1, Table: 1, Mode: keyspace.Exclusive, Keys: ends[:1], NoWait: true}))
	r.want(Granted, r.Lock(r.Begin(), &Request{ID: 1, Table: 1, Mode: keyspace.Exclusive, Keys: ends[1:], NoWait: true}))
}

// Version 0.1.0 cannot tell one revocable grant from another, or from a final one, and breaks its index if it reads a key twice.
func TestASnapshotShowsAnEarlierVersionAKeyOfSeveralGrantsOnce(t *testing.T) {
	for kept := range uint64(4) {
		r := newRig(t, 10, 1<<20)
		txn := r.Begin()
		for id := int64(1); id <= 3; id++ {
			r.want(Granted, r.Lock(txn, &Request{ID: uint64(id), Table: 1, Mode: keyspace.Shared, Keys: keysEvery(1, id, id+1), Revocable: true}))
		}
		r.Keep(txn, kept)
		var snap snapshot
		_, state := r.Export()
		if err := gob.NewDecoder(bytes.NewReader(state)).Decode(&snap); err != nil {
			t.Fatal(err)
		}
		var keys []keyspace.Key
		for _, c := range snap.Txns[0].Holdings[0].Claims {
			p, _ := c.piece(1)
			keys = append(keys, p.keys...)
		}
		if !slices.Equal(sorted(keys), keysEvery(1, 1, 4)) {
			t.Errorf("with grant %d kept, it reads the keys %v", kept, keys)
		}

		// This version still knows whose they are.
		txn = r.takeOver(state)[0]
		for id := int64(1); id <= 3; id++ {
			r.Revoke(txn, uint64(id))
		}
		for k := range uint64(5) {
			want := Granted
			if kept > 0 && (k == kept || k == kept+1) {
				want = Conflict
			}
			r.want(want, r.tryLock(r.Begin(), keyspace.Exclusive, keyspace.Int(int64(k))))
		}
	}
}

// A claim that has been dropped is used again by any shard, on any goroutine. Even to look at it then is a data race.
func TestAGrantForgetsAClaimThatIsDropped(t *testing.T) {
	r := newRig(t, 10, 1<<20)
	txn, keys := r.Begin(), intKeys([]int{1})
	r.want(Granted, r.Lock(txn, &Request{ID: 1, Table: 1, Mode: keyspace.Exclusive, Keys: keys, Level: 1, Revocable: true}))
	r.Unlock(txn, 1, keys, 0)
	if txn.provisions[0].claim != nil {
		t.Error("it still points at the claim")
	}
}

// Once a key is held in two modes, a range that absorbs anything has all keys counted afresh. That takes a millisecond here.
func TestOneStepKeepsFewRangesThatNeedARecount(t *testing.T) {
	const ranges = 200
	r := newRig(t, keyspace.DefaultBudget, 1<<30)
	txn := r.Begin()
	r.want(Granted, r.lock(txn, keyspace.Shared, keysEvery(1, 0, 8999)...))
	r.want(Granted, r.lock(txn, keyspace.Exclusive, keyspace.Int(8999)))
	for i := range int64(ranges) {
		span := keyspace.Range{Lo: keyspace.Int(20 * i), Hi: keyspace.Int(20*i + 2)}
		r.want(Granted, r.Lock(txn, &Request{ID: uint64(100 + i), Table: 1, Mode: keyspace.Shared, IsRange: true, Range: span, Revocable: true}))
	}
	r.KeepBelow(txn, 100+ranges)
	if kept := ranges - len(txn.provisions); kept < 1 || kept > 4 {
		t.Errorf("one step has kept %d", kept)
	}
}

// Version 0.1.0 takes a revocable range for final. It would go on to report the ranges inside, which callers have been shown to be gone.
func TestASnapshotShowsAnEarlierVersionNoRangeThatIsAboutToBeAbsorbed(t *testing.T) {
	r := newRig(t, 10, 1<<20)
	txn := r.Begin()
	r.want(Granted, r.lock(txn, keyspace.Exclusive, keysEvery(1, 10, 30)...))
	outer := keyspace.Range{Lo: keyspace.Int(5), Hi: keyspace.Int(35)}
	for id := uint64(2); id <= 3; id++ {
		r.want(Granted, r.Lock(txn, &Request{ID: id, Table: 1, Mode: keyspace.Exclusive, IsRange: true, Range: outer, Revocable: true}))
	}
	var snap snapshot
	_, state := r.Export()
	if err := gob.NewDecoder(bytes.NewReader(state)).Decode(&snap); err != nil {
		t.Fatal(err)
	}
	if claims := snap.Txns[0].Holdings[0].Claims; len(claims) != 1 || !bytes.Equal(claims[0].Keys, packRanges(outer)) {
		t.Errorf("it reads %+v", claims)
	}

	// This version still has them all.
	txn = r.takeOver(state)[0]
	r.Revoke(txn, 2)
	r.want(Conflict, r.tryLock(r.Begin(), keyspace.Exclusive, outer.Lo))
	r.Revoke(txn, 3)
	r.want(Granted, r.tryLock(r.Begin(), keyspace.Exclusive, outer.Lo))
	r.want(Conflict, r.tryLock(r.Begin(), keyspace.Exclusive, keyspace.Int(20)))
}

// burst grants one key to many calls of a transaction, whose client has yet to hear of any.
func (r *rig) burst(calls uint64) *Txn {
	txn := r.Begin()
	for id := uint64(1); id <= calls; id++ {
		r.want(Granted, r.Lock(txn, &Request{ID: id, Table: 1, Mode: keyspace.Exclusive, Keys: intKeys([]int{1}), Revocable: true}))
	}
	return txn
}

// Each grant of a key goes through all the records of it.
func TestManyCallsForOneKeyLeaveFewRecordsOfIt(t *testing.T) {
	const calls = 5000
	r := newRig(t, 10, 1<<30)
	txn := r.burst(calls)
	if claims := len(txn.find(1).claims); claims > 100 {
		t.Errorf("one key is in %d claims", claims)
	}
	for id := range uint64(calls - 1) {
		r.Revoke(txn, id+1)
	}
	r.want(Conflict, r.Lock(r.Begin(), &Request{ID: 1, Table: 1, Mode: keyspace.Exclusive, Keys: intKeys([]int{1}), NoWait: true}))
}

func TestManyCallsForOneRangeLeaveFewRecordsOfIt(t *testing.T) {
	const calls = 1000
	r := newRig(t, 10_000, 1<<30)
	txn, span := r.Begin(), keyspace.Range{Lo: keyspace.Int(1), Hi: keyspace.Int(9)}
	for id := uint64(1); id <= calls; id++ {
		r.want(Granted, r.Lock(txn, &Request{ID: id, Table: 1, Mode: keyspace.Exclusive, IsRange: true, Range: span, Revocable: true}))
	}
	if claims := len(txn.find(1).claims); claims > 100 {
		t.Errorf("one range is in %d claims", claims)
	}
	for id := range uint64(calls - 1) {
		r.Revoke(txn, id+1)
	}
	r.want(Conflict, r.Lock(r.Begin(), &Request{ID: 1, Table: 1, Mode: keyspace.Exclusive, Keys: intKeys([]int{5}), NoWait: true}))
}

// If it comes again, it must be given the same keys, though an earlier one has become free.
func TestALockAvailableAmongManyCallsStillShowsWhatItPicked(t *testing.T) {
	r := newRig(t, 1000, 1<<30)
	rival, txn := r.open(Granted, keyspace.Int(0)), r.Begin()
	for id := 1; id <= 70; id++ {
		r.want(Granted, r.Lock(txn, &Request{ID: uint64(id), Table: 1, Mode: keyspace.Exclusive, Keys: intKeys([]int{id}), Revocable: true}))
	}
	available := &Request{ID: 100, Table: 1, Mode: keyspace.Exclusive, Keys: intKeys([]int{0, 1, 500}), Revocable: true}
	r.LockAvailable(txn, available, 2)
	r.finish(rival)
	if picked := r.Picked(txn, available, 2); !slices.Equal(picked, []uint32{1, 2}) {
		t.Errorf("it shows the positions %v", picked)
	}
}

func TestAKeyIsFreeOnceAllOfManyCallsForItHaveFailed(t *testing.T) {
	const calls = 100
	r := newRig(t, 10, 1<<30)
	txn := r.burst(calls)
	for id := range uint64(calls) {
		r.Revoke(txn, id+1)
	}
	r.want(Granted, r.Lock(r.Begin(), &Request{ID: 1, Table: 1, Mode: keyspace.Exclusive, Keys: intKeys([]int{1}), NoWait: true}))
}

// Any of them may be the one that returns, in any order, and across a move.
func TestWhatManyCallsShareStaysIfOneOfThemIsKept(t *testing.T) {
	const calls = 200
	span := keyspace.Range{Lo: keyspace.Int(0), Hi: keyspace.Int(1)}
	for _, isRange := range []bool{false, true} {
		for _, kept := range []uint64{0, 1, 70, calls} {
			r := newRig(t, 1000, 1<<30)
			txn := r.Begin()
			for id := uint64(1); id <= calls; id++ {
				req := Request{ID: id, Table: 1, Mode: keyspace.Exclusive, IsRange: isRange, Range: span, Revocable: true}
				if !isRange {
					req.Keys = intKeys([]int{1, 1 + int(id)})
				}
				r.want(Granted, r.Lock(txn, &req))
			}
			txn = r.move()[0]
			if records := txn.find(1).records; records > calls+2*manyCalls {
				t.Errorf("after a move it has %d records", records)
			}
			r.Keep(txn, kept)
			for _, i := range r.rand.Perm(calls) {
				r.Revoke(txn, uint64(i+1))
			}
			for k := range uint64(calls + 2) {
				want := kept > 0 && (k == 1 || isRange && k == 0 || !isRange && k == 1+kept)
				if txn.Holds(1, keyspace.Int(int64(k))) != want {
					t.Errorf("range: %v, kept: %d; that key %d is held should be %v", isRange, kept, k, want)
				}
			}
		}
	}
}

func TestWorkKeepsWhatOneStepCannot(t *testing.T) {
	const calls = 1000
	r := newRig(t, 10_000, 1<<30)
	txn := r.Begin()
	for i := range int64(calls) {
		span := keyspace.Range{Lo: keyspace.Int(i), Hi: keyspace.Int(i + calls)}
		r.want(Granted, r.Lock(txn, &Request{ID: uint64(1 + i), Table: 1, Mode: keyspace.Exclusive, IsRange: true, Range: span, Revocable: true}))
	}
	r.KeepBelow(txn, calls)
	if kept := calls - len(txn.provisions); kept > 10 {
		t.Errorf("one step has kept %d ranges, each of which overlaps all the others", kept)
	}
	if r.drain(); len(txn.provisions) != 1 {
		t.Errorf("%d grants are still revocable", len(txn.provisions))
	}
}

// Each of these fits in place of the last, and a faulty client never says how any has ended.
func TestRangesThatAreNeverKeptAreBounded(t *testing.T) {
	for _, budget := range []int{4, keyspace.DefaultBudget} {
		r := newRig(t, budget, 64<<10)
		txn, status := r.Begin(), Granted
		for i := int64(1); i < 1000 && status == Granted; i++ {
			span := keyspace.Range{Lo: keyspace.Int(0), Hi: keyspace.Int(i)}
			status = r.Lock(txn, &Request{ID: uint64(i), Table: 1, Mode: keyspace.Exclusive, IsRange: true, Range: span, Revocable: true}).Status
			if txn.Entries(1) > budget+2 {
				t.Fatalf("under a budget of %d it retains %d entries", budget, txn.Entries(1))
			}
		}
		if budget > 4 && status != OverMemory || r.memory.Peak() > 64<<10 {
			t.Errorf("the last was %v, and the peak %d bytes", status, r.memory.Peak())
		}
	}
}

// Each has an earlier level than the last, so it fits in place of all the others and can share with none.
func TestLocksOnAShardedTableThatAreNeverKeptAreBounded(t *testing.T) {
	const budget, calls = 4, 100
	r := newRig(t, budget, 1<<30)
	txn, table := r.Begin(), keyspace.Sharded(1)
	for i := range uint32(calls) {
		r.want(Granted, r.Lock(txn, &Request{ID: uint64(1 + i), Table: table, Mode: keyspace.Exclusive, IsRange: true, Range: keyspace.AllKeys, Level: calls - i, Revocable: true}))
		if n := txn.find(table).tally.entries(); n > budget+2 {
			t.Fatalf("it retains %d entries", n)
		}
	}
}

// Each has room in place of the same two keys, and none lies in another.
func TestConcurrentRangesCannotAllTakeThePlaceOfTheSameKeys(t *testing.T) {
	const budget, calls = 10, 100
	r := newRig(t, budget, 1<<30)
	txn := r.Begin()
	r.want(Granted, r.lock(txn, keyspace.Shared, append(keysEvery(1, 0, 1), keysEvery(1, 1000, 1000+budget-3)...)...))
	for i := range int64(calls) {
		span := keyspace.Range{Lo: keyspace.Int(-i), Hi: keyspace.Int(calls - i)}
		r.Lock(txn, &Request{ID: uint64(10 + i), Table: 1, Mode: keyspace.Shared, IsRange: true, Range: span, Revocable: true})
	}
	unsettled := txn.Entries(1)
	r.KeepBelow(txn, 10+calls)
	if r.drain(); max(unsettled, txn.Entries(1)) > budget+2 {
		t.Errorf("it retains %d entries, and %d once all its calls have returned", unsettled, txn.Entries(1))
	}
}

// No client numbers a request 0, but a faulty one can.
func TestAGrantWithNoIDIsFinalInABurstToo(t *testing.T) {
	r := newRig(t, 10, 1<<30)
	txn := r.burst(2 * manyCalls)
	r.want(Granted, r.Lock(txn, &Request{Table: 1, Mode: keyspace.Exclusive, Keys: intKeys([]int{1}), Revocable: true}))
	for id := range uint64(2*manyCalls + 1) {
		r.Revoke(txn, id)
	}
	r.want(Conflict, r.tryLock(r.Begin(), keyspace.Exclusive, keyspace.Int(1)))
}

// A call waits for that, so it must not depend on what the request says that comes next.
func TestWhatAMoveHasLeftUnkeptIsKeptAtAnyRequest(t *testing.T) {
	const calls = 1000
	r := newRig(t, 10_000, 1<<30)
	txn := r.Begin()
	for i := range int64(calls) {
		span := keyspace.Range{Lo: keyspace.Int(i), Hi: keyspace.Int(i + calls)}
		r.want(Granted, r.Lock(txn, &Request{ID: uint64(1 + i), Table: 1, Mode: keyspace.Exclusive, IsRange: true, Range: span, Revocable: true}))
	}
	r.KeepBelow(txn, calls)
	txn = r.move()[0]
	r.KeepBelow(txn, 0)
	if r.drain(); txn.HasRangeToKeep() {
		t.Error("a range is still to be kept")
	}
}
