package deadlock

import (
	"cmp"
	"slices"
)

// A graph lists, for each waiter, the waiters that block it. They are numbered from the strongest to the weakest.
type graph [][]int32

// One sweep's work is bounded. What it leaves, the next one takes up.
const (
	maxSteps      = 1 << 27 // edges followed, at a few nanoseconds each
	maxCycleEdges = 1 << 16 // each becomes a check, which its owner must answer within SweepPatience
)

// cyclesSparing returns one cycle for each victim, which comes first in it. The first so many waiters cannot be told,
// so they are admitted whatever cycles they close: to take one for a victim would hide its other cycles.
//
// Waiters are admitted strongest first, and one that would close a cycle is a victim instead. So the others on
// its cycle are all stronger and none is a victim, and those admitted have no other cycle among them.
//
// Each knot is planned by itself, the smallest first, so that a large one cannot use up the sweep before a simple cycle has its turn.
func (g graph) cyclesSparing(silent int) (found [][]int32) {
	knots, inner := g.knots()
	if len(knots) == 0 {
		return nil
	}
	w, edges := newWalk(inner), 0
	for _, knot := range knots {
		before := len(found)
		for _, v := range knot {
			if w.steps > maxSteps || edges > maxCycleEdges {
				break
			}
			if int(v) < silent {
				w.admit(v)
			} else if cycle := w.home(v); cycle != nil {
				found, edges = append(found, cycle), edges+len(cycle)
			} else {
				w.admit(v)
			}
		}
		if len(found) == before && edges <= maxCycleEdges { // the steps ran out, and would again in the next sweep; or all are silent
			cycle := inner.anyCycle(knot[0])
			found, edges = append(found, cycle), edges+len(cycle)
		}
	}
	return found
}

// knots returns the strongly connected parts that have a cycle, the smallest first and each in order, and the edges within them.
func (g graph) knots() (knots [][]int32, inner graph) {
	reversed, inner := g.reversed(), make(graph, len(g))
	partOf := make([]int32, len(g)) // 1 + the first of its part to be reached
	for _, first := range slices.Backward(g.finishingOrder()) {
		if partOf[first] != 0 {
			continue
		}
		part := []int32{first}
		partOf[first] = first + 1
		for i := 0; i < len(part); i++ {
			for _, waiter := range reversed[part[i]] {
				if partOf[waiter] == 0 {
					partOf[waiter], part = first+1, append(part, waiter)
				}
			}
		}
		if len(part) == 1 {
			continue
		}
		for _, v := range part {
			inner[v] = slices.DeleteFunc(slices.Clone(g[v]), func(h int32) bool { return h == v || partOf[h] != first+1 })
		}
		slices.Sort(part)
		knots = append(knots, part)
	}
	slices.SortFunc(knots, func(a, b []int32) int { return cmp.Or(len(a)-len(b), int(a[0]-b[0])) })
	return knots, inner
}

// finishingOrder lists the waiters as a depth-first search is done with them.
func (g graph) finishingOrder() (order []int32) {
	seen, followed := make([]bool, len(g)), make([]int, len(g))
	var path []int32
	for start := range g {
		if !seen[start] {
			seen[start], path = true, append(path, int32(start))
		}
		for len(path) > 0 {
			v := path[len(path)-1]
			if followed[v] == len(g[v]) {
				order, path = append(order, v), path[:len(path)-1]
				continue
			}
			h := g[v][followed[v]]
			followed[v]++
			if !seen[h] {
				seen[h], path = true, append(path, h)
			}
		}
	}
	return order
}

func (g graph) reversed() graph {
	reversed := make(graph, len(g))
	for v, holders := range g {
		for _, h := range holders {
			reversed[h] = append(reversed[h], int32(v))
		}
	}
	return reversed
}

// anyCycle returns a cycle of the knot that v is in, with its weakest member first. g has only the edges within knots, so every path comes round.
func (g graph) anyCycle(v int32) []int32 {
	var path []int32
	for seen := map[int32]bool{}; !seen[v]; v = g[v][0] {
		seen[v], path = true, append(path, v)
	}
	cycle := path[slices.Index(path, v):]
	weakest := slices.Index(cycle, slices.Max(cycle))
	return slices.Concat(cycle[weakest:], cycle[:weakest])
}

// A walk looks for cycles among the waiters admitted so far.
type walk struct {
	ahead, behind    side
	holders, waiters graph // of each, admitted or not
	steps            int
}

// A side is a breadth-first search along the edges, or against them.
type side struct {
	graph                // only the edges that lead to those admitted
	seenBy, from []int32 // seenBy is 1 + the start of the last search to get there
	queue        []int32
	next, steps  int
}

func newWalk(g graph) *walk {
	reversed := g.reversed()
	newSide := func(all graph) side {
		s := side{graph: make(graph, len(g)), seenBy: make([]int32, len(g)), from: make([]int32, len(g))}
		for v := range all {
			s.graph[v] = make([]int32, 0, len(all[v]))
		}
		return s
	}
	return &walk{ahead: newSide(g), behind: newSide(reversed), holders: g, waiters: reversed}
}

func (w *walk) admit(v int32) {
	for _, u := range w.waiters[v] {
		w.ahead.graph[u] = append(w.ahead.graph[u], v)
	}
	for _, u := range w.holders[v] {
		w.behind.graph[u] = append(w.behind.graph[u], v)
	}
}

// home returns a short cycle from start through admitted waiters, or nil. It searches from both ends in turn:
// in a tangle they soon meet, and otherwise it is over as soon as either runs out.
func (w *walk) home(start int32) (cycle []int32) {
	for _, s := range []*side{&w.ahead, &w.behind} {
		s.queue, s.next, s.steps = append(s.queue[:0], start), 0, 0
	}
	defer func() { w.steps += w.ahead.steps + w.behind.steps }()
	for {
		near, far := &w.ahead, &w.behind
		if far.steps < near.steps {
			near, far = far, near
		}
		if near.next == len(near.queue) {
			return nil // each side looked at start in its first turn, so they would have met by now
		}
		if met := near.advance(far, start); met != start {
			for v := met; v != start; v = w.ahead.from[v] {
				cycle = append(cycle, v)
			}
			cycle = append(cycle, start)
			slices.Reverse(cycle)
			for v := w.behind.from[met]; v != start; v = w.behind.from[v] {
				cycle = append(cycle, v)
			}
			return cycle
		}
	}
}

// advance follows the edges of one more waiter. It returns one that both sides have reached, or else start.
func (s *side) advance(other *side, start int32) int32 {
	v := s.queue[s.next]
	s.next, s.steps = s.next+1, s.steps+1+len(s.graph[v])
	for _, u := range s.graph[v] {
		if s.seenBy[u] != start+1 {
			s.seenBy[u], s.from[u], s.queue = start+1, v, append(s.queue, u)
			if other.seenBy[u] == start+1 {
				return u
			}
		}
	}
	return start
}
