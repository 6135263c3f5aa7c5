package locktable

import (
	"math/bits"

	"rowlock/internal/core/held"
	"rowlock/internal/core/keyspace"
)

// A call that reserves all its keys puts everyone who wants any of them behind its longest queue, and costs an entry of the index
// for each. So in a crowded table a newcomer waits only at its stops: the keys at which it has found an obstacle. It leaves the others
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
		from, _ := position(need[i].Keys, r.Lo)
		to, found := position(need[i].Keys, r.Hi)
		if found {
			to++
		}
		if from < to {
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
	switch stop := maskOf(w.need, only(o.at.Lo)); {
	case o.scope.sealed() && (o.scope.coarse || o.cause.long() && !w.outOfPatience()): // it bars no range
		return maskOf(w.need, o.scope.span) | stop
	case o.scope.extent != everywhere || w.outOfPatience():
		return allKeys
	case o.cause.long():
		return stop
	case w.goesFirst(w.need):
		return allKeys
	default:
		return w.indexed | stop
	}
}
