package main

import (
	"context"
	"errors"
	"strings"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"rowlock"
	"rowlock/examples/ledger/books"
	"rowlock/lab/suite"
)

func TestTheBooksBalanceThroughAPowerCutAtEachStepOfACommit(t *testing.T) {
	suite.Long(t)
	if r := audited(t, "", everyPowerCut...); !r.balanced() || r.completed == 0 || r.rolledBack == 0 {
		t.Fatal(r)
	}
}

// The settlement has committed on the treasury's server, and is only prepared on the other two. PostgreSQL has no lock left on
// the first, so nothing but rowlock keeps a reader from seeing half of it.
func TestNoRivalGetsAheadOfTheRecoveryAfterAllLogsAreLost(t *testing.T) {
	suite.Long(t)
	t.Parallel()
	ctx, cancel := context.WithTimeout(t.Context(), 3*time.Minute)
	defer cancel()
	sc := defaults
	sc.Settled, sc.Busy = 30, 6
	s, err := openSite(ctx, sc, t.Output())
	defer s.close()
	check(t, err)
	open := func(watch watcher) books.Books {
		l, hangUp, err := s.openLedger(ctx, 0, watch)
		check(t, err)
		t.Cleanup(hangUp)
		return l.(books.Books)
	}

	life, die := context.WithCancel(ctx)
	var settler books.Books
	settler = open(watcher{before: func(sql string) {
		if strings.Contains(sql, afterDecision) && life.Err() == nil {
			die()
			settler.Locks.Close()
		}
	}})
	rival := open(watcher{})
	_ = settler.Settle(life, "night", sc.Settled, interest)
	check(t, s.restartServers(ctx, true))
	var parts int
	check(t, s.servers[1].QueryRow(ctx, "select count(*) from pg_prepared_xacts").Scan(&parts))
	if parts != 1 {
		t.Fatalf("%d parts are prepared on database 1", parts)
	}

	// One rival wants an account of the settlement, on the server where it has committed. Another wants two that it has nothing to do with.
	inside, outside := make(chan error, 1), make(chan error, 1)
	go func() { inside <- rival.Transfer(ctx, "rent", 3, 33, 1) }()
	go func() { outside <- rival.Transfer(ctx, "fee", 31, 32, 1) }()
	wantWaiting := func(when string) {
		t.Helper()
		select {
		case err := <-inside:
			t.Fatalf("%s, a transfer from an undecided account has ended with %v", when, err)
		case <-time.After(5 * time.Second): // a cluster that has started grants nothing for 3 s anyway
		}
	}
	wantWaiting("before the recovery")

	var starts errgroup.Group
	for range 2 {
		b := open(watcher{})
		starts.Go(func() error { return b.Recover(ctx) })
	}
	check(t, starts.Wait())
	check(t, <-outside)
	wantWaiting("after the recovery")

	successor := open(watcher{})
	check(t, successor.Recover(ctx)) // as at any start
	check(t, successor.Settle(ctx, "night", sc.Settled, interest))
	check(t, <-inside)
	if _, err := successor.Locks.Attach(ctx, "night"); !errors.Is(err, rowlock.ErrNotFound) {
		t.Errorf("afterwards Attach says %v", err)
	}
	for id, want := range map[int64]int64{0: opening - 30*interest, 1: opening + interest, 2: opening + interest, 3: opening + interest - 1, 33: opening + 1} {
		var balance int64
		check(t, s.servers[books.ServerOf(id, databases)].QueryRow(ctx, "select balance from accounts where id = $1", id).Scan(&balance))
		if balance != want {
			t.Errorf("account %d has %d, and not %d", id, balance, want)
		}
	}
}
