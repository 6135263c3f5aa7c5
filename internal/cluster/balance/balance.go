// Package balance decides which node should own which shard. It does no I/O.
//
// # Rules
//
//  1. Shards are spread by count, in proportion to capacity, except that no node gets a second shard while another has none.
//  2. Load overrides count where it is high and clearly uneven.
//  3. No move raises the busier of its two nodes, so under a steady load the moves come to an end.
//
// With two equal nodes, and each shard's calls a second:
//
//	A: 9000 8000    B: 0 0    ByCount moves nothing, and ByLoad gives B one of A's
//	A: 900 800      B: 0 0    nothing moves, for A is not Busy
package balance

import (
	"cmp"
	"slices"
)

const (
	// Busy is the load on a node, in calls a second, below which no shard is moved for it. That is a few percent of one core,
	// so a move would cost more than it saves.
	Busy = 2000
	// idle is the load of a shard that weighs nothing, so that noise does not decide where quiet shards go.
	idle = 100
	// A move for load must cut the utilization on the busier of its two nodes to this share,
	gain = 0.75
	// or leave the node that it goes to with less than this share of the other's.
	// Both are far enough below 1 that the noise in a measured load moves nothing back.
	slack = 0.6
)

// A Node may own shards.
type Node struct {
	Capacity float64 // with 0 it is never given any
	Leaving  bool    // it is to own none
	Cordoned bool    // it keeps what it has, and gets no more
}

// A Shard has an index among the nodes as its Owner, or Nobody.
type Shard struct {
	Owner  int
	Load   float64
	Pinned bool  // it may not move, or be given an owner, just now
	Tried  []int // nodes that have failed to take it, which Place tries last
}

// Nobody owns a shard that is new, or whose owner is gone.
const Nobody = -1

// A Move gives a shard to a node.
type Move struct{ Shard, To int }

type plan struct {
	nodes  []Node
	shards []Shard
	owned  [][]int // by node
	load   []float64
	moves  []Move
}

func newPlan(nodes []Node, shards []Shard) *plan {
	p := &plan{nodes: nodes, shards: slices.Clone(shards), owned: make([][]int, len(nodes)), load: make([]float64, len(nodes))}
	for i := range p.shards {
		s := &p.shards[i]
		if s.Load < idle {
			s.Load = 0
		}
		if s.Owner != Nobody {
			p.owned[s.Owner] = append(p.owned[s.Owner], i)
			p.load[s.Owner] += s.Load
		}
	}
	return p
}

func (p *plan) move(shard, to int) {
	s := &p.shards[shard]
	if from := s.Owner; from != Nobody {
		p.owned[from] = slices.DeleteFunc(p.owned[from], func(i int) bool { return i == shard })
		p.load[from] -= s.Load
	}
	s.Owner, s.Pinned = to, true
	p.owned[to] = append(p.owned[to], shard)
	p.load[to] += s.Load
	p.moves = append(p.moves, Move{shard, to})
}

// share is how many shards a node has for its capacity, were it given more (or fewer).
func (p *plan) share(node, more int) float64 {
	return float64(len(p.owned[node])+more) / p.nodes[node].Capacity
}

// utilization is the load on a node for its capacity, were it given more (or less).
func (p *plan) utilization(node int, more float64) float64 {
	return (p.load[node] + more) / p.nodes[node].Capacity
}

// best returns the node that should take a shard with the given load, or Nobody.
func (p *plan) best(load float64, except ...int) int {
	best := Nobody
	for i, n := range p.nodes {
		if n.Leaving || n.Cordoned || n.Capacity == 0 || slices.Contains(except, i) {
			continue
		}
		if best == Nobody {
			best = i
			continue
		}
		byLoad := 0
		if load > 0 {
			byLoad = cmp.Compare(p.utilization(i, load), p.utilization(best, load))
		}
		if cmp.Or(byLoad, cmp.Compare(p.share(i, 0), p.share(best, 0)), cmp.Compare(p.nodes[best].Capacity, n.Capacity)) < 0 {
			best = i
		}
	}
	return best
}

func (p *plan) busiestFirst() []int {
	order := make([]int, len(p.shards))
	for i := range order {
		order[i] = i
	}
	slices.SortStableFunc(order, func(a, b int) int { return cmp.Compare(p.shards[b].Load, p.shards[a].Load) })
	return order
}

// Place finds an owner for each shard that has none, or whose owner is leaving.
func Place(nodes []Node, shards []Shard) []Move {
	p := newPlan(nodes, shards)
	for _, i := range p.busiestFirst() {
		s := p.shards[i]
		needsOwner := s.Owner == Nobody || nodes[s.Owner].Leaving
		if s.Pinned || !needsOwner {
			continue
		}
		to := p.best(s.Load, s.Tried...)
		if to == Nobody {
			to = p.best(s.Load)
		}
		if to != Nobody {
			p.move(i, to)
		}
	}
	return p.moves
}

// ByCount returns the moves that even out the counts, as far as they can without making load less even.
func ByCount(nodes []Node, shards []Shard) []Move {
	p := newPlan(nodes, shards)
	exhausted := make([]bool, len(nodes)) // it has nothing that it could give
	for {
		from, to := Nobody, p.best(0)
		for i := range nodes {
			if !exhausted[i] && (from == Nobody || p.share(i, -1) > p.share(from, -1)) {
				from = i
			}
		}
		if from == Nobody || to == Nobody || p.share(from, -1) <= p.share(to, 0) {
			return p.moves
		}
		if shard, ok := p.lightest(from); ok && p.harmless(shard, to) {
			p.move(shard, to)
		} else {
			exhausted[from] = true
		}
	}
}

func (p *plan) lightest(node int) (shard int, ok bool) {
	for _, i := range p.owned[node] {
		if s := p.shards[i]; !s.Pinned && (!ok || s.Load <= p.shards[shard].Load) {
			shard, ok = i, true
		}
	}
	return shard, ok
}

func (p *plan) harmless(shard, to int) bool {
	s := p.shards[shard]
	return s.Load == 0 || p.utilization(to, s.Load) <= p.utilization(s.Owner, 0)
}

// ByLoad returns the moves that clearly relieve busy nodes.
func ByLoad(nodes []Node, shards []Shard) []Move {
	p := newPlan(nodes, shards)
	for _, i := range p.busiestFirst() {
		s := p.shards[i]
		if s.Owner == Nobody || s.Pinned || s.Load == 0 || p.load[s.Owner] < Busy {
			continue
		}
		to := p.best(s.Load)
		if to == Nobody {
			continue
		}
		here, there := p.utilization(s.Owner, 0), p.utilization(to, s.Load)
		if max(there, p.utilization(s.Owner, -s.Load)) < gain*here || there < slack*here {
			p.move(i, to)
		}
	}
	return p.moves
}
