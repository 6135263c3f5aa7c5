package locktable

import (
	"fmt"
	"math"
	"runtime"
	"slices"
	"sort"
	"testing"
	"time"

	"rowlock/internal/core/keyspace"
	"rowlock/lab/suite"
)

// These benchmarks measure what a policy does to transactions, not how fast the code is.

// zipf draws a rank below n, with exponent 0.99.
func (r *rig) zipf(n float64) int64 {
	return int64(math.Pow((math.Pow(n+1, 0.01)-1)*r.rand.Float64()+1, 100)) - 1
}

// A hotTxn locks 1 to 30 keys in two tables, one call each in table order, and releases.
type hotTxn struct {
	*Txn
	calls []Request
	began time.Duration
	next  time.Duration // when its next message arrives
}

func (r *rig) newHotTxn(now time.Duration) *hotTxn {
	t := &hotTxn{Txn: r.Begin(), began: now, next: now}
	tables := []int64{r.zipf(64), r.zipf(64)}
	slices.Sort(tables)
	for _, table := range slices.Compact(tables) {
		t.calls = append(t.calls, Request{Table: keyspace.Table(table), Mode: keyspace.Exclusive})
	}
	for i := range 1 + r.rand.IntN(30) {
		call := &t.calls[i%len(t.calls)]
		call.Keys = slices.Compact(sorted(append(call.Keys, keyspace.Int(r.zipf(1e7)))))
	}
	t.Data = t
	return t
}

// BenchmarkHotKeys runs so many clients in a closed loop, in simulated time, with round trips of 100 to 300 µs.
func BenchmarkHotKeys(b *testing.B) {
	for _, clients := range []int{16, 64, 512} {
		b.Run(fmt.Sprintf("clients=%d", clients), func(b *testing.B) {
			const length = 10 * time.Second
			var latencies steps
			for b.Loop() {
				latencies = newRig(b, 10_000, 1<<30).runHot(clients, length)
			}
			b.ReportMetric(float64(len(latencies))/length.Seconds(), "txn/s")
			latencies.report(b, "txn")
		})
	}
}

func (r *rig) runHot(clients int, length time.Duration) (latencies steps) {
	var underWay []*hotTxn // by arrival
	answer := func(t *hotTxn, now time.Duration) {
		t.next = now + 100*time.Microsecond + time.Duration(r.rand.Int64N(200_000))
		underWay = slices.Insert(underWay, sort.Search(len(underWay), func(i int) bool { return underWay[i].next > t.next }), t)
	}
	for range clients {
		answer(r.newHotTxn(0), 0)
	}
	for underWay[0].next < length {
		t, now := underWay[0], underWay[0].next
		underWay = underWay[1:]
		if len(t.calls) == 0 {
			r.Release(t.Txn)
			latencies = append(latencies, now-t.began)
			answer(r.newHotTxn(now), now)
		} else {
			if r.Lock(t.Txn, &t.calls[0]).Status == Granted {
				answer(t, now)
			}
			t.calls = t.calls[1:]
		}
		r.drain()
		for _, granted := range r.granted {
			answer(granted.Data.(*hotTxn), now)
		}
		r.granted = r.granted[:0]
	}
	return latencies
}

const tableRows = 100_000_000

// settlements are the rows of a settlement of the given size, ascending, in a table of 100M rows.
var settlements = map[string]func(r *rig, rows int64) []int64{
	"dense": func(_ *rig, rows int64) []int64 { return block(nil, 0, rows) },
	"clustered": func(_ *rig, rows int64) (all []int64) {
		for i := range int64(100) {
			all = block(all, i*tableRows/100, rows/100)
		}
		return all
	},
	"outlier": func(_ *rig, rows int64) []int64 { return append(block(nil, 0, rows), tableRows-1) },
	"scattered": func(r *rig, rows int64) (all []int64) {
		for i := range rows {
			all = append(all, i*(tableRows/rows)+r.rand.Int64N(tableRows/rows))
		}
		return all
	},
}

func block(rows []int64, from, n int64) []int64 {
	for i := range n {
		rows = append(rows, from+i)
	}
	return rows
}

// settle locks rows in calls of 1,000: the last row first, as a fee account would be, and the rest ascending or at random.
func (r *rig) settle(rows []int64, random bool) (t *Txn, held steps) {
	rows = append([]int64{rows[len(rows)-1]}, rows[:len(rows)-1]...)
	if random {
		rest := rows[1:]
		r.rand.Shuffle(len(rest), func(i, j int) { rest[i], rest[j] = rest[j], rest[i] })
	}
	t, keys := r.Begin(), []keyspace.Key(nil)
	for call := range slices.Chunk(rows, 1000) {
		keys = keys[:0]
		for _, row := range call {
			keys = append(keys, keyspace.Int(row))
		}
		sorted(keys)
		held.time(func() {
			res := r.lock(t, keyspace.Exclusive, keys...)
			r.want(Granted, res)
			if res.Entries > r.limits.Budget+2 {
				r.Fatalf("%d entries are retained", res.Entries)
			}
		})
		held.drain(r)
	}
	return t, held
}

// gapShare returns the share of one-row transactions, spread over the table, that a settlement blocks only by a gap.
func (r *rig) gapShare(rows []int64, tries int) float64 {
	blocked := 0
	for range tries {
		row, t := r.rand.Int64N(tableRows), r.Begin()
		_, settled := slices.BinarySearch(rows, row)
		if r.lock(t, keyspace.Exclusive, keyspace.Int(row)).Status == Waiting && !settled {
			blocked++
		}
		r.finish(t)
	}
	return float64(blocked) / float64(tries)
}

func TestKeepingGapsFreesTheTable(t *testing.T) {
	for _, shape := range []string{"clustered", "outlier"} {
		for _, random := range []bool{false, true} {
			var share [2]float64
			for i, keep := range []bool{false, true} {
				r := newRig(t, 10_000, 1<<30)
				r.limits.KeepGaps = keep
				rows := settlements[shape](r, 40_000)
				r.settle(rows, random)
				share[i] = r.gapShare(rows, 2000)
			}
			if share[0] < 0.9 || share[1] > share[0]/100 {
				t.Errorf("%s, random %v: gaps block %v with one range, and %v with several", shape, random, share[0], share[1])
			}
		}
	}
}

// BenchmarkGaps settles 3M rows under each policy.
func BenchmarkGaps(b *testing.B) {
	for _, shape := range []string{"dense", "clustered", "outlier", "scattered"} {
		for variant := range 4 {
			random, keep := variant&2 != 0, variant&1 != 0
			b.Run(fmt.Sprintf("%s,random=%v,keep=%v", shape, random, keep), func(b *testing.B) {
				for b.Loop() {
					r := newRig(b, 10_000, 1<<30)
					r.limits.KeepGaps = keep
					rows := settlements[shape](r, 3_000_000)
					_, held := r.settle(rows, random)
					var sum time.Duration
					for _, d := range held {
						sum += d
					}
					b.ReportMetric(100*r.gapShare(rows, 100_000), "%gap-blocked")
					b.ReportMetric(float64(sum)/1e6, "shard-ms")
					held.report(b, "step")
				}
			})
		}
	}
}

// The waiting call has too many keys to remember, and a range around them would no longer fit.
func TestAFoldedCallIsNotRefusedOnceAllItsKeysAreHeld(t *testing.T) {
	for _, keepGaps := range []bool{false, true} {
		r := newRig(t, 4, 1<<30)
		r.limits.KeepGaps = keepGaps
		ints := func(numbers ...int64) (keys []keyspace.Key) {
			for _, n := range numbers {
				keys = append(keys, keyspace.Int(n))
			}
			return keys
		}
		blocker, txn := r.open(Granted, ints(3, 9)...), r.Begin()
		r.want(Granted, r.lock(txn, keyspace.Shared, ints(20, 21, 22)...))
		r.want(Waiting, r.lock(txn, keyspace.NoKeyUpdate, ints(9)...))
		r.want(Waiting, r.lock(txn, keyspace.Exclusive, ints(1, 2, 3, 4, 5)...))
		r.want(Waiting, r.lock(txn, keyspace.NoKeyUpdate, ints(2, 3, 4, 5, 9)...))
		r.config.Done = func(_ *Txn, _ uint64, res Result) { r.want(Granted, res) }
		r.finish(blocker)
		if len(txn.calls) > 0 || txn.Entries(1) != 6 {
			t.Errorf("%d calls still wait, and %d entries are retained", len(txn.calls), txn.Entries(1))
		}
	}
}

func TestABudgetOfOneHasNoRoomForASecondRange(t *testing.T) {
	r := newRig(t, 1, 1<<30)
	r.limits.ExactLimit = 30
	txn := r.open(Granted, keyspace.Int(1), keyspace.Int(2))
	r.want(Granted, r.lock(txn, keyspace.NoKeyUpdate, keyspace.Int(8)))
	if res := r.lock(txn, keyspace.NoKeyUpdate, keyspace.Int(9)); res.Status != OverLimit || res.Limit != 1 || res.Entries != 3 {
		t.Errorf("got %+v", res)
	}
}

// One call of a transaction has a part here, for one far key, and waits in another shard. A second call of that transaction
// coarsens meanwhile. Then the first call fails, and its part is given back.
func TestAFailedCallLeavesNothingInAnotherCallsRange(t *testing.T) {
	const part, far = 100, 1_000_000_000
	r := newRig(t, 3, 1<<20)
	txn := r.Begin()
	r.want(Granted, r.Lock(txn, &Request{ID: part, Table: 1, Mode: keyspace.Exclusive, Keys: keysEvery(1, far, far), Provisional: true}))
	r.lock(txn, keyspace.Exclusive, keysEvery(1, 1, 4)...)
	r.Withdraw(txn, part)
	r.drain()
	for _, k := range []int64{500, far} {
		if res := r.lock(r.Begin(), keyspace.Exclusive, keyspace.Int(k)); res.Status != Granted {
			t.Errorf("the only call that succeeded asked for keys 1 to 4, and a call for key %d is %v behind %v", k, res.Status, r.Ranges(txn, 1, nil))
		}
	}
}

// The parts of one call are covered together, and those of another are not. A move changes neither.
func TestAReplacementTellsTheCallsOfPartsApart(t *testing.T) {
	for call, hi := range map[uint64]int64{1: 1000, 2: 4, UnknownCall: 1000} {
		r := newRig(t, 3, 1<<20)
		txn := r.Begin()
		r.open(Granted, keyspace.Int(2))
		r.want(Granted, r.Lock(txn, &Request{ID: 1, Call: call, Table: 1, Mode: keyspace.Exclusive, Keys: keysEvery(1, 1000, 1000), Provisional: true}))
		r.want(Waiting, r.Lock(txn, &Request{ID: 2, Call: 1, Table: 1, Mode: keyspace.Exclusive, Keys: keysEvery(1, 1, 4), Provisional: true}))
		moved := r.move()
		txn = moved[0]
		r.finish(moved[1])
		if ranges := r.Ranges(txn, 1, nil); len(ranges) != 1 || ranges[0].Range.Hi != keyspace.Int(hi) || !txn.Holds(1, keyspace.Int(1000)) {
			t.Errorf("beside a part of call %d, call 1 is granted %v", call, ranges)
		}
	}
}

// A call that may yet fail has filled the limit. A shared key has room only if the keys of that call are coarsened.
func TestAFailedCallWhoseKeysMadeRoomForAnotherLeavesNothing(t *testing.T) {
	r := newRig(t, 3, 1<<20)
	txn := r.Begin()
	r.want(Granted, r.Lock(txn, &Request{ID: 100, Table: 1, Mode: keyspace.Exclusive, Keys: keysEvery(10, 10, 30), Revocable: true}))
	r.want(Granted, r.lock(txn, keyspace.Shared, keyspace.Int(1)))
	r.Revoke(txn, 100)
	r.want(Granted, r.tryLock(r.Begin(), keyspace.Exclusive, keyspace.Int(20)))
}

// The range goes only if the call fails, and only as long as no other call relies on it.
func TestTheRangeOfSuchACallStaysIfAnyoneReliesOnIt(t *testing.T) {
	for _, moves := range []bool{false, true} {
		for _, then := range []string{"fails", "returns", "is relied on"} {
			r := newRig(t, 3, 1<<20)
			txn := r.Begin()
			r.want(Granted, r.Lock(txn, &Request{ID: 100, Table: 1, Mode: keyspace.Exclusive, Keys: keysEvery(10, 10, 30), Level: 1, Revocable: true}))
			r.want(Granted, r.lock(txn, keyspace.Shared, keysEvery(1, 1, 3)...))
			if moves {
				txn = r.move()[0]
			}
			switch then {
			case "returns":
				r.Keep(txn, 100)
				r.Rollback(txn, 0)
			case "is relied on":
				r.want(Granted, r.lock(txn, keyspace.Shared, keyspace.Int(15)))
			}
			r.Revoke(txn, 100)
			if held := txn.Holds(1, keyspace.Int(15)); held != (then != "fails") || !txn.Holds(1, keyspace.Int(1)) {
				t.Errorf("with a move: %t, if the call %s, a key in its range is held: %t", moves, then, held)
			}
		}
	}
}

// The second call fits only because a range over the keys of the first absorbs its own.
func TestAFailedCallLeavesNothingThoughAnotherFitsOnlyInItsRange(t *testing.T) {
	suite.KnownIssue(t)
	r := newRig(t, 3, 1<<20)
	txn := r.Begin()
	r.want(Granted, r.Lock(txn, &Request{ID: 100, Table: 1, Mode: keyspace.Exclusive, Keys: keysEvery(990, 10, 1000), Revocable: true}))
	r.want(Granted, r.lock(txn, keyspace.Shared, keysEvery(1, 20, 25)...))
	r.Revoke(txn, 100)
	r.want(Granted, r.tryLock(r.Begin(), keyspace.Exclusive, keyspace.Int(1000)))
}

// A replacement that left out all those calls would free no room. Each further call would make another, and look at every claim for it.
func TestCallsBeyondABudgetThatIsFullOfUnsettledOnesDoNotEachMakeAReplacement(t *testing.T) {
	const budget = 2000
	for _, unsettled := range []int64{budget / 2, budget - 10, budget} {
		r := newRig(t, budget, 1<<30)
		txn, replacements := r.Begin(), 0
		for i := range int64(2 * budget) {
			got := r.Lock(txn, &Request{ID: uint64(1 + i), Table: 1, Mode: keyspace.Exclusive, Keys: keysEvery(1, i, i), Revocable: i < unsettled})
			if r.want(Granted, got); got.Coarsened {
				replacements++
			}
		}
		if replacements > 10 {
			t.Errorf("beside %d unsettled calls, %d others made %d replacements", unsettled, 2*budget-unsettled, replacements)
		}
	}
}

// The replacement has waited, so its owner does not know whether the other call has returned.
func TestAFailedCallLeavesNothingInAReplacementThatHasWaited(t *testing.T) {
	r := newRig(t, 3, 1<<20)
	txn, rival := r.Begin(), r.open(Granted, keyspace.Int(2))
	r.want(Waiting, r.lock(txn, keyspace.Exclusive, keysEvery(1, 1, 4)...))
	r.want(Granted, r.Lock(txn, &Request{ID: 100, Table: 1, Mode: keyspace.Exclusive, Keys: keysEvery(1, 1000, 1000), Revocable: true}))
	r.finish(rival)
	r.Revoke(txn, 100)
	r.want(Granted, r.tryLock(r.Begin(), keyspace.Exclusive, keyspace.Int(1000)))
}

// Work has yet to look at the replacement, as on a busy owner. It still reserves what it does need, and is granted in the end.
func TestKeysThatWereRolledBackFailNoCallThroughAWaitingReplacement(t *testing.T) {
	for _, skips := range []bool{false, true} {
		r := newRig(t, 3, 1<<20)
		txn, rival := r.Begin(), r.open(Granted, keyspace.Int(2))
		r.want(Waiting, r.lock(txn, keyspace.Exclusive, keysEvery(2, 1, 7)...))
		r.want(Granted, r.Lock(txn, &Request{ID: 100, Table: 1, Mode: keyspace.Exclusive, Keys: keysEvery(1, 1000, 1000), Level: 1}))
		r.drain()
		r.Rollback(txn, 0)
		if skips {
			if picked, _ := r.LockAvailable(r.Begin(), &Request{ID: 1, Table: 1, Mode: keyspace.Exclusive, Keys: keysEvery(996, 4, 1000)}, 2); !slices.Equal(picked, []int{1}) {
				t.Errorf("of a key in a gap and the one that was rolled back, it has picked %v", picked)
			}
		} else {
			r.want(Granted, r.tryLock(r.Begin(), keyspace.Exclusive, keyspace.Int(1000)))
		}
		r.want(Conflict, r.tryLock(r.Begin(), keyspace.Exclusive, keyspace.Int(4)))
		if r.finish(rival); len(r.granted) != 1 {
			t.Error("the replacement has not been granted")
		}
	}
}

func TestNorDoTheyThroughManyReplacements(t *testing.T) {
	const calls = 10
	r := newRig(t, 3, 1<<20)
	txn, rival := r.Begin(), r.open(Granted, keyspace.Int(2))
	r.want(Granted, r.Lock(txn, &Request{ID: 100, Table: 1, Mode: keyspace.Exclusive, Keys: keysEvery(1, 1000, 1000), Level: 1}))
	for range calls {
		r.want(Waiting, r.lock(txn, keyspace.Exclusive, keysEvery(2, 1, 7)...))
	}
	r.drain()
	r.Rollback(txn, 0)
	r.want(Granted, r.tryLock(r.Begin(), keyspace.Exclusive, keyspace.Int(1000)))
	if r.finish(rival); len(r.granted) != calls {
		t.Errorf("%d calls have been granted", len(r.granted))
	}
}

func TestAReplacementThatHasWaitedCoversJustTheCallsThatItsClientNames(t *testing.T) {
	for _, moves := range []bool{false, true} {
		r, questions := newRig(t, 4, 1<<20), 0
		r.config.Ask = func(*Txn, uint64) { questions++ }
		txn, rival := r.Begin(), r.open(Granted, keyspace.Int(2))
		r.want(Waiting, r.lock(txn, keyspace.Exclusive, keysEvery(1, 1, 5)...))
		replacement := r.calls
		gain := func(key int64) {
			r.want(Granted, r.Lock(txn, &Request{ID: uint64(key), Table: 1, Mode: keyspace.Exclusive, Keys: keysEvery(1, key, key), Revocable: true}))
			r.drain()
		}
		gain(100)
		if r.finish(rival); moves {
			questions = 0
			txn = r.move()[0]
		}
		gain(200)
		r.want(Conflict, r.tryLock(r.Begin(), keyspace.Exclusive, keyspace.Int(50)))
		r.Keep(txn, 100)
		r.Answer(txn, replacement)
		r.drain()
		if ranges := r.Ranges(txn, 1, nil); questions != 1 || len(ranges) != 1 || ranges[0].Range.Hi != keyspace.Int(100) {
			t.Errorf("with a move: %t, after %d questions it holds %v", moves, questions, ranges)
		}
	}
}

// Rule 4. Each time, a newcomer takes a gap while the answer is late.
func TestAReplacementWhoseAnswersAreLateStandsAsideAtOnceOnlyThreeTimes(t *testing.T) {
	r := newRig(t, 3, 1<<20)
	txn, rival := r.Begin(), r.open(Granted, keyspace.Int(2))
	r.want(Waiting, r.lock(txn, keyspace.Exclusive, keysEvery(1, 1, 4)...))
	replacement := r.calls
	r.want(Granted, r.Lock(txn, &Request{ID: 100, Table: 1, Mode: keyspace.Exclusive, Keys: keysEvery(1, 1000, 1000), Revocable: true}))
	for _, status := range []Status{Granted, Granted, Granted, Waiting} {
		r.finish(rival)
		r.AnswerIsLate(txn, replacement)
		r.drain()
		rival = r.open(status, keyspace.Int(2))
		r.Answer(txn, replacement)
		r.drain()
	}
	if !txn.Holds(1, keyspace.Int(2)) {
		t.Error("it has not been granted")
	}
}

// Rule 4. Ranges have stopped it in turn, so later ones wait for all that it needs, and not for a reservation.
func TestAStarvedReplacementHoldsUpNoRangeWhileItsAnswerIsLate(t *testing.T) {
	r := newRig(t, 3, 1<<20)
	txn, reader := r.Begin(), r.Begin()
	r.want(Granted, r.lockRange(reader, keyspace.Shared, 1, 1))
	r.want(Waiting, r.lock(txn, keyspace.Exclusive, keysEvery(1, 1, 4)...))
	replacement := r.calls
	r.want(Granted, r.Lock(txn, &Request{ID: 100, Table: 1, Mode: keyspace.Exclusive, Keys: keysEvery(1, 1000, 1000), Revocable: true}))
	r.drain()
	for pass := range int64(maxLaterRanges) {
		next, key := r.Begin(), 4-pass%2*3
		r.want(Granted, r.lockRange(next, keyspace.Shared, key, key))
		r.finish(reader)
		reader = next
	}
	r.finish(reader)
	heldUp := r.Begin()
	r.want(Waiting, r.lockRange(heldUp, keyspace.Shared, 2, 3))
	r.AnswerIsLate(txn, replacement)
	if r.drain(); !slices.Equal(r.granted, []*Txn{heldUp}) {
		t.Error("the range waits, and no holder is in its way")
	}
}

// A joint need that outlasted its cause would invent a wait, and a cycle. Only the rollback lets the two parts fit.
func TestAPartWaitsForAJointReplacementJustAsLongAsItsCallNeedsThat(t *testing.T) {
	r := newRig(t, 4, 1<<20)
	txn := r.Begin()
	r.open(Granted, keyspace.Int(50))
	part := func(id uint64, from, to int64) Result {
		return r.Lock(txn, &Request{ID: id, Call: 1, Table: 1, Mode: keyspace.Exclusive, Keys: keysEvery(1, from, to), Provisional: true})
	}
	lockAt := func(level uint32, key int64) {
		r.want(Granted, r.Lock(txn, &Request{ID: uint64(key), Table: 1, Mode: keyspace.Exclusive, Keys: keysEvery(1, key, key), Level: level}))
	}
	lockAt(1, 20)
	r.want(Granted, part(1, 1, 2))
	r.want(Waiting, part(2, 99, 100))
	r.WithdrawPart(txn, 1, 2)
	lockAt(2, 21)
	r.Rollback(txn, 1)
	if r.drain(); len(r.granted) > 0 || txn.Holds(1, keyspace.Int(1)) || txn.Entries(1) != 1 {
		t.Fatalf("the part that waits has been granted, or %d entries are retained", txn.Entries(1))
	}
	r.Rollback(txn, 0)
	if r.drain(); len(r.granted) != 1 || txn.Entries(1) != 2 {
		t.Errorf("%d calls have been granted, and %d entries are retained", len(r.granted), txn.Entries(1))
	}
}

// waitJointly leaves a part waiting for a replacement that it needs only with another, which has a whole raised budget of keys and has been given back.
// It returns a step of a scan by their transaction.
func waitJointly(t *testing.T) (r *rig, scan func()) { return waitJointlyBeside(t, 0) }

// waitJointlyBeside has others take so much lock memory before the part is given back.
func waitJointlyBeside(t *testing.T, taken int64) (r *rig, scan func()) {
	const budget = 200_000
	r = newRig(t, budget, 1<<30)
	txn := r.Begin()
	r.open(Granted, keyspace.Int(2*budget))
	part := func(id uint64, from, to int64) Result {
		return r.Lock(txn, &Request{ID: id, Call: 1, Table: 1, Mode: keyspace.Exclusive, Keys: keysEvery(1, from, to), Provisional: true})
	}
	r.want(Granted, part(1, 1, budget))
	r.want(Waiting, part(2, 3*budget, 3*budget))
	r.config.Memory.Reserve(taken)
	defer r.config.Memory.Free(taken)
	r.WithdrawPart(txn, 1, 2)
	if r.drain(); len(r.granted) > 0 || txn.Entries(1) > 0 {
		t.Fatal("the part should go on waiting, and its transaction hold nothing")
	}
	return r, func() {
		r.want(Granted, r.Lock(txn, &Request{ID: 3, Table: 1, Mode: keyspace.Shared, Keys: keysEvery(1, -1, -1), Level: 1}))
		r.drain()
		r.Rollback(txn, 0)
		r.drain()
	}
}

// Millions of them would hold up the owner until leases ran out. To hold a key takes memory, which is a steadier measure than time.
func TestAScanBesideAWaitingPartDoesNotGoThroughARaisedBudgetOfKeys(t *testing.T) {
	_, scan := waitJointly(t)
	var before, after runtime.MemStats
	runtime.ReadMemStats(&before)
	scan()
	runtime.ReadMemStats(&after)
	if bytes := after.TotalAlloc - before.TotalAlloc; bytes > 1<<20 {
		t.Errorf("one step of the scan has allocated %d bytes", bytes)
	}
}

func TestAPartGoesOnWaitingForItsCallThoughMemoryIsNearlyFull(t *testing.T) {
	suite.KnownIssue(t)
	waitJointlyBeside(t, 1<<30/100*85)
}

func TestAPartWaitsThroughAScanUnderARaisedBudgetToo(t *testing.T) {
	r, scan := waitJointly(t)
	if scan(); len(r.granted) > 0 {
		t.Error("it has been granted, and its call still cannot return")
	}
}

// Rule 13. The replacement would leave open the gap that was taken while the call waited.
func TestAPartDoesNotWaitForAGapThatItsCallWouldLeaveOpen(t *testing.T) {
	for _, each := range []int64{6_000, 60_000} {
		r := newRig(t, int(each/6*10), 1<<30)
		r.limits.KeepGaps = true
		job, first := r.Begin(), r.open(Granted, keyspace.Int(15*each))
		part := func(id uint64, from int64) Result {
			return r.Lock(job, &Request{ID: id, Call: 1, Table: 1, Mode: keyspace.Exclusive, Keys: keysEvery(10, from, from+10*each-10), Provisional: true})
		}
		r.want(Granted, part(1, 0))
		r.want(Waiting, part(2, 10*each))
		r.WithdrawPart(job, 1, 2)
		r.SetState(first, Long)
		r.drain()
		second := r.open(Granted, keyspace.Int(5*each+5))
		r.finish(first)
		if _, waits := job.EdgeTo(second, 2); waits || len(r.granted) != 1 {
			t.Errorf("with %d keys in each part, it still waits", each)
		}
	}
}

// Each look goes through all that is remembered, so a look for each of hundreds of parts would hold up the owner.
func TestManyLargePartsAreGivenBackWithoutALookForEach(t *testing.T) {
	const parts, each = 100, 2_000
	r := newRig(t, parts*each, 1<<30)
	job, rival := r.Begin(), r.open(Granted, keyspace.Int(-5))
	part := func(id uint64, keys ...keyspace.Key) Result {
		return r.Lock(job, &Request{ID: id, Call: 1, Table: 1, Mode: keyspace.Exclusive, Keys: keys, Provisional: true})
	}
	for i := range int64(parts) {
		r.want(Granted, part(uint64(1+i), keysEvery(parts, i, parts*each-1)...))
	}
	r.want(Waiting, part(parts+1, keyspace.Int(-10)))
	looks := 0
	for id := range uint64(parts) {
		if r.WithdrawPart(job, 1+id, parts+1); job.call(parts + 1).stale {
			looks++
		}
		r.drain()
	}
	r.want(Granted, r.Lock(job, &Request{ID: 1000, Table: 1, Mode: keyspace.Exclusive, Keys: keysEvery(1, 7, 7), Level: 1}))
	r.Rollback(job, 0)
	if r.drain(); looks > fewRemembered/each || len(r.granted) > 0 || job.Entries(1) > 0 {
		t.Fatalf("after %d looks, %d calls have been granted, and %d entries are retained", looks, len(r.granted), job.Entries(1))
	}
	// With two of their keys in a range the parts do not fit yet, and with three they do.
	for hi, granted := range []int{0, 0, 1} {
		r.want(Granted, r.Lock(job, &Request{ID: 1001, Table: 1, Mode: keyspace.Exclusive, IsRange: true, Range: keyspace.Range{Lo: keyspace.Int(0), Hi: keyspace.Int(int64(hi))}}))
		if r.drain(); len(r.granted) != granted {
			t.Errorf("beside a range of %d keys, %d calls have been granted", hi+1, len(r.granted))
		}
	}
	r.finish(rival)
	if r.finish(job); r.memory.Used() != 0 {
		t.Errorf("%d bytes are left", r.memory.Used())
	}
}

// isPlannedBy reports whether f makes a plan, as a look does.
func (r *rig) isPlannedBy(f func()) bool {
	r.scratch.plan.locked = -1
	f()
	return r.scratch.plan.locked != -1
}

// Rules 11 and 12. A plan goes through all the job's keys, and one for each edge made the owner too late to renew leases.
func TestTrafficInItsLowestGapsDoesNotHaveEachEdgeOfAReplacementPlanned(t *testing.T) {
	suite.KnownIssue(t)
	const budget, holders = 10_000, 1000
	r := newRig(t, budget, 1<<30).withoutGates()
	r.limits.KeepGaps = true
	job := r.open(Granted, keysEvery(10, 0, 10*budget-10)...)
	var others []*Txn
	for _, key := range keysEvery(10, 5*budget+5, 5*budget+10*holders-5) {
		others = append(others, r.open(Granted, key))
	}
	r.want(Waiting, r.lock(job, keyspace.Exclusive, keysEvery(10, 10*budget, 10*(budget+holders)-10)...))
	plans := 0
	for i, other := range others[:20] {
		r.finish(other)
		if r.isPlannedBy(func() { job.EdgeTo(others[holders-1-i], 0) }) {
			plans++
		}
	}
	if plans > 1 {
		t.Errorf("20 edges have taken %d plans", plans)
	}
}

func TestAThousandEdgesOfAReplacementThatKeepsGapsAreNotEachPlanned(t *testing.T) {
	const budget, holders = 10_000, 1000
	for name, first := range map[string]int64{"keys that it names": 10 * budget, "gaps that it closes": 5*budget + 5} {
		r := newRig(t, budget, 1<<30).withoutGates()
		r.limits.KeepGaps = true
		job := r.open(Granted, keysEvery(10, 0, 10*budget-10)...)
		var others []*Txn
		for _, key := range keysEvery(10, first, first+10*holders-10) {
			others = append(others, r.open(Granted, key))
		}
		r.want(Waiting, r.lock(job, keyspace.Exclusive, keysEvery(10, 10*budget, 10*(budget+holders)-10)...))
		plans := 0
		for _, other := range slices.Backward(others[maxCover:]) {
			if r.isPlannedBy(func() {
				if _, waits := job.EdgeTo(other, 0); !waits {
					t.Fatalf("there is no edge to a holder of %s", name)
				}
			}) {
				plans++
			}
			r.finish(other)
		}
		if plans > 1 {
			t.Errorf("the edges to the holders of %s have taken %d plans", name, plans)
		}
		for _, other := range others[:maxCover] {
			r.Release(other)
		}
		if r.finish(job); r.memory.Used() != 0 {
			t.Errorf("%d bytes are left", r.memory.Used())
		}
	}
}

// Rule 13. Holders of gaps come and go, and the job's own keys change, while it waits for one holder all the time.
func TestAnEdgeToAGapStandsOnlyIfANewPlanWouldCloseIt(t *testing.T) {
	r := newRig(t, 20, 1<<30).withoutGates()
	r.limits.KeepGaps = true
	job := r.open(Granted, keysEvery(10, 10, 100)...)
	r.SetState(r.open(Granted, keyspace.Int(0)), Long) // so the job reserves no gaps
	r.want(Waiting, r.Lock(job, &Request{ID: 1 << 40, Table: 1, Mode: keyspace.Exclusive, Keys: append(rowsFrom(0, 1), keysEvery(10, 110, 250)...)}))
	c := job.call(1 << 40)
	var others [24]*Txn
	stood := 0
	for range 2000 {
		i := r.rand.IntN(len(others))
		if others[i] != nil {
			r.finish(others[i])
			others[i] = nil
		} else if r.rand.IntN(3) == 0 {
			others[i] = r.Begin()
			r.want(Granted, r.lock(others[i], keyspace.Exclusive, keyspace.Int(int64(10*i+5))))
		}
		if r.rand.IntN(50) == 0 {
			r.want(Granted, r.Lock(job, &Request{ID: 1<<40 + 1, Table: 1, Mode: keyspace.Exclusive, Keys: rowsFrom(-1000, 1), Level: 1}))
		} else if r.rand.IntN(50) == 0 {
			r.Rollback(job, 0)
		}
		for _, other := range others {
			if r.drain(); other == nil {
				continue
			}
			a, h := c.ask, other.find(1)
			want := h.blocks(c.need) && h.blocks(r.plan(c.holding, &a).need)
			if _, waits := job.EdgeTo(other, 0); waits != want {
				t.Fatalf("there is an edge: %t, and a new plan would have one: %t", waits, want)
			} else if waits {
				stood++
			}
		}
	}
	if stood == 0 {
		t.Error("no edge has stood")
	}
}
