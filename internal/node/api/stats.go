package api

import (
	"context"
)

// Stats is what one node says of itself. Counters run from the start of its process.
type Stats struct {
	Node        string `json:"node"`
	Version     string `json:"version"`     // of its program
	Protocol    string `json:"protocol"`    // the versions that it speaks
	Incarnation string `json:"incarnation"` // changes when the node restarts or is found overdue
	LeaseMs     int64  `json:"lease_ms"`    // what is left of its lease; at 0 it grants nothing
	Coordinator bool   `json:"coordinator"` // it votes in etcd
	Leader      bool   `json:"leader"`      // it leads etcd
	Controller  bool   `json:"controller"`  // it places shards

	CutOff bool `json:"cut_off,omitempty"` // it has joined, but etcd has not lately answered it

	Moves           uint64  `json:"moves"`             // shards that it handed over
	LongestFreezeMs float64 `json:"longest_freeze_ms"` // the longest that one of them stood still here

	Memory     int64 `json:"memory"` // lock memory in use, in bytes
	PeakMemory int64 `json:"peak_memory"`
	LockMemory int64 `json:"lock_memory,omitempty"` // the most that it may use
	Txns       int   `json:"txns"`
	Waiters    int   `json:"waiters"`
	Outside    int   `json:"outside"` // of the waiters, those that have yet to be admitted to their table
	Clients    int   `json:"clients"`
	Jams       []Jam `json:"jams"` // the longest, up to MaxJams

	RelayedLinks int64 `json:"relayed_links,omitempty"` // of its clients, those that come through relays

	// In the last 2 s, a client has told this node that it refuses new transactions as overload; or that they wait behind a pile of calls.
	ClientsRefusing bool `json:"clients_refusing,omitempty"`
	ClientsBehind   bool `json:"clients_behind,omitempty"`

	Calls     uint64 `json:"calls"`
	Waits     uint64 `json:"waits"`
	GapWaits  uint64 `json:"gap_waits"` // waits caused only by a gap in a coarsened range
	Deadlocks uint64 `json:"deadlocks"`
	Yields    uint64 `json:"yields"`
	Probes    uint64 `json:"probes"`
	Refused   uint64 `json:"refused"`
	Reaped    uint64 `json:"reaped"`

	// RequestTimes counts requests by the most microseconds from their being read to their replies being written. No wait for a lock is in that.
	RequestTimes map[int64]int64 `json:"request_times_us"`

	Shards     []ShardStats `json:"shards"`                // those that it serves
	InUse      bool         `json:"in_use,omitempty"`      // a client is connected, or a transaction is not prepared
	LogFailure string       `json:"log_failure,omitempty"` // why it cannot write its log of prepared locks

	CPUSeconds float64 `json:"cpu_seconds"` // user and system
	RSS        int64   `json:"rss"`
	PeakRSS    int64   `json:"peak_rss"`
	LiveHeap   int64   `json:"live_heap"` // as of the last garbage collection
	Goroutines int     `json:"goroutines"`
}

// MaxJams is how many jams a node reports.
const MaxJams = 16

// A Jam is a table that has kept transactions' first calls awaiting admission for a second or more, without a break.
type Jam struct {
	Node     string  `json:"node"`
	Shard    int     `json:"shard"`
	Table    string  `json:"table"` // a sharded one stands for all such tables in the shard
	LastedMs float64 `json:"lasted_ms"`
	Outside  int     `json:"outside"`   // calls
	OldestMs float64 `json:"oldest_ms"` // how long the first of them has waited
	Holders  int     `json:"holders"`   // transactions with locks in the table, except idle and large ones
	Waiting  int     `json:"waiting"`   // those of them that wait for a lock, in any table
}

// ShardStats describes one shard at its owner.
type ShardStats struct {
	Shard   int    `json:"shard"`
	Epoch   uint64 `json:"epoch"`
	Calls   uint64 `json:"calls"`
	Txns    int    `json:"txns"`
	Waiters int    `json:"waiters"`
	Memory  int64  `json:"memory"`
	Closure string `json:"closure,omitempty"` // under which it is closed
}

// Stats asks the node at addr about itself.
func (c Client) Stats(ctx context.Context, addr string) (Stats, error) {
	return get[Stats](ctx, c, addr, "/v1/stats")
}

// StatsAfterGC is Stats with an exact LiveHeap, at the cost of a garbage collection on the node.
func (c Client) StatsAfterGC(ctx context.Context, addr string) (Stats, error) {
	return get[Stats](ctx, c, addr, "/v1/stats?gc=1")
}
