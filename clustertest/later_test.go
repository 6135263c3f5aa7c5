package clustertest

import (
	"context"
	"net"
	"sync/atomic"
	"testing"
	"time"

	"rowlock"
)

// warm makes the link to a table's owner busy enough for a release to wait for a ride.
func warm(t *testing.T, c *rowlock.Client, table rowlock.Table) {
	for range 30 {
		wantFree(t, c, table, -1)
	}
}

func TestReleaseLaterEndsTheTransactionAndFreesItsKeys(t *testing.T) {
	t.Parallel()
	for name, then := range map[string]func(*testing.T, *rowlock.Client, *rowlock.Txn){
		"nothing follows": func(*testing.T, *rowlock.Client, *rowlock.Txn) {},
		"Close follows":   func(_ *testing.T, c *rowlock.Client, _ *rowlock.Txn) { c.Close() },
		"it is repeated":  func(_ *testing.T, _ *rowlock.Client, txn *rowlock.Txn) { txn.ReleaseLater() },
		"Release follows": func(t *testing.T, _ *rowlock.Client, txn *rowlock.Txn) { release(t, txn) },
	} {
		t.Run(name, func(t *testing.T) {
			c, table := dial(t, shared, rowlock.WithLease(time.Hour)), newTable()
			warm(t, c, table)
			txn := c.Begin()
			lock(t, txn, table, x, 1)
			done := txn.Done()
			txn.ReleaseLater()
			wantErr(t, txn.Err(), rowlock.ErrInvalid)
			<-done
			then(t, c, txn)
			rival := dial(t, shared)
			eventually(t, "the key is free", func() bool { // a try, since a wait would end a silent client's locks anyway
				try := rival.Begin()
				defer release(t, try)
				_, err := try.TryLock(soon(t), table, x, ints(1)...)
				return err == nil
			})
		})
	}
}

type countingConn struct {
	net.Conn
	writes *atomic.Int64
}

func (c countingConn) Write(b []byte) (int, error) {
	c.writes.Add(1)
	return c.Conn.Write(b)
}

func TestReleaseLaterSharesTheNextRequestsPacket(t *testing.T) {
	t.Parallel()
	const txns = 500
	var writes atomic.Int64
	table, c := newTable(), dial(t, shared, rowlock.WithDialer(func(ctx context.Context, addr string) (net.Conn, error) {
		conn, err := new(net.Dialer).DialContext(ctx, "tcp", addr)
		return countingConn{conn, &writes}, err
	}))
	for range txns {
		txn := c.Begin()
		if grant := lock(t, txn, table, x, 1); grant.Waited > 0 {
			t.Fatal("a call has overtaken the release before it")
		}
		txn.ReleaseLater()
		time.Sleep(100 * time.Microsecond) // or even a release that is sent at once could share a write
	}
	if n := writes.Load(); n >= 2*txns*9/10 {
		t.Errorf("%d transactions took %d writes", txns, n)
	}
}
