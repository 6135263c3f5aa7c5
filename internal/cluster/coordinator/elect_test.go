package coordinator

import (
	"slices"
	"sync"
	"testing"

	"rowlock/internal/cluster/record"
)

// The leader here is well, so no timeout would ever replace it.
func TestOnlyASuspectLeaderIsReplaced(t *testing.T) {
	rigs := voters(t, 3)
	leader := rigs[slices.IndexFunc(rigs, (*rig).Leads)]
	others := slices.DeleteFunc(slices.Clone(rigs), (*rig).Leads)
	term := leader.member.Load().Server.Term()
	others[0].ReplaceLeader(t.Context(), []record.Node{others[1].cfg.Self}, 0)
	if others[0].member.Load().Server.Term() != term {
		t.Error("the suspicion of a follower has caused an election")
	}
	var both sync.WaitGroup
	for turn, r := range others {
		both.Go(func() { r.ReplaceLeader(t.Context(), []record.Node{leader.cfg.Self}, turn) })
	}
	both.Wait()
	stepUntil(t, "another leads", func() bool { return slices.ContainsFunc(others, (*rig).Leads) }, rigs...)
}
