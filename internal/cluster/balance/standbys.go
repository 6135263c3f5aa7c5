package balance

import (
	"cmp"
	"slices"

	"rowlock/internal/cluster/record"
)

// A succession counts what each node would inherit if another node, or a whole zone, were lost.
type succession struct {
	*plan
	fromNode map[int][]legacy // by owner, and then by standby
	fromZone map[int][]legacy
	all      []int
}

type legacy struct {
	shards int
	load   float64
}

func (l *legacy) add(s Shard, sign int) {
	l.shards, l.load = l.shards+sign, l.load+float64(sign)*s.Load
}

func newSuccession(nodes []Node, shards []Shard, standbys []Standby) *succession {
	s := &succession{plan: newPlan(nodes, shards), fromNode: map[int][]legacy{}, fromZone: map[int][]legacy{}, all: make([]int, len(nodes))}
	for i, standby := range standbys {
		s.count(s.shards[i], standby.Node, 1)
	}
	return s
}

// heirs returns what each node would inherit from an owner, and from its zone.
func (s *succession) heirs(owner int) (ofNode, ofZone []legacy) {
	row := func(table map[int][]legacy, key int) []legacy {
		if table[key] == nil {
			table[key] = make([]legacy, len(s.nodes))
		}
		return table[key]
	}
	return row(s.fromNode, owner), row(s.fromZone, s.zones.of[owner])
}

func (s *succession) count(shard Shard, standby, more int) {
	if shard.Owner != Nobody && standby != Nobody {
		ofNode, ofZone := s.heirs(shard.Owner)
		ofNode[standby].add(shard, more)
		ofZone[standby].add(shard, more)
		s.all[standby] += more
		s.machines.add(standby, more)
	}
}

// choose is rule 5. It keeps the present standby unless another is clearly better.
func (s *succession) choose(shard Shard, present Standby) int {
	owner := shard.Owner
	ofNode, ofZone := s.heirs(owner)
	burden := func(node int) float64 { // what it would carry beside this shard
		load := s.load[node] + ofNode[node].load
		if s.zones.of[node] != s.zones.of[owner] {
			load = s.load[node] + ofZone[node].load
		}
		if node == present.Node {
			load *= gain
		}
		if shard.Load == 0 || load < Busy {
			return 0
		}
		return load / s.nodes[node].Capacity
	}
	byNeed := func(a, b int) int {
		from := s.nodes[owner].Place
		return cmp.Or(cmp.Compare(from.DistanceTo(s.nodes[b].Place), from.DistanceTo(s.nodes[a].Place)), cmp.Compare(burden(a), burden(b)))
	}
	byMerit := func(a, b int) int {
		share := func(node int) float64 { return float64(ofNode[node].shards) / s.nodes[node].Capacity }
		return cmp.Or(byNeed(a, b), cmp.Compare(share(a), share(b)), cmp.Compare(s.share(a, ofZone[a].shards), s.share(b, ofZone[b].shards)))
	}
	better := byMerit
	if shard.Load >= Busy { // it drives lighter shards' standbys away, and for the sake of counts it would follow them for ever
		better = byNeed
	}
	barred, byRoute := []int{owner}, func(int, int) int { return 0 }
	if present.Silent {
		from, silent := s.nodes[owner].Place, s.nodes[present.Node].Place
		for i, n := range s.nodes { // the fault may be that of the owner's whole zone or machine
			if i == present.Node || from.DistanceTo(n.Place) < from.DistanceTo(silent) {
				barred = append(barred, i)
			}
		}
		byRoute = func(a, b int) int {
			return cmp.Compare(silent.DistanceTo(s.nodes[b].Place), silent.DistanceTo(s.nodes[a].Place))
		}
	}
	order := func(a, b int) int {
		return cmp.Or(byRoute(a, b), byMerit(a, b), s.all[a]-s.all[b], s.machines.at(a)-s.machines.at(b))
	}
	best := s.first(order, slices.Concat(present.Tried, barred))
	stays := present.Node != Nobody && !present.Silent && !s.nodes[present.Node].Leaving
	switch {
	case stays && (best == Nobody || better(best, present.Node) >= 0):
		return present.Node
	case best == Nobody:
		return s.first(order, barred)
	}
	return best
}

// Standbys finds a standby for each shard that has none, or whose standby is silent, leaving or too near its owner, as a move can leave it.
func Standbys(nodes []Node, shards []Shard, standbys []Standby) []Move {
	return nominate(nodes, shards, standbys, false)
}

// widest returns the greatest distance between nodes that take more. Every node has one of them at least that far away.
func widest(nodes []Node) (d record.Distance) {
	first := slices.IndexFunc(nodes, Node.takesMore)
	for _, n := range nodes {
		if n.takesMore() {
			d = max(d, nodes[first].Place.DistanceTo(n.Place))
		}
	}
	return d
}

// BetterStandbys is Standbys, and also replaces those that would inherit too much.
func BetterStandbys(nodes []Node, shards []Shard, standbys []Standby) []Move {
	return nominate(nodes, shards, standbys, true)
}

func nominate(nodes []Node, shards []Shard, standbys []Standby, seeksBetter bool) (moves []Move) {
	widest := widest(nodes)
	isLacking := func(owner int, s Standby) bool {
		return s.Node == Nobody || s.Silent || nodes[s.Node].Leaving || len(s.Tried) == 0 && nodes[owner].Place.DistanceTo(nodes[s.Node].Place) < widest
	}
	due := make([]bool, len(standbys))
	for i, s := range standbys {
		due[i] = !s.Pinned && shards[i].Owner != Nobody && (seeksBetter && !shards[i].Large || isLacking(shards[i].Owner, s))
	}
	if !slices.Contains(due, true) {
		return nil
	}
	s := newSuccession(nodes, shards, standbys)
	for _, i := range s.busiestFirst() {
		shard, present := s.shards[i], standbys[i]
		if !due[i] {
			continue
		}
		s.count(shard, present.Node, -1)
		to := s.choose(shard, present)
		s.count(shard, to, 1)
		if to != Nobody && to != present.Node {
			moves = append(moves, Move{i, to})
		}
	}
	return moves
}
