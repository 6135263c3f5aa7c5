package locktable

import (
	"maps"
	"math/rand/v2"
	"slices"
	"testing"

	"rowlock/internal/core/keyspace"
	"rowlock/lab/suite"
)

func rowsFrom(first, n int64) (keys []keyspace.Key) {
	for row := range n {
		keys = append(keys, keyspace.Int(first+row))
	}
	return keys
}

func TestAKeyInsideARangeCountsOnce(t *testing.T) {
	r := newRig(t, 10_000, 1<<30)
	job := r.open(Granted, rowsFrom(0, 500)...)
	r.want(Granted, r.lockRange(job, keyspace.Exclusive, 0, 1<<40))
	for range 3 {
		if got := r.lock(job, keyspace.Exclusive, rowsFrom(0, 1000)...).Locked; got != 1002 {
			t.Fatalf("1000 keys and a range weigh %d", got)
		}
	}
	r.move()
	if got := r.lock(r.txns[0].value, keyspace.Exclusive, rowsFrom(0, 1001)...).Locked; got != 1003 {
		t.Errorf("after a move, 1001 keys and a range weigh %d", got)
	}
}

// Rules 1 and 14. Short transactions are served until memory is 96% full.
func TestAKeyInsideARangeCountsOnceThoughMemoryIsNearlyFull(t *testing.T) {
	r := newRig(t, 10_000, 1<<30)
	r.memory.Reserve(r.memory.Limit() / 100 * 81)
	short := r.Begin()
	r.want(Granted, r.lockRange(short, keyspace.Exclusive, 1, 2))
	once := r.lock(short, keyspace.Exclusive, keyspace.Int(1)).Locked
	for range 20 {
		r.want(Granted, r.lock(short, keyspace.Exclusive, keyspace.Int(1)))
	}
	if again := r.lock(short, keyspace.Exclusive, keyspace.Int(1)).Locked; again != once {
		t.Errorf("asking again for one key has taken the weight from %d to %d", once, again)
	}
}

func TestASettlementIsWeighedExactlyAndGainsLittleByAskingAgain(t *testing.T) {
	const batch, batches = 1000, 50
	for first := int64(0); first < 40<<32; first += 1 << 32 {
		r := newRig(t, 10_000, 1<<30)
		job := r.open(Granted, keyspace.Int(first-1), keyspace.Int(first+batch*batches))
		for n := range int64(4 * batches) {
			got, distinct := r.lock(job, keyspace.Exclusive, rowsFrom(first+n%batches*batch, batch)...).Locked, 2+min(n+1, batches)*batch
			if got < distinct || n < batches && got > distinct || got > distinct*3/2+batch {
				t.Fatalf("after %d batches, %d keys weigh %d", n+1, distinct, got)
			}
		}
	}
}

// Rule 14, at the very budget: in ranges, exact beside them, absorbed when a revocable range is kept, and upgraded.
func TestAllTheKeysOfABudgetCountOnce(t *testing.T) {
	r := newRig(t, 10_000, 1<<30)
	job := r.open(Granted, rowsFrom(-1000, 1000)...)
	span := keyspace.Range{Lo: keyspace.Int(0), Hi: keyspace.Int(1 << 40)}
	r.want(Granted, r.Lock(job, &Request{ID: 1000, Table: 1, Mode: keyspace.Shared, IsRange: true, Range: span, Revocable: true}))
	r.want(Granted, r.lock(job, keyspace.Shared, rowsFrom(0, 2000)...))
	r.Keep(job, 1000)
	for _, mode := range []keyspace.Mode{keyspace.Shared, keyspace.Shared, keyspace.Exclusive} {
		r.want(Granted, r.lock(job, mode, rowsFrom(1000, 8000)...))
		if got := r.lock(job, keyspace.Shared, rowsFrom(-1000, 10_000)...).Locked; got != 10_002 {
			t.Fatalf("after asking %v, 10,000 keys and a range weigh %d", mode, got)
		}
		job = r.move()[0]
	}
	if r.finish(job); r.memory.Used() != 0 {
		t.Errorf("%d bytes are left", r.memory.Used())
	}
}

// The brief's bound: what a holding remembers of the keys in its ranges counts against the budget, with its exact keys.
func TestASketchIsSmallOnceTheBudgetIsPassed(t *testing.T) {
	for _, last := range []int64{-5000, 5000} { // exact, or in the range
		r := newRig(t, 10_000, 1<<30)
		job := r.open(Granted, rowsFrom(-4999, 4999)...)
		r.want(Granted, r.lockRange(job, keyspace.Exclusive, 0, 1<<40))
		r.want(Granted, r.lock(job, keyspace.Exclusive, append(rowsFrom(0, 5000), keyspace.Int(6000))...))
		k := job.find(1).sketch
		before := k.cost()
		if r.lock(job, keyspace.Exclusive, keyspace.Int(last)); before <= sketchBytes+8*sketchSize || k.cost() > sketchBytes+8*sketchSize {
			t.Errorf("key %d has taken it from %d bytes to %d", last, before, k.cost())
		}
	}
}

// There is no memory to remember so many. The weight is then an estimate, but asking again still adds nothing.
func TestThousandsOfKeysInsideARangeCountOnceThoughMemoryIsNearlyFull(t *testing.T) {
	for first := int64(0); first < 10<<32; first += 1 << 32 {
		r := newRig(t, 10_000, 1<<30)
		r.memory.Reserve(r.memory.Limit() / 100 * 90)
		job := r.Begin()
		r.want(Granted, r.lockRange(job, keyspace.Exclusive, 0, 1<<40))
		once := r.lock(job, keyspace.Exclusive, rowsFrom(first, 5000)...).Locked
		again := r.lock(r.move()[0], keyspace.Exclusive, rowsFrom(first, 5000)...).Locked
		if once < 4500 || once > 5500 || again != once {
			t.Errorf("5,000 keys weigh %d, and then %d", once, again)
		}
	}
}

// Rule 14 under a raised budget. One step notes only some 10,000 of the keys that a range absorbs.
func TestAllTheKeysThatARangeAbsorbsUnderARaisedBudgetCountOnce(t *testing.T) {
	r := newRig(t, 100_000, 1<<30)
	job := r.open(Granted, rowsFrom(0, 30_000)...)
	r.want(Granted, r.lockRange(job, keyspace.Exclusive, 0, 1<<40))
	r.drain()
	if got := r.lock(job, keyspace.Exclusive, rowsFrom(0, 30_000)...).Locked; got != 30_002 {
		t.Errorf("30,000 keys and a range weigh %d", got)
	}
}

// Rule 14. The range was granted before memory ran out.
func TestAKeyInsideARangeCountsThoughMemoryIsFull(t *testing.T) {
	if once, _ := weighWithMemoryFull(t); once != 3 {
		t.Errorf("a range and a key weigh %d", once)
	}
}

func TestAKeyInsideARangeCountsOnceThoughMemoryIsFull(t *testing.T) {
	suite.KnownIssue(t)
	if once, again := weighWithMemoryFull(t); again != once {
		t.Errorf("asking again for one key has taken the weight from %d to %d", once, again)
	}
}

func weighWithMemoryFull(t *testing.T) (once, again int64) {
	r := newRig(t, 10_000, 1<<30)
	short := r.Begin()
	r.want(Granted, r.lockRange(short, keyspace.Exclusive, 1, 2))
	r.memory.Reserve(r.memory.Left())
	return r.lock(short, keyspace.Exclusive, keyspace.Int(1)).Locked, r.lock(short, keyspace.Exclusive, keyspace.Int(1)).Locked
}

// Rules 1 and 14.
func TestAskingAgainAddsNoWeightAfterACallHasFailed(t *testing.T) { askAgainAfterAFailure(t, 0) }

// Rules 1 and 14. The call that fails has no room to keep its keys apart.
func TestAskingAgainAddsNoWeightAfterACallHasFailedThoughMemoryIsShort(t *testing.T) {
	suite.KnownIssue(t)
	askAgainAfterAFailure(t, 90)
}

func askAgainAfterAFailure(t *testing.T, percentFull int64) {
	r := newRig(t, 10_000, 1<<30)
	r.memory.Reserve(r.memory.Limit() / 100 * percentFull)
	r.open(Granted, keyspace.Int(1<<41))
	job := r.Begin()
	r.want(Granted, r.lockRange(job, keyspace.Exclusive, 0, 1<<40))
	once := r.lock(job, keyspace.Exclusive, rowsFrom(0, 2000)...).Locked
	r.want(Conflict, r.tryLock(job, keyspace.Exclusive, append(rowsFrom(5000, 2000), keyspace.Int(1<<41))...))
	if again := r.lock(job, keyspace.Exclusive, rowsFrom(0, 2000)...).Locked; again != once {
		t.Errorf("asking again has taken the weight from %d to %d", once, again)
	}
}

// Work has yet to note most of what the range has absorbed. It takes some of each claim, whose keys are in runs or indexed one by one.
func TestKeysThatARangeHasJustAbsorbedCountOnce(t *testing.T) {
	const keys = 24_000
	for _, batches := range []int64{1, 40} {
		for _, meanwhile := range []string{"asks", "upgrades", "moves", "ends"} {
			r := newRig(t, keys+10, 1<<30)
			job := r.Begin()
			for i := range batches {
				r.want(Granted, r.lock(job, keyspace.Shared, keysEvery(batches, i, keys-1)...))
			}
			r.want(Granted, r.lockRange(job, keyspace.Shared, 100, 1<<40))
			mode := keyspace.Shared
			switch meanwhile {
			case "upgrades":
				mode = keyspace.Exclusive
			case "moves":
				job = r.move()[0]
			}
			for i := 0; i < 2 && meanwhile != "ends"; i++ {
				if got := r.lock(job, mode, rowsFrom(0, keys+1)...).Locked; got != keys+3 {
					t.Errorf("in %d batches, if it %s, %d keys and a range weigh %d", batches, meanwhile, keys+1, got)
				}
				r.drain()
			}
			if r.finish(job); r.memory.Used() != 0 {
				t.Errorf("if it %s, %d bytes are left", meanwhile, r.memory.Used())
			}
		}
	}
}

// Rules 1 and 14. The range holds those keys all the time.
func TestAskingAgainAddsNoWeightAfterAnUpgradeHasBeenGivenBack(t *testing.T) {
	keys := rowsFrom(0, 2000)
	for how, giveBack := range map[string]func(*rig, *Txn){
		"a rollback": func(r *rig, job *Txn) { r.Rollback(job, 0) },
		"an unlock":  func(r *rig, job *Txn) { r.Unlock(job, 1, keys, 0) },
		"a failure":  func(r *rig, job *Txn) { r.Revoke(job, 100) },
		"a failure beside another call": func(r *rig, job *Txn) {
			r.want(Waiting, r.lock(job, keyspace.Exclusive, keyspace.Int(-1)))
			r.Revoke(job, 100)
		},
	} {
		for _, again := range []keyspace.Mode{keyspace.Shared, keyspace.Exclusive} {
			r := newRig(t, 10_000, 1<<30)
			r.open(Granted, keyspace.Int(-1))
			job := r.Begin()
			r.want(Granted, r.lockRange(job, keyspace.Shared, 0, 1<<40))
			r.want(Granted, r.Lock(job, &Request{ID: 100, Table: 1, Mode: keyspace.Exclusive, Keys: keys, Level: 1, Revocable: true}))
			giveBack(r, job)
			if got := r.lock(job, again, keys...).Locked; got != 2002 {
				t.Errorf("after %s, 2,000 keys that are asked for %v and a range weigh %d", how, again, got)
			}
		}
	}
}

// Rule 14. The keys that a call names inside a range count when it is granted, unless other calls have had them counted meanwhile.
func TestTheKeysThatAWaitingCallNamesInsideARangeCountOnce(t *testing.T) {
	for _, moves := range []bool{false, true} {
		r := newRig(t, 10_000, 1<<30)
		rival, job := r.open(Granted, keyspace.Int(-1)), r.Begin()
		r.want(Granted, r.lockRange(job, keyspace.Shared, 0, 1<<40))
		res, _ := r.lockInParts(job, keyspace.Shared, rowsFrom(-1, 5001))
		r.want(Waiting, res)
		r.want(Granted, r.lock(job, keyspace.Shared, rowsFrom(0, 1000)...))
		r.want(Granted, r.lock(job, keyspace.Exclusive, rowsFrom(1000, 1000)...))
		if got := r.lock(job, keyspace.Shared, rowsFrom(0, 2000)...).Locked; got != 2002 {
			t.Errorf("while the call waits, 2,000 keys and a range weigh %d", got)
		}
		if moves {
			txns := r.move()
			rival, job = txns[0], txns[1]
		}
		r.finish(rival)
		if got := r.lock(job, keyspace.Shared, keyspace.Int(0)).Locked; got != 5003 {
			t.Errorf("with a move: %t, 5,001 keys and a range weigh %d", moves, got)
		}
		if r.finish(job); r.memory.Used() != 0 {
			t.Errorf("%d bytes are left", r.memory.Used())
		}
	}
}

// Rules 14 and 25: to give a lock back does not lower the weight, so to take it again must not raise it.
func TestAskingAgainAddsNoWeightAfterALockHasBeenGivenBack(t *testing.T) {
	suite.KnownIssue(t)
	for _, n := range []int64{1, 3000} {
		keys := rowsFrom(0, n)
		for how, giveBack := range map[string]func(*rig, *Txn){
			"a rollback": func(r *rig, job *Txn) {
				for r.Rollback(job, 0) {
				}
			},
			"an unlock": func(r *rig, job *Txn) { r.Unlock(job, 1, keys, 0) },
		} {
			r := newRig(t, 10_000, 1<<30)
			job := r.Begin()
			for i := range uint64(4) {
				if got := r.Lock(job, &Request{ID: 100 + i, Table: 1, Mode: keyspace.Exclusive, Keys: keys, Level: 1}).Locked; got != n {
					t.Fatalf("after %s, %d keys weigh %d", how, n, got)
				}
				if giveBack(r, job); i == 2 {
					job = r.move()[0]
				}
			}
			if got := r.lock(job, keyspace.Exclusive, rowsFrom(0, n+1)...).Locked; got != n+1 {
				t.Errorf("after %s, %d keys and a new one weigh %d", how, n, got)
			}
		}
	}
}

func TestNorDoesAskingAgainForARange(t *testing.T) {
	suite.KnownIssue(t)
	r := newRig(t, 10_000, 1<<30)
	job, span := r.Begin(), keyspace.Range{Lo: keyspace.Int(1), Hi: keyspace.Int(9)}
	for i := range uint64(3) {
		if got := r.Lock(job, &Request{ID: 100 + i, Table: 1, Mode: keyspace.Exclusive, IsRange: true, Range: span, Level: 1}).Locked; got != 2 {
			t.Fatalf("one range weighs %d", got)
		}
		r.Rollback(job, 0)
	}
}

// After a move a grant no longer knows which of its keys had counted before.
func TestAFailedCallLeavesTheWeightOfKeysThatHadBeenGivenBack(t *testing.T) {
	suite.KnownIssue(t)
	r := newRig(t, 10_000, 1<<30)
	job := r.Begin()
	r.want(Granted, r.Lock(job, &Request{ID: 100, Table: 1, Mode: keyspace.Exclusive, Keys: rowsFrom(0, 10), Level: 1}))
	r.Rollback(job, 0)
	r.want(Granted, r.Lock(job, &Request{ID: 101, Table: 1, Mode: keyspace.Exclusive, Keys: rowsFrom(0, 15), Revocable: true}))
	job = r.move()[0]
	r.Revoke(job, 101)
	if got := r.lock(job, keyspace.Exclusive, rowsFrom(0, 10)...).Locked; got != 10 {
		t.Errorf("ten keys weigh %d", got)
	}
}

func TestAFailedLockAllLeavesNoWeightThoughItsOtherPartStillWaits(t *testing.T) {
	failLockAll(t, rowsFrom(9000, 1))
}

func TestNorDoesOneWhosePartsOverlap(t *testing.T) {
	suite.KnownIssue(t)
	failLockAll(t, rowsFrom(4999, 4002))
}

func failLockAll(t *testing.T, awaited []keyspace.Key) {
	r := newRig(t, 10_000, 1<<30)
	job, rival := r.Begin(), r.Begin()
	r.want(Granted, r.lock(rival, keyspace.Exclusive, keyspace.Int(9000)))
	r.want(Granted, r.lock(job, keyspace.Exclusive, keyspace.Int(9001)))
	r.want(Granted, r.Lock(job, &Request{ID: 100, Call: 100, Table: 1, Mode: keyspace.Exclusive, Keys: rowsFrom(0, 5000), Provisional: true}))
	r.want(Waiting, r.Lock(job, &Request{ID: 101, Call: 100, Table: 1, Mode: keyspace.Exclusive, Keys: awaited, Provisional: true}))
	r.Withdraw(job, 100)
	r.Withdraw(job, 101)
	if got := r.lock(job, keyspace.Exclusive, keyspace.Int(9002)).Locked; got != 2 {
		t.Errorf("two keys weigh %d", got)
	}
}

func TestAPartThatIsGivenBackAndGrantedAgainCountsOnce(t *testing.T) {
	r := newRig(t, 10_000, 1<<30)
	job, rival := r.Begin(), r.Begin()
	r.want(Granted, r.lock(rival, keyspace.Exclusive, keyspace.Int(9000)))
	r.want(Granted, r.Lock(job, &Request{ID: 100, Call: 100, Table: 1, Mode: keyspace.Exclusive, Keys: rowsFrom(0, 50), Provisional: true}))
	r.want(Waiting, r.Lock(job, &Request{ID: 101, Call: 100, Table: 1, Mode: keyspace.Exclusive, Keys: rowsFrom(9000, 1), Provisional: true}))
	r.WithdrawPart(job, 100, 101)
	r.Release(rival)
	r.drain()
	if got := r.Lock(job, &Request{ID: 102, Call: 100, Table: 1, Mode: keyspace.Exclusive, Keys: rowsFrom(0, 50), Provisional: true}).Locked; got != 51 {
		t.Errorf("51 keys weigh %d", got)
	}
}

func TestAFailedCallLeavesTheWeightOfKeysThatHadCountedInsideARange(t *testing.T) {
	r := newRig(t, 10_000, 1<<30)
	job := r.Begin()
	r.want(Granted, r.lockRange(job, keyspace.Shared, 0, 1<<40))
	r.want(Granted, r.lock(job, keyspace.Shared, rowsFrom(0, 10)...))
	r.want(Granted, r.Lock(job, &Request{ID: 101, Table: 1, Mode: keyspace.Exclusive, Keys: rowsFrom(0, 15), Revocable: true}))
	job = r.move()[0]
	r.Revoke(job, 101)
	if got := r.lock(job, keyspace.Exclusive, rowsFrom(0, 10)...).Locked; got != 12 {
		t.Errorf("ten keys and a range weigh %d", got)
	}
}

// scan locks so many rows, a hundred at a time, and gives them back. It returns the weight.
func (r *rig) scan(job *Txn, firstID uint64, rows int64, giveBack func([]keyspace.Key)) (weight int64) {
	for first := int64(0); first < rows; first += 100 {
		keys := rowsFrom(first, 100)
		res := r.Lock(job, &Request{ID: firstID + uint64(first), Table: 1, Mode: keyspace.Exclusive, Keys: keys, Level: 1})
		r.want(Granted, res)
		weight = res.Locked
		giveBack(keys)
		r.drain()
	}
	return weight
}

// Rule 14 allows more weight only for keys inside a range, and this job never has one.
func TestNorDoesScanningMoreRowsThanTheBudgetAgain(t *testing.T) {
	suite.KnownIssue(t)
	const rows = 10_100
	r := newRig(t, 10_000, 1<<30)
	job := r.Begin()
	for pass := range uint64(4) {
		if got := r.scan(job, (pass+1)<<20, rows, func([]keyspace.Key) { r.Rollback(job, 0) }); got != rows {
			t.Errorf("after %d passes, %d rows weigh %d", pass+1, rows, got)
		}
	}
}

// Rule 25. What a few dozen such scans kept made their shard too heavy to move.
func TestAScanKeepsNoMemoryForTheRowsThatItHasGivenBack(t *testing.T) {
	for how, giveBack := range map[string]func(*rig, *Txn, []keyspace.Key){
		"a rollback": func(r *rig, job *Txn, _ []keyspace.Key) { r.Rollback(job, 0) },
		"an unlock":  func(r *rig, job *Txn, keys []keyspace.Key) { r.Unlock(job, 1, keys, 0) },
	} {
		kept := func(rows int64) int64 {
			r := newRig(t, 10_000, 1<<30)
			job := r.open(Granted, keyspace.Int(-1))
			r.scan(job, 1<<20, rows, func(keys []keyspace.Key) { giveBack(r, job, keys) })
			return r.used
		}
		if short, long := kept(200), kept(9000); long > 2*short {
			t.Errorf("with %s, a scan of 200 rows keeps %d bytes, and one of 9,000 keeps %d", how, short, long)
		}
	}
}

// Rule 11. Under a raised budget one call can name millions, and to note them all in the step of its grant held up the owner for seconds.
func TestAGrantDoesNotNoteARaisedBudgetOfKeysInOneStep(t *testing.T) {
	const keys, each = 50_000, 1000
	r := newRig(t, keys+10, 1<<30)
	job := r.Begin()
	r.want(Granted, r.lockRange(job, keyspace.Exclusive, 0, 1<<40))
	var res Result
	for part := range int64(keys / each) {
		before := job.find(1).sketch.distinct()
		res = r.Lock(job, &Request{ID: 100, Table: 1, Mode: keyspace.Exclusive, Keys: rowsFrom(part*each, each), Part: uint32(part), More: part < keys/each-1})
		if noted := job.find(1).sketch.distinct() - before; noted > keyspace.DefaultBudget+each {
			t.Errorf("part %d has noted %d keys", part, noted)
		}
	}
	if again := r.lock(job, keyspace.Exclusive, rowsFrom(0, keys)...); res.Locked != keys+2 || again.Locked != keys+2 {
		t.Errorf("%d keys and a range weigh %d, and then %d", keys, res.Locked, again.Locked)
	}
}

// Rules 1 and 14. The call that fails names more keys than its grant could note.
func TestAskingAgainAddsNoWeightAfterALargeCallHasFailed(t *testing.T) {
	r := newRig(t, 100_000, 1<<30)
	r.open(Granted, keyspace.Int(1<<41))
	job := r.Begin()
	r.want(Granted, r.lockRange(job, keyspace.Exclusive, 0, 1<<40))
	once := r.lock(job, keyspace.Exclusive, rowsFrom(0, 2000)...).Locked
	r.want(Conflict, r.tryLock(job, keyspace.Exclusive, append(rowsFrom(5000, 50_000), keyspace.Int(1<<41))...))
	if again := r.lock(job, keyspace.Exclusive, rowsFrom(0, 2000)...).Locked; again != once {
		t.Errorf("asking again has taken the weight from %d to %d", once, again)
	}
}

// Rules 1 and 14. Each call that fails leaves a group, and those are bounded.
func TestNorDoesItAfterHundredsOfLargeCallsHaveFailed(t *testing.T) {
	suite.KnownIssue(t)
	if once, again, _ := weighAroundFailures(t); again != once {
		t.Errorf("asking again has taken the weight from %d to %d", once, again)
	}
}

func TestTheKeysOfHundredsOfFailedCallsCountWhenTheyAreGranted(t *testing.T) {
	if _, _, all := weighAroundFailures(t); all != 20_002 {
		t.Errorf("20,000 keys and a range weigh %d", all)
	}
}

func weighAroundFailures(t *testing.T) (once, again, all int64) {
	r := newRig(t, 100_000, 1<<30)
	r.open(Granted, keyspace.Int(1<<41))
	job := r.Begin()
	r.want(Granted, r.lockRange(job, keyspace.Exclusive, 0, 1<<40))
	once = r.lock(job, keyspace.Exclusive, rowsFrom(0, 2000)...).Locked
	for i := range int64(mostGroups + 10) {
		r.want(Conflict, r.tryLock(job, keyspace.Exclusive, append(rowsFrom(2000, mostNoted), keyspace.Int(15_000+i), keyspace.Int(1<<41))...))
	}
	again = r.lock(job, keyspace.Exclusive, rowsFrom(0, 2000)...).Locked
	return once, again, r.lock(job, keyspace.Exclusive, rowsFrom(0, 20_000)...).Locked
}

// Rule 14. Large calls overlap inside a range, wait side by side, are granted or fail in any order, and their shard moves.
func TestKeysInsideARangeWeighWhatTheGrantedCallsHaveNamed(t *testing.T) {
	const rows = 30_000
	for seed := range uint64(6) {
		r := newRig(t, 100_000, 1<<30).withoutGates()
		r.rand = rand.New(rand.NewPCG(seed, 0))
		r.Begin().ID.Seq = 1
		find := func(seq uint64) *Txn {
			return r.txns[slices.IndexFunc(r.txns, func(m member[*Txn]) bool { return m.value.ID.Seq == seq })].value
		}
		r.want(Granted, r.lockRange(find(1), keyspace.Shared, 0, 1<<40))
		named, waiting := map[keyspace.Key]bool{}, map[uint64][]keyspace.Key{}
		granted := func(keys []keyspace.Key) {
			for _, k := range keys {
				named[k] = true
			}
		}
		granted(rowsFrom(0, 100))
		for step := range 20 {
			keys, ids := rowsFrom(r.rand.Int64N(rows), 1+r.rand.Int64N(rows)), slices.Sorted(maps.Keys(waiting))
			switch op := r.rand.IntN(10); {
			case op == 0:
				r.move()
			case op == 1:
				keys = keys[:len(keys)/4+1]
				r.want(Granted, r.lock(find(1), keyspace.Modes[r.rand.IntN(keyspace.NumModes)], keys...))
				granted(keys)
			case op < 6 || len(ids) == 0:
				outside := keyspace.Int(int64(-1 - step))
				rival := r.open(Granted, outside)
				keys = append([]keyspace.Key{outside}, keys...)
				res, _ := r.lockInParts(find(1), keyspace.Shared, keys)
				r.want(Waiting, res)
				rival.ID.Seq, waiting[r.calls] = r.calls, keys
			default:
				id := ids[r.rand.IntN(len(ids))]
				if op < 9 {
					r.Withdraw(find(1), id)
				} else {
					granted(waiting[id])
				}
				r.finish(find(id))
				delete(waiting, id)
			}
			if got := r.lock(find(1), keyspace.Shared, rowsFrom(0, 100)...).Locked; got != int64(len(named))+2 {
				t.Fatalf("seed %d, step %d: %d keys and a range weigh %d", seed, step, len(named), got)
			}
		}
		for len(r.txns) > 0 {
			r.finish(r.txns[0].value)
		}
		if r.memory.Used() != 0 {
			t.Errorf("seed %d: %d bytes are left", seed, r.memory.Used())
		}
	}
}

// Rules 11 and 14. The part keeps its weight, because another call waits beside it.
func TestALargePartIsGivenBackWithoutNotingAllItsKeysInOneStep(t *testing.T) {
	const keys = 40_000
	for _, meanwhile := range []string{"asks", "asks later", "asks in its range", "fails", "moves", "ends"} {
		r := newRig(t, keys+10, 1<<30)
		r.open(Granted, keyspace.Int(-1))
		job, mode := r.Begin(), keyspace.Exclusive
		r.want(Granted, r.lockRange(job, keyspace.Shared, 0, 1<<40))
		r.want(Granted, r.Lock(job, &Request{ID: 100, Table: 1, Mode: mode, Keys: rowsFrom(0, keys), Provisional: true}))
		r.want(Waiting, r.Lock(job, &Request{ID: 101, Table: 1, Mode: mode, Keys: rowsFrom(-1, 1), Provisional: true}))
		r.WithdrawPart(job, 100, 101)
		if noted := job.find(1).sketch.distinct(); noted > keyspace.DefaultBudget+maxClaim {
			t.Fatalf("one step has noted %d keys", noted)
		}
		r.Withdraw(job, 101)
		reader := r.Begin()
		r.want(Granted, r.lock(reader, keyspace.Shared, rowsFrom(0, keys)...))
		r.Release(reader)
		switch meanwhile {
		case "asks later":
			r.drain()
		case "asks in its range":
			mode = keyspace.Shared
		case "fails":
			r.want(Granted, r.Lock(job, &Request{ID: 102, Table: 1, Mode: mode, Keys: rowsFrom(0, keys+1), Revocable: true}))
			r.Revoke(job, 102)
		case "moves":
			r.move()
			job = r.txns[1].value
		}
		for i := 0; i < 2 && meanwhile != "ends"; i++ {
			if got := r.lock(job, mode, rowsFrom(0, keys+1)...).Locked; got != keys+3 {
				t.Errorf("if it %s, %d keys and a range weigh %d", meanwhile, keys+1, got)
			}
			r.drain()
		}
		r.Release(job)
		if r.finish(r.txns[0].value); r.memory.Used() != 0 {
			t.Errorf("if it %s, %d bytes are left", meanwhile, r.memory.Used())
		}
	}
}
