//go:build unix && !race

package world

import (
	"errors"
	"math"
	"slices"
	"testing"
	"time"

	"rowlock/internal/core/holder"
	"rowlock/internal/core/keyspace"
	"rowlock/internal/net/wire"
	"rowlock/lab/suite"
)

// A day is the workload of that name in rowlock bench. A key is its own rank, from 1.
type day struct {
	*bed
	tables, leastTables, mostTables int
	tableSkew, keySkew              float64
	hold                            time.Duration
	atOnce, mayYield                bool

	open, failed int
	waits        map[int64][]time.Duration // by the rank of the transaction's hottest key in table 0
	uses         map[int64]int             // by rank in table 0
}

func newDay(tables int, roundTrip time.Duration) *day {
	d := &day{bed: newBed(1, roundTrip), tables: tables, leastTables: 1, mostTables: 3, tableSkew: 0.8, keySkew: 0.6, hold: time.Millisecond}
	d.Jitter = roundTrip / 4
	d.forget()
	return d
}

func (d *day) forget() {
	d.failed, d.waits, d.uses = 0, map[int64][]time.Duration{}, map[int64]int{}
}

// rank draws one of n, with a weight of about rank^-skew.
func (d *day) rank(n int, skew float64) int64 {
	lo, hi := math.Pow(0.52, 1-skew), math.Pow(float64(n)+0.5, 1-skew)
	return int64(math.Round(math.Pow(lo+d.Rand.Float64()*(hi-lo), 1/(1-skew))))
}

func (d *day) draw() (calls []holder.Request, ranks []int64) {
	keys := 1 + d.Rand.IntN(30)
	var tables []int64
	for count := min(d.leastTables+d.Rand.IntN(d.mostTables-d.leastTables+1), d.tables, keys); len(tables) < count; {
		if t := d.rank(d.tables, d.tableSkew) - 1; !slices.Contains(tables, t) {
			tables = append(tables, t)
		}
	}
	slices.Sort(tables)
	for i, table := range tables {
		call := writes(keyspace.Table(table), keys*(i+1)/len(tables)-keys*i/len(tables), func() int64 {
			rank := d.rank(10_000_000, d.keySkew)
			if table == 0 && rank <= 1000 && !slices.Contains(ranks, rank) {
				ranks = append(ranks, rank)
			}
			return rank
		})
		if d.hold > 0 && d.OneIn(20) {
			call.Mode = keyspace.Shared
		}
		calls = append(calls, call)
	}
	return calls, ranks
}

func (d *day) transact(then func()) {
	calls, ranks := d.draw()
	d.open++
	d.attempt(d.begin(d.anyClient()), calls, ranks, d.Now, then)
}

func (d *day) attempt(t *txn, calls []holder.Request, ranks []int64, began time.Duration, then func()) {
	t.MayYield = d.mayYield
	d.lock(t, calls, func(err error) {
		if errors.Is(err, holder.ErrYield) {
			retry := d.begin(t.client)
			retry.Retry(&t.Txn)
			t.release()
			d.attempt(retry, calls, ranks, began, then)
			return
		}
		if d.open--; err != nil {
			d.failed++
		} else {
			hottest := slices.Min(append(ranks, math.MaxInt64))
			d.waits[hottest] = append(d.waits[hottest], d.Now-began)
			for _, rank := range ranks {
				d.uses[rank]++
			}
		}
		d.After(d.hold, func() {
			c := new(holder.Call)
			c.SetRelease()
			t.start(c, nil, func(error) { then() })
		})
	})
}

func (d *day) lock(t *txn, calls []holder.Request, then func(error)) {
	c, n := new(holder.Call), 1
	if d.atOnce {
		n = len(calls)
	}
	t.start(c, c.SetLockAll(64, calls[:n]), func(err error) {
		if err != nil || n == len(calls) {
			then(err)
		} else {
			d.lock(t, calls[n:], then)
		}
	})
}

func (d *day) arrive(rate float64) {
	d.transact(func() {})
	d.After(time.Duration(d.Rand.ExpFloat64()/rate*1e9), func() { d.arrive(rate) })
}

// served returns the waits, in order, of those whose hottest key has one of these ranks.
func (d *day) served(from, to int64) (waits []time.Duration) {
	for rank, some := range d.waits {
		if from <= rank && rank <= to {
			waits = append(waits, some...)
		}
	}
	slices.Sort(waits)
	return waits
}

// steal takes a quarter of the time of a table's owner away, in stalls of about this length.
func (d *day) steal(table int, mean time.Duration) {
	stall := time.Duration(d.Rand.ExpFloat64() * float64(mean))
	d.Pause(&d.etcd.shards[table].owner.node.Process, stall)
	d.After(stall+time.Duration(d.Rand.ExpFloat64()*3*float64(mean)), func() { d.steal(table, mean) })
}

// The six hottest keys are wanted 33 to 98 times a second, and can change hands 22 times.
func TestKeysThatAreWantedTooOftenFromFarAwaySeldomStandIdle(t *testing.T) {
	t.Parallel()
	const seconds = 3
	d := newDay(1, 32*time.Millisecond)
	d.arrive(10_000)
	d.run(time.Second)
	d.forget()
	d.run(seconds * time.Second)
	others := d.served(101, math.MaxInt64)
	median, p99 := others[len(others)/2], others[len(others)*99/100]
	if d.failed > 0 || p99 > 5*median/2 {
		t.Errorf("%d failed; those who want no hot key have a median of %v, and a p99 of %v", d.failed, median, p99)
	}
	var busy time.Duration
	for rank := range int64(6) {
		busy += time.Duration(d.uses[1+rank]) * (median + d.hold) / 6
	}
	if share := busy.Seconds() / seconds; share < 0.88 {
		t.Errorf("the hottest keys were in use for %.0f%% of the time", 100*share)
	}
}

// A stall is followed by a burst of hundreds. Every call that a gate keeps out costs its owner a wait.
func TestTheBurstsOfAStallingOwnerDoNotCloseTheGateOfASkewedTable(t *testing.T) {
	t.Parallel()
	d := newDay(1, 24*time.Millisecond)
	d.slowFailovers()
	d.steal(0, 20*time.Millisecond)
	d.arrive(10_000)
	d.run(time.Second)
	d.locks, d.bed.waits = 0, 0
	if d.run(2 * time.Second); d.bed.waits > d.locks/5 {
		t.Errorf("%d of %d calls waited, and only one in eight meets another", d.bed.waits, d.locks)
	}
}

// The second table's hottest key is overloaded too, and those who queue for it hold keys of the first.
func TestOnTwoOverloadedTablesOnlyTheHotKeysUsersWait(t *testing.T) {
	suite.Long(t)
	t.Parallel()
	for name, atOnce := range map[string]bool{"through Run": false, "with LockAll": true} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			d := newDay(2, 6400*time.Microsecond)
			d.atOnce, d.mayYield = atOnce, !atOnce
			d.arrive(40_000)
			d.run(time.Second)
			d.forget()
			d.run(2 * time.Second)
			if warm := d.served(101, 1000); d.failed > 0 || warm[len(warm)*98/100] > 50*time.Millisecond {
				t.Errorf("%d failed, and those who want only warm keys have a p98 of %v", d.failed, warm[len(warm)*98/100])
			}
		})
	}
}

// Each call wants the hot key, and one of its own in a later table.
func TestAHotKeyOfCallsThatSpanTablesChangesHandsInOneRoundTrip(t *testing.T) {
	t.Parallel()
	d, done := newBed(1, time.Millisecond), 0
	calls := &day{bed: d, atOnce: true}
	for range 500 {
		txn := d.begin(d.anyClient())
		calls.lock(txn, []holder.Request{fee(0), writes(1, 1, d.Rand.Int64)}, func(err error) {
			done += must(1, err)
			txn.release()
		})
	}
	if d.run(400 * time.Millisecond); done < 360 {
		t.Errorf("%d were served in 400 round trips", done)
	}
}

// Here all want one key in the later table too, so the next often takes what the holder of the first still lacks.
func TestAnEarlyPartIsRecalledWithoutASearch(t *testing.T) {
	t.Parallel()
	d, done := newDay(2, 100*time.Microsecond), 0
	d.atOnce, d.OnOrder = true, func(*Node, *wire.Order) { t.Fatal("a searcher has found a cycle") }
	var again func([]holder.Request)
	again = func(call []holder.Request) {
		txn := d.begin(d.anyClient())
		d.lock(txn, call, func(err error) {
			done += must(len(call)-1, err)
			txn.release()
			d.After(d.Between(0, 500*time.Microsecond), func() { again(call) })
		})
	}
	again([]holder.Request{fee(1)})
	for range 8 {
		again([]holder.Request{fee(0), fee(1)})
	}
	if d.run(300 * time.Millisecond); done < 800 {
		t.Errorf("only %d were served", done)
	}
}
