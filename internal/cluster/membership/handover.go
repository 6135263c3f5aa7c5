package membership

import (
	"slices"

	"rowlock/internal/cluster/record"
)

// A Handover is what a coordinator leaves in the others' memory, if it stops while only a bare majority of the keepers run (rule 13).
// Its folder may come back old, so without this they could not tell that they have all that was saved.
type Handover struct {
	Attempt   string        `json:"attempt"` // the last of the one that has left
	Witnesses []record.Node `json:"witnesses"`
}

// remembersAll reports whether the process has all that its folder was ever counted for, even if that is an old copy.
func (s State) remembersAll() bool { return s.HasRead && s.Disk.Counts() }

// PlanHandover is for an idle coordinator that is about to stop. It returns nil if the next start needs no hand-over, or none is possible.
func PlanHandover(self State, answers []State) *Plan {
	c := self.Known().Checkpoint
	listed := record.Union(c.Coordinators.All(), c.Keepers.All())
	parties := append([]State{self}, only(answers, func(s State) bool {
		return s.Node.Addr != self.Node.Addr && Concerns(c.Cluster, s) && record.Among(listed, s.Node.Addr)
	})...)
	goesOn := count(c.Coordinators.Nodes, parties, State.Serves) >= c.Coordinators.Majority()
	if goesOn || !self.remembersAll() || checkKeepers(c, parties) == nil {
		return nil
	}
	parties = only(parties, State.remembersAll)
	if !byMajorities(c.Keepers, parties, State.remembersAll) || !hasEnded(c.Coordinators, silent(c.Coordinators.All(), parties), parties) {
		return nil
	}
	p := newPlan(c, parties)
	p.Handover, p.leaver = &Handover{Attempt: self.Attempt}, []record.Node{self.Node}
	for _, s := range parties[1:] {
		if p.Handover.Witnesses = append(p.Handover.Witnesses, s.Node); s.Phase != Idle {
			p.busy = append(p.busy, s.Node.Addr)
		}
	}
	return p
}

// handoverRounds has the one that leaves promise first, since each witness takes that for granted.
func (p *Plan) handoverRounds() (rounds []Round) {
	for _, nodes := range [][]record.Node{p.leaver, p.Handover.Witnesses} {
		rounds = append(rounds, Round{Request{Witness, p}, record.Addrs(nodes), func(took []State) error { return checkTaken(nodes, took) }})
	}
	return rounds
}

// standingHandover returns one that all its witnesses still have, if enough folders are there to save a start. Otherwise it returns nil.
func standingHandover(c record.Checkpoint, states []State) *Handover {
	i := slices.IndexFunc(states, func(s State) bool {
		return s.Handover != nil && len(except(s.Handover.Witnesses, states, s.Handover.isWith)) == 0
	})
	if i < 0 || !byMajorities(c.Keepers, states, func(s State) bool { return s.Disk.isFilledFor(c) }) {
		return nil
	}
	return states[i].Handover
}

func (h *Handover) isWith(s State) bool { return s.Handover != nil && s.Handover.Attempt == h.Attempt }

// hasLapsedAt reports whether s is a witness that no longer has h.
func (h *Handover) hasLapsedAt(s State) bool {
	return h != nil && record.Among(h.Witnesses, s.Node.Addr) && !h.isWith(s)
}
