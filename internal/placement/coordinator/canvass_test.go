package coordinator

import (
	"testing"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"rowlock/internal/placement/record"
)

// A learner has no election timer, so nothing else makes it forget.
func TestAMemberForgetsALeaderThatSaysItLeadsNoMore(t *testing.T) {
	t.Parallel()
	ks := keepers(t, 2)
	leader, k := ks[0], ks[1]
	must(t, leader.Found("test"))
	learn(t, k)
	eventually(t, "it has a leader", func() bool { return k.running().Server.Lead() != 0 })
	id := leader.Seat().ID
	halt(leader)
	eventually(t, "it forgets", func() bool {
		k.Greeted(record.Seat{ID: id, Running: true, Leaderless: true})
		return k.running().Server.Lead() == 0
	})
}

// Another version of etcd might drop these messages without a word.
func TestRaftHeedsATimerThatRunsOutEarly(t *testing.T) {
	t.Parallel()
	ks := keepers(t, 3)
	must(t, ks[0].Found("test"))
	seat(t, ks[1])
	seat(t, ks[2])
	eventually(t, "another leads", func() bool {
		tell(ks[1].running(), raftpb.MsgForgetLeader)
		tell(ks[2].running(), raftpb.MsgHup)
		return ks[1].Leads() || ks[2].Leads()
	})
}

// It is not parallel, so that its member is the latest of the process.
func TestAnElectionCalledDuringTheReplayOfTheLogCausesNoPanic(t *testing.T) {
	ks := keepers(t, 2)
	k := ks[0]
	must(t, k.Found("test"))
	seat(t, ks[1])
	eventually(t, "the log is long enough for etcd to drop its start", func() bool { return k.cfg.Store.Pad(t.Context(), firstSnapshot) == nil })
	halt(ks[1])
	for range 20 {
		halt(k)
		must(t, k.start("", false))
		e := k.running()
		for end, called := time.Now().Add(time.Minute), false; !called || e.Server.AppliedIndex() == 0; {
			if called = callElection(e); time.Now().After(end) {
				t.Fatal("no election was ever called")
			}
		}
		for range 100 {
			callElection(e)
		}
	}
}
