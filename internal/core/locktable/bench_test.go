package locktable

import (
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"rowlock/internal/core/keyspace"
)

// steps records how long each step holds the shard.
type steps []time.Duration

func (s *steps) time(step func()) {
	start := time.Now()
	step()
	*s = append(*s, time.Since(start))
}

// drain does all that is due, however far off.
func (s *steps) drain(r *rig) {
	for due := r.Due(); due != 0; due = r.Due() {
		r.clock = max(r.clock, due)
		s.time(func() { r.Work(r.clock) })
	}
}

func (s steps) report(b *testing.B, name string) {
	slices.Sort(s)
	for suffix, i := range map[string]int{"-p50-µs": len(s) / 2, "-p99-µs": len(s) * 99 / 100, "-max-µs": len(s) - 1} {
		b.ReportMetric(float64(s[i])/1e3, name+suffix)
	}
}

// scattered returns n ascending keys from all over the non-negative numbers.
func scattered(dice *rand.Rand, n int) (keys []keyspace.Key) {
	for range n {
		keys = append(keys, keyspace.Int(dice.Int64()))
	}
	keyspace.Sort(keys)
	return keys
}

func newDice() *rand.Rand { return rand.New(rand.NewPCG(1, 2)) }

// pileUp has a settlement coarsen among the negative keys, and n calls wait for it, each for up to 29 other keys too.
func (r *rig) pileUp(n int64) (settlement *Branch) {
	dice := newDice()
	settlement = r.open(Granted, keysEvery(2, -1<<30, -1<<30+200_000)...)
	for i := range n {
		r.open(Waiting, append(ints(-1<<30+i), scattered(dice, int(i%30))...)...)
	}
	r.drain()
	return settlement
}

// A short transaction locks 1 to 30 keys and releases, in a table where 50 others are open.
func BenchmarkShort(b *testing.B) {
	for _, beside := range []struct {
		name  string
		setUp func(*rig)
	}{
		{"nobody", func(*rig) {}},
		{"a settlement", func(r *rig) { r.pileUp(0) }},
		{"a settlement and 50,000 waiters", func(r *rig) { r.pileUp(50_000) }},
		{"a queue of 50,000", func(r *rig) { r.open(Granted, ints(0)...); r.queueUp(50_000) }},
		{"600 holders that wait, for 15 keys each", func(r *rig) {
			dice := newDice()
			for range 600 {
				keys := scattered(dice, 15)
				r.open(Granted, keys[0])
				r.lockAs(Waiting, asHolder(r.request(keyspace.Exclusive, keys...)))
			}
		}},
	} {
		b.Run("beside "+beside.name, func(b *testing.B) {
			r, dice := newRig(b, keyspace.LeastBudget, 1<<32, withoutGates), rand.New(rand.NewPCG(3, 4))
			beside.setUp(r)
			var calls [][]keyspace.Key
			for i := range 4096 {
				calls = append(calls, scattered(dice, 1+i%30))
			}
			var open [50]*Branch
			b.ReportAllocs()
			for i := 0; b.Loop(); i++ {
				if oldest := open[i%len(open)]; oldest != nil {
					r.finish(oldest)
				}
				open[i%len(open)] = r.open(Granted, calls[i%len(calls)]...)
			}
		})
	}
}

// A hot key or range is handed to the next of so many waiters, and another joins the queue.
func BenchmarkHandOver(b *testing.B) {
	key, span := ints(1), ints(1, 9)
	for _, hot := range []struct {
		name    string
		request func(*rig) Request
	}{
		{"key", func(r *rig) Request { return r.request(keyspace.Exclusive, key...) }},
		{"key among holders", func(r *rig) Request { return asHolder(r.request(keyspace.Exclusive, key...)) }},
		{"key among parts", func(r *rig) Request { return asPart(r.request(keyspace.Exclusive, key...)) }},
		{"range", func(r *rig) Request { return asRange(r.request(keyspace.Exclusive, span...)) }},
	} {
		for _, waiters := range []int{10, 50_000} {
			b.Run(fmt.Sprintf("%s,waiters=%d", hot.name, waiters), func(b *testing.B) {
				r := newRig(b, keyspace.LeastBudget, 1<<32, withoutGates)
				r.granted = append(r.granted, r.lockAs(Granted, hot.request(r)))
				for range waiters {
					r.lockAs(Waiting, hot.request(r))
				}
				b.ReportAllocs()
				for b.Loop() {
					holder := r.granted[0]
					r.granted = r.granted[:0]
					r.finish(holder)
					r.lockAs(Waiting, hot.request(r))
				}
			})
		}
	}
}

// 50,000 calls come to wait behind a settlement, which goes on widening its range and then releases.
func BenchmarkPileBehindASettlement(b *testing.B) {
	var join, widen, wake steps
	for b.Loop() {
		r, dice := newRig(b, keyspace.LeastBudget, 1<<32, withoutGates), newDice()
		settlement := r.pileUp(0)
		for i := range int64(50_000) {
			keys := append(ints(-1<<30+i), scattered(dice, int(i%30))...)
			join.time(func() { r.open(Waiting, keys...) })
		}
		b.ReportMetric(float64(r.store.Bytes())/50_000, "B/waiter")
		for i := range int64(1000) {
			keys := keysEvery(2, -1<<29+i*2000, -1<<29+i*2000+1998)
			widen.time(func() { r.want(Granted, r.lock(settlement, keyspace.Exclusive, keys...)) })
			widen.drain(r)
		}
		wake.time(func() { r.Release(settlement, r.clock) })
		if wake.drain(r); len(r.granted) != 50_000 {
			b.Fatalf("%d calls were granted", len(r.granted))
		}
	}
	join.report(b, "join")
	widen.report(b, "widen")
	wake.report(b, "wake")
}

// A writer comes to wait for a key that so many readers hold, exactly or by ranges.
func BenchmarkWriterAmongReaders(b *testing.B) {
	for _, shape := range []string{"keys", "ranges"} {
		for _, readers := range []int{100, 15_000} {
			b.Run(fmt.Sprintf("%s,readers=%d", shape, readers), func(b *testing.B) {
				r, key := newRig(b, 10, 1<<32, withoutGates), ints(5)
				for range readers {
					if shape == "keys" {
						r.lockAs(Granted, r.request(keyspace.Shared, key...))
					} else {
						r.lockAs(Granted, asRange(r.request(keyspace.Shared, ints(0, 9)...)))
					}
				}
				for b.Loop() {
					r.finish(r.open(Waiting, key...))
				}
			})
		}
	}
}

// One transaction has as many calls waiting as it may, and ends.
func BenchmarkManyWaitsOfOneTransaction(b *testing.B) {
	var release steps
	for b.Loop() {
		r := newRig(b, 1<<20, 1<<32, withoutGates)
		_, txn := r.waitMany(1<<16 - 1)
		release.time(func() { r.Release(txn, r.clock) })
		release.drain(r)
	}
	release.report(b, "release")
}

// A day brings 10,000 transactions a second, and each holds its 1 to 30 keys for 40 ms. With skew, ten keys are wanted more often
// than they can change hands, and one call in seven waits. A call gives up after 5 s.
func BenchmarkDayFarAway(b *testing.B) {
	const gap, hold, patience = 100 * time.Microsecond, 400, 50_000
	for _, skew := range []float64{0, 0.6} {
		b.Run(fmt.Sprint("skew=", skew), func(b *testing.B) {
			r, dice := newRig(b, keyspace.LeastBudget, 1<<32, Bounds{}), newDice()
			calls := make([][]keyspace.Key, 1<<14)
			for i := range calls {
				for range 1 + dice.IntN(30) {
					calls[i] = append(calls[i], keyspace.Int(int64(keyspace.Mix(uint64(1e7*math.Pow(dice.Float64(), 1/(1-skew)))))))
				}
				keyspace.Sort(calls[i])
				calls[i] = slices.Compact(calls[i])
			}
			type txn struct {
				*Branch
				serial uint64
			}
			ends := make([][]txn, patience+1) // by step
			endAt := func(step int, t *Branch) { ends[step%len(ends)] = append(ends[step%len(ends)], txn{t, t.serial}) }
			b.ReportAllocs()
			for i := 0; b.Loop(); i++ {
				r.sleep(gap)
				t := r.Begin()
				if r.lock(t, keyspace.Exclusive, calls[i%len(calls)]...).Outcome == Granted {
					endAt(i+hold, t)
				} else {
					endAt(i+patience, t)
				}
				due := &ends[i%len(ends)]
				for _, t := range *due {
					if t.Branch.serial == t.serial {
						r.finish(t.Branch)
					}
				}
				for _, t := range r.granted {
					endAt(i+hold, t)
				}
				*due, r.granted = (*due)[:0], r.granted[:0]
			}
		})
	}
}
