package history

import (
	"cmp"
	"time"

	"rowlock/internal/core/keyspace"
)

// A Header says what a file's events are to be judged by. All files of a run must agree on it.
type Header struct {
	Settings  Settings
	Reference string // names the clock
}

// Settings are what the cluster was set to throughout the run.
type Settings struct {
	Default Limits
	Tables  map[keyspace.Table]Limits
	Lease   time.Duration `json:",omitempty"` // of the sources that name none, if not the default
	Shards  int           `json:",omitempty"` // needed only if a sharded table is used, and it is not the default
	// Strict is set if every fault is in the history, each with its Harm, and they come one at a time. Then nothing else may cost anything.
	Strict bool `json:",omitempty"`
}

// Limits are one table's. Zero means the cluster's, or else a fixed budget of 10,000.
type Limits struct {
	Budget, ExactLimit int
	KeepsGaps          bool `json:",omitempty"` // its policy is keep-gaps
	Adaptive           bool `json:",omitempty"` // its budget is. Of then gives the least, above which it may be coarsened, and the most as ExactLimit
}

// Of returns a table's limits, with the defaults filled in.
func (s Settings) Of(table keyspace.Table) Limits {
	own := s.Tables[table]
	if own.Adaptive {
		return Limits{10_000, 16_000_000, own.KeepsGaps, true}
	}
	budget := cmp.Or(own.Budget, s.Default.Budget, 10_000)
	return Limits{budget, max(budget, cmp.Or(own.ExactLimit, s.Default.ExactLimit)), own.KeepsGaps, false}
}
