package holder

import (
	"time"

	"rowlock/internal/clock"
)

// A backlog is replayed at the most speedup while calls take no longer than usual, and at the least once they take twice as long.
const leastSpeedup, mostSpeedup = 1.5, 4.0

// An ease says how much room the client and its owners have left. It keeps two means of how long a call takes.
// Waits for locks count, since a replay runs out of hot keys before it runs out of CPU.
type ease struct {
	usual, recent, samples float64
	replaying              clock.Time // until when
}

const recentSamples = 64

func (e *ease) note(took time.Duration, now clock.Time) {
	took = min(took, TickEvery) // or one call that had waited for a settlement would outweigh thousands
	// What a replay costs must not become the usual, or it would speed itself up.
	if now >= e.replaying || e.samples < recentSamples {
		e.samples = min(e.samples+1, 1<<18)
		e.usual += (float64(took) - e.usual) / e.samples
	}
	e.recent += (float64(took) - e.recent) / min(e.samples, recentSamples)
}

func (e *ease) speedup(now clock.Time) float64 {
	e.replaying = now.Add(100 * time.Millisecond)
	room := min(1, max(0, 2-(e.recent+1)/(e.usual+1)))
	return leastSpeedup + (mostSpeedup-leastSpeedup)*room
}
