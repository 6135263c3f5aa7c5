package locktable

// What a call needs follows from its table's budget, exact limit and policy. A wait that was left parked under the old ones
// would wait for a holder to which it has no edge, and so hide a cycle. So a holding that has waits, unless they are under review,
// is in one of two lines, by whether the limits have changed since.

// NoteLimits must follow when held.Config.Limits may have changed for any table.
func (s *Shard) NoteLimits() {
	s.store.NoteLimits()
	s.limitChanges++
	s.underOldLimits.Take(&s.underNewLimits)
}

// watchLimits must follow when h has begun a wait.
func (s *Shard) watchLimits(h *holding) {
	if !h.review.link.Listed() {
		s.underNewLimits.Push(&h.review.link, h)
	}
}

// applyLimits reviews one slice of the waits that began under other limits.
func (s *Shard) applyLimits() {
	for left := sliceSteps; left > 0 && !s.underOldLimits.Empty(); {
		h := s.underOldLimits.First()
		h.review.link.Leave()
		s.reviewWaits(h, restlessWaits)
		left -= 1 + len(h.waits)
	}
}
