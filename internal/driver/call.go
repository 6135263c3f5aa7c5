package driver

import (
	"context"
	"sync"
	"time"

	"rowlock/internal/clock"
	"rowlock/internal/holder"
)

// withdrawPatience is how long a caller whose context has ended waits to hear whether the grant won the race.
const withdrawPatience = 150 * time.Millisecond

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
	d.submit(c)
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

// With calls f with the holder to itself, perhaps on another goroutine.
func (d *Driver) With(f func(*holder.Holder, clock.Time)) {
	c := NewCall()
	defer c.Free()
	c.step = f
	d.submit(c)
	<-c.done
}

// submit has c started by whoever takes the mutex next. Only the caller that finds the inbox empty goes for it,
// so that a crowd of callers cannot queue on the mutex ahead of the replies and renewals that they all depend on.
func (d *Driver) submit(c *Call) {
	for {
		ahead := d.inbox.Load()
		if c.next = ahead; !d.inbox.CompareAndSwap(ahead, c) {
			continue
		}
		if ahead == nil {
			d.lock()
			d.unlockAs(true)
		}
		return
	}
}

// startSubmitted empties the inbox, oldest first. The mutex is held.
func (d *Driver) startSubmitted(c *Call, now clock.Time) {
	var oldest *Call
	for c != nil {
		c.next, oldest, c = oldest, c, c.next
	}
	for oldest != nil {
		c, t, step := oldest, oldest.txn, oldest.step
		oldest, c.next, c.txn, c.step = c.next, nil, nil, nil
		if step != nil {
			step(d.holder, now)
			d.finished = append(d.finished, c)
		} else {
			d.holder.Start(t, &c.Call, now)
		}
	}
}

func (d *Driver) withdraw(c *Call) {
	d.With(func(h *holder.Holder, now clock.Time) { h.Withdraw(&c.Call, now) })
	patience := time.NewTimer(withdrawPatience)
	defer patience.Stop()
	select {
	case <-c.done:
	case <-patience.C:
		d.With(func(h *holder.Holder, now clock.Time) { h.Abandon(&c.Call, now) })
		<-c.done
	}
}
