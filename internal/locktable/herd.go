package locktable

// A herd is the calls that waited for a large transaction which has gone. Work leaves them alone until the owner,
// which has a clock, lets them go. Meanwhile they keep their ages and their reservations.

// Whoever has no range and fewer keys than this may be passing on a hot key, and that must not wait.
const leastHerdKeys = 1000

// Gather moves the calls that wait for t into the herd, if t is large, and reports whether there were any. Release must follow.
func (s *Shard) Gather(t *Txn) (some bool) {
	for _, h := range t.holdings {
		if h.tally.entries() == h.tally.keys && h.tally.keys < leastHerdKeys {
			continue
		}
		for _, m := range h.claims {
			if c := m.value; c.parked.first() != nil {
				some = true
				s.herd.take(&c.parked)
			}
		}
	}
	return some
}

// HasHerd reports whether LetGo has anything to do.
func (s *Shard) HasHerd() bool { return s.herd.first() != nil }

// LetGo wakes the first n of the herd. Work must follow.
func (s *Shard) LetGo(n int) {
	for ; n > 0 && s.HasHerd(); n-- {
		s.backlog.join(s.herd.first())
	}
}

// hurry wakes a call that another has queued behind, if it may be in the herd. A needless look does no harm.
func (s *Shard) hurry(c *call) {
	if s.HasHerd() && c.behind == nil {
		s.wake(c)
	}
}
