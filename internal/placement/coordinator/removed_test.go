package coordinator

import (
	"context"
	"testing"
	"time"

	"rowlock/internal/placement/record"
)

func remove(t *testing.T, by *Keeper, id uint64) {
	t.Helper()
	eventually(t, "the member is removed", func() bool {
		ctx, cancel := context.WithTimeout(t.Context(), 5*time.Second)
		defer cancel()
		return by.cfg.Store.Remove(ctx, id) == nil
	})
}

func seatAnew(t *testing.T, k *Keeper, old uint64) {
	t.Helper()
	eventually(t, "a new member votes", func() bool {
		settled, _ := k.step(t.Context(), record.Roster{Nodes: []record.Node{k.cfg.Self}})
		return settled && k.Seat().ID != old
	})
}

// A node that was cut off joins by the roster that it remembers, and then reads the one that leaves it out.
// Its new member is removed before the leader has reached it, so it knows nobody who could tell it so.
func TestANodeIsSeatedAgainAfterAMemberThatNobodyEverReached(t *testing.T) {
	t.Parallel()
	ks := keepers(t, 2)
	leader, k := ks[0], ks[1]
	must(t, leader.Found("test"))
	k.cfg.ListenPeer = "127.0.0.1:0"
	eventually(t, "a new member runs", func() bool {
		k.step(t.Context(), record.Roster{Nodes: []record.Node{k.cfg.Self}})
		return k.Seat().Running
	})
	old := k.Seat().ID
	remove(t, leader, old)
	k.cfg.ListenPeer = k.cfg.Self.Peer
	seatAnew(t, k, old)
}

// Only its peers tell a member that it was removed, and they may all have been replaced as well.
func TestAVoterThatOutlivedItsPeersIsSeatedAgain(t *testing.T) {
	t.Parallel()
	ks := keepers(t, 4)
	k := ks[1]
	must(t, ks[0].Found("test"))
	seat(t, k)
	seat(t, ks[2])
	old, peers := k.Seat().ID, []uint64{ks[0].Seat().ID, ks[2].Seat().ID}
	halt(k)
	remove(t, k, old)
	seat(t, ks[3])
	for _, id := range peers {
		remove(t, k, id)
	}
	halt(ks[0])
	halt(ks[2])
	eventually(t, "it runs as it did", func() bool { return k.start("", false) == nil })
	seatAnew(t, k, old)
}
