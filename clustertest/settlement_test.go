package clustertest

import (
	"context"
	"errors"
	"fmt"
	"runtime"
	"sync"
	"sync/atomic"
	"testing"

	"rowlock"
	"rowlock/internal/node/api"
	"rowlock/lab/local"
	"rowlock/lab/local/localtest"
)

const settlementBudget = 10_000

func liveHeap() int64 {
	var stats runtime.MemStats
	runtime.GC()
	runtime.ReadMemStats(&stats)
	return int64(stats.HeapAlloc)
}

func TestASettlementRetainsOnlyTheBudget(t *testing.T) {
	cluster := localtest.Start(t, local.Config{Budget: settlementBudget, LockMemory: 16 << 20})
	c := dial(t, cluster)
	rss := func(s api.Stats) int64 { return s.RSS }
	// Calls of 10 go through many more coarsenings a call, and each is a round trip: `rowlock bench` does all 8M.
	for _, size := range []struct{ rows, perCall int64 }{{8e6, 1000}, {2e5, 10}, {8e6, 8e6}} {
		t.Run(fmt.Sprintf("%d rows in calls of %d", size.rows, size.perCall), func(t *testing.T) {
			table, txn := newTable(), c.Begin()
			ownerBefore, clientBefore := total(t, cluster, rss), liveHeap()
			settleRows(t, txn, table, size.rows, size.perCall)
			if grown := total(t, cluster, rss) - ownerBefore; grown > 32<<20 {
				t.Errorf("the owner grew by %d MiB", grown>>20)
			}
			if grown := liveHeap() - clientBefore; grown > 4<<20 {
				t.Errorf("the client keeps %d MiB", grown>>20)
			}
			last := 3 * (size.rows - 1)
			wantHeld(t, c, table, 0, 1, last/2, last/2+1, last)
			wantFree(t, c, table, -1, last+1)
			release(t, txn)
			wantFree(t, c, table, 0, 1, last/2, last)
		})
	}
}

// settleRows locks every third key from 0.
func settleRows(t *testing.T, txn *rowlock.Txn, table rowlock.Table, rows, perCall int64) {
	keys := make([]rowlock.Key, perCall)
	for row := int64(0); row < rows; row += perCall {
		for i := range keys {
			keys[i] = rowlock.Int(3 * (row + int64(i)))
		}
		grant, err := txn.Lock(t.Context(), table, x, keys...)
		if err != nil || grant.Entries > settlementBudget+2 {
			t.Fatalf("at row %d: %d entries, %v", row, grant.Entries, err)
		}
	}
}

func TestManyMediumTransactionsLeaveRoomForShortOnes(t *testing.T) {
	const lockMemory = 16 << 20
	cluster := localtest.Start(t, local.Config{LockMemory: lockMemory})
	c, table := dial(t, cluster), newTable()
	var refused atomic.Int64
	var hogs sync.WaitGroup
	for worker := range int64(8) {
		hogs.Go(func() {
			keys := make([]rowlock.Key, 5000)
			for n := range int64(400) {
				for i := range keys {
					keys[i] = rowlock.Int((worker*400+n)*1e4 + int64(i))
				}
				switch _, err := c.Begin().Lock(t.Context(), table, x, keys...); {
				case errors.Is(err, rowlock.ErrLimit):
					refused.Add(1)
				case err != nil:
					t.Error(err)
				}
			}
		})
	}
	hogs.Wait()
	if peak := total(t, cluster, func(s api.Stats) int64 { return s.PeakMemory }); peak > lockMemory || refused.Load() == 0 {
		t.Fatalf("a peak of %d bytes, with %d transactions refused", peak, refused.Load())
	}
	if used := total(t, cluster, func(s api.Stats) int64 { return s.Memory }); used > lockMemory/100*88 {
		t.Fatalf("%d bytes are in use: transactions that were refused everything take the room of short ones", used)
	}
	newcomer := dial(t, cluster)
	for n := range int64(1000) {
		wantErr(t, newcomer.Run(soon(t), func(ctx context.Context, txn *rowlock.Txn) error {
			keys := make([]rowlock.Key, 30)
			for i := range keys {
				keys[i] = rowlock.Int(-1 - 30*n - int64(i))
			}
			_, err := txn.Lock(ctx, table, x, keys...)
			return err
		}), nil)
	}
}
