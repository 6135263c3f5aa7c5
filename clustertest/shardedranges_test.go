package clustertest

import (
	"errors"
	"strconv"
	"sync"
	"testing"

	"rowlock"
	"rowlock/internal/core/keyspace"
	"rowlock/lab/local"
	"rowlock/lab/local/localtest"
)

func rangeOfInts(lo, hi int64) rowlock.Range {
	return rowlock.Range{Lo: rowlock.Int(lo), Hi: rowlock.Int(hi)}
}

func tryRange(t testing.TB, txn *rowlock.Txn, table rowlock.Table, mode rowlock.Mode, want error, lo, hi int64) rowlock.Grant {
	t.Helper()
	grant, err := txn.TryLockRange(soon(t), table, mode, rowlock.Int(lo), rowlock.Int(hi))
	wantErr(t, err, want)
	return grant
}

// withLimit returns a new sharded table.
func withLimit(t *testing.T, c *rowlock.Client, limit int) rowlock.Table {
	table := newShardedTable()
	setTable(t, table, "--exact-limit", strconv.Itoa(limit))
	awaitLimit(t, c, table, limit)
	return table
}

func TestARangeOfAShardedTableBlocksJustWhatConflictsInsideIt(t *testing.T) {
	t.Parallel()
	c, table := dial(t, shared), newShardedTable()
	for _, held := range keyspace.Modes {
		a := c.Begin()
		tryRange(t, a, table, held, nil, 10, 200)
		wantFree(t, c, table, 8, 9, 201, 202)
		for _, asked := range keyspace.Modes {
			var want error
			if held.Conflicts(asked) {
				want = rowlock.ErrConflict
			}
			for _, key := range []int64{10, 11, 77, 200} {
				b := c.Begin()
				tryLock(t, b, table, asked, want, key)
				release(t, b)
			}
			b, beside := c.Begin(), c.Begin()
			tryRange(t, b, table, asked, want, 200, 300)
			tryRange(t, beside, table, asked, nil, 0, 9)
			release(t, b, beside)
		}
		release(t, a)
	}
}

func TestARangeOfAShardedTableHasARisingFenceForEachKey(t *testing.T) {
	t.Parallel()
	c, table, last := dial(t, shared), newShardedTable(), map[int64]int64{}
	for round := range int64(12) {
		txn := c.Begin()
		if round%2 == 1 {
			txn, _ = share(t, c)
		}
		grant := tryRange(t, txn, table, rowlock.Exclusive, nil, 0, 99)
		release(t, txn)
		for key := range int64(100) {
			if fence := grant.FenceOf(rowlock.Int(key)); fence <= last[key] {
				t.Fatalf("round %d: key %d has fence %d after %d", round, key, fence, last[key])
			}
			last[key] = grant.FenceOf(rowlock.Int(key))
		}
		txn = c.Begin()
		fence := lock(t, txn, table, rowlock.Exclusive, round).FenceOf(rowlock.Int(round))
		if release(t, txn); fence <= last[round] {
			t.Fatalf("key %d has fence %d after its range had %d", round, fence, last[round])
		}
		last[round] = fence
	}
}

func TestARangeOfAShardedTableCountsAsTwoKeys(t *testing.T) {
	t.Parallel()
	const x = rowlock.Exclusive
	c := dial(t, shared)
	for name, scene := range map[string]func(*testing.T, *rowlock.Txn, rowlock.Table){
		"beside keys and other ranges": func(t *testing.T, a *rowlock.Txn, table rowlock.Table) {
			wantRetained(t, tryRange(t, a, table, x, nil, 10, 20), 2, rangeOfInts(10, 20))
			wantRetained(t, tryRange(t, a, table, rowlock.Shared, nil, 30, 40), 4, rangeOfInts(10, 20))
			wantRetained(t, lock(t, a, table, x, 1), 5, rangeOfInts(10, 20))
			tryRange(t, a, table, x, rowlock.ErrLimit, 50, 60)
			wantFree(t, c, table, 50, 55, 60)
			wantRetained(t, lock(t, a, table, x, 2), 6, rangeOfInts(10, 20))
			wantRetained(t, lock(t, a, table, x), 6, rangeOfInts(10, 20))
			tryLock(t, a, table, x, rowlock.ErrLimit, 3)
		},
		"what it holds costs nothing at the limit": func(t *testing.T, a *rowlock.Txn, table rowlock.Table) {
			tryRange(t, a, table, x, nil, 10, 99)
			lock(t, a, table, x, 1, 2, 3, 4)
			wantRetained(t, tryRange(t, a, table, x, nil, 10, 99), 6, rangeOfInts(10, 99))
			wantRetained(t, tryRange(t, a, table, rowlock.Shared, nil, 20, 30), 6, rangeOfInts(10, 99))
			wantRetained(t, lock(t, a, table, x, sequence(10, 90)...), 6, rangeOfInts(10, 99))
		},
		"the keys that it absorbs make room in every shard": func(t *testing.T, a *rowlock.Txn, table rowlock.Table) {
			lock(t, a, table, x, 11, 12, 13, 14)
			tryRange(t, a, table, x, nil, 10, 20)
			wantRetained(t, lock(t, a, table, x, 1, 2, 3, 4), 6, rangeOfInts(10, 20))
		},
		"and do so while an earlier call waits": func(t *testing.T, a *rowlock.Txn, table rowlock.Table) {
			b, other := c.Begin(), newTable()
			lock(t, b, other, x, 1)
			waiting := start(t, a, other, x, 1)
			wantWaiting(t, waiting)
			tryRange(t, a, table, x, nil, 10, 99)
			lock(t, a, table, x, 11, 12, 13, 14)
			lock(t, a, table, x, 1, 2, 3, 4)
			release(t, b)
			wantOutcome(t, waiting, nil)
		},
		"a rollback frees it and its room, and an unlock does not": func(t *testing.T, a *rowlock.Txn, table rowlock.Table) {
			lock(t, a, table, x, 11)
			sp := a.Savepoint()
			tryRange(t, a, table, x, nil, 10, 20)
			wantErr(t, a.Unlock(soon(t), sp, table, ints(12, 13)...), nil)
			wantHeld(t, c, table, 11, 12, 13)
			rollBack(t, a, sp)
			wantFree(t, c, table, 10, 12, 13, 20)
			wantRetained(t, lock(t, a, table, x, 1, 2, 3, 4, 5), 6)
			wantHeld(t, c, table, 11)
		},
		"one that waits keeps its room, and one that fails leaves nothing": func(t *testing.T, a *rowlock.Txn, table rowlock.Table) {
			b := c.Begin()
			lock(t, b, table, x, 50)
			tryRange(t, a, table, x, rowlock.ErrConflict, 10, 99)
			wantFree(t, c, table, sequence(10, 40)...)
			waiting := startRange(t, a, table, x, 10, 99)
			wantWaiting(t, waiting)
			tryLock(t, a, table, x, rowlock.ErrLimit, 1, 2, 3, 4, 5)
			if grant := lock(t, a, table, x, 1, 2, 3, 4); len(grant.Ranges) > 0 {
				t.Errorf("it is shown %v, which is still awaited", grant.Ranges)
			}
			release(t, b)
			wantOutcome(t, waiting, nil)
		},
		"a table lock still fits at the limit": func(t *testing.T, a *rowlock.Txn, table rowlock.Table) {
			tryRange(t, a, table, x, nil, 10, 20)
			lock(t, a, table, x, 1, 2, 3, 4)
			grant, err := a.LockTable(soon(t), table, rowlock.NoKeyUpdate)
			wantErr(t, err, nil)
			wantRetained(t, grant, 6, keyspace.AllKeys, rangeOfInts(10, 20))
		},
	} {
		t.Run(name, func(t *testing.T) {
			a := c.Begin()
			scene(t, a, withLimit(t, c, 6))
			release(t, a)
		})
	}
}

func TestACycleOfRangesInAShardedTableHasOneVictim(t *testing.T) {
	t.Parallel()
	c, table := dial(t, shared), withLimit(t, dial(t, shared), 6)
	txns, errs := []*rowlock.Txn{c.Begin(), c.Begin()}, make([]error, 2)
	tryRange(t, txns[0], table, rowlock.Exclusive, nil, 0, 99)
	tryRange(t, txns[1], table, rowlock.Exclusive, nil, 100, 199)
	var calls sync.WaitGroup
	for i, txn := range txns {
		calls.Go(func() {
			_, errs[i] = txn.LockRange(soon(t), table, rowlock.Exclusive, rowlock.Int(50), rowlock.Int(150))
			release(t, txn)
		})
	}
	calls.Wait()
	if (errs[0] == nil) == (errs[1] == nil) || !errors.Is(errors.Join(errs...), rowlock.ErrDeadlock) {
		t.Errorf("the calls got %v", errs)
	}
}

func TestSingleRangesOfAShardedTableNeverDeadlock(t *testing.T) {
	t.Parallel()
	table := newShardedTable()
	var callers sync.WaitGroup
	for lo := range int64(4) {
		c := dial(t, shared)
		callers.Go(func() {
			for range 20 {
				txn := c.Begin()
				_, err := txn.LockRange(soon(t), table, rowlock.Exclusive, rowlock.Int(lo), rowlock.Int(lo+2))
				if err = errors.Join(err, txn.Release(soon(t))); err != nil {
					t.Error(err)
					return
				}
			}
		})
	}
	callers.Wait()
}

// BenchmarkRange is one caller that takes a range and releases it.
func BenchmarkRange(b *testing.B) {
	c := dial(b, shared)
	for _, table := range []rowlock.Table{newTable(), newShardedTable()} {
		b.Run("sharded="+strconv.FormatBool(table.IsSharded()), func(b *testing.B) {
			for b.Loop() {
				txn := c.Begin()
				_, err := txn.LockRange(b.Context(), table, rowlock.Exclusive, rowlock.Int(1), rowlock.Int(100))
				wantErr(b, errors.Join(err, txn.Release(b.Context())), nil)
			}
		})
	}
}

func TestRangesOfAShardedTableLeaveMemoryForOtherTables(t *testing.T) {
	t.Parallel()
	c := dial(t, localtest.Start(t, local.Config{Nodes: 1, Adaptive: true, LockMemory: 16 << 20}))
	lockElsewhere := func() {
		txn := c.Begin()
		tryLock(t, txn, 1, rowlock.Exclusive, nil, sequence(0, 9000)...)
		release(t, txn)
	}
	lockElsewhere()
	scan := c.Begin()
	var err error
	for lo := int64(0); err == nil; lo += 10 {
		_, err = scan.LockRange(soon(t), rowlock.Sharded(1), rowlock.Shared, rowlock.Int(lo), rowlock.Int(lo+5))
	}
	wantErr(t, err, rowlock.ErrLimit)
	lockElsewhere()
}
