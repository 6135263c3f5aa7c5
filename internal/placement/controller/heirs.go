package controller

import (
	"slices"

	"rowlock/internal/placement/record"
)

// heirs is how many spares are kept ready: enough to replace a minority of five, or to grow from three.
// More would be more nodes that a bare majority must hear from.
const heirs = 2

// agree returns the roster with its nominees as heirs, if each of its nodes has it on disk or is forgotten.
func (r round) agree() record.Roster {
	roster, agreed := r.Roster, true
	roster.Forgotten = nil
	for _, n := range roster.Nodes {
		told := func(m record.Member) bool { return slices.Contains(m.Forgotten, n.Addr) }
		saved := func(m record.Member) bool { return m.Addr == n.Addr && m.Saved == roster.Revision }
		if !record.Alive(r.members, n.Addr) && (slices.Contains(r.Roster.Forgotten, n.Addr) || slices.ContainsFunc(r.members, told)) {
			roster.Forgotten = append(roster.Forgotten, n.Addr)
		} else if !slices.ContainsFunc(r.members, saved) {
			agreed = false
		}
	}
	if agreed {
		roster.Heirs, roster.Nominees = slices.Concat(roster.Heirs, roster.Nominees), nil
	}
	return roster
}

// nominate names the best spares that are not yet heirs. An heir stays one until it is seated, is gone, or better ones are agreed.
func nominate(roster record.Roster, live []record.Member, gone func(addr string) bool) record.Roster {
	if len(roster.Nodes) == 1 {
		return roster
	}
	spares := slices.DeleteFunc(slices.Clone(live), func(m record.Member) bool { return m.Draining || roster.Has(m.Addr) })
	slices.SortFunc(spares, byClaim)
	var best []record.Node
	// One that is only late stays, or a stall would make the cluster look ready without an heir.
	late := slices.DeleteFunc(slices.Clone(roster.Nominees), func(n record.Node) bool {
		return gone(n.Addr) || record.Alive(live, n.Addr)
	})
	roster.Nominees = nil
	for _, m := range spares[:min(heirs, len(spares))] {
		if best = append(best, m.Node); !record.Among(roster.Heirs, m.Addr) {
			roster.Nominees = append(roster.Nominees, m.Node)
		}
	}
	outdone := len(best) == heirs && len(roster.Nominees) == 0
	roster.Nominees = append(roster.Nominees, late...)
	roster.Heirs = slices.DeleteFunc(slices.Clone(roster.Heirs), func(n record.Node) bool {
		return roster.Has(n.Addr) || gone(n.Addr) || outdone && !record.Among(best, n.Addr)
	})
	return roster
}
