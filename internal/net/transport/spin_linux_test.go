package transport

import (
	"math"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"rowlock/internal/clock"
)

// setIdleCores fixes what the gauge says, until the test ends.
func setIdleCores(t *testing.T, enough bool) {
	idleCores.mu.Lock()
	defer idleCores.mu.Unlock()
	idleCores.next.Store(math.MaxInt64)
	idleCores.enough.Store(enough)
	t.Cleanup(func() { idleCores.next.Store(0) })
}

func TestANodeSpinsOnlyWhileWaitsAreShortAndCoresAreFree(t *testing.T) {
	setIdleCores(t, true)
	var s spinner
	finds := func() bool { return true }
	wait := func(times int, each time.Duration) {
		for range times {
			s.began = clock.Now().Add(-each)
			s.endWait()
		}
	}
	if s.spin(finds) {
		t.Error("it spins without leave")
	}
	s.most.Store(int64(time.Minute))
	if wait(1, 30*time.Minute); !s.spin(finds) {
		t.Error("one pause has stopped it")
	}
	if wait(10, 30*time.Minute); s.spin(finds) {
		t.Error("it spins although waits are long")
	}
	if wait(30, 0); !s.spin(finds) {
		t.Error("it does not spin again once waits are short")
	}
	if s.core.until = math.MaxInt64; s.spin(finds) {
		t.Error("it spins on a crowded core")
	}
	s.core.until = 0
	if setIdleCores(t, false); s.spin(finds) {
		t.Error("it spins on a busy machine")
	}
}

func TestASpinnerRestsIfItLosesItsCoreTooOften(t *testing.T) {
	const look = 10 * time.Microsecond
	for name, c := range map[string]struct {
		away, every time.Duration
		rests       bool
	}{
		"threads that pass by":       {200 * time.Microsecond, time.Millisecond, false},
		"a collection now and then":  {5 * time.Millisecond, 500 * time.Millisecond, false},
		"another spinner":            {100 * time.Microsecond, 100 * time.Microsecond, true},
		"a thread that never sleeps": {3 * time.Millisecond, look, true},
		"a host that is short":       {4 * time.Millisecond, 30 * time.Millisecond, true},
	} {
		t.Run(name, func(t *testing.T) {
			var core crowding
			var rested time.Duration
			now := clock.Time(1)
			pass := func(took time.Duration) {
				now = now.Add(took)
				if core.note(took, now); core.isCrowded(now) {
					rested, now = rested+core.until.Sub(now), core.until
				}
			}
			for now < clock.Time(time.Minute) {
				for range c.every / look {
					pass(look)
				}
				pass(c.away)
			}
			if share := float64(rested) / float64(now); c.rests && share < 0.95 || !c.rests && share > 0 {
				t.Errorf("it rested for %.1f%% of the time", 100*share)
			}
			for range time.Second / look {
				pass(look)
			}
			if pass(time.Second); core.rest != leastRest {
				t.Errorf("after a second to itself, one pause makes it rest for %v", core.rest)
			}
		})
	}
}

func TestSpinningBeginsWithManyIdleCoresAndEndsWithFew(t *testing.T) {
	const cores = 11
	var g idleGauge
	now, idle := clock.Time(time.Hour), cores*time.Hour
	for i, step := range []struct {
		idleCores time.Duration
		enough    bool
	}{{10, false}, {2, false}, {4, true}, {2, true}, {1, false}, {2, false}, {4, true}} {
		now, idle = now.Add(time.Second), idle+step.idleCores*time.Second
		if g.note(idle, cores, now); g.enough.Load() != step.enough {
			t.Errorf("reading %d, of %d idle cores: enough is %v", i, step.idleCores, !step.enough)
		}
	}
}

func TestOnlyTheAllowedCoresCountAsIdle(t *testing.T) {
	var allowed unix.CPUSet
	allowed.Set(0)
	allowed.Set(12)
	const stat = "cpu  9 9 9 9000 9\ncpu0 1 2 3 100 5\ncpu1 1 2 3 7000 5\ncpu12 1 2 3 50 5\nintr 1 2 3 4 5\n"
	if idle, cores := idleTime(stat, &allowed); idle != 1500*time.Millisecond || cores != 2 {
		t.Errorf("%d cores were idle for %v", cores, idle)
	}
}
