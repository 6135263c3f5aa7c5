package membership

import (
	"fmt"
	"slices"
	"strings"
	"time"

	"rowlock/internal/cluster/record"
)

// Stopping is always safe, so these decide only how soon the coordinators try something else.
const (
	// acceptWithin is how long a party waits for the others to accept. Each must ask around and write its disk first.
	acceptWithin = 3 * time.Second
	// stuckAfter is longer than any election, and than the 6 s after which etcd repeats a new member's lost announcement.
	stuckAfter = 10 * time.Second
)

// An Action is what a coordinator does next. Most have a method of State.
type Action int

// The actions.
const (
	Rest       Action = iota // all is as it should be
	Wait                     // for what Decision.Why says
	Join                     // add a learner to the live group
	Accept                   // Decision.Plan
	Found                    // start the member of the accepted plan
	Vote                     // finish founding, or have the learner promoted
	FinishMove               // remove the old coordinator's member, and end the move
	Stop                     // the member, if any, and begin a new attempt
	RemoveOld                // the member of the silent coordinator that a move replaces
)

// A Decision is an Action, and what goes with it.
type Decision struct {
	Action Action
	Plan   *Plan
	Why    string // for an operator
}

func because(a Action, format string, args ...any) Decision {
	return Decision{Action: a, Why: fmt.Sprintf(format, args...)}
}

// Settled reports whether Decide would say Rest, whatever the others answer.
func (s State) Settled() bool {
	list := s.Disk.Coordinators
	if !record.Among(list.All(), s.Node.Addr) {
		return s.Phase == Idle
	}
	return s.Serves() && !s.Outranked && list.Move.To.Addr != s.Node.Addr
}

// Decide says what a node does next. The answers are other nodes' states, each at some time since its last decision.
// It has been in its phase, or else without a leader, for waited.
func Decide(self State, answers []State, waited time.Duration) Decision {
	if self.Settled() {
		return Decision{Action: Rest}
	}
	states := append(make([]State, 0, 1+len(answers)), self)
	self.Disk, self.Heard = self.Known(), nil // from here on its disk stands for all that it knows
	for _, s := range answers {
		if s.Disk.Cluster.ID == self.Disk.Cluster.ID && s.Node.Addr != self.Node.Addr {
			states, self = append(states, s), self.Learn(s.Known().Checkpoint)
		}
	}
	switch named := record.Among(self.Disk.Coordinators.All(), self.Node.Addr); {
	case !named && self.Phase == Idle:
		return Decision{Action: Rest}
	case self.Outranked:
		return because(Stop, "the coordinators have been moved, and its raft group did not know")
	case !named:
		return because(Stop, "it is no longer a coordinator")
	case self.Phase == Idle:
		return whileIdle(self, states)
	case self.Phase == Bound:
		return whileBound(self, states, waited)
	case self.Phase == Accepted:
		return whileAccepted(self, states, waited)
	case self.Phase == Joining:
		return whileJoining(self, states, waited)
	case !self.HasLeader:
		return whileLeaderless(self, states, waited)
	case self.Phase == Founding:
		return Decision{Action: Vote}
	case self.Disk.Coordinators.Move.To.Addr != self.Node.Addr:
		return Decision{Action: Rest}
	case !moveIsSaved(self.Disk.Checkpoint, states):
		return awaitMove(self)
	}
	return Decision{Action: FinishMove}
}

func whileIdle(self State, states []State) Decision {
	list := self.Disk.Coordinators
	for _, n := range list.All() {
		samePorts := n.Etcd == self.Node.Etcd && n.Peer == self.Node.Peer
		if n.Addr == self.Node.Addr && !samePorts {
			return because(Wait, "the others know %s by etcd's ports at %s and %s: start it with those ports", describe(n), n.Etcd, n.Peer)
		}
	}
	for _, s := range states {
		if (s.Phase == Accepted || s.Phase == Bound) && slices.Contains(s.Plan.Parties, self.Party()) && !self.Disk.Disowns(s.Plan.From) {
			return Decision{Action: Accept, Plan: s.Plan}
		}
	}
	leadsToQuorum := func(s State) bool { return s.Serves() && !quorumIsDead(s, states) }
	switch {
	case !slices.ContainsFunc(states, leadsToQuorum):
		return plan(self, states)
	case !list.Has(self.Node.Addr):
		return because(Wait, "%s is taking its place as a coordinator", list.Move.To.Name)
	case list.Move.To.Addr == self.Node.Addr && !moveIsSaved(self.Disk.Checkpoint, states):
		return awaitMove(self)
	case oldVoterIsSilent(self, states):
		return Decision{Action: RemoveOld}
	}
	return Decision{Action: Join}
}

// moveIsSaved is rule 6.
func moveIsSaved(c record.Checkpoint, states []State) bool {
	list := c.Coordinators
	return count(list.Before(), states, func(s State) bool {
		return s.Disk.Cluster.Generation == c.Cluster.Generation && s.Disk.Coordinators.Version >= list.Version
	}) >= list.Majority()
}

// oldVoterIsSilent reports whether self is taking the place of a voter that does not answer, and that the others can do without.
// Beside a dead voter, the newcomer's own vote would be one that the quorum needs, and its crash would end the group.
func oldVoterIsSilent(self State, states []State) bool {
	list := self.Disk.Coordinators
	if _, answers := stateOf(list.Move.From, states); answers || list.Move.To.Addr != self.Node.Addr {
		return false
	}
	return count(list.Nodes, states, func(s State) bool {
		listsOld := slices.ContainsFunc(s.Voters, func(p Party) bool { return p.Peer == list.Move.From.Peer })
		return s.Serves() && s.Group == self.Disk.Cluster.Group && listsOld
	}) >= list.Majority()
}

func awaitMove(self State) Decision {
	return because(Wait, "it takes the place of %s once a majority of the old coordinators have saved that", self.Disk.Coordinators.Move.From.Name)
}

// plan is rules 2, 4, 8, 10, 12 and 13. The first party makes the plan, so that there is as a rule only one.
func plan(self State, states []State) Decision {
	list, p := self.Disk.Coordinators, &Plan{From: self.Disk.Checkpoint}
	parties := make([]State, 0, len(states))
	var missing, empty []string
	for _, n := range list.All() {
		s, ok := stateOf(n, states)
		if !ok || s.Phase != Idle {
			missing = append(missing, describe(n))
			continue
		}
		parties = append(parties, s)
		if !s.Disk.CaughtUp {
			empty = append(empty, describe(n))
		}
		p.Parties = append(p.Parties, s.Party())
		p.Generation = max(p.Generation, s.Disk.Promised+1, p.From.Cluster.Generation+1)
		p.From.Epoch = max(p.From.Epoch, s.Disk.Epoch)
	}
	omit := mayOmit(list)
	if oldCoordinatorIsSpared(list, parties) {
		omit = 1
	}
	switch unheard, successors := unheardSeeds(list, parties), unheardSuccessors(list, parties); {
	case len(missing) > omit:
		return awaitSilent(list, states, missing)
	case count(list.Nodes, parties, func(s State) bool { return s.Disk.CaughtUp }) < list.Majority():
		return because(Wait, "too few coordinators have their data folders to be sure of the last epoch, for those of %s are empty: "+
			"start them with their own folders, or run \"rowlock recover\"", strings.Join(empty, ", "))
	case slices.ContainsFunc(parties, func(s State) bool { return s.Listening }):
		return because(Wait, "the coordinators are about to start etcd afresh, once any node that knows better has had the time to say so")
	case len(parties)-len(empty) < len(list.All())-omit && len(unheard) > 0:
		return because(Wait, "waiting for %s, which --join names: the folder of %s is empty, so it cannot know whether the coordinators have been moved. "+
			"Start or reach those nodes, with their own folders, or take them out of --join, "+
			"or if the cluster serves nowhere else, run \"rowlock recover\"",
			strings.Join(unheard, ", "), strings.Join(empty, ", "))
	case len(successors) > 0:
		return because(Wait, "waiting for %s, which --join now names in the place of a coordinator: the data folders may be from before a move. "+
			"Start or reach those nodes, with their own folders, or if the cluster serves nowhere else, take them out of --join",
			strings.Join(successors, ", "))
	case parties[0].Node.Addr != self.Node.Addr:
		return because(Wait, "%s is about to start etcd afresh, once it reaches the other coordinators", describe(parties[0].Node))
	}
	p.Group, p.Floor = self.Disk.Cluster.ID+"/"+self.Attempt, p.From.Epoch+record.EpochMargin
	if count(list.Nodes, parties, func(s State) bool { return s.New }) >= list.Majority() {
		p.Floor = p.From.Epoch
	}
	return Decision{Action: Accept, Plan: p}
}

// oldCoordinatorIsSpared is the second half of rule 12: the parties are the new list and no more, and the move is known to be saved.
func oldCoordinatorIsSpared(list record.Coordinators, parties []State) bool {
	target, _ := stateOf(list.Move.To, parties)
	_, oldIsAParty := stateOf(list.Move.From, parties)
	return list.Moving() && target.Disk.SavedMove == list.Version && !oldIsAParty
}

// unheardSeeds lists the addresses that an operator has given the parties, that are not on their list, and that have not answered.
func unheardSeeds(list record.Coordinators, parties []State) (addrs []string) {
	for _, s := range parties {
		addrs = append(addrs, s.Unheard...)
	}
	addrs = slices.DeleteFunc(addrs, func(addr string) bool { return record.Among(list.All(), addr) })
	return slices.Compact(slices.Sorted(slices.Values(addrs)))
}

// unheardSuccessors is rule 13. Flags do not go back with a folder, and after a move an operator puts the new coordinator in the old one's place.
func unheardSuccessors(list record.Coordinators, parties []State) []string {
	var changed []State
	for _, s := range parties {
		wasSeed := func(addr string) bool { return slices.Contains(s.Disk.LastSeeds, addr) }
		if slices.ContainsFunc(list.Nodes, func(n record.Node) bool { return wasSeed(n.Addr) && !slices.Contains(s.Seeds, n.Addr) }) {
			s.Unheard = slices.DeleteFunc(slices.Clone(s.Unheard), wasSeed)
			changed = append(changed, s)
		}
	}
	return unheardSeeds(list, changed)
}

// mayOmit is how many coordinators a plan may leave out: what is left over by one more than a majority.
func mayOmit(list record.Coordinators) int {
	if list.Moving() {
		return 0
	}
	return max(len(list.Nodes)-list.Majority()-1, 0)
}

func describe(n record.Node) string {
	if n.Name == n.Addr {
		return n.Name
	}
	return n.Name + " (" + n.Addr + ")"
}

// awaitSilent tells an operator whom the coordinators wait for. If all answer, it is only for those that are busy.
func awaitSilent(list record.Coordinators, states []State, busy []string) Decision {
	var silent []string
	for _, n := range list.All() {
		if _, ok := stateOf(n, states); !ok {
			silent = append(silent, describe(n))
		}
	}
	if len(silent) <= mayOmit(list) {
		return because(Wait, "etcd has no leader yet: waiting for %s", strings.Join(busy, ", "))
	}
	whom := strings.Join(silent, ", ")
	if mayOmit(list) > 0 {
		whom = "all but one of " + whom
	}
	return because(Wait, "waiting for %s: start the node at each address, if need be with an empty folder, "+
		"or if that cannot be done and they have stopped for good, run \"rowlock recover\"", whom)
}

// whileAccepted is the second half of rule 3.
func whileAccepted(self State, states []State, waited time.Duration) Decision {
	accepted, refused := 0, false
	var unsaved []string
	for _, s := range states {
		switch {
		case s.Group == self.Group && s.Phase != Accepted:
			return Decision{Action: Found} // that one has seen them all accept
		case s.Group == self.Group:
			accepted++
		case s.Phase == Bound && s.Plan.Group == self.Group:
			unsaved = append(unsaved, describe(s.Node))
		case slices.ContainsFunc(self.Plan.Parties, func(p Party) bool { return p.Peer == s.Node.Peer }):
			canStillAccept := s.Phase == Idle && slices.Contains(self.Plan.Parties, s.Party())
			refused = refused || !canStillAccept
		}
	}
	switch parties := len(self.Plan.Parties); {
	case accepted+len(unsaved) == parties && accepted > parties/2:
		return Decision{Action: Found}
	case refused || waited > acceptWithin:
		return because(Stop, "not every coordinator has accepted the plan to start etcd afresh")
	case accepted+len(unsaved) == parties:
		return because(Wait, "too few coordinators can start etcd afresh: %s cannot write to the data folder", strings.Join(unsaved, ", "))
	}
	return because(Wait, "the coordinators are agreeing to start etcd afresh")
}

// whileBound tries again to save the plan, for as long as the others may be looking for its word.
func whileBound(self State, states []State, waited time.Duration) Decision {
	wentAhead := func(s State) bool { return s.Group == self.Plan.Group && s.Serves() }
	if waited > acceptWithin || slices.ContainsFunc(states, wentAhead) || self.Disk.Disowns(self.Plan.From) {
		return because(Stop, "it cannot write to the data folder, and so has no part in starting etcd afresh")
	}
	return Decision{Action: Accept, Plan: self.Plan}
}

// whileJoining does not ask the learner about its group: it keeps a dead leader for ever, and replays the voters of the past.
func whileJoining(self State, states []State, waited time.Duration) Decision {
	inGroup := func(s State) bool { return s.Group == self.Group && s.Phase != Joining }
	allAnswer := len(states) >= len(self.Disk.Coordinators.All())-mayOmit(self.Disk.Coordinators)
	groupIsGone := allAnswer && !slices.ContainsFunc(states, inGroup)
	if waited > stuckAfter || groupIsGone {
		return because(Stop, "its learner has not caught up")
	} else if oldVoterIsSilent(self, states) {
		return Decision{Action: RemoveOld}
	}
	return Decision{Action: Vote}
}

// whileLeaderless keeps a member for as long as its group may yet elect a leader, since every lock goes with the group.
func whileLeaderless(self State, states []State, waited time.Duration) Decision {
	// Members that were changing their voters can each need a vote that the other will never give.
	differs := func(s State) bool {
		return s.Group == self.Group && s.Phase == Voting && !slices.Equal(s.Voters, self.Voters)
	}
	superseded := self.Disk.Cluster.Group != self.Group
	switch {
	case superseded || quorumIsDead(self, states):
		return because(Stop, "its raft group has lost its quorum for good")
	case waited > stuckAfter && slices.ContainsFunc(states, differs):
		return because(Stop, "it has no leader, and is not sure who votes")
	case waited > stuckAfter && onlyAPlanCanDoWithoutTheSilent(self, states):
		return because(Stop, "it has no leader, and the coordinators that answer can only start etcd afresh")
	}
	return awaitSilent(self.Disk.Coordinators, states, []string{"an election"})
}

// onlyAPlanCanDoWithoutTheSilent reports whether the coordinators that answer are enough for a plan, and too few of them vote for an election.
func onlyAPlanCanDoWithoutTheSilent(self State, states []State) bool {
	list := self.Disk.Coordinators
	answering := count(list.All(), states, func(State) bool { return true })
	caughtUp := count(list.Nodes, states, func(s State) bool { return s.Disk.CaughtUp })
	voting := count(list.All(), states, func(s State) bool { return slices.Contains(self.Voters, s.Party()) })
	return answering < len(list.All()) && answering >= len(list.All())-mayOmit(list) && caughtUp >= list.Majority() &&
		len(self.Voters) > 0 && voting <= len(self.Voters)/2 && !slices.ContainsFunc(states, State.Serves)
}

// quorumIsDead reports whether too few of the voters that a member knows can still be running. It may have a leader for a moment yet.
func quorumIsDead(member State, states []State) bool {
	dead := 0
	for _, voter := range member.Voters {
		named := slices.ContainsFunc(member.Disk.Coordinators.All(), func(n record.Node) bool { return n.Peer == voter.Peer })
		restarted := slices.ContainsFunc(states, func(s State) bool { return s.Node.Peer == voter.Peer && s.Attempt != voter.Attempt })
		if restarted || !named {
			dead++
		}
	}
	return dead > 0 && len(member.Voters)-dead <= len(member.Voters)/2
}
