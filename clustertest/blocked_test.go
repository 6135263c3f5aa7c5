package clustertest

import (
	"bytes"
	"context"
	"errors"
	"slices"
	"strings"
	"testing"
	"time"

	"rowlock"
)

func TestErrorsNameTheBlocker(t *testing.T) {
	t.Parallel()
	const patience = 100 * time.Millisecond
	c, free, table := dial(t, shared), newTable(), newTable()
	holder := c.Begin(rowlock.WithLabel("month-end"))
	defer release(t, holder)
	lock(t, holder, table, rowlock.Exclusive, 42)
	keys := ints(41, 42, 43)
	for want, call := range map[error]func(*rowlock.Txn) error{
		rowlock.ErrConflict: func(txn *rowlock.Txn) error {
			_, err := txn.TryLockRange(soon(t), table, rowlock.Shared, keys[0], keys[2])
			return err
		},
		rowlock.ErrTimeout: func(txn *rowlock.Txn) error {
			_, err := txn.Lock(soon(t), table, rowlock.Shared, keys...)
			return err
		},
		context.DeadlineExceeded: func(txn *rowlock.Txn) error {
			ctx, cancel := context.WithTimeout(t.Context(), patience/2)
			defer cancel()
			_, err := txn.LockAll(ctx, rowlock.Request{Table: free, Mode: rowlock.Shared, Keys: keys}, rowlock.Request{Table: table, Mode: rowlock.Shared, Keys: keys})
			return err
		},
	} {
		var blocked *rowlock.BlockedError
		eventually(t, "an owner answers in time to name the blocker", func() bool {
			txn := c.Begin(rowlock.WithLockTimeout(patience))
			defer release(t, txn)
			return errors.As(call(txn), &blocked) && blocked.Err == want
		})
		if *blocked != (rowlock.BlockedError{Table: table, Key: keys[1], Holder: holder.ID(), Label: "month-end", Mode: rowlock.Shared, Err: want}) {
			t.Errorf("got %#v", blocked)
		}
		wantErr(t, blocked, want)
	}
}

func TestWorkersThatShareNoRowAreToldOfTheGap(t *testing.T) {
	t.Parallel()
	c, table := dial(t, shared), newTable()
	even, odd := c.Begin(rowlock.WithPriority(1)), c.Begin()
	lock(t, even, table, rowlock.Exclusive, 0, 2, 4)
	lock(t, odd, table, rowlock.Exclusive, 1, 3, 5)
	_, err := odd.TryLock(soon(t), table, rowlock.Exclusive, rowlock.Int(7))
	if blocked, ok := errors.AsType[*rowlock.BlockedError](err); !ok || !blocked.Gap || blocked.Holder != even.ID() || !strings.Contains(err.Error(), "budget") {
		t.Errorf("TryLock: %v", err)
	}
	won := start(t, even, table, rowlock.Exclusive, 6)
	err = wantOutcome(t, start(t, odd, table, rowlock.Exclusive, 7), rowlock.ErrDeadlock)
	if d, _ := errors.AsType[*rowlock.DeadlockError](err); !d.Cycle[0].Gap || !d.Cycle[1].Gap || !strings.Contains(err.Error(), "budget") {
		t.Errorf("the victim: %v", err)
	}
	_ = odd.Release(soon(t)) // its time to undo may have passed
	wantOutcome(t, won, nil)
	release(t, even)
}

func TestAPrefixHoldsJustTheKeysThatBeginWithIt(t *testing.T) {
	t.Parallel()
	c, ff := dial(t, shared), strings.Repeat("\xff", 1024)
	keys := []string{"", "\x00", "a", "a\x00", "aa" + ff[2:], "ab", "ab\x00", "abcdefgh", "abcdefghi", "ab" + ff[2:], "ac", "\xff", ff}
	for _, prefix := range keys {
		table, holder := newTable(), c.Begin()
		_, err := holder.LockPrefix(soon(t), table, rowlock.Shared, []byte(prefix))
		wantErr(t, err, nil)
		for _, key := range keys {
			other := c.Begin()
			_, err := other.TryLock(soon(t), table, rowlock.Exclusive, rowlock.Bytes([]byte(key)))
			if errors.Is(err, rowlock.ErrConflict) != strings.HasPrefix(key, prefix) {
				t.Errorf("key %.9q under prefix %.9q: %v", key, prefix, err)
			}
			release(t, other)
		}
		release(t, holder)
	}
}

func TestBadPrefixesAndRangesChangeNothing(t *testing.T) {
	t.Parallel()
	c, table := dial(t, shared), newTable()
	txn, long := c.Begin(), bytes.Repeat([]byte{0x80}, 4097)
	defer release(t, txn)
	invalid := func(_ rowlock.Grant, err error) { t.Helper(); wantErr(t, err, rowlock.ErrInvalid) }
	invalid(txn.LockPrefix(soon(t), table, rowlock.Exclusive, long))
	invalid(txn.LockPrefix(soon(t), table, 0, long[:1]))
	invalid(txn.TryLockRange(soon(t), table, rowlock.Exclusive, rowlock.Int(2), rowlock.Int(1)))
	if wantFree(t, c, table, 1, 2); slices.Contains(long, 0xff) {
		t.Error("the caller's bytes have been changed")
	}
}

func TestLockTimeoutDiffersFromCallToCall(t *testing.T) {
	t.Parallel()
	c, table := dial(t, shared), newTable()
	holder, txn := c.Begin(), c.Begin(rowlock.WithLockTimeout(time.Hour))
	lock(t, holder, table, x, 1)
	lock(t, txn, table, x, 2)
	txn.SetLockTimeout(time.Millisecond)
	_, err := txn.Lock(soon(t), table, x, rowlock.Int(1))
	wantErr(t, err, rowlock.ErrTimeout)

	txn.SetLockTimeout(0)
	waiting := start(t, txn, table, x, 1)
	wantWaiting(t, waiting)
	release(t, holder)
	wantOutcome(t, waiting, nil)
	release(t, txn)
}

func TestLongestKeysDifferInTheirLastByte(t *testing.T) {
	t.Parallel()
	c, table := dial(t, shared), newTable()
	key := func(last byte) rowlock.Key { return rowlock.Bytes(append(bytes.Repeat([]byte{0xff}, 4095), last)) }
	holder, rival := c.Begin(), c.Begin()
	defer release(t, holder)
	defer release(t, rival)
	_, err := holder.Lock(soon(t), table, x, key(255), key(253))
	wantErr(t, err, nil)
	_, err = rival.TryLock(soon(t), table, x, key(254))
	wantErr(t, err, nil)
	_, err = rival.TryLock(soon(t), table, x, key(255))
	if blocked, _ := errors.AsType[*rowlock.BlockedError](err); blocked == nil || blocked.Key != key(255) {
		t.Errorf("the error is %v", err)
	}
	_, err = rival.TryLockRange(soon(t), table, x, key(254), key(255))
	wantErr(t, err, rowlock.ErrConflict)
}
