package world

import (
	"errors"
	"testing"
	"time"

	"rowlock/internal/core/holder"
	"rowlock/internal/core/keyspace"
	"rowlock/internal/net/wire"
)

// The grant is lost with its connection, so the client asks again in the closed epoch.
func TestACallThatAClosedShardRefusesLeavesNothing(t *testing.T) {
	t.Parallel()
	d := newBedWithStandbys()
	x := d.begin(d.Clients[0])
	d.take(x, 0, 1)
	d.Deafen(d.etcd.shards[0].owner.node.Host, x.client.Host, 300*time.Millisecond)
	outcome := errStillOut
	x.lock(0, keyspace.Exclusive, 2, func(err error) { outcome = err })
	d.run(20 * time.Millisecond)
	d.CloseCluster()
	if d.run(100 * time.Millisecond); d.entries(x, 0) != 2 {
		t.Fatalf("the closed epoch begins with %d keys", d.entries(x, 0))
	}
	for range 20 {
		d.Cut(0)
	}
	if d.run(time.Second); !errors.Is(outcome, holder.ErrClusterClosed) || d.entries(x, 0) != 1 {
		t.Errorf("the call ends with %v, and its transaction has %d keys", outcome, d.entries(x, 0))
	}
}

// A recovery closes the cluster once no holder lists a lost shard. This one is about to claim it.
func TestAHolderListsALostShardThatHasNoPreparedLocksLeft(t *testing.T) {
	t.Parallel()
	d, home := newBedWithStandbys(), wire.Home("x", 64)
	d.prepared(d.Clients[0], "x", home).release()
	d.run(time.Second)
	holders := d.etcd.shards[home].holders
	d.Partition(holders[0].Host|holders[1].Host, Etcd, time.Minute)
	d.runUntil(func() bool { return d.Lost(home) })
	for _, n := range holders {
		n.drop(home) // as when it learns that its incarnation has ended
		if !d.saysItMayClaim(n, home) {
			t.Errorf("%s does not list shard %d", n.Name, home)
		}
	}
}

func (d *bed) saysItMayClaim(n *Node, shard int) bool {
	return n.holding(shard, d.etcd.shards[shard].mark()).InMemory
}

// The standby has been sent a later stream, and a new raft group has gone back to the mark before. So it will never claim the shard,
// and a recovery must not wait a minute for that.
func TestAHolderOfALaterStreamDoesNotSayThatItMayClaim(t *testing.T) {
	t.Parallel()
	d, home := newBedWithStandbys(), wire.Home("x", 64)
	d.prepared(d.Clients[0], "x", home)
	d.run(time.Second)
	standby := d.etcd.shards[home].holders[1]
	if standby.drop(home); !d.saysItMayClaim(standby, home) {
		t.Fatal("the standby would not claim under the mark of its own stream")
	}
	d.etcd.shards[home].Mark.Stream--
	if d.saysItMayClaim(standby, home) {
		t.Error("the standby says that it may claim under an earlier mark")
	}
}
