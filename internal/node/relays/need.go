package relays

import (
	"time"

	"rowlock/internal/clock"
	"rowlock/internal/node/server"
)

const (
	mostTrunks = 8
	leastCrowd = 2 * mostTrunks * int(time.Second/server.LongestBatch) // packets a second: trunks would not halve fewer
	lookEvery  = 250 * time.Millisecond

	crowdedFor = 2 * lookEvery    // longer than the trace of a stall
	quietFor   = 30 * time.Second // longer than a failover or a stall holds up the load
)

// A need says whether an owner should have trunks, by rules 1 and 5.
type need struct {
	crowd int        // the packets a second that were too many, or 0 if it needs none
	right clock.Time // when that last seemed so
}

// trunks takes the crowd that the owner has now, and its requests a second.
func (n *need) trunks(crowd, rate int, now clock.Time) int {
	switch since := now.Sub(n.right); {
	case n.crowd == 0 && crowd < leastCrowd, n.crowd > 0 && rate > n.crowd/2:
		n.right = now
	case n.crowd == 0 && since >= crowdedFor:
		*n = need{crowd, now}
	case since >= quietFor:
		*n = need{0, now}
	}
	if n.crowd == 0 {
		return 0
	}
	return mostTrunks
}
