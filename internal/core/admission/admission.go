// Package admission decides which new transactions a client delays or refuses. A pile of callers costs their process so much that it
// cannot work the pile off, so without a bound an overload outlasts its cause. journal/admission.md has the figures.
//
// A call for locks is pending while it waits for the service: for a turn in the client, for credit, for an owner, or for a core
// on which to take its answer. It is not pending while it waits for a lock.
//
// # Rules
//
//  1. A new transaction is refused if the pending calls fill the room. For this no shard counts more calls than its own shard has,
//     so one that is slow or away cannot crowd out the others.
//  2. The room is [BurstRoom]. A caller with a near deadline has less, as much as it would be sure to be served in.
//  3. Each call that is refused, or given up in a pile, cuts the room, and each admission gives an eighth as much back.
//     So in a surge it shrinks to [SurgeRoom], and little is left to work off when that ends.
//  4. But a fixed number of callers, who begin again as soon as they are refused, would be refused for ever and take all the CPU.
//     So once refusals far outnumber admissions, everyone has all of BurstRoom, until that too overflows.
//  5. Once the client has time to spare, rules 3 and 4 begin afresh. No rule depends on the clock, so no refusal outlasts its cause.
//  6. A new transaction is also refused if too many are open. Those that wait for absent shards have a bound of their own.
//  7. Only about [Window] of the pending calls are inside, being worked on. Further new transactions wait in their shard's lobby,
//     where they cost nothing and hold nothing.
//  8. A lobby lets in the oldest first. But if that one has used nearly all its patience, it lets in the newest.
//
// It is safe for concurrent use. A refusal takes no lock, and must cost next to nothing.
package admission

import (
	"math"
	"sync/atomic"
	"time"
)

const (
	// DefaultMaxOpen leaves room for 100,000 holders and as many waiters.
	DefaultMaxOpen = 250_000
	// BurstRoom lets 100,000 callers begin at once.
	BurstRoom = 110_000
	// A caller has all of BurstRoom if it will wait for fullPatience, and otherwise its share of that, but at least LeastBurstRoom.
	// A pile of BurstRoom takes a GiB, and several cores do nothing else for a second while they get that from the kernel.
	LeastBurstRoom, fullPatience = 20_000, 10 * time.Second
	// SurgeRoom is enough to keep a client busy. With more, its callers no longer fit the caches.
	SurgeRoom = 1500
	// AbsenceRoom is how many calls may wait for shards that have been away for longer than a failover.
	AbsenceRoom = 20_000
)

// A Control is shared by all the holders of one client.
type Control struct {
	maxOpen int64
	byShard []count
	lobbies []lobby      // by shard
	longest atomic.Int32 // the shard whose lobby was, when someone last joined one
	share   atomic.Int64 // see hasRoom

	absent atomic.Int64 // those of the pending calls whose shards have been away

	_    [64]byte // every call writes the rest, and only reads the above
	open atomic.Int64
	all  count
	room room
}

// New returns a Control for a cluster with so many shards.
func New(shards, maxOpen int) *Control {
	return &Control{maxOpen: int64(maxOpen), byShard: make([]count, shards), lobbies: make([]lobby, shards)}
}

// A Verdict is what becomes of a new transaction.
type Verdict uint8

// The verdicts.
const (
	Admitted Verdict = iota
	TooManyPending
	TooManyOpen
)

// Patience returns how long a caller will wait. It is called only beside a pile.
type Patience func() time.Duration

// Forever is the patience of a caller with no deadline.
const Forever time.Duration = math.MaxInt64

// Admit judges a transaction whose first call is for shard. If it is admitted, Leave must follow its end.
func (c *Control) Admit(shard int, patience Patience) Verdict {
	if c.all.inside() < atEase {
		c.room.restore()
	}
	if c.all.pending() >= SurgeRoom && c.room.refuse(c.pendingAsSeenFrom(shard), patience) {
		return TooManyPending
	}
	c.room.noteAdmission()
	for {
		open := c.open.Load()
		if open-c.absent.Load() >= c.maxOpen {
			return TooManyOpen
		}
		if c.open.CompareAndSwap(open, open+1) {
			return Admitted
		}
	}
}

// Leave ends a transaction that was admitted.
func (c *Control) Leave() { c.open.Add(-1) }

// Pending returns how many calls are, but for those whose shards are away.
func (c *Control) Pending() int64 { return c.all.pending() - c.absent.Load() }

func (c *Control) pendingAsSeenFrom(shard int) (calls int64) {
	own := c.byShard[shard].pending()
	for i := range c.byShard {
		calls += min(c.byShard[i].pending(), own)
	}
	return calls
}
