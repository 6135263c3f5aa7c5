package rowlock

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"rowlock/internal/client/driver"
	"rowlock/internal/clock"
	"rowlock/internal/core/holder"
)

// How long Run waits for a release, whatever its context says. A shard that is away for longer gets it in the background.
const (
	releaseAfterFailure = 250 * time.Millisecond // longer than a busy owner takes
	releaseAfterSuccess = 3 * time.Second        // longer than a failover
)

// Run calls f in a new transaction and releases it, even if f panics. If f fails with ErrDeadlock, ErrAborted
// or ErrUnavailable, Run backs off and calls it again, until ctx ends. A retry keeps its age and the count of
// the keys locked so far, so it does not lose every deadlock. A victim that had to queue for the locks it got
// is likely one of a crowd, and pauses longer: up to 2 s. If the client itself has no room (see WithMaxOpen), Run returns
// that ErrUnavailable without a retry.
//
// The transaction may yield (see WithYield). If f fails with ErrYield, Run releases, waits holding nothing until the
// obstacle has gone, and calls f again. That wait counts as a call for locks under WithLockTimeout.
//
// If f fails after a timeout that thousands of others have too, Run returns up to 2 s after its release, as [Txn.Release] does.
// Once the deadline of ctx has passed, it takes no more than 250 ms in all.
//
// Once f has returned nil it may have committed, so it is never called again. Run then releases even if ctx has ended,
// waits up to 3 s for that, and returns nil or a *ReleaseError. Any other error means that f has not returned nil.
// If f fails with the ReleaseError of a nested Run, Run returns that, and does not call f again either.
// Nor does it once a Prepare may have taken effect, even one that failed, since another client may then have attached it and finished the work.
func (c *Client) Run(ctx context.Context, f func(context.Context, *Txn) error, opts ...TxnOption) error {
	t := c.begin(true, opts)
	defer func() { t.leave() }()
	var backoff holder.Backoff
	for {
		err := attempt(ctx, t, f)
		if t.owesPause.Load() {
			if ended := t.pause(ctx); ended != nil && err != nil {
				return fmt.Errorf("%w, after: %w", ended, err)
			}
		}
		var pause time.Duration
		switch {
		case err == nil:
			return t.releaseCommitted()
		case !retryable(err) || t.prepared.Load():
			return err
		case errors.Is(err, ErrDeadlock):
			pause = backoff.AfterDeadlock(time.Duration(t.waited.Load()))
		case !errors.Is(err, ErrYield):
			pause = backoff.AfterOutage()
		}
		earlier := t
		t = c.begin(true, append(slices.Clip(opts), WithRetryOf(earlier)))
		if t.standing.Store(earlier.giveUpPlace()); errors.Is(err, ErrYield) {
			t.standing.CompareAndSwap(admitted, begun) // it keeps its turn, so it waits in no lobby
		}
		if ended := t.awaitTurn(ctx, pause); ended != nil {
			t.releaseFailed(ctx, ctx) // its wait has made a branch
			return fmt.Errorf("%w, after: %w", ended, err)
		}
	}
}

// awaitTurn holds back a retry that has made no call: for up to pause, and until what the last attempt gave way to has gone.
func (t *Txn) awaitTurn(ctx context.Context, pause time.Duration) error {
	if err := clock.Sleep(ctx, rand.N(pause+1)); err != nil || !t.state().Awaits() {
		return err
	}
	return t.AwaitTurn(ctx)
}

// attempt releases t unless f succeeds.
func attempt(ctx context.Context, t *Txn, f func(context.Context, *Txn) error) error {
	succeeded := false
	defer func() {
		if !succeeded {
			t.releaseFailed(context.Background(), ctx)
		}
	}()
	err := f(ctx, t)
	succeeded = err == nil
	return err
}

// releaseFailed releases within one context, and then pauses within the caller's. The attempt's own error says more than the release's.
func (t *Txn) releaseFailed(releasing, ctx context.Context) {
	began := time.Now()
	pause, _ := t.release(releasing, releaseAfterFailure)
	if ctx.Err() == context.DeadlineExceeded { // a caller that gives each attempt a deadline retries too
		time.Sleep(min(pause, releaseAfterFailure-time.Since(began)))
	} else {
		driver.Pause(ctx, pause)
	}
}

func (t *Txn) releaseCommitted() error {
	t.leave()
	switch _, err := t.release(context.Background(), releaseAfterSuccess); err {
	case nil:
		return nil
	case context.DeadlineExceeded:
		return &ReleaseError{Err: errUnconfirmed, Prepared: t.prepared.Load()}
	default:
		return &ReleaseError{Err: err, Prepared: t.prepared.Load()}
	}
}

var errUnconfirmed = fmt.Errorf("%w: an owner has not confirmed the release within %v", ErrUnavailable, releaseAfterSuccess)

// A ReleaseError from [Client.Run] says that the function returned nil, and then Err went wrong.
// The work may have committed, so do not repeat it, and do not report it as failed.
//
// Under errors.Is it is ErrAborted if locks had been lost before the release, and never anything else.
// So look for it with errors.As before you retry after ErrAborted.
type ReleaseError struct {
	Err      error
	Prepared bool // no lease ends the locks, so they may stay until [Client.Attach] and a Release
}

func (e *ReleaseError) Error() string {
	return fmt.Sprintf("rowlock: the function has succeeded, so do not repeat it, but its release has failed: %v", e.Err)
}

// Is stands in for Unwrap, by which the error would pass for a timeout or an outage, and invite a retry.
func (e *ReleaseError) Is(target error) bool {
	return target == ErrAborted && errors.Is(e.Err, ErrAborted)
}

func retryable(err error) bool {
	if errors.Is(err, holder.ErrFull) { // first, since a surge has little else
		return false
	}
	_, committed := errors.AsType[*ReleaseError](err)
	return !committed && !errors.Is(err, holder.ErrClosed) &&
		(errors.Is(err, ErrDeadlock) || errors.Is(err, ErrAborted) || errors.Is(err, ErrUnavailable) || errors.Is(err, ErrYield))
}
