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
	if setIdleCores(t, false); s.spin(finds) {
		t.Error("it spins on a busy machine")
	}
}

func TestSpinningBeginsWithManyIdleCoresAndEndsWithFew(t *testing.T) {
	const cores = 11
	var g idleGauge
	now, idle := clock.Time(time.Hour), cores*time.Hour
	for i, step := range []struct {
		idleCores time.Duration
		enough    bool
	}{{10, false}, {3, false}, {5, true}, {3, true}, {2, false}, {3, false}, {5, true}} {
		now, idle = now.Add(time.Second), idle+step.idleCores*time.Second
		if g.note(idle, cores, now); g.enough.Load() != step.enough {
			t.Errorf("reading %d, of %d idle cores: enough is %v", i, step.idleCores, !step.enough)
		}
	}
}

func TestAProcessThatIsConfinedToOneCoreStopsSpinning(t *testing.T) {
	var g idleGauge
	g.note(0, 8, clock.Time(time.Second))
	g.note(8*time.Second, 8, clock.Time(2*time.Second))
	began := g.enough.Load()
	if g.note(9*time.Second, 1, clock.Time(3*time.Second)); !began || g.enough.Load() {
		t.Errorf("it spun on eight cores: %v; and on one: %v", began, g.enough.Load())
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
