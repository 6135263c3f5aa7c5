package membership

import (
	"cmp"
	"slices"

	"rowlock/internal/cluster/record"
)

// A choice is all that decides which move comes next. Safety rests on none of it, but that an only coordinator stays and that three are the fewest.
type choice struct {
	list    record.Coordinators
	seating record.Seating
	members memberIndex

	idle   []record.Node // the coordinators that do not serve just now
	lost   []record.Node // those that are to lose their seats
	spare  []record.Node // the nodes that could take one
	steady []record.Node // those of them that have been fit for a while
}

// nobody is the other side of a move that adds or removes a seat.
var nobody = []record.Node{{}}

// next returns the list with the move begun that is most urgent, or as it is.
func (ch choice) next() record.Coordinators {
	seats := len(ch.list.Nodes)
	usable := seats - len(ch.lost) + len(ch.spare)
	relieved := slices.DeleteFunc(slices.Clone(ch.list.Nodes), func(n record.Node) bool { return !ch.seating.Relieves(n.Addr) })
	switch {
	case !ch.seating.Auto:
		return ch.best(relieved, slices.DeleteFunc(slices.Clone(ch.spare), func(n record.Node) bool { return !ch.seating.Names(n.Addr) }))
	case len(ch.lost) > 0 && len(ch.spare) > 0:
		return ch.best(ch.lost, ch.spare)
	case len(ch.lost) > 0 && usable == record.FewSeats: // four of five bear a loss as well as three of three
		return ch.best(ch.lost, nobody)
	case len(ch.lost) > 0 && usable > record.FewSeats && len(without(ch.lost, relieved)) == 0: // an operator does not expect it back
		return ch.best(ch.lost, nobody)
	case len(ch.idle) > 0:
		return ch.list // any other move would weaken a quorum that is weak already
	case seats < record.MostSeats && usable >= record.MostSeats:
		return ch.best(nobody, ch.spare)
	case seats%2 == 0:
		return ch.best(ch.list.Nodes, nobody)
	}
	if next := ch.best(ch.list.Nodes, ch.steady); slices.Compare(ch.cost(next), ch.cost(ch.list)) < 0 {
		return next
	}
	return ch.list
}

// best begins the cheapest of the moves from one of these to one of those, if any is allowed.
func (ch choice) best(from, to []record.Node) record.Coordinators {
	to = slices.SortedFunc(slices.Values(to), func(a, b record.Node) int {
		// No load of locks delays a coordinator that owns nothing.
		return cmp.Or(cmp.Compare(ch.members[a.Addr].Capacity, ch.members[b.Addr].Capacity), record.CompareKeepers(a, b))
	})
	best, lowest := ch.list, []int(nil)
	for _, newcomer := range to {
		for _, old := range from {
			next, err := ch.list.Change(record.Move{From: old, To: newcomer})
			if cost := ch.cost(next); err == nil && (lowest == nil || slices.Compare(cost, lowest) < 0) {
				best, lowest = next, cost
			}
		}
	}
	return best
}

// cost orders lists. An operator's preference yields only to a list that outlives the loss of any one zone or machine.
func (ch choice) cost(list record.Coordinators) []int {
	unwanted := 0
	for _, n := range list.Nodes {
		if ch.seating.Names(n.Addr) {
			unwanted--
		} else if ch.seating.Relieves(n.Addr) {
			unwanted++
		}
	}
	idle, sp := len(list.Nodes)-len(without(list.Nodes, ch.idle)), ch.members.spread(list.Nodes)
	all, minority := ch.members.spread(slices.Concat(ch.list.Nodes, ch.spare)), len(list.Nodes)-list.Majority()
	excess := func(taken, available places) int {
		if len(available) < 3 {
			return 0 // one of two has a majority in any case
		}
		return taken.excess(minority)
	}
	return append([]int{idle, excess(sp.zones, all.zones), excess(sp.machines, all.machines), unwanted}, sp.crowding()...)
}
