package membership

import (
	"slices"
	"time"

	"rowlock/internal/cluster/record"
)

// SilentAfter is how long one of three coordinators goes without answering before the other two pair up. Any length is safe.
// A pair cannot save a change without both, so this is longer than a restart or a passing fault of the network.
const SilentAfter = 10 * time.Second

// A Pledge is one attempt's word that its disk takes nothing that its partner has not heard (rule 12).
type Pledge struct {
	To     Party `json:"to"`
	Ending bool  `json:"ending,omitempty"` // it asks to be released, and keeps its word until it is
}

// A Trust is a partner's pledge that a process counts on (rule 13).
type Trust struct {
	In   Party `json:"in"`
	List int   `json:"list"` // the version of the coordinators for which it holds
}

// Pledged reports whether rule 12 holds its disk back.
func (s State) Pledged() bool { return s.Pledge != Pledge{} }

func (s State) offersTo(other State) bool { return s.Pledge == Pledge{To: other.Party()} }

// Watchful reports whether Pair and Flush have a use for the others' answers, even while it is Settled.
func (s State) Watchful() bool { return s.Pledged() || s.Silent != "" }

// Partner returns the answer from the address that it is pledged to, whichever process runs there now.
func (s State) Partner(answers []State) (State, bool) {
	i := slices.IndexFunc(answers, func(o State) bool { return s.Pledged() && o.Node.Peer == s.Pledge.To.Peer })
	if i < 0 {
		return State{}, false
	}
	return answers[i], true
}

func hasPeer(nodes []record.Node, p Party) bool {
	return slices.ContainsFunc(nodes, func(n record.Node) bool { return n.Peer == p.Peer })
}

func mayPair(list record.Coordinators) bool { return len(list.Nodes) == 3 && !list.Moving() }

// Pair takes one step towards a pair, or out of one. It writes nothing.
// The answers must have been asked for after its last step: an earlier one could show a pledge that has since been released.
func (s State) Pair(answers []State) State {
	if !s.Pledged() {
		return s.offer(answers)
	}
	partner, answered := s.Partner(answers)
	switch {
	case !hasPeer(s.Known().Coordinators.All(), s.Pledge.To):
		s.Pledge, s.Trust = Pledge{}, Trust{} // a move has ended, and could not have without the partner's hearing of it
	case !answered:
	case s.Pledge.Ending:
		if !partner.offersTo(s) && partner.Trust.In != s.Party() {
			s.Pledge = Pledge{}
		}
	case s.pairIsOver(partner, answers):
		s.Pledge.Ending, s.Trust = true, Trust{}
	case partner.offersTo(s) && partner.Party() == s.Pledge.To:
		s = s.Learn(partner.Disk.Checkpoint) // what it saved before its pledge
		if list := s.Known().Coordinators; mayPair(list) && partner.Disk.Coordinators.Version == list.Version {
			s.Trust = Trust{partner.Party(), list.Version}
		}
	}
	return s
}

// offer pledges it to a voter of its group that misses the same coordinator. One of release 0.1.0 never says that it does.
func (s State) offer(answers []State) State {
	list := s.Known().Coordinators
	if !mayLeaveOut(s.Known().Checkpoint, s.Silent) {
		return s // neither could vouch, so a pair would only hold changes back
	}
	hasItsGroup := s.Disk.Cluster.Group == s.Group && s.Known().Cluster.Group == s.Group
	if _, answered := stateOf(record.Node{Addr: s.Silent}, answers); answered || !s.Serves() || !hasItsGroup {
		return s
	}
	for _, o := range answers {
		if o.Node.Addr != s.Node.Addr && list.Has(o.Node.Addr) && o.Serves() && o.Group == s.Group && o.Silent == s.Silent {
			s.Pledge = Pledge{To: o.Party()}
		}
	}
	return s
}

// pairIsOver is not true of a partner that has only restarted: that is what the pair is for.
func (s State) pairIsOver(partner State, answers []State) bool {
	list := s.Known().Coordinators
	thirdAnswers := count(list.Nodes, answers, func(o State) bool { return o.Node.Addr != s.Node.Addr && o.Node.Addr != partner.Node.Addr }) > 0
	asksToEnd := partner.Pledge == Pledge{To: s.Party(), Ending: true}
	votesAnew := partner.Serves() && partner.Party() != s.Pledge.To
	willNotOffer := partner.Serves() && !partner.offersTo(s) && partner.Silent == ""
	hasAForgottenGroup := s.Serves() && s.Disk.Cluster.Group != s.Group // only CatchUp can put that right
	return !mayPair(list) || hasAForgottenGroup || thirdAnswers || asksToEnd || votesAnew || willNotOffer
}

// Flush moves to the disk what it may: all that it has heard, or while it is pledged, all that its partner has.
func (s State) Flush(answers []State) State {
	if !s.Pledged() {
		s.Disk, s.Heard = s.Known(), nil
	} else if partner, ok := s.Partner(answers); ok && partner.Known().Cluster.Group == s.Group {
		s.Disk = s.Disk.Learn(partner.Known().Checkpoint)
	}
	if s.Heard != nil && !s.Disk.Lacks(*s.Heard) {
		s.Heard = nil
	}
	return s
}

// trustAfterStop is rule 13. Once a member has started, Voters and Learners must be the last that it knew.
func (s State) trustAfterStop() Trust {
	if s.Phase != Founding && s.Phase != Voting {
		return s.Trust
	}
	if !slices.Contains(s.Voters, s.Trust.In) || slices.ContainsFunc(s.Voters, s.isOffTheList) || slices.ContainsFunc(s.Learners, s.isOffTheList) {
		return Trust{}
	}
	return s.Trust
}

// hasStrays reports whether one of a pair lists a learner that would cost it its trust. A coordinator leaves one if it is moved just as it joins.
func (s State) hasStrays() bool {
	return s.Pledged() && mayPair(s.Known().Coordinators) && slices.ContainsFunc(s.Learners, s.isOffTheList)
}

func (s State) isOffTheList(p Party) bool { return !hasPeer(s.Known().Coordinators.Nodes, p) }

// trustUnder ends the trust for a plan that names a third party, since the other two may then go on without this one.
func (s State) trustUnder(p *Plan) Trust {
	if len(p.Parties) != 2 {
		return Trust{}
	}
	return s.Trust
}

// pairCanStartAfresh reports whether a leaderless member is all that keeps a pair from its plan. The third may yet return to the group,
// but until then a partner that has restarted grants no lease, so there are no locks to keep. One that has only lost its member still does.
func pairCanStartAfresh(self State, states []State) bool {
	list := self.Disk.Coordinators
	partner, ok := self.Partner(states)
	if !ok || partner.Phase != Idle || partner.HadMember || !partner.Disk.CaughtUp {
		return false
	}
	thirdIsSilent := count(list.Nodes, states, func(State) bool { return true }) == 2
	return thirdIsSilent && voucher(self.Disk.Checkpoint, []State{self.Stop(""), partner}) == 0
}

// mayLeaveOut reports whether the last move, if there was one, lets the other two go on without the coordinator at addr (rule 14).
func mayLeaveOut(c record.Checkpoint, addr string) bool {
	list := c.Coordinators
	return mayPair(list) && list.Has(addr) && c.Moved.Explains(list) && !record.Among(c.Moved.Unaware, addr)
}

// voucher returns the one of two parties that vouches for a plan without the third coordinator, or -1 (rule 14).
func voucher(c record.Checkpoint, parties []State) int {
	list := c.Coordinators
	third := slices.IndexFunc(list.Nodes, func(n record.Node) bool { _, isAParty := stateOf(n, parties); return !isAParty })
	if len(parties) != 2 || third < 0 || !mayLeaveOut(c, list.Nodes[third].Addr) {
		return -1
	}
	for i, s := range parties {
		if s.Trust.List == list.Version && s.Trust.In.Peer == parties[1-i].Node.Peer && s.Node.Addr != c.Moved.To {
			return i
		}
	}
	return -1
}
