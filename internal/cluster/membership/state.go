package membership

import (
	"slices"

	"rowlock/internal/cluster/record"
)

// A Disk is what a node keeps in its data folder. It is written before anyone is told of it.
type Disk struct {
	record.Checkpoint
	Promised uint64 `json:"promised,omitempty"` // the highest generation of a plan that it has accepted
	// CaughtUp means that the folder has at some time held all that was saved: as a founder's, or by a read from a quorum.
	// Without it the checkpoint may lack a saved change, and the folder counts as empty.
	CaughtUp bool `json:"caught_up,omitempty"`
	// SavedList is the highest record.Coordinators.SavedVersion of its earlier checkpoints, which the present one may not show.
	SavedList int `json:"saved_list,omitempty"`
	// SavedMove is the version of the list of a move to this node, once a majority of the old list have had that on disk while they voted.
	SavedMove int `json:"saved_move,omitempty"`
	// LastSeeds are from the --join with which it last started a member (rule 13).
	LastSeeds []string `json:"last_seeds,omitempty"`
}

// Learn takes in a checkpoint from any source. It ignores one of another cluster, unless that has replaced its own.
func (d Disk) Learn(c record.Checkpoint) Disk {
	switch own := d.Cluster.ID; {
	case own == "" || c.Cluster.Replaces(own):
		if own != "" && c.Cluster.Generation == 0 && d.Coordinators.Version >= c.Coordinators.Version {
			// That recovery began from an earlier list, so it has not retired these, and the next must know of them.
			c.Cluster.Retired = slices.Concat(c.Cluster.Retired, d.Coordinators.All())
		}
		return Disk{Checkpoint: c}
	case own == c.Cluster.ID && (c.After(d.Checkpoint) || d.MissedMove(c)):
		return d.Overwrite(c)
	case own == c.Cluster.ID:
		d.Epoch = max(d.Epoch, c.Epoch) // once disks have gone back, the latest checkpoint need not have the highest epoch
	}
	return d
}

// Lacks reports whether the disk has anything to learn from c. It does not look at c's tables.
func (d Disk) Lacks(c record.Checkpoint) bool {
	next := d.Learn(c)
	return next.Cluster.ID != d.Cluster.ID || next.Compare(d.Checkpoint) != 0 || next.Epoch > d.Epoch
}

func (d Disk) savedList() int { return max(d.SavedList, d.Coordinators.SavedVersion()) }

// MissedMove reports whether c knows of a finished move that the disk has not seen begin.
func (d Disk) MissedMove(c record.Checkpoint) bool {
	return c.Coordinators.SavedVersion() > d.Coordinators.Version
}

// GivesWayTo reports whether, by rule 11, c shows that the disk's raft group is not to go on, whatever its generation.
func (d Disk) GivesWayTo(c record.Checkpoint) bool {
	return c.Cluster.ID == d.Cluster.ID && c.Cluster.Group != d.Cluster.Group && d.MissedMove(c)
}

// Disowns reports whether c is from before a move that the disk knows to have finished (rule 11).
func (d Disk) Disowns(c record.Checkpoint) bool {
	return c.Cluster.ID == d.Cluster.ID && c.Coordinators.Version < d.savedList()
}

// Overwrite takes in a checkpoint of its own cluster even if it seems older, and forgets no epoch, no generation and no finished move.
func (d Disk) Overwrite(c record.Checkpoint) Disk {
	d.Epoch = max(c.Epoch, d.Epoch)
	if d.Disowns(c) {
		return d
	}
	c.Epoch, d.SavedList = d.Epoch, d.savedList()
	d.Promised, d.Checkpoint = max(d.Promised, d.Cluster.Generation), c
	return d
}

// A Phase says what a node has of a member of etcd.
type Phase string

// The phases, as the package's comment draws them.
const (
	Idle     Phase = "idle"
	Bound    Phase = "bound" // it has accepted a plan, and cannot save that
	Accepted Phase = "accepted"
	Founding Phase = "founding"
	Joining  Phase = "joining"
	Voting   Phase = "voting"
)

// A Party is one attempt of one coordinator. It has at most one member of etcd, ever.
type Party struct {
	Peer    string `json:"peer"` // where it speaks raft
	Attempt string `json:"attempt"`
}

// A Plan describes a new raft group, whose first voters are the parties.
type Plan struct {
	Parties    []Party           `json:"parties"`
	From       record.Checkpoint `json:"from"`
	Group      string            `json:"group"`
	Generation uint64            `json:"generation"`
	Floor      uint64            `json:"floor"`
}

// First returns what the new group's etcd begins with.
func (p Plan) First() record.Checkpoint {
	c := p.From
	if c.Cluster.Generation > 0 {
		c.Cluster.Expect = 0 // some of the nodes that founded the cluster may be gone by now
	}
	c.Cluster.Ancestors, c.Changes = c.Bequeath()
	c.Cluster.Group, c.Cluster.Generation, c.Cluster.Floor, c.Revision = p.Group, p.Generation, p.Floor, 0
	return c
}

// A State is one node's. Only its Disk outlives the process.
type State struct {
	Node record.Node `json:"node"`
	Disk Disk        `json:"disk"`
	// New means that this process was given a new cluster's first checkpoint, and has had no member since.
	// If a majority say so, no epoch has been used, and none need be skipped.
	New bool `json:"new,omitempty"`

	Attempt string `json:"attempt"` // random, and new each time that it becomes idle
	Phase   Phase  `json:"phase"`
	Group   string `json:"group,omitempty"` // unless it is idle or bound
	Plan    *Plan  `json:"plan,omitempty"`  // while it has accepted one, or is founding

	// Listening means that it is idle, and that a node which knows better may not have had the time to tell it (rule 8).
	Listening bool `json:"listening,omitempty"`
	// Unheard are the seeds that did not answer it when it last listened, or had an empty folder (rule 10).
	Unheard []string `json:"unheard,omitempty"`
	// Seeds are from its --join.
	Seeds []string `json:"seeds,omitempty"`
	// Outranked means that this attempt's group or plan must give way (rule 11).
	Outranked bool `json:"outranked,omitempty"`

	// Heard is a checkpoint that it has not saved, because its disk is full. It lasts as long as the process.
	Heard *record.Checkpoint `json:"heard,omitempty"`

	// These are its member's view, which may lag.
	Voters    []Party `json:"voters,omitempty"`
	HasLeader bool    `json:"has_leader,omitempty"`
}

// A Report is what a node tells the others: its State, and two things that no decision here depends on.
type Report struct {
	State
	Stopping bool   `json:"stopping,omitempty"` // it means to stop its member, and counts on the others to stay
	Waiting  string `json:"waiting,omitempty"`  // why it has no member that serves, and what an operator can do
}

// Party names this attempt.
func (s State) Party() Party { return Party{s.Node.Peer, s.Attempt} }

// Serves reports whether it votes in a group that had a quorum a moment ago.
func (s State) Serves() bool { return s.Phase == Voting && s.HasLeader }

// Init takes the first checkpoint of a cluster, from "rowlock init" or "rowlock recover". It reports false if the node belongs to another.
func (s State) Init(c record.Checkpoint) (State, bool) {
	if s = s.Learn(c); s.Disk.Cluster.ID != c.Cluster.ID {
		return s, false
	}
	if s.Disk.Cluster.Generation == 0 && c.Coordinators.Has(s.Node.Addr) {
		s.Disk.CaughtUp, s.New = true, true
	}
	return s, true
}

// Known returns what its disk would be with all that it has heard.
func (s State) Known() Disk {
	if s.Heard == nil {
		return s.Disk
	}
	return s.Disk.Learn(*s.Heard)
}

func (s State) isOutrankedBy(c record.Checkpoint) bool {
	return s.Phase != Idle && s.Group != c.Cluster.Group && s.Disk.Cluster.ID == c.Cluster.ID && s.Disk.MissedMove(c)
}

// Learn is Disk.Learn, and notes what that means for the attempt.
func (s State) Learn(c record.Checkpoint) State {
	s.Outranked = s.Outranked || s.isOutrankedBy(c)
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
	s.Outranked = s.Outranked || s.isOutrankedBy(c)
	known := s.Known()
	if c.Cluster.ID != known.Cluster.ID {
		return s
	}
	if known.Lacks(c) {
		s.Heard = new(known.Learn(c).Checkpoint)
	}
	return s
}

// CatchUp takes in a checkpoint that a quorum has just given, which has all that was saved.
// So the target of a move does not count as an empty folder before it has had the time to join.
func (s State) CatchUp(c record.Checkpoint) State {
	s = s.Learn(c)
	s.Disk = s.Disk.Overwrite(c)
	s.Disk.CaughtUp = s.Disk.CaughtUp || !s.Disk.Disowns(c)
	return s
}

// Stop begins a new attempt. The member, if any, must have stopped.
func (s State) Stop(attempt string) State {
	return State{Node: s.Node, Seeds: s.Seeds, Disk: s.Disk, New: s.New, Heard: s.Heard, Attempt: attempt, Phase: Idle}
}

// Accept binds this attempt to a plan.
func (s State) Accept(p *Plan) State {
	s.Disk, s.Heard = s.Known().Learn(p.From), nil
	s.Disk.Promised = max(s.Disk.Promised, p.Generation)
	s.Phase, s.Group, s.Plan = Accepted, p.Group, p
	return s
}

// Bind is for an Accept that cannot be saved. It names no group, or release 0.1.0 would take it for one that has started its member.
func (s State) Bind(p *Plan) State {
	s.Phase, s.Plan = Bound, p
	return s
}

// Found comes before the member of the accepted plan starts.
func (s State) Found() State {
	s.Disk = s.Disk.Learn(s.Plan.First())
	s.Disk.CaughtUp, s.Phase, s.New = true, Founding, false
	s.Disk.LastSeeds = s.Seeds
	return s
}

// Join comes before a learner is added to a group, and after its quorum's checkpoint has been saved.
func (s State) Join(group string) State {
	s.Disk.CaughtUp, s.Phase, s.Group, s.New = true, Joining, group, false
	s.Disk.LastSeeds = s.Seeds
	return s
}

// Vote comes once the member votes, and etcd holds the cluster.
func (s State) Vote() State {
	s.Phase, s.Plan = Voting, nil
	return s
}

// Saved reports whether, by these states, all up to the checkpoint's revision is saved, and so is its epoch (rule 5).
func Saved(c record.Checkpoint, states []State) bool {
	return count(c.Coordinators.Nodes, states, func(s State) bool {
		has := s.Disk.Cluster.Group == c.Cluster.Group && s.Disk.Revision >= c.Revision && s.Disk.Epoch >= c.Epoch
		return s.Phase == Voting && s.Group == c.Cluster.Group && has
	}) >= c.Coordinators.Majority()
}

func stateOf(n record.Node, states []State) (State, bool) {
	i := slices.IndexFunc(states, func(s State) bool { return s.Node.Addr == n.Addr })
	if i < 0 {
		return State{}, false
	}
	return states[i], true
}

// count returns how many of the nodes have answered with a state that satisfies is.
func count(nodes []record.Node, states []State, is func(State) bool) (n int) {
	for _, node := range nodes {
		if s, ok := stateOf(node, states); ok && is(s) {
			n++
		}
	}
	return n
}
