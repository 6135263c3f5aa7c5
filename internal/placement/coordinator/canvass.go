package coordinator

import (
	"context"
	"expvar"
	"math/rand/v2"
	"slices"
	"time"

	"go.etcd.io/etcd/server/v3/embed"
	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"rowlock/internal/clock"
	"rowlock/internal/placement/record"
)

// Greeted takes note of another node's seat. A member ignores elections for half a second after its leader's
// last message, which can arrive late. It need not if that leader itself says that it leads no more.
func (k *Keeper) Greeted(s record.Seat) {
	if e := k.running(); e != nil && s.ID != 0 && s.ID == e.Server.Lead() && (!s.Running || s.Leaderless) {
		go func() {
			tell(e, raftpb.MsgForgetLeader)
			k.canvass(e)
		}()
	}
}

// awaitVoters canvasses whenever a voter comes within reach of a member that has no leader. It leaves alone
// an election among voters that were there all along.
func (k *Keeper) awaitVoters(ctx context.Context) {
	var before []uint64
	for first := true; clock.Sleep(ctx, 50*time.Millisecond) == nil; {
		e := k.running()
		if e == nil || e.Server.Lead() != 0 || !k.Seat().Votes() {
			first = true
			continue
		}
		seats, _ := k.cfg.Survey(ctx)
		var now []uint64
		for _, s := range seats {
			if !s.Votes() {
				continue
			}
			if now = append(now, s.ID); first && s.Uptime < time.Second || !first && !slices.Contains(before, s.ID) {
				go k.canvass(e)
			}
		}
		before, first = now, false
	}
}

// canvass lets e's election timer run out early, unless it has a leader. Raft is safe whenever a timer runs out,
// and members that have a leader ignore the call. It takes several calls, since the first may only learn the term,
// or split the vote. They come ever later, and end within 0.7 s: each can cut short an election on slow disks.
func (k *Keeper) canvass(e *embed.Etcd) {
	if k.canvassing.Swap(true) {
		return
	}
	defer k.canvassing.Store(false)
	for pause := 10 * time.Millisecond; pause < 200*time.Millisecond; pause *= 2 {
		if time.Sleep(pause + rand.N(pause)); e.Server.Lead() == 0 {
			callElection(e)
		}
	}
}

// callElection reports whether it could. Raft first scans the entries that it takes to be unapplied, and panics if etcd has
// just replayed and dropped them. etcd's own timer never fires in that moment. Only expvar shows it, for a process's latest member.
func callElection(e *embed.Etcd) bool {
	s, _ := expvar.Get("raft.status").(expvar.Func)().(raft.Status)
	if s.ID != uint64(e.Server.MemberID()) || s.Applied < s.GetCommit() {
		return false
	}
	tell(e, raftpb.MsgHup)
	return true
}

// tell passes raft a message that it takes only from within the process. That fails only if e has stopped.
func tell(e *embed.Etcd, what raftpb.MessageType) {
	_ = e.Server.Process(context.Background(), &raftpb.Message{Type: &what, From: new(raft.LocalAppendThread), To: new(uint64(e.Server.MemberID()))})
}
