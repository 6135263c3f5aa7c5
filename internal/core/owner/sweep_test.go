package owner

import (
	"testing"

	"rowlock/internal/core/keyspace"
	"rowlock/internal/core/locktable"
	"rowlock/internal/net/wire"
)

// Beside a crowd a sweep has room for one edge of each call. Sweeps gather twice if any call has very many blockers.
func TestSweepsThatGatherTwiceComeToEveryEdgeOfACall(t *testing.T) {
	const readers, waiter = 4, 5
	o := servingWith(t, 1<<20, locktable.Limits{Budget: 3})
	l, _ := connect(o, 1, at(0))
	take := func(txn uint64, key int64, mode keyspace.Mode) {
		r := lockKey(key, 1)
		r.Txn, r.Id, r.Mode = txn, uint64(key), uint32(mode)
		o.Receive(l, r, at(0))
	}
	for reader := range uint64(readers) {
		take(1+reader, 2, keyspace.Shared)
	}
	take(waiter, 1, keyspace.Exclusive)
	take(waiter, 2, keyspace.Exclusive)
	rec := l.client.records[recordKey(waiter, 0)]
	rec.weight.known = true
	rec.listForSweeps()
	rec.shard.waiting += maxGathered / 2

	sweep := func(r *wire.SweepRequest) *wire.SweepReply {
		j := &SweepJob{Request: r}
		for o.Sweep(j, at(0)) {
		}
		return &j.Reply
	}
	seen := map[uint64]bool{}
	for range readers {
		for _, w := range sweep(&wire.SweepRequest{Gather: true}).Waiters {
			if seen[w.HolderSeqs[0]] = true; len(w.HolderSeqs) != 1 {
				t.Fatalf("the scene has gone wrong: there is room for %d edges", len(w.HolderSeqs))
			}
		}
		sweep(&wire.SweepRequest{Gather: true, Wide: []*wire.Hop{{}}})
	}
	if len(seen) != readers {
		t.Errorf("%d sweeps have shown %d of %d edges", readers, len(seen), readers)
	}
}
