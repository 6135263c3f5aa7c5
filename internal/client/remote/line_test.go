package remote

import (
	"context"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"rowlock/internal/core/admission"
)

func TestALineIsWideOverALongWayAndNarrowWhileStartsQueue(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const callers, roundTrip = 500, 100 * time.Millisecond
		l := newLine(admission.DefaultBurst)
		ctx, stop := context.WithCancel(t.Context())
		var out, queued atomic.Int64
		start := func() time.Duration {
			out.Add(1)
			defer out.Add(-1)
			time.Sleep(roundTrip)
			return time.Duration(queued.Load())
		}
		for range callers {
			go func() {
				for ctx.Err() == nil && l.pass(ctx, start) == nil {
				}
			}()
		}
		outAfter := func(d time.Duration) int64 {
			time.Sleep(d)
			synctest.Wait()
			return out.Load()
		}
		if n := outAfter(20 * time.Second); n != callers {
			t.Errorf("%d of %d are out, though none queues", n, callers)
		}
		queued.Store(int64(2 * slowStart))
		if n := outAfter(time.Second); n == 0 || n > callers/20 {
			t.Errorf("%d are out while they queue", n)
		}
		stop()
		if outAfter(time.Second); l.Pending() != 0 {
			t.Errorf("%d are still counted", l.Pending())
		}
	})
}
