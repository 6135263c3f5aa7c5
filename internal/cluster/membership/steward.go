package membership

import (
	"slices"
	"time"

	"rowlock/internal/cluster/record"
)

const (
	// replaceAfter outlasts a restart, and most reboots.
	replaceAfter = time.Minute
	// changeWithin allows for disks that are very slow. A change that takes longer is taken back, since both lists hold up a full start.
	changeWithin = 10 * time.Second
)

// A Steward chooses the keepers (rule 4) and the coordinators (rule 12). Several may be at work, since each change is conditional on the list before.
// The zero Steward is ready. It lasts no longer than a raft group.
type Steward struct {
	last    record.Checkpoint        // as of the round before
	since   time.Duration            // when it first saw that version of the list
	lastFit map[string]time.Duration // by address, for the keepers
	seats   seatWatch
}

// Candidates lists the nodes that a steward asks: the coordinators, the keepers, the absent ones that are back, the members that an operator has named,
// and enough others to fill the keepers' list, from where there are fewest.
func Candidates(c record.Checkpoint, members []record.Member) []record.Node {
	nodes := record.Union(c.Coordinators.Nodes, c.Keepers.All(), c.Coordinators.All())
	var others, back, named []record.Node
	for _, m := range members {
		if mayKeep(m) && !record.Among(nodes, m.Addr) {
			if others = append(others, m.Node); c.Seating.Names(m.Addr) {
				named = append(named, m.Node)
			}
			if record.Among(c.Keepers.Absent, m.Addr) {
				back = append(back, m.Node)
			}
		}
	}
	slices.SortFunc(others, record.CompareKeepers)
	const spare = 2 // to replace some, or in case some cannot write
	return record.Union(nodes, back, byAddr(members).pick(nodes, others, max(record.MaxKeepers-len(c.Keepers.Nodes), 0)+spare), named)
}

// Next returns the keepers as they should be, with c's version if nothing is to change. The states are the answers of the Candidates.
func (st *Steward) Next(c record.Checkpoint, members []record.Member, states []State, now time.Duration) record.Keepers {
	k, fit := c.Keepers, st.observe(c, states, now)
	stillGone := slices.DeleteFunc(slices.Clone(k.GivenUp), func(addr string) bool { return record.Among(fit, addr) })
	hasChange := func(s State) bool { return s.keeps(record.Checkpoint{Cluster: c.Cluster, Keepers: k}) }
	switch {
	case len(stillGone) < len(k.GivenUp):
		return k.GiveUp(stillGone) // the word was about a folder, and there is a new one
	case k.Changing() && mayFinish(k, states, hasChange):
		return k.Finish()
	case k.Changing() && now-st.since > changeWithin:
		return k.Revert()
	case k.Changing():
		return k
	}
	chosen, second := neverTwo(st.choose(c, members, fit, now))
	next := k.Begin(spreadOut(c, byAddr(members), chosen))
	same := len(next.Nodes) == len(k.Nodes) && listsAll(k.Nodes, next.Nodes)
	switch gone := replaced(k, members, fit); {
	case same && !listsAll(k.Absent, second):
		return k.Await(second[0])
	case same && len(gone) > 0:
		return k.Forget(gone)
	case same || len(next.Nodes) < len(c.Coordinators.Nodes) || !mayFinish(next, states, func(s State) bool { return record.Among(fit, s.Node.Addr) }):
		return k
	}
	return next
}

// listsAll reports whether the list has each of the nodes, under its present name.
func listsAll(list, nodes []record.Node) bool {
	return !slices.ContainsFunc(nodes, func(n record.Node) bool {
		return !slices.ContainsFunc(list, func(listed record.Node) bool { return listed.Addr == n.Addr && listed.Name == n.Name })
	})
}

// replaced returns the addresses of the absent keepers that are back, and have no place on the list. They are then nodes like any other.
func replaced(k record.Keepers, members []record.Member, fit []record.Node) (addrs []string) {
	for _, m := range members {
		isSpare := len(k.Nodes) == record.MaxKeepers && mayKeep(m) && record.Among(fit, m.Addr)
		if record.Among(k.Absent, m.Addr) && (isSpare || m.Scratch) {
			addrs = append(addrs, m.Addr)
		}
	}
	return addrs
}

// mayFinish is the second half of rule 4, if those that satisfy has have saved the change.
func mayFinish(k record.Keepers, states []State, has func(State) bool) bool {
	lacksOneOfThree := func(list []record.Node) bool {
		return len(list) == 3 && slices.ContainsFunc(except(list, states, has), func(n record.Node) bool { return !slices.Contains(k.GivenUp, n.Addr) })
	}
	return byMajorities(k, states, has) && !slices.ContainsFunc(k.Lists(), lacksOneOfThree)
}

// follows reports whether the node's folder counts in c's group, and has taken all that the node has heard.
func (s State) follows(c record.Checkpoint) bool {
	return s.Disk.Counts() && s.Disk.Cluster.Group == c.Cluster.Group && s.Heard == nil
}

// observe returns the nodes whose folders keep up. A keeper's must have all that the cluster had a round ago.
func (st *Steward) observe(c record.Checkpoint, states []State, now time.Duration) (fit []record.Node) {
	if st.lastFit == nil || c.Keepers.Version != st.last.Keepers.Version {
		st.since = now
	}
	for _, s := range states {
		behind := c.Keepers.Has(s.Node.Addr) && s.Disk.Revision < st.last.Revision
		if s.follows(c) && !behind {
			fit = append(fit, s.Node)
		}
	}
	lastFit := map[string]time.Duration{}
	for _, n := range c.Keepers.All() {
		if at, known := st.lastFit[n.Addr]; known && !record.Among(fit, n.Addr) {
			lastFit[n.Addr] = at
		} else {
			lastFit[n.Addr] = now
		}
	}
	st.last, st.lastFit = c.Brief(), lastFit
	return fit
}

// choose returns the coordinators, then the keepers that stay, then other nodes.
func (st *Steward) choose(c record.Checkpoint, members []record.Member, fit []record.Node, now time.Duration) []record.Node {
	k := c.Keepers
	is := func(n record.Node, has func(record.Member) bool) bool {
		return slices.ContainsFunc(members, func(m record.Member) bool { return m.Addr == n.Addr && has(m) })
	}
	pressed := slices.ContainsFunc(members, func(m record.Member) bool { return m.Leaving && folderIsNeeded(c, members, m.Addr) })
	chosen := slices.DeleteFunc(record.Union(c.Coordinators.Nodes, k.Nodes, Candidates(c, members)), func(n record.Node) bool {
		switch {
		case c.Coordinators.Has(n.Addr) && k.Has(n.Addr):
			return false
		case !k.Has(n.Addr) || pressed:
			return !record.Among(fit, n.Addr) || !is(n, mayKeep)
		}
		isGone := slices.Contains(k.GivenUp, n.Addr) || now-st.lastFit[n.Addr] > replaceAfter
		return isGone || is(n, func(m record.Member) bool { return m.Scratch })
	})
	for _, n := range fit {
		if i := slices.Index(record.Addrs(chosen), n.Addr); i >= 0 {
			chosen[i].Name = n.Name
		}
	}
	return chosen
}

// spreadOut returns as many of the first of the chosen as may be keepers, but for one that a later node replaces if that spreads them better.
// It waits while a keeper is away, which would make that one's zone look empty.
func spreadOut(c record.Checkpoint, members memberIndex, chosen []record.Node) []record.Node {
	keepers := chosen[:min(len(chosen), record.MaxKeepers)]
	if slices.ContainsFunc(keepers, func(n record.Node) bool { return members[n.Addr].Addr == "" }) {
		return keepers
	}
	best := keepers
	for _, spare := range chosen[len(keepers):] {
		for i, old := range keepers {
			next := slices.Replace(slices.Clone(keepers), i, i+1, spare)
			if !c.Coordinators.Has(old.Addr) && slices.Compare(members.spread(next).crowding(), members.spread(best).crowding()) < 0 {
				best = next
			}
		}
	}
	return best
}

// neverTwo leaves the first of two keepers, since the failure of either would stop all saves.
// The second must be listed as absent: it becomes a keeper when a third node joins, and no copy of the first one's folder would know that.
func neverTwo(chosen []record.Node) (keepers, second []record.Node) {
	if len(chosen) == 2 {
		return chosen[:1], chosen[1:]
	}
	return chosen, nil
}

func mayKeep(m record.Member) bool { return !m.Scratch && !m.Leaving }

// Needed reports whether the node at addr, if it is to stop, must first be replaced as a coordinator or a keeper:
// the rest are too few for a full start. That is how a cluster shrinks.
func Needed(c record.Checkpoint, members []record.Member, addr string) bool {
	return seatsMustChange(c, members, addr) || folderIsNeeded(c, members, addr)
}

// folderIsNeeded reports whether too few keepers would run without the node, and a shorter list would help. No coordinator leaves the list.
func folderIsNeeded(c record.Checkpoint, members []record.Member, addr string) bool {
	return slices.ContainsFunc(c.Keepers.Lists(), func(list []record.Node) bool {
		staying := slices.DeleteFunc(slices.Clone(list), func(n record.Node) bool {
			return n.Addr == addr || !slices.ContainsFunc(members, func(m record.Member) bool { return m.Addr == n.Addr && !m.Leaving })
		})
		return record.Among(list, addr) && len(staying) < Quorum(len(list)) && len(without(without(list, staying), c.Coordinators.Nodes)) > 0
	})
}
