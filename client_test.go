package rowlock_test

import (
	"context"
	"math/rand/v2"
	"runtime"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"rowlock"
	"rowlock/lab/local"
	"rowlock/lab/local/localtest"
	"rowlock/lab/suite"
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

// concurrentStatements makes a few statements of one or two concurrent calls, some on sharded tables, under short timeouts.
func concurrentStatements(ctx context.Context, txn *rowlock.Txn) {
	for range 1 + rand.N(3) {
		var calls sync.WaitGroup
		for range 1 + rand.N(2) {
			table, keys := rowlock.Table(rand.N(8)), []rowlock.Key{rowlock.Int(-rand.Int64N(300))}
			if rand.N(4) == 0 {
				table = rowlock.Sharded(rand.Uint64N(8))
			}
			for range 1 + rand.N(10) {
				keys = append(keys, rowlock.Int(rand.Int64()))
			}
			calls.Go(func() {
				ctx, cancel := context.WithTimeout(ctx, 50*time.Microsecond<<rand.N(10))
				defer cancel()
				_, _ = txn.Lock(ctx, table, rowlock.Exclusive, keys...)
			})
		}
		calls.Wait()
	}
}

// The program keeps its first 100 transactions, as it would a settlement or an earlier attempt. All later ones must be collected.
func TestAnOldTransactionKeepsNoLaterOnesInMemory(t *testing.T) {
	suite.Long(t)
	const keep = 100
	client := dial(t, localtest.Start(t, local.Config{Nodes: 1}))
	var kept []*rowlock.Txn
	var alive atomic.Int64
	var counts []int64
	for begun, round := 0, 1; round <= 4; round++ {
		for begun < 25_000*round {
			var burst sync.WaitGroup
			for range 1 << rand.N(9) {
				txn := client.Begin()
				begun++
				if begun <= keep {
					kept = append(kept, txn)
				} else {
					alive.Add(1)
					runtime.AddCleanup(txn, func(n *atomic.Int64) { n.Add(-1) }, &alive)
				}
				burst.Go(func() {
					concurrentStatements(t.Context(), txn)
					_ = txn.Release(t.Context())
				})
			}
			burst.Wait()
		}
		for range 4 { // two empty the pools, and the cleanups run after the next
			runtime.GC()
			time.Sleep(100 * time.Millisecond)
		}
		var m runtime.MemStats
		runtime.ReadMemStats(&m)
		counts = append(counts, alive.Load())
		t.Logf("after %6d transactions, all released, %4d are still in memory, and the heap has %5d KiB", begun, alive.Load(), m.HeapAlloc>>10)
	}
	if grown := counts[3] - counts[0]; grown > 600 {
		t.Errorf("%d more released transactions are in memory after 100,000 than after 25,000", grown)
	}
	runtime.KeepAlive(kept)
}
