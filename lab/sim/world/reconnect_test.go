//go:build unix && !race

package world

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"rowlock/internal/core/holder"
	"rowlock/internal/core/keyspace"
	"rowlock/internal/net/wire"
	"rowlock/lab/suite"
)

// Tens of thousands of calls wait at a slow owner when its connections break. Sending them all again must not
// keep it from the calls that close cycles, nor make its clients take it for silent and begin once more.
func TestWaitersThatAreSentAgainDoNotBuryTheirOwner(t *testing.T) {
	suite.Long(t)
	t.Parallel()
	for _, waiters := range []int{20_000, 80_000} {
		t.Run(fmt.Sprint(waiters), func(t *testing.T) {
			o := &overload{bed: newBed(1, time.Millisecond)}
			o.Clients = o.Clients[:8]
			node := o.Nodes[1]
			o.slow, o.other = o.tableAt(node), o.tableAt(o.Nodes[2])
			blocker, granted := o.begin(o.Clients[0]), 0
			blocker.lock(o.slow, keyspace.Exclusive, 0, func(error) {})
			o.run(10 * time.Millisecond)
			for range waiters {
				w := o.begin(o.anyClient())
				o.After(o.Between(0, time.Second), func() {
					w.lock(o.slow, keyspace.Shared, 0, func(err error) {
						w.release()
						if err == nil {
							granted++
						}
					})
				})
			}
			o.run(2 * time.Second)

			node.Cost = 50 * time.Microsecond
			for i := range 100 {
				o.After(time.Duration(i)*5*time.Millisecond, func() { o.plant(2+i%7, -10*(i+1)) })
			}
			o.run(400 * time.Millisecond)
			dialled := o.World.dialled
			for _, k := range o.conns {
				if k.node == node {
					k.up.sever(0)
					k.down.sever(0)
				}
			}
			o.run(10 * time.Second)
			held := blocker.client.Holder.Err(&blocker.Txn, blocker.client.Clock())
			node.Cost = 0
			blocker.release()
			o.run(10 * time.Second)
			o.dialled = o.World.dialled - dialled
			if held != nil || granted < waiters || o.dialled > len(o.Clients) ||
				o.aborted > 0 || len(o.rings) < 100 || slices.Max(o.rings) > 2*time.Second {
				t.Fail()
			}
			t.Logf("the blocker's Err is %v, and %d waiters were granted; %v", held, granted, o)
		})
	}
}

// A busy owner of hundreds of clients stalls for just long enough to seem silent. Their dials must not keep it so.
func TestClientsDoNotDialASlowOwnerToDeath(t *testing.T) {
	t.Parallel()
	o := newCrowd(200)
	node := o.Nodes[1]
	node.Cost, o.dialled = 100*time.Microsecond, -o.World.dialled
	idle := o.holdIdly()
	for range 30_000 {
		o.After(o.Between(0, overloadLasts), func() { o.transact(o.anyClient(), true) })
	}
	o.run(2 * time.Second)
	o.Pause(&node.Process, 500*time.Millisecond)
	o.run(overloadLasts)
	lost := idle()
	o.dialled += o.World.dialled
	if lost > 0 || o.aborted > 0 {
		t.Fail()
	}
	t.Logf("%d idle holders lost their locks; %.2f of its capacity done, %v", lost, o.share(), o)
}

// A stalled owner cannot say that it is behind. What its clients send meanwhile must not take it a lease to read.
func TestAFloodThatMeetsAStallCostsNoLease(t *testing.T) {
	t.Parallel()
	o := newCrowd(200)
	node := o.Nodes[1]
	node.Cost = 100 * time.Microsecond
	idle := o.holdIdly()
	for range 60_000 {
		o.After(o.Between(0, 3*time.Second), func() { o.transact(o.anyClient(), false) })
	}
	o.Pause(&node.Process, 400*time.Millisecond)
	o.run(overloadLasts)
	if lost := idle(); lost > 0 || o.aborted > 0 {
		t.Fatalf("%d idle holders lost their locks, and %d others were aborted", lost, o.aborted)
	}
}

// Replies are then as late as a stalled owner's, but there is no overload.
func TestASlowerRouteRefusesNobody(t *testing.T) {
	t.Parallel()
	for _, extra := range []time.Duration{60 * time.Millisecond, 120 * time.Millisecond, 200 * time.Millisecond} {
		o := newCrowd(4)
		for i := range 24_000 {
			o.After(o.Between(0, overloadLasts), func() { o.transact(o.anyClient(), i%2 == 0) })
		}
		o.Slow(o.Nodes[1].Host, Everyone, extra, 5*time.Second)
		o.run(2 * overloadLasts)
		if o.done < 24_000 {
			t.Errorf("up to %v longer each way: %d done, the slowest in %v; %v", extra, o.done, o.slowest, o)
		}
	}
}

// holdIdly has each client take a lock at the slow owner. It returns a count of those that have lost it.
func (o *overload) holdIdly() (lost func() int) {
	var idle []*txn
	for i, c := range o.Clients {
		idle = append(idle, o.begin(c))
		idle[i].lock(o.slow, keyspace.Exclusive, -1-i, func(error) {})
	}
	o.run(time.Second)
	return func() int {
		return len(slices.DeleteFunc(slices.Clone(idle), func(t *txn) bool { return t.Trusted(t.client.Clock()) }))
	}
}

// Rule 17 holds for a client that has just become reluctant to dial, wherever its renewals fall.
func TestABreakOfASecondLosesNothingAfterOtherTrouble(t *testing.T) {
	t.Parallel()
	for phase := time.Duration(0); phase < 200*time.Millisecond; phase += 10 * time.Millisecond {
		o := newCrowd(4)
		node, idle := o.Nodes[1], o.holdIdly()
		eachConn := func(do func(*conn)) {
			for _, k := range o.conns {
				if k.node == node {
					do(k)
				}
			}
		}
		for range 2 {
			eachConn(func(k *conn) { k.up.held = Forever })
			o.run(1500 * time.Millisecond)
		}
		o.run(phase)
		eachConn(func(k *conn) { k.down.sever(0) })
		node.refusesUntil = o.Now + 990*time.Millisecond
		o.run(3 * time.Second)
		if idle() > 0 {
			t.Errorf("idle holders lost their locks to a break %v later", phase)
		}
	}
}

// A grant that is heard of late is not yet trusted. Meanwhile another wants the key, which must not make
// the call yield: it waits for nobody, and its transaction holds nothing else.
func TestACallDoesNotYieldForItsOwnGrant(t *testing.T) {
	t.Parallel()
	for seed := range uint64(60) {
		d := newBed(seed, time.Millisecond)
		late, rival := d.begin(d.Clients[0]), d.begin(d.Clients[1])
		late.MayYield = true
		d.Slow(late.client.Host, Everyone, d.Between(500*time.Millisecond, 1500*time.Millisecond), 4*time.Second)
		late.lock(0, keyspace.Exclusive, 0, func(err error) {
			late.release()
			if err != nil {
				t.Errorf("seed %d: %v", seed, err)
			}
		})
		d.After(1500*time.Millisecond, func() { rival.lock(0, keyspace.Exclusive, 0, func(error) { rival.release() }) })
		d.run(10 * time.Second)
	}
}

// The call was stuck before it was granted, but that obstacle has gone.
func TestACallThatWasStuckDoesNotYieldForItsOwnGrant(t *testing.T) {
	t.Parallel()
	for seed := range uint64(60) {
		d := newBed(seed, time.Millisecond)
		late, idle, rival := d.begin(d.Clients[0]), d.begin(d.Clients[1]), d.begin(d.Clients[1])
		late.MayYield = true
		granted := 0
		idle.lock(0, keyspace.Exclusive, 0, func(error) {})
		d.run(200 * time.Millisecond)
		for range 2 { // only a holder, or one with several calls, is told what it waits for
			late.lock(0, keyspace.Exclusive, 0, func(err error) {
				if err == nil {
					granted++
				}
			})
		}
		d.run(10 * time.Millisecond)
		d.Pause(&late.client.Process, d.Between(time.Second, 4*time.Second))
		idle.release()
		d.run(10 * time.Millisecond)
		rival.lock(0, keyspace.Exclusive, 0, func(error) { rival.release() })
		d.run(10 * time.Second)
		if granted != 2 {
			t.Errorf("seed %d: %d of 2 calls were granted", seed, granted)
		}
	}
}

// A holder waits for a shard that is away, as a newcomer does in its backlog, and then makes a second call.
func TestAHolderThatWaitsForAnAbsentShardCanMakeASecondCall(t *testing.T) {
	t.Parallel()
	o := &overload{bed: newBed(1, time.Millisecond)}
	client, here, away := o.Clients[0], o.tableAt(o.Nodes[1]), o.tableAt(o.Nodes[2])
	blocker, newcomer, holder, granted := o.begin(o.Clients[1]), o.begin(client), o.begin(client), 0
	count := func(err error) {
		if err == nil {
			granted++
		}
	}
	holder.MayYield = true
	blocker.lock(here, keyspace.Exclusive, 1, count)
	holder.lock(here, keyspace.Exclusive, 0, count)
	o.run(10 * time.Millisecond)
	o.Partition(client.Host, o.Nodes[2].Host, 2*time.Second)
	newcomer.lock(away, keyspace.Exclusive, 1, count)
	o.run(1500 * time.Millisecond)
	holder.lock(away, keyspace.Exclusive, 0, count)
	o.run(10 * time.Millisecond)
	holder.lock(here, keyspace.Exclusive, 1, count)
	o.run(3 * time.Second)
	blocker.release()
	o.run(time.Second)
	if granted != 5 {
		t.Errorf("%d of 5 calls were granted", granted)
	}
}

// A shard is not away just because a new client takes a few round trips to reach it.
func TestAFirstConnectionIsNoObstacle(t *testing.T) {
	t.Parallel()
	for roundTrip := 10 * time.Millisecond; roundTrip <= 24*time.Millisecond; roundTrip += time.Millisecond {
		o := &overload{bed: newBed(1, roundTrip)}
		here, there := o.tableAt(o.Nodes[1]), o.tableAt(o.Nodes[2])
		holder, rival := o.begin(o.AddClient(holder.DefaultLease)), o.begin(o.Clients[0])
		holder.MayYield = true
		o.run(time.Second)
		holder.lock(here, keyspace.Exclusive, 0, func(error) {
			rival.lock(here, keyspace.Exclusive, 0, func(error) {})
			holder.lock(there, keyspace.Exclusive, 0, func(err error) {
				if err != nil {
					t.Errorf("with a round trip of %v: %v", roundTrip, err)
				}
			})
		})
		o.run(time.Second)
	}
}

// stoodAfterAMove has so many holders wait behind a settlement in one shard. A's LockAll has its first part, and waits for B in that shard.
// The shard is moved. Once it is back, B asks for the key of A's first part. It returns how long they then waited for each other, or 30 s.
func stoodAfterAMove(waiters int) time.Duration {
	d := newBed(1, time.Millisecond)
	tables, key := d.apart(3), []keyspace.Key{keyspace.Int(1)}
	a, b := d.begin(d.Clients[0]), d.begin(d.Clients[1])
	d.take(d.begin(d.Clients[2]), tables[1], 2)
	d.run(200 * time.Millisecond)
	for i := range waiters {
		w := d.begin(d.Clients[0])
		w.lock(tables[2], keyspace.Exclusive, i, func(error) { w.lock(tables[1], keyspace.Shared, 2, func(error) {}) })
	}
	d.run(time.Second)

	d.take(b, tables[1], 1)
	all := new(holder.Call)
	a.start(all, all.SetLockAll(64, []holder.Request{
		{Table: keyspace.Table(tables[0]), Mode: keyspace.Exclusive, Keys: key},
		{Table: keyspace.Table(tables[1]), Mode: keyspace.Exclusive, Keys: key},
	}), func(error) {})
	d.run(5 * time.Millisecond)
	d.Move(tables[1], d.etcd.shards[tables[2]].owner.node, func(_, _ *Node) {})
	d.run(200 * time.Millisecond)

	closed, ended := d.Now, false
	b.lock(tables[0], keyspace.Exclusive, 1, func(error) { ended = true })
	for !ended && d.Now < closed+30*time.Second {
		d.Step()
	}
	return (d.Now - closed).Round(10 * time.Millisecond)
}

func TestACycleThroughAGrantedPartEndsInTimeAfterAMove(t *testing.T) {
	t.Parallel()
	for _, waiters := range []int{0, 2000, 10_000} {
		stood := stoodAfterAMove(waiters)
		if t.Logf("beside %d waiters, the cycle stood for %v", waiters, stood); stood > wire.CycleBound {
			t.Fail()
		}
	}
}

// breakingBed breaks a client's connection to a node just as it sends a request that matches, which is lost.
type breakingBed struct {
	*bed
	matches func(*wire.Request) bool
	node    *Node
}

func (d *breakingBed) Requested(c *Client, r *wire.Request) {
	if d.matches == nil || !d.matches(r) {
		return
	}
	d.matches = nil
	d.After(0, func() {
		for _, k := range d.conns {
			if k.client == c && k.node == d.node {
				k.up.sever(0)
				k.down.sever(0)
			}
		}
	})
}

// A's LockAll waits for an idle holder in one shard, and needs a key of B's in another, where it leaves a shadow. B waits for A.
// The connection breaks as that is sent, and is back at once. A's client has 30,000 other calls that wait at that owner
// behind a settlement, and the owner takes 100 µs for a message.
func TestAShadowThatABreakLostHidesNoCycle(t *testing.T) {
	t.Parallel()
	d := &breakingBed{bed: newBed(1, time.Millisecond)}
	d.observer = d
	tables, c := d.apart(3), d.Clients[0]
	d.node = d.etcd.shards[tables[1]].owner.node
	a, b, idle := d.begin(c), d.begin(d.Clients[1]), d.begin(d.Clients[2])
	d.take(idle, tables[0], 1)
	d.take(idle, tables[1], 2)
	d.take(b, tables[1], 1)
	d.take(a, tables[2], 1)
	for range 30_000 {
		d.begin(c).lock(tables[1], keyspace.Shared, 2, func(error) {})
	}
	d.run(2 * time.Second)
	d.node.Cost = 100 * time.Microsecond

	all, key := new(holder.Call), []keyspace.Key{keyspace.Int(1)}
	a.start(all, all.SetLockAll(64, []holder.Request{
		{Table: keyspace.Table(tables[0]), Mode: keyspace.Exclusive, Keys: key},
		{Table: keyspace.Table(tables[1]), Mode: keyspace.Exclusive, Keys: key},
	}), func(err error) {
		if err != nil {
			a.release()
		}
	})
	d.matches = func(r *wire.Request) bool { return r.Txn == a.Seq && r.Manner == wire.Manner_SHADOW }
	for end := d.Now + wire.LongAfter + 2*wire.Tick; d.matches != nil && d.Now < end; {
		d.Step()
	}
	if d.matches != nil {
		t.Fatal("the call has left no shadow")
	}

	closed, ended := d.Now, false
	b.lock(tables[2], keyspace.Exclusive, 1, func(error) { ended = true })
	for d.Now < closed+20*time.Second && !ended && !a.lost() {
		d.run(10 * time.Millisecond)
	}
	if stood := d.Now - closed; stood > wire.CycleBound {
		t.Errorf("a cycle of two that closed after the break stood for %v", stood.Round(10*time.Millisecond))
	}
}
