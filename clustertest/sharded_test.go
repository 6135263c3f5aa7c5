package clustertest

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"runtime"
	"slices"
	"sync"
	"testing"

	"rowlock"
)

func newShardedTable() rowlock.Table { return rowlock.Sharded(uint64(newTable())) }

// heldOf returns those of keys that someone holds.
func heldOf(t testing.TB, c *rowlock.Client, table rowlock.Table, keys []int64) (held []int64) {
	t.Helper()
	for _, k := range keys {
		txn := c.Begin()
		if _, err := txn.TryLock(soon(t), table, rowlock.Exclusive, rowlock.Int(k)); errors.Is(err, rowlock.ErrConflict) {
			held = append(held, k)
		} else {
			wantErr(t, err, nil)
		}
		release(t, txn)
	}
	return held
}

func TestAShardedTableIsItsOwn(t *testing.T) {
	t.Parallel()
	c, table := dial(t, shared), newTable()
	sharded, a := rowlock.Sharded(uint64(table)), c.Begin()
	lock(t, a, sharded, rowlock.Exclusive, 1, 3)
	wantHeld(t, c, sharded, 1, 3)
	wantFree(t, c, sharded, 2)
	wantFree(t, c, table, 1, 3)
}

func TestTheExactLimitHoldsForTheSumOverShards(t *testing.T) {
	t.Parallel()
	c, table := dial(t, shared), newShardedTable()
	a := c.Begin()
	tryLock(t, a, table, rowlock.Exclusive, rowlock.ErrLimit, 1, 2, 3, 4)
	wantFree(t, c, table, 1, 2, 3, 4)
	wantRetained(t, lock(t, a, table, rowlock.Shared, 1, 2, 2, 1), 2)
	tryLock(t, a, table, rowlock.Exclusive, rowlock.ErrLimit, 1, 2, 3, 4)
	wantFree(t, c, table, 3, 4)
	reader := c.Begin()
	tryLock(t, reader, table, rowlock.Shared, nil, 1, 2) // the refused call upgraded nothing
	release(t, reader)

	sp := a.Savepoint()
	wantRetained(t, lock(t, a, table, rowlock.Exclusive, 1, 2, 3), 3)
	wantRetained(t, lock(t, a, table, rowlock.Exclusive, 3, 2, 1), 3)
	tryLock(t, a, table, rowlock.Exclusive, rowlock.ErrLimit, 4)
	_, _, err := a.LockAvailable(soon(t), table, rowlock.Exclusive, 1, ints(4, 5)...)
	wantErr(t, err, rowlock.ErrLimit)
	rollBack(t, a, sp)
	wantRetained(t, lock(t, a, table, rowlock.Exclusive, 4), 3)
}

// Whichever shard comes first, and whether or not its keys are new.
func TestRepeatedKeysCountOnceAndARefusedCallUpgradesNothing(t *testing.T) {
	t.Parallel()
	c, table := dial(t, shared), newShardedTable()
	for k := int64(0); k < 100; k += 4 {
		a, reader := c.Begin(), c.Begin()
		lock(t, a, table, rowlock.Shared, k, k+1)
		lock(t, a, table, rowlock.Shared, k, k+1, k+2)
		tryLock(t, a, table, rowlock.Exclusive, rowlock.ErrLimit, sequence(k, 4)...)
		tryLock(t, reader, table, rowlock.Shared, nil, k, k+1, k+2)
		release(t, a, reader)
	}
}

func TestConcurrentCallsShareTheLimitAndRefusedOnesChangeNothing(t *testing.T) {
	t.Parallel()
	const limit, candidates = 12, 24
	c, table := dial(t, shared), newShardedTable()
	setTable(t, table, "--exact-limit", "12")
	awaitLimit(t, c, table, limit)
	for round := range 100 {
		txn, asked, errs := c.Begin(), make([][]int64, 6), make([]error, 6)
		var calls sync.WaitGroup
		for i := range asked {
			for range 4 {
				asked[i] = append(asked[i], rand.Int64N(candidates))
			}
			calls.Go(func() { _, errs[i] = txn.Lock(soon(t), table, rowlock.Exclusive, ints(asked[i]...)...) })
		}
		calls.Wait()
		var granted []int64
		for i, err := range errs {
			if err == nil {
				granted = append(granted, asked[i]...)
			} else {
				wantErr(t, err, rowlock.ErrLimit)
			}
		}
		slices.Sort(granted)
		granted = slices.Compact(granted)
		if held := heldOf(t, c, table, sequence(0, candidates)); len(held) > limit || !slices.Equal(held, granted) {
			t.Fatalf("round %d: holds %v after being granted %v", round, held, granted)
		}
		for i, err := range errs {
			if with := slices.Sorted(slices.Values(slices.Concat(granted, asked[i]))); err != nil && len(slices.Compact(with)) <= limit {
				t.Fatalf("round %d: %v was refused, and fits with %v", round, asked[i], granted)
			}
		}
		release(t, txn)
	}
}

func TestConcurrentCallsThatFitTogetherAreAllGranted(t *testing.T) {
	t.Parallel()
	c, table := dial(t, shared), newShardedTable()
	setTable(t, table, "--exact-limit", "1200")
	awaitLimit(t, c, table, 1200)
	for range 10 {
		txn := c.Begin()
		var calls []<-chan error
		for i := range int64(4) {
			calls = append(calls, start(t, txn, table, rowlock.Exclusive, sequence(300*i, 300)...))
		}
		for _, call := range calls {
			wantOutcome(t, call, nil)
		}
		wantRetained(t, lock(t, txn, table, rowlock.Exclusive, sequence(0, 1200)...), 1200)
		release(t, txn)
	}
}

func TestAWaitingCallKeepsItsRoom(t *testing.T) {
	t.Parallel()
	c, table := dial(t, shared), newShardedTable()
	a, b := c.Begin(), c.Begin()
	lock(t, b, table, rowlock.Exclusive, 1, 2)
	waiting := start(t, a, table, rowlock.Exclusive, 1, 2)
	wantWaiting(t, waiting)
	tryLock(t, a, table, rowlock.Exclusive, rowlock.ErrLimit, 3, 4)
	lock(t, a, table, rowlock.Exclusive, 3)
	release(t, b)
	wantOutcome(t, waiting, nil)
	wantFree(t, c, table, 4)
}

func TestAKeyThatSeveralCallsNameCountsOnce(t *testing.T) {
	t.Parallel()
	c, table := dial(t, shared), newShardedTable()
	a, b := c.Begin(), c.Begin()
	lock(t, a, table, rowlock.Shared, 1)
	lock(t, b, table, rowlock.Shared, 1, 2)
	// One key is an upgrade, and the other is new twice.
	first, second := start(t, a, table, rowlock.Exclusive, 1, 2), start(t, a, table, rowlock.Exclusive, 1, 2)
	wantWaiting(t, first, second)
	got, _, err := a.LockAvailable(soon(t), table, rowlock.Shared, 3, ints(1, 2, 3)...)
	if err != nil || len(got) != 3 {
		t.Fatalf("got %v: %v", got, err)
	}
	lock(t, a, table, rowlock.Shared, 2, 3)
	tryLock(t, a, table, rowlock.Shared, rowlock.ErrLimit, 2, 4)
	release(t, b)
	wantOutcome(t, first, nil)
	wantOutcome(t, second, nil)
	wantFree(t, c, table, 4)
}

// With keys enough for several requests to each shard, and beside a call that is refused.
// It runs by itself, since under the race detector it takes half a million page faults.
func TestBigOverlappingCallsThatFitAreAllGranted(t *testing.T) {
	const limit = 1500
	c, table := dial(t, shared), newShardedTable()
	setTable(t, table, "--exact-limit", "1500")
	awaitLimit(t, c, table, limit)
	keys := make([]rowlock.Key, 2*limit)
	for i := range keys {
		keys[i] = rowlock.Bytes(fmt.Appendf(nil, "%01000d", i))
	}
	for range 3 {
		txn := c.Begin()
		var calls sync.WaitGroup
		ask := func(keys []rowlock.Key, want error) {
			calls.Go(func() {
				if _, err := txn.Lock(t.Context(), table, rowlock.Exclusive, keys...); !errors.Is(err, want) {
					t.Errorf("%d keys: got %v, want %v", len(keys), err, want)
				}
			})
		}
		ask(keys[:limit], nil)
		ask(keys[limit/2:limit], nil)
		ask(keys[:limit], nil)
		ask(keys, rowlock.ErrLimit)
		calls.Wait()
		release(t, txn)
	}
}

func TestEachKeyOfAShardedTableHasARisingFence(t *testing.T) {
	t.Parallel()
	c, table, last := dial(t, shared), newShardedTable(), map[rowlock.Key]int64{}
	for range 300 {
		txn, keys := c.Begin(), []int64{rand.Int64N(8), rand.Int64N(8), rand.Int64N(8)}
		grant := lock(t, txn, table, rowlock.Exclusive, keys...)
		slices.Sort(keys)
		for _, k := range ints(slices.Compact(keys)...) {
			if grant.FenceOf(k) <= last[k] {
				t.Fatalf("key %s has fence %d after %d", k, grant.FenceOf(k), last[k])
			}
			last[k] = grant.FenceOf(k)
		}
		release(t, txn)
	}
}

func TestSingleCallsOnAShardedTableNeverDeadlock(t *testing.T) {
	t.Parallel()
	table := newShardedTable()
	var callers sync.WaitGroup
	for range 8 {
		c := dial(t, shared)
		callers.Go(func() {
			for range 100 {
				txn := c.Begin()
				_, err := txn.Lock(soon(t), table, rowlock.Exclusive, ints(rand.Int64N(5), rand.Int64N(5), rand.Int64N(5))...)
				if err = errors.Join(err, txn.Release(soon(t))); err != nil {
					t.Error(err)
					return
				}
			}
		})
	}
	callers.Wait()
}

// The owner may have granted keys that the client still keeps room for. They must count once.
func TestLockAvailableBesideAnotherCallGetsAllThatFits(t *testing.T) {
	t.Parallel()
	c, table := dial(t, shared), newShardedTable()
	for k := int64(0); k < 3000; k += 3 {
		txn, locked := c.Begin(), make(chan error)
		go func() {
			_, err := txn.Lock(soon(t), table, rowlock.Exclusive, ints(k, k+1)...)
			locked <- err
		}()
		runtime.Gosched()
		got, _, err := txn.LockAvailable(soon(t), table, rowlock.Exclusive, 1, rowlock.Int(k+2))
		err = errors.Join(err, <-locked)
		if err != nil || len(got) != 1 {
			t.Fatalf("got %v: %v", got, err)
		}
		release(t, txn)
	}
}

func TestOnlyTheFirstTableLockIsFreeOfTheExactLimit(t *testing.T) {
	t.Parallel()
	c, table := dial(t, shared), newShardedTable()
	txn := c.Begin()
	lockTable := func(mode rowlock.Mode, want error) {
		t.Helper()
		_, err := txn.LockTable(soon(t), table, mode)
		wantErr(t, err, want)
	}
	lock(t, txn, table, rowlock.Exclusive, 1)
	one := txn.Savepoint()
	lock(t, txn, table, rowlock.Exclusive, 2, 3)
	lockTable(rowlock.KeyShare, nil)
	lockTable(rowlock.KeyShare, nil)
	lockTable(rowlock.Shared, rowlock.ErrLimit)
	other := c.Begin()
	tryLock(t, other, table, rowlock.NoKeyUpdate, nil, 7, 8, 9) // the refused call left nothing
	release(t, other)

	rollBack(t, txn, one)
	lockTable(rowlock.KeyShare, nil)
	lockTable(rowlock.Shared, nil)
	tryLock(t, txn, table, rowlock.Exclusive, rowlock.ErrLimit, 2)
	wantRetained(t, lock(t, txn, table, rowlock.Shared, 2, 3, 4, 5, 6), 1) // it holds these already

	rollBack(t, txn, one)
	wantRetained(t, lock(t, txn, table, rowlock.Exclusive, 2, 3), 3)
}
