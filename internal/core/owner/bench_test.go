package owner

import (
	"fmt"
	"math/rand/v2"
	"sync/atomic"
	"testing"
	"time"

	"rowlock/internal/core/keyspace"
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

// BenchmarkShortTransaction is one of `rowlock bench uniform`: two calls of 1 to 15 keys and their releases, from their bytes to those of the four replies.
// With many shards and open transactions it mostly measures the cache.
func BenchmarkShortTransaction(b *testing.B) {
	const x = keyspace.Exclusive
	for _, c := range []shortCase{{2, 1, 8, x}, {64, 32, 8, x}, {64, 512, 8, x}, {64, 512, 24, x}, {64, 512, 8, keyspace.Shared}} {
		b.Run(fmt.Sprintf("shards=%d/open=%d/bytes=%d/%v", c.shards, c.open, c.keyLen, c.mode), c.run)
	}
}

type shortCase struct {
	shards, open, keyLen int
	mode                 keyspace.Mode
}

func (c shortCase) encode(txn uint64, random *rand.Rand) (locks, releases [2][]byte) {
	for i, shard := range random.Perm(c.shards)[:2] {
		keys := make([]keyspace.Key, 1+random.IntN(15))
		for k := range keys {
			keys[k] = keyspace.Bytes(append(keyspace.Int(random.Int64()).Append(nil), make([]byte, c.keyLen-8)...))
		}
		keyspace.Sort(keys)
		q := &wire.Request{Op: wire.Op_RELEASE, Sent: 1, Id: 1<<20 + txn, Txn: 1<<20 + txn, Shard: uint32(shard), Epoch: 1}
		releases[i], _ = q.MarshalVT()
		q.Op, q.Table, q.Mode, q.Keys = wire.Op_LOCK, uint64(shard), uint32(c.mode), keyspace.Pack(nil, keys)
		q.Call, q.Floor, q.Holder, q.Born, q.Label = uint64(1+i), uint64(1+i), i > 0, 1, "payment"
		locks[i], _ = q.MarshalVT()
	}
	return locks, releases
}

func (c shortCase) run(b *testing.B) {
	r, ss := newRig(b, Config{Shards: c.shards}), NewSession(new(encoder))
	r.Receive(ss, &wire.Request{Op: wire.Op_HELLO, Hello: &wire.Hello{Token: tokenOf(1), Generation: 1, LeaseNs: int64(time.Hour)}}, r.now)
	const txns = 2048
	var locks, releases [txns][2][]byte
	random, request := rand.New(rand.NewPCG(1, 2)), new(wire.Request)
	for txn := range uint64(txns) {
		locks[txn], releases[txn] = c.encode(txn, random)
	}
	b.ReportAllocs()
	for txn := c.open; b.Loop(); txn++ {
		r.now += 1000
		run, lock, release := r.BeginRun(ss, r.now), &locks[txn%txns], &releases[(txn-c.open)%txns]
		for _, encoded := range [...][]byte{lock[0], lock[1], release[0], release[1]} {
			_ = request.Decode(encoded)
			run.Receive(request)
		}
		run.End()
	}
	if stats := r.Stats(r.now); stats.Waits+stats.Refused != 0 || stats.Txns > 2*c.open {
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
