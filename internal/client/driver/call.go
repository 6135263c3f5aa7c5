package driver

import (
	"context"
	"sync"
	"time"

	"rowlock/internal/clock"
	"rowlock/internal/core/holder"
)

// A Call is a holder.Call that a goroutine can wait for.
type Call struct {
	holder.Call
	done chan struct{}
	txn  *holder.Txn                      // until it is started
	step func(*holder.Holder, clock.Time) // to run instead
	next *Call                            // in Driver.inbox
}

var calls = sync.Pool{New: func() any {
	c := &Call{done: make(chan struct{}, 1)}
	c.Data = c
	return c
}}

// NewCall returns a Call to fill in, pass to Do, and Free.
func NewCall() *Call { return calls.Get().(*Call) }

// Free gives c back for reuse. The slices in its outcome stay the caller's.
func (c *Call) Free() {
	c.Trim()
	calls.Put(c)
}

// Do runs c for t, and withdraws it if ctx ends first.
func (d *Driver) Do(ctx context.Context, t *holder.Txn, c *Call) error {
	c.txn = t
	d.submit(c, true)
	ended := ctx.Done()
	if ended == nil {
		<-c.done
		return c.Err
	}
	select {
	case <-c.done:
		return c.Err
	case <-ended:
	}
	if d.withdraw(c); c.Err == holder.ErrWithdrawn {
		return ctx.Err()
	}
	return c.Err
}

func (d *Driver) withdraw(c *Call) {
	d.With(func(h *holder.Holder, now clock.Time) { h.Withdraw(&c.Call, now) })
	patience := time.NewTimer(holder.WithdrawPatience)
	defer patience.Stop()
	select {
	case <-c.done:
	case <-patience.C:
		d.With(func(h *holder.Holder, now clock.Time) { h.Abandon(&c.Call, now) })
		<-c.done
	}
}
