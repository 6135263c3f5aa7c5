package server

import (
	"context"
	"time"

	"rowlock/internal/clock"
	"rowlock/internal/owner"
)

// surveySlice is how long a survey holds the mutex at a time, and how long it then leaves it alone.
const surveySlice = 100 * time.Microsecond

// Survey runs v to its end. After each slice it calls found, without the mutex, and then empties v's findings.
func (s *Server) Survey(ctx context.Context, v *owner.Survey, found func()) error {
	// One at a time, so that any number of them take less than half of the mutex's time.
	select {
	case s.surveying <- struct{}{}:
		defer func() { <-s.surveying }()
	case <-ctx.Done():
		return ctx.Err()
	}
	for more := true; ; time.Sleep(surveySlice) {
		s.With(func(o *owner.Owner, start clock.Time) {
			for now := start; more && now.Sub(start) < surveySlice; now = clock.Now() {
				more = o.Survey(v, now)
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
