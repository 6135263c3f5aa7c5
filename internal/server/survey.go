package server

import (
	"context"
	"time"

	"rowlock/internal/clock"
	"rowlock/internal/owner"
)

// A survey holds the mutex for surveySlice at a time, and then leaves it alone for at least as long. On a node so
// overloaded that a turn comes only after many milliseconds, it takes a twentieth of that, or it would never end.
const (
	surveySlice        = 100 * time.Microsecond
	longestSurveySlice = 2 * time.Millisecond
)

// Survey runs v to its end. After each slice it calls found, without the mutex, and then empties v's findings.
func (s *Server) Survey(ctx context.Context, v *owner.Survey, found func()) error {
	// One at a time, so that any number of them take less than half of the mutex's time.
	select {
	case s.surveying <- struct{}{}:
		defer func() { <-s.surveying }()
	case <-ctx.Done():
		return ctx.Err()
	}
	for more, last := true, clock.Now(); ; time.Sleep(surveySlice) {
		s.With(func(o *owner.Owner, start clock.Time) {
			slice := min(max(start.Sub(last)/20, surveySlice), longestSurveySlice)
			for last = start; more && last.Sub(start) < slice; last = clock.Now() {
				more = o.Survey(v, last)
			}
		})
		found()
		if v.Held, v.Waiting = v.Held[:0], v.Waiting[:0]; !more {
			return nil
		} else if ctx.Err() != nil {
			return ctx.Err()
		}
	}
}

// String tells an operator where a transaction's client is.
func (l *link) String() string { return l.conn.Stream().RemoteAddr().String() }
