package workload

import (
	"context"
	"sync/atomic"
	"testing"
	"time"

	"rowlock/internal/clock"
)

func TestARampThinsOnlyTheFirstArrivals(t *testing.T) {
	start := clock.Now().Add(-2 * time.Second) // so all are due at once
	env := Env{Start: start, End: start.Add(2 * time.Second), ramp: time.Second}
	var seconds [2]atomic.Int64
	env.openLoop(t.Context(), Bystander, 10_000, func(_ context.Context, _ uint64, due clock.Time) { seconds[due.Sub(start)/time.Second].Add(1) })
	if first, second := seconds[0].Load(), seconds[1].Load(); first < 5000 || first > 6000 || second < 9500 || second > 10_500 {
		t.Errorf("%d came in the first second, and %d in the next", first, second)
	}
}
