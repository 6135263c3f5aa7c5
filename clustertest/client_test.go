package clustertest

import (
	"runtime"
	"testing"
	"time"
	"weak"

	"rowlock"
	"rowlock/internal/node/api"
)

// "WithTLS makes the client connect with TLS." To crypto/tls a nil config is the default one. The shared cluster has no TLS at all.
func TestWithTLSNeverConnectsInTheClear(t *testing.T) {
	t.Parallel()
	c, err := rowlock.Dial(soon(t), shared.Seeds(), rowlock.WithTLS(nil))
	if err == nil {
		c.Close()
		t.Error("a client dialled WithTLS(nil) has joined a cluster that showed no certificate")
	}
}

// The client keeps such a transaction for Close's sake, and must let go of it when it ends.
func TestATransactionThatWasOnlyWatchedIsForgottenOnceItIsReleased(t *testing.T) {
	t.Parallel()
	txn := dial(t, shared).Begin()
	done, forgotten := txn.Done(), weak.Make(txn)
	if err := txn.Release(soon(t)); err != nil {
		t.Fatal(err)
	}
	<-done
	for ctx := soon(t); forgotten.Value() != nil; time.Sleep(10 * time.Millisecond) {
		if runtime.GC(); ctx.Err() != nil {
			t.Fatal("it is still in memory")
		}
	}
}

// "Close aborts and releases the transactions that are still open", and Done "is closed when the transaction is aborted".
func TestCloseEndsATransactionThatHasNotLockedYet(t *testing.T) {
	t.Parallel()
	c := dial(t, shared)
	txn := c.Begin()
	done := txn.Done()
	c.Close()
	select {
	case <-done:
	case <-time.After(3 * time.Second):
		t.Errorf("Done is still open 3 s after Close. Only now that Err is asked does it end: %v", txn.Err())
	}
}

func TestEveryKindOfGrantCarriesTheClustersID(t *testing.T) {
	t.Parallel()
	status, err := api.Client{}.Status(soon(t), shared.Seeds()[0])
	wantErr(t, err, nil)
	txn, sharded := dial(t, shared, rowlock.WithCluster(status.Cluster)).Begin(), rowlock.Sharded(uint64(newTable()))
	defer release(t, txn)
	grants, err := txn.LockAll(soon(t), rowlock.Request{Table: newTable(), Mode: x, Keys: ints(1)}, rowlock.Request{Table: sharded, Mode: x, Keys: ints(1, 2)})
	wantErr(t, err, nil)
	_, available, err := txn.LockAvailable(soon(t), rowlock.Sharded(uint64(newTable())), x, 2, ints(1, 2, 3)...)
	wantErr(t, err, nil)
	whole, err := txn.LockTable(soon(t), sharded, x)
	wantErr(t, err, nil)
	for i, grant := range append(grants, available, whole, lock(t, txn, sharded, x, 3), lock(t, txn, newTable(), x, 1)) {
		if grant.Cluster != status.Cluster {
			t.Errorf("grant %d is of the cluster %q, and not of %q", i, grant.Cluster, status.Cluster)
		}
	}
	for _, other := range []string{status.Cluster[:len(status.Cluster)-1], status.Cluster + "A"} {
		_, err := rowlock.Dial(soon(t), shared.Seeds(), rowlock.WithCluster(other))
		wantErr(t, err, rowlock.ErrUnavailable)
	}
}
