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

// Quorum is how many filled folders of a list of keepers a plan needs: enough to share two with any majority.
func Quorum(keepers int) int { return min((keepers+1)/2+1, keepers) }

// CanSpare reports whether each list that has a keeper at one of these addresses has a Quorum that are not given up.
func CanSpare(k record.Keepers, addrs []string) bool {
	return !slices.ContainsFunc(k.Lists(), func(list []record.Node) bool {
		rest := slices.DeleteFunc(record.Addrs(list), func(addr string) bool { return slices.Contains(k.GivenUp, addr) })
		return len(rest) < Quorum(len(list)) && slices.ContainsFunc(addrs, func(addr string) bool { return record.Among(list, addr) })
	})
}

// vouchers counts the keepers that answer from processes which have caught up. A process forgets nothing.
func vouchers(c record.Checkpoint, list []record.Node, states []State) int {
	return count(list, states, func(s State) bool { return s.HasRead && s.Disk.isFilledFor(c) })
}

// foldersNeeded is a Quorum, which makes up for a folder that is old. A majority that vouch have no such folder.
func foldersNeeded(c record.Checkpoint, list []record.Node, states []State) int {
	if majority := len(list)/2 + 1; vouchers(c, list, states) >= majority {
		return majority
	}
	return Quorum(len(list))
}

// hasFolders reports whether a Quorum of each list of keepers have answered, enough of them with filled folders.
// Of three, one may be empty even if none vouches. Only an operator may rely on that, so that the loss of a machine need not cost the cluster its ID.
func hasFolders(c record.Checkpoint, states []State) bool {
	return !slices.ContainsFunc(c.Keepers.Lists(), func(list []record.Node) bool {
		needed := foldersNeeded(c, list, states)
		if len(list) == 3 {
			needed = 2
		}
		answers := len(list) - len(silent(list, states))
		return answers < Quorum(len(list)) || count(list, states, func(s State) bool { return s.Disk.isFilledFor(c) }) < needed
	})
}

// reliesOnEveryFolder reports whether, though hasFolders holds, no other folder of the list would make up for one that is old.
func reliesOnEveryFolder(c record.Checkpoint, list []record.Node, states []State) bool {
	filled := count(list, states, func(s State) bool { return s.Disk.isFilledFor(c) })
	return filled < foldersNeeded(c, list, states) || len(list) == 1 && vouchers(c, list, states) == 0
}

// awaited returns the silent keepers, the absent included, of which any one may have the only folder that is not old.
// A list has none if half of it vouch: one of those is in every majority, and so in any that has changed the list.
func awaited(c record.Checkpoint, states []State) (nodes []record.Node) {
	for _, list := range c.Keepers.Lists() {
		if 2*vouchers(c, list, states) < len(list) {
			nodes = record.Union(nodes, list, c.Keepers.Absent)
		}
	}
	return slices.DeleteFunc(silent(nodes, states), func(n record.Node) bool { return slices.Contains(c.Keepers.GivenUp, n.Addr) })
}

// AwaitsUpgrade is in the problem of a cluster that lacks only an operator's word that its record's partial keepers will do.
const AwaitsUpgrade = "waiting for an operator to finish the upgrade"

// checkKeepers is the keepers' half of rule 7.
func checkKeepers(c record.Checkpoint, states []State) error {
	for _, list := range c.Keepers.Lists() {
		lost := slices.DeleteFunc(slices.Clone(list), func(n record.Node) bool {
			s, answers := stateOf(n, states)
			return s.Disk.isFilledFor(c) || !answers && !slices.Contains(c.Keepers.GivenUp, n.Addr)
		})
		tooFew := len(list)-len(lost) < foldersNeeded(c, list, states)
		if isAlone := len(list) == 1 && vouchers(c, list, states) == 0; isAlone && !tooFew {
			// Its folder may be an old copy, and an absent keeper's the only other that had what was saved since.
			lost = without(except(c.Keepers.Absent, states, func(s State) bool { return s.Disk.isFilledFor(c) }), silent(c.Keepers.Absent, states))
			tooFew = len(lost) > 0
		}
		if tooFew {
			return fmt.Errorf("too few keepers have their data folders to be sure of the last epoch, for those of %s are empty: "+
				"start them with their own folders, or %s", describe(lost...), adviseRecovery(c, states))
		}
	}
	if !hasFolders(c, states) || len(awaited(c, states)) > 0 {
		return fmt.Errorf("waiting for %s: a silent keeper may have a later record than those that answer, so start each, or %s",
			describe(record.Union(silent(c.Keepers.All(), states), awaited(c, states))...), adviseRecovery(c, states))
	}
	if c.Keepers.Partial {
		return fmt.Errorf("%s: %s", AwaitsUpgrade, adviseRecovery(c, states))
	}
	return nil
}

// adviseRecovery says what an operator types to go on without the silent, with ADDR for a seat that no keeper in reach can take.
// It first says all that the command promises, since one that names the silent is not refused with a warning.
func adviseRecovery(c record.Checkpoint, states []State) string {
	nodes := Consulted(c, nil)
	away := silent(nodes, states)
	addrs, seats := record.Addrs(without(nodes, away)), min(len(c.Coordinators.Nodes), record.FewSeats)
	if min(len(c.Coordinators.Nodes), len(addrs)) >= record.MostSeats {
		seats = record.MostSeats
	}
	words := append(addrs, slices.Repeat([]string{"ADDR"}, seats)...)[:seats]
	advice := "recover the cluster, which keeps its id."
	if !hasFolders(c, states) {
		advice = "recover the cluster. Unless more keepers answer with their folders, that is FORCED: the cluster gets a new id, and no node that is out of reach, " +
			"even one that these folders do not know of, may still run or ever start from its folder again."
	} else if slices.ContainsFunc(c.Keepers.Lists(), func(list []record.Node) bool { return reliesOnEveryFolder(c, list, states) }) {
		advice += " If even one folder in reach is an old copy, that can lose settings and lower fences."
	}
	if c.Keepers.Partial {
		advice += " An earlier release wrote these folders, and they may not name every keeper, so first start every node that still has its folder."
	}
	condition := "To do so"
	if len(away) > 0 {
		condition = fmt.Sprintf("There is no answer from %s, where the cluster may still serve, and two clusters would grant the same locks. "+
			"Only if they have stopped for good", describe(away...))
		words = append(words, "--stopped", strings.Join(record.Addrs(away), ","))
	}
	return fmt.Sprintf("%s %s, run %q", advice, condition, "rowlock recover "+strings.Join(words, " "))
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
