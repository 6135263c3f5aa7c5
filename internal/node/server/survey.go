package server

import (
	"context"
	"runtime"
	"time"

	"rowlock/internal/clock"
	"rowlock/internal/core/owner"
)

// A survey holds the mutex for surveySlice at a time, and then lets in whoever waits. On a node so
// overloaded that a turn comes only after many milliseconds, it takes a twentieth of that, or it would never end.
const (
	surveySlice        = longestTurn / 2 // so that looking at a node delays a request less than another link does
	longestSurveySlice = 20 * surveySlice
	// Only a sleep lets a node with one core poll its sockets, and a sleep takes a millisecond.
	slicesPerSleep = 4
)

// Survey runs v to its end. After each slice it calls found, without the mutex, and then empties v's findings.
func (s *Server) Survey(ctx context.Context, v *owner.Survey, found func()) error {
	for _, w := range s.workers[:s.shards.InUse()] {
		v.Rewind()
		step := func(o *owner.Owner, _ clock.Time) bool { return o.Survey(v, w.now) } // the time that look has told it
		err := inSlices(ctx, w.look, s.surveying, surveySlice, step, func() {
			found()
			v.Forget()
		})
		if err != nil {
			return err
		}
	}
	return nil
}

// inSlices calls step until it reports that there is no more, and between after each slice. hold is a worker's with or look.
func inSlices(ctx context.Context, hold func(func(*owner.Owner, clock.Time)), turn chan struct{}, least time.Duration,
	step func(*owner.Owner, clock.Time) bool, between func()) error {
	// One at a time, so that any number of them take less than half of the mutex's time.
	select {
	case turn <- struct{}{}:
		defer func() { <-turn }()
	case <-ctx.Done():
		return ctx.Err()
	}
	more, last := true, clock.Now()
	for n := 1; ; n++ {
		hold(func(o *owner.Owner, start clock.Time) {
			slice := min(max(start.Sub(last)/20, least), longestSurveySlice)
			for last = start; more && last.Sub(start) < slice; last = clock.Now() {
				more = step(o, last)
			}
		})
		between()
		if !more {
			return nil
		} else if ctx.Err() != nil {
			return ctx.Err()
		}
		runtime.Gosched()
		if n%slicesPerSleep == 0 {
			time.Sleep(rest)
		}
	}
}

// String tells an operator where a transaction's client is.
func (l *link) String() string { return l.conn.Stream().RemoteAddr().String() }
