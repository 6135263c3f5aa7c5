//go:build linux || darwin

package clock

import (
	"sync/atomic"
	"time"
)

// Go's monotonic clock will not do for leases. It stops while the machine is suspended, and a time daemon slews it: chrony by up to 8.3%.
// The system can tell a steady time that has neither fault, but that takes system calls, which every lock would pay for several times.
// So Go's clock is read, and a correction is added to it.
//
// A correction lasts only briefly, because nothing shows when a slew begins. A suspension ends it at once, and the wall clock shows that:
// it goes on meanwhile, so its lead over Go's clock changes. Only that change is used, never its size, so setting the wall clock moves nothing.
// See journal/suspended-machines.md and journal/slewed-clocks.md.

const (
	// tolerance is how far the wall clock's lead may change unnoticed, and how long a measurement may take.
	tolerance = time.Millisecond
	// measureEvery keeps what a slew adds under half of the tolerance. Time can be off by MostError in all,
	// and the holder of a node's lease allows for that.
	measureEvery = 5 * time.Millisecond
)

// A reading is the two clocks that Go reads without a system call, as the time since the process began.
type reading struct{ wall, awake time.Duration }

func (r reading) lead() time.Duration { return r.wall - r.awake }

// A correction turns Go's clock into the steady one. It never changes once it is in use.
type correction struct {
	offset  time.Duration // the steady time less Go's
	lead    time.Duration // the wall clock's, when that was measured
	expires time.Duration // by Go's clock
	floor   time.Duration // the most that any correction with a higher offset has given, so that time never goes back
}

// A corrector turns readings into the steady time since the process began. It takes no lock, since a thread that was
// preempted while it measured would stop the whole process.
type corrector struct {
	read   func() reading
	steady func() time.Duration // the costly clock
	latest atomic.Pointer[correction]
}

func (c *corrector) elapsed(r reading) time.Duration {
	for {
		latest := c.latest.Load()
		if latest != nil && r.awake < latest.expires && (r.lead()-latest.lead).Abs() < tolerance {
			return max(r.awake+latest.offset, latest.floor)
		}
		r = c.measure(latest)
	}
}

// measure replaces the old correction, unless it is held up or another thread is quicker. It returns a new reading.
func (c *corrector) measure(old *correction) reading {
	before, steady, after := c.read(), c.steady(), c.read()
	if after.awake-before.awake >= tolerance {
		return after
	}
	least, most := steady-after.awake, steady-before.awake
	next := &correction{offset: least, lead: before.lead(), expires: before.awake + measureEvery}
	switch {
	case old == nil:
	case before.awake < old.expires: // other threads may still be using it, so the offset must not fall
		next.offset, next.expires, next.floor = max(old.offset, least), old.expires, old.floor
	default: // the offset changes no more than it must, so a clock that is not slewed takes no steps
		next.offset, next.floor = min(max(old.offset, least), most), max(old.floor, old.expires+old.offset)
	}
	c.latest.CompareAndSwap(old, next)
	return after
}

var (
	steadyStart = readSteady()
	start       = time.Now()
	system      = corrector{read: read, steady: func() time.Duration { return readSteady() - steadyStart }}
)

func elapsed() time.Duration {
	now := time.Now()
	if isFake := now == now.Round(0); isFake { // only under package synctest does it lack a monotonic part
		return time.Duration(now.UnixNano())
	}
	return system.elapsed(readingAt(now))
}

func read() reading { return readingAt(time.Now()) }

func readingAt(now time.Time) reading {
	return reading{wall: time.Duration(now.UnixNano() - start.UnixNano()), awake: now.Sub(start)}
}
