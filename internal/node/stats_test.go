package node

import (
	"context"
	"math/rand/v2"
	"net"
	"slices"
	"testing"
	"time"

	"rowlock"
	"rowlock/internal/clock"
	"rowlock/internal/cluster/record"
	"rowlock/internal/core/held"
	"rowlock/internal/core/keyspace"
	"rowlock/internal/node/callers"
	"rowlock/internal/node/callers/callerstest"
	"rowlock/internal/node/renewal"
	"rowlock/internal/node/server"
	"rowlock/lab/local/localtest"
)

func TestANodeReportsAShardAsLargeWhileASettlementLasts(t *testing.T) {
	must := func(err error) {
		t.Helper()
		if err != nil {
			t.Fatal(err)
		}
	}
	const memory, table = 1 << 30, 1
	srv := server.New(server.Config{Cluster: "ours/1", Shards: 2, LockMemory: memory})
	t.Cleanup(srv.Close)
	port, err := net.Listen("tcp", "127.0.0.1:0")
	must(err)
	callerstest.ServeLinks(t, port, memory, srv.Serve)
	srv.SetLease(clock.Now().Add(time.Hour))
	srv.SetLimits(func(keyspace.Table) held.Limits { return held.Limits{Budget: 1 << 20} })
	must(srv.Open(0, 1, false))
	must(srv.Open(table, 1, false))

	client, err := rowlock.Dial(t.Context(), []string{port.Addr().String()}, rowlock.WithLease(time.Minute))
	must(err)
	defer client.Close()
	settlement, noise := client.Begin(), rand.NewChaCha8([32]byte{})
	for key := make([]byte, keyspace.MaxKeyLen); srv.Stats().Memory < 24<<20; {
		keys := make([]rowlock.Key, 50)
		for i := range keys {
			noise.Read(key)
			keys[i] = rowlock.Bytes(key)
		}
		_, err := settlement.Lock(t.Context(), table, rowlock.Exclusive, keys...)
		must(err)
	}

	n := &node{lease: renewal.New(), callers: callers.New(callers.Config{})}
	defer n.callers.Close(0)
	ctx, stop := context.WithCancel(t.Context())
	n.tasks.Go(func() { n.measureLoads(ctx, srv) })
	defer n.tasks.Wait()
	defer stop()
	reports := func(large ...uint32) func() bool {
		return func() (does bool) {
			n.lease.ChangeBurden(func(b *record.Burden) { does = slices.Equal(b.Large, large) })
			return does
		}
	}
	localtest.Eventually(t, "the settlement's shard alone is reported", reports(table))
	must(settlement.Release(t.Context()))
	localtest.Eventually(t, "no shard is reported", reports())
}
