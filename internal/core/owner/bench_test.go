package owner

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"rowlock/internal/core/keyspace"
	"rowlock/internal/core/prefetch"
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

// An answerLog is a connection that lists the ids of the answers.
type answerLog struct {
	encoder
	ids []uint64
}

func (l *answerLog) Send(r *wire.Reply) {
	if l.encoder.Send(r); r.Kind == wire.Kind_ANSWER {
		l.ids = append(l.ids, r.Id)
	}
}

func (l *answerLog) SendBriefs(stamp *wire.Reply, answers []wire.Brief) {
	l.encoder.SendBriefs(stamp, answers)
	for i := range answers {
		l.ids = append(l.ids, answers[i].ID)
	}
}

// BenchmarkClosedLoop is `rowlock bench uniform` with one call in each transaction. Those of one table meet, and wait for one another.
func BenchmarkClosedLoop(b *testing.B) {
	for _, c := range []struct{ tables, callers, keys uint64 }{{1, 512, 30}, {1, 2048, 30}, {64, 2048, 30}, {4, 64, 100}} {
		b.Run(fmt.Sprintf("tables=%d/callers=%d/keys=%d", c.tables, c.callers, c.keys), func(b *testing.B) {
			const txns = 1 << 13
			var requests [2 * txns][]byte // by id: each transaction's lock, and then its release
			random := rand.New(rand.NewPCG(1, 2))
			for txn := range uint64(txns) {
				keys := make([]keyspace.Key, 1+random.Uint64N(c.keys))
				for k := range keys {
					keys[k] = keyspace.Int(random.Int64N(10_000_000))
				}
				keyspace.Sort(keys)
				q := &wire.Request{Op: wire.Op_RELEASE, Sent: 1, Id: 2*txn + 1, Txn: 1<<20 + txn, Shard: uint32(random.Uint64N(c.tables)), Epoch: 1}
				requests[q.Id], _ = q.MarshalVT()
				q.Op, q.Table, q.Mode, q.Keys = wire.Op_LOCK, uint64(q.Shard), uint32(keyspace.Exclusive), keyspace.Pack(nil, slices.Compact(keys))
				q.Id, q.Call, q.Floor, q.Born = 2*txn, 1, 1, 1
				requests[q.Id], _ = q.MarshalVT()
			}
			runClosedLoop(b, int(c.tables), int(c.callers), requests[:])
		})
	}
}

func runClosedLoop(b *testing.B, shards, callers int, requests [][]byte) {
	log, request := new(answerLog), new(wire.Request)
	r, ss := newRig(b, Config{Shards: shards}), NewSession(log)
	r.Receive(ss, &wire.Request{Op: wire.Op_HELLO, Hello: &wire.Hello{Token: tokenOf(1), Generation: 1, LeaseNs: int64(time.Hour)}}, r.now)
	var unused []uint64
	for id := 0; id < len(requests); id += 2 {
		unused = append(unused, uint64(id))
	}
	var next []uint64
	for done := 0; done < b.N; log.ids = log.ids[:0] {
		if callers > 0 {
			next, unused, callers = append(next, unused[:16]...), unused[16:], callers-16
		}
		r.now += 50_000
		run, batch := r.BeginRun(ss, r.now), min(len(next), 64)
		for _, id := range next[:batch] {
			prefetch.Slice(requests[id]) // as if the kernel had just copied it
		}
		for _, id := range next[:batch] {
			_ = request.Decode(requests[id])
			run.Receive(request)
		}
		run.End()
		r.Work(r.now)
		next = next[batch:]
		for _, id := range log.ids {
			if id%2 == 0 {
				next = append(next, id+1)
			} else {
				next, unused, done = append(next, unused[0]), append(unused[1:], id-1), done+1
			}
		}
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

// BenchmarkManyOpen is one owner of `rowlock bench ledger`: 100,000 transactions a second in one table, each with one call of two keys.
// The longer they hold their locks, the more are open. An owner that this slows down cannot recover from a stall.
func BenchmarkManyOpen(b *testing.B) {
	const apart = 10 * time.Microsecond
	for _, hold := range []time.Duration{10 * ms, 50 * ms, 150 * ms, 300 * ms, 600 * ms} {
		b.Run(fmt.Sprint("hold=", hold), func(b *testing.B) {
			r, ss := newRig(b, Config{}), NewSession(new(encoder))
			r.Receive(ss, &wire.Request{Op: wire.Op_HELLO, Hello: &wire.Hello{Token: tokenOf(1), Generation: 1, LeaseNs: int64(time.Hour)}}, r.now)
			lock, release, txn, open := lockOf(0, 1), releaseOf(0), uint64(0), uint64(hold/apart)
			lock.Epoch, release.Epoch = 1, 1
			next := func() {
				txn, r.now = txn+1, r.now.Add(apart)
				first := int64(keyspace.Mix(txn) >> 2)
				lock.Txn, lock.Keys = open+txn, keyspace.Pack(lock.Keys[:0], []keyspace.Key{keyspace.Int(first), keyspace.Int(first + 1<<62)})
				release.Txn = txn
				r.Receive(ss, lock, r.now)
				if r.Receive(ss, release, r.now); txn%16 == 0 {
					r.pass(0)
				}
			}
			for range 2 * open {
				next()
			}
			for b.Loop() {
				next()
			}
			if stats := r.Stats(r.now); stats.Waits+stats.Refused != 0 || stats.Txns != int(open) {
				b.Fatalf("%+v", stats)
			}
		})
	}
}
