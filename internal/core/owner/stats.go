package owner

import (
	"cmp"
	"math/bits"
	"slices"
	"sync/atomic"
	"time"

	"rowlock/internal/clock"
	"rowlock/internal/core/held"
	"rowlock/internal/core/keyspace"
	"rowlock/internal/core/locktable"
	"rowlock/internal/net/wire"
)

// Counts are totals since the node started.
type Counts struct {
	Calls       uint64
	Waits       uint64 // calls that had to wait
	GapWaits    uint64 // those that waited only because of a coarsened range
	GivenUp     uint64 // waits that ended at a timeout or a cancellation
	Coarsenings uint64
	Refused     uint64 // calls over a limit, or over the lock memory
	Probes      uint64 // messages to searchers
	Deadlocks   uint64 // victims chosen here
	Passes      uint64 // cycles resolved by changing the order of a queue
	Yields      uint64 // holders that yielded to a waiter here
	Reaped      uint64 // branches whose client's lease ran out

	Coarsened [held.NumCauses]uint64 // holdings, by their cause
}

func (c *Counts) add(other *Counts) {
	c.Calls += other.Calls
	c.Waits += other.Waits
	c.GapWaits += other.GapWaits
	c.GivenUp += other.GivenUp
	c.Coarsenings += other.Coarsenings
	c.Refused += other.Refused
	c.Probes += other.Probes
	c.Deadlocks += other.Deadlocks
	c.Passes += other.Passes
	c.Yields += other.Yields
	c.Reaped += other.Reaped
	for cause, n := range other.Coarsened {
		c.Coarsened[cause] += n
	}
}

// Stats describe a node.
type Stats struct {
	Counts
	Memory, PeakMemory     int64
	Txns, Waiters, Clients int
	InUse                  bool         // a client is connected, or a transaction is not prepared
	Outside                int          // of the waiters, those that have yet to be admitted to their table
	Shards                 []ShardStats // those that it serves
	Overloaded             bool
	ClientOverload         ClientOverload
}

// ClientOverload is what clients have said of their own overload. Each tells just one node of each refusal, so the figures of all nodes add up.
type ClientOverload struct {
	Refusals           uint64        // of transactions, in total
	Behind             time.Duration // the total of the times for which new transactions have had to wait behind a pile
	Refusing, IsBehind bool          // some client has said so within overloadShown
}

// overloadShown outlasts the pause between two reports of one client.
const overloadShown = 2 * time.Second

type clientOverload struct {
	refusals, behindMs         atomic.Uint64
	refusingUntil, behindUntil atomic.Int64 // each a clock.Time
}

func (c *clientOverload) note(r *wire.Request, now clock.Time) {
	if r.Refusals > 0 {
		c.refusals.Add(uint64(r.Refusals))
		raise(&c.refusingUntil, now.Add(overloadShown))
	}
	if r.BehindMs > 0 {
		c.behindMs.Add(uint64(r.BehindMs))
		raise(&c.behindUntil, now.Add(overloadShown))
	}
}

func (c *clientOverload) read(now clock.Time) ClientOverload {
	return ClientOverload{
		Refusals: c.refusals.Load(), Behind: time.Duration(c.behindMs.Load()) * time.Millisecond,
		Refusing: now < clock.Time(c.refusingUntil.Load()), IsBehind: now < clock.Time(c.behindUntil.Load()),
	}
}

// ShardStats describe one shard. Calls are counted from when it came to this node.
type ShardStats struct {
	Shard         int
	Epoch, Calls  uint64
	Txns, Waiters int
	Memory        int64
	Closure       string // under which it is closed, if it is
}

// IsLarge reports whether the shard has far more locks than so many short transactions would have.
func (s ShardStats) IsLarge() bool {
	const shortTxn, large = 8 << 10, 16 << 20 // a hundred keys, and what takes about a tenth of a second to copy
	return s.Memory-shortTxn*int64(s.Txns) > large
}

// Stats takes time in proportion to the shards, not the locks.
func (o *Owner) Stats(now clock.Time) Stats {
	stats := Stats{Memory: o.config.Memory.Used(), PeakMemory: o.config.Memory.Peak(), Overloaded: o.overloaded(now), ClientOverload: o.ofClients.read(now)}
	for _, s := range o.shards {
		s.look(now, func() { s.addTo(&stats) })
	}
	o.mu.Lock()
	defer o.mu.Unlock()
	stats.Clients, stats.InUse = len(o.clients), stats.InUse || len(o.sessions) > 0
	return stats
}

func (s *shard) addTo(stats *Stats) {
	stats.add(&s.counts)
	if s.state == absent || s.state == sealed || s.isCopy() {
		return
	}
	waiters, outside := s.locks.Waiters()
	stats.Txns += s.txns()
	stats.InUse = stats.InUse || s.txns() > len(s.handles)
	stats.Waiters += waiters
	stats.Outside += outside
	if s.state == serving && s.o.leased(s.now) {
		stats.Shards = append(stats.Shards, ShardStats{s.number, s.epoch, s.counts.Calls - s.callsEarly, s.txns(), waiters, s.locks.Store().Bytes(), s.closure})
	}
}

// WaitTimes is a histogram of the waits that have ended in a grant, a withdrawal or a deadlock.
type WaitTimes struct {
	Counts [WaitBuckets + 1]uint64 // by WaitBound; the last has no bound
	Sum    time.Duration
}

// WaitBuckets is how many buckets of WaitTimes have a bound.
const WaitBuckets = 22

// WaitBound returns the longest wait in a bucket: from 50 µs, doubling, to 105 s.
func WaitBound(bucket int) time.Duration { return 50 * time.Microsecond << bucket }

// noteWaited is for a wait that ends.
func (s *shard) noteWaited(w *locktable.Wait) {
	s.endTrace(w)
	if w.Manner == wire.Manner_WAIT {
		waited := s.now.Sub(w.Since)
		s.times.Counts[min(bits.Len64(uint64(max(0, waited-1)/WaitBound(0))), WaitBuckets)]++
		s.times.Sum += waited
	}
}

// WaitTimes returns the totals since the node started.
func (o *Owner) WaitTimes() (sum WaitTimes) {
	for _, s := range o.shards {
		s.look(0, func() {
			sum.Sum += s.times.Sum
			for i, n := range s.times.Counts {
				sum.Counts[i] += n
			}
		})
	}
	return sum
}

// JamAfter is how long a table must have kept calls outside, without a break, before operators are told of a jam.
// Any burst closes a gate for some milliseconds. The wait of the oldest call would not do: lock timeouts can keep it short.
const JamAfter = time.Second

// A Jam is a table that has kept calls outside for JamAfter or more.
type Jam struct {
	Shard            int
	Table            keyspace.Table // as in locktable.ClosedGate, and so are the counts
	Lasted, Oldest   time.Duration  // Oldest is how long the first call in line has waited
	Outside          int
	Holders, Waiting int
}

// Jams takes time in proportion to the shards. The longest comes first.
func (o *Owner) Jams(now clock.Time) (jams []Jam) {
	for _, s := range o.shards {
		s.look(now, func() { jams = s.appendJams(jams) })
	}
	slices.SortStableFunc(jams, func(a, b Jam) int { return cmp.Compare(b.Lasted, a.Lasted) })
	return jams
}

func (s *shard) appendJams(jams []Jam) []Jam {
	if s.state != serving || !s.o.leased(s.now) {
		return jams
	}
	for g := range s.locks.ClosedGates {
		j := Jam{Shard: s.number, Table: g.Table, Lasted: s.now.Sub(g.Since), Outside: g.Outside, Holders: g.Holders, Waiting: g.Waiting}
		if g.First != nil {
			j.Oldest = s.now.Sub(g.First.Since)
		}
		if j.Lasted >= JamAfter {
			jams = append(jams, j)
		}
	}
	return jams
}
