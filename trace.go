package rowlock

import (
	"context"
	"slices"
	"time"

	"rowlock/internal/client/driver"
	"rowlock/internal/clock"
	"rowlock/internal/core/holder"
	"rowlock/internal/net/wire"
)

// A Tracer is told of the calls for locks that had to wait. Package rowlock/otelrowlock has one for OpenTelemetry.
// Its methods are called with the call's context and in its goroutine, so they must be quick and safe for concurrent use.
type Tracer interface {
	// Traces reports whether to trace a call that is about to be made. If that call waits, its owner sends a message for each holder.
	Traces(ctx context.Context) bool
	// Waited is called just before a traced call returns, if it stood in a queue, or took over 100 ms for any other reason.
	// It is called once for each transaction that was in the way.
	Waited(ctx context.Context, wait LockWait)
}

// WithTracer has the client tell tracer of its transactions' waits. Without one, nothing is measured or sent for that.
//
// A tracer shows whom a slow request waited for. It is off by default because it needs somewhere to report to, and each traced
// wait costs a message. Turn it on if the application is traced. Neither that gain nor that cost was measured; without a tracer a
// short transaction took 4.7 to 4.9 µs, as it did before there was one (journal/tracing-waits.md).
func WithTracer(tracer Tracer) Option { return func(o *options) { o.tracer = tracer } }

// A LockWait is one transaction's share of a call's wait. The shares of a call follow one another, from its beginning to its end.
type LockWait struct {
	// Its Holder was in the way, by a lock or by a call ahead in the queue. There is none for the time in which the table was jammed,
	// its shard was away or overloaded, or the key went through many hands.
	Wait
	HolderLabel  string
	Began, Ended time.Time
	Err          error // what the call returned, in its last share
}

// traced is doInTime for a call that the tracer wants to hear of.
func (t *Txn) traced(ctx context.Context, call *driver.Call) error {
	call.Traced = true
	began, from := time.Now(), clock.Now()
	err := t.doInTime(ctx, call)
	took, shares := time.Since(began), call.Shares
	if len(shares) == 0 && call.Blocker == nil && took <= wire.LongAfter {
		return err
	} else if len(shares) == 0 || shares[0].From.Sub(from) > wire.LongAfter { // it was held up before any holder was in its way
		shares = slices.Insert(shares, 0, holder.Share{Blocker: call.Blocker})
	}
	ended := began
	for i, share := range shares {
		w := LockWait{Began: ended, Ended: began.Add(took), Err: err}
		if i+1 < len(shares) {
			w.Ended, w.Err = began.Add(min(shares[i+1].From.Sub(from), took)), nil
		}
		if ended = w.Ended; share.Blocker != nil {
			w.Wait, w.HolderLabel = share.Blocker.Wait, share.Blocker.HolderLabel
		} else if w.Table, w.Mode = call.Asked(); i > 0 && shares[i-1].Blocker != nil {
			w.Table, w.Mode = shares[i-1].Blocker.Table, shares[i-1].Blocker.Mode
		}
		w.Waiter, w.Label = t.ID(), t.state().Label
		t.client.tracer.Waited(ctx, w)
	}
	return err
}
