package search

import (
	"math"
	"slices"
)

// A side is a breadth-first search from one end of a new edge. It counts levels as heights, which rise in its direction.
type side struct {
	direction direction
	txn       *vertex // the new edge's, if rule 2 applies
	limit     float64 // the height of the other end: nothing above that leads there
	ceiling   float64 // the lowest that it has met above the limit
	skipped   bool    // an edge, by rule 2

	visits []visit
	at     int   // the visit whose edges are being followed
	next   *edge // of those
}

// A visit is how a vertex was reached.
type visit struct {
	vertex *vertex
	by     *edge
	from   int
	height float64
	// It is a claim, reached straight from the new edge's transaction or a wait of that, so it does not lead back there (rule 2).
	// If another transaction leads to it, it is visited once more. Other upgraders need no such care: they only lead back to where
	// the search has been.
	own bool
}

func (d direction) sign() float64 { return 1 - 2*float64(d) }

// cycleThrough returns, in their order, the edges of a cycle that e would close. If there is none, it makes the levels allow for e.
func (s *Searcher) cycleThrough(e *edge) []*edge {
	tail, head := e.ends[backward], e.ends[forward]
	if tail.level < head.level {
		return nil
	}
	txn := tail.txn
	if tail.name.isClaim {
		txn = head
	}
	s.sides[forward].begin(e, txn)
	s.sides[backward].begin(e, txn)
	for d := forward; ; d = d.reverse() {
		s.counts.Followed++
		v, more := s.sides[d].step()
		if !more {
			s.counts.Followed += s.sides[d].lift(e)
			return nil
		}
		if v == nil {
			continue
		}
		if other := s.sides[d.reverse()].visitOf(v.vertex); other != nil && !(v.own && other.own) {
			ahead, behind := s.sides[forward].trail(v.vertex), s.sides[backward].trail(v.vertex)
			slices.Reverse(ahead)
			return slices.Concat([]*edge{e}, ahead, behind)
		}
	}
}

func (s *side) begin(e *edge, txn *vertex) {
	d := s.direction
	clear(s.visits)
	start := e.ends[d]
	*s = side{direction: d, txn: txn, limit: d.sign() * e.ends[d.reverse()].level, ceiling: math.Inf(1), visits: s.visits[:0]}
	s.arrive(visit{vertex: start, height: d.sign() * start.level, own: start.name.isClaim && txn != nil})
	s.next = start.edges[d].First()
}

// step follows one edge, and returns the visit that it has made, if any.
func (s *side) step() (_ *visit, more bool) {
	for s.next == nil {
		if s.at++; s.at == len(s.visits) {
			return nil, false
		}
		s.next = s.visits[s.at].vertex.edges[s.direction].First()
	}
	e, from := s.next, &s.visits[s.at]
	s.next = e.links[s.direction].Next()
	to := e.ends[s.direction]
	v := visit{vertex: to, by: e, from: s.at, height: s.direction.sign() * to.level, own: to.name.isClaim && s.txn != nil && from.vertex.txn == s.txn}
	if v.height > s.limit {
		s.ceiling = min(s.ceiling, v.height)
	} else if from.own && to.txn == s.txn {
		s.skipped = true
	} else if earlier := s.visitOf(to); earlier == nil || earlier.own && !v.own {
		return s.arrive(v), true
	}
	return nil, true
}

func (s *side) arrive(v visit) *visit {
	v.vertex.visit[s.direction] = int32(len(s.visits))
	s.visits = append(s.visits, v)
	return &s.visits[len(s.visits)-1]
}

func (s *side) visitOf(v *vertex) *visit {
	if i := int(v.visit[s.direction]); i < len(s.visits) && s.visits[i].vertex == v {
		return &s.visits[i]
	}
	return nil
}

// trail returns the edges by which v was reached, the last first.
func (s *side) trail(v *vertex) (edges []*edge) {
	for at := s.visitOf(v); at.by != nil; at = &s.visits[at.from] {
		edges = append(edges, at.by)
	}
	return edges
}

// lift is for a side that has come to its end. It moves all that it has visited, in their order, to between the limit and the ceiling.
// Rounding can only make levels equal, which is allowed. It returns how many more edges it has followed.
func (s *side) lift(e *edge) (followed uint64) {
	if s.skipped { // levels know nothing of rule 2
		s.begin(e, nil)
		for more := true; more; followed++ {
			_, more = s.step()
		}
	}
	lowest, room := s.visits[0].height, s.ceiling-s.limit
	margin, scale := min(1, room/4), min(1, room/2/(s.limit-lowest+math.SmallestNonzeroFloat64))
	if s.visitOf(e.ends[s.direction.reverse()]) != nil { // an upgrade is a loop, and must lie on one level
		margin, scale = 0, 0
	}
	for _, v := range s.visits {
		v.vertex.level = s.direction.sign() * min(s.limit+margin+float64(scale*(v.height-lowest)), s.ceiling)
	}
	return followed
}
