package relays

import (
	"cmp"
	"time"

	"rowlock/internal/clock"
	"rowlock/internal/node/server"
)

const (
	trunksPerCore, mostTrunks = 8, 32

	lookEvery = 250 * time.Millisecond
	leastRate = 2 * trunksPerCore * float64(time.Second/server.LongestBatch) // of requests: trunks would not halve the packets of fewer

	// An owner without trunks looks this often, since a crowd leaves a pile of all the calls that come meanwhile.
	glanceEvery = lookEvery / 5

	term = 30 * time.Second // longer than a failover or a stall holds up the load
	// The first term's load includes the pile that the crowd had left, and to give up relays too soon would cause another.
	lowLoad = 0.25

	// MostLateness is from when a relay is short of time, even though its own clients are paced.
	MostLateness = 8 * time.Millisecond
)

// A need says whether an owner should have trunks, by rules 1 and 5.
type need struct {
	wanted bool
	first  float64 // the rate of its first term, once that is over

	since  clock.Time // when the present term began, or of the last glance
	before int64      // the requests until then
}

func (n *need) nextLook() time.Duration {
	if n.wanted {
		return lookEvery
	}
	return glanceEvery
}

func (n *need) trunks(crowded bool, requests int64, now clock.Time) (perCore int) {
	lasted := now.Sub(n.since)
	switch rate := float64(requests-n.before) / lasted.Seconds(); {
	case n.wanted && lasted < term:
	case n.wanted && rate >= lowLoad*max(n.first, leastRate):
		*n = need{true, cmp.Or(n.first, rate), now, requests}
	default:
		*n = need{crowded && rate >= leastRate, 0, now, requests}
	}
	if n.wanted {
		return trunksPerCore
	}
	return 0
}
