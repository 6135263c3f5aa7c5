package server

import (
	"errors"
	"net"
	"runtime"
	"slices"
	"testing"
	"time"

	"rowlock"
	"rowlock/internal/clock"
	"rowlock/internal/core/locktable"
	"rowlock/internal/core/owner"
	"rowlock/internal/net/wire"
	"rowlock/internal/node/callers/callerstest"
)

func TestSeveralWorkersAreOneNode(t *testing.T) {
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(2))
	const shards = 4
	r := newRigOf(t, Config{Shards: shards, MaxTxns: shards + 1})
	for shard := 1; shard < shards; shard++ {
		r.must(r.server.Open(shard, 1, false)) // each starts a worker, beside a link that is in use
	}
	if n := r.server.shards.InUse(); n != shards {
		t.Fatalf("%d workers are in use", n)
	}
	tableIn := func(shard int) (table rowlock.Table) {
		for table = 1; table.Shard(shards) != shard; table++ {
		}
		return table
	}
	txn := r.client.Begin()
	for shard := range shards {
		_, err := txn.Lock(t.Context(), tableIn(shard), rowlock.Exclusive, rowlock.Int(7))
		r.must(err)
	}
	extra := r.client.Begin()
	if _, err := extra.Lock(t.Context(), tableIn(1), rowlock.Exclusive, rowlock.Int(8)); !errors.Is(err, rowlock.ErrLimit) {
		t.Errorf("one transaction more than the node allows a client got %v", err)
	}
	r.must(extra.Release(t.Context()))

	stats := r.server.Stats()
	inOrder := slices.IsSortedFunc(stats.Shards, func(a, b ShardStats) int { return a.Shard - b.Shard })
	if stats.Txns != shards+1 || stats.Clients != 1 || len(stats.Shards) != shards || !inOrder {
		t.Errorf("the node's figures are %+v", stats)
	}
	held, v := 0, &owner.Survey{Holdings: true}
	r.must(r.server.Survey(t.Context(), v, func() { held += len(v.Held) }))
	if held != shards+1 {
		t.Errorf("a survey found %d holdings", held)
	}
	r.server.Sweep(t.Context(), &wire.SweepRequest{Gather: true})
	if sweeps := r.server.Stats().Sweeps; sweeps != 1 {
		t.Errorf("one sweep counts as %d", sweeps)
	}

	time.Sleep(2 * time.Second) // more than a lease
	r.must(txn.Validate(t.Context()))
	r.must(txn.Release(t.Context()))
}

// With the race detector, this shows that a shard's lock table is left alone while it is exported and imported.
func TestAWorkerServesWhileOneOfItsShardsMoves(t *testing.T) {
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(1))
	r := newRigOf(t, Config{Shards: 2})
	r.must(r.server.Open(1, 1, false))
	client, err := rowlock.Dial(t.Context(), []string{r.addr}, rowlock.WithLease(wire.MaxLease))
	r.must(err)
	defer client.Close()
	var holders []*rowlock.Txn
	for key := range int64(1000) {
		holders = append(holders, client.Begin())
		_, err := holders[key].Lock(t.Context(), 1, rowlock.Exclusive, rowlock.Int(key))
		r.must(err)
	}
	moved := make(chan error, 1)
	go func() {
		snapshot, err := r.server.Freeze(1, true)
		r.server.StopVouching(1)
		moved <- errors.Join(err, r.server.Stage(snapshot), r.server.Open(1, 2, true))
	}()
	for len(moved) == 0 {
		r.server.SetLimits(func(rowlock.Table) locktable.Limits { return locktable.Limits{Budget: 100} })
		r.server.Stats()
		r.must(r.txn.Validate(t.Context()))
	}
	r.must(<-moved)
	for _, txn := range holders {
		r.must(txn.Release(t.Context()))
	}
}

// A LOOKUP names no shard, so it goes to the worker of shard 0, which need not be the first.
func TestUnreachableReportsCountWhicheverWorkerHearsThem(t *testing.T) {
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(2))
	const memory = 64 << 20
	r := &rig{T: t, server: New(Config{Shards: 3, LockMemory: memory})}
	t.Cleanup(r.server.Close)
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	r.must(err)
	callerstest.ServeLinks(t, listener, memory, r.server.Serve)
	r.addr = listener.Addr().String()
	r.server.SetLease(clock.Now().Add(time.Hour))
	r.server.SetRoutes([]Route{{Shard: 2, Epoch: 1, Addr: "elsewhere"}})
	r.must(r.server.Open(1, 1, false))
	r.must(r.server.Open(0, 1, false))

	l := r.hello(1)
	l.send(&wire.Request{Op: wire.Op_LOOKUP, Shards: []uint32{2}})
	l.await(wire.Kind_ROUTES)
	if counts := r.server.UnreachableReports(); counts["elsewhere"] != 1 {
		t.Errorf("after one report, the counts are %v", counts)
	}
}
