//go:build unix

package world

import (
	"slices"
	"testing"
	"time"

	"rowlock/internal/core/holder"
	"rowlock/internal/core/keyspace"
	"rowlock/internal/net/wire"
)

func TestAClientFindsAMovedShardThoughItsOnlyNodeHasAnOldMap(t *testing.T) {
	d := newBed(1, time.Millisecond)
	tables, c := d.apart(2), d.Clients[0]
	from, to := d.etcd.shards[tables[0]].owner.node, d.etcd.shards[tables[1]].owner.node
	for _, k := range d.conns {
		if k.client == c && k.node != from {
			k.up.sever(0)
			k.down.sever(0)
		}
	}
	holding := d.begin(c)
	d.take(holding, tables[0], 1)
	d.Stale(from, 5*time.Second)
	d.Move(tables[0], to, func(_, _ *Node) {})
	d.run(100 * time.Millisecond)
	granted := false
	holding.lock(tables[0], keyspace.Exclusive, 2, func(err error) { granted = err == nil })
	if d.run(500 * time.Millisecond); !granted {
		t.Error("the client has not found the shard")
	}
}

// A cancelled call does not wait for a shard that is away, so its key would be freed only after it has returned.
func TestAnIdleConnectionWhoseLastRepliesWereLateIsNotTakenForAway(t *testing.T) {
	d := newBed(1, 50*time.Millisecond)
	// While it seeks another shard, the client asks every node the way.
	c, other := d.Clients[0], d.apart(2)[1]
	d.connection(c, d.etcd.shards[0].owner.node).up.held = d.Now + 4*time.Second
	d.Partition(c.Host, d.etcd.shards[other].owner.node.Host, 1500*time.Millisecond)
	first := d.begin(c)
	first.lock(other, keyspace.Exclusive, 1, func(error) { first.release() })
	d.run(6 * time.Second)

	second, call := d.begin(c), new(holder.Call)
	second.start(call, call.SetLock(64, 0, keyspace.Exclusive, false, consecutive(2, 1)), ignore)
	second.timeOut(call, time.Millisecond)
	if d.run(time.Second); call.Err != nil {
		t.Errorf("its grant had won the race, and it returns: %v", call.Err)
	}
}

// Two requests leave a moment apart, and are read just before the break. Their answers say nothing of the way there as it is now.
func TestRepliesFromBeforeABreakDoNotPutOffTheNextConnection(t *testing.T) {
	const lasts = 900 * time.Millisecond
	d := newBed(1, 4*time.Millisecond)
	c, n := d.Clients[0], d.etcd.shards[0].owner.node
	holding := d.begin(c)
	d.take(holding, 0, 1)
	k := d.connection(c, n)
	k.down.held, n.refusesUntil = d.Now+lasts, d.Now+lasts
	holding.lock(0, keyspace.Exclusive, 2, ignore)
	d.After(time.Millisecond, func() { holding.lock(0, keyspace.Exclusive, 3, ignore) })
	d.After(4*time.Millisecond, func() { k.up.held = Forever })
	if d.run(3 * time.Second); holding.Cause() != nil {
		t.Errorf("a break of %v has cost it: %v", lasts, holding.Cause())
	}
}

// The client reaches only one owner, whose map is stale. It may not dial the third node, which owns nothing by that map.
func TestNoCallIsCutOffFromAnOwnerThatAStaleMapHasHidden(t *testing.T) {
	for _, roundTrip := range []time.Duration{0, 60 * time.Millisecond} { // a far client is still dialling when CUT_OFF comes
		t.Run(roundTrip.String(), func(t *testing.T) { hideOwnerByStaleMap(t, roundTrip) })
	}
}

func hideOwnerByStaleMap(t *testing.T, roundTrip time.Duration) {
	d := newSmallBed(Config{Nodes: 3, Shards: 2})
	stale, former := d.etcd.shards[0].owner.node, d.etcd.shards[1].owner.node
	next := d.Nodes[slices.IndexFunc(d.Nodes, func(n *Node) bool { return n != stale && n != former })]
	c := d.AddClient(holder.DefaultLease, stale.Name)
	d.Reroute(c.Host, next.Host, roundTrip)
	d.run(time.Second)
	settlement, payment := d.begin(c), d.begin(c)
	settlement.Durable = true
	d.take(settlement, 0, 1)
	d.take(payment, 0, 2)
	payment.lock(0, keyspace.Exclusive, 1, ignore)

	d.Stale(stale, time.Minute)
	d.Partition(c.Host, former.Host, time.Minute)
	d.Move(1, next, func(_, _ *Node) {})
	d.run(100 * time.Millisecond)
	outcome := settlement.outcomeOf(1, 1)
	if d.run(wire.CycleBound); *outcome != nil {
		t.Errorf("its call for a shard that it could have reached: %v", *outcome)
	}
}
