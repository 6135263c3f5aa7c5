package placement

import (
	"testing"
	"time"
)

func TestOnlyALargeCrowdIsSlowedOrStaggered(t *testing.T) {
	for crowd, want := range map[Crowd]time.Duration{0: time.Second, 100: time.Second, 1000: 10 * time.Second} {
		if wait, stagger := crowd.Stretch(time.Second), crowd.Stagger(time.Second); wait != want || stagger > want-time.Second {
			t.Errorf("one of %d nodes waits %v, and is staggered by %v", crowd, wait, stagger)
		}
	}
}
