package clock

import "time"

// A Floor is the least of some delays, which is what they would be with no queue on the way.
// It creeps up by itself, since routes change and clocks drift.
type Floor struct {
	least time.Duration
	at    Time
}

// Least returns the floor as of the last delay noted.
func (f *Floor) Least() time.Duration { return f.least }

// Excess notes a delay, and returns how much of it was spent in queues.
func (f *Floor) Excess(delay time.Duration, now Time) time.Duration {
	if f.least = min(delay, f.least+now.Sub(f.at)/256); f.at == 0 {
		f.least = delay
	}
	f.at = now
	return delay - f.least
}
