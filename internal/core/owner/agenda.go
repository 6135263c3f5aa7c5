package owner

import (
	"container/heap"
	"sync"

	"rowlock/internal/clock"
)

// An agenda is all that Work has yet to do, by when it is due. What has nothing to do is not on it, and so costs nothing.
// Long work does one slice and sets its timer to the present, which puts it behind all else that is due.
type agenda struct {
	wake func()

	mu     sync.Mutex
	timers timerHeap
	serial uint64
}

// A timer runs with no mutex held, and perhaps sooner than it need. So it looks for itself whether anything is to be done.
type timer struct {
	run func(now clock.Time)

	// The agenda's mutex guards these.
	at     clock.Time // 0 unless it is set
	serial uint64     // orders those that are due together
	index  int
}

// set has t run at the given time, unless it is set to run sooner.
func (a *agenda) set(t *timer, at clock.Time) {
	at = max(at, 1)
	a.mu.Lock()
	defer a.mu.Unlock()
	if t.at != 0 && t.at <= at {
		return
	}
	a.remove(t)
	a.serial++
	t.at, t.serial = at, a.serial
	heap.Push(&a.timers, t)
	if t.index == 0 && a.wake != nil {
		a.wake()
	}
}

func (a *agenda) cancel(t *timer) {
	a.mu.Lock()
	defer a.mu.Unlock()
	a.remove(t)
}

func (a *agenda) remove(t *timer) {
	if t.at != 0 {
		heap.Remove(&a.timers, t.index)
		t.at = 0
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
	t := a.timers[0]
	a.remove(t)
	return t
}

// earlier is min for times where 0 means never.
func earlier(a, b clock.Time) clock.Time {
	if a == 0 || b != 0 && b < a {
		return b
	}
	return a
}

type timerHeap []*timer

func (h timerHeap) Len() int { return len(h) }

func (h timerHeap) Less(i, j int) bool {
	return h[i].at < h[j].at || h[i].at == h[j].at && h[i].serial < h[j].serial
}

func (h timerHeap) Swap(i, j int) {
	h[i], h[j] = h[j], h[i]
	h[i].index, h[j].index = i, j
}

func (h *timerHeap) Push(t any) {
	t.(*timer).index = len(*h)
	*h = append(*h, t.(*timer))
}

func (h *timerHeap) Pop() any {
	last := len(*h) - 1
	t := (*h)[last]
	(*h)[last], *h = nil, (*h)[:last]
	return t
}
