package locktable

// A herd is the calls that waited for ranges which have gone. Work leaves them alone until the owner, which has a clock,
// lets them go. Meanwhile they keep their ages, and reserve only inside those ranges, as they did.

// Gather moves the calls that wait for the ranges of t into the herd, and reports whether there were any. Release must follow.
func (s *Shard) Gather(t *Txn) (some bool) {
	for _, h := range t.holdings {
		if h.tally.entries() == h.tally.keys {
			continue
		}
		for _, m := range h.claims {
			if c := m.value; c.kind != exactKeys && c.parked.first() != nil {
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
	if s.HasHerd() && c.behind == nil && c.window.confined {
		s.wake(c)
	}
}
