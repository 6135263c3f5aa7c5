package coordinator

import (
	"cmp"
	"context"
	"slices"
	"time"

	"rowlock/internal/clock"
	"rowlock/internal/placement/record"
	"rowlock/internal/placement/store"
)

// lostPartner returns the other of two voters, if it is on no disk any more. Else it returns zero.
//
// Three coordinators are two voters while one of them rejoins, and one lost disk then leaves no quorum for ever.
// But two voters commit nothing without both, so the one that is left has everything, and may go on alone.
// The seats must be those of all the nodes that could have the partner, or know of later members.
func lostPartner(self record.Seat, others []record.Seat) uint64 {
	i := slices.Index(self.Voters, self.ID)
	if len(self.Voters) != 2 || i < 0 || len(others) == 0 {
		return 0
	}
	partner := self.Voters[1-i]
	for _, s := range others {
		fresher := cmp.Or(cmp.Compare(s.Term, self.Term), cmp.Compare(s.Index, self.Index)) > 0
		// A learner of these two can be ahead, but only by entries that were never committed. Not so a removed voter.
		learner := slices.Contains(s.Voters, self.ID) && !slices.Contains(s.Voters, s.ID) && !s.Removed
		// A disk from when the partner was alone is as good as lost: mayResume never starts it behind this one.
		if s.ID == partner && !s.Alone() || s.Votes() || fresher && !learner {
			return 0
		}
	}
	return partner
}

// stopIfRemoved stops a member that a quorum no longer lists. etcd learns of its removal only from the
// peers that it knows, and a new member knows none until the leader has reached it.
func (k *Keeper) stopIfRemoved(ctx context.Context) {
	e, seat := k.running(), k.Seat()
	if e == nil || seat.Votes() && e.Server.Leader() != 0 {
		return
	}
	ctx, cancel := context.WithTimeout(ctx, k.cfg.Store.Patience()+100*time.Millisecond)
	defer cancel()
	members, err := k.cfg.Store.Members(ctx)
	if err != nil || slices.ContainsFunc(members, func(m store.Member) bool { return m.ID == seat.ID }) {
		return
	}
	k.cfg.Log.Info("this node's etcd member has been removed: stopping it")
	stopEtcd(e)
	k.readDisk()
	k.suspect = nil
}

// stopIfStranded stops a voter whose quorum is on no disk any more, so that resume may decide from its own.
func (k *Keeper) stopIfStranded(ctx context.Context) {
	e := k.running()
	if e == nil || e.Server.Leader() != 0 {
		k.leaderless = 0
		return
	}
	k.leaderless = cmp.Or(k.leaderless, clock.Now())
	seat := runningSeat(e)
	if clock.Now().Sub(k.leaderless) < doubt || !seat.Votes() {
		return
	}
	others, all := k.cfg.Survey(ctx)
	others = slices.DeleteFunc(others, func(s record.Seat) bool { return !slices.Contains(seat.Voters, s.ID) || s.Alone() })
	if !all || len(others)+1 > len(seat.Voters)/2 {
		return
	}
	k.cfg.Log.Warn("too few of etcd's voters are left on any disk: stopping this node's member")
	stopEtcd(e)
	k.readDisk()
	k.lonely, k.leaderless = k.leaderless, 0
}
