package record

import "time"

// A Burden is what a node tells the coordinators of its work, with each request for its lease. It is never stored.
type Burden struct {
	Loads            map[uint32]float64 // calls a second, by shard
	Large            []uint32           // the shards that have a large transaction, whose locks take long to copy
	Cores, CoresUsed float64            // that its process may use, and has used in the last second
	Crowded          bool               // it is full of packets, has relays, or is one
	Findings         []Finding          // only a grantor has any
}

// Load returns the calls a second of all its shards.
func (b Burden) Load() (sum float64) {
	for _, calls := range b.Loads {
		sum += calls
	}
	return sum
}

// A Finding is a grantor's word that another node answers late. Package health has the rules.
type Finding struct {
	Addr         string
	Sure         bool          // or else it is only a suspect
	Excess       time.Duration // by which suspects are ranked
	By           time.Duration
	Share, Usual float64 // of its probes that were late by so much, and of its peers'
	Lost         bool    // the late probes were lost, or met a stall: a queue would have delayed the others too
}
