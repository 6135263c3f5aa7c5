package balance

import "slices"

func haveZones(nodes []Node) bool {
	stays := func(n Node) bool { return !n.Leaving && n.Capacity > 0 }
	first := slices.IndexFunc(nodes, stays)
	return slices.ContainsFunc(nodes, func(n Node) bool { return stays(n) && n.Place.Zone != nodes[first].Place.Zone })
}

// tooNear reports whether a move would needlessly leave both of a shard's copies in one zone.
func (p *plan) tooNear(from, to int) bool {
	return p.hasZones && from != Nobody && p.zones.of[from] == p.zones.of[to]
}

func (p *plan) byZone(from, a, b int) int {
	switch near := p.tooNear(from, a); {
	case near == p.tooNear(from, b):
		return 0
	case near:
		return 1
	}
	return -1
}

// taker is best, for a shard that need not move.
func (p *plan) taker(s Shard) (to int, ok bool) {
	to = p.best(s)
	return to, to != Nobody && !p.tooNear(s.Owner, to)
}

// give leaves a shard's owner with one fewer, for the sake of a node that has too few, unless that would make load less even.
// If those two are in one zone, a node of another takes the shard, and passes on one of its own unless it has too few as well.
func (p *plan) give(shard, to int) (given bool) {
	s := p.shards[shard]
	if p.tooNear(s.Owner, to) {
		far, ok := p.taker(Shard{Owner: s.Owner})
		if !ok || p.share(s.Owner, -1) <= p.share(far, 0) {
			return p.passOn(shard, to)
		}
		to = far
	}
	if given = p.harmless(shard, to); given {
		p.move(shard, to)
	}
	return given
}

func (p *plan) passOn(shard, to int) bool {
	s, via, passed := p.shards[shard], Nobody, 0
	for i, n := range p.nodes {
		own, ok := p.lightest(i)
		if !ok || !n.takesMore() || p.tooNear(i, to) || !p.harmless(own, to) {
			continue
		}
		fits := s.Load == 0 || p.utilization(i, s.Load-p.shards[own].Load) <= p.utilization(s.Owner, 0)
		if fits && (via == Nobody || p.shards[own].Load < p.shards[passed].Load) {
			via, passed = i, own
		}
	}
	if via == Nobody {
		return false
	}
	p.move(passed, to)
	p.move(shard, via)
	return true
}
