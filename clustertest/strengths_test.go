package clustertest

import (
	"errors"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"rowlock"
	"rowlock/internal/core/keyspace"
	"rowlock/lab/local"
	"rowlock/lab/local/localtest"
)

// strengths are PostgreSQL's, each of which does for those before it.
var strengths = [...]rowlock.Mode{rowlock.KeyShare, rowlock.Shared, rowlock.NoKeyUpdate, rowlock.Exclusive}

func unlock(t testing.TB, txn *rowlock.Txn, since rowlock.Savepoint, table rowlock.Table, want error, keys ...int64) {
	t.Helper()
	wantErr(t, txn.Unlock(soon(t), since, table, ints(keys...)...), want)
}

// With only Shared and Exclusive, these two deadlock.
func TestTwoInsertAChildAndUpdateItsParent(t *testing.T) {
	t.Parallel()
	c, table := dial(t, shared), newTable()
	a, b := c.Begin(), c.Begin()
	lock(t, a, table, rowlock.KeyShare, 1)
	lock(t, b, table, rowlock.KeyShare, 1)
	first := lock(t, a, table, rowlock.NoKeyUpdate, 1)
	update := start(t, b, table, rowlock.NoKeyUpdate, 1)
	wantWaiting(t, update)
	release(t, a)
	wantErr(t, <-update, nil)
	if second := lock(t, b, table, rowlock.NoKeyUpdate, 1); second.Fence <= first.Fence || second.Entries != 1 {
		t.Errorf("the second update got %+v after %+v", second, first)
	}
	release(t, b)
}

func TestAWrongModeCostsNobodyALock(t *testing.T) {
	t.Parallel()
	c, table := dial(t, shared), newTable()
	txn := c.Begin()
	lock(t, txn, table, rowlock.NoKeyUpdate, 1)
	for _, mode := range []rowlock.Mode{0, rowlock.Increment + 1, 255} {
		_, err := txn.Lock(soon(t), table, mode, rowlock.Int(2))
		wantErr(t, err, rowlock.ErrInvalid)
		if !strings.Contains(err.Error(), "NoKeyUpdate") {
			t.Errorf("the error does not name the modes: %v", err)
		}
	}
	wantErr(t, txn.Validate(soon(t)), nil)
	wantFree(t, c, table, 2)
	tryLock(t, c.Begin(), table, rowlock.Shared, rowlock.ErrConflict, 1)
}

// After every call, other transactions try each key in each mode. It must be stopped by all that the first asked for
// and by its ranges, gaps included, and by nothing else. And the first retains at most the budget and two endpoints.
func TestAMixOfAllModesPastTheBudget(t *testing.T) {
	t.Parallel()
	const budget, keys = 24, 200
	c, table := dial(t, shared), newTable()
	setTable(t, table, "--budget", "24")
	awaitLimit(t, c, table, budget)
	r, txn := rand.New(rand.NewPCG(1, 2)), c.Begin()
	var asked [keys]rowlock.Mode
	var grant rowlock.Grant
	for call := range 60 {
		// Each mode has a part of the table that overlaps the next, and a writing one spreads over it.
		mode, some := strengths[call%len(strengths)], []int64{r.Int64N(keys)}
		if mode.Writes() {
			some = sequence(50*int64(mode-rowlock.NoKeyUpdate+1)+r.Int64N(10+int64(call)), 1+r.IntN(8))
		} else if call >= 32 {
			continue
		}
		grant = lock(t, txn, table, mode, some...)
		for _, k := range some {
			asked[k] = max(asked[k], mode)
		}
		held := asked
		for i, span := range grant.Ranges {
			for k := range held {
				if span.Contains(rowlock.Int(int64(k))) {
					held[k] = max(held[k], grant.RangeModes[i])
				}
			}
		}
		if grant.Entries > budget+2 {
			t.Fatalf("call %d leaves %d entries", call, grant.Entries)
		}
		wantJustHeld(t, c, table, budget, held[:])
	}
	if !slices.Equal(grant.RangeModes, []rowlock.Mode{rowlock.NoKeyUpdate, rowlock.Exclusive}) {
		t.Errorf("it ends with the ranges %v, in %v", grant.Ranges, grant.RangeModes)
	}
	release(t, txn)
}

// wantJustHeld checks that others can have just those keys, from 0 up, that do not conflict with the modes given.
func wantJustHeld(t *testing.T, c *rowlock.Client, table rowlock.Table, budget int, held []rowlock.Mode) {
	t.Helper()
	for _, mode := range keyspace.Modes {
		for some := range slices.Chunk(sequence(0, len(held)), budget) {
			free := slices.DeleteFunc(slices.Clone(some), func(k int64) bool { return held[k] != 0 && held[k].Conflicts(mode) })
			other := c.Begin()
			wantAvailable(t, other, table, mode, len(some), some, free...)
			release(t, other)
		}
	}
}

func TestUnlockGoesBackToASavepointForSomeKeys(t *testing.T) {
	t.Parallel()
	c := dial(t, shared)
	for _, table := range []rowlock.Table{newTable(), rowlock.Sharded(uint64(newTable()))} {
		a, b := c.Begin(), c.Begin()
		lock(t, a, table, rowlock.KeyShare, 1)
		sp := a.Savepoint()
		lock(t, a, table, rowlock.Exclusive, 1, 2, 3)
		update := start(t, b, table, rowlock.NoKeyUpdate, 1, 2)
		wantWaiting(t, update)
		unlock(t, a, sp, table, nil, 2, 1, 2, 9)
		wantErr(t, <-update, nil)
		tryLock(t, b, table, rowlock.Exclusive, rowlock.ErrConflict, 1)
		tryLock(t, b, table, rowlock.KeyShare, rowlock.ErrConflict, 3)
		wantRetained(t, lock(t, a, table, rowlock.Exclusive, 4), 3) // the freed key has left room for it

		waiting := start(t, a, table, rowlock.Shared, 1)
		wantWaiting(t, waiting)
		unlock(t, a, sp, table, rowlock.ErrInvalid, 3)
		unlock(t, a, sp, newTable(), nil, 3)
		unlock(t, b, sp, table, rowlock.ErrInvalid, 2)
		tryLock(t, b, table, rowlock.KeyShare, rowlock.ErrConflict, 3)
		release(t, b)
		wantErr(t, <-waiting, nil)
		release(t, a)
		unlock(t, a, sp, table, rowlock.ErrInvalid, 3)
	}
}

func TestUnlockOfManyKeysLeavesARange(t *testing.T) {
	t.Parallel()
	c, table := dial(t, shared), newTable()
	setTable(t, table, "--budget", "20000")
	awaitLimit(t, c, table, 20_000)
	a, b, many := c.Begin(), c.Begin(), sequence(0, 15_000)
	sp := a.Savepoint()
	_, err := a.LockRange(soon(t), table, rowlock.NoKeyUpdate, rowlock.Int(10), rowlock.Int(19))
	wantErr(t, err, nil)
	lock(t, a, table, rowlock.Exclusive, many...)
	unlock(t, a, sp, table, nil, many[1:]...)
	wantRetained(t, lock(t, a, table, rowlock.Exclusive, 0), 3, span(10, 19))
	tryLock(t, b, table, rowlock.KeyShare, nil, many[1:]...)
	tryLock(t, b, table, rowlock.Shared, rowlock.ErrConflict, 15)
	release(t, a, b)
}

// ErrInvalid says that nothing has changed. The last of these keys is too long.
func TestAnUnlockThatIsInvalidFreesNothing(t *testing.T) {
	t.Parallel()
	cluster := localtest.Start(t, local.Config{Nodes: 1})
	c, table := dial(t, cluster), newTable()
	var keys []rowlock.Key
	for n := range int64(5000) {
		keys = append(keys, rowlock.Int(n))
	}
	txn := c.Begin()
	since := txn.Savepoint()
	if _, err := txn.Lock(soon(t), table, rowlock.Exclusive, keys...); err != nil {
		t.Fatal(err)
	}
	err := txn.Unlock(soon(t), since, table, append(keys, rowlock.Bytes(make([]byte, 4097)))...)
	wantErr(t, err, rowlock.ErrInvalid)
	wantErr(t, txn.Validate(soon(t)), nil)
	if _, err := c.Begin().TryLock(soon(t), table, rowlock.Exclusive, keys[0]); !errors.Is(err, rowlock.ErrConflict) {
		t.Errorf("Unlock failed with ErrInvalid and Validate returned nil, and yet another's TryLock of key 0 got: %v", err)
	}
}

// By rule 25 it is ErrInvalid while a call for locks in that table is out. Here such a call begins while the Unlock is under way.
func TestAnUnlockThatMeetsACallIsWholeOrNothing(t *testing.T) {
	t.Parallel()
	cluster := localtest.Start(t, local.Config{Nodes: 1})
	c := dial(t, cluster)
	var keys []rowlock.Key
	for n := range int64(9000) {
		keys = append(keys, rowlock.Int(n))
	}
	for range 100 {
		table, txn, blocker, other := newTable(), c.Begin(), c.Begin(), c.Begin()
		lock(t, blocker, table, rowlock.Exclusive, -1)
		since := txn.Savepoint()
		if _, err := txn.Lock(soon(t), table, rowlock.Exclusive, keys...); err != nil {
			t.Fatal(err)
		}
		unlocked := make(chan error, 1)
		go func() { unlocked <- txn.Unlock(soon(t), since, table, keys...) }()
		// Another worker of the same transaction makes a call, which waits.
		wantErr(t, other.Validate(soon(t)), nil)
		lock(t, other, newTable(), rowlock.Exclusive, 0)
		waiting := start(t, txn, table, rowlock.Exclusive, -1)
		err := <-unlocked
		if errors.Is(err, rowlock.ErrInvalid) {
			if _, err := other.TryLock(soon(t), table, rowlock.Exclusive, keys[0]); !errors.Is(err, rowlock.ErrConflict) {
				t.Fatalf("Unlock failed with ErrInvalid and Err is %v, and yet another's TryLock of key 0 got: %v", txn.Err(), err)
			}
		}
		release(t, txn, blocker, other)
		<-waiting
	}
}
