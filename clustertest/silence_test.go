package clustertest

import (
	"testing"
	"time"

	"rowlock"
	"rowlock/internal/net/wire"
)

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
	cable.set(true)
	lock(t, holder, table, x, 0)
	if awaited.Err() == nil {
		t.Error("another has the lock, and its client still trusts it")
	}
	queued := start(t, newcomer, table, x, 1)
	time.Sleep(3 * wire.Patience)
	wantWaiting(t, queued)

	cable.set(false)
	wantErr(t, awaited.Validate(soon(t)), rowlock.ErrAborted)
	release(t, queuedFor, alone, holder)
	wantOutcome(t, queued, nil)
}
