package owner

import (
	"sync"
	"sync/atomic"

	"rowlock/internal/core/deadlock"
	"rowlock/internal/core/locktable"
)

// Shared is what the Owners of one node have in common, besides lock memory: the limits on their use of its time, and on each client.
// It is safe for concurrent use.
type Shared struct {
	// For searches and confirmations, for the passes of large calls, for each round of blocking notices, and for telling calls again what they wait for.
	probes, largePasses, blockingNotices, notices deadlock.Allowance

	rations    rations
	departures departures

	mu      sync.Mutex
	tallies map[uint64]*tally // by client
}

// A tally is what a client has in all the node's owners.
//
// Its connection is paid for by the client, and stays paid for between connections for as long as it has records. So a holder can always
// come back, whoever has filled lock memory meanwhile. And clients that leave a lock behind and go cannot pile up for next to nothing.
type tally struct {
	records atomic.Int64         // for Config.MaxTxns
	room    atomic.Int64         // the lock memory that is kept for its connection
	draw    atomic.Pointer[draw] // that room, if it was scarce
	owners  int                  // those that know the client; guarded by Shared.mu
}

// keepRoom reports whether c has room for the connection of l. Only one Owner may ask for any.
func (s *Shared) keepRoom(c *client, l *Link, memory *locktable.Memory) bool {
	t, by := c.tally, drawersOf(c.id, l)
	if l.Footprint == 0 || t.room.Load() > 0 {
		return true
	}
	// One that has records has come after a shard of its locks, and would lose them.
	scarce := memory.Scarce()
	if scarce && t.records.Load() == 0 && s.rations.spent(by, memory) || !memory.Reserve(l.Footprint) {
		return false
	}
	t.room.Store(l.Footprint)
	if scarce {
		t.draw.Store(s.rations.count(nil, by, l.Footprint))
	}
	return true
}

func (s *Shared) freeRoom(t *tally, memory *locktable.Memory) {
	s.rations.giveBack(t.draw.Swap(nil))
	memory.Free(t.room.Swap(0))
}

func (s *Shared) takeTally(client uint64) *tally {
	s.mu.Lock()
	defer s.mu.Unlock()
	t := s.tallies[client]
	if t == nil {
		t = new(tally)
		s.tallies[client] = t
	}
	t.owners++
	return t
}

func (s *Shared) dropTally(client uint64, memory *locktable.Memory) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.tallies[client].owners--
	if s.tallies[client].owners == 0 {
		s.freeRoom(s.tallies[client], memory)
		delete(s.tallies, client)
	}
}

// NewShared returns the Shared of a node that has just started.
func NewShared() *Shared {
	return &Shared{tallies: map[uint64]*tally{}, rations: rations{taken: map[drawer]int64{}}}
}
