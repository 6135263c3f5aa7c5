package transport

import (
	"runtime"
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"

	"rowlock/internal/clock"
)

// A process spins on at most one core in so many. With fewer, a container's quota may be less than the one that it would fill.
const coresPerSpinner = 4

// A spinner lets a Poller look for more before it sleeps, since a wake-up takes longer than a short transaction's work.
// It spins only while the usual wait for a request is short, so a quiet node costs nothing, and while no other thread wants the core.
type spinner struct {
	most  atomic.Int64  // a time.Duration
	began clock.Time    // the present wait, or 0
	usual time.Duration // a moving average of the waits
	core  crowding
}

func (s *spinner) allow(most time.Duration) {
	if runtime.GOMAXPROCS(0) >= coresPerSpinner {
		s.most.Store(int64(most))
	}
}

// spin begins a wait, and reports whether poll has found something.
func (s *spinner) spin(poll func() bool) bool {
	most := time.Duration(s.most.Load())
	if most <= 0 {
		return false
	}
	s.began = clock.Now()
	if s.usual >= most || !idleCores.areEnough(s.began) {
		return false
	}
	for now := s.began; now.Sub(s.began) < most && !s.core.isCrowded(now); now = s.core.giveWay(now) {
		if poll() {
			return true
		}
	}
	return false
}

func (s *spinner) endWait() {
	if s.began != 0 {
		wait := min(clock.Now().Sub(s.began), 4*time.Duration(s.most.Load())) // one pause does not make a node quiet
		s.usual, s.began = s.usual+(wait-s.usual)/16, 0
	}
}

// crowding tells a thread that spins whether others want its core, be they threads or a virtual machine's neighbours.
//
// Linux often queues a thread that it wakes behind a running one, though other cores are idle. Behind a spinner it would wait for
// 3 ms, so a spinner gives way after every look. But then it may itself be away for that long, where a sleeper would be let in at once.
// So it counts the time that it loses against the time that it spins, and rests for longer and longer while it is in debt.
type crowding struct {
	debt  time.Duration
	rest  time.Duration // the latest
	until clock.Time
}

const (
	longestLook = 20 * time.Microsecond // after more, the thread has been away
	// Short absences may take a third of the time. Those of a whole slice go straight into the p99, and may take a twentieth.
	longAbsence, longAbsenceWeight = time.Millisecond, 10

	mostCrowded            = 200 * time.Millisecond // of debt
	leastRest, longestRest = 50 * time.Millisecond, 10 * time.Second
)

func (c *crowding) isCrowded(now clock.Time) bool { return now < c.until }

// giveWay ends a look that has found nothing.
func (c *crowding) giveWay(began clock.Time) (now clock.Time) {
	_, _, _ = unix.RawSyscall(unix.SYS_SCHED_YIELD, 0, 0, 0)
	now = clock.Now()
	c.note(now.Sub(began), now)
	return now
}

func (c *crowding) note(took time.Duration, now clock.Time) {
	switch {
	case took >= longAbsence:
		c.debt += longAbsenceWeight * took
	case took > longestLook:
		c.debt += took
	default:
		c.debt -= took / 2
	}
	switch {
	case c.debt <= 0:
		c.debt, c.rest = 0, 0
	case c.debt > mostCrowded:
		c.rest = min(max(2*c.rest, leastRest), longestRest)
		c.until, c.debt = now.Add(c.rest), mostCrowded-mostCrowded/8 // so that the next try loses one slice at most
	}
}
