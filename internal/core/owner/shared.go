package owner

import (
	"sync"
	"sync/atomic"

	"rowlock/internal/core/deadlock"
)

// Shared is what the Owners of one node have in common, besides lock memory: the limits on their use of its time, and on each client.
// It is safe for concurrent use.
type Shared struct {
	// For searches and confirmations, for each round of nudges, and for telling calls again what they wait for.
	probes, nudges, notices deadlock.Allowance

	mu      sync.Mutex
	tallies map[uint64]*tally // by client
}

// A tally counts a client's records in all the node's owners, for Config.MaxTxns.
type tally struct {
	records atomic.Int64
	owners  int // those that know the client; guarded by Shared.mu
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

func (s *Shared) dropTally(client uint64) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.tallies[client].owners--; s.tallies[client].owners == 0 {
		delete(s.tallies, client)
	}
}

// NewShared returns the Shared of a node that has just started.
func NewShared() *Shared { return &Shared{tallies: map[uint64]*tally{}} }
