package sim

import (
	"errors"
	"time"

	"rowlock/internal/core/holder"
	"rowlock/internal/core/lease"
	"rowlock/internal/net/wire"
)

// closures is what the oracle knows of rules 27.10 and 27.11. It plays the operator, by the rules of package closing.
// A closure counts as no fault, so it excuses nothing but its own refusals.
type closures struct {
	confirmed   string        // the closure that every owner has confirmed, and whose name a recovery has been told
	closedSince time.Duration // from when no shard may grant to an ordinary transaction, or 0
	reopenAt    time.Duration
	lostFor     time.Duration // for how long the same shards have been lost
	lost        uint64        // those
	mayRefuse   bool          // some owner may be closed
	openSince   time.Duration // from when none was
}

// closes reports whether the operator of this seed closes the cluster. It takes no draw, and so leaves the other seeds their course.
func (r *run) closes() bool { return r.seed%16 == 9 }

func (r *run) planClosures() {
	if !r.closes() {
		return
	}
	for range 1 + r.Rand.IntN(2) {
		r.After(r.Between(warmUp, r.length), r.closeCluster)
	}
}

func (r *run) closeCluster() {
	if r.Closure() == "" {
		r.mayRefuse = true
		r.CloseCluster()
	}
}

// mayGiveUp closes the cluster, and reports whether a lost shard may begin empty by now. It then renames the closure.
func (r *run) mayGiveUp() bool {
	if !r.closes() {
		return true
	}
	if r.closeCluster(); r.lostFor < lease.Max || !r.allConfirm(r.Lost) {
		return false
	}
	r.CloseCluster()
	return true
}

func (r *run) allConfirm(except func(shard int) bool) bool {
	for shard := range r.views {
		if !except(shard) && !r.Confirms(shard) {
			return false
		}
	}
	return true
}

// auditClosure reopens the cluster some time after its recovery could begin, unless the closure has been renamed since.
func (r *run) auditClosure() {
	if r.timeLosses(); !r.mayRefuse {
		return
	}
	r.checkNoWaiters()
	switch closure := r.Closure(); {
	case closure != "" && closure == r.confirmed && r.Now >= r.reopenAt:
		r.closedSince = 0
		r.ReopenCluster()
	case closure != "" && closure == r.confirmed:
	case !r.allConfirm(func(int) bool { return false }):
	case closure == "":
		r.mayRefuse, r.openSince = false, r.Now
	default:
		r.counts.Closures++
		r.confirmed, r.reopenAt = closure, r.Now+r.Between(0, oneOf(r.Rand, 100*ms, time.Second))
		if r.closedSince == 0 {
			r.closedSince = r.Now
		}
	}
}

func (r *run) timeLosses() {
	var lost uint64
	for shard := range r.views {
		if r.Lost(shard) {
			lost |= 1 << shard
		}
	}
	if r.lostFor += r.Now - r.audited; lost&^r.lost != 0 {
		r.lostFor = 0
	}
	r.lost = lost
}

// checkNoWaiters looks for an ordinary call that waits in a closed shard, and so could be granted.
func (r *run) checkNoWaiters() {
	for shard := range r.views {
		if r.closedSince == 0 || !r.Confirms(shard) {
			continue
		}
		for _, w := range r.views[shard].waits {
			if !w.txn.Recovery && w.manner != wire.Manner_AWAIT {
				r.fail(Closed, "%s waits in shard %d", w.call, shard)
			}
		}
	}
}

// checkMayBeGranted follows the success of a call for locks.
func (r *run) checkMayBeGranted(c *call) {
	if r.closedSince != 0 && c.began > r.closedSince && !c.txn.Recovery {
		r.fail(Closed, "%s is granted", c)
	}
}

// isRefusedAsClosed reports whether c has failed so, and requires that it may have.
func (r *run) isRefusedAsClosed(c *call) bool {
	if !errors.Is(c.Err, holder.ErrClusterClosed) {
		return false
	}
	if c.txn.Recovery && c.txn.stage == unprepared || !c.locks() || !r.mayRefuse && c.began > r.openSince {
		r.fail(Closed, "%s: %v", c, c.Err)
	}
	return true
}
