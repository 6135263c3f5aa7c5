package record

import (
	"cmp"
	"slices"
)

// EpochMargin is how far an epoch in use may be ahead of the coordinators' disks, and so how many a new raft group skips.
// It lets a shard fail over many times while every disk is stalled, and is a tiny part of wire.MaxEpoch.
const EpochMargin = 100

// A Checkpoint is all that must outlive etcd, as it was at one revision. It is what a data folder holds.
// Members and owners are not part of it, because neither outlives a stop of the coordinators.
type Checkpoint struct {
	Cluster      Cluster      `json:"cluster"`
	Revision     int64        `json:"revision"` // in the raft group of Cluster.Generation
	Coordinators Coordinators `json:"coordinators"`
	Moved        Moved        `json:"moved,omitzero"`
	Epoch        uint64       `json:"epoch"` // the highest of any shard
	Tables       Tables       `json:"tables,omitempty"`
	Changes      Changes      `json:"changes,omitempty"`
}

// After reports whether c is from later in its cluster's history than other.
func (c Checkpoint) After(other Checkpoint) bool { return c.Compare(other) > 0 }

// Compare orders the checkpoints of one history, the earliest first.
func (c Checkpoint) Compare(other Checkpoint) int {
	return cmp.Or(cmp.Compare(c.Cluster.Generation, other.Cluster.Generation), cmp.Compare(c.Revision, other.Revision))
}

// Recovered returns the first checkpoint of a cluster that takes the place of c's, under a new id and with other coordinators.
// It skips epochs as Backup.Skip does.
func (c Checkpoint) Recovered(coordinators []Node, epochs uint64, fence int64) (Checkpoint, error) {
	old := c.Cluster
	b, err := Backup{Shards: old.Shards, Epoch: max(c.Epoch, old.Floor), Tables: c.Tables}.Skip(epochs, fence)
	next := b.First(old.Name(), coordinators)
	next.Cluster.Former = append(slices.Clone(old.Former), old.ID)
	next.Cluster.Ancestors, next.Changes = c.Bequeath()
	next.Coordinators.Version = c.Coordinators.Version + 1
	return next, err
}
