package record

import (
	"cmp"
	"errors"
	"fmt"
	"time"

	"rowlock/internal/core/keyspace"
	"rowlock/internal/core/lease"
)

// The coarsening policies.
const (
	SingleRange = "single-range"
	// KeepGaps coarsens into up to 512 ranges, and leaves the widest gaps open. Beside 100 clusters of rows, one range blocked 96% of
	// the other transactions and this none. It is off by default because it takes 7 to 21 times as much of the shard's time, and gains
	// nothing for dense or evenly scattered rows. Turn it on for a table whose settlements lock clusters of rows, or a block and an
	// outlier (journal/keeping-gaps.md).
	KeepGaps = "keep-gaps"
)

// adaptiveByDefault says whether a new cluster stores Adaptive unasked. Clusters that exist keep what they have either way.
const adaptiveByDefault = false

// Default stands in for a table, and names the settings of the whole cluster.
const Default = "default"

// Settings are a table's. A zero field is left to the cluster's default.
type Settings struct {
	Name       string `json:"name,omitempty"`
	Budget     int    `json:"budget,omitempty"`
	ExactLimit int    `json:"exact_limit,omitempty"`
	Policy     string `json:"policy,omitempty"`
	// Adaptive asks for an adaptive budget, unless Budget is set too. Bystanders of a scattered settlement then have a p99 of 2 to 7 ms, where
	// they would wait for its end. It is off by default because that is about three times their calm p99, and some steps take over 5 ms.
	// Turn it on for a table whose large transactions lie among other rows, as in a secondary index (journal/adaptive-budget.md).
	Adaptive bool `json:"adaptive,omitempty"`
	// AdaptiveSharded is Adaptive for all sharded tables, so it is only under Default. Every new cluster stores it. Those tables are never
	// coarsened, so under a fixed budget their settlements would be refused.
	AdaptiveSharded bool `json:"adaptive_sharded,omitempty"`
	// MaxQueue fails a call at once if so many wait for its key already. That bounds a hot key's latency and its waiters' memory.
	// It is off by default because the calls that it fails might have been served. Turn it on for a table whose callers would rather
	// fail than wait, or may not yield (journal/long-queues.md).
	MaxQueue int `json:"max_queue,omitempty"`
	// IdleLimitMs ends a forgotten transaction that others wait for, with no operator. It is off by default because it also aborts one
	// that only works long between two calls. Turn it on once you know the longest such pause (journal/a-stuck-holder.md).
	IdleLimitMs int64 `json:"idle_limit_ms,omitempty"`
	LeaseMs     int64 `json:"lease_ms,omitempty"` // the cluster's, so only under Default
	// Packed makes this entry a pack of many tables' settings, and none of one table: see pack.go.
	Packed string `json:"packed,omitempty"`
}

const longestIdleLimit = 366 * 24 * time.Hour

// IdleLimit returns 0 if there is none.
func (s Settings) IdleLimit() time.Duration {
	return time.Duration(min(s.IdleLimitMs, longestIdleLimit.Milliseconds())) * time.Millisecond
}

// Check says what is wrong with s, if anything.
func (s Settings) Check() error {
	switch {
	case s.Budget < 0 || s.ExactLimit < 0:
		return errors.New("a budget or an exact limit cannot be negative")
	case s.IdleLimitMs != 0 && (s.IdleLimitMs < time.Second.Milliseconds() || s.IdleLimitMs > longestIdleLimit.Milliseconds()):
		return fmt.Errorf("an idle limit is from a second to a year, or 0 for none, not %d ms", s.IdleLimitMs)
	case s.MaxQueue < 0:
		return errors.New("the longest queue cannot be negative")
	case s.ExactLimit != 0 && s.ExactLimit < s.Budget:
		return fmt.Errorf("the exact limit (%d) cannot be below the budget (%d)", s.ExactLimit, s.Budget)
	case s.Policy != "" && s.Policy != SingleRange && s.Policy != KeepGaps:
		return fmt.Errorf("the policy is %s or %s, not %q", SingleRange, KeepGaps, s.Policy)
	case s.LeaseMs != 0 && (s.LeaseMs < lease.Min.Milliseconds() || s.LeaseMs > lease.Max.Milliseconds()):
		return fmt.Errorf("the lease is from %v to %v, not %d ms", lease.Min, lease.Max, s.LeaseMs)
	case s.Packed != "":
		return errors.New("a table's own settings cannot be packed")
	case len(s.Name) > 128:
		return errors.New("a table's name has at most 128 bytes")
	}
	return nil
}

// Tables holds the settings that were made, under Default or a table's String.
type Tables map[string]Settings

// MaxTables is how many tables may be given settings. Coordinators that start etcd afresh send each other all of them in every greeting,
// which has half a second. With a core each, that still works at five times as many, and no longer at ten.
const MaxTables = 10_000

// CheckRoom says why a table that has no settings cannot be given any, if that is so.
func (ts Tables) CheckRoom(table string) error {
	tables := len(ts)
	if _, ok := ts[Default]; ok {
		tables--
	}
	if _, has := ts[table]; has || table == Default || tables < MaxTables {
		return nil
	}
	return ErrNoRoom
}

// ErrNoRoom is the error of CheckRoom.
var ErrNoRoom = fmt.Errorf("at most %d tables can have settings: clear another's, or change the default", MaxTables)

// Of returns the settings in force for a table that is in no pack.
func (ts Tables) Of(table string) Settings {
	id, _ := keyspace.ParseTable(table) // Default is no table, and so is not sharded
	return ts[table].Over(ts.DefaultsFor(id))
}

// DefaultsFor returns the cluster's settings as they apply to a table of this kind.
func (ts Tables) DefaultsFor(table keyspace.Table) Settings {
	d := ts[Default]
	d.Adaptive = d.Adaptive || d.AdaptiveSharded && table.IsSharded()
	return d
}

// Over returns s with every gap filled, from the cluster's settings d if they have it.
func (s Settings) Over(d Settings) Settings {
	s.Adaptive = s.Budget <= 0 && (s.Adaptive || d.Budget <= 0 && d.Adaptive)
	if limit := cmp.Or(s.ExactLimit, d.ExactLimit); s.Adaptive { // a limit that was set bounds the budget, and not the reverse
		s.ExactLimit = max(cmp.Or(limit, keyspace.MostBudget), keyspace.LeastBudget)
		s.Budget = min(keyspace.MostBudget, s.ExactLimit)
	} else {
		s.Budget = cmp.Or(max(s.Budget, 0), max(d.Budget, 0), keyspace.LeastBudget)
		s.ExactLimit = max(limit, s.Budget)
	}
	s.MaxQueue = cmp.Or(max(s.MaxQueue, 0), max(d.MaxQueue, 0))
	s.IdleLimitMs = cmp.Or(max(s.IdleLimitMs, 0), max(d.IdleLimitMs, 0))
	s.Policy = cmp.Or(s.Policy, d.Policy, SingleRange)
	return s
}

// Lease returns how long an owner is trusted. It is within its bounds, whoever wrote the setting.
func (ts Tables) Lease() time.Duration {
	ms := cmp.Or(ts[Default].LeaseMs, lease.Default.Milliseconds())
	return time.Duration(min(max(ms, lease.Min.Milliseconds()), lease.Max.Milliseconds())) * time.Millisecond
}
