package search

import "slices"

// A side is a breadth-first search from one end of a new edge.
type side struct {
	direction direction
	visits    []visit
	at        int   // the visit whose edges are being followed
	next      *edge // of those
}

// A visit is how a vertex was reached.
type visit struct {
	vertex *vertex
	by     *edge
	from   int
	// It is a claim, reached straight from the new edge's transaction or a wait of that, so it does not lead back there (rule 2).
	// If another transaction leads to it, it is visited once more. Other upgraders need no such care: they only lead back to where
	// the search has been.
	own bool
}

// cycleThrough returns, in their order, the edges of a cycle that e would close.
func (s *Searcher) cycleThrough(e *edge) []*edge {
	if e.ends[forward].edges[forward].Len() == 0 || e.ends[backward].edges[backward].Len() == 0 {
		return nil
	}
	txn := e.ends[backward].txn
	if e.ends[backward].name.isClaim {
		txn = e.ends[forward]
	}
	defer func() { s.sides[forward].reset(); s.sides[backward].reset() }()
	for i := range s.sides {
		side := &s.sides[i]
		start := e.ends[side.direction]
		side.arrive(visit{vertex: start, own: start.name.isClaim})
		side.next = start.edges[side.direction].First()
	}
	for d := forward; ; d = d.reverse() {
		s.counts.Followed++
		v, more := s.sides[d].step(txn)
		if !more {
			return nil
		}
		if other := s.sides[d.reverse()].visitOf(v.vertex); other != nil && !(v.own && other.own) {
			ahead, behind := s.sides[forward].trail(v.vertex), s.sides[backward].trail(v.vertex)
			slices.Reverse(ahead)
			return slices.Concat([]*edge{e}, ahead, behind)
		}
	}
}

// step follows one edge, and returns the visit that it has made, if any.
func (s *side) step(txn *vertex) (_ visit, more bool) {
	for s.next == nil {
		if s.at++; s.at == len(s.visits) {
			return visit{}, false
		}
		s.next = s.visits[s.at].vertex.edges[s.direction].First()
	}
	e, from := s.next, &s.visits[s.at]
	s.next = e.links[s.direction].Next()
	to := e.ends[s.direction]
	if from.own && to.txn == txn {
		return visit{}, true
	}
	v := visit{vertex: to, by: e, from: s.at, own: to.name.isClaim && from.vertex.txn == txn}
	if earlier := s.visitOf(to); earlier != nil && (v.own || !earlier.own) {
		return visit{}, true
	}
	s.arrive(v)
	return v, true
}

func (s *side) arrive(v visit) {
	v.vertex.visit[s.direction] = len(s.visits)
	s.visits = append(s.visits, v)
}

func (s *side) visitOf(v *vertex) *visit {
	if v == nil {
		return nil
	}
	if i := v.visit[s.direction]; i < len(s.visits) && s.visits[i].vertex == v {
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

func (s *side) reset() {
	clear(s.visits)
	s.visits, s.at, s.next = s.visits[:0], 0, nil
}
