package owner

import (
	"cmp"
	"sync/atomic"
	"time"

	"rowlock/internal/clock"
	"rowlock/internal/core/deadlock"
	"rowlock/internal/net/wire"
)

// An owner that is sent more than it can read falls further and further behind, until the renewals, releases and probes in its
// queue come too late. So every reply carries credit: how many calls the client may have sent that the owner has not read yet.
// The rest wait at their clients, where they cost the owner nothing. wire.Request.SpendsCredit says which requests count.
//
// A link's credit follows one figure: how long its requests wait at this node before they are read. A call that has waited
// less than the target adds up to one to the credit, and a call that has waited longer takes up to one away. So credit
// doubles in a round trip while nothing waits, and in one round trip it shrinks by the factor by which the wait is too long.
//
//   - The node measures the wait itself. So a slow route is not taken for a queue, and what a client says affects only its own credit.
//   - Links are read fairly (see transport.Share). So the link that floods is the one that waits, loses its credit and is told
//     that the node is overloaded. One that ignores its credit only lengthens its own queue.
//   - A node is not overloaded just because it is never idle. With many clients it is busy with packets long before it is full,
//     and it gets through more as each packet carries more.
const (
	// The more credit a link has, the shorter is its target. A few busy links then keep some hundreds of transactions at a fast
	// node, which fit a core's cache: with thousands, each took twice as long. Hundreds of links still have a few calls each to
	// share a packet. And links that wait equally long come to have equal credit.
	leastTarget, targetOfOne = 500 * time.Microsecond, 32 * time.Millisecond
	// A queue may always add this part to a round trip. A distant client's calls come in bursts, which say little about the load.
	partOfRoundTrip = 8

	// A link keeps no more than twice what it has had out lately, or an equal part of unusedCredit if that is more.
	// All links may spend what they have just when the node stalls.
	unusedCredit = 2048
	mostCredit   = 1 << 15                // with a round trip of 100 ms, that is still over 300,000 calls a second
	demandPeriod = 250 * time.Millisecond // longer than any round trip, so that it sees a whole one

	// A link with one call of credit, which can shrink no further, pauses after each for so many times the excess of its wait.
	// Even so, a thousand links leave an owner that can serve 2,500 calls a second with a queue of only 0.1 s.
	pausePerExcess = 4
	longestPause   = 2 * wire.RenewEvery // the renewals that pass meanwhile cost the owner more than the call would

	// A link is overloaded once its calls have been late and short of credit for longer than a stall or a burst explains.
	overloadedAfter = 250 * time.Millisecond
	// That is remembered for two of the longest pauses, and more.
	remembered = 5 * longestPause / 2

	// Requests that would stand in the node's queue anyway are gathered by their client for a quarter of that time, to
	// share a packet. No timer is good for less than the least.
	leastLinger, mostLinger = 500 * time.Microsecond, 3 * time.Millisecond

	// Calls that the owner lets go by itself spend no credit. So many go in the time that their link's requests wait, which
	// keeps that wait to what they cost together. The least gap is a few times what one costs a fast owner, with its release,
	// and at the most a thousand still go each second.
	letGoPerWait      = 256
	leastGap, mostGap = 20 * time.Microsecond, time.Millisecond
)

// A credit is one link's. All the owners of a node may use it at once.
type credit struct {
	calls           atomic.Int64 // the whole part of exact
	spent           atomic.Int64 // since the last reply
	waited          atomic.Int64 // the time.Duration for which the latest request did
	overloadedUntil atomic.Int64 // a clock.Time

	// Of PROBED replies: how many the link has carried, and how many its client is ready for, if it has said.
	probes, probeLimit atomic.Uint64

	// These belong to whoever reads the link.
	exact    float64
	demand   demand
	shortage shortage
}

// A demand is the most calls that a client has had out at once, in the present demandPeriod and in the one before.
type demand struct {
	period         int64
	latest, before float64
}

// A shortage is a run of calls that waited for about the target or longer, and left no credit.
// It begins anew whenever credit reaches a new height,
// since the node then had time for more after all.
type shortage struct {
	first, last clock.Time
	credit      float64 // at the first
}

// set spares other cores a write that would change nothing.
func set[T ~int64](a *atomic.Int64, to T) {
	if a.Load() != int64(to) {
		a.Store(int64(to))
	}
}

// NoteWait says how long the requests that follow have waited at this node before they were read.
func (l *Link) NoteWait(waited time.Duration) { set(&l.credit.waited, waited) }

func (c *credit) wait() time.Duration { return time.Duration(c.waited.Load()) }

// overloaded is the one signal of overload: the node has no more time for this link, and its client has more to send.
func (c *credit) overloaded(now clock.Time) bool { return now < clock.Time(c.overloadedUntil.Load()) }

func (o *Owner) lately(t clock.Time) bool { return t != 0 && o.now.Sub(t) < remembered }

// openCredit gives a new link its first credit. If the client's last link was overloaded, this one goes on from there:
// after a break, hundreds come back at once with all that has piled up.
func (o *Owner) openCredit(l *Link) {
	c, last := l.credit, l.client.credit
	l.client.credit = c
	if c.exact > 0 {
		return // another owner of the node has welcomed it
	}
	c.exact = mostCredit
	if last != nil && last.overloaded(o.now.Add(-remembered)) {
		c.exact = float64(last.calls.Load())
		set(&c.overloadedUntil, o.now.Add(remembered))
	}
	o.limitCredit(l)
}

func (o *Owner) limitCredit(l *Link) {
	c, equalPart := l.credit, float64(unusedCredit)/float64(len(o.clientList))
	c.exact = max(min(c.exact, max(2*c.demand.latest, 2*c.demand.before, equalPart), float64(cmp.Or(l.MostCredit, mostCredit))), 1)
	set(&c.calls, int64(c.exact))
}

// spend adjusts the credit of l for one request, and reports whether the client needs to hear that it has been read.
func (o *Owner) spend(l *Link, r *wire.Request) (owesReply bool) {
	c := l.credit
	if c.wait() > targetOfOne {
		o.lastLate = o.now
	}
	if period := int64(o.now) / int64(demandPeriod); period > c.demand.period {
		c.demand.begin(period)
		o.limitCredit(l)
	}
	if !r.SpendsCredit() {
		return false
	}
	c.adjust(r, o.now)
	o.limitCredit(l)
	if c.overloaded(o.now) {
		o.lastOverloaded = o.now
	}
	return 2*c.spent.Add(1) >= int64(c.exact)
}

func (d *demand) begin(period int64) {
	if period > d.period+1 {
		d.latest = 0
	}
	*d = demand{period: period, before: d.latest}
}

func (c *credit) adjust(r *wire.Request, now clock.Time) {
	out, roundTrip, waited := float64(r.Unread)+1, time.Duration(r.UnreadMs)*time.Millisecond, c.wait()
	target := max(leastTarget+time.Duration(float64(2*targetOfOne)/(c.exact+1)), roundTrip/partOfRoundTrip)
	c.exact += float64(target-waited) / float64(max(target, waited))
	c.demand.latest = max(c.demand.latest, out)
	if late, usedUp := waited > target/2, out+1 > c.exact; !late || !usedUp {
		return
	}
	s := &c.shortage
	if now.Sub(s.last) > remembered || c.exact > s.credit+1 {
		*s = shortage{first: now, credit: c.exact}
	}
	s.last = now
	if now.Sub(s.first) >= overloadedAfter {
		set(&c.overloadedUntil, now.Add(remembered))
	}
}

func (o *Owner) giveCredit(l *Link, r *wire.Reply) {
	c := l.credit
	calls, waited := c.calls.Load(), c.wait()
	set(&c.spent, int64(0))
	r.Credit, r.Overloaded, r.PauseNs, r.LingerNs = uint32(calls), c.overloaded(o.now), 0, 0
	if linger := waited / 4; linger >= leastLinger {
		r.LingerNs = int64(min(linger, mostLinger))
	}
	if calls == 1 && waited > targetOfOne {
		r.PauseNs = int64(min(pausePerExcess*(waited-targetOfOne), longestPause))
	}
}

// leastGap is the time between two calls that the owner lets go by itself. c is nil for a client that has never had a link here.
func (c *credit) leastGap() time.Duration {
	if c == nil {
		return leastGap
	}
	return min(max(c.wait()/letGoPerWait, leastGap), mostGap)
}

// probeCost is what a message of deadlock detection is charged. It rises on a link that is behind.
func (c *credit) probeCost() time.Duration { return max(deadlock.MessageCost, c.leastGap()/2) }

// takesProbes reports whether the client has read nearly all the probes that it was sent.
func (c *credit) takesProbes() bool {
	return c == nil || c.probeLimit.Load() == 0 || c.probes.Load() < c.probeLimit.Load()
}
