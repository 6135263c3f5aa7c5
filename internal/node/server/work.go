package server

import (
	"runtime"
	"time"

	"rowlock/internal/clock"
	"rowlock/internal/net/transport"
)

// Deferred work rests after so long. Giving up a mutex between slices is not enough: on a node with few cores,
// the thread that polls also needs one to be free when a request comes.
//
// Work that gives way holds no mutex, and does not count while cores stand idle. With rests it fell behind a settlement.
const (
	workBeforeRest = time.Millisecond
	rest           = time.Millisecond // no sleep is shorter
)

// work gives the owner the time, and the slices of its deferred work.
func (s *Server) work() {
	defer endOnPanic()
	timer := time.NewTimer(0)
	defer timer.Stop()
	for {
		select {
		case <-s.closed:
			return
		case <-s.kick:
		case <-timer.C:
		}
		switch due, now := s.workAWhile(s.owner, transport.GiveWay); {
		case due == 0:
			timer.Stop()
		case due > now:
			timer.Reset(due.Sub(now))
		default:
			time.Sleep(rest)
			timer.Reset(0)
		}
	}
}

// deferred is the owner, as the working thread sees it.
type deferred interface {
	Due() clock.Time
	Work(now clock.Time)
}

// workAWhile returns when there is more to do. coresAreIdle is transport.GiveWay.
func (s *Server) workAWhile(o deferred, coresAreIdle func(clock.Time) bool) (due, now clock.Time) {
	defer s.unwritten.write()
	now = clock.Now()
	wrote, worked := now, time.Duration(0)
	for due = o.Due(); due != 0 && due <= now && worked < workBeforeRest; due = o.Due() {
		began, counts := now, true
		o.Work(now)
		if now = clock.Now(); now.Sub(wrote) >= longestTurn/2 {
			s.unwritten.write()
			if coresAreIdle(now) { // Gosched would only wake a thread that has nothing to do
				counts = s.gaveWay < began
			} else {
				runtime.Gosched()
			}
			now = clock.Now()
			wrote = now
		}
		if counts {
			worked += now.Sub(began)
		}
	}
	return due, now
}

// workIdly is for the poller, when it has nothing to read.
func (s *Server) workIdly(now clock.Time) (any bool) {
	defer endOnPanic()
	defer s.unwritten.write()
	return s.owner.WorkIdly(now)
}

// giveWay is owner.Config.GiveWay. Linux often puts the working thread on the poller's core though others are idle, and every request
// would then wait for a millisecond of work. See journal/bystanders-of-a-scattered-settlement.md.
func (s *Server) giveWay() {
	const every = 20 * time.Microsecond // about a short request's turn, and fifty times what it costs if nobody wants the core
	if now := clock.Now(); now.Sub(s.gaveWay) >= every {
		transport.GiveWay(now)
		s.gaveWay = clock.Now()
	}
}

// between is owner.Config.Between. It yields by the clock, since on a busy core that takes far longer than a slice, and clients wait for the shard.
func (s *Server) between() clock.Time {
	s.unwritten.write()
	if now := clock.Now(); now.Sub(clock.Time(s.yielded.Load())) < transport.YieldEvery {
		return now
	}
	transport.YieldToNetwork()
	now := clock.Now()
	s.yielded.Store(int64(now))
	return now
}
