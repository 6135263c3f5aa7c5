package rowlock

import (
	"context"
	"time"

	"rowlock/internal/client/driver"
	"rowlock/internal/net/wire"
)

// A Tracer is told of the calls for locks that had to wait. Package rowlock/otelrowlock has one for OpenTelemetry.
// Its methods are called with the call's context and in its goroutine, so they must be quick and safe for concurrent use.
type Tracer interface {
	// Traces reports whether to trace a call that is about to be made. If that call waits, its owner sends one more message.
	Traces(ctx context.Context) bool
	// Waited is called just before a traced call returns, if it stood in a queue, or took over 100 ms for any other reason.
	Waited(ctx context.Context, wait LockWait)
}

// WithTracer has the client tell tracer of its transactions' waits. Without one, nothing is measured or sent for that.
//
// A tracer shows whom a slow request waited for. It is off by default because it needs somewhere to report to, and each traced
// wait costs a message. Turn it on if the application is traced. Neither that gain nor that cost was measured; without a tracer a
// short transaction took 4.7 to 4.9 µs, as it did before there was one (journal/tracing-waits.md).
func WithTracer(tracer Tracer) Option { return func(o *options) { o.tracer = tracer } }

// A LockWait describes one call that waited.
type LockWait struct {
	// Its Holder is one that was in the way when the wait began, by a lock or by a call ahead in the queue.
	// There is none if the table was jammed, or its shard was away or overloaded.
	Wait
	HolderLabel  string
	Began, Ended time.Time // the whole call
	Err          error     // what the call returned
}

// traced is doInTime for a call that the tracer wants to hear of.
func (t *Txn) traced(ctx context.Context, call *driver.Call) error {
	call.Traced = true
	w := LockWait{Began: time.Now()}
	w.Err = t.doInTime(ctx, call)
	w.Ended = time.Now()
	switch {
	case call.Blocker != nil:
		w.Wait, w.HolderLabel = call.Blocker.Wait, call.Blocker.HolderLabel
	case w.Ended.Sub(w.Began) > wire.LongAfter:
		w.Table, w.Mode = call.Asked()
	default:
		return w.Err
	}
	w.Waiter, w.Label = t.ID(), t.state().Label
	t.client.tracer.Waited(ctx, w)
	return w.Err
}
