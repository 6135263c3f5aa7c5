package clustertest

import (
	"context"
	"errors"
	"fmt"
	"testing"
	"time"

	"rowlock"
)

func TestRunSucceedsThoughItsContextEndsDuringTheCommit(t *testing.T) {
	t.Parallel()
	c, table := dial(t, shared), newTable()
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	wantErr(t, c.Run(ctx, func(_ context.Context, txn *rowlock.Txn) error {
		lock(t, txn, table, x, 1)
		cancel()
		return nil
	}), nil)
	wantFree(t, dial(t, shared), table, 1)
}

func TestAFailedReleaseAfterACommitInvitesNoRetry(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct {
		lease time.Duration
		lost  bool
	}{
		"locks were lost":        {500 * time.Millisecond, true},
		"the owner says nothing": {time.Minute, false},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			var cable cable
			c, table, commits := dial(t, shared, cable.option(), rowlock.WithLease(test.lease)), newTable(), 0
			defer cable.set(false)
			pay := func(_ context.Context, txn *rowlock.Txn) error {
				lock(t, txn, table, x, 1)
				cable.set(true)
				if commits++; test.lost {
					<-txn.Done()
					cable.set(false)
				}
				return nil
			}
			err := dial(t, shared).Run(soon(t), func(ctx context.Context, _ *rowlock.Txn) error {
				return fmt.Errorf("paying: %w", c.Run(ctx, pay))
			})
			if released, ok := errors.AsType[*rowlock.ReleaseError](err); !ok || released.Err == nil || commits != 1 {
				t.Fatalf("after %d commits: %v", commits, err)
			}
			if errors.Is(err, rowlock.ErrAborted) != test.lost {
				t.Errorf("it should be ErrAborted just if locks were lost: %v", err)
			}
		})
	}
}

func TestAReleaseErrorMatchesNothingButErrAborted(t *testing.T) {
	t.Parallel()
	others := []error{rowlock.ErrDeadlock, rowlock.ErrUnavailable, rowlock.ErrYield, rowlock.ErrInvalid, context.DeadlineExceeded, context.Canceled}
	for _, other := range others {
		lost := &rowlock.ReleaseError{Err: errors.Join(rowlock.ErrAborted, other)}
		if errors.Is(lost, other) || !errors.Is(lost, rowlock.ErrAborted) || errors.Is(&rowlock.ReleaseError{Err: other}, rowlock.ErrAborted) {
			t.Errorf("it matches wrongly when its cause is %v", other)
		}
	}
}
