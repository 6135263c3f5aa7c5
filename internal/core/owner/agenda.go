package owner

import (
	"sync"

	"rowlock/internal/clock"
	"rowlock/internal/core/heap"
)

// An agenda is all that Work has yet to do, by when it is due. What has nothing to do is not on it, and so costs nothing.
// Long work does one slice and sets its timer to the present, which puts it behind all else that is due.
type agenda struct {
	wake func()

	mu     sync.Mutex
	timers heap.Heap[*timer, byTime]
	serial uint64
}

// A timer runs with no mutex held, and perhaps sooner than it need. So it looks for itself whether anything is to be done.
type timer struct {
	run func(now clock.Time)

	// The agenda's mutex guards these.
	at     clock.Time
	serial uint64 // orders those that are due together
	place  int    // in the agenda, or 0 unless it is set
}

// set has t run at the given time, unless it is set to run sooner.
func (a *agenda) set(t *timer, at clock.Time) {
	at = max(at, 1)
	a.mu.Lock()
	defer a.mu.Unlock()
	if t.place != 0 && t.at <= at {
		return
	}
	a.remove(t)
	a.serial++
	t.at, t.serial = at, a.serial
	a.timers.Push(t)
	if t.place == 1 && a.wake != nil {
		a.wake()
	}
}

func (a *agenda) cancel(t *timer) {
	a.mu.Lock()
	defer a.mu.Unlock()
	a.remove(t)
}

func (a *agenda) remove(t *timer) {
	if t.place != 0 {
		a.timers.Remove(t.place)
	}
}

func (a *agenda) due() clock.Time {
	a.mu.Lock()
	defer a.mu.Unlock()
	if len(a.timers) == 0 {
		return 0
	}
	return a.timers[0].at
}

// take removes the first timer that is due, or returns nil.
func (a *agenda) take(now clock.Time) *timer {
	a.mu.Lock()
	defer a.mu.Unlock()
	if len(a.timers) == 0 || a.timers[0].at > now {
		return nil
	}
	return a.timers.Pop()
}

type byTime struct{}

func (byTime) Less(a, b *timer) bool     { return a.at < b.at || a.at == b.at && a.serial < b.serial }
func (byTime) Moved(t *timer, place int) { t.place = place }
