package record

import (
	"cmp"
	"slices"
)

// A Mark says that a shard may have prepared locks, and so must never begin empty. It outlives the shard's owner, and the raft group.
//
// It names the holders: the owner and its standby as they were when it was written. Each of them has every answered change
// to the shard's prepared branches, for as long as its process runs. Package owner has the rules.
type Mark struct {
	Holders [2]string `json:"holders"` // their addresses. The second is empty if one node had all the shards
	Stream  uint64    `json:"stream"`  // from the first to the second. A copy that is older than this does not count

	// Log is the number of a log with the same changes, on the holders' disks. It is at LogAt instead while one of those is left out,
	// and for a moment after the holders have changed.
	Log   uint64    `json:"log,omitempty"`
	LogAt [2]string `json:"log_at,omitzero"`
}

// Disks returns the addresses of the nodes that were sent the log.
func (m Mark) Disks() [2]string { return cmp.Or(m.LogAt, m.Holders) }

// Involved lists the holders, and any other nodes that were sent the log.
func (m Mark) Involved() []string {
	addrs := m.Addrs()
	for _, addr := range m.LogAt {
		if addr != "" && !m.Names(addr) {
			addrs = append(addrs, addr)
		}
	}
	return addrs
}

// IsSet reports whether the shard is marked.
func (m Mark) IsSet() bool { return m.Stream != 0 }

// Names reports whether the node at addr is a holder.
func (m Mark) Names(addr string) bool { return slices.Contains(m.Addrs(), addr) }

// Addrs lists the holders.
func (m Mark) Addrs() []string {
	return slices.DeleteFunc(m.Holders[:], func(addr string) bool { return addr == "" })
}

// Marks are those of a cluster's marked shards, by shard.
type Marks map[int]Mark

// Lost reports whether a marked shard has lost its owner and its standby. Nobody serves it until a holder claims it, or its mark is cleared.
func (s Shard) Lost() bool { return s.Mark.IsSet() && s.Owner.ID == "" }
