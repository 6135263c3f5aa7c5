package search

import (
	"maps"
	"slices"

	"rowlock/internal/clock"
	"rowlock/internal/core/deadlock/list"
	"rowlock/internal/net/wire"
)

const (
	askEvery = wire.Patience / 2
	// After so long without an owner, no transaction that the edges name still counts on the shard.
	mostUnanswered = int(wire.LongestDoubt / askEvery)
)

// A loss is what a source has once its feed no longer tells of it (rule 10).
type loss struct {
	successor  *source            // a later epoch, or nil
	unsure     list.List[edge]    // the waits, unless the successor has said that they still count; and the holders
	asked      map[uint64][]*edge // by order
	unanswered int                // rounds
}

// served returns the source whose owner takes the orders about src.
func (src *source) served() *source {
	if src.loss != nil {
		return src.successor
	}
	return src
}

// keep is for a source that has left its feed.
func (s *Searcher) keep(src *source) {
	for id, e := range src.edges {
		if e.kind == wire.Edge_BEHIND {
			s.remove(src, id)
		} else {
			src.feed.edges -= e.size()
		}
	}
	src.feed, src.loss = nil, &loss{}
	s.lost = append(s.lost, src)
	if s.counts.Edges > s.cfg.MaxEdges/2 {
		s.forget(src)
		return
	}
	src.doubt()
	s.forgetIfSpent(src)
}

// ends returns the edges of src that lead from or to a transaction, in an order that a replay repeats.
func (src *source) ends() (edges []*edge) {
	for _, id := range slices.Sorted(maps.Keys(src.edges)) {
		if e := src.edges[id]; e.kind != wire.Edge_NEEDS {
			edges = append(edges, e)
		}
	}
	return edges
}

func (src *source) doubt() {
	src.successor, src.asked = nil, map[uint64][]*edge{}
	for _, e := range src.ends() {
		e.setAside(&src.unsure)
	}
}

func (s *Searcher) forget(src *source) {
	for id := range src.edges { // the lists that they leave come out the same in any order
		s.remove(src, id)
	}
	s.lost = slices.DeleteFunc(s.lost, func(o *source) bool { return o == src })
}

func (s *Searcher) forgetIfSpent(src *source) {
	var waits, holders bool
	for _, e := range src.edges {
		if waits, holders = waits || e.kind == wire.Edge_WAITS, holders || e.kind == wire.Edge_HELD; waits && holders {
			return
		}
	}
	s.forget(src)
}

// succeed follows when a feed begins to tell of an epoch. One that was only out of reach reports all that stands again.
func (s *Searcher) succeed(next *source) {
	for _, src := range slices.Clone(s.lost) {
		switch {
		case src.shard != next.shard || src.epoch > next.epoch:
		case src.epoch == next.epoch:
			s.forget(src)
		default:
			src.successor = next
		}
	}
}

// askAboutLost has each successor check the waiters and the holders, one by one.
func (s *Searcher) askAboutLost(now clock.Time) {
	s.askAt = now.Add(askEvery)
	for _, src := range slices.Clone(s.lost) {
		if src.unanswered++; src.unanswered > mostUnanswered {
			s.forget(src)
		}
		if src.successor == nil || len(src.asked) > 0 {
			continue
		}
		for edges := range slices.Chunk(src.ends(), s.cfg.LegHops) {
			s.numbered++
			order := &wire.Order{Step: wire.Order_CHECK, Id: s.numbered}
			for _, e := range edges {
				if holder := e.ends[forward].id; e.rank == nil {
					order.Hops = append(order.Hops, &wire.Hop{Client: holder.Client, Seq: holder.Seq, Lost: &wire.LostWait{}})
				} else {
					order.Hops = append(order.Hops, &wire.Hop{Lost: e.rank.lostWait()})
				}
			}
			src.asked[order.Id] = edges
			src.successor.order(order)
		}
	}
}

func (a rank) lostWait() *wire.LostWait { return &wire.LostWait{Waiter: a.id.Wire(), Call: a.call} }

// hearOfLost takes a finding that belongs to no trial.
func (s *Searcher) hearOfLost(f *wire.Finding) {
	i := slices.IndexFunc(s.lost, func(src *source) bool { return src.asked[f.Id] != nil })
	if i < 0 {
		return
	}
	src := s.lost[i]
	edges := src.asked[f.Id]
	delete(src.asked, f.Id)
	for i, e := range edges[:min(len(edges), len(f.Hops))] {
		switch src.unanswered = 0; {
		case f.Hops[i] == wire.Finding_ENDED:
			s.remove(src, e.id)
		case f.Hops[i] != wire.Finding_HELD:
			e.setAside(&src.unsure)
		case e.aside == &src.unsure:
			e.setAside(&s.pending)
		}
	}
	if len(src.asked) == 0 {
		s.forgetIfSpent(src)
	}
}
