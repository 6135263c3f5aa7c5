//go:build unix && !race

package world

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"rowlock/internal/core/holder"
	"rowlock/internal/core/keyspace"
	"rowlock/lab/suite"
)

// A statement is one call: for keys, or for the range between two of them.
type statement struct {
	table   keyspace.Table
	mode    keyspace.Mode
	keys    []keyspace.Key
	isRange bool
}

// A ledger runs short transactions that neither yield nor retry, and holds their locks for 4 ms.
type ledger struct {
	*bed
	draw             func() []statement
	private, sharded bool
	zipf             *rand.Zipf

	done, failed int
	hotUses      int             // by those done, of the three hottest keys
	waits        []time.Duration // of those done, until they had their locks
}

func newLedger(shape string, roundTrip time.Duration) *ledger {
	l := &ledger{bed: newBed(1, roundTrip)}
	l.Jitter, l.zipf = roundTrip/4, rand.NewZipf(l.Rand, 1.1, 10, 1e6)
	l.draw = map[string]func() []statement{"skewed": l.skewed, "deep": l.deep, "mixed": l.mixed}[shape]
	return l
}

func (l *ledger) statement(table, size int, key func() int64) statement {
	s := statement{table: keyspace.Table(table), mode: keyspace.Exclusive}
	if l.sharded {
		s.table = keyspace.Sharded(uint64(table))
	}
	if l.OneIn(5) {
		s.mode = keyspace.Shared
	}
	for range size {
		s.keys = append(s.keys, keyspace.Int(key()))
	}
	return s
}

// skewed and deep are the workloads of those names in rowlock bench.
func (l *ledger) skewed() (all []statement) {
	count, hot := 1, 0.08
	if l.OneIn(5) {
		count, hot = 2, 0.26
	}
	for range count {
		table := 2 + l.Rand.IntN(62)
		if l.Rand.Float64() < hot {
			table = l.Rand.IntN(2)
		}
		all = append(all, l.statement(table, 1+l.Rand.IntN(1+l.Rand.IntN(30)), func() int64 { return int64(l.zipf.Uint64()) }))
	}
	return all
}

func (l *ledger) deep() (all []statement) {
	for range 5 {
		all = append(all, l.statement(l.Rand.IntN(8), 1+l.Rand.IntN(2), func() int64 { return l.Rand.Int64N(1000) }))
	}
	return all
}

// mixed makes one to three calls in 40 tables, of which the first gets a tenth. One call in 25 is for a short range.
func (l *ledger) mixed() (all []statement) {
	key := func() int64 {
		if l.OneIn(10) {
			return l.Rand.Int64N(100)
		}
		return l.Rand.Int64N(50_000)
	}
	for range 1 + l.Rand.IntN(3) {
		s := l.statement(l.Rand.IntN(1+l.Rand.IntN(40)), 1+l.Rand.IntN(1+l.Rand.IntN(10)), key)
		if lo := key(); l.OneIn(25) {
			s.keys, s.isRange = []keyspace.Key{keyspace.Int(lo), keyspace.Int(lo + l.Rand.Int64N(8))}, true
		}
		all = append(all, s)
	}
	return all
}

func (t *txn) run(statements []statement, then func(error)) {
	if len(statements) == 0 {
		then(nil)
		return
	}
	c, s := new(holder.Call), statements[0]
	var invalid error
	if s.isRange {
		invalid = c.SetRange(64, s.table, s.mode, s.keys[0], s.keys[1])
	} else {
		invalid = c.SetLock(64, s.table, s.mode, false, s.keys)
	}
	t.start(c, invalid, func(err error) {
		if err != nil {
			then(err)
		} else {
			t.run(statements[1:], then)
		}
	})
}

func (l *ledger) transact(then func()) {
	t, began, statements := l.begin(l.anyClient()), l.Now, l.draw()
	if l.private {
		first := l.statement(63, 1, func() int64 { return 1<<40 + int64(t.Seq) })
		statements = slices.Insert(statements, 0, first)
	}
	end := func() {
		c := new(holder.Call)
		c.SetRelease()
		t.start(c, nil, func(error) { then() })
	}
	t.run(statements, func(err error) {
		if err != nil {
			l.failed++
			end()
			return
		}
		l.done, l.waits = l.done+1, append(l.waits, l.Now-began)
		for _, hot := range consecutive(0, 3) {
			if slices.ContainsFunc(statements, func(s statement) bool { return slices.Contains(s.keys, hot) }) {
				l.hotUses++
			}
		}
		l.After(4*time.Millisecond, end)
	})
}

func (l *ledger) addCallers(n int) {
	var again func()
	again = func() { l.transact(again) }
	for range n {
		l.After(l.Between(0, 10*time.Millisecond), again)
	}
}

// arrive begins so many a second, whatever becomes of them.
func (l *ledger) arrive(rate float64) {
	l.transact(func() {})
	l.After(time.Duration(l.Rand.ExpFloat64()/rate*1e9), func() { l.arrive(rate) })
}

// measure runs for so long, and returns how many were done in a second, and their p99.
func (l *ledger) measure(length time.Duration) (rate float64, p99 time.Duration) {
	l.done, l.failed, l.waits = 0, 0, nil
	l.run(length)
	slices.Sort(l.waits)
	if l.done > 0 {
		p99 = l.waits[l.done*99/100]
	}
	return float64(l.done) / length.Seconds(), p99
}

// stall has an idle transaction hold the hottest keys of the busiest table for so long.
func (l *ledger) stall(length time.Duration) {
	idle, hottest := l.begin(l.Clients[0]), statement{mode: keyspace.Exclusive}
	if l.sharded {
		hottest.table = keyspace.Sharded(0)
	}
	for k := range int64(100) {
		hottest.keys = append(hottest.keys, keyspace.Int(k))
	}
	idle.Priority = 1
	idle.run([]statement{hottest}, func(err error) { must(0, err) })
	l.run(length)
	idle.release()
}

var jams = []struct {
	name, shape      string
	roundTrip        time.Duration
	private, sharded bool
}{
	{name: "deep", shape: "deep", roundTrip: 200 * time.Microsecond},
	{name: "deep, far away", shape: "deep", roundTrip: 2 * time.Millisecond},
	{name: "deep, sharded", shape: "deep", roundTrip: 200 * time.Microsecond, sharded: true},
	{name: "skewed, sharded", shape: "skewed", roundTrip: 200 * time.Microsecond, sharded: true},
	{name: "deep, after a private lock", shape: "deep", roundTrip: 200 * time.Microsecond, private: true},
	{name: "skewed, after a private lock", shape: "skewed", roundTrip: 200 * time.Microsecond, private: true},
}

// In order of arrival and without admission, 1,000 callers complete a twentieth of what 100 do.
func TestMoreCallersDoNotLowerTheRate(t *testing.T) {
	suite.Long(t)
	t.Parallel()
	for _, c := range jams {
		t.Run(c.name, func(t *testing.T) {
			t.Parallel()
			l, best, callers := newLedger(c.shape, c.roundTrip), 0.0, 0
			l.private, l.sharded = c.private, c.sharded
			for _, more := range []int{100, 900, 9000} {
				l.addCallers(more)
				l.run(time.Second / 2)
				rate, _ := l.measure(time.Second)
				callers += more
				if rate < 0.8*best {
					t.Errorf("%d callers complete %.0f a second, and fewer completed %.0f", callers, rate, best)
				}
				best = max(best, rate)
			}
		})
	}
}

// Those who wait for the idle holder may not yield, so the wait spreads. Were they all let in, they would come to hold every key.
func TestWhatPilesUpInAStallIsServedAtThePeakRate(t *testing.T) {
	suite.Long(t)
	t.Parallel()
	const peak, load = 17_000, 10_000
	l := newLedger("deep", 200*time.Microsecond)
	l.arrive(load)
	_, before := l.measure(time.Second)
	l.stall(2 * time.Second)
	if rate, _ := l.measure(3 * time.Second); rate < 0.8*peak {
		t.Errorf("the pile was served at %.0f a second", rate)
	}
	l.run(2 * time.Second)
	if _, after := l.measure(time.Second); after > 2*before {
		t.Errorf("the p99 was %v, and is %v", before, after)
	}
}

func TestTransactionsThatConflictWithNothingAreAllLetIn(t *testing.T) {
	t.Parallel()
	d, granted := newBed(1, time.Millisecond), 0
	for key := range 100_000 {
		d.begin(d.anyClient()).lock(0, keyspace.Exclusive, key, func(err error) { granted += must(1, err) })
	}
	d.run(1500 * time.Millisecond)
	if granted < 100_000 {
		t.Errorf("only %d hold their locks", granted)
	}
}

// The holders that wait for the hot key are most of those in their first table, but that is a queue and no jam.
func TestAQueueForAHotKeyKeepsNobodyOut(t *testing.T) {
	t.Parallel()
	l := newLedger("deep", time.Millisecond)
	own := func(table int) statement {
		return statement{table: keyspace.Table(table), mode: keyspace.Exclusive, keys: []keyspace.Key{keyspace.Int(int64(l.seq))}}
	}
	for range 500 {
		w := l.begin(l.anyClient())
		w.run([]statement{own(0), {table: 1, mode: keyspace.Exclusive, keys: []keyspace.Key{keyspace.Int(0)}}}, func(error) { l.After(4*time.Millisecond, w.release) })
	}
	l.run(200 * time.Millisecond)
	l.draw = func() []statement { return []statement{own(0), own(1)} }
	l.arrive(5000)
	l.run(100 * time.Millisecond)
	if rate, p99 := l.measure(time.Second); rate < 4500 || p99 > 4*time.Millisecond {
		t.Errorf("bystanders completed %.0f a second, with a p99 of %v", rate, p99)
	}
}

// If ranges kept their turn, or holders queued behind them, all would stand in order of arrival again, and the pile would never go.
func TestAFewRangesDoNotKeepAJamAlive(t *testing.T) {
	suite.Long(t)
	t.Parallel()
	l := newLedger("mixed", 10*time.Millisecond)
	l.slowFailovers()
	l.arrive(8000)
	_, before := l.measure(time.Second)
	l.Slow(Everyone, Everyone, 100*time.Millisecond, 12*time.Second)
	l.run(27 * time.Second)
	if _, after := l.measure(time.Second); after > 2*before {
		t.Errorf("the p99 was %v, and is %v", before, after)
	}
}

// A convoy of thousands is full of deadlocks. If their members kept one another stuck, no gate would close, and it would go on growing.
func TestAConvoyDoesNotOutliveItsRoot(t *testing.T) {
	suite.Long(t)
	t.Parallel()
	l := newLedger("mixed", 2*time.Millisecond)
	l.arrive(30_000)
	_, before := l.measure(time.Second / 2)
	l.stall(3 * time.Second)
	l.run(12 * time.Second)
	if _, after := l.measure(time.Second); after > 2*before {
		t.Errorf("the p99 was %v, and is %v", before, after)
	}
}

// The parts of a call go to many shards, and only the first comes to a gate.
func TestAJamOnShardedTablesClears(t *testing.T) {
	suite.Long(t)
	t.Parallel()
	const peak, load = 12_000, 8000
	l := newLedger("skewed", 200*time.Microsecond)
	l.sharded = true
	l.arrive(load)
	l.run(time.Second / 2)
	l.stall(2 * time.Second)
	l.run(4 * time.Second)
	if rate, _ := l.measure(time.Second); rate < 0.6*peak {
		t.Errorf("4 s after the stall, %.0f a second are served", rate)
	}
}

// Transfers read two accounts and then update them, faster than the busiest accounts can carry, and victims try again at once.
// Behind the same gate, the table's other users would wait for up to a second.
func TestAJamAmongAFewKeysSparesTheRestOfTheTable(t *testing.T) {
	t.Parallel()
	jamAmongAFewKeys(t, func(int64) []statement { return nil })
}

// These come by the gate of the table's other users, and must not jam that one.
func TestAJamAmongAFewKeysSparesTheRestIfSomeBeginWithAnotherKey(t *testing.T) {
	t.Parallel()
	jamAmongAFewKeys(t, func(transfer int64) []statement {
		if transfer%2 == 0 {
			return nil
		}
		return []statement{{mode: keyspace.Exclusive, keys: []keyspace.Key{keyspace.Int(1<<40 + transfer)}}}
	})
}

func jamAmongAFewKeys(t *testing.T, beginning func(transfer int64) []statement) {
	l := newLedger("deep", 2*time.Millisecond)
	l.draw = func() []statement { return []statement{l.statement(0, 3, func() int64 { return l.Rand.Int64N(1e6) })} }
	l.arrive(2000)
	_, before := l.measure(time.Second / 2)

	accounts, transfers := rand.NewZipf(l.Rand, 1.01, 2, 999), 0
	var attempt func([]statement)
	attempt = func(steps []statement) {
		txn := l.begin(l.anyClient())
		txn.run(steps, func(err error) {
			txn.release()
			if err != nil {
				l.After(l.Between(0, 5*time.Millisecond), func() { attempt(steps) })
			} else {
				transfers++
			}
		})
	}
	for i := range int64(6000) {
		from, to := []keyspace.Key{keyspace.Int(-1 - int64(accounts.Uint64()))}, []keyspace.Key{keyspace.Int(-1 - int64(accounts.Uint64()))}
		l.After(l.Between(0, 4*time.Second), func() {
			attempt(append(beginning(i), []statement{{mode: keyspace.Shared, keys: from}, {mode: keyspace.Shared, keys: to}, {mode: keyspace.Exclusive, keys: from}, {mode: keyspace.Exclusive, keys: to}}...))
		})
	}
	l.run(time.Second) // until the table knows which keys are hot
	_, during := l.measure(3 * time.Second)
	if during > 2*before {
		t.Errorf("the others' p99 was %v, and is %v", before, during)
	}
	if transfers < 2000 || transfers > 5000 {
		t.Errorf("%d transfers completed, so they were not jammed, or not held down", transfers)
	}
}

// At the start of a burst nobody waits in any table yet. If that let its members past the gate, their knot would last 7 s.
func TestABurstOnShardedTablesMakesNoLastingKnot(t *testing.T) {
	suite.Long(t)
	t.Parallel()
	const peak = 16_000
	l := newLedger("deep", 200*time.Microsecond)
	l.sharded = true
	var again func()
	again = func() { l.transact(again) }
	for range 3000 {
		again()
	}
	l.run(2 * time.Second)
	if rate, _ := l.measure(time.Second / 2); rate < 0.8*peak {
		t.Errorf("2 s after the burst, %.0f a second are served", rate)
	}
}

// If each of the 64 gates let in only two or three at a time, tables of 300 keys would stay in a knot for good.
func TestABurstOnSmallShardedTablesClearsAndSparesTheOthers(t *testing.T) {
	t.Parallel()
	l := newLedger("deep", 500*time.Microsecond)
	others := &ledger{bed: l.bed, sharded: true}
	l.sharded, l.draw = true, func() (all []statement) {
		table := l.Rand.IntN(2)
		for range 3 {
			all = append(all, l.statement(table, 1+l.Rand.IntN(2), func() int64 { return l.Rand.Int64N(300) }))
		}
		return all
	}
	others.draw = func() []statement {
		return []statement{others.statement(5, 1+l.Rand.IntN(6), func() int64 { return l.Rand.Int64N(20_000) })}
	}
	l.arrive(800)
	others.arrive(250)
	for range 4000 {
		l.After(l.Between(0, 20*time.Millisecond), func() { l.transact(func() {}) })
	}
	if rate, p99 := others.measure(3 * time.Second); rate < 220 || p99 > 10*time.Millisecond {
		t.Errorf("in another table, %.0f of 250 a second were served, with a p99 of %v", rate, p99)
	}
	l.run(7 * time.Second)
	if _, p99 := l.measure(time.Second); p99 > 50*time.Millisecond {
		t.Errorf("10 s after the burst, the p99 is %v", p99)
	}
}
