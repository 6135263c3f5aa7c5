//go:build unix && !race

package world

import (
	"slices"
	"strings"
	"testing"
	"time"

	"rowlock/internal/core/keyspace"
)

// holdUp has each client take a lock at the slow owner, and so many of its transactions wait for that.
func (o *overload) holdUp(waiters int) (holders []*txn) {
	for i, c := range o.Clients {
		holders = append(holders, o.begin(c))
		holders[i].lock(o.slow, keyspace.Exclusive, -1e6-i, func(error) {})
		for range waiters {
			w := o.begin(c)
			o.After(o.Between(10*time.Millisecond, time.Second), func() {
				w.lock(o.slow, keyspace.Shared, -1e6-i, func(err error) { o.conclude(w, err) })
			})
		}
	}
	o.run(2 * time.Second)
	return holders
}

// cut breaks those clients' connections to n, which then refuses all dials for a while.
func (o *overload) cut(clients []*Client, n *Node, length time.Duration) {
	for _, k := range o.conns {
		if k.node == n && slices.Contains(clients, k.client) {
			k.up.sever(0)
			k.down.sever(0)
		}
	}
	n.refusesUntil = o.Now + length
}

// Rule 17 at an owner that is flooded: a call may be refused because of the flood, but nothing is put down to the break.
func TestABreakInAFloodLosesNothing(t *testing.T) { breakInAFlood(t, 900*time.Millisecond) }

// The lease then has no room for the owner's queue as well.
func TestNorDoesOneOfAlmostASecond(t *testing.T) { breakInAFlood(t, 999*time.Millisecond) }

func breakInAFlood(t *testing.T, length time.Duration) {
	o := newCrowd(200)
	node, idle, blamed := o.Nodes[1], o.holdIdly(), 0
	o.holdUp(100)
	node.Cost = 100 * time.Microsecond
	o.onRefusal = func(err error) {
		if !strings.HasSuffix(err.Error(), "is overloaded") {
			blamed++
		}
	}
	for i := range 60_000 {
		o.After(o.Between(0, overloadLasts), func() { o.transact(o.anyClient(), i%2 == 0) })
	}
	for i := range 50 {
		o.After(overloadLasts*time.Duration(i)/50, func() { o.plant(2, -1000*(i+1)) })
	}
	for clients := range slices.Chunk(o.Clients[:100], 50) {
		o.run(2 * time.Second)
		o.cut(clients, node, length)
	}
	o.run(overloadLasts)
	lost := idle()
	if lost > 0 || o.aborted > 0 || blamed > 0 || o.openRings > 0 || slices.Max(o.rings) > 2*time.Second {
		t.Fail()
	}
	t.Logf("%d idle holders lost their locks, and %d calls failed for want of an answer; %v", lost, blamed, o)
}

// No one of them has many waiters, but granting all at once would put three seconds' work in front of every renewal.
func TestSmallHoldersThatEndTogetherDoNotBuryASlowOwner(t *testing.T) {
	o := newCrowd(200)
	idle, holders := o.holdIdly(), o.holdUp(100)
	o.Nodes[1].Cost, o.dialled = 50*time.Microsecond, -o.World.dialled
	for _, h := range holders {
		o.After(o.Between(0, 500*time.Millisecond), h.release)
	}
	o.run(5 * time.Second)
	lost := idle()
	o.dialled += o.World.dialled
	if lost > 0 || o.dialled > 0 || o.done < 20_000 {
		t.Fail()
	}
	t.Logf("%d idle holders lost their locks, and %d waiters were granted; %v", lost, o.done, o)
}
