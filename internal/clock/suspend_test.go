//go:build linux || darwin

package clock

import (
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"testing"
	"time"
)

// A machine is the three clocks of a kernel, for a test cannot suspend or slew the one that it runs on.
type machine struct {
	reading
	steady  time.Duration
	between func()  // what happens after each clock is read
	slew    float64 // what a time daemon adds to the rate of the clocks that Go reads
	calls   int
}

func (m *machine) run(d time.Duration) {
	slewed := d + time.Duration(m.slew*float64(d))
	m.wall, m.awake, m.steady = m.wall+slewed, m.awake+slewed, m.steady+d
}

func (m *machine) suspend(d time.Duration) { m.wall += d; m.steady += d }

func (m *machine) clock() func() time.Duration {
	get := func(clock *time.Duration) time.Duration {
		defer m.between()
		return *clock
	}
	c := &corrector{
		read:   func() reading { return reading{wall: get(&m.wall), awake: get(&m.awake)} },
		steady: func() time.Duration { m.calls++; return get(&m.steady) },
	}
	return func() time.Duration { return c.elapsed(c.read()) }
}

func TestTheFirstReadingAfterASuspensionCountsIt(t *testing.T) {
	m := &machine{between: func() {}}
	now := m.clock()
	for _, step := range []struct {
		what  string
		do    func()
		want  time.Duration
		calls int
	}{
		{"the start", func() {}, 0, 1},
		{"running", func() { m.run(time.Millisecond) }, time.Millisecond, 1},
		{"a suspension", func() { m.suspend(time.Minute) }, time.Minute + time.Millisecond, 2},
		{"running on", func() { m.run(time.Millisecond) }, time.Minute + 2*time.Millisecond, 2},
		{"setting the wall clock forward", func() { m.wall += time.Hour }, time.Minute + 2*time.Millisecond, 3},
		{"setting it back", func() { m.wall -= 48 * time.Hour }, time.Minute + 2*time.Millisecond, 4},
	} {
		step.do()
		if got := now(); got != step.want || m.calls != step.calls {
			t.Errorf("after %s: %v and %d system calls, want %v and %d", step.what, got, m.calls, step.want, step.calls)
		}
	}
}

// chrony slews by up to a twelfth by default.
func TestASlewDoesNotChangeTheRate(t *testing.T) {
	for _, slew := range []float64{-1. / 12, 1. / 12} {
		m := &machine{between: func() {}, slew: slew}
		now, last := m.clock(), time.Duration(0)
		for range 10_000 {
			m.run(100 * time.Microsecond)
			got := now()
			if got < last || (got-m.steady).Abs() > tolerance/2 {
				t.Fatalf("under a slew of %.3f it reads %v after %v, at %v", slew, got, last, m.steady)
			}
			last = got
		}
		if m.calls > 250 {
			t.Errorf("a second took %d measurements", m.calls)
		}
	}
}

func TestATimeForAUserEndsInTimeOnASlowedClock(t *testing.T) {
	m := &machine{slew: -1. / 12}
	if m.run(time.Second); m.awake+1 < ForSlewedClock(time.Second) {
		t.Errorf("after a second the user's clock reads %v, and it was given %v", m.awake, ForSlewedClock(time.Second))
	}
}

func TestTimeKeepsUpWhateverComesBetweenTwoClocks(t *testing.T) {
	t.Run("no slew", func(t *testing.T) { wantTimeToKeepUp(t, 0, 2*tolerance, 0) })
	t.Run("slews come and go", func(t *testing.T) { wantTimeToKeepUp(t, 1./12, 3*tolerance, 2*tolerance) })
}

func wantTimeToKeepUp(t *testing.T, slew float64, mostBehind, mostAhead time.Duration) {
	random := rand.New(rand.NewPCG(1, 1))
	m := new(machine)
	m.between = func() {
		switch d := time.Duration(random.Int64N(int64(time.Microsecond) << random.IntN(24))); random.IntN(12) {
		case 0:
			m.suspend(d)
		case 1, 2:
			m.run(d)
		case 3:
			m.slew = float64(random.IntN(3)-1) * slew
		}
	}
	now := m.clock()
	var last time.Duration
	for range 1_000_000 {
		before := m.steady
		got := now()
		if got < last || got < before-mostBehind || got > m.steady+mostAhead {
			t.Fatalf("it reads %v after %v, between %v and %v", got, last, before, m.steady)
		}
		last = got
	}
}

func TestNowKeepsPaceWithTheSystemsClock(t *testing.T) {
	for range 100_000 {
		before, now, after := system.steady(), Now().Sub(Time(time.Hour)), system.steady()
		if now < before-2*tolerance || now > after+tolerance {
			t.Fatalf("it reads %v, between %v and %v", now, before, after)
		}
	}
}

func TestNowNeverGoesBackAcrossThreads(t *testing.T) {
	// Go's clock is fast by a twelfth here, so each measurement lowers the offset.
	c := &corrector{read: read, steady: func() time.Duration { return system.steady() * 12 / 13 }}
	var latest atomic.Int64
	var threads sync.WaitGroup
	for range 4 {
		threads.Go(func() {
			for range 500_000 {
				seen := latest.Load()
				now := int64(c.elapsed(read()))
				if now < seen {
					t.Errorf("it reads %d after %d", now, seen)
					return
				}
				latest.CompareAndSwap(seen, now)
			}
		})
	}
	threads.Wait()
}

func BenchmarkNow(b *testing.B) {
	b.Run("corrected", func(b *testing.B) {
		for b.Loop() {
			Now()
		}
	})
	b.Run("uncorrected", func(b *testing.B) {
		for b.Loop() {
			_ = time.Since(start)
		}
	})
	b.Run("system call", func(b *testing.B) {
		for b.Loop() {
			readSteady()
		}
	})
}
