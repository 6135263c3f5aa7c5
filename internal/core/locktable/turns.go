package locktable

import (
	"rowlock/internal/clock"
	"rowlock/internal/core/heap"
	"rowlock/internal/net/wire"
)

// In a queue that is longer than its callers' patience, the oldest call is always about to give up. Served by age, the key would
// go only to callers with no time left to use it. So a call that is too late for its deadline loses its turn to those that are not.
//
// So does one that is about to time out, once others have in its queue. Otherwise each would be brought to the front, and have its keys
// reserved and its edges reported, just to be withdrawn there.

// turns is a heap of the calls in a tail: by age, and then the late ones, by how much time they have left.
type turns = heap.Heap[*Wait, byTurn]

func (w *Wait) turnBefore(v *Wait) bool {
	switch {
	case w.late != v.late:
		return v.late
	case w.late && w.givesUp() != v.givesUp():
		return w.givesUp() > v.givesUp()
	}
	return w.olderThan(v)
}

// comesTooLate reports whether w would lack the time to get through the front, hold the key as long as others do, and hear of it.
// Any of those may meet a stall, so one that has waited for long must have some time to spare.
func (q *keyQueue) comesTooLate(w *Wait, now clock.Time) bool {
	missesDeadline := w.deadline != 0 && w.deadline.Sub(now) < (shortFront+2)*q.pace+max(wire.Tick, min(now.Sub(w.Began)/12, wire.LongestBreak))
	timesOutFirst := w.timesOut != 0 && q.pauses.hasLostCallers() && w.timesOut.Sub(now) < (shortFront+1)*q.pauses.pace
	return missesDeadline || timesOutFirst
}

// givesUp returns the earlier of the deadline of w and its lock timeout, or 0 if it has neither.
func (w *Wait) givesUp() clock.Time {
	return clock.Earliest(w.deadline, w.timesOut)
}

// mostFoundLate bounds a step. Any that it leaves keep their turns a little longer.
const mostFoundLate = 1024

// next returns the call in t whose turn it is, or nil.
func (q *keyQueue) next(t *turns, now clock.Time) *Wait {
	for found := 0; len(*t) > 0; found++ {
		w := (*t)[0]
		if w.late || found == mostFoundLate || !q.comesTooLate(w, now) {
			return w
		}
		w.late = true
		t.Fix(1)
	}
	return nil
}

type byTurn struct{}

func (byTurn) Less(w, v *Wait) bool     { return w.turnBefore(v) }
func (byTurn) Moved(w *Wait, place int) { w.turn = int32(place) }
