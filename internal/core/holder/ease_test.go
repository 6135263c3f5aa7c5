package holder

import (
	"testing"
	"time"

	"rowlock/internal/clock"
)

func TestAReplayThatSlowsOtherCallsDoesNotGetUsedToThat(t *testing.T) {
	var e ease
	now := clock.Time(time.Hour)
	calls := func(took time.Duration, replaying bool) {
		for range 1 << 20 {
			if now = now.Add(5 * time.Microsecond); replaying {
				e.speedup(now)
			}
			e.note(took, now)
		}
	}
	calls(time.Millisecond, false)
	if calls(3*time.Millisecond, true); e.speedup(now) != leastSpeedup {
		t.Errorf("a speedup of %.1f while calls take three times as long", e.speedup(now))
	}
	if calls(3*time.Millisecond, false); e.speedup(now) < 0.9*mostSpeedup {
		t.Errorf("a speedup of %.1f, though calls take as long without a replay", e.speedup(now))
	}
}
