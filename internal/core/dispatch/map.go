package dispatch

import "sync/atomic"

// A Map says which of a node's owners has each shard. They take turns to get the shards that arrive, and a shard
// that comes back goes to the owner that had it, so that the announcements about it keep their order.
// It may be read during Assign.
type Map struct {
	owners   int
	assigned atomic.Int32
	of       []atomic.Int32 // by shard: its owner's number plus one, or 0 if it has never been here
}

// NewMap returns a Map that has assigned nothing.
func NewMap(shards, owners int) *Map { return &Map{owners: owners, of: make([]atomic.Int32, shards)} }

// Owner returns the number of a shard's owner. The first deals with the shards that have never been here.
func (m *Map) Owner(shard int) int {
	if shard < 0 || shard >= len(m.of) {
		return 0
	}
	return max(int(m.of[shard].Load())-1, 0)
}

// InUse returns how many owners have ever had a shard, and at least 1.
func (m *Map) InUse() int { return min(max(int(m.assigned.Load()), 1), m.owners) }

// Assign gives a shard an owner, unless it has one. If that owner is new, every Link must Extend before it is given the shard.
// Calls must not overlap.
func (m *Map) Assign(shard int) (isNew bool) {
	if shard < 0 || shard >= len(m.of) || m.of[shard].Load() != 0 {
		return false
	}
	before := m.InUse()
	m.of[shard].Store((m.assigned.Add(1)-1)%int32(m.owners) + 1)
	return m.InUse() > before
}
