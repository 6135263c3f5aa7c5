package coordinator

import (
	"context"
	"slices"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"rowlock/internal/clock"
	"rowlock/internal/cluster/record"
)

// campaignGap lies between the campaigns of two members, so that they do not split the vote. An election takes one round trip.
const campaignGap = 25 * time.Millisecond

// ReplaceLeader returns once etcd has a leader that is none of the suspects, or an ordinary election is due anyway.
// A write that is sent before then is lost with the leader, and is repeated only after a hedge's delay.
//
// It has this node's member campaign without waiting for its timeout, after so many other coordinators have had their turn.
// Raft is safe whenever a member campaigns, and no read here relies on a leader's lease.
func (sv *Supervisor) ReplaceLeader(ctx context.Context, suspects []record.Node, turn int) {
	m := sv.member.Load()
	if m == nil {
		return
	}
	ctx, cancel := context.WithTimeout(ctx, electionTimeout)
	defer cancel()
	isLedBySuspect := func() bool {
		leader := m.find(m.Server.Leader())
		return leader != nil && slices.ContainsFunc(suspects, func(n record.Node) bool {
			return slices.Contains(leader.PeerURLs, new(sv.cfg.url(n.Peer)).String())
		})
	}
	mayCampaign, myTurn := isLedBySuspect(), clock.Now().Add(time.Duration(turn)*campaignGap)
	for m.Server.Lead() == 0 || isLedBySuspect() {
		if mayCampaign && clock.Now() >= myTurn {
			mayCampaign = false
			self := uint64(m.Server.MemberID())
			_ = m.Server.Process(ctx, &raftpb.Message{Type: raftpb.MsgTimeoutNow.Enum(), From: &self, To: &self}) // or the timeout does it
		}
		if clock.Sleep(ctx, time.Millisecond) != nil {
			return
		}
	}
}
