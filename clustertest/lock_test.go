package clustertest

import (
	"context"
	"errors"
	"math"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"rowlock"
	"rowlock/lab/local"
)

const s, x = rowlock.Shared, rowlock.Exclusive

func TestReadersShareAndAWriterWaits(t *testing.T) {
	t.Parallel()
	c, table := dial(t, shared), newTable()
	a, b, writer, late := c.Begin(), c.Begin(), c.Begin(), c.Begin()
	lock(t, a, table, s, 1)
	read := lock(t, b, table, s, 1, 1)
	writing := start(t, writer, table, x, 2, 1)
	wantWaiting(t, writing)
	reading := start(t, late, table, s, 1)
	wantWaiting(t, writing, reading)
	release(t, a, b)
	wantOutcome(t, writing, nil)
	wantWaiting(t, reading)
	if written := lock(t, writer, table, x, 1); written.Fence <= read.Fence || written.Entries != 2 {
		t.Fatalf("the writer got %+v after the reader's %+v", written, read)
	}
	release(t, writer)
	wantOutcome(t, reading, nil)
}

func TestAWithdrawnCallLeavesNothing(t *testing.T) {
	t.Parallel()
	c, table := dial(t, shared), newTable()
	a, b := c.Begin(), c.Begin()
	lock(t, a, table, x, 1, 5, 7)
	lock(t, b, table, x, 3)
	ctx, cancel := context.WithTimeout(t.Context(), settle)
	defer cancel()
	_, err := a.Lock(ctx, table, x, rowlock.Int(9))
	wantErr(t, err, context.DeadlineExceeded)
	wantErr(t, a.Validate(soon(t)), nil)
	release(t, b)
	wantHeld(t, c, table, 1, 5, 7)
	wantFree(t, c, table, 2, 3, 8, 9)
}

func TestAReplacementWaitsForTheGapsAndBlocksNothingOutside(t *testing.T) {
	t.Parallel()
	c, table := dial(t, shared), newTable()
	a, gap, straddler, passer := c.Begin(), c.Begin(), c.Begin(), c.Begin()
	lock(t, a, table, x, 10, 15)
	lock(t, gap, table, x, 12)
	widening := start(t, a, table, x, 17, 18)
	wantWaiting(t, widening)
	lock(t, a, table, x, 20)
	straddling := start(t, straddler, table, x, 12, 99)
	wantWaiting(t, widening, straddling)
	wantFree(t, c, table, 9, 21, 99)
	// The holder in the gap is idle, so the replacement reserves no more than that one's key.
	wantOutcome(t, start(t, passer, table, x, 11), nil)
	release(t, passer)
	release(t, gap)
	wantOutcome(t, widening, nil)
	wantHeld(t, c, table, 10, 12, 19, 20)
	wantFree(t, c, table, 9, 21, 99)
	release(t, a)
	wantOutcome(t, straddling, nil)
}

// A long wait leaves its other keys free in any case. Once three more long holders have followed, only rule 10 does.
func TestAnAwaitedRangeBlocksNothingOutsideWhenItIsReservedWhole(t *testing.T) {
	t.Parallel()
	c, table := dial(t, shared), newTable()
	a, gap, straddler := c.Begin(), c.Begin(), c.Begin()
	lock(t, gap, table, x, 12)
	awaiting := startRange(t, a, table, x, 10, 20)
	wantWaiting(t, awaiting)
	straddling := start(t, straddler, table, x, 12, 13, 99)
	wantWaiting(t, straddling)
	for _, key := range []int64{13, 12, 13} {
		next := c.Begin()
		lock(t, next, table, x, key)
		release(t, gap)
		gap = next
		wantWaiting(t, awaiting, straddling)
	}
	wantFree(t, c, table, 9, 21, 99)
	release(t, gap)
	wantOutcome(t, awaiting, nil)
	release(t, a)
	wantOutcome(t, straddling, nil)
}

func TestSharedKeysStopAtTheLimit(t *testing.T) {
	t.Parallel()
	c, table := dial(t, shared), newTable()
	txn := c.Begin()
	lock(t, txn, table, s, 1, 3, 5)
	_, err := txn.Lock(soon(t), table, s, ints(7, 9, 11)...)
	wantErr(t, err, rowlock.ErrLimit)
	if !strings.Contains(err.Error(), "shared range") {
		t.Fatalf("%q does not say what to do", err)
	}
	wantFree(t, c, table, 2, 7, 9, 11)
}

func TestTheWidestRangeHoldsEveryKind(t *testing.T) {
	t.Parallel()
	c, table := dial(t, shared), newTable()
	txn := c.Begin()
	_, err := txn.LockRange(soon(t), table, x, rowlock.Bytes(nil), rowlock.Bytes([]byte(strings.Repeat("\xff", 1024))))
	wantErr(t, err, nil)
	wantHeld(t, c, table, math.MinInt64, 0, math.MaxInt64)
}

func TestBadCallsCostNoLock(t *testing.T) {
	t.Parallel()
	c, table := dial(t, shared), newTable()
	txn := c.Begin()
	lock(t, txn, table, x, 1)
	_, inverted := txn.LockRange(soon(t), table, x, rowlock.Int(2), rowlock.Int(1))
	_, oversized := txn.Lock(soon(t), table, x, rowlock.Bytes(make([]byte, 4097)))
	_, modeless := txn.Lock(soon(t), table, 0, rowlock.Int(2))
	wantHeld(t, c, table, 1)
	release(t, txn, txn)
	_, finished := txn.Lock(soon(t), table, x, rowlock.Int(1))
	for _, err := range []error{inverted, oversized, modeless, finished, txn.Err(), txn.Validate(soon(t))} {
		wantErr(t, err, rowlock.ErrInvalid)
	}
	wantFree(t, c, table, 1)
}

func TestDialSaysWhySeedsFailAndSkipsDeadOnes(t *testing.T) {
	t.Parallel()
	ports, claim, err := local.Reserve() // a port that is merely closed could go to another test's listener
	wantErr(t, err, nil)
	defer claim.Close()
	dead := ports.Addr
	_, err = rowlock.Dial(context.Background(), []string{dead})
	wantErr(t, err, rowlock.ErrUnavailable)
	if !strings.Contains(err.Error(), dead) {
		t.Fatalf("%q does not name the seed", err)
	}
	c, err := rowlock.Dial(soon(t), []string{dead, strings.Replace(shared.Seeds()[0], "127.0.0.1", "localhost", 1)})
	wantErr(t, err, nil)
	defer c.Close()
	txn := c.Begin()
	for range c.Shards() {
		lock(t, txn, newTable(), x, 1)
	}
	release(t, txn)
}

func TestReleaseEndsWaitingCallsAndCloseReleases(t *testing.T) {
	t.Parallel()
	c, closing, table := dial(t, shared), dial(t, shared), newTable()
	holder, waiter := closing.Begin(), c.Begin()
	lock(t, holder, table, x, 1)
	waiting := start(t, waiter, table, x, 1)
	wantWaiting(t, waiting)
	release(t, waiter)
	wantOutcome(t, waiting, rowlock.ErrInvalid)
	closing.Close()
	<-holder.Done()
	wantErr(t, holder.Release(soon(t)), rowlock.ErrAborted)
	wantFree(t, c, table, 1)
	wantErr(t, closing.Run(soon(t), func(ctx context.Context, txn *rowlock.Txn) error {
		_, err := txn.Lock(ctx, table, x, rowlock.Int(1))
		return err
	}), rowlock.ErrAborted)
}

// Grants race with withdrawals here, and whoever is told nil must be alone.
func TestImpatientCallersStillExcludeEachOther(t *testing.T) {
	t.Parallel()
	c, table := dial(t, shared), newTable()
	var inside, granted atomic.Int64
	var callers sync.WaitGroup
	for caller := range 16 {
		callers.Go(func() {
			for i := range 200 {
				txn := c.Begin()
				ctx, cancel := context.WithTimeout(t.Context(), time.Duration(1+(caller+i)%20)*100*time.Microsecond)
				_, err := txn.Lock(ctx, table, x, rowlock.Int(1))
				cancel()
				if err == nil {
					granted.Add(1)
					if inside.Add(1) != 1 {
						t.Error("two holders of one key")
					}
					time.Sleep(50 * time.Microsecond)
					inside.Add(-1)
				} else if !errors.Is(err, context.DeadlineExceeded) {
					t.Error(err)
				}
				if err := txn.Release(t.Context()); err != nil {
					t.Error(err)
				}
			}
		})
	}
	callers.Wait()
	if granted.Load() == 0 {
		t.Fatal("nothing was granted")
	}
	wantFree(t, c, table, 1)
}

func TestATransactionsTablesInOneShardAreLimited(t *testing.T) {
	t.Parallel()
	const limit = 4096
	c := dial(t, shared, rowlock.WithLease(patience))
	nth := func(n int) rowlock.Table { return rowlock.Table(1<<40 + n*c.Shards()) }
	txn := c.Begin()
	for n := range limit {
		lock(t, txn, nth(n), rowlock.Exclusive, 1)
	}
	if _, err := txn.Lock(soon(t), nth(limit), rowlock.Exclusive, rowlock.Int(1)); !errors.Is(err, rowlock.ErrLimit) || !strings.Contains(err.Error(), "4096 tables") {
		t.Fatalf("one table too many: %v", err)
	}

	// It lives on, in the tables that it has and in other shards, and the refused call has left nothing.
	lock(t, txn, nth(0), rowlock.Exclusive, 2)
	lock(t, txn, nth(limit)+1, rowlock.Exclusive, 1)
	other := c.Begin()
	lock(t, other, nth(limit), rowlock.Exclusive, 1)
	// The answer to a rollback lists every table in which something is left.
	sp := txn.Savepoint()
	lock(t, txn, nth(0), rowlock.Exclusive, 3)
	if err := txn.RollbackTo(soon(t), sp); err != nil {
		t.Fatal(err)
	}
	release(t, txn, other)
}
