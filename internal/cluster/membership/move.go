package membership

import (
	"fmt"
	"slices"

	"rowlock/internal/cluster/record"
)

// hasSaved reports whether the node at n's address has answered that its folder has the given version of c's list, or a later one.
func hasSaved(n record.Node, c record.Checkpoint, version int, states []State) bool {
	s, ok := stateOf(n, states)
	return ok && s.Disk.Cluster.ID == c.Cluster.ID && s.Disk.Coordinators.Version >= version
}

// NoteMove is the first half of rule 12: the target of a move saves that the answers show the move to be a saved change.
func (s State) NoteMove(answers []State) State {
	list, group := s.Disk.Coordinators, s.Disk.Cluster.Group
	hasItAndVotes := func(o State) bool {
		return o.Phase == Voting && o.Group == group && o.Disk.Cluster.Group == group && o.Disk.Coordinators.Version == list.Version
	}
	if list.Move.To.Addr == s.Node.Addr && count(list.Before(), answers, hasItAndVotes) >= list.Majority() {
		s.Disk.SavedMove = list.Version
	}
	return s
}

// AfterMove returns what is left behind when the move that is under way in c finishes.
func AfterMove(c record.Checkpoint, states []State) record.Moved {
	list := c.Coordinators
	unaware := slices.DeleteFunc(list.Before(), func(n record.Node) bool { return hasSaved(n, c, list.Version, states) })
	return c.Moved.Next(list.Move, unaware)
}

// CheckMove is rule 9: it says why the move to the list next may not begin. An operator has named the stopped nodes, by name or address.
func CheckMove(c record.Checkpoint, next record.Coordinators, states []State, stopped []string) error {
	if joinsLeadTo(next, states) {
		return nil
	}
	for _, n := range c.Moved.Unaware {
		givenUp := slices.Contains(stopped, n.Name) || slices.Contains(stopped, n.Addr)
		if !givenUp && !hasSaved(n, c, c.Coordinators.SavedVersion(), states) {
			return fmt.Errorf("%s is not known to have heard of the last move of a coordinator, and after another its folder could help to start "+
				"a second cluster: start it, or if it will never start from that folder again, name it with --stopped", describe(n))
		}
	}
	return nil
}

// joinsLeadTo reports whether each coordinator that stays has all the others of next as seeds. Rule 10 then does the work of rule 9.
func joinsLeadTo(next record.Coordinators, states []State) bool {
	staying := slices.DeleteFunc(slices.Clone(next.Nodes), func(n record.Node) bool { return n == next.Move.To })
	return count(staying, states, func(s State) bool {
		return !slices.ContainsFunc(next.Nodes, func(n record.Node) bool { return n.Addr != s.Node.Addr && !slices.Contains(s.Seeds, n.Addr) })
	}) == len(staying)
}
