package transport

import (
	"sync/atomic"
	"time"

	"rowlock/internal/clock"
)

// A spinner lets a reader look for more before it sleeps, since a wake-up takes longer than a short transaction's work.
// It adapts: a reader whose last sleep was long does not spin, so a quiet one costs nothing.
type spinner struct {
	most  atomic.Int64 // a time.Duration
	slept clock.Time   // when the present sleep began, or 0
	quiet bool
}

// spin reports whether poll has found something. If not, woke must follow the sleep.
func (s *spinner) spin(poll func() bool) bool {
	most := time.Duration(s.most.Load())
	if most <= 0 {
		return false
	}
	now := clock.Now()
	for end := now.Add(most); !s.quiet && now < end; now = clock.Now() {
		if poll() {
			return true
		}
	}
	s.slept = now
	return false
}

func (s *spinner) woke() {
	if s.slept != 0 {
		s.quiet, s.slept = clock.Now().Sub(s.slept) > time.Duration(s.most.Load()), 0
	}
}
