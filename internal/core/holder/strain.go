package holder

import (
	"time"

	"rowlock/internal/clock"
)

// A strain compares how long requests queue just now, at owners or in this process, with how long they usually do.
// It is of all links together, since the transactions of a backlog go on to other owners.
type strain struct {
	recent, usual time.Duration // moving averages of what a round trip takes beyond its link's quickest
	noted         clock.Time
}

const (
	// A hot key changes hands a hundred times a second, so a queue must be seen before it is 10 ms long.
	recentSpan = 2 * time.Millisecond
	usualSpan  = 4 * time.Second // several replays
	// So much is tolerated beyond twice the usual, or a client that has been idle would tolerate nothing.
	leastTolerated = time.Millisecond
)

// note takes in the first answer of each step.
func (s *strain) note(queued time.Duration, now clock.Time) {
	if since := now.Sub(s.noted); since > 0 {
		s.noted = now
		s.recent += (min(queued, usualSpan) - s.recent) * min(since, recentSpan) / recentSpan
		s.usual += (min(queued, s.tolerated(), usualSpan) - s.usual) * min(since, usualSpan/16) / usualSpan
	}
}

func (s *strain) tolerated() time.Duration { return leastTolerated + 2*s.usual }

// headroom is 1 if requests queue for as long as is tolerated, and 2 if for half of that.
func (s *strain) headroom() float64 { return float64(s.tolerated()) / float64(max(s.recent, 1)) }
