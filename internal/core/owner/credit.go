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
// The pool, which the links share, is what the owner gets through in creditWorth. That is measured by its own clock, so
// a slow route is not taken for a queue, and no client can talk down the credit of others. One that ignores its credit
// only lengthens its own queue, because links are read in turn.
const (
	creditWorth = 40 * time.Millisecond
	// The pool is reviewed this often. An owner that was idle for less than one part in leastIdle of that had no time to spare.
	reviewEvery = 50 * time.Millisecond
	leastIdle   = 8
	// An owner with time to spare has the usual pool, or more while that is used up, as it is over long round trips.
	// It keeps no more, since all clients may spend what they have just when it stalls.
	leastPool, usualPool, mostPool = 16, 2048, 32768
	// A fast owner gives less than it could: more transactions at once than fit a core's cache make each of them dearer.
	// But with many clients, each needs enough for its calls to share a packet.
	fullQueue, fullBatch = 512, 16
	// Demand and overload are remembered for this long.
	remembered = time.Second
	// However many clients there are, each may call this often.
	longestPause = 400 * time.Millisecond
	// With many clients, packets are what fills a node. One with no time to spare has them gather their requests for as long as
	// it takes to serve a call from each, since they would stand in its queue meanwhile anyway. No timer is good for less than the least.
	leastLinger, mostLinger = 500 * time.Microsecond, 3 * time.Millisecond
)

// A pool is all the credit that a node gives.
type pool struct {
	size, cores int

	// Since the last review.
	reviewed  clock.Time
	idle      time.Duration // the node's total at that time
	spent     int
	woken     int  // the calls of herds
	exhausted bool // some link has used all of its credit

	perCall         time.Duration // of its time, at the last review
	saturated       bool          // it had no time to spare, at the last review
	wasShort        bool          // and no credit either
	overloadedUntil clock.Time

	// Links that need more than an equal part are counted afresh in each period of the length remembered.
	period             int64
	eager, eagerBefore int
}

// An account is one link's credit. All the owners of a node may use it at once.
type account struct {
	credit  atomic.Int64 // as it was last told
	spent   atomic.Int64 // since then
	eagerIn atomic.Int64 // the last of the pool's periods in which it needed more than an equal part
}

// set spares other cores a write that would change nothing.
func set(a *atomic.Int64, to int64) {
	if a.Load() != to {
		a.Store(to)
	}
}

func (p *pool) review(elapsed, idle time.Duration, now clock.Time) {
	// A herd goes at the pace of the whole pool, and does not wait for replies. Counted in full, it would never slow down.
	worth := int(time.Duration(p.spent+p.woken/2) * creditWorth / max(elapsed-idle, 1))
	worth = min(worth, max(fullQueue*p.cores, fullBatch*p.eagerLinks()))
	p.perCall = (elapsed - idle) / time.Duration(max(p.spent, 1))
	if p.saturated = idle < elapsed/leastIdle; p.saturated {
		p.size = max(worth, p.size/4, leastPool) // one stall says little about the next period
	} else {
		most := max(usualPool, p.size/2)
		if p.exhausted {
			most = mostPool
		}
		p.size = min(max(worth, p.size+int(time.Duration(p.size)*idle/max(elapsed, 1))), most)
	}
	short := p.saturated && p.exhausted
	if short && p.wasShort {
		p.overloadedUntil = now.Add(remembered)
	}
	p.wasShort = short
	if period := int64(now) / int64(remembered); period != p.period {
		p.period, p.eager, p.eagerBefore = period, 0, p.eager
	}
}

func (p *pool) eagerLinks() int { return max(p.eager, p.eagerBefore, 1) }

// overloaded is the one signal of overload: the owner has no time to spare, and clients have more to send.
func (o *Owner) overloaded() bool { return o.now < o.pool.overloadedUntil }

// spend notes a request that took credit, and reports whether the client needs to hear that it has been read.
func (o *Owner) spend(l *Link, r *wire.Request) (owesReply bool) {
	p, a, unread := &o.pool, l.account, int(r.Unread)+1
	credit := a.credit.Load()
	p.spent++
	p.exhausted = p.exhausted || int64(unread) >= credit
	if unread*len(o.roster) >= p.size && a.eagerIn.Load() < p.period {
		a.eagerIn.Store(p.period)
		p.eager++
	}
	return 2*a.spent.Add(1) >= credit
}

// giveCredit shares the pool equally among all clients, and once more among the eager ones. So an idle client hoards little,
// and a busy one is not held to a thousandth. A share of less than one call is one call, and then a pause.
func (o *Owner) giveCredit(l *Link, r *wire.Reply) {
	p, sharers := &o.pool, len(o.roster)
	if l.account.eagerIn.Load() >= p.period-1 {
		sharers = p.eagerLinks()
	}
	credit := min(max(p.size/sharers, 1), cmp.Or(l.MostCredit, mostPool))
	set(&l.account.credit, int64(credit))
	set(&l.account.spent, 0)
	r.Credit, r.Overloaded, r.PauseNs, r.LingerNs = uint32(credit), o.overloaded(), 0, 0
	if pass := p.perCall * time.Duration(len(o.roster)); p.saturated && pass >= leastLinger {
		r.LingerNs = int64(min(pass, mostLinger))
	}
	if sharers > p.size {
		r.PauseNs = int64(min(creditWorth*time.Duration(sharers-p.size)/time.Duration(p.size), longestPause))
	}
}

// leastGap is the time that the owner needs for one call. Calls that it lets go by itself, with no credit, are that far apart.
func (o *Owner) leastGap() time.Duration { return creditWorth / time.Duration(o.pool.size) }

// probeCost is what a message of deadlock detection is charged. It rises at an owner that is short of time.
func (o *Owner) probeCost() time.Duration { return max(deadlock.MessageCost, o.leastGap()/2) }
