package owner

import (
	"time"

	"rowlock/internal/clock"
	"rowlock/internal/core/deadlock"
	"rowlock/internal/net/wire"
)

// A request that is late may only have come by a slower route, and then sending fewer would not help.
// So a client is told that the node is behind only if the node is short of time too.
const (
	standingQueue = 5 * time.Millisecond  // enough if it has had no rest from reading for as long
	longQueue     = 15 * time.Millisecond // enough if its machine has none, which can be busy with packets alone
	swampedQueue  = 50 * time.Millisecond // then herds have to wait too, for as long
)

// Nor would it help a node that is starved by other work and has little to do. So the queue must be this many requests long.
const leastQueue = 128

// A flow is how fast requests have lately been read.
type flow struct {
	since clock.Time
	count int
	gap   time.Duration // the mean between two, in the period before
}

const flowPeriod = 50 * time.Millisecond

// during returns how many are read in that time.
func (f *flow) during(d time.Duration, now clock.Time) int {
	if elapsed := now.Sub(f.since); elapsed >= flowPeriod {
		*f = flow{since: now, gap: elapsed / time.Duration(f.count+1)}
	}
	return int(d / max(f.gap, 1))
}

// swamped is the last queue that was over swampedQueue.
type swamped struct {
	queue time.Duration
	until clock.Time
}

// swampedBy returns how long requests are queued, or 0 unless that is long and the node is short of time.
func (o *Owner) swampedBy() time.Duration {
	if o.now < o.swamped.until {
		return o.swamped.queue
	}
	return 0
}

// A Load says how short of time the node is.
type Load struct {
	Reading   time.Duration // for how long it has always had more to read
	Saturated bool          // its machine has no core idle
}

// NoteDelay is told of a request that has just been read, and reports whether it matters if the machine is saturated.
// It needs no common clock: what the two differ by beyond the least so far was spent on the way.
func (o *Owner) NoteDelay(l *Link, r *wire.Request, load Load, now clock.Time) (long bool) {
	if l.client == nil {
		return false
	}
	l.queued = l.client.way.Excess(now.Sub(clock.Time(r.Sent)), now)
	short := l.queued > standingQueue && load.Reading > standingQueue || l.queued > longQueue && load.Saturated
	l.behind = o.flow.during(l.queued, now) >= leastQueue && short
	if short && l.queued > swampedQueue {
		o.swamped = swamped{min(l.queued, time.Second), now.Add(swampedQueue)} // a client can claim any delay
	}
	if o.probeCost = deadlock.MessageCost; l.behind {
		o.probeCost = deadlock.CostWhenBehind(l.queued)
	}
	return l.queued > longQueue
}
