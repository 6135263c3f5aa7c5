package server

import (
	"context"
	"runtime"
	"time"

	"rowlock/internal/clock"
	"rowlock/internal/core/owner"
)

// A survey keeps a core for surveySlice at a time. On a node so overloaded that a turn comes only after many milliseconds,
// it takes a twentieth of that, or it would never end.
const (
	surveySlice        = longestTurn / 2 // so that looking at a node delays a request less than another link does
	longestSurveySlice = 20 * surveySlice
	// Only a sleep lets a node with one core poll its sockets, and a sleep takes a millisecond.
	slicesPerSleep = 4
)

// Survey runs v to its end. After each slice it calls found, with no mutex held, and then empties v's findings.
func (s *Server) Survey(ctx context.Context, v *owner.Survey, found func()) error {
	// One at a time, so that any number of them take less than half of a core.
	select {
	case s.surveying <- struct{}{}:
		defer func() { <-s.surveying }()
	case <-ctx.Done():
		return ctx.Err()
	}
	more, last := true, clock.Now()
	for n := 1; ; n++ {
		start := clock.Now()
		slice := min(max(start.Sub(last)/20, surveySlice), longestSurveySlice)
		for last = start; more && last.Sub(start) < slice; last = clock.Now() {
			more = s.owner.Survey(v, last)
		}
		found()
		v.Forget()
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
