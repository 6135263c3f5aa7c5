package search

import (
	"cmp"

	"rowlock/internal/core/deadlock"
	"rowlock/internal/core/list"
	"rowlock/internal/net/wire"
)

// A direction is the way in which edges are followed.
type direction uint8

const (
	forward direction = iota
	backward
)

func (d direction) reverse() direction { return 1 - d }

// A vertex is a transaction, a wait or a claim.
type vertex struct {
	level float64  // no admitted edge leads to a lower one
	visit [2]int32 // its place in each side of the latest search, if the visit there is its own
	edges [2]list.Ring[edge]
	name  name    // of a wait or a claim
	txn   *vertex // a transaction's is itself, and a wait's is its transaction, if that is known
	uses  int     // edges, and trials whose victim it is

	// The rest are a transaction's.
	id      deadlock.TxnID
	spared  *trial
	overdue bool // rule 8: it has been spared, and has not withdrawn its waits
}

type name struct {
	number  uint64
	isClaim bool
}

// An edge is in the lists of its two ends if it is admitted, and otherwise in one list aside, until it is gone.
type edge struct {
	ends   [2]*vertex // where it leads in each direction
	links  [2]list.Link[edge]
	kind   wire.Edge_Kind
	source *source // nil once it is gone
	aside  *list.Ring[edge]
	rank   *rank // WAITS
}

// A rank is what a wait says of its transaction.
type rank struct {
	prepared               bool
	priority, weight, born int64
	id                     deadlock.TxnID
	call                   uint64
	cuts                   int // of a prepared one, whose wait ends only if its client hears. Until then the others take their turns
}

// compare puts the better victim first.
func (a rank) compare(b rank) int {
	switch {
	case a.prepared && !b.prepared:
		return +1
	case b.prepared && !a.prepared:
		return -1
	}
	return cmp.Or(a.cuts-b.cuts, cmp.Compare(a.priority, b.priority), cmp.Compare(a.weight, b.weight), cmp.Compare(b.born, a.born), b.id.Compare(a.id))
}

func (e *edge) link() {
	e.unlink()
	for _, d := range [...]direction{forward, backward} {
		e.ends[d.reverse()].edges[d].Push(&e.links[d], e)
	}
}

func (e *edge) setAside(in *list.Ring[edge]) {
	e.unlink()
	e.aside = in
	in.Push(&e.links[0], e)
}

func (e *edge) unlink() {
	e.aside = nil
	e.links[forward].Leave()
	e.links[backward].Leave()
}

func (s *Searcher) add(src *source, m *wire.Edge) {
	if src.edges[m.Id] != nil {
		return
	}
	var from, to *vertex
	e, id := &edge{kind: m.Kind, source: src, aside: &s.pending}, deadlock.TxnID{Client: m.Client, Seq: m.Seq}
	switch m.Kind {
	case wire.Edge_WAITS:
		from, to = s.txn(id), src.vertex(name{m.Wait, false})
		e.rank, to.txn = &rank{m.Prepared, m.Priority, m.Weight, m.Born, id, m.Call, 0}, from
	case wire.Edge_NEEDS:
		from, to = src.vertex(name{m.Wait, false}), src.vertex(name{m.Claim, true})
	case wire.Edge_BEHIND:
		from, to = src.vertex(name{m.Wait, false}), src.vertex(name{m.Ahead, false})
	case wire.Edge_HELD:
		from, to = src.vertex(name{m.Claim, true}), s.txn(id)
	default:
		return
	}
	e.ends[forward], e.ends[backward], src.edges[m.Id] = to, from, e
	s.pending.Push(&e.links[0], e)
	s.counts.Edges++
	src.feed.edges++
}

func (s *Searcher) remove(src *source, id uint64) {
	e := src.edges[id]
	if e == nil {
		return
	}
	e.unlink()
	for _, v := range e.ends {
		if v.txn == v {
			s.letGo(v)
		} else if v.uses--; v.uses == 0 {
			delete(src.vertices, v.name)
		}
	}
	e.source = nil
	delete(src.edges, id)
	s.counts.Edges--
	src.feed.edges--
}

// txn returns a transaction's vertex, and counts a use of it.
func (s *Searcher) txn(id deadlock.TxnID) *vertex {
	v := s.txns[id]
	if v == nil {
		v = &vertex{id: id}
		v.txn, s.txns[id] = v, v
	}
	v.uses++
	return v
}

func (s *Searcher) letGo(txn *vertex) {
	if txn.uses--; txn.uses == 0 {
		delete(s.txns, txn.id)
	}
}

func (src *source) vertex(n name) *vertex {
	v := src.vertices[n]
	if v == nil {
		v = &vertex{name: n}
		src.vertices[n] = v
	}
	v.uses++
	return v
}
