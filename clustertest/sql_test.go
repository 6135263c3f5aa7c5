package clustertest

import (
	"context"
	"errors"
	"maps"
	"os/exec"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"rowlock"
	"rowlock/internal/cluster/record"
	"rowlock/internal/node/api"
	"rowlock/lab/local/localtest"
)

// These tests have a budget of 3 unless they set another.

func span(lo, hi int64) rowlock.Range { return rowlock.Range{Lo: rowlock.Int(lo), Hi: rowlock.Int(hi)} }

func wantRetained(t testing.TB, grant rowlock.Grant, entries int, ranges ...rowlock.Range) {
	t.Helper()
	if grant.Entries != entries || !slices.Equal(grant.Ranges, ranges) {
		t.Fatalf("retains %d entries with ranges %v, want %d with %v", grant.Entries, grant.Ranges, entries, ranges)
	}
}

func tryLock(t testing.TB, txn *rowlock.Txn, table rowlock.Table, mode rowlock.Mode, want error, keys ...int64) rowlock.Grant {
	t.Helper()
	grant, err := txn.TryLock(soon(t), table, mode, ints(keys...)...)
	wantErr(t, err, want)
	return grant
}

func wantAvailable(t testing.TB, txn *rowlock.Txn, table rowlock.Table, mode rowlock.Mode, limit int, candidates []int64, want ...int64) rowlock.Grant {
	t.Helper()
	got, grant, err := txn.LockAvailable(soon(t), table, mode, limit, ints(candidates...)...)
	if err != nil || !slices.Equal(got, ints(want...)) {
		t.Fatalf("of %v it took %v (%v), want %v", candidates, got, err, want)
	}
	return grant
}

func rollBack(t testing.TB, txn *rowlock.Txn, sp rowlock.Savepoint) {
	t.Helper()
	wantErr(t, txn.RollbackTo(soon(t), sp), nil)
}

// setTable runs `rowlock table`, as an operator would.
func setTable(t testing.TB, table rowlock.Table, flags ...string) {
	t.Helper()
	args := append([]string{"table", table.String(), "--addr", shared.Seeds()[0]}, flags...)
	if out, err := exec.Command(localtest.Binary(t), args...).CombinedOutput(); err != nil {
		t.Fatalf("rowlock %v: %v\n%s", args, err, out)
	}
}

// awaitLimit returns once every owner of table lets a transaction share limit keys and no more.
func awaitLimit(t testing.TB, c *rowlock.Client, table rowlock.Table, limit int) {
	t.Helper()
	// A sharded table has an owner for each shard, and each learns of a change by itself.
	byShard := map[int][]rowlock.Key{}
	for k, left := int64(-1e9), c.Shards(); left > 0; k++ {
		shard := table.ShardOf(rowlock.Int(k), c.Shards())
		byShard[shard] = append(byShard[shard], rowlock.Int(k))
		if len(byShard[shard]) == limit+1 {
			left--
			if !table.IsSharded() {
				break
			}
		}
	}
	fits := func(keys []rowlock.Key) bool {
		txn := c.Begin()
		defer release(t, txn)
		_, err := txn.TryLock(soon(t), table, rowlock.Shared, keys...)
		return err == nil
	}
	// Last come keys from any shard, since the limit is on their sum.
	for _, keys := range append(slices.Collect(maps.Values(byShard)), ints(sequence(-1e9, limit+1)...)) {
		eventually(t, "the new limit", func() bool { return fits(keys[:limit]) && !fits(keys[:limit+1]) })
	}
}

func sequence(from int64, n int) []int64 {
	keys := make([]int64, n)
	for i := range keys {
		keys[i] = from + int64(i)
	}
	return keys
}

func TestTryLockTakesAllOrNothing(t *testing.T) {
	t.Parallel()
	c, table := dial(t, shared), newTable()
	a, b := c.Begin(), c.Begin()
	lock(t, a, table, rowlock.Shared, 2)
	tryLock(t, b, table, rowlock.Exclusive, rowlock.ErrConflict, 1, 2, 3)
	wantFree(t, c, table, 1, 3)
	tryLock(t, b, table, rowlock.Shared, nil, 1, 2)
	tryLock(t, b, table, rowlock.Exclusive, rowlock.ErrConflict, 2)
	release(t, a)
	wantRetained(t, tryLock(t, b, table, rowlock.Exclusive, nil, 2), 2)
}

func TestTryLockWillNotWaitForTheGapsNorPassTheBudget(t *testing.T) {
	t.Parallel()
	c, table := dial(t, shared), newTable()
	a, b := c.Begin(), c.Begin()
	lock(t, a, table, rowlock.Exclusive, 1, 5, 7)
	lock(t, b, table, rowlock.Exclusive, 3)
	tryLock(t, a, table, rowlock.Exclusive, rowlock.ErrConflict, 9)
	wantFree(t, c, table, 2, 6, 9)
	wantHeld(t, c, table, 1, 5, 7)
	wantRetained(t, tryLock(t, a, table, rowlock.Exclusive, nil, 5), 3)
	release(t, b)
	wantRetained(t, tryLock(t, a, table, rowlock.Exclusive, nil, 9), 2, span(1, 9))
}

func TestLockAvailableKeepsTheOrderGiven(t *testing.T) {
	t.Parallel()
	c := dial(t, shared)
	for _, table := range []rowlock.Table{newTable(), newShardedTable()} {
		a, b := c.Begin(), c.Begin()
		lock(t, a, table, rowlock.Exclusive, 7, 2)
		wantAvailable(t, b, table, rowlock.Exclusive, 2, []int64{7, 9, 9, 2, 4, 1}, 9, 4)
		wantHeld(t, c, table, 9, 4)
		wantFree(t, c, table, 1)
		wantAvailable(t, b, table, rowlock.Exclusive, 5, []int64{2, 4, 7}, 4)
		wantAvailable(t, b, table, rowlock.Exclusive, 5, []int64{2, 7})
		wantAvailable(t, b, table, rowlock.Exclusive, 0, []int64{1})
		wantErr(t, b.Validate(soon(t)), nil)
	}
}

func TestLockAvailableCoarsensOnlyOverFreeGaps(t *testing.T) {
	t.Parallel()
	c, table := dial(t, shared), newTable()
	a, b := c.Begin(), c.Begin()
	lock(t, b, table, rowlock.Exclusive, 3)
	candidates := []int64{1, 2, 3, 4, 5, 6}
	allLocked := wantAvailable(t, a, table, rowlock.Exclusive, 9, []int64{3})
	some := wantAvailable(t, a, table, rowlock.Exclusive, 9, candidates, 1, 2, 4)
	wantRetained(t, some, 3)
	none := wantAvailable(t, a, table, rowlock.Exclusive, 9, []int64{5, 6})
	wantFree(t, c, table, 5, 6)
	release(t, b)
	all := wantAvailable(t, a, table, rowlock.Exclusive, 9, []int64{8, 6}, 8, 6)
	wantRetained(t, all, 2, span(1, 8))
	if allLocked.Truncated || !some.Truncated || !none.Truncated || all.Truncated {
		t.Errorf("truncated with all locked: %t, with some that fit: %t, with none that fits: %t, once coarsened: %t",
			allLocked.Truncated, some.Truncated, none.Truncated, all.Truncated)
	}
}

func TestLockAvailableNeverWidensSharedKeys(t *testing.T) {
	t.Parallel()
	c, table := dial(t, shared), newTable()
	a := c.Begin()
	_, _, err := a.LockAvailable(soon(t), table, rowlock.Shared, 9, ints(1, 3, 5, 7)...)
	wantErr(t, err, rowlock.ErrLimit)
	wantFree(t, c, table, 1, 2, 3, 5, 7)
	wantRetained(t, wantAvailable(t, a, table, rowlock.Shared, 3, []int64{1, 3, 5, 7}, 1, 3, 5), 3)
}

func TestWorkersThatSkipLockedJobsTakeEachOnce(t *testing.T) {
	t.Parallel()
	c, jobs := dial(t, shared), sequence(0, 30)
	for _, table := range []rowlock.Table{newTable(), newShardedTable()} {
		taken := make([][]rowlock.Key, 10)
		var workers sync.WaitGroup
		for i := range taken {
			workers.Go(func() {
				taken[i], _, _ = c.Begin().LockAvailable(soon(t), table, rowlock.Exclusive, 3, ints(jobs...)...)
			})
		}
		workers.Wait()
		if all := slices.SortedFunc(slices.Values(slices.Concat(taken...)), rowlock.Key.Compare); !slices.Equal(all, ints(jobs...)) {
			t.Fatalf("in table %s the workers took %v", table, taken)
		}
	}
}

func TestARollbackFreesLaterLocksAndUpgradesAndKeepsEarlierOnes(t *testing.T) {
	t.Parallel()
	c, table, other := dial(t, shared), newTable(), newTable()
	a := c.Begin()
	lock(t, a, table, rowlock.Exclusive, 1)
	lock(t, a, table, rowlock.Shared, 2)
	sp := a.Savepoint()
	for range 2 { // a savepoint can be used again
		lock(t, a, table, rowlock.Exclusive, 1, 2, 3)
		lock(t, a, other, rowlock.Exclusive, 1)
		reader := c.Begin()
		read := start(t, reader, table, rowlock.Shared, 2)
		wantWaiting(t, read)
		rollBack(t, a, sp)
		wantOutcome(t, read, nil)
		release(t, reader)
		wantHeld(t, c, table, 1, 2)
		wantFree(t, c, table, 3)
		wantFree(t, c, other, 1)
		wantErr(t, a.Validate(soon(t)), nil)
	}
}

func TestSavepointsNest(t *testing.T) {
	t.Parallel()
	c, table := dial(t, shared), newTable()
	a := c.Begin()
	outer := a.Savepoint()
	lock(t, a, table, rowlock.Exclusive, 1)
	inner := a.Savepoint()
	lock(t, a, table, rowlock.Exclusive, 2)
	rollBack(t, a, inner)
	wantHeld(t, c, table, 1)
	wantFree(t, c, table, 2)
	rollBack(t, a, outer)
	wantFree(t, c, table, 1)
	wantErr(t, c.Begin().RollbackTo(soon(t), outer), rowlock.ErrInvalid)
	wantRetained(t, lock(t, a, table, rowlock.Exclusive, 4, 6, 8), 3) // the freed keys no longer count
	wantErr(t, a.Validate(soon(t)), nil)
}

func TestACoarsenedRangeOutlastsARollback(t *testing.T) {
	t.Parallel()
	c, table := dial(t, shared), newTable()
	a := c.Begin()
	lock(t, a, table, rowlock.Exclusive, 10, 20)
	sp := a.Savepoint()
	wantRetained(t, lock(t, a, table, rowlock.Exclusive, 5, 30), 2, span(5, 30))
	lock(t, a, table, rowlock.Exclusive, 40)
	rollBack(t, a, sp)
	wantHeld(t, c, table, 5, 10, 15, 20, 30)
	wantFree(t, c, table, 4, 31, 40)
}

func TestARolledBackRangeLeavesTheEarlierKeysInsideIt(t *testing.T) {
	t.Parallel()
	c, table := dial(t, shared), newTable()
	a := c.Begin()
	lock(t, a, table, rowlock.Exclusive, 5)
	sp := a.Savepoint()
	_, err := a.LockRange(soon(t), table, rowlock.Exclusive, rowlock.Int(1), rowlock.Int(9))
	wantErr(t, err, nil)
	rollBack(t, a, sp)
	wantHeld(t, c, table, 5)
	wantFree(t, c, table, 1, 4, 9)
}

func TestARollbackEndsOnlyTheLaterWaits(t *testing.T) {
	t.Parallel()
	c, table := dial(t, shared), newTable()
	a, b := c.Begin(), c.Begin()
	lock(t, b, table, rowlock.Exclusive, 1, 2)
	before := start(t, a, table, rowlock.Exclusive, 1)
	wantWaiting(t, before)
	sp := a.Savepoint()
	after := start(t, a, table, rowlock.Exclusive, 2)
	wantWaiting(t, after)
	rollBack(t, a, sp)
	wantOutcome(t, after, rowlock.ErrInvalid)
	release(t, b)
	wantOutcome(t, before, nil)
	rollBack(t, a, sp) // key 1 was granted after the savepoint, but asked for before it
	wantHeld(t, c, table, 1)
	wantFree(t, c, table, 2)
}

func TestALockTimeoutWithdrawsAReplacementAndKeepsTheRest(t *testing.T) {
	t.Parallel()
	c, table := dial(t, shared), newTable()
	a, b := c.Begin(rowlock.WithLockTimeout(time.Second)), c.Begin()
	lock(t, a, table, rowlock.Exclusive, 1, 5, 7)
	lock(t, b, table, rowlock.Exclusive, 3)
	err := wantOutcome(t, start(t, a, table, rowlock.Exclusive, 9), rowlock.ErrTimeout)
	wantErr(t, err, context.DeadlineExceeded)
	release(t, b)
	wantFree(t, c, table, 2, 3, 9)
	wantHeld(t, c, table, 1, 5, 7)
	wantRetained(t, lock(t, a, table, rowlock.Exclusive, 9), 2, span(1, 9))
}

func TestLabelsNameTheMembersOfADeadlock(t *testing.T) {
	t.Parallel()
	c, table := dial(t, shared), newTable()
	big, small := c.Begin(rowlock.WithLabel("settlement")), c.Begin(rowlock.WithLabel("x"+strings.Repeat("é", 100)))
	lock(t, big, table, rowlock.Exclusive, 1, 2, 3, 4)
	lock(t, small, table, rowlock.Exclusive, 9)
	won, lost := start(t, big, table, rowlock.Exclusive, 9), start(t, small, table, rowlock.Exclusive, 2)
	deadlock, _ := errors.AsType[*rowlock.DeadlockError](wantOutcome(t, lost, rowlock.ErrDeadlock))
	if cycle := deadlock.Cycle; len(cycle) != 2 || cycle[0].Label != "x"+strings.Repeat("é", 63) || cycle[1].Label != "settlement" {
		t.Fatalf("the cycle is %v", cycle)
	}
	release(t, small)
	wantOutcome(t, won, nil)
}

// A clock that chrony slows by a twelfth shows only so much of the lease by the time that it ends.
func TestHeldUntilAllowsForASlewedClock(t *testing.T) {
	t.Parallel()
	const lease = 500 * time.Millisecond
	c := dial(t, shared, rowlock.WithLease(lease))
	for range 20 {
		txn := c.Begin()
		_, _ = txn.Lock(soon(t), newTable(), rowlock.Exclusive, rowlock.Int(1)) // a busy machine may cost it so short a lease
		if until, err := txn.HeldUntil(); err == nil && time.Until(until) > lease*11/12 {
			t.Fatalf("it is %v ahead", time.Until(until))
		}
		_ = txn.Release(soon(t))
	}
}

func TestHeldUntilIsKeptEvenForAVictim(t *testing.T) {
	t.Parallel()
	c, table := dial(t, shared), newTable()
	winner, victim := c.Begin(rowlock.WithPriority(1)), c.Begin()
	lock(t, winner, table, rowlock.Exclusive, 1)
	lock(t, victim, table, rowlock.Exclusive, 2)
	won := start(t, winner, table, rowlock.Exclusive, 2)
	wantWaiting(t, won)
	until, err := victim.HeldUntil()
	wantErr(t, err, nil)
	wantOutcome(t, start(t, victim, table, rowlock.Exclusive, 1), rowlock.ErrDeadlock)
	wantOutcome(t, won, nil)
	if time.Now().Before(until) {
		t.Fatalf("the victim's lock went %v early", time.Until(until))
	}
	_, err = victim.HeldUntil()
	wantErr(t, err, rowlock.ErrAborted)
}

func TestSettingsChangeUnderOpenTransactionsAndTakeNoLockAway(t *testing.T) {
	t.Parallel()
	c, table := dial(t, shared), newTable()
	setTable(t, table, "--name", "accounts", "--budget", "6", "--exact-limit", "8")
	awaitLimit(t, c, table, 8)
	writer, reader := c.Begin(), c.Begin()
	wantRetained(t, lock(t, writer, table, rowlock.Exclusive, 1, 3, 5, 7, 9, 11), 6)
	wantRetained(t, lock(t, reader, table, rowlock.Shared, sequence(100, 8)...), 8)

	setTable(t, table, "--budget", "2", "--exact-limit", "2")
	awaitLimit(t, c, table, 2)
	wantHeld(t, c, table, 1, 11, 100, 107)
	wantFree(t, c, table, 2, 10)
	wantRetained(t, lock(t, reader, table, rowlock.Shared, 100), 8)
	tryLock(t, reader, table, rowlock.Shared, rowlock.ErrLimit, 108)
	wantRetained(t, lock(t, writer, table, rowlock.Exclusive, 13), 2, span(1, 13))
	wantErr(t, reader.Validate(soon(t)), nil)
}

func TestSetTableReplacesAllSettings(t *testing.T) {
	t.Parallel()
	c, table := dial(t, shared), newTable()
	wantSaved := func(want record.Settings) {
		t.Helper()
		tables, err := api.Client{}.Tables(soon(t), shared.Seeds()[0])
		if got := tables[table.String()]; err != nil || got != want {
			t.Fatalf("its settings are %+v: %v", got, err)
		}
	}
	wantErr(t, c.SetTable(soon(t), table, rowlock.TableSettings{Name: "é\"", Budget: 6, ExactLimit: 8, Policy: "keep-gaps", MaxQueue: 9, IdleLimit: time.Hour}), nil)
	for _, bad := range []rowlock.TableSettings{{Budget: -1}, {Budget: 2, ExactLimit: 1}, {Policy: "gaps"}, {IdleLimit: time.Microsecond}} {
		wantErr(t, c.SetTable(soon(t), table, bad), rowlock.ErrInvalid)
	}
	wantSaved(record.Settings{Name: "é\"", Budget: 6, ExactLimit: 8, Policy: record.KeepGaps, MaxQueue: 9, IdleLimitMs: 3_600_000})
	awaitLimit(t, c, table, 8)
	wantErr(t, c.SetTable(soon(t), table, rowlock.TableSettings{}), nil)
	wantSaved(record.Settings{})
}

func TestKeepGapsLeavesTheWayToAnOutlierOpen(t *testing.T) {
	t.Parallel()
	c, plain, gaps := dial(t, shared), newTable(), newTable()
	setTable(t, gaps, "--budget", "10", "--policy", "keep-gaps")
	awaitLimit(t, c, gaps, 10)
	const fees, bystander = 1_000_000, 500_000
	a, b := c.Begin(), c.Begin()
	lock(t, b, gaps, rowlock.Exclusive, bystander)
	for _, table := range []rowlock.Table{plain, gaps} {
		lock(t, a, table, rowlock.Exclusive, fees)
		for from := int64(0); from < 1000; from += 50 {
			if grant := lock(t, a, table, rowlock.Exclusive, sequence(from, 50)...); grant.Entries > 10+2 {
				t.Fatalf("retains %d entries: %v", grant.Entries, grant.Ranges)
			}
		}
		wantHeld(t, c, table, 0, 499, 999, fees)
	}
	wantHeld(t, c, plain, 1000, bystander)
	wantFree(t, c, gaps, 1000, bystander+1, fees-1)
}
