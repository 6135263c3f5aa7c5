package admission

import (
	"math"
	"sync/atomic"
	"time"
)

const (
	// With fewer calls inside, the client has time to spare. A surge comes in gusts, so one that has only emptied the lobbies is not over.
	// The pending calls would not tell: over a long way a bearable load has more than SurgeRoom, and its refusals would keep the room cut.
	atEase = Window / 8
	// Rule 3 cuts the room in such parts of a call. Each admission gives one back.
	cutPerCall, cutPerRefusal = 10, 8
	// Callers are spinning once mostExcess have been refused beyond so many for each that is admitted.
	refusalsPerAdmission, mostExcess = 32, 2 * BurstRoom
)

// A room is the bound on the pending calls, by rules 2 to 5. While there is no pile, nothing writes to it.
type room struct {
	cut    atomic.Int64 // see cutPerCall
	excess atomic.Int64 // of refusals: see mostExcess
}

// refuse reports whether so many calls fill the room, and then counts the refusal.
func (r *room) refuse(calls int64, patience Patience) (refused bool) {
	if calls >= BurstRoom {
		r.excess.Store(math.MinInt64) // no room would hold these callers, so rule 4 is not to apply again
	} else if calls < SurgeRoom || r.callersSpin() {
		return false
	}
	whole := roomFor(patience())
	if calls < r.leftOf(whole) {
		return false
	}
	r.shrink(whole)
	r.excess.Add(1)
	return true
}

func roomFor(patience time.Duration) int64 {
	return max(int64(min(patience, fullPatience)/(fullPatience/BurstRoom)), LeastBurstRoom)
}

func (r *room) callersSpin() bool { return r.excess.Load() >= mostExcess }

func (r *room) leftOf(whole int64) int64 { return whole - r.cut.Load()/cutPerCall }

func (r *room) shrink(whole int64) {
	if r.leftOf(whole) > SurgeRoom {
		r.cut.Add(cutPerRefusal)
	}
}

func (r *room) noteAdmission() {
	if r.excess.Load() > 0 && !r.callersSpin() {
		r.excess.Add(-refusalsPerAdmission)
	}
	if r.cut.Load() > 0 {
		r.cut.Add(-1)
	}
}

func (r *room) restore() {
	if r.cut.Load() != 0 || r.excess.Load() != 0 {
		r.cut.Store(0)
		r.excess.Store(0)
	}
}
