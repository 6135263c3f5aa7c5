package driver

import (
	"context"
	"time"

	"rowlock/internal/clock"
)

// At a driver with few transactions open, a caller reads the replies itself until its own has come (transport.Group.Lead).
// It sets no timer meanwhile, since that too would wake a thread. Instead each tick recalls it, and it then waits as other callers do.

// takeLead reports whether lead must follow the call's submission.
func (d *Driver) takeLead(timeout time.Duration) bool {
	isNear := 0 < timeout && timeout < nearDeadline
	return !isNear && d.readers != nil && !d.manyOpen.Load() && d.readers.TakeLead()
}

// lead returns once c has finished, ctx has ended or a tick has come. It takes the time off the timeout.
func (d *Driver) lead(ctx context.Context, c *Call, timeout *time.Duration) {
	if ctx.Done() != nil {
		defer context.AfterFunc(ctx, d.readers.Recall)()
	}
	began := clock.Now()
	if d.readers.Lead(); len(c.done) == 0 && *timeout > 0 {
		*timeout = max(*timeout-clock.Now().Sub(began), 1)
	}
}

// handBack wakes the caller of c, which has finished.
func (d *Driver) handBack(c *Call) {
	leads := c.leads // afterwards c is its caller's
	if c.done <- struct{}{}; leads {
		d.readers.Recall()
	}
}
