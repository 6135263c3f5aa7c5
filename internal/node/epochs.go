package node

import (
	"sync/atomic"

	"rowlock/internal/cluster/coordinator"
	"rowlock/internal/cluster/record"
)

// An epochMemory works out record.Member.Forgotten. Only the goroutine that joins the cluster calls its methods.
//
// It does not go by the folder as that is now, which takes in what other nodes say. Each time that one of them
// told of another group, the epochs of the present one would pass for forgotten, and every shard would begin again.
type epochMemory struct {
	group     string // the last that the node was in
	epoch     uint64 // the highest that it knows of from there
	lag       uint64 // how much higher the highest that it saw may be
	forgotten atomic.Uint64
}

func (e *epochMemory) sawOnDisk(c record.Checkpoint, earlier []record.Checkpoint) {
	for _, left := range earlier {
		e.forgotten.Store(max(e.forgotten.Load(), left.Epoch+coordinator.EpochLag))
	}
	e.group, e.epoch, e.lag = c.Cluster.Group, c.Epoch, coordinator.EpochLag
}

func (e *epochMemory) sawInForce(c record.Checkpoint) {
	e.group, e.epoch, e.lag = c.Cluster.Group, c.Epoch, 0
}

// join takes a quorum's checkpoint. In the same group, a lower epoch than before means that the folder had it from another.
func (e *epochMemory) join(live record.Checkpoint) {
	anotherHistory := e.group != live.Cluster.Group || e.epoch > max(live.Epoch, live.Cluster.Floor)
	if e.group != "" && e.epoch > 0 && anotherHistory {
		e.forgotten.Store(max(e.forgotten.Load(), e.epoch+e.lag))
	}
}
