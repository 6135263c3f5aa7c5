package holder

import (
	"math/rand/v2"
	"testing"

	"rowlock/internal/core/keyspace"
	"rowlock/internal/net/wire"
)

// An obliging node encodes each request, and grants it.
type obliging struct {
	ids      []uint64
	buffer   [wire.MaxRequest]byte
	reply    wire.Reply
	finished int
}

func (o *obliging) Send(r *wire.Request) {
	_, _ = r.MarshalToSizedBufferVT(o.buffer[:r.SizeVT()])
	o.ids, o.reply.Echo, o.reply.Trust = append(o.ids, r.Id), r.Sent, r.Sent+int64(trust)
}

func (o *obliging) Close()           {}
func (o *obliging) Dial(string)      {}
func (o *obliging) Ended(*Txn)       {}
func (o *obliging) Finished(c *Call) { o.finished++ }

// shortTransactions returns a function that runs one: two calls of 1 to 30 keys in two shards, and the release.
func shortTransactions(t testing.TB) func() {
	r, o := newRig(t), &obliging{reply: wire.Reply{Kind: wire.Kind_ANSWER, Fence: 1, Weight: 1, Credit: 1 << 60}}
	r.env, r.link.conn = o, o
	keys := make([]keyspace.Key, 1<<10)
	for i := range keys {
		keys[i] = keyspace.Int(rand.Int64())
	}
	var c Call
	var txn Txn
	do := func() {
		o.finished = 0
		r.Start(&txn, &c, r.clock)
		for _, o.reply.Id = range o.ids {
			r.Receive(r.link, o, &o.reply, r.clock)
		}
		if o.ids = o.ids[:0]; o.finished != 1 || c.Err != nil {
			t.Fatalf("%d calls have finished: %v", o.finished, c.Err)
		}
		c.Trim()
	}
	return func() {
		r.lastSeq++
		txn = Txn{Seq: r.lastSeq}
		for table := range keyspace.Table(2) {
			_ = c.SetLock(shards, table, keyspace.Exclusive, false, keys[rand.N(900):][:1+rand.N(30)])
			do()
		}
		c.SetRelease()
		do()
	}
}

func BenchmarkShortTransaction(b *testing.B) {
	run := shortTransactions(b)
	for b.ReportAllocs(); b.Loop(); {
		run()
	}
}

func TestAShortTransactionAllocatesOnlyThePackedKeysOfItsTwoCalls(t *testing.T) {
	if n := testing.AllocsPerRun(1000, shortTransactions(t)); n > 2 {
		t.Errorf("%v allocations", n)
	}
}
