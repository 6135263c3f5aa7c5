package holder

import (
	"time"

	"rowlock/internal/clock"
)

// Requests that stand in a queue anyway may as well travel together. A machine that is behind is mostly busy with packets,
// and a client that trickles them out keeps it so.
const (
	queueing   = 3 * time.Millisecond // a round trip this much longer than the shortest has stood in a queue
	leastSlow  = 16
	mostLinger = 5 * time.Millisecond
)

// roundTrips tells a standing queue from a long way and from a hiccup.
type roundTrips struct {
	floor  clock.Floor
	queued time.Duration // of the latest
	at     clock.Time    // when that ended
	slow   int           // how many in a row have stood in a queue
	since  clock.Time    // when the last ended that had not
}

func (r *roundTrips) note(took time.Duration, now clock.Time) {
	if r.queued, r.at, r.slow = r.floor.Excess(took, now), now, r.slow+1; r.queued < queueing {
		r.slow, r.since = 0, now
	}
}

// Linger returns how long the link's requests may be kept back, to be written with others.
func (l *Link) Linger() time.Duration {
	r := &l.roundTrips
	if r.slow < leastSlow || r.at.Sub(r.since) < strainAfter {
		return 0
	}
	return min(r.queued/4, mostLinger)
}
