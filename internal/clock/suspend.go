//go:build linux || darwin

package clock

import (
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"
)

// Go's monotonic clock stops while the machine is suspended. The system has one that goes on, but reading it takes a
// system call, which every lock would pay for several times. So Go's clock is read, and a correction is added to it.
//
// The wall clock says when to work the correction out again: it goes on during a suspension too, so its lead over Go's
// clock changes. Only that change is used, never its size. A wall clock that is set costs one system call and moves nothing.
// See journal/suspended-machines.md.

// tolerance is how far the wall clock's lead may change unnoticed. Time can be short by twice this,
// which the Discount of the shortest lease covers.
const tolerance = time.Millisecond

// A reading is the two clocks that Go reads without a system call, as the time since the process began.
type reading struct{ wall, awake time.Duration }

func (r reading) lead() time.Duration { return r.wall - r.awake }

// A correction is the time that was spent suspended, and the wall clock's lead when that was measured.
type correction struct{ suspended, lead time.Duration }

// A corrector turns readings into the time since the process began, suspensions included.
type corrector struct {
	read       func() reading
	continuous func() time.Duration // the costly clock

	mu     sync.Mutex // for writing latest
	latest atomic.Pointer[correction]
}

func (c *corrector) elapsed(r reading) time.Duration {
	if latest := c.latest.Load(); latest != nil && (r.lead()-latest.lead).Abs() < tolerance {
		return r.awake + latest.suspended
	}
	return c.measure()
}

// measure reads the costly clock between the wall clock and Go's. If the thread is held up in between, suspended comes
// out too small, but then so does lead, and the next reading measures again.
func (c *corrector) measure() time.Duration {
	c.mu.Lock()
	defer c.mu.Unlock()
	wall := c.read().wall
	continuous := c.continuous()
	awake := c.read().awake
	next := &correction{suspended: continuous - awake, lead: wall - awake}
	if latest := c.latest.Load(); latest != nil {
		next.suspended = max(next.suspended, latest.suspended) // time never goes back
	}
	c.latest.Store(next)
	return awake + next.suspended
}

var (
	continuousStart = readContinuous()
	start           = time.Now()
	system          = corrector{read: read, continuous: func() time.Duration { return readContinuous() - continuousStart }}
)

func elapsed() time.Duration { return system.elapsed(read()) }

func read() reading {
	now := time.Now()
	return reading{wall: time.Duration(now.UnixNano() - start.UnixNano()), awake: now.Sub(start)}
}

func readContinuous() time.Duration {
	var t unix.Timespec
	if err := unix.ClockGettime(continuousClock, &t); err != nil {
		panic("clock: " + err.Error()) // every kernel that Go runs on has this clock
	}
	return time.Duration(t.Nano())
}
