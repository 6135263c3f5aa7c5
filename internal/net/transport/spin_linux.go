package transport

import (
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"

	"rowlock/internal/clock"
)

// A spinner lets a Poller look for more before it sleeps, since a wake-up takes longer than a short transaction's work.
// It spins only while the usual wait for a request is short, so a quiet node costs nothing, and while cores stand idle.
type spinner struct {
	most  atomic.Int64  // a time.Duration
	began clock.Time    // the present wait, or 0
	usual time.Duration // a moving average of the waits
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
	for now := s.began; now.Sub(s.began) < most; now = giveWay() {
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

// giveWay ends a look that has found nothing. Linux often queues a thread that it wakes behind a running one, though other cores are idle.
// Behind a spinner it would wait for 3 ms.
func giveWay() (now clock.Time) {
	_, _, _ = unix.RawSyscall(unix.SYS_SCHED_YIELD, 0, 0, 0)
	return clock.Now()
}

// GiveWay is for background work. It lets such a thread run, and reports whether cores stand idle. If none do, it keeps its core: it would wait long for another.
func GiveWay(now clock.Time) bool {
	if !idleCores.areEnough(now) {
		return false
	}
	giveWay()
	return true
}
