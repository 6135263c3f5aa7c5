package locktable

import (
	"rowlock/internal/core/keyspace"
	"rowlock/internal/next/held"
)

// A transaction that has yielded waits with AWAIT before it tries again. That is parked like any wait, but only on what is long.
// It is in no index, so it holds up nobody and makes nobody yield.

// await is the first look at an AWAIT.
func (s *Shard) await(w *Wait, res *Result) {
	var o obstacle
	if !w.findLong(&o) {
		res.Outcome = Granted
	} else if s.keep(w, res) {
		w.findLong(&o) // its claims have moved
		s.stand(w, &o, true)
		s.begin(w, res)
	}
}

// lookForLong is any later one, and reports whether that ends it. It leaves through the wake queue, or all that have yielded
// to one holder would come back at once.
func (s *Shard) lookForLong(w *Wait) (ends bool) {
	var o obstacle
	switch {
	case w.findLong(&o):
		s.stand(w, &o, true)
	case w.place != leaving:
		s.standAside(w)
		w.place = leaving
		s.pace(s.now.Sub(w.Since))
		s.wakeQueue.line.push(&w.link, w)
	default:
		return true
	}
	return false
}

// findLong finds a long lock in the way of what w asks for, or else the reservation of a call that is stuck.
func (w *Wait) findLong(o *obstacle) bool {
	s, claims, seen := w.Branch.shard, w.ask.Claims, 0
	*o = obstacle{}
	s.store.Conflicts(w.Holding, claims, func(in *held.Claim, l held.Lock) bool {
		if why, _ := s.judge(w, in, &l); why.long() {
			o.setLock(in, &l, why)
		}
		seen++
		return !o.found() && seen < mostSeen
	})
	for i := 0; i < len(claims) && !o.found(); i++ {
		q := search{roles: reservedKeys | reservedRange, except: w.Branch, before: w}
		w.holding.table.index.meet(&claims[i], &q, func(e *entry, at keyspace.Range) step {
			if e.wait.cause.long() {
				o.setEntry(&claims[i], e, at)
			}
			if seen++; o.found() || seen >= 2*mostSeen {
				return stop
			}
			return nextKey
		})
	}
	return o.found()
}
