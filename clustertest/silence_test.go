package clustertest

import (
	"testing"
	"time"

	"rowlock"
	"rowlock/internal/net/wire"
)

// Even a waiter that holds nothing may cost a silent client its lock, once its own client has missed a renewal (rule 12.6).
// TestASilentClientKeepsLocksThatCannotBeOnACycle, in lab/sim/world, has that waiter where nothing stalls.
func TestASilentClientLosesJustTheLocksThatAHolderWaitsFor(t *testing.T) {
	t.Parallel()
	var cable cable
	c, table := dial(t, shared, cable.option(), rowlock.WithLease(time.Hour)), newTable()
	other := dial(t, shared)
	awaited, queuedFor, alone := c.Begin(), c.Begin(), c.Begin()
	holder, newcomer := other.Begin(), other.Begin()
	for key, txn := range []*rowlock.Txn{awaited, queuedFor, alone, holder} {
		lock(t, txn, table, x, int64(key))
	}
	stalledSince, began := watchForStalls(t, wire.Patience/4), time.Now()
	cable.set(true)
	lock(t, holder, table, x, 0)
	if awaited.Err() == nil {
		t.Error("another has the lock, and its client still trusts it")
	}

	queued := start(t, newcomer, table, x, 1)
	time.Sleep(3*wire.Patience + settle)
	wantHeld(t, other, table, 2)

	cable.set(false)
	wantErr(t, awaited.Validate(soon(t)), rowlock.ErrAborted)
	release(t, alone, holder)
	overtaken := len(queued) > 0
	if err := queuedFor.Release(soon(t)); overtaken || err != nil {
		if wantErr(t, err, rowlock.ErrAborted); !stalledSince(began) {
			t.Error("it has lost a lock to a waiter that holds nothing")
		}
	}
	wantOutcome(t, queued, nil)
}
