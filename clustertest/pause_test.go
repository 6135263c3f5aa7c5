package clustertest

import (
	"context"
	"errors"
	"sync"
	"testing"
	"time"

	"rowlock"
	"rowlock/internal/node/api"
	"rowlock/lab/local"
	"rowlock/lab/local/localtest"
)

// 6,000 callers give up together, which uses up their node's room for retries for the next 2.5 s.
func TestACrowdThatGivesUpHearsOfItLate(t *testing.T) {
	t.Parallel()
	type work = func(context.Context, *rowlock.Txn) error
	for name, transact := range map[string]func(*rowlock.Client, work) error{
		"Run": func(c *rowlock.Client, f work) error { return c.Run(context.Background(), f) },
		"Begin": func(c *rowlock.Client, f work) error {
			txn := c.Begin()
			return errors.Join(f(context.Background(), txn), txn.Release(context.Background()))
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			const crowd = 6000
			cluster := localtest.Start(t, local.Config{Nodes: 1})
			client, table := dial(t, cluster, rowlock.WithLease(time.Minute)), newTable()
			lock(t, client.Begin(), table, x, 0)
			waiting, giveUp := context.WithCancel(t.Context())
			withdrawn := make(chan struct{})
			waiters := func() int64 { return total(t, cluster, func(s api.Stats) int64 { return int64(s.Waiters) }) }
			var callers sync.WaitGroup
			for n := range int64(crowd) {
				callers.Go(func() {
					err := transact(client, func(_ context.Context, txn *rowlock.Txn) error {
						_, err := txn.Lock(waiting, table, x, rowlock.Int(0))
						<-withdrawn // Run would not wait long for a slow owner
						return err
					})
					if !errors.Is(err, context.Canceled) {
						t.Errorf("caller %d got %v", n, err)
					}
				})
				if n%500 == 499 { // so that the client refuses none
					eventually(t, "the crowd to queue", func() bool { return waiters() > n })
				}
			}
			time.Sleep(100 * time.Millisecond) // the queue has now stopped
			gaveUp := time.Now()
			giveUp()
			eventually(t, "the crowd to leave", func() bool { return waiters() == 0 })
			wantHeld(t, client, table, 0)
			close(withdrawn)
			if callers.Wait(); time.Since(gaveUp) < 1500*time.Millisecond {
				t.Errorf("the last returned after %v", time.Since(gaveUp))
			}
		})
	}
}
