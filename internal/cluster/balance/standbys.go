package balance

import (
	"cmp"
	"slices"
)

// A succession counts what each node would inherit if another node, or a whole zone, were lost.
type succession struct {
	*plan
	fromNode map[int][]int // by owner, and then by standby
	fromZone map[int][]int
	all      []int
}

func newSuccession(nodes []Node, shards []Shard, standbys []Standby) *succession {
	s := &succession{plan: newPlan(nodes, shards), fromNode: map[int][]int{}, fromZone: map[int][]int{}, all: make([]int, len(nodes))}
	for i, standby := range standbys {
		s.count(shards[i].Owner, standby.Node, 1)
	}
	return s
}

// heirs returns what each node would inherit from an owner, and from its zone.
func (s *succession) heirs(owner int) (ofNode, ofZone []int) {
	row := func(table map[int][]int, key int) []int {
		if table[key] == nil {
			table[key] = make([]int, len(s.nodes))
		}
		return table[key]
	}
	return row(s.fromNode, owner), row(s.fromZone, s.zones.of[owner])
}

func (s *succession) count(owner, standby, more int) {
	if owner != Nobody && standby != Nobody {
		ofNode, ofZone := s.heirs(owner)
		ofNode[standby] += more
		ofZone[standby] += more
		s.all[standby] += more
		s.machines.add(standby, more)
	}
}

// choose is rule 5. It keeps the present standby unless another is clearly better.
func (s *succession) choose(owner int, present Standby) int {
	ofNode, ofZone := s.heirs(owner)
	byMerit := func(a, b int) int {
		share := func(node, shards int) float64 { return float64(shards) / s.nodes[node].Capacity }
		from := s.nodes[owner].Place
		return cmp.Or(cmp.Compare(from.DistanceTo(s.nodes[b].Place), from.DistanceTo(s.nodes[a].Place)),
			cmp.Compare(share(a, ofNode[a]), share(b, ofNode[b])),
			cmp.Compare(s.share(a, ofZone[a]), s.share(b, ofZone[b])))
	}
	order := func(a, b int) int {
		return cmp.Or(byMerit(a, b), s.all[a]-s.all[b], s.machines.at(a)-s.machines.at(b))
	}
	best := s.first(order, append(slices.Clip(present.Tried), owner))
	stays := present.Node != Nobody && !s.nodes[present.Node].Leaving
	switch {
	case stays && (best == Nobody || byMerit(best, present.Node) >= 0):
		return present.Node
	case best == Nobody:
		return s.first(order, []int{owner})
	}
	return best
}

// Standbys finds a standby for each shard that has none, or whose standby is leaving.
func Standbys(nodes []Node, shards []Shard, standbys []Standby) []Move {
	return nominate(nodes, shards, standbys, func(s Standby) bool { return !s.Pinned && (s.Node == Nobody || nodes[s.Node].Leaving) })
}

// BetterStandbys is Standbys, and also replaces those that are too near their owners, or would inherit too much.
func BetterStandbys(nodes []Node, shards []Shard, standbys []Standby) []Move {
	return nominate(nodes, shards, standbys, func(s Standby) bool { return !s.Pinned })
}

func nominate(nodes []Node, shards []Shard, standbys []Standby, due func(Standby) bool) (moves []Move) {
	if !slices.ContainsFunc(standbys, due) {
		return nil
	}
	s := newSuccession(nodes, shards, standbys)
	for _, i := range s.busiestFirst() {
		owner, present := shards[i].Owner, standbys[i]
		if owner == Nobody || !due(present) {
			continue
		}
		s.count(owner, present.Node, -1)
		to := s.choose(owner, present)
		s.count(owner, to, 1)
		if to != Nobody && to != present.Node {
			moves = append(moves, Move{i, to})
		}
	}
	return moves
}
