package membership

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"rowlock/internal/cluster/record"
)

// A Plan starts a raft group, or founds a cluster. One node makes it from a survey, and carries it out in Rounds.
type Plan struct {
	Generation uint64            `json:"generation"`
	Parties    map[string]string `json:"parties"` // their attempts, by address
	From       record.Checkpoint `json:"from"`    // the latest record that the survey found, without its tables; zero for an init
	First      record.Checkpoint `json:"first"`   // what follows that

	// Earlier are the founders of the plans that it supersedes. Each must accept it, unless an operator has given it up.
	Earlier []record.Node `json:"earlier,omitempty"`

	Voters   []Voter   `json:"voters,omitempty"`   // of the group, unless it founds a cluster
	Founding *Founding `json:"founding,omitempty"` // if it does
	Handover *Handover `json:"handover,omitempty"` // that it makes, or that stands in for the keepers' quorum

	// Only its maker needs these.
	needed  []record.Node // must accept, whoever else does
	stopped []record.Node // by an operator's word
	busy    []string      // must end their attempts before there can be a plan
	leaver  []record.Node // itself, if it makes a hand-over
}

// A Step is what a party is asked to do for a plan.
type Step string

// The steps. A group takes Promise, Save and Start, and a new cluster Promise and Adopt.
const (
	Promise Step = "promise" // accept the plan
	Save    Step = "save"    // keep the group's first record
	Start   Step = "start"   // that is saved, so start a member
	Adopt   Step = "adopt"   // belong to the new cluster
	Witness Step = "witness" // promise, and keep the hand-over and its record
	Halt    Step = "halt"    // end the attempt, unless it serves
)

// A Request asks one party for one step.
type Request struct {
	Step Step  `json:"step"`
	Plan *Plan `json:"plan"`
}

// A Round is one request to several parties at once. The next may begin once Enough returns nil, given the states of those that have taken the step.
type Round struct {
	Request
	To     []string
	Enough func(took []State) error
}

var (
	// ErrChanged is in the error of a plan that its parties have overtaken. Another survey may lead to a better one.
	ErrChanged = errors.New("the nodes have changed since they were asked")
	// ErrUnwritable is in the error of a plan that too few of its parties could save.
	ErrUnwritable = errors.New("cannot write to the data folder")
)

// newPlan makes a party of each of the states.
func newPlan(from record.Checkpoint, parties []State) *Plan {
	p := &Plan{Generation: from.Cluster.Generation + 1, Parties: map[string]string{}, Earlier: founders(parties)}
	for _, s := range parties {
		p.Parties[s.Node.Addr] = s.Attempt
		p.Generation = max(p.Generation, s.Known().generation()+1)
		from.Epoch = max(from.Epoch, s.Known().Epoch)
	}
	p.From, p.First = from.Brief(), from
	return p
}

// startGroup has the plan start a raft group with a voter for each of First's coordinators. Those of the absent are dead from the start.
// maker is a new attempt's name.
func (p *Plan) startGroup(maker string, parties []State) {
	c := p.First
	c.Cluster.Floor = c.Epoch // no group has served before a record of one is saved
	if c.Cluster.Generation > 0 {
		c.Cluster.Floor += record.EpochMargin
		c.Cluster.Expect = 0 // some of the nodes that founded the cluster may be gone by now
	}
	var now int64
	for _, s := range parties {
		now = max(now, s.Time)
	}
	c.Cluster = c.Cluster.KeepPace(now / int64(time.Hour/time.Second))
	c.Cluster.Ancestors, c.Changes = c.Bequeath()
	c.Cluster.Group, c.Cluster.Generation, c.Revision = c.Cluster.NameGroup(maker, p.Generation, now), p.Generation, 0
	p.First = c
	for i, n := range c.Coordinators.Nodes {
		if s, ok := stateOf(n, parties); ok {
			p.Voters = append(p.Voters, s.Voter())
		} else {
			p.Voters = append(p.Voters, Voter{n.Peer, fmt.Sprint("absent", i)})
		}
	}
}

// found has the plan found the cluster of first, whose keepers are the parties. Every one of them must accept.
func (p *Plan) found(first record.Checkpoint, parties []State) {
	keepers := slices.Clone(first.Coordinators.Nodes)
	for _, s := range parties {
		if p.needed = append(p.needed, s.Node); !s.Scratch {
			keepers = append(keepers, s.Node)
		}
	}
	keepers, second := neverTwo(record.Union(keepers))
	first.Keepers = record.FirstKeepers(keepers)
	first.Keepers.Absent = record.FirstKeepers(second).Nodes
	all := record.Union(first.Coordinators.Nodes, without(p.Earlier, p.stopped))
	p.First, p.Founding = first, &Founding{ID: first.Cluster.ID, Generation: p.Generation, Epoch: first.Epoch, Founders: all}
}

// founders lists the nodes at which an earlier init or forced recovery may yet found a cluster, by these states.
func founders(states []State) (nodes []record.Node) {
	for _, s := range states {
		if s.Disk.Founding != nil {
			nodes = record.Union(nodes, s.Disk.Founding.Founders)
		}
	}
	return nodes
}

// Consulted lists the nodes whose word a plan from c needs, as far as these answers show. A survey asks until there are no more.
func Consulted(c record.Checkpoint, answers []State) []record.Node {
	return record.Union(c.Coordinators.All(), c.Keepers.WithAbsent(), founders(answers))
}

// Rounds returns what the plan's maker does, in order.
func (p *Plan) Rounds() []Round {
	var all []string
	for addr := range p.Parties {
		all = append(all, addr)
	}
	slices.Sort(all)
	brief, coordinators := *p, p.First.Coordinators.Nodes
	brief.First = p.First.Brief()
	promise := Round{Request{Promise, &brief}, all, p.checkPromises}
	switch {
	case len(p.busy) > 0:
		return []Round{{Request{Halt, &brief}, p.busy, func([]State) error { return fmt.Errorf("%w: %v were still busy", ErrChanged, p.busy) }}}
	case p.leaver != nil:
		return p.handoverRounds()
	case p.Founding != nil:
		// Once one node has the cluster, any other may hear of it. So that must be a founder, whom the next plan asks.
		exists := func(took []State) error { return checkTaken(coordinators[:1], took) }
		return []Round{promise, {Request{Adopt, p}, record.Addrs(coordinators[:1]), exists}, {Request{Adopt, p}, all, anyNumber}}
	}
	return []Round{promise, {Request{Save, p}, all, p.checkSaved}, {Request{Start, p}, p.voterAddrs(), anyNumber}}
}

// Withdrawal frees the voters of a plan that has failed, which would otherwise wait for it for some seconds.
func (p *Plan) Withdrawal() Round {
	return Round{Request{Halt, &Plan{Parties: p.Parties}}, p.voterAddrs(), anyNumber}
}

func (p *Plan) voterAddrs() []string {
	return slices.DeleteFunc(record.Addrs(p.First.Coordinators.Nodes), func(addr string) bool { return len(p.Voters) == 0 || p.Parties[addr] == "" })
}

func anyNumber([]State) error { return nil }

func checkTaken(nodes []record.Node, took []State) error {
	if missing := silent(nodes, took); len(missing) > 0 {
		return fmt.Errorf("%w: %s did not agree", ErrChanged, describe(missing...))
	}
	return nil
}

// checkPromises is rule 7 once more, for those that have accepted. Each of them was idle from the survey until then.
func (p *Plan) checkPromises(took []State) error {
	if err := checkTaken(record.Union(p.needed, without(p.Earlier, p.stopped)), took); err != nil {
		return err
	}
	hasSaved := func(s State) bool { return s.Disk.Promised >= p.Generation }
	unsaved := func(nodes []record.Node) error {
		return fmt.Errorf("%s %w, so mend or stop that first", describe(without(except(nodes, took, hasSaved), silent(nodes, took))...), ErrUnwritable)
	}
	left := without(silent(p.From.Coordinators.All(), took), p.stopped)
	filled := only(took, func(s State) bool { return s.Disk.isFilledFor(p.From) }) // no other can save the first record
	hasKeepers := hasFolders(p.From, took) && len(without(awaited(p.From, took), p.stopped)) == 0
	switch {
	case p.Founding != nil && count(p.needed, took, hasSaved) < len(p.needed):
		return unsaved(p.needed)
	case p.Founding != nil:
	case !hasEnded(p.From.Coordinators, left, took) || p.Handover == nil && !hasKeepers:
		return fmt.Errorf("%w: too few have agreed to start etcd afresh", ErrChanged)
	case !byMajorities(p.From.Keepers, filled, hasSaved):
		return unsaved(p.From.Keepers.All())
	}
	return nil
}

func (p *Plan) checkSaved(took []State) error {
	if !isKept(p.First, took) {
		return fmt.Errorf("%w: too few keepers have saved the start of etcd", ErrChanged)
	} else if p.Handover != nil { // which is used up only then, so it outlasts a plan that fails sooner
		return checkTaken(p.Handover.Witnesses, only(took, func(s State) bool { return s.keeps(p.First) }))
	}
	return nil
}

// Take is a party's side of a step. s must have its member's view.
// If the disk cannot be written, a Promise holds without it, and any other step is refused.
func (s State) Take(r Request) (State, error) {
	p := r.Plan
	sameAttempt, founding := p.Parties[s.Node.Addr] == s.Attempt, s.Disk.Founding
	mayPromise := sameAttempt && s.Phase == Idle && p.Generation > s.Known().generation() && p.covers(s.Known())
	switch r.Step {
	case Promise:
		if mayPromise && !p.Handover.hasLapsedAt(s) {
			return s.promise(p), nil
		}
	case Witness:
		if mayPromise && s.remembersAll() {
			s.Disk.Promised, s.Handover = p.Generation, p.Handover
			return s.Learn(p.First), nil // the one that leaves may be the only party that has it
		}
	case Save:
		s.Handover = nil
		return s.Learn(p.First), nil
	case Start:
		if sameAttempt && s.Phase == Accepted && s.Group == p.First.Cluster.Group {
			s.Plan = p
			return s, nil
		}
	case Adopt:
		stands := founding != nil && founding.ID == p.First.Cluster.ID && founding.Generation == s.Disk.Promised
		if next := s.Learn(p.First); next.Disk.Cluster.ID == p.First.Cluster.ID && (stands || s.Disk.Cluster.ID == p.First.Cluster.ID) {
			return next, nil
		}
	case Halt:
		if sameAttempt && s.Phase != Idle && !s.Serves() {
			s.Ending = Halted
		}
		return s, nil
	}
	return s, fmt.Errorf("%s has changed since it was asked, or has agreed to a later plan", s.Node.Name)
}

// covers reports whether the plan has allowed for all that the disk has.
func (p *Plan) covers(d Disk) bool {
	if d.Founding != nil && len(without(d.Founding.Founders, p.Earlier)) > 0 {
		return false
	}
	from, id := Disk{Checkpoint: p.From}, d.Cluster.ID
	return id == "" || id == from.Cluster.ID && !from.Lacks(d.Checkpoint) || from.Cluster.Replaces(id)
}

func (s State) promise(p *Plan) State {
	if p.Handover == nil || !p.Handover.isWith(s) {
		s.Handover = nil
	}
	if s.Disk.Promised = p.Generation; p.Founding != nil {
		s.Disk.Founding = p.Founding.after(s.Disk.Founding)
	}
	if slices.Contains(p.Voters, s.Voter()) {
		s.Phase, s.Group = Accepted, p.First.Cluster.Group
	}
	return s
}
