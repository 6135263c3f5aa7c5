// Package otelrowlock puts each wait for a lock into the caller's OpenTelemetry trace:
//
//	client, err := rowlock.Dial(ctx, seeds, rowlock.WithTracer(otelrowlock.Tracer{}))
//
// A call that waits becomes a span named "rowlock wait", under the span of its context. If several were in its way in turn, each has
// a span for its own share. A call that does not wait adds nothing, and one whose context has no span that is being recorded is not traced at all.
// The attributes are:
//
//	rowlock.table, rowlock.mode              what the call asked for
//	rowlock.txn.id, rowlock.txn.label        its own transaction
//	rowlock.blocker.id, .blocker.label       who was in its way, if that is known: see [rowlock.LockWait]
//	error.type                               on its last span, if it failed: deadlock, yield, timeout, aborted, unavailable, canceled or other
//
// The ids are those that "rowlock locks" shows and "rowlock kill" takes. Keys are left out, since they may be personal data.
// To find a blocker's own trace, add [Txn] to the span that it runs under, and search for its id.
package otelrowlock

import (
	"context"
	"errors"

	"go.opentelemetry.io/otel/attribute"
	"go.opentelemetry.io/otel/codes"
	"go.opentelemetry.io/otel/trace"

	"rowlock"
)

// A Tracer is a [rowlock.Tracer]. It needs no setting up, because it uses the provider of the caller's span.
type Tracer struct{}

// Txn returns the attribute that names a transaction.
func Txn(id rowlock.TxnID) attribute.KeyValue { return attribute.Stringer("rowlock.txn.id", id) }

// Traces reports whether ctx has a span that is being recorded.
func (Tracer) Traces(ctx context.Context) bool { return trace.SpanFromContext(ctx).IsRecording() }

// Waited records the span.
func (Tracer) Waited(ctx context.Context, w rowlock.LockWait) {
	attributes := []attribute.KeyValue{attribute.Stringer("rowlock.table", w.Table), attribute.Stringer("rowlock.mode", w.Mode), Txn(w.Waiter)}
	if w.Label != "" {
		attributes = append(attributes, attribute.String("rowlock.txn.label", w.Label))
	}
	if w.Holder != (rowlock.TxnID{}) {
		attributes = append(attributes, attribute.Stringer("rowlock.blocker.id", w.Holder))
	}
	if w.HolderLabel != "" {
		attributes = append(attributes, attribute.String("rowlock.blocker.label", w.HolderLabel))
	}
	tracer := trace.SpanFromContext(ctx).TracerProvider().Tracer("rowlock/otelrowlock")
	_, span := tracer.Start(ctx, "rowlock wait", trace.WithTimestamp(w.Began), trace.WithSpanKind(trace.SpanKindClient), trace.WithAttributes(attributes...))
	if w.Err != nil {
		kind := kindOf(w.Err)
		span.SetAttributes(attribute.String("error.type", kind))
		span.SetStatus(codes.Error, kind) // the error's own text has keys in it
	}
	span.End(trace.WithTimestamp(w.Ended))
}

// kinds is in order, since an error can be of several.
var kinds = []struct {
	err  error
	name string
}{
	{rowlock.ErrDeadlock, "deadlock"}, {rowlock.ErrYield, "yield"}, {rowlock.ErrAborted, "aborted"}, {rowlock.ErrUnavailable, "unavailable"},
	{context.DeadlineExceeded, "timeout"}, {context.Canceled, "canceled"},
}

func kindOf(err error) string {
	for _, kind := range kinds {
		if errors.Is(err, kind.err) {
			return kind.name
		}
	}
	return "other"
}
