package world

import (
	"iter"
	"time"

	"rowlock/internal/clock"
	"rowlock/lab/sim/meter"
)

// inSlices runs long, and lets other events in between its slices. As in a real node, nothing else is done about the shard
// until it has ended. Then follows then, unless the node has dropped the shard.
func (n *Node) inSlices(shard int, long, then func()) {
	var yield func(struct{}) bool
	next, finish := iter.Pull(func(y func(struct{}) bool) {
		yield = y
		long()
	})
	dropped := false
	n.busyWith[shard] = func() {
		delete(n.busyWith, shard)
		dropped = true
		finish()
	}
	var resume func()
	resume = func() {
		if dropped {
			return
		}
		n.touch(shard)
		n.suspend = func() { yield(struct{}{}) }
		_, more := next()
		n.suspend = nil
		if more {
			n.After(n.world.Between(0, 100*time.Microsecond), resume)
			return
		}
		delete(n.busyWith, shard)
		then()
		if n.shards[shard].stirred {
			n.After(0, func() { n.steer(shard) })
		}
	}
	resume()
}

// between is owner.Config.Between.
func (n *Node) between() clock.Time {
	meter.End()
	if n.suspend != nil {
		n.suspend()
	}
	return n.Clock()
}

// Moving reports whether the node is part of the way through freezing, dropping or opening a shard.
func (n *Node) Moving() bool { return len(n.busyWith) > 0 }
