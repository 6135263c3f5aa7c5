package relays

import (
	"time"

	"rowlock/internal/clock"
	"rowlock/internal/node/server"
)

const (
	mostTrunks = 8
	leastCrowd = 2 * mostTrunks * int(time.Second/server.BatchEvery) // packets a second: trunks would not halve fewer
	lookEvery  = 250 * time.Millisecond

	crowdedFor               = 2 * lookEvery // longer than the trace of a stall
	firstTerm, longestTerm   = time.Minute, 16 * time.Minute
	termGrowth, trialPerStep = 4, 3 * time.Second
)

// A need is how many trunks an owner should have, by rules 1 and 5.
type need struct {
	trunks int
	calm   clock.Time // when it was last not crowded
	term   time.Duration
	next   clock.Time // when a trunk is given up, or with none left, when the trial has succeeded
}

func (n *need) update(crowded bool, now clock.Time) {
	onTrial := n.trunks < mostTrunks && (n.trunks > 0 || now < n.next)
	switch {
	case !crowded:
		if n.calm = now; n.trunks > 0 && now >= n.next {
			n.trunks, n.next = n.trunks-1, now.Add(trialPerStep)
		}
	case onTrial:
		n.begin(min(n.term*termGrowth, longestTerm), now)
	case n.trunks == 0 && now.Sub(n.calm) >= crowdedFor:
		n.begin(firstTerm, now)
	}
}

func (n *need) begin(term time.Duration, now clock.Time) {
	n.trunks, n.term, n.next = mostTrunks, term, now.Add(term)
}
