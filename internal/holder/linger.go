package holder

import (
	"time"

	"rowlock/internal/clock"
)

// Requests that stand in a queue anyway may as well travel together. A machine that is behind is mostly busy with packets,
// and a client that trickles them out keeps it so.
const (
	queueing   = 3 * time.Millisecond // a round trip this much longer than the shortest has stood in a queue
	mostLinger = 5 * time.Millisecond
)

// roundTrips tells a standing queue from a long way and from a hiccup.
type roundTrips struct {
	shortest time.Duration
	latest   time.Duration
	at       clock.Time // when the latest ended
	slow     int        // how many in a row have stood in a queue
	since    clock.Time // when the last ended that had not
}

// note lets the shortest creep up, since routes change.
func (r *roundTrips) note(took time.Duration, now clock.Time) {
	if r.shortest = min(took, r.shortest+now.Sub(r.at)/1024); r.at == 0 {
		r.shortest = took
	}
	if r.latest, r.at, r.slow = took, now, r.slow+1; took-r.shortest < queueing {
		r.slow, r.since = 0, now
	}
}

// Linger returns how long the link's requests may be kept back, to be written with others.
func (l *Link) Linger() time.Duration {
	r := &l.roundTrips
	if r.slow < leastWindow || r.at.Sub(r.since) < strainAfter {
		return 0
	}
	return min((r.latest-r.shortest)/4, mostLinger)
}
