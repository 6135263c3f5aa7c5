package deadlock

import "slices"

// A graph lists, for each waiter, the waiters that block it. They are numbered from the strongest to the weakest.
type graph [][]int32

// One sweep's work is bounded. What it leaves, the next one takes up.
const (
	maxSteps      = 1 << 27
	maxCycleEdges = 1 << 16
)

// cycles returns one cycle for each victim, which comes first in it.
//
// Waiters are admitted strongest first, and one that would close a cycle is a victim instead. So the others on
// its cycle are all stronger and none is a victim, and those admitted have no cycle among them.
func (g graph) cycles() (found [][]int32) {
	w := walk{graph: g, admitted: make([]bool, len(g)), seenBy: make([]int32, len(g)), from: make([]int32, len(g))}
	awaited, edges := make([]bool, len(g)), 0 // by one who is admitted
	for _, v := range g.core() {
		if w.steps > maxSteps || edges > maxCycleEdges {
			break
		}
		if awaited[v] {
			if cycle := w.home(v); cycle != nil {
				found, edges = append(found, cycle), edges+len(cycle)
				continue
			}
		}
		w.admitted[v] = true
		for _, holder := range g[v] {
			awaited[holder] = true
		}
	}
	return found
}

// core returns, in order, what is left once waiters that nobody waits for are taken away, again and again.
// That is nothing if there is no cycle.
func (g graph) core() (left []int32) {
	behind := make([]int32, len(g))
	for _, holders := range g {
		for _, h := range holders {
			behind[h]++
		}
	}
	var gone []int32
	for v, n := range behind {
		if n == 0 {
			gone = append(gone, int32(v))
		}
	}
	for i := 0; i < len(gone); i++ {
		for _, h := range g[gone[i]] {
			if behind[h]--; behind[h] == 0 {
				gone = append(gone, h)
			}
		}
	}
	for v, n := range behind {
		if n > 0 {
			left = append(left, int32(v))
		}
	}
	return left
}

type walk struct {
	graph
	admitted     []bool
	seenBy, from []int32 // seenBy is 1 + the start of the last search to get there
	queue        []int32
	steps        int
}

// home returns a shortest cycle from start through admitted waiters, or nil.
func (w *walk) home(start int32) (cycle []int32) {
	w.queue = append(w.queue[:0], start)
	for i := 0; i < len(w.queue); i++ {
		v := w.queue[i]
		w.steps += len(w.graph[v])
		for _, h := range w.graph[v] {
			if h == start {
				for ; v != start; v = w.from[v] {
					cycle = append(cycle, v)
				}
				cycle = append(cycle, start)
				slices.Reverse(cycle)
				return cycle
			}
			if w.admitted[h] && w.seenBy[h] != start+1 {
				w.seenBy[h], w.from[h], w.queue = start+1, v, append(w.queue, h)
			}
		}
	}
	return nil
}
