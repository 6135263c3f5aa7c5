package owner

import (
	"time"

	"rowlock/internal/core/deadlock"
	"rowlock/internal/core/locktable"
)

// A waiter can have any number of blockers, so a step reads one slice of its edges. Nearly always that is all of them.
// The walks that are not finished queue up in one task, so that however many there are, they share one turn.
type reading struct {
	task
	walks []unfinishedWalk
}

type unfinishedWalk struct {
	waiter bookmark
	walk   locktable.Walk
	goOn   func(*record, *locktable.Walk)
}

// readLater has goOn called in a later step, unless rec has gone by then.
func (o *Owner) readLater(rec *record, walk locktable.Walk, goOn func(*record, *locktable.Walk)) {
	if r := &o.reading; o.afford(len(r.walks) < maxPostponed) {
		r.walks = append(r.walks, unfinishedWalk{rec.bookmark(), walk, goOn})
		o.enqueue(&r.task)
	}
}

func (o *Owner) readSlice() (more bool) {
	r := &o.reading
	if len(r.walks) == 0 {
		return false
	}
	next := r.walks[0]
	r.walks[0], r.walks = unfinishedWalk{}, r.walks[1:]
	if rec := o.reopen(next.waiter); rec != nil {
		next.goOn(rec, &next.walk)
		o.work(next.waiter.shard) // reading the edges can let a call pass
	}
	return len(r.walks) > 0
}

// readEdges takes one step of a walk. It returns scratch space that is valid until the next call.
func (o *Owner) readEdges(rec *record, walk *locktable.Walk) []locktable.Edge {
	o.edges = walk.Step(rec.locks, o.edges[:0])
	return o.edges
}

// edgesOf is readEdges at the expense of branching, while that has anything left.
func (o *Owner) edgesOf(rec *record, walk *locktable.Walk) []locktable.Edge {
	resumed := walk.Begun()
	n := len(o.readEdges(rec, walk))
	rec.branched = n > 1
	if rec.wide = n > manyEdges || resumed || !walk.Done(); (n > 1 || rec.wide) && o.branching.Allows(o.now) {
		cost := edgeCost * time.Duration(min(n, manyEdges)+max(0, n-manyEdges)/10)
		if rec.wide {
			cost += deadlock.MessageCost // even a slice that finds no edge has taken time
		}
		o.branching.Spend(cost, o.now)
	}
	return o.edges
}
