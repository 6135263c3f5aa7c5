package clustertest

import (
	"context"
	"errors"
	"math/rand/v2"
	"sync"
	"testing"
	"time"

	"rowlock"
	"rowlock/internal/net/wire"
)

func exclusive(table rowlock.Table, keys ...int64) rowlock.Request {
	return rowlock.Request{Table: table, Mode: rowlock.Exclusive, Keys: ints(keys...)}
}

func startAll(ctx context.Context, txn *rowlock.Txn, requests ...rowlock.Request) <-chan error {
	done := make(chan error, 1)
	go func() {
		_, err := txn.LockAll(ctx, requests...)
		done <- err
	}()
	return done
}

func TestLockAllHasAGrantForEachRequest(t *testing.T) {
	t.Parallel()
	c, whole, sharded := dial(t, shared), newTable(), newShardedTable()
	a := c.Begin()
	grants, err := a.LockAll(soon(t), exclusive(sharded, 1, 2), exclusive(newTable()), exclusive(whole, 1, 3, 5, 9))
	wantErr(t, err, nil)
	if len(grants) != 3 || grants[0].FenceOf(rowlock.Int(2)) == 0 || grants[1].Fence != 0 || len(grants[2].Ranges) != 1 {
		t.Fatalf("got %+v", grants)
	}
	wantRetained(t, grants[0], 2)
	wantHeld(t, c, sharded, 1, 2)
	wantHeld(t, c, whole, 1, 4)
	release(t, a)
}

func TestACallThatFailsLeavesNothingInAnyShard(t *testing.T) {
	t.Parallel()
	c, p, q, sharded := dial(t, shared), newTable(), newTable(), newShardedTable()
	a, b := c.Begin(), c.Begin()
	first, second, third := inShardOrder(c, sharded)
	lock(t, a, p, rowlock.Shared, 1)
	lock(t, b, sharded, rowlock.Exclusive, second)

	tryLock(t, a, sharded, rowlock.Exclusive, rowlock.ErrConflict, first, second, third)
	wantFree(t, c, sharded, first, third)
	_, err := a.LockAll(soon(t), exclusive(p, 1, 2), rowlock.Request{Table: q, Mode: rowlock.Shared, Keys: ints(1, 2, 3, 4)})
	wantErr(t, err, rowlock.ErrLimit)
	wantFree(t, c, p, 2)
	brief, cancel := context.WithTimeout(soon(t), 30*time.Millisecond)
	defer cancel()
	wantOutcome(t, startAll(brief, a, exclusive(p, 1, 2), exclusive(sharded, first, second)), context.DeadlineExceeded)
	eventually(t, "its parts are free", func() bool { return len(heldOf(t, c, p, []int64{2}))+len(heldOf(t, c, sharded, []int64{first})) == 0 })

	wantHeld(t, c, p, 1)
	tryLock(t, b, p, rowlock.Shared, nil, 1) // nor has it upgraded anything
	release(t, a, b)
}

// A holds nothing that its caller knows of, so B must not be a victim, though it is the weaker.
func TestAPartIsGivenBackToEndACycle(t *testing.T) {
	t.Parallel()
	c, p, q := dial(t, shared), newTable(), newTable()
	for k := range int64(20) {
		a, b := c.Begin(rowlock.WithPriority(1)), c.Begin()
		lock(t, b, q, rowlock.Exclusive, k)
		waiting := startAll(soon(t), a, exclusive(p, k), exclusive(q, k))
		time.Sleep(5 * time.Millisecond)
		lock(t, b, p, rowlock.Exclusive, k)
		release(t, b)
		wantOutcome(t, waiting, nil)
		release(t, a)
	}
}

func TestACallThatWaitsForARangeHoldsUpNobodyInItsOtherTables(t *testing.T) {
	t.Parallel()
	c, p, q, r := dial(t, shared), newTable(), newTable(), newTable()
	a, settlement := c.Begin(), c.Begin()
	lock(t, settlement, q, rowlock.Exclusive, 1, 2, 3, 9)
	waiting := startAll(soon(t), a, exclusive(p, 1), exclusive(q, 5), exclusive(r, 1))
	wantWaiting(t, waiting)
	eventually(t, "its other keys are free", func() bool { return len(heldOf(t, c, p, []int64{1}))+len(heldOf(t, c, r, []int64{1})) == 0 })
	release(t, settlement)
	wantOutcome(t, waiting, nil)
	wantHeld(t, c, p, 1)
	release(t, a)
}

// The requests come in any order, and may name a table twice.
// A part counts as held if a stall keeps it from coming back (rule 2.4), and nothing else may make a victim.
func TestTransactionsOfOneLockAllAreNeverVictims(t *testing.T) {
	t.Parallel()
	tables := []rowlock.Table{newTable(), newTable(), newShardedTable()}
	stalledSince := watchForStalls(t, wire.Patience/2) // the recall and its answer each have a way to go
	var callers sync.WaitGroup
	for range 8 {
		c := dial(t, shared)
		callers.Go(func() {
			for range 100 {
				txn, began := c.Begin(), time.Now()
				draw := func() rowlock.Request { return exclusive(tables[rand.IntN(3)], rand.Int64N(3)) }
				_, err := txn.LockAll(soon(t), draw(), draw(), draw())
				if err = errors.Join(err, txn.Release(soon(t))); errors.Is(err, rowlock.ErrDeadlock) && stalledSince(began) {
					t.Log("after a stall:", err)
				} else if err != nil {
					t.Error(err)
					return
				}
			}
		})
	}
	callers.Wait()
}

// watchForStalls keeps making round trips to all the shared nodes. stalledSince reports whether one that ended after then took so long.
func watchForStalls(t *testing.T, long time.Duration) (stalledSince func(time.Time) bool) {
	c, table, lastStall := dial(t, shared), newShardedTable(), make(chan time.Time)
	keys := ints(0, 1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 11, 12, 13, 14, 15)
	var watching sync.WaitGroup
	t.Cleanup(watching.Wait)
	watching.Go(func() {
		var stalled time.Time
		for began := time.Now(); t.Context().Err() == nil; {
			txn := c.Begin()
			_, _ = txn.Lock(t.Context(), table, rowlock.Shared, keys...) // only its time matters
			_ = txn.Release(t.Context())
			now := time.Now()
			if now.Sub(began) >= long {
				stalled = now
			}
			began = now
			select {
			case lastStall <- stalled:
			case <-time.After(long / 10):
			}
		}
	})
	return func(since time.Time) bool {
		<-lastStall // a stall during the rest between two round trips shows only after the next
		return (<-lastStall).After(since)
	}
}

func TestLockTable(t *testing.T) {
	t.Parallel()
	c := dial(t, shared)
	for _, table := range []rowlock.Table{newTable(), newShardedTable()} {
		a, b, reader := c.Begin(), c.Begin(), c.Begin()
		lock(t, a, table, rowlock.Exclusive, 1)
		sp := a.Savepoint()
		lock(t, b, table, rowlock.Exclusive, 2)
		locked := make(chan error, 1)
		go func() {
			_, err := a.LockTable(soon(t), table, rowlock.Shared)
			locked <- err
		}()
		wantWaiting(t, locked)
		release(t, b)
		wantOutcome(t, locked, nil)
		wantHeld(t, c, table, -1<<63, 2, 3, 4, 1<<63-1)
		tryLock(t, reader, table, rowlock.Shared, nil, 2, 3)
		_, err := reader.TryLock(soon(t), table, rowlock.Exclusive, rowlock.Bytes(nil))
		wantErr(t, err, rowlock.ErrConflict)
		release(t, reader)

		rollBack(t, a, sp)
		wantHeld(t, c, table, 1)
		wantFree(t, c, table, 2, 3, 4)
		release(t, a)
	}
}
