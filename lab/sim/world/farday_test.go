//go:build unix && !race

package world

import (
	"errors"
	"math"
	"slices"
	"time"

	"rowlock/internal/core/holder"
	"rowlock/internal/core/keyspace"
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
	heldFor      map[int64]time.Duration   // by rank in table 0, as clients see it
	uses         map[int64]int
}

func newDay(tables int, roundTrip time.Duration) *day {
	d := &day{bed: newBed(1, roundTrip), tables: tables, leastTables: 1, mostTables: 3, tableSkew: 0.8, keySkew: 0.6, hold: time.Millisecond}
	d.Jitter = roundTrip / 4
	d.forget()
	return d
}

func (d *day) forget() {
	d.failed, d.waits, d.heldFor, d.uses = 0, map[int64][]time.Duration{}, map[int64]time.Duration{}, map[int64]int{}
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
