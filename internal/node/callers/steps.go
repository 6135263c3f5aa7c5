package callers

import (
	"time"

	"rowlock/internal/clock"
)

const (
	// A caller may take a step every stepCost, and save up for stepBurst.
	stepCost  = 5 * time.Millisecond
	stepBurst = time.Second
	// longestPause is far below any lease, since an honest connection may take a step while its caller owes many.
	longestPause = 100 * time.Millisecond
	// suspectFor is longer than it takes to run into any deadline again.
	suspectFor = time.Minute
)

// step charges the caller for one, and returns when the connection may next be read.
func (a *account) step() clock.Time {
	a.pool.mu.Lock()
	defer a.pool.mu.Unlock()
	now, c := clock.Now(), a.caller
	c.stepsUntil = min(max(c.stepsUntil, now).Add(stepCost), now.Add(stepBurst+longestPause))
	resume := c.stepsUntil.Add(-stepBurst)
	if resume > now {
		a.pool.offenders.note(a, slowed)
	}
	return resume
}

// stallsAgain reports whether a suspect's connection has more than so many requests that wait for it.
// Others may have any number: some libraries send the headers of a whole burst before its bodies.
func (a *account) stallsAgain(allowed int) bool {
	a.pool.mu.Lock()
	defer a.pool.mu.Unlock()
	return a.stalled() > allowed && clock.Now() < a.caller.suspectUntil
}
