package clustertest

import (
	"context"
	"errors"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"rowlock"
	"rowlock/internal/node/api"
	"rowlock/lab/local/localtest"
)

// Two payments share each merchant, so one of them holds the other up while it queues for the fee account.
func TestPaymentsYieldToALongQueueAndAllCommit(t *testing.T) {
	t.Parallel()
	client, merchants, fees := dial(t, shared), newTable(), newTable()
	var yielded atomic.Bool
	pay := func(merchant int64) error {
		return client.Run(t.Context(), func(ctx context.Context, txn *rowlock.Txn) error {
			if _, err := txn.Lock(ctx, merchants, x, rowlock.Int(merchant)); err != nil {
				return err
			}
			_, err := txn.Lock(ctx, fees, x, rowlock.Int(0))
			if why, is := errors.AsType[*rowlock.YieldError](err); is && why.Queue && why.Stuck.Table == fees {
				yielded.Store(true)
			}
			time.Sleep(5 * time.Millisecond)
			return err
		})
	}
	var callers sync.WaitGroup
	defer callers.Wait()
	defer yielded.Store(true)
	for caller := range int64(100) {
		callers.Go(func() {
			for !yielded.Load() {
				if err := pay(caller / 2); err != nil {
					t.Error(err)
					return
				}
			}
		})
	}
	localtest.Eventually(t, "a payment has yielded to the queue", yielded.Load)
}

func TestMaxQueueFailsTheCallsBeyondIt(t *testing.T) {
	t.Parallel()
	client, table := dial(t, shared), newTable()
	if _, err := (api.Client{}).SetTable(soon(t), shared.Seeds()[0], api.TableChange{Table: table.String(), MaxQueue: new(1)}); err != nil {
		t.Fatal(err)
	}
	holder := client.Begin()
	lock(t, holder, table, x, 1)
	outcomes, calls := make(chan error, 1<<16), 0
	localtest.Eventually(t, "the owner has the setting, and fails a call", func() bool {
		calls++
		go func() {
			outcomes <- client.Run(t.Context(), func(ctx context.Context, txn *rowlock.Txn) error {
				_, err := txn.Lock(ctx, table, x, rowlock.Int(1))
				return err
			})
		}()
		return len(outcomes) > 0
	})
	release(t, holder)
	served := 0
	for range calls {
		if err := <-outcomes; err == nil {
			served++
		} else if !errors.Is(err, rowlock.ErrLimit) || !strings.Contains(err.Error(), "--max-queue") {
			t.Errorf("a call has failed with %q", err)
		}
	}
	if served == 0 || served == calls {
		t.Errorf("%d of %d calls were served", served, calls)
	}
}
