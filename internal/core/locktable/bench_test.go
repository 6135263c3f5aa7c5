package locktable

import (
	"fmt"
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

func (s *steps) drain(r *rig) {
	for more := true; more; {
		s.time(func() { more = r.Work() })
	}
}

func (s steps) report(b *testing.B, name string) {
	slices.Sort(s)
	for suffix, i := range map[string]int{"-p50-µs": len(s) / 2, "-p99-µs": len(s) * 99 / 100, "-max-µs": len(s) - 1} {
		b.ReportMetric(float64(s[i])/1e3, name+suffix)
	}
}

// A short transaction locks 1 to 30 keys and releases, while so many others are open.
func BenchmarkShort(b *testing.B) {
	for _, c := range []struct {
		name string
		open int
		key  func(int64) keyspace.Key
	}{{"open=1", 1, keyspace.Int}, {"open=50", 50, keyspace.Int}, {"open=1000", 1000, keyspace.Int}, {"open=100000", 100_000, keyspace.Int}, {"open=1000,long", 1000, longKey}} {
		b.Run(c.name, func(b *testing.B) {
			r := newRig(b, 10_000, 1<<32).withoutGates()
			calls, open := make([][]keyspace.Key, c.open+5000), make([]*Txn, c.open)
			for i := range calls {
				calls[i] = r.scattered(1+i%30, c.key)
				if i < c.open {
					open[i] = r.open(Granted, calls[i]...)
				}
			}
			b.ReportAllocs()
			for i := c.open; b.Loop(); i++ {
				r.finish(open[i%c.open])
				open[i%c.open] = r.open(Granted, calls[i%len(calls)]...)
				r.Work()
			}
		})
	}
}

// A scan locks 1,000 keys at a time, and gives back nine in ten, one by one. An operation is one key.
func BenchmarkScan(b *testing.B) {
	r, keys := newRig(b, 1<<30, 1<<32), make([]keyspace.Key, 1000)
	txn := r.Begin()
	for i := 0; b.Loop(); i++ {
		if i%len(keys) == 0 {
			r.want(Granted, r.Lock(txn, &Request{Table: 1, Mode: keyspace.NoKeyUpdate, Level: 1, Keys: ascending(keys, int64(2*i))}))
		}
		if at := i % len(keys); at%10 > 0 {
			r.Unlock(txn, 1, keys[at:at+1], 0)
		}
		r.Work()
	}
	b.ReportMetric(float64(r.memory.Used())/float64(txn.Entries(1)), "B/kept-key")
}

// A settlement locks 2M keys beside 50 short transactions. An operation is the whole settlement.
func BenchmarkSettlement(b *testing.B) {
	const rows = 2_000_000
	for _, c := range []struct {
		name             string
		call, budget     int
		random, keepGaps bool
	}{
		{"calls=1000", 1000, 10_000, false, false}, {"calls=10", 10, 10_000, false, false},
		{"calls=1000,random", 1000, 10_000, true, false}, {"calls=1000,gaps", 1000, 10_000, false, true},
		{"calls=1000,random,gaps", 1000, 10_000, true, true}, {"calls=1000,exact", 1000, rows, false, false},
		{"calls=10,exact", 10, rows, false, false}, {"calls=1000,random,exact", 1000, rows, true, false},
	} {
		b.Run(c.name, func(b *testing.B) {
			r := newRig(b, c.budget, 1<<32).withoutGates()
			r.limits.KeepGaps = c.keepGaps
			for range 50 {
				r.open(Granted, r.scattered(15, keyspace.Int)...)
			}
			keys := ascending(make([]keyspace.Key, rows), -2*rows)
			if c.random {
				r.rand.Shuffle(rows, func(i, j int) { keys[i], keys[j] = keys[j], keys[i] })
				for call := range slices.Chunk(keys, c.call) {
					sorted(call)
				}
			}
			var held steps
			for b.Loop() {
				t := r.Begin()
				for call := range slices.Chunk(keys, c.call) {
					held.time(func() { r.want(Granted, r.lock(t, keyspace.Exclusive, call...)) })
					held.drain(r)
				}
				b.ReportMetric(float64(r.memory.Used())/rows, "B/key")
				held.time(func() { r.Release(t) })
				held.drain(r)
			}
			held.report(b, "step")
		})
	}
}

// An explicit range is locked and released among the keys or ranges of 100,000 others.
func BenchmarkRange(b *testing.B) {
	for _, others := range []string{"keys", "ranges"} {
		b.Run("among="+others, func(b *testing.B) {
			r := newRig(b, 10_000, 1<<32).withoutGates()
			for i := range int64(100_000) {
				if others == "keys" {
					r.open(Granted, keyspace.Int(i*100), keyspace.Int((i+100_000)*100))
				} else {
					r.want(Granted, r.lockRange(r.Begin(), keyspace.Exclusive, i*100, i*100+9))
				}
			}
			pass := func() {
				t, at := r.Begin(), r.rand.Int64N(100_000)*100
				r.want(Granted, r.lockRange(t, keyspace.Exclusive, at+10, at+90))
				r.finish(t)
			}
			pass() // the first range has the keys put in order
			for b.Loop() {
				pass()
			}
		})
	}
}

// A hot key or range is handed to the next of so many waiters, and another joins the queue.
func BenchmarkHandOver(b *testing.B) {
	for _, hot := range []string{"key", "range"} {
		for _, waiters := range []int{10, 10_000} {
			b.Run(fmt.Sprintf("%s,waiters=%d", hot, waiters), func(b *testing.B) {
				r := newRig(b, 10_000, 1<<32).withoutGates()
				join := func() *Txn {
					t := r.Begin()
					if hot == "key" {
						r.lock(t, keyspace.Exclusive, keyspace.Int(1))
					} else {
						r.lockRange(t, keyspace.Exclusive, 1, 9)
					}
					return t
				}
				r.granted = append(r.granted, join())
				for range waiters {
					join()
				}
				for b.Loop() {
					holder := r.granted[0]
					r.granted = r.granted[:0]
					r.finish(holder)
					join()
				}
			})
		}
	}
}

// 50,000 calls wait behind a settlement, which goes on widening its range and then releases.
func BenchmarkCrowdBehindRange(b *testing.B) {
	var widen, blockers, wake steps
	for b.Loop() {
		r, keys := newRig(b, 10_000, 1<<32).withoutGates(), make([]keyspace.Key, 1000)
		settlement := r.open(Granted, ascending(make([]keyspace.Key, 100_000), -1<<30)...)
		for i := range int64(50_000) {
			r.open(Waiting, append([]keyspace.Key{keyspace.Int(-1<<30 + i)}, r.scattered(int(i%30), keyspace.Int)...)...)
		}
		for range 50 {
			r.open(Granted, r.scattered(15, keyspace.Int)...)
		}
		for i := range int64(1000) {
			widen.time(func() { r.want(Granted, r.lock(settlement, keyspace.Exclusive, ascending(keys, -1<<29+i*2000)...)) })
			widen.drain(r)
			blockers.time(func() { r.blockers(func(*Txn) {}) })
		}
		start := time.Now()
		wake.time(func() { r.Release(settlement) })
		for more := true; len(r.granted) < 50_000; wake.time(func() { more = r.Work() }) {
			if !more {
				b.Fatalf("%d calls were granted", len(r.granted))
			}
		}
		b.ReportMetric(float64(time.Since(start))/1e6, "wake-all-ms")
		wake.drain(r)
	}
	widen.report(b, "widen")
	blockers.report(b, "blockers")
	wake.report(b, "wake")
}

// A Listing is at its worst when neither side is small: 5,000 calls wait among 20,000 holders.
func BenchmarkBlockers(b *testing.B) {
	r := newRig(b, 10_000, 1<<32).withoutGates()
	for i := range 20_000 {
		keys := r.scattered(3, keyspace.Int)
		r.open(Granted, keys...)
		if i%4 == 0 {
			r.open(Waiting, sorted(append(r.scattered(2, keyspace.Int), keys[0]))...)
		}
	}
	var each steps
	for b.Loop() {
		for l := r.ListBlockers(); !l.Done(); {
			each.time(func() { l.Step(func(*Txn) {}) })
		}
	}
	each.report(b, "step")
}
