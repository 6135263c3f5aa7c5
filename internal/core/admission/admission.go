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
//  2. The room is [BurstRoom]. Once that has overflowed it is [SurgeRoom], and it grows back in the 2 s after the last refusal.
//  3. A caller with a near deadline has less, as much as it would be sure to be served in.
//     So has every caller for half a minute after BurstRoom, or the room for absent shards, has overflowed.
//     That room shrinks towards SurgeRoom while over one in nine is refused, and grows while fewer are.
//     But a fixed number of callers, who begin again as soon as they are refused, would be refused for ever and take all the CPU.
//     So once refusals far outnumber admissions, deadlines count for nothing until the pile has gone.
//  4. It is also SurgeRoom for 2 s after many callers have given up in one pile, or have found no room to wait for an absent shard.
//     Refusals do not prolong that.
//  5. A new transaction is also refused if too many are open. Those that wait for absent shards have a bound of their own.
//  6. Only about [Window] of the pending calls are inside, being worked on. Further new transactions wait in their shard's lobby,
//     where they cost nothing and hold nothing. So a pile of any size is served at the peak rate.
//  7. A lobby lets in the oldest first. But if that one has used nearly all its patience, it lets in the newest.
//
// It is safe for concurrent use. A refusal takes no lock, and must cost next to nothing.
package admission

import (
	"math"
	"sync/atomic"
	"time"

	"rowlock/internal/clock"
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

	spellLasts = 2 * time.Second // long enough to work off a pile
	// A full pile leaves a GiB of garbage. Its collection stops the process for long enough to begin the next.
	aftermathLasts = 30 * time.Second
	// So many callers must give up in one pile before it is no burst. A few may just have short deadlines.
	mostWasted = 1000
	// Rule 3 cuts its room in such parts of a call. Each admission gives one back.
	cutPerCall, cutPerRefusal = 10, 8
	// Callers are spinning once mostExcess have been refused beyond so many for each that is admitted.
	refusalsPerAdmission, mostExcess = 32, 2 * BurstRoom
)

// A Control is shared by all the holders of one client.
type Control struct {
	maxOpen int64
	byShard []count
	lobbies []lobby      // by shard
	longest atomic.Int32 // the shard whose lobby was, when someone last joined one
	share   atomic.Int64 // see hasRoom

	flood, surge, spin, aftermath, stall spell // see rule 2, thrice rule 3, and rule 4

	wasted atomic.Int64 // calls that were given up while pending, in the present pile
	absent atomic.Int64 // those of the pending calls whose shards have been away

	_      [64]byte // every call writes the rest, and only reads the above
	open   atomic.Int64
	all    count
	excess atomic.Int64 // of refusals in a surge: see mostExcess
	cut    atomic.Int64 // see cutPerCall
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

// Times returns the present, and how long a caller will wait. It is called only beside a pile.
type Times func() (now clock.Time, patience time.Duration)

// Forever is the patience of a caller with no deadline.
const Forever time.Duration = math.MaxInt64

// Admit judges a transaction whose first call is for shard. If it is admitted, Leave must follow its end.
func (c *Control) Admit(shard int, times Times) Verdict {
	if c.all.pending() >= SurgeRoom && c.overflows(c.pendingAsSeenFrom(shard), times) {
		return TooManyPending
	}
	if c.excess.Load() > 0 {
		c.excess.Add(-refusalsPerAdmission)
	}
	if c.cut.Load() > 0 {
		c.cut.Add(-1)
	}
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

func (c *Control) overflows(calls int64, times Times) bool {
	if calls < SurgeRoom {
		return false
	}
	now, patience := times()
	if c.aftermath.lasts(now) {
		patience = 0
	}
	switch {
	case calls >= c.flood.room(now):
		c.flood.extend(now)
		c.aftermath.extend(now.Add(aftermathLasts))
		return true
	case c.wasted.Load() >= mostWasted:
		c.wasted.Store(0)
		c.stall.extend(now)
		return true
	case c.stall.lasts(now):
		return true
	case c.spin.lasts(now) || c.excess.Load() >= mostExcess:
		c.spin.extend(now)
	case patience < fullPatience && c.overflowsLess(roomFor(patience), calls, now):
		c.excess.Add(1)
		return true
	}
	return false
}

// overflowsLess takes less off the room for each refusal than is served meanwhile at a bearable load. So a hiccup does not use it all up.
func (c *Control) overflowsLess(room, calls int64, now clock.Time) bool {
	cut := c.cut.Load()
	if cut > 0 && !c.surge.lasts(now) {
		c.cut.Store(0)
		cut = 0
	}
	if room -= cut / cutPerCall; calls < room {
		return false
	}
	if c.surge.extend(now); room > SurgeRoom {
		c.cut.Add(cutPerRefusal)
	}
	return true
}

func roomFor(patience time.Duration) int64 {
	return max(int64(min(patience, fullPatience)/(fullPatience/BurstRoom)), LeastBurstRoom)
}

// A spell is a time for which a rule applies.
type spell struct{ until atomic.Int64 }

func (s *spell) lasts(now clock.Time) bool { return now < clock.Time(s.until.Load()) }

// room grows back during the spell. If it stayed small, each collection would overflow it again.
func (s *spell) room(now clock.Time) int64 {
	left := min(max(clock.Time(s.until.Load()).Sub(now), 0), spellLasts)
	return BurstRoom - (BurstRoom-SurgeRoom)*int64(left)/int64(spellLasts)
}

func (s *spell) extend(now clock.Time) {
	// Not at every refusal, or the cores would pass this word around half a million times a second.
	if !s.lasts(now.Add(spellLasts - time.Millisecond)) {
		s.until.Store(int64(now.Add(spellLasts)))
	}
}
