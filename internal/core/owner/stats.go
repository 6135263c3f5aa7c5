package owner

import (
	"slices"

	"rowlock/internal/clock"
	"rowlock/internal/core/deadlock"
	"rowlock/internal/core/locktable"
)

// Counts are totals since the node started.
type Counts struct {
	Calls       uint64
	Waits       uint64 // calls that had to wait
	GapWaits    uint64 // those that waited only because of a coarsened range
	Coarsenings uint64
	Refused     uint64 // calls over a limit, or over the lock memory
	Probes      uint64 // detection messages sent, blocking notices included
	Sweeps      uint64 // sweeps that have asked this node for its waits
	Deadlocks   uint64 // victims chosen here, once they have let go
	Passes      uint64 // cycles resolved by changing the order of a queue
	Yields      uint64 // holders that yielded to a waiter here
	Reaped      uint64 // records whose client's lease ran out
}

// Stats describe a node at one instant.
type Stats struct {
	Counts
	Memory, PeakMemory     int64
	Txns, Waiters, Clients int
	Outside                int          // of the waiters, those that have yet to be admitted to their table
	Shards                 []ShardStats // those that it serves
	Overloaded             bool
}

// Add takes in the Stats of another Owner on the same node. The two share their lock memory, their sweeps and most of their clients.
func (s *Stats) Add(other Stats) {
	s.Calls += other.Calls
	s.Waits += other.Waits
	s.GapWaits += other.GapWaits
	s.Coarsenings += other.Coarsenings
	s.Refused += other.Refused
	s.Probes += other.Probes
	s.Sweeps = max(s.Sweeps, other.Sweeps)
	s.Deadlocks += other.Deadlocks
	s.Passes += other.Passes
	s.Yields += other.Yields
	s.Reaped += other.Reaped
	s.Memory, s.PeakMemory = other.Memory, other.PeakMemory
	s.Txns += other.Txns
	s.Waiters += other.Waiters
	s.Clients = max(s.Clients, other.Clients)
	s.Outside += other.Outside
	s.Shards = append(s.Shards, other.Shards...)
	s.Overloaded = s.Overloaded || other.Overloaded
}

// ShardStats describe one shard. Calls are counted from when it came to this node.
type ShardStats struct {
	Shard         int
	Epoch, Calls  uint64
	Txns, Waiters int
	Memory        int64
}

// Stats takes time in proportion to the shards, not the locks.
func (o *Owner) Stats(now clock.Time) Stats {
	o.begin(now)
	stats := Stats{Counts: o.counts, Memory: o.config.Memory.Used(), PeakMemory: o.config.Memory.Peak(), Clients: len(o.clients)}
	stats.Overloaded = o.lately(o.lastOverloaded)
	for _, s := range o.shards {
		if s == nil {
			continue
		}
		stats.Txns += len(s.records)
		stats.Waiters += s.waiting
		outside, _ := s.locks.KeptOut()
		stats.Outside += outside
		if o.serves(s) {
			stats.Shards = append(stats.Shards, ShardStats{s.number, s.epoch, s.calls, len(s.records), s.waiting, s.locks.Memory()})
		}
	}
	return stats
}

// A Deadlock is one that this node broke.
type Deadlock struct {
	At clock.Time
	*deadlock.Error

	victim deadlock.TxnID
	call   uint64
}

// recent is how many deadlocks, and how many yields, are kept for operators: more than they would read at once.
const recent = 64

// remember lists a deadlock at once. It is counted when its victim's record goes, since a count cannot be taken back.
func (o *Owner) remember(victim *record, call uint64, e *deadlock.Error) {
	victim.chosen, victim.chosenOn = call, victim.client.generation
	o.deadlocks = append(o.deadlocks[max(0, len(o.deadlocks)+1-recent):], Deadlock{o.now, e, victim.id(), call})
}

// spare is for a verdict that its client has refused, or has never heard and so asks again.
func (o *Owner) spare(rec *record, call uint64) {
	if rec.chosen == call {
		rec.chosen = 0
	}
	o.deadlocks = slices.DeleteFunc(o.deadlocks, func(d Deadlock) bool { return d.call == call && d.victim == rec.id() })
}

// Deadlocks returns the most recent ones, oldest first.
func (o *Owner) Deadlocks() []Deadlock { return slices.Clone(o.deadlocks) }

// Txns yields the transactions in a shard, and reports whether the shard is open here: neither frozen nor staged.
func (o *Owner) Txns(shard int, yield func(deadlock.TxnID, *locktable.Txn)) (open bool) {
	s := o.shard(shard)
	if s == nil {
		return false
	}
	for _, rec := range s.records {
		yield(rec.id(), rec.locks)
	}
	return s.serving
}
