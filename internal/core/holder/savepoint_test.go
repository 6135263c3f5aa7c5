package holder_test

import (
	"errors"
	"math"
	"testing"
	"time"

	"rowlock/internal/core/holder"
	"rowlock/internal/core/keyspace"
)

func TestNoSavepointFreesAnEarlierLockHoweverManyThereHaveBeen(t *testing.T) {
	w, a, b := newStage(t)
	txn := &holder.Txn{Seq: 1}
	do := func(call *holder.Call) error {
		a.Start(txn, call, w.now)
		if w.run(10 * time.Millisecond); !a.finished[call] {
			t.Fatal("a call has not returned")
		}
		return call.Err
	}
	rollBack := func(level uint32) error {
		call := new(holder.Call)
		call.SetRollback(level)
		return do(call)
	}
	txn.SkipSavepoints(2)
	a.lock(t, txn, table)
	w.run(10 * time.Millisecond)
	early := b.lock(t, &holder.Txn{Seq: 1}, table)

	txn.SkipSavepoints(math.MaxUint32 - 3)
	last := txn.Savepoint()
	a.lock(t, txn, table+shards)
	w.run(10 * time.Millisecond)
	late := b.lock(t, &holder.Txn{Seq: 2}, table+shards)

	for range 4 {
		level, unlock := txn.Savepoint(), new(holder.Call)
		if err := unlock.SetUnlock(shards, table, level, []keyspace.Key{keyspace.Int(1)}); err != nil {
			t.Fatal(err)
		}
		for _, err := range []error{rollBack(level), do(unlock)} {
			if !errors.Is(err, holder.ErrLimit) {
				t.Errorf("going back to one savepoint too many returns %v", err)
			}
		}
	}
	if b.finished[early] || b.finished[late] {
		t.Fatal("a lock from before the savepoint has been freed")
	}
	if err := rollBack(last); err != nil || b.finished[early] || !b.finished[late] {
		t.Errorf("the last savepoint frees the earlier lock: %t, and the later: %t (%v)", b.finished[early], b.finished[late], err)
	}
}
