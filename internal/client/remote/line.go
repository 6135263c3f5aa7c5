package remote

import (
	"context"
	"math"
	"time"

	"rowlock/internal/clock"
	"rowlock/internal/core/admission"
	"rowlock/internal/core/holder"
	"rowlock/internal/net/wire"
)

// A line holds new transactions back while their node is slow to start earlier ones. A stream is served in order, so without it
// they would stand ahead of the calls and releases of those that have begun. Once that wait is longer than the callers' deadlines
// nothing commits, and their retries keep it so. journal/loads-that-outlast-their-cause.md has the figures.
//
// It has admission's rules, but not the client's Control, whose window is for calls to owners.
type line struct{ *admission.Control }

// slowStart is how long a start may queue before it narrows the window. It is far above a network's jitter.
const slowStart = wire.LongAfter / 2

func newLine(burst int) line { return line{admission.New(1, math.MaxInt, burst)} }

// pass calls start in its turn, unless that is refused or ctx ends. start returns how much longer it took than the quickest.
func (l line) pass(ctx context.Context, start func() (queued time.Duration)) error {
	if l.Admit(0, clock.Now()) != admission.Admitted {
		l.SlowRetry(func(pause time.Duration, spare <-chan struct{}) {
			select {
			case <-time.After(pause):
			case <-spare:
			case <-ctx.Done():
			}
		})
		return holder.ErrFull
	}
	defer l.Leave()
	var ticket admission.Ticket
	defer ticket.Served()
	if entry := l.Arrive(0, &ticket); entry != nil {
		w := &waiter{since: time.Now(), turn: make(chan struct{})}
		w.deadline, _ = ctx.Deadline()
		entry.Join(w)
		select {
		case <-w.turn:
		case <-ctx.Done():
			entry.Leave()
			return ctx.Err()
		}
	}
	if queued := start(); queued > slowStart {
		ticket.NoteConflict(queued, 0)
	}
	return nil
}

// A waiter is an admission.Caller.
type waiter struct {
	since, deadline time.Time
	turn            chan struct{}
}

func (w *waiter) LetIn() { close(w.turn) }

// IsLate is true from a quarter of its patience on, since all the transaction's calls have yet to follow.
func (w *waiter) IsLate() bool {
	return !w.deadline.IsZero() && time.Since(w.since) > w.deadline.Sub(w.since)/4
}
