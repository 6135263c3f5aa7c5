package owner

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"rowlock/internal/net/wire"
)

// An encoder is a connection that only encodes its replies.
type encoder struct{ buffer [1 << 10]byte }

func (e *encoder) Send(r *wire.Reply) { _, _ = r.MarshalToSizedBufferVT(e.buffer[:r.SizeVT()]) }
func (e *encoder) Close()             {}

func (e *encoder) SendBriefs(stamp *wire.Reply, answers []wire.Brief) {
	for i := range answers {
		answers[i].Append(e.buffer[:0], stamp)
	}
}

// BenchmarkShortTransaction is one of `rowlock bench uniform`: two calls of 1 to 15 keys, their releases, and the four replies.
// With many shards and open transactions it mostly measures the cache.
func BenchmarkShortTransaction(b *testing.B) {
	for _, c := range []struct{ shards, open int }{{2, 1}, {64, 32}, {64, 512}} {
		b.Run(fmt.Sprintf("shards=%d/open=%d", c.shards, c.open), func(b *testing.B) { runShortTransactions(b, c.shards, uint64(c.open)) })
	}
}

func runShortTransactions(b *testing.B, shards int, open uint64) {
	r, ss := newRig(b, Config{Shards: shards}), NewSession(new(encoder))
	r.Receive(ss, &wire.Request{Op: wire.Op_HELLO, Hello: &wire.Hello{Token: tokenOf(1), Generation: 1, LeaseNs: int64(time.Hour)}}, r.now)
	type call struct {
		shard uint32
		keys  []byte
	}
	txns, random := make([][2]call, 1024), rand.New(rand.NewPCG(1, 2))
	for i := range txns {
		for j, shard := range random.Perm(shards)[:2] {
			keys := make([]int64, 1+random.IntN(15))
			for k := range keys {
				keys[k] = random.Int64()
			}
			txns[i][j] = call{uint32(shard), packed(slices.Sorted(slices.Values(keys))...)}
		}
	}
	lock := with(lockOf(0, 1), func(q *wire.Request) { q.Epoch, q.Label = 1, "payment" })
	release := &wire.Request{Op: wire.Op_RELEASE, Epoch: 1}
	b.ReportAllocs()
	for txn := open; b.Loop(); txn++ {
		r.now += 1000
		run := r.BeginRun(ss, r.now)
		for i, c := range txns[txn%uint64(len(txns))] {
			lock.Txn, lock.Call, lock.Floor, lock.Holder = txn, uint64(1+i), uint64(1+i), i > 0
			lock.Shard, lock.Table, lock.Keys = c.shard, uint64(c.shard), c.keys
			run.Receive(lock)
		}
		for _, c := range txns[(txn-open)%uint64(len(txns))] {
			release.Txn, release.Shard = txn-open, c.shard
			run.Receive(release)
		}
		run.End()
	}
	if stats := r.Stats(r.now); stats.Waits+stats.Refused != 0 || stats.Txns > 2*int(open) {
		b.Fatalf("%+v", stats)
	}
}

// BenchmarkOneShardOnManyThreads has each thread lock and release keys of its own, through its own session.
func BenchmarkOneShardOnManyThreads(b *testing.B) {
	r := newRig(b, Config{})
	var clients atomic.Int64
	b.RunParallel(func(pb *testing.PB) {
		client, ss := clients.Add(1), NewSession(new(encoder))
		r.Receive(ss, &wire.Request{Op: wire.Op_HELLO, Hello: &wire.Hello{Token: tokenOf(int(client)), Generation: 1, LeaseNs: int64(time.Hour)}}, r.now)
		lock, release := lockOf(1, 1, span(100*client, 8)...), releaseOf(1)
		for lock.Epoch, release.Epoch = 1, 1; pb.Next(); {
			r.Receive(ss, lock, r.now)
			r.Receive(ss, release, r.now)
		}
	})
}

// BenchmarkNewEpoch is how long the clients of a shard with 100,000 transactions wait for it, before they can RESUME.
func BenchmarkNewEpoch(b *testing.B) {
	r := newRig(b, Config{})
	p := r.connect(1)
	for txn := range uint64(100_000) {
		p.ok(lockOf(txn, 1, int64(txn)))
	}
	for b.Loop() {
		r.must(r.Freeze(0, r.now))
		r.open(0, true)
	}
}
