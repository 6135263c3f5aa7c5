//go:build unix

package world

import (
	"errors"
	"testing"
	"time"

	"rowlock/internal/core/deadlock"
	"rowlock/internal/core/holder"
	"rowlock/internal/core/keyspace"
	"rowlock/internal/net/wire"
)

func (t *txn) prepare(name string, then func(error)) {
	c := new(holder.Call)
	t.start(c, c.SetPrepare(name), then)
}

// attach does what Client.Attach does.
func (t *txn) attach(name string, then func(error)) {
	c := new(holder.Call)
	t.start(c, c.SetAttach(name), func(err error) {
		if err != nil {
			t.client.Holder.Leave(&t.Txn, err, t.client.Clock())
			t.release()
		}
		then(err)
	})
}

// outcomeOf runs the world until a call that takes a name has returned.
func (d *bed) outcomeOf(call func(string, func(error)), name string) (outcome error) {
	returned := false
	for call(name, func(err error) { outcome, returned = err, true }); !returned; {
		d.Step()
	}
	return outcome
}

// prepared returns a transaction that holds key 1 of the tables.
func (d *bed) prepared(c *Client, name string, tables ...int) *txn {
	t := d.begin(c)
	for _, table := range tables {
		d.take(t, table, 1)
	}
	return must(t, d.outcomeOf(t.prepare, name))
}

func (d *bed) freeOf(tables []int) (free int) {
	for _, table := range tables {
		if d.canTake(keyspace.Table(table), keyspace.Int(1)) {
			free++
		}
	}
	return free
}

// unmarkLost is the operator's word, without the closure that keeps rivals out.
func (d *bed) unmarkLost() {
	for shard := range d.Shards {
		if d.Lost(shard) {
			d.Unmark(shard)
		}
	}
}

func newBedWithStandbys() *bed {
	d := newBed(1, time.Millisecond)
	d.nameStandbys()
	return d
}

func TestPreparedLocksOutliveTheirClientAndEachOwner(t *testing.T) {
	d := newBedWithIdleLimit(1, time.Millisecond, time.Second)
	d.nameStandbys()
	tables := d.apart(4)
	a := d.prepared(d.Clients[0], "x", tables[:2]...)
	d.take(a, tables[2], 1)
	waiter := d.begin(d.Clients[2])
	waiter.lock(tables[0], keyspace.Exclusive, 1, func(error) { waiter.release() })
	if d.run(3 * time.Second); a.Cause() != nil {
		t.Fatal(a.Cause())
	}
	d.Crash(&a.client.Process, false)
	for _, shard := range []int{tables[0], tables[2], wire.Home("x", 64)} {
		d.Crash(&d.etcd.shards[shard].owner.node.Process, true)
		d.run(3 * time.Second)
	}
	b := d.begin(d.Clients[1])
	if err := d.outcomeOf(b.attach, "x"); err != nil || b.Locked() != 3 || b.PreparedID() != a.PreparedID() {
		t.Fatalf("Attach got %d keys, and %v", b.Locked(), err)
	}
	if d.take(b, tables[3], 1); d.freeOf(tables) > 0 {
		t.Fatal("a key is free")
	}
	b.release()
	if d.run(100 * time.Millisecond); d.freeOf(tables) != len(tables) {
		t.Error("a key is still held")
	}
	if err := d.outcomeOf(d.begin(d.Clients[1]).attach, "x"); !errors.Is(err, holder.ErrNotFound) {
		t.Errorf("after the release Attach got %v", err)
	}
}

func TestANameThatIsInUseIsRefusedAndChangesNothing(t *testing.T) {
	d := newBedWithStandbys()
	a, b := d.prepared(d.Clients[0], "x", 1), d.begin(d.Clients[1])
	d.take(b, 2, 1)
	if err := d.outcomeOf(b.prepare, "x"); !errors.Is(err, holder.ErrInvalid) {
		t.Fatalf("got %v", err)
	}
	d.take(b, 3, 1)
	a.release()
	d.run(100 * time.Millisecond)
	if err := d.outcomeOf(b.prepare, "x"); err != nil {
		t.Errorf("once the name was free: %v", err)
	}
}

func TestAttachReturnsOnlyOnceTheEarlierClientTrustsNothingAndThatOneFreesNothing(t *testing.T) {
	for name, next := range map[string]int{"another client, while the first is cut off": 1, "the same client": 0} {
		t.Run(name, func(t *testing.T) {
			d := newBedWithStandbys()
			tables := d.apart(2)
			a, b := d.prepared(d.Clients[0], "x", tables...), d.begin(d.Clients[next])
			if b.client != a.client {
				d.Partition(a.client.Host, ^a.client.Host, time.Second)
			}
			if err := d.outcomeOf(b.attach, "x"); err != nil || a.Trusted(a.client.Clock()) {
				t.Fatalf("Attach got %v, and the earlier client's trust runs: %t", err, err == nil)
			}
			a.release()
			if d.run(3 * time.Second); !errors.Is(a.Cause(), holder.ErrAborted) || b.Cause() != nil || d.freeOf(tables) > 0 {
				t.Errorf("the earlier one has ended with %v, the later with %v, and %d keys are free", a.Cause(), b.Cause(), d.freeOf(tables))
			}
		})
	}
}

func TestAttachTellsOfALostShardAndFreesTheRest(t *testing.T) {
	for name, lost := range map[string]int{"one with locks": 1, "the name's home": wire.Home("x", 64)} {
		t.Run(name, func(t *testing.T) {
			d := newBedWithStandbys()
			tables := d.apart(5)
			d.Crash(&d.prepared(d.Clients[0], "x", tables...).client.Process, false)
			d.Crash(&d.etcd.incarnations[d.etcd.shards[lost].Standby].node.Process, true)
			d.Crash(&d.etcd.shards[lost].owner.node.Process, true)
			if d.run(5 * time.Second); !d.Lost(lost) {
				t.Fatal("the shard has an owner")
			}
			d.unmarkLost()
			d.run(3 * time.Second)
			if err := d.outcomeOf(d.begin(d.Clients[1]).attach, "x"); !errors.Is(err, holder.ErrAborted) {
				t.Fatalf("got %v", err)
			}
			if d.run(100 * time.Millisecond); d.freeOf(tables) != len(tables) {
				t.Error("a key is still held")
			}
		})
	}
}

func TestPrepareWaitsForAStandby(t *testing.T) {
	d := newBed(1, time.Millisecond)
	a := d.begin(d.Clients[0])
	d.take(a, 1, 1)
	if err := d.outcomeOf(a.prepare, "x"); !errors.Is(err, holder.ErrUnavailable) {
		t.Fatalf("without a standby it got %v", err)
	}
	d.After(time.Second, func() { d.Standbys = true })
	if err := d.outcomeOf(a.prepare, "x"); err != nil || !d.isAtStandby(a, 1) {
		t.Errorf("its repeat got %v", err)
	}
}

func TestAPreparedTransactionIsNoVictim(t *testing.T) {
	for name, both := range map[string]bool{"the other is stronger": false, "the other is prepared too": true} {
		t.Run(name, func(t *testing.T) {
			d := newBedWithStandbys()
			tables := d.apart(2)
			other := d.begin(d.Clients[1])
			other.Priority = 1<<63 - 1
			d.take(other, tables[1], 1, 2, 3)
			a, loser := d.prepared(d.Clients[0], "x", tables[0]), other
			if both {
				loser = must(a, d.outcomeOf(other.prepare, "y"))
			}
			got := map[*txn]error{}
			a.lock(tables[1], keyspace.Exclusive, 1, func(err error) { got[a] = err })
			other.lock(tables[0], keyspace.Exclusive, 1, func(err error) { got[other] = err })
			d.run(wire.CycleBound)
			if !errors.Is(got[loser], deadlock.Err) || errors.Is(got[a], deadlock.Err) != both || a.Cause() != nil || d.freeOf(tables) > 0 {
				t.Errorf("the prepared one got %v and has ended with %v; the other got %v", got[a], a.Cause(), got[other])
			}
		})
	}
}

func TestAKillDuringAnAttachFreesNothingBeforeTheEarlierClientsHeldUntil(t *testing.T) {
	d := newBedWithStandbys()
	tables, c := d.apart(1), d.Clients[0]
	earlier, later := d.prepared(c, "night", tables...), d.begin(d.Clients[1])
	until := must(c.Holder.HeldUntil(&earlier.Txn, c.Clock()))
	later.attach("night", func(error) { later.release() })
	d.run(20 * time.Millisecond)
	killAt(earlier.PreparedID(), d.Nodes...)
	if d.run(20 * time.Millisecond); c.Clock() >= until || d.freeOf(tables) > 0 {
		t.Error("its lock has gone too soon")
	}
	if d.run(time.Second); d.freeOf(tables) == 0 {
		t.Error("its lock has outlasted the kill")
	}
}

func TestAMoveAfterAKillDuringAnAttachFreesNothingBeforeTheEarlierClientsHeldUntil(t *testing.T) {
	d := newBedWithStandbys()
	d.SetLease(2 * time.Second)
	d.run(time.Second)
	tables, c := d.apart(2), d.Clients[0]
	earlier, later := d.prepared(c, "night", tables[0]), d.begin(d.Clients[1])
	until := must(c.Holder.HeldUntil(&earlier.Txn, c.Clock()))
	later.attach("night", func(error) { later.release() })
	d.run(20 * time.Millisecond)
	killAt(earlier.PreparedID(), d.Nodes...)
	d.run(20 * time.Millisecond)
	d.Move(tables[0], d.etcd.shards[tables[1]].owner.node, func(_, _ *Node) {})
	if d.run(until.Sub(c.Clock()) - 100*time.Millisecond); c.Clock() >= until || d.entries(earlier, tables[0]) == 0 {
		t.Error("its lock has gone too soon")
	}
	if d.run(time.Second); d.freeOf(tables[:1]) == 0 {
		t.Error("its lock has outlasted the kill")
	}
}

func killAt(id deadlock.TxnID, nodes ...*Node) {
	for _, n := range nodes {
		n.After(0, func() { n.Owner.Kill(id, "killed", n.Clock()) })
	}
}

func TestNothingStaysOfAKilledTransactionWhoseClientHadALongLease(t *testing.T) {
	d := newBedWithStandbys()
	c := d.AddClient(time.Hour)
	d.run(time.Second)
	x := d.prepared(c, "night", d.apart(1)...)
	d.Crash(&c.Process, false)
	killAt(x.PreparedID(), d.Nodes...)
	d.run(3 * time.Second)
	for _, n := range d.Nodes {
		if left := n.Owner.Stats(n.Clock()).Txns; left > 0 {
			t.Errorf("%s has %d branches", n.Name, left)
		}
	}
}

// Its call has timed out, and the verdict is on the way as it prepares.
func TestAVictimOfAPrepareThatIsUnderWayFreesAllItsLocks(t *testing.T) {
	d := newBedWithStandbys()
	home := wire.Home("night", 64)
	other := (home + 1) % 64
	victim, winner, call := d.begin(d.Clients[0]), d.begin(d.Clients[1]), new(holder.Call)
	winner.Priority = 1
	d.take(victim, home, 1)
	d.take(victim, other, 1)
	d.take(winner, home, 2)
	victim.start(call, call.SetLock(64, keyspace.Table(home), keyspace.Exclusive, false, consecutive(2, 1)), func(error) {
		victim.prepare("night", func(error) { victim.release() })
	})
	victim.timeOut(call, 50*time.Millisecond)
	d.connection(victim.client, d.etcd.shards[other].owner.node).down.held = d.Now + 90*time.Millisecond
	winner.lock(other, keyspace.Exclusive, 1, ignore)
	if d.run(200 * time.Millisecond); !errors.Is(victim.Cause(), deadlock.Err) || !d.canTake(keyspace.Table(home), keyspace.Int(1)) {
		t.Errorf("it has ended with %v, and keeps its lock at its name's home", victim.Cause())
	}
}

func TestAnAttachThatFindsNoLockMemoryIsToldSo(t *testing.T) {
	d := newBedWithStandbys()
	home := wire.Home("night", 64)
	full, added := (home+1)%64, (home+3)%64 // a neighbour would add no bytes to the list
	x, n := d.prepared(d.Clients[0], "night", full), d.etcd.shards[full].owner.node
	d.Partition(x.client.Host, n.Host, time.Minute) // so that its list there stays short
	x.lock(added, keyspace.Exclusive, 1, ignore)
	d.run(50 * time.Millisecond)
	n.memory.Reserve(n.memory.Left())
	if err := d.outcomeOf(d.begin(d.Clients[1]).attach, "night"); !errors.Is(err, holder.ErrLimit) {
		t.Errorf("it returns %v", err)
	}
}

func TestAnAttachedTransactionLendsItsFirstClientsLeaseToNoOtherInAFailover(t *testing.T) {
	d := newBedWithStandbys()
	patient, dead := d.AddClient(time.Hour), d.Clients[0]
	d.run(time.Second)
	tables := d.apart(1)
	d.prepared(patient, "night", tables[0])
	must(0, d.outcomeOf(d.begin(dead).attach, "night"))
	other := d.begin(dead)
	other.Durable = true
	d.take(other, tables[0], 77)
	d.Crash(&dead.Process, true)
	d.Crash(&d.etcd.shards[tables[0]].owner.node.Process, false)
	granted := false
	d.begin(d.Clients[1]).lock(tables[0], keyspace.Exclusive, 77, func(err error) { granted = err == nil })
	if d.run(5 * time.Second); !granted {
		t.Error("the dead client's lock has outlasted its lease")
	}
}

// Rules 16.1 and 27.6. The earlier client fails during a call to shards that are new to the transaction, one of whose parts waits.
func TestReleaseAfterAttachFreesWhatAnUnfinishedCallTookInANewShard(t *testing.T) {
	t.Parallel()
	for _, after := range []time.Duration{time.Millisecond, 3 * time.Millisecond, 5 * time.Millisecond, 20 * time.Millisecond} {
		d := newBedWithStandbys()
		tables := d.apart(3)
		a, b := d.prepared(d.Clients[0], "x", tables[0]), d.begin(d.Clients[1])
		inWay := d.begin(d.Clients[2])
		d.take(inWay, tables[2], 1)
		a.launch(lockAllOf(exclusively(keyspace.Table(tables[1]), consecutive(1, 1)), exclusively(keyspace.Table(tables[2]), consecutive(1, 1))))
		d.run(after)
		d.Pause(&a.client.Process, time.Minute)
		inWay.release()
		must(0, d.outcomeOf(b.attach, "x"))
		b.release()
		if d.run(3 * time.Second); d.freeOf(tables) != len(tables) {
			t.Errorf("with a pause after %v, a key is still held", after)
		}
	}
}

// Rules 18.3 and 18.7.
func TestAPreparedTransactionGoesOnWithoutANewShardThatStaysAway(t *testing.T) {
	t.Parallel()
	d := newBedWithStandbys()
	home := wire.Home("x", 64)
	a, owner := d.prepared(d.Clients[0], "x", home), d.etcd.shards[(home+1)%64].owner.node
	d.Partition(a.client.Host, owner.Host, time.Minute)
	_, outcome := a.launch(lockAllOf(exclusively(keyspace.Table(home+1), consecutive(1, 1))))
	if d.run(wire.LongestDoubt + time.Second); !errors.Is(*outcome, holder.ErrUnavailable) || a.Cause() != nil {
		t.Errorf("the call: %v; the transaction: %v", *outcome, a.Cause())
	}
	_, outcome = a.launch(lockAllOf(exclusively(keyspace.Table(home), consecutive(2, 1))))
	if d.run(time.Second); *outcome != nil {
		t.Errorf("a call to a shard that is there: %v", *outcome)
	}
}

// Rules 13.1 and 27.2.
func TestAWaitThatEndedWithItsClientsLeaseStaysEndedThroughAFailover(t *testing.T) {
	t.Parallel()
	d := newBedWithStandbys()
	dead, healthy := d.prepared(d.Clients[0], "x", 1), d.begin(d.Clients[1])
	d.take(healthy, 1, 2)
	dead.lock(1, keyspace.Exclusive, 2, ignore)
	d.run(500 * time.Millisecond)
	d.Crash(&dead.client.Process, true)
	d.run(3 * time.Second)
	_, outcome := healthy.launch(lockAllOf(exclusively(1, consecutive(1, 1))))
	d.run(time.Second)
	d.Crash(&d.etcd.shards[1].owner.node.Process, true)
	if d.run(4 * time.Second); *outcome != errStillOut {
		t.Errorf("its call has ended with %v", *outcome)
	}
}

// Rule 27.1. The loss of that one node would cost the transaction all its other locks too.
func TestAPreparedTransactionEntersNoShardWithoutAStandby(t *testing.T) {
	t.Parallel()
	d, home := newBed(1, time.Millisecond), wire.Home("x", 64)
	d.etcd.After(0, func() {
		d.etcd.propose(home)
		d.etcd.publish()
	})
	a, bare := d.prepared(d.Clients[0], "x", home), (home+1)%64
	lock := lockAllOf(exclusively(keyspace.Table(bare), consecutive(1, 1)))
	_, outcome := a.launch(lock)
	if d.run(wire.LongestDoubt + time.Second); !errors.Is(*outcome, holder.ErrUnavailable) || a.Cause() != nil {
		t.Fatalf("the call: %v; the transaction: %v", *outcome, a.Cause())
	}
	_, outcome = a.launch(lock)
	d.run(time.Second)
	d.nameStandbys()
	if d.run(time.Second); *outcome != nil || !d.isAtStandby(a, bare) {
		t.Errorf("once there is a standby: %v", *outcome)
	}
}

// Rules 2.2 and 27.4. A branch whose only call has failed can still have that call's coarsened range.
func TestANameThatIsInUseReleasesNoBranch(t *testing.T) {
	t.Parallel()
	d := newBedWithStandbys()
	table := (wire.Home("x", 64) + 1) % 64
	d.prepared(d.Clients[0], "x")
	b, inWay, owner := d.begin(d.Clients[1]), d.begin(d.Clients[2]), d.etcd.shards[table].owner.node
	d.take(inWay, table, 1)
	call, _ := b.launch(lockAllOf(exclusively(keyspace.Table(table), consecutive(1, 1))))
	b.timeOut(call, 50*time.Millisecond)
	d.run(100 * time.Millisecond)
	before := owner.Owner.Stats(owner.Clock()).Txns
	err := d.outcomeOf(b.prepare, "x")
	if d.run(100 * time.Millisecond); !errors.Is(err, holder.ErrInvalid) || owner.Owner.Stats(owner.Clock()).Txns != before {
		t.Errorf("Prepare got %v, and %d of %d branches are left", err, owner.Owner.Stats(owner.Clock()).Txns, before)
	}
}

// Rule 27.6. The earlier client has made a branch that no other lists, so the Release does not reach it.
func TestAnEmptyBranchThatOutlivesTheReleaseIsNoLoss(t *testing.T) {
	t.Parallel()
	d := newBedWithStandbys()
	home := wire.Home("x", 64)
	a, b := d.prepared(d.Clients[0], "x", home), d.begin(d.Clients[1])
	d.take(d.begin(a.client), (home+1)%64, 2) // so that it is connected
	a.lock((home+1)%64, keyspace.Exclusive, 1, ignore)
	d.run(time.Millisecond / 2)
	d.Pause(&a.client.Process, time.Minute)
	must(0, d.outcomeOf(b.attach, "x"))
	b.release()
	d.run(3 * time.Second)
	if err := d.outcomeOf(d.begin(d.Clients[1]).attach, "x"); !errors.Is(err, holder.ErrNotFound) {
		t.Errorf("after the release Attach got %v", err)
	}
}

// Rules 16.1 and 18.5. A caller of the public API asks while it trusts its locks, and its request is held up.
func TestAReleaseThatWasCalledUnderTrustSucceedsHoweverLateItStarts(t *testing.T) {
	t.Parallel()
	for _, prepared := range []bool{false, true} {
		for _, late := range []time.Duration{0, 2 * time.Second} {
			d := newBedWithStandbys()
			tables, a := d.apart(5), d.begin(d.Clients[0])
			for _, table := range tables {
				d.take(a, table, 1)
			}
			if prepared {
				must(0, d.outcomeOf(a.prepare, "x"))
			}
			called, lost := a.client.Clock(), d.etcd.shards[tables[0]]
			d.Crash(&d.etcd.incarnations[lost.Standby].node.Process, false)
			for d.Crash(&lost.owner.node.Process, false); a.Cause() == nil; {
				d.Step()
				d.unmarkLost()
			}
			d.run(late)
			_, outcome := a.launch(func(c *holder.Call) error {
				c.SetRelease()
				c.Called = called
				return nil
			})
			if d.run(2 * time.Second); *outcome != nil || d.freeOf(tables) != len(tables) {
				t.Errorf("prepared: %t; %v after the news, Release got %v and freed %d keys", prepared, late, *outcome, d.freeOf(tables))
			}
		}
	}
}

// Rule 27.5. ErrLimit would say that nothing has changed, but the home has the name by then.
func TestPrepareWaitsForLockMemoryOnceItHasItsName(t *testing.T) {
	t.Parallel()
	d := newBedWithStandbys()
	a, full := d.begin(d.Clients[0]), (wire.Home("x", 64)+1)%64
	d.take(a, full, 1)
	memory := d.etcd.shards[full].owner.node.memory
	left := memory.Left()
	memory.Reserve(left)
	if err := d.outcomeOf(a.prepare, "x"); !errors.Is(err, holder.ErrUnavailable) {
		t.Fatalf("it got %v", err)
	}
	d.After(time.Second, func() { memory.Free(left) })
	if err := d.outcomeOf(a.prepare, "x"); err != nil {
		t.Errorf("its repeat got %v", err)
	}
}

func TestANewBranchIsListedThoughItsCallHasBeenGivenUp(t *testing.T) {
	t.Parallel()
	d := newBedWithStandbys()
	a, b, added := d.prepared(d.Clients[0], "x"), d.begin(d.Clients[1]), (wire.Home("x", 64)+1)%64
	call, _ := a.launch(lockAllOf(exclusively(keyspace.Table(added), consecutive(1, 1))))
	a.timeOut(call, time.Millisecond)
	d.run(time.Second)
	must(0, d.outcomeOf(b.attach, "x"))
	b.release()
	d.run(time.Second)
	if n := d.etcd.shards[added].owner.node; n.Owner.Stats(n.Clock()).Txns > 0 {
		t.Error("it has outlived the release")
	}
}

// A caller of the public API repeats a request whose answer is late. ErrInvalid would tell it that nothing is prepared.
func TestARepeatOfPrepareSucceedsBesideOtherCalls(t *testing.T) {
	t.Parallel()
	d := newBedWithStandbys()
	a := d.begin(d.Clients[0])
	d.take(a, 1, 1)
	_, first := a.launch(func(c *holder.Call) error { return c.SetPrepare("x") })
	d.run(time.Millisecond)
	err := d.outcomeOf(a.prepare, "x")
	if d.run(time.Millisecond); err != nil || *first != nil {
		t.Fatalf("the first got %v, and its repeat %v", *first, err)
	}
	d.take(d.begin(d.Clients[1]), 1, 2)
	a.lock(1, keyspace.Exclusive, 2, ignore)
	if err := d.outcomeOf(a.prepare, "x"); err != nil {
		t.Errorf("beside a call that waits, it got %v", err)
	}
}
