package clustertest

import (
	"testing"

	"rowlock"
	"rowlock/internal/core/keyspace"
)

func TestIncrementConflictsWithReadersAndWritersOnly(t *testing.T) {
	t.Parallel()
	c := dial(t, shared)
	for _, other := range keyspace.Modes {
		want := rowlock.ErrConflict
		if other == rowlock.Increment || other == rowlock.KeyShare {
			want = nil
		}
		for _, table := range []rowlock.Table{newTable(), rowlock.Sharded(uint64(newTable()))} {
			a, b := c.Begin(), c.Begin()
			lock(t, a, table, rowlock.Increment, 1)
			lock(t, a, table, other, 2)
			tryLock(t, b, table, other, want, 1)
			tryLock(t, b, table, rowlock.Increment, want, 2)
			release(t, a, b)
		}
	}
}

func TestNeitherOfSharedAndIncrementAbsorbsTheOther(t *testing.T) {
	t.Parallel()
	c := dial(t, shared)
	for first, second := range map[rowlock.Mode]rowlock.Mode{rowlock.Shared: rowlock.Increment, rowlock.Increment: rowlock.Shared} {
		table, a, b := newTable(), c.Begin(), c.Begin()
		lock(t, a, table, first, 1)
		sp := a.Savepoint()
		wantRetained(t, lock(t, a, table, second, 1), 1)
		tryLock(t, b, table, first, rowlock.ErrConflict, 1)
		tryLock(t, b, table, second, rowlock.ErrConflict, 1)
		rollBack(t, a, sp)
		tryLock(t, b, table, second, rowlock.ErrConflict, 1)
		tryLock(t, b, table, first, nil, 1)
		release(t, a)

		a = c.Begin()
		wantOutcome(t, startRange(t, b, table, second, 0, 9), nil)
		wantRetained(t, lock(t, b, table, rowlock.KeyShare, 2), 3)
		tryLock(t, a, table, second, rowlock.ErrConflict, 1)
		tryLock(t, a, table, second, nil, 2)
		release(t, a, b)
	}
}

func TestIncrementsAreNeverCoarsened(t *testing.T) {
	t.Parallel()
	c, table := dial(t, shared), newTable()
	txn := c.Begin()
	lock(t, txn, table, rowlock.Increment, 1, 3, 5)
	tryLock(t, txn, table, rowlock.Increment, rowlock.ErrLimit, 7)
	wantFree(t, c, table, 2, 7)
	release(t, txn)
}
