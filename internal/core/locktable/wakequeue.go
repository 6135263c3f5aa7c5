package locktable

import (
	"slices"

	"rowlock/internal/core/keyspace"
)

// A wake queue is the calls that waited for a large transaction which has gone. Work leaves them alone until the owner,
// which has a clock, lets them go. Meanwhile they keep their ages and their reservations.

// Whoever has no range and fewer keys than this may be passing on a hot key, and that must not wait.
const leastWakeQueueKeys = keyspace.ManyKeys

// Gather moves the calls that wait for t into the wake queue, if t is large or evenIfSmall is set, and reports whether there
// were any. Release must follow.
func (s *Shard) Gather(t *Txn, evenIfSmall bool) (some bool) {
	for _, h := range t.holdings {
		if !evenIfSmall && h.tally.entries() == h.tally.keys.all() && h.tally.keys.all() < leastWakeQueueKeys {
			continue
		}
		h.emptyLines(func(parked *line) {
			some = some || parked.first() != nil
			s.wakeQueue.take(parked)
		})
	}
	if some {
		s.gathered++
	}
	return some
}

// HasWakeQueue reports whether LetGo has anything to do.
func (s *Shard) HasWakeQueue() bool { return s.wakeQueue.first() != nil }

// LetGo wakes the first n of the wake queue, and returns how many there were. Work must follow.
func (s *Shard) LetGo(n int) (woken int) {
	for ; woken < n && s.HasWakeQueue(); woken++ {
		s.runQueue.join(s.wakeQueue.first())
	}
	return woken
}

// hurry wakes a call that another has queued behind, if it may be in the wake queue. That costs it one needless look at most.
func (s *Shard) hurry(c *call) {
	if s.HasWakeQueue() && c.behind == nil && c.gathered != s.gathered {
		s.wake(c)
	}
}

// MakeWay must come before a request that cannot wait. It looks at the calls in its way that the wake queue may be holding back,
// since they may reserve what rule 10 no longer lets them. Config.Done may be told, and Work must follow.
func (s *Shard) MakeWay(t *Txn, r *Request) {
	defer s.reconcile()
	s.noteRequest(t, r)
	h, mode, keys := s.holding(t, r.Table, r.Keys), r.Mode, slices.Clone(r.Keys)
	defer s.Ration(s.rationed)
	s.Ration(false) // the calls in its way are others'
	for h != nil && len(keys) > 0 {
		o := s.inquirer(h).obstacle([]piece{keysPiece([]keyspace.Key{keys[0]}, mode)})
		if o.claim == nil || o.claim.call == nil || o.claim.call.gathered == s.gathered {
			keys = keys[1:]
			continue
		}
		for s.wake(o.claim.call); s.due.first() != nil; {
			s.look(s.due.first())
		}
	}
}
