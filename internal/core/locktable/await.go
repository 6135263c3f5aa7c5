package locktable

import (
	"rowlock/internal/core/keyspace"
)

// A transaction that has yielded waits with AWAIT before it tries again. That is parked like any wait, but only on the holder that it
// yielded to. If any long holder would do, those that follow one another could keep it waiting for ever, and a move would let it go.
// It is in no index, so it holds up nobody and makes nobody yield. One that has yielded to a long queue awaits its turn instead: see tail.go.

// await is the first look at an AWAIT.
func (s *Shard) await(w *Wait, res *Result) {
	var o obstacle
	if w.forTurn {
		s.awaitTurn(w, res)
	} else if !w.findAwaited(&o) {
		res.Outcome = Granted
	} else if s.keep(w, res) {
		w.findAwaited(&o) // its claims have moved
		s.stand(w, &o, true)
		s.begin(w, res)
	}
}

// lookAtAwait is any later one, and reports whether that ends it. It leaves through the wake queue, or all that have yielded
// to one holder would come back at once.
func (s *Shard) lookAtAwait(w *Wait) (ends bool) {
	var o obstacle
	switch {
	case w.queue != nil:
		return s.lookAtTurn(w)
	case w.findAwaited(&o):
		s.stand(w, &o, true)
	case w.place != leaving:
		s.standAside(w)
		w.place = leaving
		s.pace(s.now.Sub(w.Since))
		s.wakeQueue.line.Push(&w.link, w)
	default:
		return true
	}
	return false
}

// findAwaited finds a lock of the awaited holder in the way of what w asks for, or else the reservation of a call that is stuck behind that.
func (w *Wait) findAwaited(o *obstacle) bool {
	*o = obstacle{}
	b, claims, seen := w.awaits.branch, w.ask.Claims, 0
	if b == nil || b == w.Branch || b.serial != w.awaits.serial {
		return false
	}
	if h := b.Held.Holding(w.holding.table.id); h != nil {
		if in, l := h.FirstInTheWay(claims); in != nil {
			o.setLock(in, &l, w.awaits)
		}
	}
	for i := 0; i < len(claims) && !o.found(); i++ {
		q := search{roles: reservedKeys | reservedRange, except: w.Branch, before: w}
		w.holding.table.index.meet(&claims[i], &q, func(e *entry, at keyspace.Range) step {
			if why := e.wait.cause; why.branch == b && why.serial == b.serial {
				o.setEntry(&claims[i], e, at)
			}
			if seen++; o.found() || seen >= mostSeen {
				return stop
			}
			return nextKey
		})
	}
	return o.found()
}
