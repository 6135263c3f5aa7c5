//go:build unix && !race

package world

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"rowlock/internal/core/holder"
	"rowlock/internal/core/keyspace"
	"rowlock/internal/net/wire"
	"rowlock/lab/suite"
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
// After the longer one, the lease has no room for the owner's queue as well.
func TestABreakInAFloodLosesNothing(t *testing.T) {
	t.Parallel()
	for _, length := range []time.Duration{900 * time.Millisecond, 999 * time.Millisecond} {
		t.Run(length.String(), func(t *testing.T) { breakInAFlood(t, length) })
	}
}

// The owner is slow but all but idle, until every client needs a new connection at once.
// To accept 300 takes it longer than any of their leases has left.
func TestABreakOfAllClientsOfASlowOwnerLosesNothing(t *testing.T) {
	suite.KnownIssue(t)
	t.Parallel()
	for _, clients := range []int{200, 300} {
		t.Run(fmt.Sprint(clients, " clients"), func(t *testing.T) { breakOfAllClients(t, clients) })
	}
}

func breakOfAllClients(t *testing.T, clients int) {
	o := newCrowd(clients)
	node, idle := o.Nodes[1], o.holdIdly()
	node.Cost = 100 * time.Microsecond
	if o.run(2 * time.Second); idle() > 0 {
		t.Fatal("the scene has gone wrong: locks are lost before the break")
	}
	o.cut(o.Clients, node, 900*time.Millisecond)
	if o.run(5 * time.Second); idle() > 0 {
		t.Errorf("%d idle holders lost their locks", idle())
	}
}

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
	t.Parallel()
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

// ringsInAFlood is "rowlock-lab chaos flood" in simulated time: 200 clients offer two slow owners 16,000 transactions a second,
// and each group of 50 is cut off for 0.9 s in turn. Rings of two close in the 0.9 s before their own group's break,
// so each meets one break at most. It returns how long they stood, the longest first.
func ringsInAFlood(seed uint64, lease time.Duration) (stood []time.Duration) {
	const groups, each, length, broken = 4, 50, 12 * time.Second, 900 * time.Millisecond
	o := &overload{bed: newBed(seed, 200*time.Microsecond)}
	for len(o.Clients) < groups*each {
		o.AddClient(lease).Host = o.Clients[0].Host
	}
	o.run(time.Second)
	o.slow, o.other = o.tableAt(o.Nodes[1]), o.tableAt(o.Nodes[2])
	for _, c := range o.Clients {
		o.transact(c, true)
	}
	o.run(time.Second)
	o.holdUp(100)

	breakAt := func(group, round int) time.Duration { return time.Duration(3+group+5*round) * time.Second }
	stood = make([]time.Duration, 600)
	for i := range stood {
		group := o.Rand.IntN(groups)
		clients := o.Clients[each*group:]
		pair := []*txn{o.begin(clients[o.Rand.IntN(each)]), o.begin(clients[o.Rand.IntN(each)])}
		tables := []int{o.slow + 64*(1000+2*i), []int{o.slow, o.other, o.slow + 16}[o.Rand.IntN(3)] + 64*(1001+2*i)}
		for j, m := range pair {
			m.lock(tables[j], keyspace.Exclusive, 1, func(err error) { must(0, err) })
		}
		o.After(breakAt(group, o.Rand.IntN(2))-o.Between(0, broken), func() {
			closed := o.Now
			stood[i] = Forever
			for j, m := range pair {
				m.lock(tables[1-j], keyspace.Exclusive, 1, func(error) {
					stood[i] = min(stood[i], o.Now-closed)
					m.release()
				})
			}
		})
	}
	for i := range 2 * groups {
		o.After(breakAt(i%groups, i/groups), func() {
			for _, n := range o.Nodes[1:3] {
				o.cut(o.Clients[i%groups*each:][:each], n, broken)
			}
		})
	}
	o.run(time.Second)
	o.Nodes[1].Cost, o.Nodes[2].Cost = 100*time.Microsecond, 100*time.Microsecond
	for i := range 16_000 * int(length.Seconds()) {
		o.After(o.Between(0, length), func() { o.transact(o.anyClient(), i%8 < 3) })
	}
	o.run(length + time.Second)
	slices.Sort(stood)
	slices.Reverse(stood)
	return stood
}

func TestABreakInAFloodLeavesEveryCycleItsBound(t *testing.T) {
	suite.Long(t)
	t.Parallel()
	for seed := range uint64(4) {
		stood := ringsInAFlood(1+seed, holder.DefaultLease)
		if t.Logf("seed %d: the slowest of %d cycles stood for %v", 1+seed, len(stood), stood[:3]); stood[0] > wire.CycleBound {
			t.Fail()
		}
	}
}

func TestABreakInAFloodLeavesEveryCycleItsBoundUnderLongLeases(t *testing.T) {
	suite.Long(t)
	t.Parallel()
	for seed := range uint64(4) {
		if stood := ringsInAFlood(1+seed, 30*time.Second); stood[0] > wire.CycleBound {
			t.Errorf("seed %d: the slowest of %d cycles stood for %v", 1+seed, len(stood), stood[:3])
		}
	}
}

// Rule 11.5. The overload is of transactions that hold locks elsewhere, so the holders stand in the same line as those.
func TestAnOverloadRefusesNoCallInAShardWhereItsTransactionHoldsLocks(t *testing.T) {
	t.Parallel()
	o := newCrowd(50)
	holders := make([]*txn, 200)
	for i := range holders {
		holders[i] = o.begin(o.anyClient())
		o.take(holders[i], o.slow, -1-i)
	}
	o.Nodes[1].Cost = 100 * time.Microsecond
	for range 4 * 2500 * 3 {
		o.After(o.Between(0, 3*time.Second), func() { o.transact(o.anyClient(), true) })
	}
	granted := 0
	for i, h := range holders {
		o.After(o.Between(time.Second, 2*time.Second), func() {
			h.lock(o.slow, keyspace.Exclusive, -1000-i, func(err error) {
				if err == nil {
					granted++
				}
			})
		})
	}
	if o.run(3 * time.Second); granted < len(holders) || o.refused == 0 {
		t.Errorf("%d of %d holders were granted their second key; of the others %v", granted, len(holders), o)
	}
}

// An overloaded owner can owe an answer for 0.4 s before the break begins.
func TestABreakFailsNoCallThoughItsOwnerWasSlowJustBefore(t *testing.T) {
	t.Parallel()
	o := newCrowd(4)
	c := o.Clients[0]
	txn, outcome := o.begin(c), errors.New("it never ended")
	o.take(txn, o.other, -1)
	o.Deafen(o.Nodes[1].Host, c.Host, 400*time.Millisecond)
	txn.lock(o.slow, keyspace.Exclusive, -1, func(err error) { outcome = err })
	o.run(400 * time.Millisecond)
	o.cut([]*Client{c}, o.Nodes[1], 900*time.Millisecond)
	if o.run(2 * time.Second); outcome != nil {
		t.Error(outcome)
	}
}
