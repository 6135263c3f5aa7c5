//go:build linux || darwin

package clock

import (
	"math/rand/v2"
	"testing"
	"time"
)

// A machine is the three clocks of a kernel, for a test cannot suspend the one that it runs on.
type machine struct {
	reading
	continuous time.Duration
	between    func() // what happens after each clock is read
	calls      int
}

func (m *machine) run(d time.Duration)     { m.suspend(d); m.awake += d }
func (m *machine) suspend(d time.Duration) { m.wall += d; m.continuous += d }

func (m *machine) clock() func() time.Duration {
	get := func(clock *time.Duration) time.Duration {
		defer m.between()
		return *clock
	}
	c := &corrector{
		read:       func() reading { return reading{wall: get(&m.wall), awake: get(&m.awake)} },
		continuous: func() time.Duration { m.calls++; return get(&m.continuous) },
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
		{"running", func() { m.run(time.Second) }, time.Second, 1},
		{"a suspension", func() { m.suspend(time.Minute) }, 61 * time.Second, 2},
		{"running on", func() { m.run(time.Second) }, 62 * time.Second, 2},
		{"setting the wall clock forward", func() { m.wall += time.Hour }, 62 * time.Second, 3},
		{"setting it back", func() { m.wall -= 48 * time.Hour }, 62 * time.Second, 4},
	} {
		step.do()
		if got := now(); got != step.want || m.calls != step.calls {
			t.Errorf("after %s: %v and %d system calls, want %v and %d", step.what, got, m.calls, step.want, step.calls)
		}
	}
}

func TestTimeKeepsUpWhateverComesBetweenTwoClocks(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 1))
	m := new(machine)
	m.between = func() {
		switch d := time.Duration(random.Int64N(int64(time.Microsecond) << random.IntN(24))); random.IntN(12) {
		case 0:
			m.suspend(d)
		case 1, 2:
			m.run(d)
		}
	}
	now := m.clock()
	var last time.Duration
	for range 1_000_000 {
		before := m.continuous
		got := now()
		if got < last || got < before-2*tolerance || got > m.continuous {
			t.Fatalf("it reads %v after %v, between %v and %v", got, last, before, m.continuous)
		}
		last = got
	}
}

func TestNowKeepsPaceWithTheSystemsClock(t *testing.T) {
	for range 100_000 {
		before, now, after := system.continuous(), Now().Sub(Time(time.Hour)), system.continuous()
		if now < before-2*tolerance || now > after+tolerance {
			t.Fatalf("it reads %v, between %v and %v", now, before, after)
		}
	}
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
			readContinuous()
		}
	})
}
