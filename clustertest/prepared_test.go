package clustertest

import (
	"context"
	"errors"
	"net"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"rowlock"
	"rowlock/internal/net/wire"
	"rowlock/internal/node/api"
	"rowlock/lab/local"
	"rowlock/lab/local/localtest"
	"rowlock/lab/suite"
)

func prepare(t testing.TB, c *rowlock.Client, name string, tables ...rowlock.Table) *rowlock.Txn {
	t.Helper()
	txn := c.Begin()
	for _, table := range tables {
		lock(t, txn, table, rowlock.Exclusive, 1)
	}
	if err := txn.Prepare(soon(t), name); err != nil {
		t.Fatal(err)
	}
	return txn
}

func TestAPreparedTransactionOutlivesItsClientAndItsOwner(t *testing.T) {
	t.Parallel()
	cluster := localtest.Start(t, local.Config{Nodes: 3})
	first, second := dial(t, cluster), dial(t, cluster)
	id := prepare(t, first, "xid", 1, 2, rowlock.Sharded(3)).ID()
	first.Close()
	if err := cluster.Kill(nodesOf(t, cluster, 1)[0]); err != nil {
		t.Fatal(err)
	}
	wantHeld(t, second, 1, 1)
	txn, err := second.Attach(soon(t), "xid")
	if err != nil || txn.ID() != id {
		t.Fatalf("Attach got %v, and %v", txn, err)
	}
	if entries := lock(t, txn, rowlock.Sharded(3), rowlock.Exclusive, 2).Entries; entries != 2 {
		t.Errorf("it retains %d keys of the sharded table", entries)
	}
	release(t, txn)
	wantFree(t, second, 1, 1)
	wantFree(t, second, 2, 1)
	if _, err := second.Attach(soon(t), "xid"); !errors.Is(err, rowlock.ErrNotFound) {
		t.Errorf("after the release Attach got %v", err)
	}
}

func TestRunDoesNotRepeatWorkThatAnotherClientHasAttachedAndFinished(t *testing.T) {
	t.Parallel()
	c, recovery, name, calls := dial(t, shared), dial(t, shared), newTable().String(), 0
	err := c.Run(soon(t), func(ctx context.Context, txn *rowlock.Txn) error {
		if calls++; calls > 1 {
			return nil
		}
		if err := txn.Prepare(ctx, name); err != nil {
			t.Fatal(err)
		}
		taken, err := recovery.Attach(ctx, name)
		if err != nil {
			t.Fatal(err)
		}
		release(t, taken)
		return txn.Validate(ctx)
	})
	if calls != 1 || !errors.Is(err, rowlock.ErrAborted) {
		t.Errorf("Run made %d calls, and returned %v", calls, err)
	}
}

// The client cannot tell how far its Prepare had come, and so whether the recovery has got the whole transaction.
func TestRunDoesNotRepeatWorkWhosePrepareAnAttachHasOvertaken(t *testing.T) {
	t.Parallel()
	var attach atomic.Pointer[func()]
	c := dial(t, shared, rowlock.WithLease(time.Minute), rowlock.WithDialer(func(ctx context.Context, addr string) (net.Conn, error) {
		conn, err := new(net.Dialer).DialContext(ctx, "tcp", addr)
		return heldConn{conn, &attach}, err
	}))
	recovery, name, calls := dial(t, shared), newTable().String(), 0
	err := c.Run(soon(t), func(ctx context.Context, txn *rowlock.Txn) error {
		if calls++; calls > 1 {
			return nil
		}
		home := rowlock.Table(wire.Home(name, c.Shards()))
		for _, table := range []rowlock.Table{home, home + 1} {
			if _, err := txn.Lock(ctx, table, rowlock.Exclusive, rowlock.Bytes([]byte(name))); err != nil {
				t.Fatal(err)
			}
		}
		attach.Store(new(sync.OnceFunc(func() {
			for err := rowlock.ErrNotFound; errors.Is(err, rowlock.ErrNotFound); {
				_, err = recovery.Attach(ctx, name)
			}
		})))
		return txn.Prepare(ctx, name)
	})
	if calls != 1 || !errors.Is(err, rowlock.ErrAborted) {
		t.Errorf("Run made %d calls, and returned %v", calls, err)
	}
}

// A heldConn passes on nothing that it has read until a function, if there is one, has returned.
type heldConn struct {
	net.Conn
	until *atomic.Pointer[func()]
}

func (c heldConn) Read(b []byte) (int, error) {
	n, err := c.Conn.Read(b)
	if f := c.until.Load(); f != nil {
		(*f)()
	}
	return n, err
}

func TestAnAttachOfAClosedClientReportsNoLoss(t *testing.T) {
	t.Parallel()
	c := dial(t, shared)
	c.Close()
	if _, err := c.Attach(soon(t), "xid"); errors.Is(err, rowlock.ErrAborted) || !errors.Is(err, rowlock.ErrUnavailable) {
		t.Errorf("it got %v", err)
	}
}

func TestABadPrepareOrAttachChangesNothing(t *testing.T) {
	t.Parallel()
	c, table := dial(t, shared), newTable()
	name := table.String()
	holder, txn := prepare(t, c, name, table), c.Begin()
	for _, bad := range []string{"", strings.Repeat("x", 257), "\xff", name} {
		if err := txn.Prepare(soon(t), bad); !errors.Is(err, rowlock.ErrInvalid) {
			t.Errorf("Prepare as %q got %v", bad, err)
		}
	}
	if _, err := c.Attach(soon(t), ""); !errors.Is(err, rowlock.ErrInvalid) {
		t.Errorf("Attach without a name got %v", err)
	}
	if again, other := holder.Prepare(soon(t), name), holder.Prepare(soon(t), "other"); again != nil || !errors.Is(other, rowlock.ErrInvalid) {
		t.Errorf("a repeat got %v, and a second name %v", again, other)
	}
	lock(t, txn, table, rowlock.Exclusive, 2)
	release(t, holder, txn)
}

// It runs by itself, since under the race detector some of its client's steps take a third of a lease.
func TestATransactionInMostOf4096ShardsIsPreparedAndAttached(t *testing.T) {
	suite.Long(t)
	cluster := localtest.Start(t, local.Config{Nodes: 1, Shards: 4096})
	c := dial(t, cluster)
	txn, keys := c.Begin(), make([]int64, 6000)
	for i := range keys {
		keys[i] = int64(i)
	}
	lock(t, txn, rowlock.Sharded(1), rowlock.Exclusive, keys...)
	if err := txn.Prepare(soon(t), "wide"); err != nil {
		t.Fatal(err)
	}
	cutPower(t, cluster, nil)
	awaitReady(t, cluster)
	txn, err := c.Attach(soon(t), "wide")
	if err != nil {
		t.Fatal(err)
	}
	release(t, txn)
	lock(t, c.Begin(), rowlock.Sharded(1), rowlock.Exclusive, keys...)
}

// nodesOf returns the owner of a table, and its standby.
func nodesOf(t testing.TB, cluster *local.Cluster, table rowlock.Table) []int {
	t.Helper()
	var nodes []int
	eventually(t, "the shard has a standby", func() bool {
		placed, _ := api.Client{}.Owner(soon(t), cluster.Seeds()[0], table.String())
		nodes = nil
		for _, name := range []string{placed.Node, placed.Standby} {
			nodes = append(nodes, slices.IndexFunc(cluster.Nodes(), func(n local.Node) bool { return n.Name == name }))
		}
		return !slices.Contains(nodes, -1)
	})
	return nodes
}
