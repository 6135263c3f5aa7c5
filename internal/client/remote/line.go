package remote

import (
	"context"
	"math"
	"time"

	"rowlock/internal/clock"
	"rowlock/internal/core/admission"
	"rowlock/internal/core/holder"
)

// mostBeginning is the window that docs/api.md advises for a stream.
const mostBeginning = 128

// A line holds new transactions back while a node has yet to start mostBeginning earlier ones. A stream is served in order, so
// without it they would stand ahead of the calls and releases of those that have begun. Once that wait is longer than the callers'
// deadlines nothing commits, and their retries keep it so. journal/loads-that-outlast-their-cause.md has the figures.
type line struct {
	pile   *admission.Control // bounds those who wait. It is not the client's own, whose window is for calls to owners
	window chan struct{}
}

func newLine(burst int) *line {
	return &line{pile: admission.New(1, math.MaxInt, burst), window: make(chan struct{}, mostBeginning)}
}

// enter waits for a place in the window. Unless it fails, leave must follow.
func (l *line) enter(ctx context.Context) error {
	if l.pile.Admit(0, clock.Now()) != admission.Admitted {
		l.pile.SlowRetry(func(pause time.Duration, spare <-chan struct{}) {
			select {
			case <-time.After(pause):
			case <-spare:
			case <-ctx.Done():
			}
		})
		return holder.ErrFull
	}
	defer l.pile.Leave()
	ticket := l.pile.Enter(0)
	defer ticket.Served()
	select {
	case l.window <- struct{}{}:
		return nil
	case <-ctx.Done():
		return ctx.Err()
	}
}

func (l *line) leave() { <-l.window }
