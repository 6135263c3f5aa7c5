package locktable

import (
	"math/bits"

	"rowlock/internal/core/held"
	"rowlock/internal/core/keyspace"
)

// A call that reserves all its keys puts everyone who wants any of them behind its longest queue, and costs an entry of the index
// for each. So in a crowded queue a newcomer waits only at its stops: the keys at which it has found an obstacle. It leaves the others
// to whoever can use them, and is stopped at most once by each. journal/hot-keys-far-away.md has the figures.

// crowd is how many waiting calls make a table or a queue crowded. So few can keep the strict order of arrival at little cost.
const crowd = 32

// A keyMask has a bit for each key of a need, in order.
type keyMask uint64

// allKeys also stands for a need with ranges, or with more keys than a mask has bits.
const allKeys = ^keyMask(0)

// maskOf returns the keys of need that lie in r.
func maskOf(need []held.Claim, r keyspace.Range) (mask keyMask) {
	before := 0
	for i := range need {
		if from, to := need[i].Within(r); from < to {
			mask |= (1<<(to-from) - 1) << (before + from)
		}
		before += len(need[i].Keys)
	}
	return mask
}

func (m keyMask) len() int { return bits.OnesCount64(uint64(m)) }

// dueKeys returns the keys at which w is to be in the index while o stops it. It must come before w is parked.
func (w *Wait) dueKeys(o *obstacle) keyMask {
	joinsFew := w.indexed == 0 && w.place != inTail && w.holding.table.waiting <= crowd
	if joinsFew || w.indexed == allKeys {
		return allKeys
	}
	w.noteCrowd(o)
	switch stop := maskOf(w.need, only(o.at.Lo)); {
	case o.scope.sealed() && (o.scope.coarse || o.cause.long() && !w.outOfPatience()): // it bars no range
		return maskOf(w.need, o.scope.span) | stop
	case o.scope.extent != everywhere || w.outOfPatience():
		return allKeys
	case o.cause.long():
		return stop
	case w.standing == holder || w.overdue() || !w.meetsCrowd():
		return allKeys
	default:
		return w.indexed | stop
	}
}

// meetsCrowd reports whether w has come through a tail, or its queue is crowded.
func (w *Wait) meetsCrowd() bool { return w.place == inTail || w.queue != nil && w.queue.crowded }

// noteCrowd counts the calls that queue for the keys of w, and those that it stands behind at other keys.
// If they are a crowd, so is the queue of w until it has drained.
func (w *Wait) noteCrowd(o *obstacle) {
	if w.queue == nil || w.queue.crowded {
		return
	}
	calls := 0
	for _, c := range w.need {
		for _, k := range c.Keys {
			for _, st := range [...]standing{newcomer, emptyHanded, holder} {
				calls += w.holding.table.queues.of[queueID{k, c.Mode, st}].crowding()
			}
		}
	}
	last := w.queue
	for v, steps := o.ahead(), 0; v != nil && steps < crowd; v, steps = v.Ahead(), steps+1 {
		if v.queue != last {
			calls, last = calls+v.queue.crowding(), v.queue
		}
	}
	w.queue.crowded = calls >= crowd
}

// crowding returns how many calls q counts for. It may be nil.
func (q *keyQueue) crowding() int {
	switch {
	case q == nil:
		return 0
	case q.crowded || q.long:
		return crowd
	}
	return q.front + q.behind()
}
