//go:build unix && !race

package world

import (
	"slices"
	"testing"
	"time"

	"rowlock/internal/core/holder"
	"rowlock/internal/core/keyspace"
	"rowlock/internal/net/wire"
	"rowlock/lab/suite"
)

func keysInEveryShard() (keys []keyspace.Key) {
	for shard := range 64 {
		keys = append(keys, keyIn(shard, 0))
	}
	return keys
}

// keysOfOneOwner returns a key in the first shard, and one in each shard of the last shard's owner.
func keysOfOneOwner() []keyspace.Key {
	return []keyspace.Key{keyIn(0, 0), keyIn(15, 0), keyIn(31, 0), keyIn(47, 0), keyIn(63, 0)}
}

// newJam has that many transactions, which hold a lock, wait in shard 0 to read a key in every shard.
// Then all owners become slow.
func newJam(clients, calls int) (o *overload, bystander *txn) {
	return newJamOn(keysInEveryShard(), clients, calls)
}

func newJamOn(keys []keyspace.Key, clients, calls int) (o *overload, bystander *txn) {
	o = newCrowd(clients)
	bystander = o.begin(o.Clients[0])
	bystander.lockSpread(keyspace.Exclusive, func(error) {}, keys[0])
	o.run(10 * time.Millisecond)
	o.jam(keys, calls)
	o.run(100 * time.Millisecond)
	for _, n := range o.Nodes {
		n.Cost = 200 * time.Microsecond
	}
	return o, bystander
}

func (o *overload) jam(keys []keyspace.Key, calls int) {
	for i := range calls {
		t := o.begin(o.Clients[i%len(o.Clients)])
		t.lock(o.other, keyspace.Shared, 0, func(error) {
			t.lockSpread(keyspace.Shared, func(err error) { o.conclude(t, err) }, keys...)
		})
	}
}

func TestShadowsDoNotBuryTheOwners(t *testing.T) {
	suite.Long(t)
	t.Parallel()
	for _, clients := range []int{1, 16} {
		o, bystander := newJam(clients, 3000)
		o.run(4 * time.Second)
		if err := bystander.client.Holder.Err(&bystander.Txn, bystander.client.Clock()); err != nil || o.aborted+o.refused > 0 {
			t.Errorf("with %d clients: %v; the idle holder: %v", clients, o, err)
		}
	}
}

func TestWideCallsThatAllMoveOnAtOnceCostNoLease(t *testing.T) {
	suite.Long(t)
	t.Parallel()
	for _, clients := range []int{16, 200} {
		o, bystander := newJam(clients, 3000)
		for _, n := range o.Nodes {
			n.Cost /= 2
		}
		o.run(3 * time.Second)
		bystander.release()
		o.run(3 * time.Second)
		if o.aborted > 0 {
			t.Errorf("with %d clients: %v", clients, o)
		}
	}
}

func TestAJamOfWideCallsHidesNoCycle(t *testing.T) {
	suite.Long(t)
	t.Parallel()
	t.Run("of one client", func(t *testing.T) {
		o, _ := newJam(1, 3000)
		o.wantCycleAheadBroken(t)
	})
	t.Run("of many", func(t *testing.T) {
		o, _ := newJam(200, 3000)
		o.makeOwnersFast()
		o.run(4 * time.Second)
		o.wantCycleAheadBroken(t)
	})
}

func (o *overload) wantCycleAheadBroken(t *testing.T) {
	a, b := o.begin(o.Clients[0]), o.begin(o.Clients[0])
	a.lockSpread(keyspace.Exclusive, func(error) {}, keyIn(63, 1e6))
	o.take(b, o.other, 1)
	o.run(time.Second)
	a.lock(o.other, keyspace.Exclusive, 1, func(error) {})
	b.lockSpread(keyspace.Exclusive, func(error) {}, keyIn(0, 0), keyIn(63, 1e6))
	o.run(2 * time.Second)
	if a.lost() || !b.lost() {
		t.Errorf("A lost: %t, B lost: %t; %v", a.lost(), b.lost(), o)
	}
}

// Neither member blocks anyone as far as the owners know, and their client has other calls in the jam.
func TestAJamHidesNoCycleWhoseEdgesAllLieAhead(t *testing.T) {
	t.Parallel()
	for _, jam := range []struct{ clients, calls int }{{1, 0}, {1, 20}, {1, 100}, {8, 70}, {20, 200}} {
		o, _ := newJam(jam.clients, jam.calls)
		o.makeOwnersFast()
		o.run(5 * time.Second)
		broken := o.plantCycleAhead()
		o.run(time.Second)
		if !broken() {
			t.Errorf("%+v: B alone should have lost", jam)
		}
	}
}

// Both wait in the first shard, and find the last one free. Then each is granted the key that the other wants there.
func TestAGrantThatClosesACycleAheadIsSeen(t *testing.T) {
	t.Parallel()
	o, _ := newJam(1, 20)
	o.makeOwnersFast()
	c := o.Clients[0]
	a, b := o.begin(c), o.begin(c)
	o.begin(c).lockSpread(keyspace.Exclusive, func(error) {}, keyIn(0, 1e6), keyIn(0, 2e6))
	o.take(a, o.other, 1)
	o.take(b, o.other, 2)
	o.run(100 * time.Millisecond)
	a.lockSpread(keyspace.Exclusive, func(error) {}, keyIn(0, 1e6), keyIn(63, 2e6))
	b.lockSpread(keyspace.Exclusive, func(error) {}, keyIn(0, 2e6), keyIn(63, 1e6))
	o.run(2 * time.Second)
	a.lockSpread(keyspace.Exclusive, func(error) {}, keyIn(63, 1e6))
	b.lockSpread(keyspace.Exclusive, func(error) {}, keyIn(63, 2e6))
	o.run(500 * time.Millisecond)
	if a.lost() || !b.lost() {
		t.Errorf("A lost: %t, B lost: %t", a.lost(), b.lost())
	}
}

// All the jam's calls block a writer, and then go.
func TestACycleIsFoundAfterAJamOfBlockers(t *testing.T) {
	suite.Long(t)
	t.Parallel()
	o, bystander := newJam(24, 2400)
	o.makeOwnersFast()
	o.begin(o.Clients[0]).lock(o.other, keyspace.Exclusive, 0, func(error) {})
	o.run(4 * time.Second)
	bystander.release()
	o.run(3 * time.Second)
	o.begin(o.Clients[0]).lockSpread(keyspace.Exclusive, func(error) {}, keyIn(0, 0))
	o.wantCycleAheadBroken(t)
}

// Wave after wave of wide calls block a writer, and are released while they wait.
func TestACycleIsFoundAfterWavesOfReleases(t *testing.T) {
	t.Parallel()
	o, _ := newJam(1, 0)
	o.makeOwnersFast()
	keys := keysOfOneOwner()
	for range 4 {
		var all []*txn
		for range 600 {
			x := o.begin(o.Clients[0])
			x.lock(o.other, keyspace.Shared, 0, func(error) { x.lockSpread(keyspace.Shared, func(error) {}, keys...) })
			all = append(all, x)
		}
		o.run(100 * time.Millisecond)
		writer := o.begin(o.Clients[0])
		writer.lock(o.other, keyspace.Exclusive, 0, func(error) {})
		o.run(2 * time.Second)
		for _, x := range append(all, writer) {
			x.release()
		}
		o.run(500 * time.Millisecond)
	}
	o.wantCycleAheadBroken(t)
}

// plantCycleAhead has two transactions wait in the first shard, each to ask for the other's key in the last, after the others given.
func (o *overload) plantCycleAhead(others ...keyspace.Key) (broken func() bool) {
	a, b := o.prepareCycleAhead()
	a.lockSpread(keyspace.Exclusive, func(error) {}, append(others, keyIn(0, 1e6), keyIn(63, 2e6))...)
	b.lockSpread(keyspace.Exclusive, func(error) {}, append(others, keyIn(0, 2e6), keyIn(63, 1e6))...)
	return func() bool { return !a.lost() && b.lost() }
}

func (o *overload) prepareCycleAhead() (a, b *txn) {
	c := o.Clients[0]
	a, b = o.begin(c), o.begin(c)
	o.begin(c).lockSpread(keyspace.Exclusive, func(error) {}, keyIn(0, 1e6), keyIn(0, 2e6))
	a.lockSpread(keyspace.Exclusive, func(error) {}, keyIn(63, 1e6))
	b.lockSpread(keyspace.Exclusive, func(error) {}, keyIn(63, 2e6))
	o.run(100 * time.Millisecond)
	return a, b
}

func (o *overload) makeOwnersFast() {
	for _, n := range o.Nodes {
		n.Cost = 0
	}
}

func TestABurstOfWideCallsHidesNoCycleThatComesJustAfterIt(t *testing.T) {
	suite.Long(t)
	t.Parallel()
	for _, burst := range []struct{ calls, shardsBetween int }{{1000, 62}, {10_000, 0}} {
		o, _ := newJam(1, burst.calls)
		o.makeOwnersFast()
		var between []keyspace.Key
		for shard := range burst.shardsBetween {
			between = append(between, keyIn(1+shard, 3e6))
		}
		broken := o.plantCycleAhead(between...)
		o.run(2 * time.Second)
		if !broken() {
			t.Errorf("%+v: the cycle stands", burst)
		}
	}
}

// All of the jam block a writer. Their later parts find free keys, or else a holder.
func TestTensOfThousandsOfShadowsHideNoCycle(t *testing.T) {
	suite.Long(t)
	t.Parallel()
	for _, held := range []bool{false, true} {
		keys := keysOfOneOwner()
		o, bystander := newJamOn(keys, 8, 9000)
		o.makeOwnersFast()
		if held {
			bystander.lockSpread(keyspace.Exclusive, func(error) {}, keys...)
		}
		o.begin(o.Clients[0]).lock(o.other, keyspace.Exclusive, 0, func(error) {})
		o.run(3 * time.Second)
		broken := o.plantCycleAhead()
		o.run(time.Second)
		if !broken() || o.aborted+o.refused > 0 {
			t.Errorf("held: %t, broken: %t; %v", held, broken(), o)
		}
	}
}

// The wide call gets its last parts while an owner of the other call is paused.
func TestACallEndsBesideOneThatWaits(t *testing.T) {
	t.Parallel()
	o, bystander := newJam(1, 0)
	o.makeOwnersFast()
	x := o.begin(o.Clients[0])
	o.take(x, o.other, 1)
	o.begin(o.Clients[0]).lockSpread(keyspace.Exclusive, func(error) {}, keyIn(4, 0))
	granted := false
	x.lockSpread(keyspace.Exclusive, func(err error) { granted = err == nil }, keyIn(0, 0), keyIn(1, 0), keyIn(3, 0))
	o.run(100 * time.Millisecond)
	x.lockSpread(keyspace.Exclusive, func(error) {}, keyIn(4, 0), keyIn(5, 0))
	o.run(207 * time.Millisecond)
	o.Pause(&o.Nodes[5].Process, 102*time.Millisecond)
	o.After(100*time.Millisecond, bystander.release)
	o.run(time.Second)
	if !granted {
		t.Error("the wide call was not granted")
	}
}

// newLoneOwner gives the first node every shard, and a bystander a key in each.
func newLoneOwner(clients int) (o *overload, keys []keyspace.Key, bystander *txn) {
	o, keys = newCrowd(clients), keysInEveryShard()
	for shard := range keys {
		o.Move(shard, o.Nodes[0], func(_, _ *Node) {})
	}
	o.run(2 * time.Second)
	bystander = o.begin(o.Clients[0])
	bystander.lockSpread(keyspace.Exclusive, func(error) {}, keys...)
	o.run(200 * time.Millisecond)
	return o, keys, bystander
}

// In a long queue, every call looks as if it waited.
func TestCallsThatMoveOnDoNotBuryTheirOwner(t *testing.T) {
	t.Parallel()
	o, keys, bystander := newLoneOwner(16)
	o.jam(keys, 600)
	o.run(100 * time.Millisecond)
	o.begin(o.Clients[0]).lock(o.other, keyspace.Exclusive, 0, func(error) {})
	o.run(time.Second)
	o.Nodes[0].Cost = 25 * time.Microsecond
	bystander.release()
	o.run(3 * time.Second)
	if o.aborted > 0 {
		t.Error(o)
	}
}

// B has long been waiting for A. Each part of the jam waits for a holder too.
func TestAJamAtALoneOwnerHidesNoCycleThroughAnOlderWait(t *testing.T) {
	suite.Long(t)
	t.Parallel()
	o, keys, _ := newLoneOwner(1)
	a, b := o.begin(o.Clients[0]), o.begin(o.Clients[0])
	b.lockSpread(keyspace.Exclusive, func(error) {}, keyIn(63, 1e6))
	o.take(a, o.other, 1)
	o.run(100 * time.Millisecond)
	b.lock(o.other, keyspace.Exclusive, 1, func(error) {})
	o.jam(keys, 2000)
	o.run(2 * time.Second)
	a.lockSpread(keyspace.Exclusive, func(error) {}, keys[0], keyIn(63, 1e6))
	o.run(time.Second)
	if a.lost() || !b.lost() {
		t.Errorf("A lost: %t, B lost: %t", a.lost(), b.lost())
	}
}

func TestAnOverloadedOwnerHidesNoCycleAhead(t *testing.T) {
	t.Parallel()
	cycleAheadInAnOverload(t, 4)
}

func TestAnOwnerOverloadedByHundredsOfNewClientsHidesNoCycleAhead(t *testing.T) {
	t.Parallel()
	cycleAheadInAnOverload(t, 200)
}

func cycleAheadInAnOverload(t *testing.T, clients int) {
	o := newCrowd(clients)
	a, b := o.prepareCycleAhead()
	last := o.Nodes[63%len(o.Nodes)]
	o.slow, last.Cost = o.tableAt(last), 100*time.Microsecond
	for range 2 * 2500 * 4 {
		o.After(o.Between(0, 4*time.Second), func() { o.transact(o.anyClient(), false) })
	}
	o.run(2 * time.Second)
	a.lockSpread(keyspace.Exclusive, func(error) {}, keyIn(0, 1e6), keyIn(63, 2e6))
	b.lockSpread(keyspace.Exclusive, func(error) {}, keyIn(0, 2e6), keyIn(63, 1e6))
	o.run(time.Second)
	if a.lost() || !b.lost() || o.aborted > 0 {
		t.Errorf("with %d clients, A lost: %t, B lost: %t; %v", clients, a.lost(), b.lost(), o)
	}
}

// Shadows all go again on a new connection. Thousands of them must not cost an idle holder of that client its lease.
func TestShadowsAreSentAgainWithinALease(t *testing.T) {
	t.Parallel()
	keys := keysOfOneOwner()
	o, bystander := newJamOn(keys, 1, 6000)
	o.makeOwnersFast()
	bystander.lockSpread(keyspace.Exclusive, func(error) {}, keys...)
	o.begin(o.Clients[0]).lock(o.other, keyspace.Exclusive, 0, func(error) {})
	o.run(3 * time.Second)
	o.Nodes[63%len(o.Nodes)].Cost = 80 * time.Microsecond
	o.sever(o.Clients[0])
	o.run(2 * time.Second)
	if err := bystander.client.Holder.Err(&bystander.Txn, bystander.client.Clock()); err != nil || o.aborted+o.refused > 0 {
		t.Errorf("%v; the idle holder: %v", o, err)
	}
}

// roundTrips returns how many a call takes, to the nearest.
func (d *bed) roundTrips(t *testing.T, c *holder.Call, invalid error) int {
	x, began, took := d.begin(d.Clients[0]), d.Now, time.Duration(0)
	x.start(c, invalid, func(err error) {
		took = d.Now - began
		if err != nil {
			t.Error(err)
		}
		x.release()
	})
	d.run(time.Second)
	return int(took.Round(2*d.Latency) / (2 * d.Latency))
}

func TestHowManyRoundTripsACallThatSpansTakes(t *testing.T) {
	t.Parallel()
	d, c := newBed(1, 10*time.Millisecond), new(holder.Call)
	want := func(what string, trips int, invalid error) {
		if got := d.roundTrips(t, c, invalid); got != trips {
			t.Errorf("%s took %d round trips, want %d", what, got, trips)
		}
	}
	const x = keyspace.Exclusive
	keys := consecutive(0, 1000)
	want("15 keys", 1, c.SetLock(64, spread, x, false, keys[:15]))
	want("three tables", 1, c.SetLockAll(64, []holder.Request{{Table: 1, Mode: x, Keys: keys[:2]}, {Table: spread, Mode: x, Keys: keys}, {Table: 2, Mode: x, Keys: keys}}))
	want("the whole table", 1, c.SetTable(64, spread, x))
	want("all that are available", 1, c.SetAvailable(64, spread, x, 1000, keys))

	d.begin(d.Clients[1]).lockSpread(x, func(error) {}, slices.Concat(keys[2:900], keys[901:990])...)
	d.run(time.Second)
	want("five of the few that are available", 3, c.SetAvailable(64, spread, x, 5, keys))
	if first := []keyspace.Key{keys[0], keys[1], keys[900], keys[990], keys[991]}; !slices.Equal(c.Picked, first) {
		t.Errorf("it took %v, want %v", c.Picked, first)
	}
}

func TestAnUncontendedCallOfManyKeysTakesOneRoundTrip(t *testing.T) {
	t.Parallel()
	d, c := newBed(1, 10*time.Millisecond), new(holder.Call)
	if got := d.roundTrips(t, c, c.SetLock(64, 1, keyspace.Exclusive, false, consecutive(0, 10_000))); got != 1 {
		t.Errorf("it took %d round trips", got)
	}
}

// Each of its keys always has a holder and a queue, and the calls for one key are never short of their turn.
func TestAWideCallAmongHotKeysDoesNotStarve(t *testing.T) {
	t.Parallel()
	d, keys, granted := newBed(1, time.Millisecond), keysInEveryShard()[:16], false
	var take func(keyspace.Key)
	take = func(k keyspace.Key) {
		x := d.begin(d.anyClient())
		x.lockSpread(keyspace.Exclusive, func(error) { x.release(); take(k) }, k)
	}
	for _, k := range slices.Repeat(keys, 3) {
		take(k)
	}
	d.run(20 * time.Millisecond)
	d.begin(d.Clients[0]).lockSpread(keyspace.Exclusive, func(err error) { granted = err == nil }, keys...)
	d.run(100 * time.Millisecond)
	if !granted {
		t.Error("it has not been granted")
	}
}

// The call has all its parts for good, and only doubt about another shard keeps it from returning. It waits for no lock,
// and if it yielded it would leave its keys behind.
func TestACallThatIsHeldUpOnlyByDoubtDoesNotYield(t *testing.T) {
	t.Parallel()
	d := newBed(1, time.Millisecond)
	x, blocker, rival := d.begin(d.Clients[0]), d.begin(d.Clients[1]), d.begin(d.Clients[2])
	x.MayYield = true
	earlier, first, lead := keyIn(0, 0), keyIn(1, 0), keyIn(2, 0)
	x.lockSpread(keyspace.Exclusive, ignore, earlier)
	d.run(10 * time.Millisecond)
	d.Partition(x.client.Host, d.Nodes[0].Host, 900*time.Millisecond)
	d.run(550 * time.Millisecond)
	blocker.lockSpread(keyspace.Exclusive, ignore, lead)
	d.run(5 * time.Millisecond)
	returned, outcome := false, error(nil)
	x.lockSpread(keyspace.Exclusive, func(err error) { returned, outcome = true, err }, first, lead)
	d.run(5 * time.Millisecond)
	blocker.release()
	d.run(20 * time.Millisecond)
	if returned {
		t.Fatalf("it returned in doubt: %v", outcome)
	}
	rival.lockSpread(keyspace.Exclusive, ignore, first)
	d.run(2 * time.Second)
	if !returned || outcome != nil {
		t.Errorf("returned %v, with %v", returned, outcome)
	}
}

// A reads a key through LockAll, beside many readers who stay, and its connections then break.
// Later A waits for B, and B wants to write that key.
func TestACycleThroughAPartIsBrokenBehindAnyNumberOfHolders(t *testing.T) {
	t.Parallel()
	for _, readers := range []struct {
		before, after int
		mode          keyspace.Mode // A's
	}{{4000, 0, keyspace.Shared}, {4100, 0, keyspace.Shared}, {6000, 6000, keyspace.KeyShare}} {
		d := newBed(1, time.Millisecond)
		tables, key := d.apart(3), []keyspace.Key{keyspace.Int(1)}
		read := func(n int) {
			for range n {
				d.begin(d.Clients[2]).lock(tables[0], keyspace.KeyShare, 1, func(error) {})
			}
			d.run(time.Second)
		}
		a, b, all := d.begin(d.Clients[0]), d.begin(d.Clients[1]), new(holder.Call)
		read(readers.before)
		a.start(all, all.SetLockAll(64, []holder.Request{
			{Table: keyspace.Table(tables[0]), Mode: readers.mode, Keys: key},
			{Table: keyspace.Table(tables[1]), Mode: readers.mode, Keys: key},
		}), func(error) {})
		d.run(10 * time.Millisecond)
		d.sever(a.client)
		d.take(a, tables[0], 2)
		d.take(b, tables[2], 1)
		read(readers.after)

		a.lock(tables[2], keyspace.Exclusive, 1, func(error) {})
		b.lock(tables[0], keyspace.Exclusive, 1, func(error) {})
		d.run(wire.CycleBound)
		if !a.lost() && !b.lost() {
			t.Errorf("among the readers %+v, a cycle of two still stands", readers)
		}
	}
}

// The call has found every shard taken twice, and has given all those places up but the first. Then all of them come free at once.
func TestACallWhoseShardsHaveAllComeFreeTakesFewRoundTrips(t *testing.T) {
	t.Parallel()
	const roundTrip = time.Millisecond
	d := newBed(1, roundTrip)
	var keys []keyspace.Key
	for shard := range 64 {
		keys = append(keys, keyIn(shard, 0))
	}
	txns, granted := make([]*txn, 2), make([]bool, 2)
	for i := range txns {
		txns[i] = d.begin(d.Clients[i])
		c := new(holder.Call)
		txns[i].start(c, c.SetLock(64, spread, keyspace.Exclusive, false, keys), func(err error) { granted[i] = must(true, err) })
		d.run(10 * roundTrip)
	}
	released := d.Now
	for txns[0].release(); !granted[1]; {
		d.Step()
	}
	if took := d.Now - released; took > 5*roundTrip {
		t.Errorf("it took %d round trips after its keys came free", took/roundTrip)
	}
}
