package deadlock

import "slices"

// A graph lists, for each waiter, the waiters that block it. They are numbered from the strongest to the weakest.
type graph [][]int32

// One sweep's work is bounded. What it leaves, the next one takes up.
const (
	maxSteps      = 1 << 27 // edges followed, at a few nanoseconds each
	maxCycleEdges = 1 << 16 // each becomes a check, which its owner must answer within SweepPatience
)

// cycles returns one cycle for each victim, which comes first in it.
//
// Waiters are admitted strongest first, and one that would close a cycle is a victim instead. So the others on
// its cycle are all stronger and none is a victim, and those admitted have no cycle among them.
func (g graph) cycles() (found [][]int32) {
	w, edges := newWalk(g), 0
	for _, v := range g.core() {
		if w.steps > maxSteps || edges > maxCycleEdges {
			break
		}
		if cycle := w.home(v); cycle != nil {
			found, edges = append(found, cycle), edges+len(cycle)
		} else {
			w.admit(v)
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
			behind[h]--
			if behind[h] == 0 {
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
	reversed := make(graph, len(g))
	for v, holders := range g {
		for _, h := range holders {
			reversed[h] = append(reversed[h], int32(v))
		}
	}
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
