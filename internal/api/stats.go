package api

import "context"

// Stats is what one node says of itself. Counters run from the start of its process.
type Stats struct {
	Node        string `json:"node"`
	Incarnation string `json:"incarnation"` // changes when the node restarts or loses its lease
	LeaseMs     int64  `json:"lease_ms"`    // what is left of its lease; at 0 it grants nothing
	Coordinator bool   `json:"coordinator"` // it votes in etcd
	Leader      bool   `json:"leader"`      // it leads etcd

	Moves           uint64  `json:"moves"`             // shards that it handed over
	LongestFreezeMs float64 `json:"longest_freeze_ms"` // the longest that one of them stood still here

	Memory     int64 `json:"memory"` // lock memory in use, in bytes
	PeakMemory int64 `json:"peak_memory"`
	Txns       int   `json:"txns"`
	Waiters    int   `json:"waiters"`
	Clients    int   `json:"clients"`

	Calls     uint64 `json:"calls"`
	Waits     uint64 `json:"waits"`
	GapWaits  uint64 `json:"gap_waits"` // waits caused only by a gap in a coarsened range
	Deadlocks uint64 `json:"deadlocks"`
	Probes    uint64 `json:"probes"`
	Refused   uint64 `json:"refused"`
	Reaped    uint64 `json:"reaped"`

	Shards []ShardStats `json:"shards"` // those that it serves

	CPUSeconds float64 `json:"cpu_seconds"` // user and system
	RSS        int64   `json:"rss"`
	PeakRSS    int64   `json:"peak_rss"`
	LiveHeap   int64   `json:"live_heap"` // as of the last garbage collection
	Goroutines int     `json:"goroutines"`
}

// ShardStats describes one shard at its owner.
type ShardStats struct {
	Shard   int    `json:"shard"`
	Epoch   uint64 `json:"epoch"`
	Calls   uint64 `json:"calls"`
	Txns    int    `json:"txns"`
	Waiters int    `json:"waiters"`
	Memory  int64  `json:"memory"`
}

// Stats asks the node at addr about itself.
func (c Client) Stats(ctx context.Context, addr string) (Stats, error) {
	return get[Stats](ctx, c, addr, "/v1/stats")
}

// StatsAfterGC is Stats with an exact LiveHeap, at the cost of a garbage collection on the node.
func (c Client) StatsAfterGC(ctx context.Context, addr string) (Stats, error) {
	return get[Stats](ctx, c, addr, "/v1/stats?gc=1")
}
