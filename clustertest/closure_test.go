package clustertest

import (
	"context"
	"errors"
	"strings"
	"testing"
	"time"

	"rowlock"
	"rowlock/internal/node/api"
	"rowlock/lab/local"
	"rowlock/lab/local/localtest"
)

func closeCluster(t testing.TB, c *rowlock.Client) string {
	t.Helper()
	closure, err := c.CloseCluster(t.Context())
	if err != nil || closure == "" {
		t.Fatalf("the closure is %q: %v", closure, err)
	}
	return closure
}

func wantClosed(t testing.TB, err error) {
	t.Helper()
	if !errors.Is(err, rowlock.ErrUnavailable) || !strings.Contains(err.Error(), "the cluster is closed") {
		t.Fatalf("got %v, want the refusal of a closed cluster", err)
	}
}

func TestClosedClusterGrantsOnlyToARecovery(t *testing.T) {
	t.Parallel()
	cluster := localtest.Start(t, local.Config{Nodes: 3, Shards: 6})
	c := dial(t, cluster)
	holder, waiter := c.Begin(), c.Begin()
	lock(t, holder, 1, rowlock.Exclusive, 1)
	waiting := start(t, waiter, 1, rowlock.Exclusive, 1)
	wantWaiting(t, waiting)

	closure := closeCluster(t, c)
	wantClosed(t, wantOutcome(t, waiting, rowlock.ErrUnavailable))
	wantErr(t, holder.Validate(soon(t)), nil)
	for name, call := range map[string]func(*rowlock.Txn) error{
		"Lock":    func(txn *rowlock.Txn) error { return errOf(txn.Lock(soon(t), 2, rowlock.Shared, ints(1)...)) },
		"TryLock": func(txn *rowlock.Txn) error { return errOf(txn.TryLock(soon(t), 3, rowlock.Exclusive, ints(1)...)) },
		"LockTable": func(txn *rowlock.Txn) error {
			return errOf(txn.LockTable(soon(t), rowlock.Sharded(4), rowlock.Exclusive))
		},
		"LockAvailable": func(txn *rowlock.Txn) error {
			_, _, err := txn.LockAvailable(soon(t), 5, rowlock.Exclusive, 1, ints(1, 2)...)
			return err
		},
	} {
		t.Run(name, func(t *testing.T) {
			ordinary, recovery := c.Begin(), c.Begin(rowlock.WithRecovery())
			wantClosed(t, call(ordinary))
			wantErr(t, call(recovery), nil)
			release(t, ordinary, recovery)
		})
	}
	status, err := api.Client{}.Status(soon(t), cluster.Seeds()[0])
	if err != nil || status.Ready || !status.Closed || !strings.Contains(status.Problem, "rowlock reopen") {
		t.Errorf("the status says %q: %v", status.Problem, err)
	}

	ran := make(chan error, 1)
	go func() {
		ran <- c.Run(t.Context(), func(ctx context.Context, txn *rowlock.Txn) error {
			return errOf(txn.Lock(ctx, 2, rowlock.Exclusive, rowlock.Int(1)))
		})
	}()
	wantWaiting(t, ran)
	wantErr(t, c.ReopenCluster(soon(t), closure), nil)
	wantOutcome(t, ran, nil)
	wantHeld(t, c, 1, 1)
	release(t, holder, waiter)
	wantFree(t, c, 1, 1)
}

// A settlement that is relocked may go on with its work, and must not get the rows of one that has yet to be.
func TestRelockedTransactionGetsNoNewLocksUntilReopened(t *testing.T) {
	t.Parallel()
	c := dial(t, localtest.Start(t, local.Config{Shards: 2}))
	closure := closeCluster(t, c)
	var txn *rowlock.Txn
	for range 2 { // the first locks and prepares, and the second attaches
		var err error
		txn, err = c.Relock(soon(t), "settlement", func(ctx context.Context, txn *rowlock.Txn) error {
			return errors.Join(errOf(txn.Lock(ctx, 1, rowlock.Shared, ints(1)...)), errOf(txn.LockRange(ctx, 1, rowlock.Exclusive, rowlock.Int(10), rowlock.Int(20))))
		})
		wantErr(t, err, nil)
		wantErr(t, errOf(txn.Lock(soon(t), 1, rowlock.Shared, ints(1, 15)...)), nil)
		wantClosed(t, errOf(txn.Lock(soon(t), 1, rowlock.Shared, ints(1, 2)...)))
		wantClosed(t, errOf(txn.TryLock(soon(t), 1, rowlock.Exclusive, ints(1)...)))
		wantClosed(t, errOf(txn.LockTable(soon(t), rowlock.Sharded(2), rowlock.Exclusive)))
		_, _, err = txn.LockAvailable(soon(t), 1, rowlock.Exclusive, 1, ints(3, 4)...)
		wantClosed(t, err)
	}
	wantErr(t, c.ReopenCluster(soon(t), closure), nil)
	wantFree(t, c, 1, 2)
	lock(t, txn, 1, rowlock.Exclusive, 2)
	release(t, txn)
}

func TestOnlyTheLatestClosureReopens(t *testing.T) {
	t.Parallel()
	c := dial(t, localtest.Start(t, local.Config{Shards: 2}))
	first := closeCluster(t, c)
	if again := closeCluster(t, c); again != first {
		t.Errorf("a repeat has renamed the closure %s to %s", first, again)
	}
	wantErr(t, c.ReopenCluster(soon(t), ""), rowlock.ErrInvalid)
	wantErr(t, c.ReopenCluster(soon(t), first), nil)
	wantErr(t, c.ReopenCluster(soon(t), first), nil)
	second := closeCluster(t, c)
	wantErr(t, c.ReopenCluster(soon(t), first), rowlock.ErrAborted)
	wantClosed(t, errOf(c.Begin().Lock(soon(t), 1, rowlock.Shared, rowlock.Int(1))))
	wantErr(t, c.ReopenCluster(soon(t), " "+strings.ToUpper(second)+"\r\n"), nil)
	wantFree(t, c, 1, 1)
}

func TestClosureOutlivesAPowerCutUnderAnotherName(t *testing.T) {
	t.Parallel()
	cluster := localtest.Start(t, local.Config{Shards: 2})
	c := dial(t, cluster)
	before := closeCluster(t, c)
	cutPower(t, cluster, nil)
	after := closeCluster(t, c)
	wantErr(t, c.ReopenCluster(soon(t), before), rowlock.ErrAborted)
	wantErr(t, c.ReopenCluster(soon(t), after), nil)
}

func TestClosingNeedsAnAdmin(t *testing.T) {
	t.Parallel()
	cluster := localtest.Start(t, local.Config{Shards: 2, TLS: true})
	admin, client := dial(t, cluster, rowlock.WithCerts(cluster.Certs("admin"))), dial(t, cluster, rowlock.WithCerts(cluster.Certs("client")))
	_, err := client.CloseCluster(soon(t))
	wantErr(t, err, rowlock.ErrInvalid)
	closure := closeCluster(t, admin)
	wantErr(t, client.ReopenCluster(soon(t), closure), rowlock.ErrInvalid)
	lock(t, client.Begin(rowlock.WithRecovery()), 1, rowlock.Exclusive, 1)
	wantErr(t, admin.ReopenCluster(soon(t), closure), nil)
}

func TestRecoverLeavesAHealthyClusterOpen(t *testing.T) {
	t.Parallel()
	cluster := localtest.Start(t, local.Config{Nodes: 3, Shards: 3})
	c := dial(t, cluster)
	txn := prepare(t, c, "undecided", 1, 2)
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	wantErr(t, c.Recover(ctx, func(context.Context) error { return errors.New("the cluster was closed") }), nil)
	wantErr(t, txn.Validate(soon(t)), nil)
	wantFree(t, c, 1, 2)
}
