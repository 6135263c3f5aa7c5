package membership

import (
	"slices"

	"rowlock/internal/cluster/record"
)

// A Phase says what a node has of a member of etcd.
type Phase string

// The phases, as the package's comment draws them.
const (
	Idle     Phase = "idle"
	Accepted Phase = "accepted"
	Starting Phase = "starting"
	Joining  Phase = "joining"
	Voting   Phase = "voting"
)

// A Voter is one attempt of one coordinator. It has at most one member of etcd, ever.
type Voter struct {
	Peer    string `json:"peer"` // where it speaks raft
	Attempt string `json:"attempt"`
}

// An Ending is why an attempt must end.
type Ending string

// The endings.
const (
	Outranked Ending = "the coordinators have been moved, and its raft group did not know" // rule 11
	Halted    Ending = "a plan has failed, or an operator is recovering the cluster"
)

// A State is one node's. Only its Disk outlives the process.
type State struct {
	Node    record.Node `json:"node"`
	Scratch bool        `json:"scratch,omitempty"` // as in record.Member
	Seeds   []string    `json:"seeds,omitempty"`   // from its --join

	Disk Disk `json:"disk"`
	// Heard is a checkpoint that it has not saved, because its disk is full. It lasts as long as the process.
	Heard *record.Checkpoint `json:"heard,omitempty"`

	Attempt string `json:"attempt"` // random, and new each time that it becomes idle
	Phase   Phase  `json:"phase"`
	Group   string `json:"group,omitempty"` // unless it is idle
	Plan    *Plan  `json:"-"`               // from when it is told to start that, until it votes
	Ending  Ending `json:"ending,omitempty"`
	// Listening means that it is idle, and that a node which knows better may not have had the time to tell it (rule 10).
	Listening bool `json:"listening,omitempty"`
	// Time is what its clock shows, in seconds since 1970. It matters only once every keeper's folder has been old.
	Time int64 `json:"time,omitempty"`

	// HasRead means that this process has had all that was saved: by a read through a serving group, or from the plan that began one.
	HasRead bool `json:"has_read,omitempty"`
	// Seated is the version of the list up to which this process knows that its address has a voter, dead or alive. It is 0 if that is in doubt.
	Seated   int       `json:"seated,omitempty"`
	Handover *Handover `json:"handover,omitempty"` // that it has witnessed, until another group may start

	// These are its member's view, which may lag.
	Voters    []Voter `json:"voters,omitempty"`
	HasLeader bool    `json:"has_leader,omitempty"`
}

// A Report is what a node tells the others: its State, and two things that no decision here depends on.
type Report struct {
	State
	Stopping bool   `json:"stopping,omitempty"` // it means to stop its member, and counts on the others to stay
	Waiting  string `json:"waiting,omitempty"`  // why it has no member that serves, and what an operator can do
}

// Brief returns s without its tables. Nothing may be learnt from what is left.
func (s State) Brief() State {
	if s.Disk.Checkpoint = s.Disk.Brief(); s.Heard != nil {
		s.Heard = new(s.Heard.Brief())
	}
	return s
}

// Voter names this attempt.
func (s State) Voter() Voter { return Voter{s.Node.Peer, s.Attempt} }

// Serves reports whether it votes in a group that had a quorum a moment ago.
func (s State) Serves() bool { return s.Phase == Voting && s.HasLeader }

// Known returns what its disk would be with all that it has heard.
func (s State) Known() Disk {
	if s.Heard == nil {
		return s.Disk
	}
	return s.Disk.Learn(*s.Heard)
}

func (s State) noteRank(c record.Checkpoint) State {
	if s.Phase != Idle && s.Group != c.Cluster.Group && s.Disk.Cluster.ID == c.Cluster.ID && (s.Disk.MissedMove(c) || s.Phase == Voting && s.Disk.GivesWayTo(c)) {
		s.Ending = Outranked
	}
	return s
}

// noteSeat follows the list for as long as the node cannot have lost its seat and regained it. That takes three versions, or a new group and one.
func (s State) noteSeat(c record.Checkpoint) State {
	if s.Seated == 0 {
		return s
	}
	known, latest := s.Known(), s.Seated
	next := known.Learn(c)
	if next.Cluster.Group == known.Cluster.Group {
		latest += 2
	}
	if s.Seated = next.Coordinators.Version; s.Seated > latest || !next.Coordinators.Has(s.Node.Addr) {
		s.Seated = 0
	}
	return s
}

// Learn is Disk.Learn, and notes what that means for the attempt.
func (s State) Learn(c record.Checkpoint) State {
	s = s.noteRank(c).noteSeat(c)
	s.Disk, s.Heard = s.Known().Learn(c), nil
	return s
}

// Flush moves to the disk all that it has heard.
func (s State) Flush() State {
	s.Disk, s.Heard = s.Known(), nil
	return s
}

// Hear is for a Learn that cannot be saved.
func (s State) Hear(c record.Checkpoint) State {
	s = s.noteRank(c).noteSeat(c)
	if known := s.Known(); c.Cluster.ID == known.Cluster.ID && known.Lacks(c) {
		s.Heard = new(known.Learn(c).Checkpoint)
	}
	return s
}

// CatchUp takes in a checkpoint that a serving group's quorum has given, and so has all that was saved. before is what the node knew
// when it asked. That fills the folder, and lifts the promises that it had made by then (rule 3).
// A later checkpoint that it had by then is from a history that several bad disks have made the cluster forget, so it gives way.
func (s State) CatchUp(c record.Checkpoint, before Disk) State {
	if s.Phase == Idle || s.Phase == Accepted {
		s.Seated = 0 // it is about to remove its dead voter (rule 1), even if a plan has come during the read
	}
	toldOfMore := s.Known().After(before.Checkpoint)
	if s = s.Learn(c); s.Disk.Cluster.ID == c.Cluster.ID && !toldOfMore {
		s.Disk = s.Disk.overwrite(c)
	}
	if s.Disk.Cluster.Group != c.Cluster.Group {
		return s
	}
	if s.Disk.Filled, s.HasRead = true, true; before.Cluster.ID == c.Cluster.ID && !s.Disk.Counts() {
		s.Disk.Lifted = max(s.Disk.Lifted, before.generation())
	}
	if s.Disk.Counts() {
		s.Disk.Founding = nil
	}
	return s
}

// Stop begins a new attempt. The member, if any, must have stopped.
func (s State) Stop(attempt string) State {
	if s.Phase == Joining {
		s.Seated = 0
	}
	return State{Node: s.Node, Scratch: s.Scratch, Seeds: s.Seeds, Disk: s.Disk, Heard: s.Heard, Attempt: attempt, Phase: Idle,
		HasRead: s.HasRead, Seated: s.Seated, Handover: s.Handover}
}

// Start comes before the member of its plan starts. The plan has all that was saved, and this process has run since before it was made.
func (s State) Start() State {
	s = s.Learn(s.Plan.First)
	s.Disk.Filled, s.HasRead, s.Seated, s.Phase = true, true, s.Plan.First.Coordinators.Version, Starting
	return s
}

// Join comes before a learner is added to a group, and after its quorum's checkpoint has been saved.
func (s State) Join(group string) State {
	s.Phase, s.Group, s.Plan, s.Seated = Joining, group, nil, s.Disk.Coordinators.Version
	return s
}

// Vote comes once the member votes, and etcd holds the cluster.
func (s State) Vote() State {
	s.Phase, s.Plan = Voting, nil
	return s
}

func stateOf(n record.Node, states []State) (State, bool) {
	i := slices.IndexFunc(states, func(s State) bool { return s.Node.Addr == n.Addr })
	if i < 0 {
		return State{}, false
	}
	return states[i], true
}

// except returns the nodes that have not answered with a state that satisfies is.
func except(nodes []record.Node, states []State, is func(State) bool) []record.Node {
	return slices.DeleteFunc(slices.Clone(nodes), func(n record.Node) bool {
		s, ok := stateOf(n, states)
		return ok && is(s)
	})
}

// count returns how many of the nodes have answered with a state that satisfies is.
func count(nodes []record.Node, states []State, is func(State) bool) int {
	return len(nodes) - len(except(nodes, states, is))
}

// silent returns the nodes that have not answered.
func silent(nodes []record.Node, states []State) []record.Node {
	return except(nodes, states, func(State) bool { return true })
}

func only(states []State, is func(State) bool) []State {
	return slices.DeleteFunc(slices.Clone(states), func(s State) bool { return !is(s) })
}
