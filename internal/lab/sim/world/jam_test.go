//go:build unix && !race

package world

import (
	"math/rand/v2"
	"slices"
	"time"

	"rowlock/internal/holder"
	"rowlock/internal/keyspace"
)

// A statement is one call for keys.
type statement struct {
	table keyspace.Table
	mode  keyspace.Mode
	keys  []keyspace.Key
}

// A ledger runs short transactions that neither yield nor retry, and holds their locks for 4 ms.
type ledger struct {
	*bed
	draw             func() []statement
	private, sharded bool
	zipf             *rand.Zipf

	done, failed int
	waits        []time.Duration // of those done, until they had their locks
}

func newLedger(shape string, roundTrip time.Duration) *ledger {
	l := &ledger{bed: newBed(1, roundTrip)}
	l.Jitter, l.zipf = roundTrip/4, rand.NewZipf(l.Rand, 1.1, 10, 1e6)
	l.draw = map[string]func() []statement{"skewed": l.skewed, "deep": l.deep}[shape]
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

func (t *txn) run(statements []statement, then func(error)) {
	if len(statements) == 0 {
		then(nil)
		return
	}
	c, s := new(holder.Call), statements[0]
	t.start(c, c.SetLock(64, s.table, s.mode, false, s.keys), func(err error) {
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
	if slices.Sort(l.waits); l.done > 0 {
		p99 = l.waits[l.done*99/100]
	}
	return float64(l.done) / length.Seconds(), p99
}
