package locktable

// What a call needs follows from its table's budget, exact limit and policy. A wait that was left parked under the old ones
// would wait for a holder to which it has no edge, and so hide a cycle. Each wait that has edges is therefore in one of two lines.

// NoteLimits must follow when held.Config.Limits may have changed for any table.
func (s *Shard) NoteLimits() { s.underOldLimits.take(&s.underNewLimits) }

// applyLimits does one slice of that.
func (s *Shard) applyLimits() {
	for range sliceSteps {
		w := s.underOldLimits.first()
		if w == nil {
			return
		}
		if s.underNewLimits.push(&w.byLimits, w); !w.staysExact() {
			s.reconsider(w)
		}
	}
}
