package holder

import (
	"math"
	"testing"
	"time"
)

func TestOnlyAVictimThatQueuedBacksOffForLong(t *testing.T) {
	const ms = time.Millisecond
	var b Backoff
	for i, step := range []struct{ got, want time.Duration }{
		{b.AfterDeadlock(0), ms / 2},
		{b.AfterDeadlock(5 * ms), ms},
		{b.AfterDeadlock(15 * ms), 320 * ms},
		{b.AfterDeadlock(0), 640 * ms},
		{b.AfterOutage(), 200 * ms},
		{b.AfterDeadlock(math.MaxInt64), 2 * time.Second},
		{b.AfterDeadlock(0), 2 * time.Second},
	} {
		if step.got != step.want {
			t.Errorf("step %d: %v, want %v", i, step.got, step.want)
		}
	}
}
