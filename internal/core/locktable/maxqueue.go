package locktable

import (
	"iter"

	"rowlock/internal/core/keyspace"
)

// overMaxQueue reports whether a call that comes to a queue must be refused, because its table has a limit and that many calls wait for
// the key at which o stops it. If o is none it is stopped by its gate, and in a jam those outside count. Refused for another key's queue,
// a call would be a bystander who pays.
func (s *Shard) overMaxQueue(w *Wait, o *obstacle, res *Result) (over bool) {
	tb, g := w.holding.table, w.holding.gate
	most := s.config.Held.Limits(tb.id).MaxQueue
	switch {
	case most == 0 || tb.waiting < most:
	case o.found():
		over = !s.findPlace(w, o.at.Lo, most)
	default:
		over = g.jammed() && g.keptOut >= most && !w.repeated
	}
	if over {
		res.Outcome, res.Limit = QueueFull, most
	}
	return over
}

// movesTo reports whether w has been waiting inside its table at another key than k.
func (w *Wait) movesTo(k keyspace.Key) bool { return w.place >= inTail && w.key != k }

// findPlace reports whether fewer than so many others wait for k. Later calls do not count against one that has reserved k while it
// waited elsewhere. And they have come ahead of one that is repeated, or was outside, only by a fault or a gate, so it takes the place of the last.
func (s *Shard) findPlace(w *Wait, k keyspace.Key, most int) bool {
	reserved := w.movesTo(k) && (w.indexed == allKeys || w.indexed&maskOf(w.need, only(k)) != 0)
	delayed := w.place == outside || w.repeated && !w.movesTo(k)
	last, n := w, 0
	for v := range s.waitingFor(w.holding.table, k) {
		if v == w || v.lostPlace || reserved && w.olderThan(v) {
			continue
		}
		if n++; n >= most && !delayed {
			return false
		} else if last.olderThan(v) {
			last = v
		}
	}
	if n >= most && last != w {
		last.lostPlace = true
		s.wake(last)
	}
	w.lostPlace = false
	return n < most || last != w
}

func (s *Shard) waitingFor(tb *table, k keyspace.Key) iter.Seq[*Wait] {
	return func(yield func(*Wait) bool) {
		for _, mode := range keyspace.Modes {
			for standing := range holder + 1 {
				q := tb.queues.of[queueID{k, mode, standing}]
				for i := 0; q != nil && i < len(q.tail); i++ {
					if !yield(q.tail[i]) {
						return
					}
				}
			}
		}
		tb.index.meet(&s.probe.key(k, keyspace.Exclusive)[0], &search{roles: wanted}, func(e *entry, _ keyspace.Range) step {
			if !yield(e.wait) {
				return stop
			}
			return next
		})
	}
}
