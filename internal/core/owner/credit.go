package owner

import (
	"time"

	"rowlock/internal/clock"
	"rowlock/internal/net/wire"
)

// A node that is sent more than it can read falls further and further behind, until the releases in its queues come too late.
// So every reply carries credit: a window of bytes beyond those that the node has read. The rest wait at their clients.
//
// The window follows one figure: how long the link's requests wait at this node before they are read. One that has waited less than
// the target widens it by its cost, so it doubles in a round trip. One that has waited longer narrows it by the factor by which the wait
// is too long, at most twice in one wait. To take off only its cost would not do: a link that uses little of its window would keep the rest.
//
//   - A request waits that long only if the node is never idle meanwhile. So credit holds nobody back while there is time to spare.
//   - The node measures the wait itself. So a slow route is not taken for a queue.
//   - Links are read fairly (see transport.Share). So the link that floods is the one that waits and loses its credit.
//     One that ignores its credit only lengthens its own queue.
const (
	usualWindow = 1 << 20 // a thousand short calls, or 130,000 integers
	// A busy client far away needs more. A link gets no more than the node has just read from it in so long, since a stall fills the window.
	mostWindow, provenPeriod = 4 * usualWindow, 250 * time.Millisecond

	leastWindow = wire.CallCost // any window lets one request go, however large
	targetWait  = wire.Tick     // far below a lease, and below what makes a wait long

	// A longer queue of short calls gains a node nothing, and with 10,000 transactions open each costs it five times as much.
	// So one that has waited for over busyWait takes half its cost off the window, down to busyWindow.
	busyWait, busyWindow, shortCall = 2 * time.Millisecond, 64 * wire.CallCost, 2 * wire.CallCost

	// A link is overloaded once its requests have kept being late for longer than a stall or a burst explains.
	overloadedAfter    = 250 * time.Millisecond
	overloadRemembered = time.Second
	// Its window then grows so many times more slowly. Hundreds of clients have a pile to send, and would double theirs in the same lull.
	overloadedGrowth = 16
)

func (o *Owner) overloaded(now clock.Time) bool { return now < clock.Time(o.overloadedUntil.Load()) }

// behind reports whether a client's silence may be this node's own doing.
func (o *Owner) behind(now clock.Time) bool { return now < clock.Time(o.behindUntil.Load()) }

// noteDelay takes in how long a request or a timer has waited. After a pause of the node, only the timer shows it.
func (o *Owner) noteDelay(delay time.Duration, now clock.Time) {
	if delay > wire.LongAfter/2 {
		raise(&o.behindUntil, now.Add(wire.RenewEvery+min(delay, wire.RenewEvery)))
	}
}

// A credit is one session's, in the units of wire.Request.Cost.
type credit struct {
	window, most uint64
	spent        uint64     // by all the requests that have been read
	told         uint64     // in the latest reply
	toldAt       clock.Time // when the client had last been heard then

	narrowed, lateSince clock.Time // the last and the first of the present run of narrowings
	overloadedUntil     clock.Time
	period              clock.Time // when the present provenPeriod began
	spentThen, proven   uint64     // what had been spent by then; and what was in the period before
}

// NoteWait says how long the requests that follow have waited at this node before they were read.
func (ss *Session) NoteWait(waited time.Duration) { ss.waited = waited }

// open starts a link at the least if the node is overloaded: after a break, hundreds come back at once with all that has piled up.
func (c *credit) open(most int, overloadedUntil, now clock.Time) {
	c.window, c.most = min(uint64(most), usualWindow), uint64(most)
	if now < overloadedUntil {
		c.window, c.overloadedUntil = min(c.most, leastWindow), overloadedUntil
	}
}

// spend takes note of a request, and reports whether the link is overloaded.
func (c *credit) spend(cost uint64, waited time.Duration, now clock.Time) (overloaded bool) {
	c.spent += cost
	if since := now.Sub(c.period); since >= provenPeriod {
		c.period, c.spentThen, c.proven = now, c.spent, (c.spent-c.spentThen)/uint64(since/provenPeriod)
	}
	if waited <= targetWait || cost == 0 {
		switch {
		case waited > busyWait && cost < shortCall && c.window > busyWindow:
			c.window -= cost / 2
		case now < c.overloadedUntil:
			c.widen(cost / overloadedGrowth)
		default:
			c.widen(cost)
		}
		return false
	}
	// A narrower window takes about one wait to show. But the wait of a socket that is never empty just goes on growing, so half must do.
	if since := now.Sub(c.narrowed); since >= waited/2 {
		if since > waited+overloadedAfter {
			c.lateSince = now
		}
		used := min(c.window, 2*max(c.proven, c.spent-c.spentThen)+wire.CallCost) // to narrow what was never used would change nothing
		c.window, c.narrowed = min(max(used*uint64(targetWait)/uint64(waited), leastWindow), c.most), now
	}
	return now < c.overloadedUntil || c.narrowed.Sub(c.lateSince) >= overloadedAfter
}

func (c *credit) widen(by uint64) { c.window = min(c.window+by, max(c.proven, usualWindow), c.most) }

func (c *credit) tell(heard clock.Time) uint64 {
	c.told, c.toldAt = c.spent+c.window, heard
	return c.told
}

// owesReply is for a client whose calls all wait, and so get no replies. It must run out of neither credit nor trust.
func (c *credit) owesReply(heard clock.Time) bool {
	return c.spent+c.window/2 >= c.told || heard.Sub(c.toldAt) >= wire.RenewEvery
}

func (ss *Session) stillOwesReply() bool {
	ss.mu.Lock()
	defer ss.mu.Unlock()
	return ss.credit.owesReply(ss.heard)
}
