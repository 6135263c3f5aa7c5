package deadlock_test

import (
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"rowlock/internal/core/keyspace"
	"rowlock/internal/net/wire"
)

// These run the lock tables, the reporters and the searchers on one thread, with no sockets and no encoding.

// One operation is one second of 50,000 waits of 20 ms each, half of them for another waiter.
func BenchmarkWaitsASecond(b *testing.B) {
	const perMs, lasts = 50, 20
	for _, n := range []int{1, 15} {
		b.Run(fmt.Sprint("keys=", n), func(b *testing.B) {
			r := newRig(b, setup{shards: 16, searchers: 5})
			wanted := make([]int, n)
			for b.Loop() {
				for range 1000 {
					for range perMs / 2 {
						for i := range 3 {
							t := r.begin()
							k := int(t.id.Seq)
							if r.lock(t, k%16, write(k)); i > 0 {
								for j := range wanted {
									wanted[j] = k - 1 + j<<32
								}
								r.lock(t, (k-1)%16, write(wanted...))
							}
						}
					}
					r.run(time.Millisecond)
					if old := len(r.txns) - lasts*perMs/2*3; old > 0 {
						for _, t := range r.txns[old-perMs/2*3 : old] {
							r.release(t)
						}
					}
				}
			}
			r.wantVictims()
			b.ReportMetric(float64(r.sent)/float64(b.N), "changes/op")
		})
	}
}

// queue has so many holders of keys elsewhere wait for key 0.
func (r *rig) queue(n int) {
	for range n {
		r.lock(r.begin(), 0, write(0))
	}
}

func BenchmarkStandingWaiters(b *testing.B) {
	b.Run("50,000 come", func(b *testing.B) {
		for b.Loop() {
			r := newRig(b, setup{searchers: 5})
			r.queue(50_001)
			r.run(time.Second)
		}
	})
	b.Run("hand-over", func(b *testing.B) {
		r := newRig(b, setup{searchers: 5})
		holder := r.begin()
		r.lock(holder, 0, write(0))
		r.onGrant = func(t *txn) { holder = t }
		r.queue(50_000)
		r.run(time.Second)
		for b.Loop() {
			r.release(holder)
			r.queue(1)
			r.run(time.Millisecond)
		}
	})
	for _, waiters := range []int{0, 50_000} {
		b.Run(fmt.Sprintf("bystander of %d at as many keys", waiters), func(b *testing.B) {
			r := newRig(b, setup{searchers: 5})
			for k := range waiters {
				r.lock(r.begin(), 0, write(2*k))
				r.lock(r.begin(), 0, write(2*k))
			}
			r.run(time.Second)
			t, req := r.begin(), write(0)
			for k := 0; b.Loop(); k++ {
				req.Keys[0] = keyspace.Int(int64(k*7919%50_000*2 + 1))
				r.lock(t, 0, req)
				r.release(t)
			}
		})
	}
}

// Someone waits for each writer, so that no search is spared.
func BenchmarkSharersAndWriters(b *testing.B) {
	for b.Loop() {
		r := newRig(b, setup{shards: 2, searchers: 5})
		for range 10_000 {
			r.lock(r.begin(), 0, share(0))
		}
		for k := range 1000 {
			writer := r.begin()
			r.lock(writer, 1, write(k))
			r.lock(r.begin(), 1, write(k))
			r.lock(writer, 0, write(0))
		}
		r.run(time.Second)
		r.wantVictims()
		b.ReportMetric(float64(r.searchers[0].Counts().Followed), "followed/op")
	}
}

// Only the search and its verdicts are timed.
func BenchmarkCycles(b *testing.B) {
	for _, c := range []struct {
		name  string
		build func(*rig)
	}{
		{"ring of 10,000", func(r *rig) { r.ring(r.holders(10_000)) }},
		{"5,000 with 2 waits each", func(r *rig) { r.tangle(5000, 2) }},
		{"5,000 with 5 waits each", func(r *rig) { r.tangle(5000, 5) }},
		{"20,000 with 3 waits each", func(r *rig) { r.tangle(20_000, 3) }},
		{"10,000 that read 3 of 2,000 keys and write one", func(r *rig) {
			random := rand.New(rand.NewPCG(1, 2))
			for i := range 4 * 10_000 {
				if k := random.IntN(2000); i < 10_000 {
					r.lock(r.begin(), k%16, share(k))
				} else if i < 30_000 {
					r.lock(r.txns[i%10_000], k%16, share(k))
				} else {
					r.lock(r.txns[i%10_000], k%16, write(k))
				}
			}
		}},
		{"5,000 upgraders", func(r *rig) {
			for range 5000 {
				r.lock(r.begin(), 0, share(0))
			}
			for _, t := range r.txns {
				r.lock(t, 0, write(0))
			}
		}},
	} {
		b.Run(c.name, func(b *testing.B) {
			for b.Loop() {
				b.StopTimer()
				r := newRig(b, setup{shards: 16})
				c.build(r)
				b.StartTimer()
				r.run(wire.Patience / 2)
				counts := r.searchers[0].Counts()
				b.ReportMetric(float64(len(r.victims)), "victims")
				b.ReportMetric(float64(counts.Cycles), "cycles")
				b.ReportMetric(float64(counts.Followed), "followed")
			}
		})
	}
}

// 50,000 newcomers wait behind one range, each for a key of its own.
func BenchmarkHerd(b *testing.B) {
	b.ReportAllocs()
	for b.Loop() {
		r := newRig(b, setup{searchers: 3})
		r.lock(r.begin(), 0, span(keyspace.Exclusive, 0, 50_000))
		for k := range 50_000 {
			t := r.begin()
			t.holds = false
			if r.lock(t, 0, write(k)); k%20 == 0 {
				r.run(time.Millisecond)
			}
		}
		r.run(time.Second)
		r.release(r.txns[0])
		r.run(time.Second)
	}
}

func BenchmarkWritersUnderRanges(b *testing.B) {
	for b.Loop() {
		r := newRig(b, setup{shards: 1})
		for range 10_000 {
			r.lock(r.begin(), 0, span(keyspace.Shared, 0, 1000))
		}
		for k := range 1000 {
			r.lock(r.begin(), 0, write(k))
		}
		r.run(time.Second)
		b.ReportMetric(float64(r.searchers[0].Counts().Edges), "edges/op")
	}
}
