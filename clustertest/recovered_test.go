package clustertest

import (
	"context"
	"net"
	"sync/atomic"
	"testing"
	"time"

	"rowlock"
	"rowlock/internal/clock"
	"rowlock/internal/node/callers/callerstest"
	"rowlock/internal/node/server"
)

// serveAs starts the only node of a cluster with one shard, in this process.
func serveAs(t *testing.T, epoch uint64, id string, former ...string) (_ *server.Server, addr string) {
	srv := server.New(server.Config{Cluster: id, Former: former, Shards: 1, LockMemory: 64 << 20})
	t.Cleanup(srv.Close)
	l, err := net.Listen("tcp", "127.0.0.1:0")
	wantErr(t, err, nil)
	callerstest.ServeLinks(t, l, 64<<20, srv.Serve)
	srv.SetLease(clock.Now().Add(time.Hour))
	wantErr(t, srv.Open(0, epoch, false), nil)
	return srv, l.Addr().String()
}

func TestOnlyAClientThatHasNotPinnedTheIDFollowsToANewOne(t *testing.T) {
	t.Parallel()
	old, seed := serveAs(t, 1, "ledger/OLD")
	_, recovered := serveAs(t, 2, "ledger/NEW", "ledger/OLD")
	var reached atomic.Pointer[string]
	reached.Store(&seed)
	dialFor := func(cluster string) *rowlock.Client {
		c, err := rowlock.Dial(soon(t), []string{seed}, rowlock.WithCluster(cluster), rowlock.WithDialer(func(ctx context.Context, _ string) (net.Conn, error) {
			return new(net.Dialer).DialContext(ctx, "tcp", *reached.Load())
		}))
		wantErr(t, err, nil)
		t.Cleanup(func() { c.Close() })
		return c
	}
	named, pinned := dialFor("ledger"), dialFor("ledger/OLD")
	reached.Store(&recovered)
	old.Close()

	refused := start(t, pinned.Begin(), 1, x, 1)
	if grant := lock(t, named.Begin(), 1, x, 2); grant.Cluster != "ledger/NEW" {
		t.Errorf("the grant is of the cluster %q", grant.Cluster)
	}
	wantWaiting(t, refused)
}
