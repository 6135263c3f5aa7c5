package driver

import (
	"slices"
	"time"

	"rowlock/internal/clock"
	"rowlock/internal/core/holder"
)

// Half of all requests are releases, and a packet costs both ends several times what a release does. So on a busy link a release
// rides in the next request's packet, and its answer comes back in that one's. See journal/riding-releases.md.
const (
	// It waits for no longer than this, if the driver has any other step to take.
	longestRideWait = 250 * time.Microsecond
	// If it has none, a timer ends the wait.
	lastRide = time.Millisecond
	// With fewer transactions open, the next request may well be waiting for this very release.
	leastOpenToRide = 8
)

// riders belong to whoever has the turn.
type riders struct {
	boarding bool    // what the holder sends now may wait
	conns    []*conn // that have requests waiting
}

// A ride is a connection's part in that.
type ride struct {
	leaves   clock.Time // at the latest; 0 unless requests are waiting
	waiting  int
	pressing bool          // one of them waits for no ride, but only for company
	left     clock.Time    // when the latest request came that could not wait
	usualGap time.Duration // between those
}

// mayRide spares the transactions whose keys are in demand, and those that a wait would make much longer.
func (d *Driver) mayRide(t *holder.Txn, c *Call, now clock.Time) bool {
	return c.IsRelease() && d.holder.Open() >= leastOpenToRide && t.UnhinderedFor(now) >= 4*longestRideWait
}

// board notes that c has queued a request, which may be its first since a write.
func (r *riders) board(c *conn, first bool, now clock.Time) {
	ride := &c.ride
	if first {
		r.schedule(c, now.Add(longestRideWait))
	}
	if ride.leaves != 0 { // or else a write is under way, and will take it along
		ride.waiting++
		ride.pressing = ride.pressing || !r.boarding || max(ride.usualGap, now.Sub(ride.left)/4) >= 2*longestRideWait
	}
	if !r.boarding {
		ride.usualGap += (min(now.Sub(ride.left), 16*longestRideWait) - ride.usualGap) / 8
		ride.left = now
	}
}

func (r *riders) schedule(c *conn, leaves clock.Time) {
	if c.ride.leaves == 0 {
		c.ride.leaves, r.conns = leaves, append(r.conns, c)
	}
	c.ride.leaves = min(c.ride.leaves, leaves)
}

// depart ends each turn. It appends the connections that are to be written now.
func (r *riders) depart(leaving []*conn, inCompany bool, now clock.Time) []*conn {
	r.conns = slices.DeleteFunc(r.conns, func(c *conn) bool {
		ride := &c.ride
		if ride.pressing && !inCompany || ride.waiting >= mostGathered || ride.leaves <= now {
			ride.leaves, ride.waiting, ride.pressing, leaving = 0, 0, false, append(leaving, c)
		}
		return ride.leaves == 0
	})
	return leaving
}
