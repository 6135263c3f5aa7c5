package localtest

import (
	"context"
	"errors"
	"math/rand/v2"
	"sync"
	"testing"
	"time"

	"rowlock"
)

// Jam keeps far more transactions in a table than can run at once, until stop is called or the test ends.
// The table's budget must be at least 5.
func Jam(t testing.TB, client *rowlock.Client, table rowlock.Table) (stop func()) {
	ctx, cancel := context.WithCancel(t.Context())
	var callers sync.WaitGroup
	for range 1000 {
		callers.Go(func() {
			for ctx.Err() == nil {
				txn := client.Begin(rowlock.WithLabel("crowd"))
				// Holders must wait for each other. A long queue for a hot key is no jam.
				for range 5 {
					if _, err := txn.Lock(ctx, table, rowlock.Exclusive, rowlock.Int(rand.Int64N(1000))); err != nil {
						break
					}
					time.Sleep(2 * time.Millisecond)
				}
				_ = txn.Release(context.WithoutCancel(ctx))
			}
		})
	}
	stop = func() {
		cancel()
		callers.Wait()
	}
	t.Cleanup(stop)
	return stop
}

// Yield has a transaction with a label hold account in one table, wait for entry in another, and yield to a "payment".
// Something long must hold that entry. It returns as the transaction starts to wait for that to go, which it does until ctx ends.
func Yield(ctx context.Context, t testing.TB, client *rowlock.Client, label string, accounts, entries rowlock.Table, account, entry rowlock.Key) {
	t.Helper()
	ctx, cancel := context.WithTimeout(ctx, 2*time.Minute)
	t.Cleanup(cancel)
	txn, payment := client.Begin(rowlock.WithLabel(label), rowlock.WithYield(true)), client.Begin(rowlock.WithLabel("payment"))
	if _, err := txn.Lock(ctx, accounts, rowlock.Exclusive, account); err != nil {
		t.Fatal(err)
	}
	paid := make(chan error, 1)
	go func() {
		_, err := payment.Lock(ctx, accounts, rowlock.Exclusive, account)
		paid <- errors.Join(err, payment.Release(ctx))
	}()
	if _, err := txn.Lock(ctx, entries, rowlock.Exclusive, entry); !errors.Is(err, rowlock.ErrYield) {
		t.Fatalf("got %v, want a yield", err)
	}
	if err := errors.Join(txn.Release(ctx), <-paid); err != nil {
		t.Fatal(err)
	}
	go func() {
		retry := client.Begin(rowlock.WithRetryOf(txn))
		_, _ = retry.Lock(ctx, accounts, rowlock.Exclusive, account)
		_ = retry.Release(context.WithoutCancel(ctx))
	}()
}
