package coordinator

import (
	"context"
	"errors"
	"slices"
	"time"

	"rowlock/internal/clock"
	"rowlock/internal/cluster/membership"
)

// StepDown passes etcd's leadership to another member, if this one has it, to spare an election.
func (sv *Supervisor) StepDown(ctx context.Context) {
	m := sv.member.Load()
	if m == nil {
		return
	}
	done := make(chan error, 1)
	go func() { done <- m.Server.TryTransferLeadershipOnShutdown() }()
	select {
	case <-done:
	case <-time.After(time.Second): // etcd would wait for seconds, and an election is quicker
	case <-ctx.Done():
	}
}

// TakeLeadFrom makes this node's member etcd's leader, if the member at peer is that now.
func (sv *Supervisor) TakeLeadFrom(ctx context.Context, peer string) {
	if m := sv.member.Load(); m != nil && sv.Votes() {
		m.takeLeadFrom(ctx, peer)
	}
}

// AskToStop reports whether the quorum can do without this node's member, and if so tells the others that it is about to.
// Two must not each count on the other, so each says that it means to stop before it asks.
// A single coordinator has nobody to wait for.
func (sv *Supervisor) AskToStop(ctx context.Context) bool {
	self := sv.Report()
	if self.Phase == membership.Idle || len(self.Disk.Coordinators.All()) == 1 {
		return true
	}
	sv.stopping.Store(true)
	staying := 0
	for _, r := range sv.cfg.Survey(ctx) {
		if r.Serves() && !r.Stopping && slices.Contains(self.Voters, r.Voter()) {
			staying++
		}
	}
	// One that is not yet voting may be about to, as one of two.
	mayStop := self.Phase == membership.Voting && staying > len(self.Voters)/2
	sv.stopping.Store(mayStop)
	return mayStop
}

var errStillServes = errors.New("a coordinator has yet to notice that its quorum is gone")

// HandOver follows Run in a node that stops by choice. If that has ended the group, it lets the others start a new one once the node is back.
func (sv *Supervisor) HandOver(ctx context.Context) {
	if self := sv.Report(); self.Seated == 0 || len(self.Disk.Coordinators.All()) == 1 {
		return
	}
	ctx, cancel := context.WithTimeout(ctx, membership.RoundWithin)
	defer cancel()
	for {
		answers := sv.survey(ctx)
		err := errStillServes
		if p := membership.PlanHandover(sv.Report().State, answers); p != nil {
			err = sv.Carry(ctx, p)
		} else if !membership.MinorityServes(sv.Known().Coordinators, answers) { // until that ends, a survey leaves out the other keepers
			return
		}
		if err == nil {
			sv.cfg.Log.Warn("the cluster has no quorum without this node, and serves again once it is back")
			return
		} else if clock.Sleep(ctx, pollEvery) != nil { // the others stop their members once they miss their leader
			sv.cfg.Log.Warn("the other coordinators have not taken this node's hand-over", "err", err)
			return
		}
	}
}
