package driver

import (
	"context"
	"testing"
	"time"

	"rowlock/internal/clock"
	"rowlock/internal/core/holder"
	"rowlock/internal/core/keyspace"
)

func TestALeadingCallEndsWithItsContextOrTimeout(t *testing.T) {
	_, addr := startNode(t, "ours/1", "127.0.0.1:0", "")
	d := startPool(t, addr).Pick(0, clock.Now())
	if err := tryLock(t.Context(), d, 1); err != nil {
		t.Fatal(err)
	}
	for _, tc := range []struct {
		cancelAfter, timeout time.Duration
		want                 error
	}{
		{time.Millisecond, 0, context.Canceled},
		{3 * holder.TickEvery, time.Hour, context.Canceled},
		{time.Minute, nearDeadline, context.DeadlineExceeded},
	} {
		began, c := time.Now(), NewCall()
		ctx, cancel := context.WithCancel(t.Context())
		defer time.AfterFunc(tc.cancelAfter, cancel).Stop()
		_ = c.SetLock(d.Shards(), 0, keyspace.Exclusive, false, []keyspace.Key{keyspace.Int(1)})
		err := d.DoWithin(ctx, &holder.Txn{Seq: lastSeq.Add(1)}, c, tc.timeout)
		if took := time.Since(began); err != tc.want || took < min(tc.cancelAfter, tc.timeout) || !c.leads {
			t.Errorf("%+v: %v after %v; it led: %v", tc, err, took, c.leads)
		}
	}
}
