package record

import "time"

// A Burden is what a node tells the coordinators of its work, with each request for its lease. It is never stored.
type Burden struct {
	Loads    map[uint32]float64 // calls a second, by shard
	Lateness time.Duration      // of its clients' packets, if it has many clients
	Stolen   float64            // the share of its machine's time that the host has lately given to others
	Unsteady bool               // it keeps standing still for longer than an owner may
}

// Load returns the calls a second of all its shards.
func (b Burden) Load() (sum float64) {
	for _, calls := range b.Loads {
		sum += calls
	}
	return sum
}
