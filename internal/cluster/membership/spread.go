package membership

import (
	"cmp"
	"slices"

	"rowlock/internal/cluster/record"
)

// A memberIndex has the latest incarnation at each address.
type memberIndex map[string]record.Member

func byAddr(members []record.Member) memberIndex {
	index := make(memberIndex, len(members))
	for _, m := range members {
		if m.Joined >= index[m.Addr].Joined {
			index[m.Addr] = m
		}
	}
	return index
}

// Spread returns n of the candidates, over as many zones and then machines as can be, and otherwise the first. They keep their order.
func Spread(candidates []record.Node, members []record.Member, n int) []record.Node {
	return without(candidates, without(candidates, byAddr(members).pick(nil, candidates, n)))
}

// pick returns up to n of the candidates, each the first of those from where the others, and the nodes beside them, are fewest.
func (index memberIndex) pick(beside, candidates []record.Node, n int) (picked []record.Node) {
	for sp := index.spread(beside); len(picked) < n && len(candidates) > 0; {
		next := slices.MinFunc(candidates, func(a, b record.Node) int { return sp.compare(index[a.Addr], index[b.Addr]) })
		sp.add(index[next.Addr])
		picked, candidates = append(picked, next), without(candidates, []record.Node{next})
	}
	return picked
}

// A spread says where some nodes are.
type spread struct{ zones, machines places }

// places counts nodes by where they are.
type places map[record.Place]int

func zoneOf(m record.Member) record.Place { return record.Place{Zone: m.Zone} }

// spread leaves out the nodes that are no members, since nothing says where they were.
func (index memberIndex) spread(nodes []record.Node) spread {
	sp := spread{places{}, places{}}
	for _, n := range nodes {
		if m, ok := index[n.Addr]; ok {
			sp.add(m)
		}
	}
	return sp
}

func (sp spread) add(m record.Member) {
	sp.zones[zoneOf(m)]++
	sp.machines[m.Place]++
}

// compare puts first the member whose zone, and then whose machine, has fewer of the nodes.
func (sp spread) compare(a, b record.Member) int {
	return cmp.Or(sp.zones[zoneOf(a)]-sp.zones[zoneOf(b)], sp.machines[a.Place]-sp.machines[b.Place])
}

// crowding is least, by slices.Compare, where the nodes are spread most evenly over zones, and then over machines.
func (sp spread) crowding() []int { return []int{sp.zones.pairs(), sp.machines.pairs()} }

// pairs counts those of nodes that would fail together.
func (p places) pairs() (pairs int) {
	for _, n := range p {
		pairs += n * (n - 1) / 2
	}
	return pairs
}

// excess is how many nodes would have to go elsewhere for no place to have more than most.
func (p places) excess(most int) (excess int) {
	for _, n := range p {
		excess += max(n-most, 0)
	}
	return excess
}
