package held

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"rowlock/internal/core/keyspace"
)

// shortCalls returns calls of 1 to 30 keys between from and from+span.
func shortCalls(from, span int) (calls [][]keyspace.Key) {
	random := rand.New(rand.NewPCG(1, 2))
	for range 1024 {
		var keys []keyspace.Key
		for range 1 + random.IntN(30) {
			keys = append(keys, key(from+random.IntN(span)))
		}
		keyspace.Sort(keys)
		calls = append(calls, slices.Compact(keys))
	}
	return calls
}

// shortTraffic keeps 16 transactions open. Each step ends one and begins another.
type shortTraffic struct {
	rig   *rig
	calls [][]keyspace.Key
	open  [16]*Branch
	steps int
}

func (s *shortTraffic) step() {
	b := &s.open[s.steps%len(s.open)]
	if *b != nil {
		s.rig.Release(*b)
	}
	*b = s.rig.Begin()
	s.rig.lock(*b, keyspace.Exclusive, s.calls[s.steps%len(s.calls)]...)
	s.steps++
}

// A settlement locks ascending rows, and starts again after 8M.
type settlement struct {
	rig       *rig
	branch    *Branch
	row, size int
	keys      []keyspace.Key
}

const settledRows = 8_000_000

func (s *settlement) step() {
	if s.row%settledRows == 0 {
		if s.branch != nil {
			s.rig.Release(s.branch)
		}
		s.branch, s.row = s.rig.Begin(), 0
	}
	s.keys = appendKeys(s.keys[:0], 2*s.row, s.size, 2)
	s.rig.lock(s.branch, keyspace.Exclusive, s.keys...)
	s.row += s.size
	finishWork(s.rig.Store)
}

func BenchmarkShortTransaction(b *testing.B) {
	traffic := shortTraffic{rig: newRig(plenty, usualLimits), calls: shortCalls(0, 1<<40)}
	b.ReportAllocs()
	for b.Loop() {
		traffic.step()
	}
}

// The time includes the settlement's, which locks ten rows for each short transaction.
func BenchmarkShortTransactionBesideSettlement(b *testing.B) {
	for name, size := range map[string]int{"calls of 10": 10, "calls of 1000": 1000} {
		b.Run(name, func(b *testing.B) {
			r := newRig(plenty, usualLimits)
			traffic, night := shortTraffic{rig: r, calls: shortCalls(2*settledRows, 1<<40)}, settlement{rig: r, size: size}
			b.ReportAllocs()
			for b.Loop() {
				if traffic.step(); traffic.steps%(size/10) == 0 {
					night.step()
				}
			}
		})
	}
}

func BenchmarkEightMillionKeys(b *testing.B) {
	for name, limits := range map[string]Limits{"one range": usualLimits, "keeping gaps": {Budget: keyspace.LeastBudget, KeepGaps: true}} {
		b.Run(name+"/in calls of 1000", func(b *testing.B) {
			night := settlement{rig: newRig(plenty, limits), size: 1000}
			for b.Loop() {
				for range settledRows / night.size {
					night.step()
				}
			}
		})
		b.Run(name+"/in one call", func(b *testing.B) {
			r := newRig(plenty, limits)
			for b.Loop() {
				txn := r.Begin()
				r.lockInFrames(txn, keyspace.Exclusive, settledRows, 2)
				r.Release(txn)
			}
			b.ReportMetric(float64(r.config.Memory.Peak()), "peak-bytes")
		})
	}
}

// Each is one more call, and its undoing, where there is much already.
func BenchmarkCallAmongMany(b *testing.B) {
	call := func(name string, fill func(r *rig, own *Branch, i int), n int, call func(r *rig, own *Branch, i int)) {
		b.Run(name, func(b *testing.B) {
			r := newRig(plenty, Limits{Budget: 1 << 20})
			own := r.Begin()
			for i := range n {
				fill(r, own, i)
			}
			for i := 0; b.Loop(); i++ {
				call(r, own, i*7919%n)
				r.Undo(own.Holding(testTable), r.calls, r.calls, nil)
			}
		})
	}
	sharer := func(r *rig, _ *Branch, _ int) { r.lock(r.Begin(), keyspace.Shared, key(1)) }
	call("10000 sharers/share", sharer, 10_000, func(r *rig, own *Branch, _ int) { r.lock(own, keyspace.Shared, key(1)) })
	call("10000 sharers/write", sharer, 10_000, func(r *rig, own *Branch, _ int) { r.lock(own, keyspace.Exclusive, key(1)) })
	keyBetween := func(r *rig, own *Branch, i int) { r.lock(own, keyspace.Exclusive, key(10*i+7)) }
	rangeBetween := func(r *rig, own *Branch, i int) { r.lockRange(own, keyspace.Exclusive, 10*i+7, 10*i+8) }
	ranges := func(r *rig, _ *Branch, i int) { r.lockRange(r.Begin(), keyspace.Exclusive, 10*i, 10*i+5) }
	call("5000 ranges/key", ranges, 5000, keyBetween)
	call("5000 ranges/range", ranges, 5000, rangeBetween)
	ownKey := func(r *rig, own *Branch, i int) { r.lock(own, keyspace.Exclusive, key(10*i)) }
	call("100000 own calls/key", ownKey, 100_000, keyBetween)
	call("100000 own calls/range", ownKey, 100_000, rangeBetween)
	wide := func(r *rig, _ *Branch, i int) { r.lock(r.Begin(), keyspace.Exclusive, keysFrom(10*i, 15, 100_000)...) }
	call("10000 short transactions/range", wide, 10_000, rangeBetween)
}

// A stopwatch finds the longest of some steps. Each is followed by the slices of Work that it leaves.
type stopwatch struct {
	*rig
	longest time.Duration
}

func (w *stopwatch) time(step func()) {
	for ; step != nil; step = func() { w.Work() } {
		start := time.Now()
		step()
		if w.longest = max(w.longest, time.Since(start)); !w.Busy() {
			finishWork(w.Store) // rebuilds, which hold up nobody
			return
		}
	}
}

// fill locks n keys in calls of size. Each call's are spread over all of them if they are scattered.
func (w *stopwatch) fill(txn *Branch, mode keyspace.Mode, n, size int, scattered bool) {
	var keys []keyspace.Key
	for i := range n / size {
		if keys = appendKeys(keys[:0], i*size, size, 1); scattered {
			keys = appendKeys(keys[:0], i, size, n/size)
		}
		w.time(func() { w.lock(txn, mode, keys...) })
	}
}

func BenchmarkLongestStep(b *testing.B) {
	const million = 1_000_000
	x := keyspace.Exclusive
	coarsen := func(w *stopwatch, txn *Branch) { w.time(func() { w.lock(txn, x, key(-1)) }) }
	rollBack := func(w *stopwatch, txn *Branch, first uint64) {
		w.time(func() { w.Undo(txn.Holding(testTable), first, w.calls, nil) })
	}
	for _, c := range []struct {
		name   string
		limits Limits
		run    func(*stopwatch, *Branch)
	}{
		{"settlement", usualLimits, func(w *stopwatch, txn *Branch) { w.fill(txn, x, 8*million, 1000, false) }},
		{"settlement by single rows", usualLimits, func(w *stopwatch, txn *Branch) { w.fill(txn, x, million, 1, false) }},
		{"settlement by single rows beside a shared key", Limits{Budget: 10_000}, func(w *stopwatch, txn *Branch) {
			w.lock(txn, keyspace.Shared, key(-5))
			w.fill(txn, x, million, 1, false)
		}},
		{"1M calls coarsened beside a shared key", Limits{Budget: million}, func(w *stopwatch, txn *Branch) {
			w.lock(txn, keyspace.Shared, key(-5))
			w.fill(txn, x, million, 1, false)
		}},
		{"4M hashed keys", Limits{Budget: 4 * million}, func(w *stopwatch, txn *Branch) { w.fill(txn, x, 4*million, 1000, true); coarsen(w, txn) }},
		{"1M calls coarsened", Limits{Budget: million}, func(w *stopwatch, txn *Branch) { w.fill(txn, x, million, 1, false); coarsen(w, txn) }},
		{"100000 calls rolled back", Limits{Budget: million}, func(w *stopwatch, txn *Branch) { w.fill(txn, x, 100_000, 1, false); rollBack(w, txn, 2) }},
		{"1M upgrades rolled back", Limits{Budget: million}, func(w *stopwatch, txn *Branch) {
			w.fill(txn, keyspace.Shared, million, 1000, false)
			w.fill(txn, x, million, 1000, false)
			rollBack(w, txn, 1001)
		}},
		{"1M upgrades coarsened beside a shared key", Limits{Budget: million + 1}, func(w *stopwatch, txn *Branch) {
			w.fill(txn, keyspace.Shared, million, 1000, false)
			w.fill(txn, x, million, 1000, false)
			w.lock(txn, keyspace.Shared, key(2*million))
			coarsen(w, txn)
		}},
		{"1M exact keys in one call", Limits{Budget: million}, func(w *stopwatch, txn *Branch) {
			w.lock(w.Begin(), x, key(1))
			h, _ := w.begin(txn, testTable)
			for from := 0; from < million; from += 2000 {
				frame := keysFrom(2*from, 2000, 2)
				w.time(func() { w.Stage(h, &w.ask, x, frame) })
			}
			w.time(func() { w.finish(h) })
		}},
		{"4000 overlapping ranges return together", usualLimits, func(w *stopwatch, txn *Branch) {
			for i := range 4000 {
				w.lockRange(txn, x, i, i+4000)
			}
			txn.Holding(testTable).floor = 0
			frame := keysFrom(3000, 2000, 1)
			w.time(func() { w.lock(txn, x, frame...) })
		}},
		{"1M keys coarsened keeping gaps", Limits{Budget: million, KeepGaps: true}, func(w *stopwatch, txn *Branch) { w.fill(txn, x, million, 1000, true); coarsen(w, txn) }},
	} {
		b.Run(c.name, func(b *testing.B) {
			var longest []time.Duration
			for b.Loop() {
				w := stopwatch{rig: newRig(plenty, c.limits)}
				txn := w.Begin()
				c.run(&w, txn)
				w.time(func() { w.Release(txn) })
				longest = append(longest, w.longest)
			}
			b.ReportMetric(float64(slices.Min(longest).Microseconds()), "µs-best-run")
			b.ReportMetric(float64(slices.Max(longest).Microseconds()), "µs-worst-run")
		})
	}
}
