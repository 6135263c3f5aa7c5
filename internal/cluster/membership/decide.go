package membership

import (
	"fmt"
	"slices"
	"time"

	"rowlock/internal/cluster/record"
)

// Stopping is always safe, so these decide only how soon the coordinators try something else.
const (
	// RoundWithin is how long a plan's maker waits for its parties in one round. Each may have to write a slow disk.
	RoundWithin = 5 * time.Second
	// startWithin is how long a voter that has accepted a plan waits to be told that it may start.
	startWithin = 2*RoundWithin + time.Second
	// stuckAfter is longer than any election, and than the 6 s after which etcd repeats a new member's lost announcement.
	stuckAfter = 10 * time.Second
)

// An Action is what a coordinator does next. Most have a method of State.
type Action int

// The actions.
const (
	Rest        Action = iota // all is as it should be
	Wait                      // for what Decision.Why says
	Join                      // add a learner to the live group
	Propose                   // carry out Decision.Plan
	StartMember               // of the plan that it has accepted
	Vote                      // fill a new etcd, or have the learner promoted
	FinishMove                // remove the old coordinator's member, and end the move
	Stop                      // the member, if any, and begin a new attempt
	RemoveOld                 // the member of the silent coordinator that a move replaces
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
	return s.Serves() && s.Ending == "" && list.Move.To.Addr != s.Node.Addr
}

// Decide says what a node does next. The answers are other nodes' states, each at some time since its last decision, and may be Brief.
// It has been in its phase, or else without a leader, for waited.
func Decide(self State, answers []State, waited time.Duration) Decision {
	if self.Settled() {
		return Decision{Action: Rest}
	}
	states := append([]State{self}, only(answers, func(s State) bool { return s.Node.Addr != self.Node.Addr && Concerns(self.Disk.Cluster, s) })...)
	self = self.Flush() // from here on its disk stands for all that it knows
	switch named := record.Among(self.Disk.Coordinators.All(), self.Node.Addr); {
	case !named && self.Phase == Idle:
		return Decision{Action: Rest}
	case self.Ending != "":
		return because(Stop, "%s", self.Ending)
	case self.Phase == Accepted:
		return whileAccepted(self, states, waited)
	case !named:
		return because(Stop, "it is no longer a coordinator")
	case self.Phase == Idle:
		return whileIdle(self, states)
	case self.Phase == Joining:
		return whileJoining(self, states, waited)
	case !self.HasLeader:
		return whileLeaderless(self, states, waited)
	case self.Phase == Starting:
		return Decision{Action: Vote}
	case self.Disk.Coordinators.Move.To.Addr != self.Node.Addr:
		return Decision{Action: Rest}
	case !moveIsSaved(self.Disk.Checkpoint, states):
		return awaitMove(self)
	}
	return Decision{Action: FinishMove}
}

// Concerns reports whether a node's answer counts for the cluster: it belongs to that, to one that it has replaced, or to none yet.
func Concerns(c record.Cluster, s State) bool {
	id := s.Disk.Cluster.ID
	return id == c.ID || id == "" || c.Replaces(id)
}

func whileIdle(self State, states []State) Decision {
	list := self.Disk.Coordinators
	if n, differs := otherPorts(list, self); differs {
		return because(Wait, "the others know %s by etcd's ports at %s and %s: start it with those ports", describe(n), n.Etcd, n.Peer)
	}
	leadsToQuorum := func(s State) bool {
		return s.Serves() && s.Disk.Cluster.ID == self.Disk.Cluster.ID && !quorumIsDead(s, states)
	}
	switch {
	case !slices.ContainsFunc(states, leadsToQuorum):
		return planStart(self, states)
	case !list.Has(self.Node.Addr):
		return because(Wait, "%v", list.Move)
	case list.Move.To.Addr == self.Node.Addr && !moveIsSaved(self.Disk.Checkpoint, states):
		return awaitMove(self)
	case oldVoterIsSilent(self, states):
		return Decision{Action: RemoveOld}
	}
	return Decision{Action: Join}
}

// otherPorts returns the coordinator at the node's address, if that has other ports for etcd.
func otherPorts(list record.Coordinators, s State) (record.Node, bool) {
	for _, n := range list.All() {
		if n.Addr == s.Node.Addr && (n.Etcd != s.Node.Etcd || n.Peer != s.Node.Peer) {
			return n, true
		}
	}
	return record.Node{}, false
}

// moveIsSaved is rule 6. The keepers' folders tell every later plan of the newcomer. An old coordinator that has the move grants no lease without it.
func moveIsSaved(c record.Checkpoint, states []State) bool {
	list := c.Coordinators
	hasMove := func(s State) bool {
		return s.Disk.Cluster.Group == c.Cluster.Group && s.Disk.Coordinators.Version >= list.Version
	}
	keepsMove := func(s State) bool {
		return hasMove(s) && s.keeps(record.Checkpoint{Cluster: c.Cluster, Keepers: c.Keepers})
	}
	return byMajorities(c.Keepers, states, keepsMove) && count(list.Before(), states, hasMove) > len(list.Before())/2
}

// oldVoterIsSilent reports whether self is taking the place of a voter that does not answer, and that the others can do without.
// Beside a dead voter, the newcomer's own vote would be one that the quorum needs, and its crash would end the group.
func oldVoterIsSilent(self State, states []State) bool {
	list := self.Disk.Coordinators
	if _, answers := stateOf(list.Move.From, states); answers || list.Move.To.Addr != self.Node.Addr {
		return false
	}
	return count(list.Nodes, states, func(s State) bool {
		listsOld := slices.ContainsFunc(s.Voters, func(p Voter) bool { return p.Peer == list.Move.From.Peer })
		return s.Serves() && s.Group == self.Disk.Cluster.Group && listsOld
	}) >= list.Majority()
}

func awaitMove(self State) Decision {
	return because(Wait, "%v, once majorities of the keepers and of the old coordinators have saved that", self.Disk.Coordinators.Move)
}

// planStart is rules 7 and 10. The first coordinator that is a party makes the plan, so that there is as a rule only one.
func planStart(self State, states []State) Decision {
	c, list := self.Disk.Checkpoint, self.Disk.Coordinators
	consulted := Consulted(c, states)
	isParty := func(s State) bool {
		_, differs := otherPorts(list, s)
		return s.Phase == Idle && !differs && record.Among(consulted, s.Node.Addr)
	}
	parties := only(states, isParty)
	var handover *Handover
	if busy := silent(list.All(), parties); !hasEnded(list, busy, parties) {
		return awaitSilent(c, states, describe(busy...))
	} else if err := checkKeepers(c, parties); err != nil {
		if handover = standingHandover(c, parties); handover == nil {
			return because(Wait, "%v", err)
		}
	}
	maker := without(list.Nodes, silent(list.Nodes, parties))[0]
	switch away := silent(founders(parties), parties); {
	case len(away) > 0:
		return because(Wait, `waiting for %s, where a forced recovery that seemed to fail may have started a cluster: `+
			`start a node at each address, or if they have stopped for good, run "rowlock recover"`, describe(away...))
	case slices.ContainsFunc(parties, func(s State) bool { return s.Listening && list.Has(s.Node.Addr) }) && c.Cluster.Generation > 0:
		return because(Wait, "the coordinators are about to start etcd afresh, once any node that knows better has had the time to say so")
	case maker.Addr != self.Node.Addr || slices.ContainsFunc(parties, func(s State) bool { return self.Disk.Lacks(s.Known().Checkpoint) }):
		return because(Wait, "%s is about to start etcd afresh, once it reaches the other coordinators and the keepers", describe(maker))
	}
	p := newPlan(c, parties)
	if p.startGroup(self.Attempt, parties); handover != nil {
		p.Handover, p.needed = handover, handover.Witnesses
	}
	return Decision{Action: Propose, Plan: p}
}

// awaitSilent tells an operator whom the coordinators wait for. If enough answer, it is only for what they are busy with.
func awaitSilent(c record.Checkpoint, states []State, busy string) Decision {
	list := c.Coordinators
	away, lacksKeepers := silent(list.All(), states), checkKeepers(c, states)
	switch {
	case !hasEnded(list, away, states):
		return because(Wait, "waiting for %s: start the node at each address, or %s",
			describe(record.Union(silent(list.Nodes, states), awaited(c, states))...), adviseRecovery(c, states))
	case lacksKeepers != nil && !slices.ContainsFunc(states, State.Serves): // beside one that serves, no keeper was asked
		return because(Wait, "%v", lacksKeepers)
	}
	return because(Wait, "etcd has no leader yet: waiting for %s", busy)
}

// whileAccepted tries to start its member for as long as the others may be counting on that. If they serve without it, it can join them.
func whileAccepted(self State, states []State, waited time.Duration) Decision {
	wentAhead := slices.ContainsFunc(states, func(s State) bool { return s.Group == self.Group && s.Serves() })
	switch {
	case waited > startWithin || wentAhead && self.Plan == nil:
		return because(Stop, "it has had no part in starting etcd afresh")
	case self.Plan != nil:
		return Decision{Action: StartMember}
	}
	return because(Wait, "the coordinators and the keepers are agreeing to start etcd afresh")
}

// whileJoining does not ask the learner about its group: it keeps a dead leader for ever, and replays the voters of the past.
func whileJoining(self State, states []State, waited time.Duration) Decision {
	inGroup := func(s State) bool { return s.Group == self.Group && s.Phase != Joining }
	allAnswer := hasEnded(self.Disk.Coordinators, silent(self.Disk.Coordinators.All(), states), states)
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
	return awaitSilent(self.Disk.Checkpoint, states, "an election")
}

// onlyAPlanCanDoWithoutTheSilent reports whether the coordinators that answer are enough for a plan, and too few of them vote for an election.
func onlyAPlanCanDoWithoutTheSilent(self State, states []State) bool {
	list := self.Disk.Coordinators
	away := silent(list.All(), states)
	voting := count(list.All(), states, func(s State) bool { return slices.Contains(self.Voters, s.Voter()) })
	return len(away) > 0 && hasEnded(list, away, states) && checkKeepers(self.Disk.Checkpoint, states) == nil &&
		len(self.Voters) > 0 && voting <= len(self.Voters)/2 && !slices.ContainsFunc(states, State.Serves)
}

// quorumIsDead reports whether too few of the voters that a member knows can still be running. It may have a leader for a moment yet.
func quorumIsDead(member State, states []State) bool {
	dead := 0
	for _, voter := range member.Voters {
		named := slices.ContainsFunc(member.Disk.Coordinators.All(), func(n record.Node) bool { return n.Peer == voter.Peer })
		// One of five that is still idle in the same attempt was left behind by the plan.
		hasNoMember := func(s State) bool {
			return s.Node.Peer == voter.Peer && (s.Attempt != voter.Attempt || s.Phase == Idle)
		}
		if slices.ContainsFunc(states, hasNoMember) || !named {
			dead++
		}
	}
	return dead > 0 && len(member.Voters)-dead <= len(member.Voters)/2
}
