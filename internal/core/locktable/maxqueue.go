package locktable

import "rowlock/internal/core/keyspace"

// overMaxQueue reports whether an arrival must be refused, because its table has a limit and that many calls wait for the key at
// which o stops it. If o is none it is stopped by its gate, and those outside count. Refused for another key's queue, a call would be
// a bystander who pays.
func (s *Shard) overMaxQueue(w *Wait, o *obstacle, res *Result) bool {
	tb := w.holding.table
	most := s.config.Held.Limits(tb.id).MaxQueue
	if most == 0 || tb.waiting < most {
		return false
	}
	waiting := w.holding.gate.keptOut
	if o.found() {
		waiting = 0
		tb.index.meet(&s.probe.key(o.at.Lo, keyspace.Exclusive)[0], &search{roles: wanted}, func(*entry, keyspace.Range) step {
			if waiting++; waiting == most {
				return stop
			}
			return next
		})
	}
	if waiting < most {
		return false
	}
	res.Outcome, res.Limit = QueueFull, most
	return true
}
