//go:build !next

package gateway_test

import (
	"context"
	"errors"
	"sync/atomic"
	"testing"
	"time"

	"rowlock"
	pb "rowlock/internal/node/gateway/rowlockv1"
	"rowlock/lab/suite"
)

// Rule 24. The waiter's caller has given up, but the node that calls for it has yet to hear that.
func TestNobodyYieldsForACallThatItsCallerHasCancelled(t *testing.T) {
	cancelUnheard(t, locksAt)
}

// The node cannot ask such a caller.
func TestNorForOneThatItHasCancelledInHTTP1(t *testing.T) {
	suite.KnownIssue(t)
	cancelUnheard(t, locksInHTTP1)
}

func cancelUnheard(t *testing.T, at func(testing.TB, string) pb.LocksClient) {
	var stalled atomic.Bool
	defer stalled.Store(false)
	locks := at(t, delayedEachWay(t, func(opened time.Time) time.Time {
		if stalled.Load() {
			return opened.Add(time.Hour)
		}
		return opened
	}, func(opened time.Time) time.Time { return opened }))
	c, table, waiter := native(t, shared), newTable(), begin(t, locks, minute)
	idle, x := c.Begin(), c.Begin(rowlock.WithYield(true))
	must(idle.Lock(soon(t), rowlock.Table(table), rowlock.Exclusive, rowlock.Int(1)))(t)
	must(x.Lock(soon(t), rowlock.Table(table), rowlock.Exclusive, rowlock.Int(2)))(t)
	ctx, cancel := context.WithCancel(soon(t))
	returned := make(chan error)
	go func() { returned <- second(locks.Lock(ctx, exclusive(waiter, table, 2))) }()
	awaitWaiter(t, table)
	stalled.Store(true)
	cancel()
	<-returned

	ctx, cancel = context.WithTimeout(t.Context(), time.Second)
	defer cancel()
	if _, err := x.Lock(ctx, rowlock.Table(table), rowlock.Exclusive, rowlock.Int(1)); errors.Is(err, rowlock.ErrYield) {
		t.Errorf("it held nobody up, but: %v", err)
	}
}

// A call that reaches an owner after the holder is stuck is its own proof that it waits, but not if a node has passed it on.
func TestNorForANewCallUntilItsCallerHasShownThatItWaits(t *testing.T) {
	t.Parallel()
	var stalled atomic.Bool
	defer stalled.Store(false)
	locks := locksAt(t, delayedEachWay(t, func(opened time.Time) time.Time { return opened }, func(opened time.Time) time.Time {
		if stalled.Load() {
			return opened.Add(time.Hour)
		}
		return opened
	}))
	c, table := native(t, shared), newTable()
	stuck := func(key int64) (x *rowlock.Txn, outcome chan error) {
		x, outcome = c.Begin(rowlock.WithYield(true)), make(chan error, 1)
		must(x.Lock(soon(t), rowlock.Table(table), rowlock.Exclusive, rowlock.Int(key)))(t)
		go func() { outcome <- second(x.Lock(soon(t), rowlock.Table(table), rowlock.Exclusive, rowlock.Int(1))) }()
		time.Sleep(500 * time.Millisecond)
		return x, outcome
	}
	must(c.Begin().Lock(soon(t), rowlock.Table(table), rowlock.Exclusive, rowlock.Int(1)))(t)
	waiter := begin(t, locks, minute)
	// The first yield tells the owner how the node's clock stands.
	x, outcome := stuck(2)
	go locks.Lock(soon(t), exclusive(waiter, table, 2))
	if err := <-outcome; !errors.Is(err, rowlock.ErrYield) {
		t.Fatalf("it held a caller up, but: %v", err)
	}
	must(0, x.Release(soon(t)))(t)

	// To the node, a caller that it cannot reach is like one whose cancellation has yet to come.
	_, outcome = stuck(3)
	stalled.Store(true)
	go locks.Lock(soon(t), exclusive(waiter, table, 3))
	select {
	case err := <-outcome:
		t.Fatalf("the caller has not shown that it waits, but: %v", err)
	case <-time.After(500 * time.Millisecond):
	}
	stalled.Store(false)
	if err := <-outcome; !errors.Is(err, rowlock.ErrYield) {
		t.Fatalf("the caller has shown that it waits, but: %v", err)
	}
}

// That one connection has long been silent does not let the node vouch for a call on another.
func TestNobodyIsTheVictimOfACancelledCallThoughAnotherIsOnADeadConnection(t *testing.T) {
	suite.KnownIssue(t)
	var stalled atomic.Bool
	defer stalled.Store(false)
	locks, c, table, other := locksAt(t, stallable(t, &stalled)), native(t, shared), newTable(), newTable()
	x, waiter := c.Begin(), must(locks.Begin(soon(t), &pb.BeginRequest{LeaseMs: minute, Priority: 1}))(t).Txn
	must(locks.Lock(soon(t), exclusive(waiter, other, 1)))(t)
	must(locks.Lock(soon(t), exclusive(waiter, table, 1)))(t)
	must(x.Lock(soon(t), rowlock.Table(table), rowlock.Exclusive, rowlock.Int(2)))(t)
	must(c.Begin().Lock(soon(t), rowlock.Table(other), rowlock.Exclusive, rowlock.Int(2)))(t)
	abandonCall(t, waiter, other, 2)
	go c.Begin().Lock(soon(t), rowlock.Table(other), rowlock.Exclusive, rowlock.Int(1)) // so that the node begins to ask
	time.Sleep(2 * time.Second)

	ctx, cancel := context.WithCancel(soon(t))
	returned := make(chan error)
	go func() { returned <- second(locks.Lock(ctx, exclusive(waiter, table, 2))) }()
	awaitWaiter(t, table)
	stalled.Store(true)
	cancel()
	<-returned
	ctx, cancel = context.WithTimeout(t.Context(), 500*time.Millisecond)
	defer cancel()
	if _, err := x.Lock(ctx, rowlock.Table(table), rowlock.Exclusive, rowlock.Int(1)); errors.Is(err, rowlock.ErrDeadlock) {
		t.Errorf("it was on no cycle, but: %v", err)
	}
}

// The twin in rule 13. A node confirms a cycle from what it has heard, and does not ask its caller.
func TestNobodyIsTheVictimOfACallThatItsCallerHasCancelled(t *testing.T) {
	suite.KnownIssue(t)
	if err := closeCycleUnheard(t, locksAt, true, 500*time.Millisecond); errors.Is(err, rowlock.ErrDeadlock) {
		t.Errorf("it was on no cycle, but: %v", err)
	}
}

func TestNorOfOneThatItHasCancelledInHTTP1(t *testing.T) {
	suite.KnownIssue(t)
	if err := closeCycleUnheard(t, locksInHTTP1, true, 500*time.Millisecond); errors.Is(err, rowlock.ErrDeadlock) {
		t.Errorf("it was on no cycle, but: %v", err)
	}
}

func TestNorIsTheCallerItselfTheVictimOfACallThatItHasCancelled(t *testing.T) {
	suite.KnownIssue(t)
	for _, oneShard := range []bool{true, false} {
		var stalled atomic.Bool
		defer stalled.Store(false)
		locks := locksAt(t, stallable(t, &stalled))
		held, wanted, x := newTable(), newTable(), native(t, shared).Begin(rowlock.WithPriority(1))
		if oneShard {
			wanted = held
		}
		waiter := begin(t, locks, minute)
		must(locks.Lock(soon(t), exclusive(waiter, held, 1)))(t)
		must(x.Lock(soon(t), rowlock.Table(wanted), rowlock.Exclusive, rowlock.Int(2)))(t)
		ctx, cancel := context.WithCancel(soon(t))
		returned := make(chan error)
		go func() { returned <- second(locks.Lock(ctx, exclusive(waiter, wanted, 2))) }()
		awaitWaiter(t, wanted)
		stalled.Store(true)
		cancel()
		<-returned

		ctx, cancel = context.WithTimeout(t.Context(), 800*time.Millisecond)
		_, _ = x.Lock(ctx, rowlock.Table(held), rowlock.Exclusive, rowlock.Int(1))
		cancel()
		stalled.Store(false)
		if _, err := locks.Lock(soon(t), exclusive(waiter, held, 3)); err != nil {
			t.Errorf("it was on no cycle, but: %v", err)
		}
	}
}
