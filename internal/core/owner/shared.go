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
	// For searches and confirmations, for each round of blocking notices, and for telling calls again what they wait for.
	probes, blockingNotices, notices deadlock.Allowance

	mu      sync.Mutex
	tallies map[uint64]*tally // by client
}

// A tally is what a client has in all the node's owners.
//
// Its connection is paid for by the client, and stays paid for between connections for as long as it has records. So a holder can always
// come back, whoever has filled lock memory meanwhile. And clients that leave a lock behind and go cannot pile up for next to nothing.
type tally struct {
	records atomic.Int64 // for Config.MaxTxns
	room    atomic.Int64 // the lock memory that is kept for its connection
	owners  int          // those that know the client; guarded by Shared.mu
}

// keepRoom reports whether the client has room for a connection of so many bytes. Only one Owner may ask for any.
func (t *tally) keepRoom(bytes int64, memory *locktable.Memory) bool {
	if bytes == 0 || t.room.Load() > 0 {
		return true
	}
	if !memory.Reserve(bytes) {
		return false
	}
	t.room.Store(bytes)
	return true
}

func (t *tally) freeRoom(memory *locktable.Memory) { memory.Free(t.room.Swap(0)) }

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
		s.tallies[client].freeRoom(memory)
		delete(s.tallies, client)
	}
}

// NewShared returns the Shared of a node that has just started.
func NewShared() *Shared { return &Shared{tallies: map[uint64]*tally{}} }
