package owner

import (
	"sync"
	"sync/atomic"
	"time"

	"rowlock/internal/clock"
	"rowlock/internal/core/deadlock"
)

// Shared is what the Owners of one node have in common, besides lock memory: the limits on their use of its time, and on each client.
// It is safe for concurrent use.
type Shared struct {
	// For searches and confirmations, for each round of nudges, and for telling calls again what they wait for.
	probes, nudges, notices deadlock.Allowance

	mu       sync.Mutex
	nodePool pool
	allHerds int
	tallies  map[uint64]*tally // by client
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

// NewShared returns the Shared of a node that has just started on so many cores.
func NewShared(cores int) *Shared {
	return &Shared{nodePool: pool{size: usualPool, cores: cores}, tallies: map[uint64]*tally{}}
}

// Each Owner works with a copy of the node's pool, or all cores would fight over it at every call. It is brought up to date this often.
const poolEvery = time.Millisecond

// pooled is how things stood when that was last done.
type pooled struct {
	at                       clock.Time
	eager, herds, otherHerds int
}

// NoteIdle says for how long, in all, the node has had nothing to read. It comes before each batch of requests.
func (o *Owner) NoteIdle(total time.Duration, now clock.Time) {
	own, p := &o.pool, &o.nodePool
	if now.Sub(o.pooled.at) < poolEvery && now.Sub(own.reviewed) < reviewEvery {
		return
	}
	o.mu.Lock()
	defer o.mu.Unlock()
	p.spent += own.spent
	p.woken += own.woken
	p.eager += own.eager - o.pooled.eager
	p.exhausted = p.exhausted || own.exhausted
	o.allHerds += len(o.herds) - o.pooled.herds
	if elapsed := now.Sub(p.reviewed); p.reviewed == 0 {
		p.reviewed, p.idle = now, total
	} else if elapsed >= reviewEvery {
		p.review(elapsed, min(max(total-p.idle, 0), elapsed), now)
		p.reviewed, p.idle, p.spent, p.woken, p.exhausted = now, total, 0, 0, false
	}
	*own = *p
	own.spent, own.woken, own.exhausted = 0, 0, false
	o.pooled = pooled{now, p.eager, len(o.herds), o.allHerds - len(o.herds)}
}
