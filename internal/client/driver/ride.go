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
	// A release whose caller has gone on waits for so long. That is about one commit, so its keys are held at most twice as long.
	laterWithin = 4 * time.Millisecond
)

// riders belong to whoever has the turn.
type riders struct {
	patience time.Duration // how long what the holder sends now may wait
	pipes    []*pipe       // that have requests waiting
}

// A ride is a connection's part in that.
type ride struct {
	leaves   clock.Time // at the latest; 0 unless requests are waiting
	waiting  int
	pressing bool          // one of them waits for no ride, but only for company
	left     clock.Time    // when the latest request came that could not wait
	usualGap time.Duration // between those
}

// patienceOf spares the transactions whose keys are in demand, and those that a wait would make much longer.
func (d *Driver) patienceOf(t *holder.Txn, c *Call, now clock.Time) time.Duration {
	if c.IsRelease() && d.holder.Open() >= leastOpenToRide && t.UnhinderedFor(now) >= 4*longestRideWait {
		return longestRideWait
	}
	return 0
}

// ReleaseLater starts the release c of a borrowed t, and returns. Once the owners have answered, c is freed and t goes to Config.Released.
func (d *Driver) ReleaseLater(t *holder.Txn, c *Call) {
	d.With(func(h *holder.Holder, now clock.Time) {
		c.unattended, d.riders.patience = t, laterPatience(t, now)
		h.Start(t, &c.Call, now)
		d.riders.patience = 0
	})
}

// laterPatience is 0 for keys that are in demand, and for locks that no lease would end if the process died meanwhile.
func laterPatience(t *holder.Txn, now clock.Time) time.Duration {
	if t.UnhinderedFor(now) == 0 || t.IsPrepared() {
		return 0
	}
	return laterWithin
}

func (d *Driver) endUnattended(c *Call) {
	d.config.Released(c.unattended, c.Spent)
	c.Ticket.Served()
	c.Free()
}

// board notes that p has queued a request, which may be its first since a write.
func (r *riders) board(p *pipe, first bool, now clock.Time) {
	ride := &p.ride
	if first || ride.leaves != 0 { // or else a write is under way, and will take it along
		r.schedule(p, now.Add(max(r.patience, longestRideWait)))
		ride.waiting++
		ride.pressing = ride.pressing || max(ride.usualGap, now.Sub(ride.left)/4) >= 2*r.patience
	}
	if r.patience == 0 {
		ride.usualGap += (min(now.Sub(ride.left), 4*laterWithin) - ride.usualGap) / 8
		ride.left = now
	}
}

func (r *riders) schedule(p *pipe, leaves clock.Time) {
	if p.ride.leaves == 0 {
		p.ride.leaves, r.pipes = leaves, append(r.pipes, p)
	}
	p.ride.leaves = min(p.ride.leaves, leaves)
}

// depart ends each turn. It appends the connections that are to be written now.
func (r *riders) depart(leaving []*pipe, inCompany bool, now clock.Time) []*pipe {
	r.pipes = slices.DeleteFunc(r.pipes, func(p *pipe) bool {
		ride := &p.ride
		if ride.pressing && !inCompany || ride.waiting >= mostGathered || ride.leaves <= now {
			ride.leaves, ride.waiting, ride.pressing, leaving = 0, 0, false, append(leaving, p)
		}
		return ride.leaves == 0
	})
	return leaving
}

// nextDeparture returns how soon a turn must follow, for the requests that are still waiting.
func (r *riders) nextDeparture(now clock.Time) time.Duration {
	soonest := laterWithin
	for _, p := range r.pipes {
		soonest = min(soonest, p.ride.leaves.Sub(now))
	}
	return max(soonest, lastRide)
}
