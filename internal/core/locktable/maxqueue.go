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
		waiting = s.waitingFor(w, o.at.Lo, most)
	}
	if waiting < most {
		return false
	}
	res.Outcome, res.Limit = QueueFull, most
	return true
}

// waitingFor counts the calls that wait for k, until it has found so many.
// Later ones do not count if w is repeated, for they have only come first because of a fault.
func (s *Shard) waitingFor(w *Wait, k keyspace.Key, enough int) (n int) {
	tb, counted := w.holding.table, search{roles: wanted}
	if w.repeated {
		counted.before = w
	}
	for _, mode := range keyspace.Modes {
		for standing := range holder + 1 {
			if q := tb.queues.of[queueID{k, mode, standing}]; q != nil {
				n += q.tail.countBefore(counted.before)
			}
		}
	}
	tb.index.meet(&s.probe.key(k, keyspace.Exclusive)[0], &counted, func(*entry, keyspace.Range) step {
		if n++; n >= enough {
			return stop
		}
		return next
	})
	return n
}

// countBefore counts all if w is nil.
func (t turns) countBefore(w *Wait) (n int) {
	if w == nil {
		return len(t)
	}
	for _, v := range t {
		if v.olderThan(w) {
			n++
		}
	}
	return n
}
