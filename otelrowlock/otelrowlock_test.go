package otelrowlock_test

import (
	"context"
	"errors"
	"maps"
	"sync"
	"testing"
	"time"

	sdk "go.opentelemetry.io/otel/sdk/trace"
	"go.opentelemetry.io/otel/sdk/trace/tracetest"
	"go.opentelemetry.io/otel/trace"

	"rowlock"
	"rowlock/internal/node/api"
	"rowlock/lab/local"
	"rowlock/lab/local/localtest"
	"rowlock/otelrowlock"
)

// A request is a caller's span, with a cluster of its own.
type request struct {
	*testing.T
	ctx      context.Context
	cluster  *local.Cluster
	client   *rowlock.Client
	recorder *tracetest.SpanRecorder
}

func newRequest(t *testing.T) request {
	t.Parallel()
	r := request{T: t, cluster: localtest.Start(t, local.Config{Shards: 4, Budget: 3}), recorder: tracetest.NewSpanRecorder()}
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	t.Cleanup(cancel)
	r.ctx, _ = sdk.NewTracerProvider(sdk.WithSpanProcessor(r.recorder)).Tracer("test").Start(ctx, "request")
	var err error
	if r.client, err = rowlock.Dial(ctx, r.cluster.Seeds(), rowlock.WithTracer(otelrowlock.Tracer{})); err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { r.client.Close() })
	return r
}

// hold locks keys outside the trace.
func (r request) hold(label string, table rowlock.Table, keys ...int64) *rowlock.Txn {
	txn := r.client.Begin(rowlock.WithLabel(label))
	for _, key := range keys {
		if _, err := txn.Lock(r.Context(), table, rowlock.Exclusive, rowlock.Int(key)); err != nil {
			r.Fatal(err)
		}
	}
	return txn
}

func (r request) awaitWaiter() {
	for r.ctx.Err() == nil {
		if s, _ := (api.Client{}).Status(r.ctx, r.cluster.Seeds()[0]); len(s.Nodes) > 0 && s.Nodes[0].Stats != nil && s.Nodes[0].Stats.Waiters > 0 {
			return
		}
		time.Sleep(10 * time.Millisecond)
	}
}

type attributes = map[string]string

func (r request) wantSpan(want attributes) sdk.ReadOnlySpan {
	r.Helper()
	var all []attributes
	for _, span := range r.recorder.Ended() {
		got := attributes{}
		for _, a := range span.Attributes() {
			got[string(a.Key)] = a.Value.AsString()
		}
		all = append(all, got)
		if maps.Equal(got, want) && span.Name() == "rowlock wait" && span.Parent().Equal(trace.SpanContextFromContext(r.ctx)) {
			return span
		}
	}
	r.Fatalf("the trace has %v, and no %v", all, want)
	return nil
}

func wait(table rowlock.Table, txn *rowlock.Txn, more attributes) attributes {
	maps.Copy(more, attributes{"rowlock.table": table.String(), "rowlock.mode": rowlock.Exclusive.String(), "rowlock.txn.id": txn.ID().String()})
	return more
}

func TestAWaitIsASpanWithItsTableAndItsBlocker(t *testing.T) {
	r := newRequest(t)
	for _, table := range []rowlock.Table{7, rowlock.Sharded(7)} {
		settlement, txn := r.hold("settlement", table, 1, 2), r.client.Begin(rowlock.WithLabel("rent"))
		var released time.Time
		var releasing sync.WaitGroup
		releasing.Go(func() {
			r.awaitWaiter()
			released = time.Now()
			settlement.Release(r.Context())
		})
		if _, err := txn.Lock(r.ctx, table, rowlock.Exclusive, rowlock.Int(2), rowlock.Int(50)); err != nil {
			t.Fatal(err)
		}
		releasing.Wait()
		span := r.wantSpan(wait(table, txn, attributes{"rowlock.txn.label": "rent", "rowlock.blocker.id": settlement.ID().String(), "rowlock.blocker.label": "settlement"}))
		if !span.StartTime().Before(released) || !span.EndTime().After(released) {
			t.Errorf("the span is from %v to %v, and the blocker went at %v", span.StartTime(), span.EndTime(), released)
		}
	}
}

func TestEachHolderHasASpanForItsOwnShare(t *testing.T) {
	r := newRequest(t)
	first, second, txn := r.client.Begin(), r.client.Begin(), r.client.Begin()
	for _, holder := range []*rowlock.Txn{first, second} {
		if _, err := holder.Lock(r.Context(), 7, rowlock.Exclusive, rowlock.Int(int64(holder.ID().Seq))); err != nil {
			t.Fatal(err)
		}
	}
	var handedOver time.Time
	var releasing sync.WaitGroup
	releasing.Go(func() {
		r.awaitWaiter()
		handedOver = time.Now()
		first.Release(r.Context())
		time.Sleep(time.Second)
		second.Release(r.Context())
	})
	if _, err := txn.Lock(r.ctx, 7, rowlock.Exclusive, rowlock.Int(int64(first.ID().Seq)), rowlock.Int(int64(second.ID().Seq))); err != nil {
		t.Fatal(err)
	}
	releasing.Wait()
	early := r.wantSpan(wait(7, txn, attributes{"rowlock.blocker.id": first.ID().String()}))
	late := r.wantSpan(wait(7, txn, attributes{"rowlock.blocker.id": second.ID().String()}))
	if early.EndTime().Before(handedOver) || late.StartTime().Before(early.EndTime()) || late.EndTime().Sub(late.StartTime()) < time.Second/2 {
		t.Errorf("the first holder left at %v, and the spans are from %v to %v, and from %v to %v", handedOver, early.StartTime(), early.EndTime(), late.StartTime(), late.EndTime())
	}
}

func TestAWaitInAGapThatTimesOutNamesItsBlockerToo(t *testing.T) {
	r := newRequest(t)
	settlement, txn := r.hold("", 7, 10, 20, 30, 40), r.client.Begin(rowlock.WithLockTimeout(time.Second))
	if _, err := txn.Lock(r.ctx, 7, rowlock.Exclusive, rowlock.Int(15)); !errors.Is(err, rowlock.ErrTimeout) {
		t.Fatal(err)
	}
	r.wantSpan(wait(7, txn, attributes{"rowlock.blocker.id": settlement.ID().String(), "error.type": "timeout"}))
}

func TestAYieldAndTheWaitAfterItAreBothInTheTrace(t *testing.T) {
	r := newRequest(t)
	settlement := r.hold("settlement", 7, 1)
	go func() {
		r.awaitWaiter()
		payment := r.client.Begin()
		payment.Lock(r.Context(), 8, rowlock.Exclusive, rowlock.Int(1)) // once the other has yielded
		payment.Release(r.Context())
		settlement.Release(r.Context())
	}()
	var attempts []*rowlock.Txn
	err := r.client.Run(r.ctx, func(ctx context.Context, txn *rowlock.Txn) error {
		attempts = append(attempts, txn)
		_, account := txn.Lock(ctx, 8, rowlock.Exclusive, rowlock.Int(1))
		_, entry := txn.Lock(ctx, 7, rowlock.Exclusive, rowlock.Int(1))
		return errors.Join(account, entry)
	})
	if err != nil || len(attempts) != 2 {
		t.Fatal(err, len(attempts))
	}
	r.wantSpan(wait(7, attempts[0], attributes{"rowlock.blocker.id": settlement.ID().String(), "rowlock.blocker.label": "settlement", "error.type": "yield"}))
	r.wantSpan(wait(7, attempts[1], attributes{"rowlock.blocker.id": settlement.ID().String(), "rowlock.blocker.label": "settlement"}))
}

func TestAWaitForAShardThatIsAwayHasNoBlocker(t *testing.T) {
	r := newRequest(t)
	r.cluster.Kill(0)
	txn := r.client.Begin(rowlock.WithLockTimeout(300 * time.Millisecond))
	txn.Lock(r.ctx, 7, rowlock.Exclusive, rowlock.Int(1))
	r.wantSpan(wait(7, txn, attributes{"error.type": "timeout"}))
}

// A busy machine can make any call slow enough to be shown, but not all of them.
func TestCallsThatDoNotWaitAddNothing(t *testing.T) {
	r := newRequest(t)
	const calls = 100
	for table := range rowlock.Table(calls) {
		if _, err := r.client.Begin().Lock(r.ctx, table, rowlock.Exclusive, rowlock.Int(1)); err != nil {
			t.Fatal(err)
		}
	}
	for _, span := range r.recorder.Ended() {
		if took := span.EndTime().Sub(span.StartTime()); took < 100*time.Millisecond {
			t.Fatalf("a call of %v is in the trace", took)
		}
	}
}
