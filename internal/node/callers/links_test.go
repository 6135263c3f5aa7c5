package callers_test

import (
	"context"
	"math"
	"math/rand/v2"
	"slices"
	"sync/atomic"
	"time"

	"rowlock/internal/core/keyspace"
	"rowlock/internal/net/transport"
	"rowlock/internal/net/wire"
)

// A forger speaks a link's protocol by hand, and ignores its credit. It keeps to the shard in which the bystanders work.
type forger struct {
	*transport.Conn
	client uint64
	served *wire.Route
	table  uint64 // its own
	lastID uint64
}

// forge runs an offence on a new link.
func forge(offence func(*forger)) func(offender, context.Context, int) {
	return func(o offender, ctx context.Context, i int) {
		link, client := o.dialLink(ctx, i)
		if link == nil {
			return
		}
		link.Flush()
		var welcome wire.Reply
		message, err := link.Read()
		if err != nil || welcome.UnmarshalVT(message) != nil || welcome.Kind != wire.Kind_WELCOME {
			return
		}
		f := &forger{Conn: link, client: client, table: workTable + uint64(welcome.Cluster.Shards)*(1000+rand.Uint64N(1e9))}
		if f.await(func(r *wire.Reply) { welcome.Routes = append(welcome.Routes, r.Routes...) }) {
			at := slices.IndexFunc(welcome.Routes, func(r *wire.Route) bool { return r.Shard == workTable && r.ServedHere })
			f.served = welcome.Routes[at]
			offence(f)
		}
	}
}

// ask fills in what r needs to reach the shard, and queues it.
func (f *forger) ask(txn uint64, r *wire.Request) {
	if r.Id == 0 {
		f.lastID++
		r.Id = f.lastID
	}
	if r.Op == wire.Op_LOCK {
		r.Call, r.Floor = r.Id, r.Id
	}
	if r.Table == 0 {
		r.Table = f.table
	}
	r.Txn, r.Shard, r.Epoch = txn, f.served.Shard, f.served.Epoch
	f.Queue(r)
}

func lockOf(mode keyspace.Mode, keys ...int64) *wire.Request {
	var list []keyspace.Key
	for _, key := range keys {
		list = append(list, keyspace.Int(key))
	}
	return &wire.Request{Op: wire.Op_LOCK, Mode: uint32(mode), Keys: keyspace.Pack(nil, list)}
}

// await shows every reply to see, until the node has read all that was asked. It reports whether the link is still open.
func (f *forger) await(see func(*wire.Reply)) bool {
	f.Queue(&wire.Request{Op: wire.Op_PING, Id: 1})
	f.Flush()
	for {
		var reply wire.Reply
		message, err := f.Read()
		if err != nil || reply.UnmarshalVT(message) != nil {
			return false
		} else if reply.Kind == wire.Kind_PONG && reply.Id == 1 {
			return true
		} else if see != nil {
			see(&reply)
		}
	}
}

// flood repeats some requests as fast as the node takes them, until the link is closed. It reads the replies.
func (f *forger) flood(queue func()) {
	var closed atomic.Bool
	go func() {
		for !closed.Load() {
			_, err := f.Read()
			closed.Store(err != nil)
		}
	}()
	for !closed.Load() {
		queue()
		f.Flush()
		f.AwaitSent()
	}
}

// inBatches spares the offender a system call for each request.
func inBatches(queue func()) func() {
	return func() {
		for range 500 {
			queue()
		}
	}
}

func keysFrom(from, count int64) (keys []int64) {
	for key := range count {
		keys = append(keys, from+key)
	}
	return keys
}

// askCostly floods with ranges over 9,000 keys of its own. Each request is short, and makes the node look at every key.
func (f *forger) askCostly() { f.rangeOverKeys(1000) }

// deferRollbacks locks those keys one at a time, so that each range and each rollback meets 9,000 records.
func (f *forger) deferRollbacks() { f.rangeOverKeys(1) }

func (f *forger) rangeOverKeys(perCall int64) {
	const keys = 9000
	for key := int64(0); key < keys; key += perCall {
		f.ask(1, lockOf(keyspace.Shared, keysFrom(key, perCall)...))
	}
	f.flood(inBatches(func() {
		all := lockOf(keyspace.Exclusive, 0, keys)
		all.Shape, all.Holder = wire.Shape_RANGE, true
		f.ask(1, all)
		f.ask(1, &wire.Request{Op: wire.Op_UNDO, Call: all.Call, LastCall: all.Call})
	}))
}

// lieAboutCredit gives extreme values to all that a client says of its clock and its calls.
func (f *forger) lieAboutCredit() {
	extreme := func() int64 { return []int64{math.MinInt64, -1, 0, 1, math.MaxInt64}[rand.IntN(5)] }
	f.flood(inBatches(func() {
		r := lockOf(keyspace.Exclusive, 1)
		r.Sent, r.AgeNs, r.Weight, r.Retreats, r.ShortTrust = extreme(), extreme(), extreme(), uint32(extreme()), true
		f.ask(1, r)
		f.ask(1, &wire.Request{Op: wire.Op_RELEASE})
	}))
}

// flap has thousands wait for a holder that keeps changing its mind about how it is getting on. Each change is news to all of them.
func (f *forger) flap() {
	f.ask(1, lockOf(keyspace.Exclusive, 0))
	for txn := range uint64(2000) {
		f.ask(2+txn, lockOf(keyspace.Exclusive, 1+int64(txn)))
		f.ask(2+txn, asHolder(lockOf(keyspace.Shared, 0)))
	}
	f.flood(inBatches(func() {
		obstacle := &wire.Blocker{Wait: &wire.Wait{Holder: &wire.TxnID{Client: f.client, Seq: rand.Uint64N(4000)}}}
		f.ask(1, &wire.Request{Op: wire.Op_PROGRESS, Progress: wire.Progress(rand.IntN(7)), Blocker: obstacle})
		await := lockOf(keyspace.Exclusive, 0)
		await.Manner = wire.Manner_AWAIT
		f.ask(0, await)
		f.ask(0, &wire.Request{Op: wire.Op_RELEASE})
	}))
}

func asHolder(r *wire.Request) *wire.Request {
	r.Holder = true
	return r
}

// tangle has 300 readers of a key all upgrade it, over and over. Each says that its call is old, so that every searcher hears of it.
func (f *forger) tangle() {
	const readers = 300
	f.flood(func() {
		for _, mode := range []keyspace.Mode{keyspace.Shared, keyspace.Exclusive} {
			for txn := range uint64(readers) {
				r := asHolder(lockOf(mode, 0))
				r.AgeNs = int64(time.Second)
				f.ask(1+txn, r)
			}
		}
		for txn := range uint64(readers) {
			f.ask(1+txn, &wire.Request{Op: wire.Op_RELEASE})
		}
	})
}

// pester waits for the bystanders' keys over and over, so that the node reports as many waits for them as it will.
func (f *forger) pester() {
	f.flood(inBatches(func() {
		txn, r := 1+rand.Uint64N(100), lockOf(keyspace.Exclusive, rand.Int64N(3))
		r.Table, r.Id, r.Traced, r.Holder, r.AgeNs = heldTable, 1, true, true, int64(time.Second)
		f.ask(txn, r)
		if rand.IntN(100) == 0 {
			f.ask(txn, &wire.Request{Op: wire.Op_RELEASE})
		}
	}))
}

// stampede lets go of thousands of waiters at a time, and releases large transactions. The node does that later, in nobody's turn.
func (f *forger) stampede() {
	f.flood(func() {
		f.ask(1, lockOf(keyspace.Exclusive, 0))
		for call := range uint64(2000) {
			f.ask(2+call%2, lockOf(keyspace.Shared, 0))
			f.ask(4+call, lockOf(keyspace.Shared, 0))
		}
		for txn := range uint64(2004) {
			f.ask(txn, &wire.Request{Op: wire.Op_RELEASE})
		}
	})
}

// overfillRequests sends the largest requests that there are, with as many keys or transactions as fit.
func (f *forger) overfillRequests() {
	keys, txns := keysFrom(0, 2000), make([]uint64, wire.MaxResumed)
	f.flood(func() {
		r := lockOf(keyspace.Exclusive, keys...)
		r.Shape, r.Manner, r.Limit = wire.Shape_PICK, wire.Manner_NO_WAIT, math.MaxUint32
		f.ask(1, r)
		f.ask(1, &wire.Request{Op: wire.Op_RESUME, Txns: txns})
		f.ask(1, &wire.Request{Op: wire.Op_UNDO, LastCall: math.MaxUint64, Keys: r.Keys})
		f.ask(1, &wire.Request{Op: wire.Op_RELEASE})
	})
}

// abandon leaves a lock behind with a lease of an hour, and hangs up.
func (f *forger) abandon() {
	f.ask(1, lockOf(keyspace.Exclusive, 0))
	f.await(nil)
}

// fillMemory takes all the lock memory that short transactions can have, and whatever is freed later.
func (f *forger) fillMemory() {
	for txn := uint64(1); f.await(nil); time.Sleep(10 * time.Millisecond) {
		for range 2000 {
			txn++
			f.ask(txn, lockOf(keyspace.Exclusive, int64(txn)))
		}
	}
}
