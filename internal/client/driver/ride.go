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
	conns    []*conn // that have had requests waiting
	timer    *time.Timer
	timed    bool // it is running
}

// A ride is a connection's part in that.
type ride struct {
	leaves   clock.Time    // at the latest; 0 unless requests are waiting
	left     clock.Time    // when the latest request came that could not wait
	usualGap time.Duration // between those
}

// mayRide spares the transactions whose keys are in demand, and those that a wait would make much longer.
func (d *Driver) mayRide(t *holder.Txn, c *Call, now clock.Time) bool {
	return c.IsRelease() && d.holder.Open() >= leastOpenToRide && t.UnhinderedFor(now) >= 4*longestRideWait
}

// board notes that c has queued a request, which may be its first since a write. It reports whether that calls for one.
func (r *riders) board(c *conn, first bool, now clock.Time) (write bool) {
	ride := &c.ride
	if r.boarding && max(ride.usualGap, now.Sub(ride.left)/4) < 2*longestRideWait {
		if first {
			ride.leaves, r.conns = now.Add(longestRideWait), append(r.conns, c)
		}
		return false
	}
	if !r.boarding {
		ride.usualGap += (min(now.Sub(ride.left), 16*longestRideWait) - ride.usualGap) / 8
		ride.left = now
	}
	write, ride.leaves = first || ride.leaves != 0, 0
	return write
}

// endWaitsForRides ends each turn.
func (d *Driver) endWaitsForRides(now clock.Time) {
	r := &d.riders
	r.conns = slices.DeleteFunc(r.conns, func(c *conn) bool {
		if c.ride.leaves != 0 && c.ride.leaves <= now {
			c.ride.leaves, d.dirty = 0, append(d.dirty, c)
		}
		return c.ride.leaves == 0
	})
	if len(r.conns) == 0 || r.timed {
		return
	}
	if r.timed = true; r.timer == nil {
		r.timer = time.AfterFunc(lastRide, func() { d.withUrgency(func(*holder.Holder, clock.Time) { r.timed = false }) })
	} else {
		r.timer.Reset(lastRide)
	}
}
