package server

import (
	"testing"
	"time"

	"rowlock/internal/clock"
)

// A backlog is deferred work that is always due.
type backlog struct {
	left int
	each func()
}

func (w *backlog) Due() clock.Time { return clock.Time(min(w.left, 1)) }

func (w *backlog) Work(clock.Time) {
	w.left--
	time.Sleep(workBeforeRest / 2)
	w.each()
}

func TestOnlyWorkThatGivesWayOnIdleCoresGoesOnWithoutARest(t *testing.T) {
	const all = 20
	for name, test := range map[string]struct{ givesWay, coresAreIdle, rests bool }{
		"a rebuild on idle cores": {true, true, false},
		"a rebuild on busy cores": {true, false, true},
		"work that holds a mutex": {false, true, true},
	} {
		var s Server
		work := &backlog{left: all, each: func() {}}
		if test.givesWay {
			work.each = s.giveWay
		}
		s.workAWhile(work, func(clock.Time) bool { return test.coresAreIdle })
		if done := all - work.left; test.rests && done > 2 || !test.rests && done < all {
			t.Errorf("%s: %d slices before a rest", name, done)
		}
	}
}
