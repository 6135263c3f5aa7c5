package locktable

import (
	"rowlock/internal/clock"
	"rowlock/internal/core/keyspace"
)

// overMaxQueue reports whether an arrival must be refused, because its table has a limit and that many earlier calls wait for the key at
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
		waiting = s.waitingBefore(w, o.at.Lo, most)
	}
	if waiting < most {
		return false
	}
	res.Outcome, res.Limit = QueueFull, most
	return true
}

// waitingBefore counts the calls that wait for k and are older than w, until it has found so many.
// Later ones have come first if w is being repeated, and must not cost it its place.
func (s *Shard) waitingBefore(w *Wait, k keyspace.Key, enough int) (n int) {
	tb := w.holding.table
	for _, mode := range keyspace.Modes {
		for standing := range holder + 1 {
			if q := tb.queues.of[queueID{k, mode, standing}]; q != nil {
				n += q.tail.countBefore(w, s.now)
			}
		}
	}
	tb.index.meet(&s.probe.key(k, keyspace.Exclusive)[0], &search{roles: wanted, before: w}, func(*entry, keyspace.Range) step {
		if n++; n >= enough {
			return stop
		}
		return next
	})
	return n
}

func (t turns) countBefore(w *Wait, now clock.Time) (n int) {
	if w.Began >= now {
		return len(t)
	}
	for _, v := range t {
		if v.olderThan(w) {
			n++
		}
	}
	return n
}
