package holder

import (
	"time"

	"rowlock/internal/clock"
)

// A strain compares how long requests queue just now, at owners or in this process, with how long they usually do.
// It is of all links together, since the transactions of a backlog go on to other owners.
type strain struct {
	recent, lasting, usual time.Duration // moving averages of what a round trip takes beyond its link's quickest
	noted                  clock.Time
}

const (
	// A hot key changes hands a hundred times a second, so a queue must be seen before it is 10 ms long.
	recentSpan  = 2 * time.Millisecond
	lastingSpan = 200 * time.Millisecond // dozens of answers even for a thin client, of which most are quick however many are slow
	usualSpan   = 4 * time.Second        // several replays
	// So much is tolerated beyond twice the usual, or a client that has been idle would tolerate nothing.
	leastTolerated = time.Millisecond
)

// note takes in the first answer of each step.
func (s *strain) note(queued time.Duration, now clock.Time) {
	if since := now.Sub(s.noted); since > 0 {
		s.noted = now
		s.recent += (min(queued, usualSpan) - s.recent) * min(since, recentSpan) / recentSpan
		s.lasting += (min(queued, 4*s.tolerated(), usualSpan) - s.lasting) * min(since, lastingSpan/4) / lastingSpan
		s.usual += (min(queued, s.tolerated(), usualSpan) - s.usual) * min(since, usualSpan/16) / usualSpan
	}
}

func (s *strain) tolerated() time.Duration { return leastTolerated + 2*s.usual }

// headroom is 1 if requests queue for as long as is tolerated, and 2 if for half of that.
func (s *strain) headroom() float64 { return float64(s.tolerated()) / float64(max(s.recent, 1)) }

// lastingHeadroom is headroom for work that is in no hurry. One quick answer does not restore it.
func (s *strain) lastingHeadroom() float64 {
	return float64(s.tolerated()) / float64(max(s.recent, s.lasting, 1))
}
