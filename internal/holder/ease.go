package holder

import "time"

// A backlog is replayed at the most speedup while calls take no longer than usual, and at the least once they take twice as long.
const leastSpeedup, mostSpeedup = 1.5, 4.0

// An ease says how much room the client and its owners have left. It keeps two means of how long a call takes that meets no lock.
type ease struct{ usual, recent, samples float64 }

func (e *ease) note(took time.Duration) {
	e.samples = min(e.samples+1, 1<<18)
	e.recent += (float64(took) - e.recent) / min(e.samples, 64)
	e.usual += (float64(took) - e.usual) / e.samples
}

func (e *ease) speedup() float64 {
	room := min(1, max(0, 2-(e.recent+1)/(e.usual+1)))
	return leastSpeedup + (mostSpeedup-leastSpeedup)*room
}
