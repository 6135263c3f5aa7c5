package membership

import (
	"cmp"
	"fmt"
	"slices"
	"strings"

	"rowlock/internal/cluster/record"
)

// byMajorities reports whether a majority of each list of keepers have answered with a state that satisfies is.
func byMajorities(k record.Keepers, states []State, is func(State) bool) bool {
	return !slices.ContainsFunc(k.Lists(), func(list []record.Node) bool { return count(list, states, is) <= len(list)/2 })
}

// keeps reports whether the folder has c's revision and epoch, under c's list of keepers. One that has gone on to a later list does not count:
// the folders of that list may be the only ones that the next plan reads.
func (s State) keeps(c record.Checkpoint) bool {
	d := s.Disk
	return d.Counts() && d.Cluster.Group == c.Cluster.Group && d.Keepers.Version == c.Keepers.Version && d.Revision >= c.Revision && d.Epoch >= c.Epoch
}

// Saved reports whether, by these states, all up to the checkpoint's revision is saved, and so is its epoch (rule 3).
func Saved(c record.Checkpoint, states []State) bool {
	return isKept(c, only(states, State.remembersAll))
}

func isKept(c record.Checkpoint, states []State) bool {
	return byMajorities(c.Keepers, states, func(s State) bool { return s.keeps(c) })
}

// Quorum is how many keepers of a list a plan needs: enough to share two folders with any majority.
func Quorum(keepers int) int { return min((keepers+1)/2+1, keepers) }

// checkKeepers is the keepers' half of rule 7.
func checkKeepers(c record.Checkpoint, states []State) error {
	isFilled := func(s State) bool { return s.Disk.isFilledFor(c) }
	for _, list := range c.Keepers.Lists() {
		needed, away := Quorum(len(list)), silent(list, states)
		filled := needed
		if len(list) == 3 {
			filled = 2 // so that three coordinators outlive the loss of a machine
		}
		switch empty := except(list, states, isFilled); {
		case len(list)-len(empty)+len(away) < filled:
			return fmt.Errorf(`too few keepers have their data folders to be sure of the last epoch, for those of %s are empty: `+
				`start them with their own folders, or run "rowlock recover"`, describe(without(empty, away)...))
		case len(list)-len(away) < needed || len(list)-len(empty) < filled:
			return fmt.Errorf(`waiting for %s: %d of the %d keepers must answer with their own data folders, so start those, `+
				`or if they have stopped for good, run "rowlock recover"`, describe(away...), needed, len(list))
		}
	}
	return nil
}

// hasEnded is the coordinators' half of rule 7: too few are left for a quorum, if only these may still have a member.
func hasEnded(list record.Coordinators, left []record.Node, others []State) bool {
	if list.Moving() {
		return len(without(left, []record.Node{cmp.Or(list.Move.From, list.Move.To)})) == 0
	}
	survivors := count(without(list.Nodes, left), others, func(s State) bool { return s.Seated != 0 && s.Seated == list.Version })
	return len(left) <= mayOmit(list) || len(left) <= min(survivors, len(list.Nodes)-list.Majority())
}

// MinorityServes reports whether some coordinators still take their group to serve, but too few for that to last.
func MinorityServes(list record.Coordinators, states []State) bool {
	serving := count(list.Nodes, states, State.Serves)
	return serving > 0 && serving < list.Majority()
}

// mayOmit is how many of the present coordinators a plan may leave out without survivors: one of five.
func mayOmit(list record.Coordinators) int {
	if list.Moving() {
		return 0
	}
	return max(len(list.Nodes)-list.Majority()-1, 0)
}

func without(nodes, others []record.Node) []record.Node {
	return slices.DeleteFunc(slices.Clone(nodes), func(n record.Node) bool { return record.Among(others, n.Addr) })
}

// describe names the nodes for an operator.
func describe(nodes ...record.Node) string {
	var names []string
	for _, n := range nodes {
		if n.Name != n.Addr {
			n.Name += " (" + n.Addr + ")"
		}
		names = append(names, n.Name)
	}
	return strings.Join(names, ", ")
}
