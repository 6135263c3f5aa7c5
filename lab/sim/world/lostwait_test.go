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

// A lostWait has a transaction with a long lease wait for a durable one, which is the weaker. Each holds key 1 of its table.
type lostWait struct {
	*bed
	waiter, holder *txn
	held, awaited  int // the waiter's tables
	call           *holder.Call
}

func newLostWait(keys int) lostWait {
	d := newBed(1, time.Millisecond)
	waiter := d.begin(d.AddClient(time.Minute))
	d.nameStandbys()
	tables := d.apart(2)
	s := lostWait{d, waiter, d.begin(d.Clients[0]), tables[0], tables[1], new(holder.Call)}
	s.holder.Durable, s.holder.Priority = true, -1
	d.take(waiter, s.held, 1)
	d.take(s.holder, s.awaited, 1)
	waiter.start(s.call, s.call.SetLockAll(64, []holder.Request{exclusively(keyspace.Table(s.awaited), consecutive(1, keys))}), ignore)
	d.run(20 * time.Millisecond)
	return s
}

func (s lostWait) failOver() { s.Crash(&s.etcd.shards[s.awaited].owner.node.Process, true) }

func (s lostWait) withdraw() {
	c := s.waiter.client
	c.After(0, func() { c.Holder.Withdraw(s.call, c.Clock()) })
}

func TestACycleThroughALostWaitEndsInTimeAtItsSilentClientsCost(t *testing.T) {
	for name, c := range map[string]struct {
		keys  int
		fault func(lostWait)
	}{
		"the owner fails": {1, lostWait.failOver},
		"the first searcher fails with it": {1, func(s lostWait) {
			s.Pause(&s.Nodes[0].first.coordinator.Process, time.Minute)
			s.failOver()
		}},
		"the cycle closes long afterwards": {1, func(s lostWait) {
			s.failOver()
			s.run(15 * time.Second)
		}},
		"its shard moves": {2000, func(s lostWait) {
			s.Move(s.awaited, s.etcd.shards[s.held].owner.node, func(_, _ *Node) {})
			s.run(100 * time.Millisecond)
		}},
	} {
		t.Run(name, func(t *testing.T) {
			s := newLostWait(c.keys)
			s.Pause(&s.waiter.client.Process, 20*time.Second)
			c.fault(s)
			s.wantCycleEnded(t, s.holder, s.held, 1)
			s.run(20 * time.Second)
			if s.holder.Cause() != nil || !isAborted(s.waiter) {
				t.Errorf("the waiter has ended with %v, and the holder with %v", s.waiter.Cause(), s.holder.Cause())
			}
		})
	}
}

func TestALostWaitThatIsOnNoCycleCostsNothing(t *testing.T) {
	s := newLostWait(1)
	s.Pause(&s.waiter.client.Process, 10*time.Second)
	s.failOver()
	s.begin(s.Clients[1]).lock(s.held, keyspace.Exclusive, 1, ignore)
	if s.run(12 * time.Second); s.waiter.Cause() != nil {
		t.Error(s.waiter.Cause())
	}
}

func TestALostWaitIsForgottenOnceItsClientHasReachedTheNextOwner(t *testing.T) {
	d := newBed(1, time.Millisecond)
	waiter, c := d.begin(d.AddClient(time.Minute)), new(holder.Call)
	d.nameStandbys()
	tables, durable := d.apart(2), d.begin(d.Clients[0])
	durable.Durable = true
	d.take(waiter, tables[0], 1)
	d.take(durable, tables[1], 1)
	waiter.start(c, c.SetLockAll(64, []holder.Request{exclusively(keyspace.Table(tables[1]), consecutive(1, 1))}), ignore)
	d.run(20 * time.Millisecond)
	d.Crash(&d.etcd.shards[tables[1]].owner.node.Process, true)
	waiter.client.After(0, func() { waiter.client.Holder.Withdraw(c, waiter.client.Clock()) })
	d.run(2 * time.Second)
	d.Pause(&waiter.client.Process, 5*time.Second)
	durable.lock(tables[0], keyspace.Exclusive, 1, ignore)
	if d.run(6 * time.Second); c.Err == nil || !isAborted(waiter) || durable.Cause() != nil {
		t.Errorf("its call has returned %v, and it has ended with %v", c.Err, waiter.Cause())
	}
}

func TestACycleOfPreparedTransactionsEndsInTimeThoughItsWeakestCannotHear(t *testing.T) {
	d := newBedWithStandbys()
	deaf := d.AddClient(time.Minute)
	d.run(time.Second)
	tables := d.apart(2)
	stronger, weaker := d.prepared(d.Clients[0], "a", tables[0]), d.prepared(deaf, "b", tables[1])
	d.take(stronger, tables[0], 2)
	weaker.lock(tables[0], keyspace.Exclusive, 1, ignore)
	d.run(100 * time.Millisecond)
	d.Pause(&deaf.Process, 20*time.Second)
	d.wantCycleEnded(t, stronger, tables[1], 1)
}

// Before it locks in another shard, a prepared transaction lists that in its others. One of those is away.
func TestAPreparedTransactionsCallThatWaitsForAnAbsentShardHidesNoCycle(t *testing.T) {
	d := newBedWithStandbys()
	tables, other := d.apart(3), d.begin(d.Clients[1])
	prepared := d.prepared(d.Clients[0], "a", tables[0], tables[1])
	d.take(other, tables[2], 1)
	d.LoseQuorum(time.Minute)
	d.Crash(&d.etcd.shards[tables[1]].owner.node.Process, true)
	prepared.lock(tables[2], keyspace.Exclusive, 1, ignore)
	d.wantCycleEnded(t, other, tables[0], 1)
}

// The owner is cut off from the coordinators, and still answers its clients until its lease ends.
func TestAWaitThatEndedAtAnIsolatedOwnerClosesNoCycle(t *testing.T) {
	s := newLostWait(1)
	owner := s.etcd.shards[s.awaited].owner.node
	s.Partition(owner.Host, ^(owner.Host | s.waiter.client.Host), time.Minute)
	s.withdraw()
	s.run(50 * time.Millisecond)
	s.failOver()
	s.holder.lock(s.held, keyspace.Exclusive, 1, ignore)
	if s.run(5 * time.Second); s.call.Err == nil || s.waiter.Cause() != nil || s.holder.Cause() != nil {
		t.Errorf("the call has returned %v, the waiter has ended with %v, and the holder with %v", s.call.Err, s.waiter.Cause(), s.holder.Cause())
	}
}

// The failover takes 1.4 s. The victim's client goes on renewing its lease, and hears no verdict.
func TestADeafVictimOfACycleThatHasMetAFailoverKeepsItsLocksOnlyWhileItTrustsThem(t *testing.T) {
	d := newBed(1, time.Millisecond)
	deaf := d.begin(d.AddClient(time.Minute))
	d.nameStandbys()
	tables, live := d.apart(2), d.begin(d.Clients[0])
	deaf.Durable, live.Durable, live.Priority = true, true, 1
	d.take(deaf, tables[0], 1)
	d.take(live, tables[1], 1)
	d.LoseQuorum(1350 * time.Millisecond)
	d.Crash(&d.etcd.shards[tables[1]].owner.node.Process, true)
	deaf.lock(tables[1], keyspace.Exclusive, 1, ignore)
	d.OnOrder = func(n *Node, o *wire.Order) {
		if o.Step == wire.Order_CUT {
			d.Deafen(n.Host, deaf.client.Host, time.Minute)
		}
	}
	d.wantCycleEnded(t, live, tables[0], 1)
}

// The standby has neither the verdict nor the wait that leads to the victim.
func TestACycleEndsInTimeThoughAFailoverBringsItsVictimBack(t *testing.T) {
	s := newLostWait(1)
	owner := s.etcd.shards[s.awaited].owner.node
	standby, _ := owner.Standby(s.awaited)
	s.Pause(&s.waiter.client.Process, 20*time.Second)
	s.Deafen(owner.Host, standby.Host|s.holder.client.Host, time.Minute)
	s.After(100*time.Millisecond, s.failOver)
	var verdicts int
	s.OnOrder = func(n *Node, o *wire.Order) {
		if n == owner && o.Step == wire.Order_CUT {
			verdicts++
		}
	}
	if s.wantCycleEnded(t, s.holder, s.held, 1); verdicts == 0 || s.holder.Cause() != nil {
		t.Errorf("after %d verdicts, the victim has not come back: %v", verdicts, s.holder.Cause())
	}
}

func TestALostWaitOfAPreparedTransactionAbortsNobody(t *testing.T) {
	d := newBedWithStandbys()
	paused := d.AddClient(time.Minute)
	d.run(time.Second)
	tables, live := d.apart(2), d.begin(d.Clients[0])
	live.Durable = true
	prepared := d.prepared(paused, "a", tables...)
	d.take(live, tables[1], 2)
	owner := d.etcd.shards[tables[1]].owner.node
	standby, _ := owner.Standby(tables[1])
	d.Deafen(owner.Host, standby.Host, time.Minute)
	prepared.lock(tables[1], keyspace.Exclusive, 2, ignore)
	d.run(50 * time.Millisecond)
	d.Pause(&paused.Process, 20*time.Second)
	d.Crash(&owner.Process, true)
	live.lock(tables[0], keyspace.Exclusive, 1, ignore)
	if d.run(3 * time.Second); live.Cause() != nil && !errors.Is(live.Cause(), deadlock.Err) {
		t.Error(live.Cause())
	}
}

// The waiter's client is paused before it can reach the next owner. Then the holder waits for it.
func TestALostWaitThatIsOverMakesNoVictim(t *testing.T) {
	isolate := func(s lostWait) { s.Partition(s.etcd.shards[s.awaited].owner.node.Host, Etcd, time.Minute) }
	for name, c := range map[string]struct{ before, after func(lostWait) }{
		"it is withdrawn at an isolated owner": {before: isolate},
		"an earlier call is still out": {before: func(s lostWait) {
			s.take(s.begin(s.Clients[1]), s.held, 2)
			s.withdraw()
			s.waiter.lock(s.held, keyspace.Exclusive, 2, ignore)
			s.run(20 * time.Millisecond)
			*s.call = holder.Call{}
			s.waiter.start(s.call, s.call.SetLock(64, keyspace.Table(s.awaited), keyspace.Exclusive, false, consecutive(1, 1)), ignore)
			s.run(50 * time.Millisecond)
			isolate(s)
		}},
		"its transaction is large": {before: func(s lostWait) {
			c := new(holder.Call)
			s.waiter.start(c, c.SetLock(64, keyspace.Table(s.held), keyspace.Exclusive, false, consecutive(2, keyspace.ManyKeys)), ignore)
			s.run(20 * time.Millisecond)
			isolate(s)
		}},
		"the shard of its lock then moves": {isolate, func(s lostWait) {
			s.Move(s.held, s.etcd.shards[s.apart(3)[2]].owner.node, func(_, _ *Node) {})
		}},
	} {
		t.Run(name, func(t *testing.T) {
			s := newLostWait(1)
			c.before(s)
			s.withdraw()
			s.run(10 * time.Millisecond)
			if s.Pause(&s.waiter.client.Process, 5*time.Second); c.after != nil {
				c.after(s)
			}
			s.wantNoVictim(t)
		})
	}
}

// wantNoVictim is for a waiter whose client is silent, and so loses the lock that the holder comes to wait for.
func (s lostWait) wantNoVictim(t *testing.T) {
	t.Helper()
	s.holder.lock(s.held, keyspace.Exclusive, 1, ignore)
	if s.run(6 * time.Second); !isAborted(s.waiter) || s.holder.Cause() != nil {
		t.Errorf("the waiter has ended with %v, and the holder with %v", s.waiter.Cause(), s.holder.Cause())
	}
}

func TestALostWaitMakesNoVictimOnceItsHolderHasUnlockedTheKey(t *testing.T) {
	s := newLostWait(1)
	s.take(s.holder, s.awaited, 2)
	s.Pause(&s.waiter.client.Process, 7*time.Second)
	s.failOver()
	s.run(2 * time.Second)
	c := new(holder.Call)
	s.holder.start(c, c.SetUnlock(64, keyspace.Table(s.awaited), 0, consecutive(1, 1)), func(err error) { must(0, err) })
	s.run(time.Second)
	s.wantNoVictim(t)
}

// Its client reaches no other owner. A searcher that is not first has just had a report, and would get the next in 20 ms.
func TestAllSearchersHearAtOnceThatAWaitForAMirroredHolderHasEnded(t *testing.T) {
	s := newLostWait(1)
	s.run(50 * time.Millisecond)
	s.Partition(s.waiter.client.Host, ^(s.waiter.client.Host | s.etcd.shards[s.awaited].owner.node.Host), 5*time.Second)
	other := s.begin(s.Clients[1])
	s.take(other, s.held, 2)
	other.lock(s.awaited, keyspace.Exclusive, 1, ignore)
	s.run(5 * time.Millisecond)
	s.withdraw()
	s.run(3 * time.Millisecond)
	s.failOver()
	s.wantNoVictim(t)
}

// The client dies before it hears that one part would coarsen, and so before it can ask for that again.
func TestACycleThroughAPartThatWouldCoarsenEndsInTimeThoughItsClientDies(t *testing.T) {
	d := newBed(1, time.Millisecond)
	large, small := d.begin(d.AddClient(time.Minute)), d.begin(d.Clients[0])
	d.run(time.Second)
	tables, full := d.apart(2), new(holder.Call)
	large.start(full, full.SetLock(64, keyspace.Table(tables[0]), keyspace.Exclusive, false, consecutive(2, 10_000)), ignore)
	d.take(large, tables[1], 2)
	d.take(small, tables[0], 1)
	d.run(20 * time.Millisecond)
	d.Deafen(^large.client.Host, large.client.Host, time.Minute)
	lockBoth(large, tables[0], tables[1], 1, ignore)
	d.run(20 * time.Millisecond)
	d.Crash(&large.client.Process, true)
	d.wantCycleEnded(t, small, tables[1], 2)
}

func TestAYoungWaitGoesToAllSearchersWhenItsKeyPassesToAMirroredHolder(t *testing.T) {
	d := newBed(1, time.Millisecond)
	waiter := d.begin(d.AddClient(time.Minute))
	d.nameStandbys()
	tables, short, durable := d.apart(2), d.begin(d.Clients[0]), d.begin(d.Clients[1])
	durable.Durable = true
	d.take(waiter, tables[0], 1)
	d.take(short, tables[1], 1)
	d.take(durable, tables[1], 2)
	for _, x := range []*txn{durable, waiter} {
		x.lock(tables[1], keyspace.Exclusive, 1, ignore)
		d.run(20 * time.Millisecond)
	}
	short.release()
	d.run(30 * time.Millisecond)
	d.Pause(&waiter.client.Process, 20*time.Second)
	d.Pause(&d.Nodes[0].first.coordinator.Process, time.Minute)
	d.Crash(&d.etcd.shards[tables[1]].owner.node.Process, true)
	d.wantCycleEnded(t, durable, tables[0], 1)
}

func TestACycleThroughALostWaitEndsInTimeThoughItsKeyHasChangedHands(t *testing.T) {
	s := newLostWait(1)
	s.Pause(&s.waiter.client.Process, 20*time.Second)
	s.failOver()
	s.holder.release()
	next := s.begin(s.Clients[1])
	s.take(next, s.awaited, 1)
	s.wantCycleEnded(t, next, s.held, 1)
}

// The waiter has two calls. The cycle through the one that is over is the shorter, and shares an edge with the other's.
func TestALostWaitThatIsOverHidesNoCycleThroughAnotherCall(t *testing.T) {
	s := newLostWait(1)
	third := s.begin(s.Clients[1])
	s.take(third, s.held, 2)
	s.take(s.holder, s.held, 3)
	s.waiter.lock(s.held, keyspace.Exclusive, 2, ignore)
	third.lock(s.held, keyspace.Exclusive, 3, ignore)
	s.Partition(s.etcd.shards[s.awaited].owner.node.Host, Etcd, time.Minute)
	s.withdraw()
	s.run(10 * time.Millisecond)
	s.Pause(&s.waiter.client.Process, 20*time.Second)
	s.run(3 * time.Second)
	s.wantCycleEnded(t, s.holder, s.held, 1)
}

func TestALostWaitThatIsOverMakesNoVictimThroughALaterLock(t *testing.T) {
	for name, keys := range map[string]int{"a thin grant": 1, "a branch": 100} {
		t.Run(name, func(t *testing.T) {
			s, c := newLostWait(1), new(holder.Call)
			s.Partition(s.etcd.shards[s.awaited].owner.node.Host, Etcd, time.Minute)
			s.withdraw()
			s.run(10 * time.Millisecond)
			s.held = s.apart(3)[2]
			s.waiter.start(c, c.SetLock(64, keyspace.Table(s.held), keyspace.Exclusive, false, consecutive(1, keys)), ignore)
			s.run(10 * time.Millisecond)
			s.Pause(&s.waiter.client.Process, 5*time.Second)
			s.wantNoVictim(t)
		})
	}
}

func TestACycleEndsInTimeThoughAMemberIsCutOffFromOneOwner(t *testing.T) {
	for _, isPrepared := range []bool{false, true} {
		d := newBedWithStandbys()
		tables, cut, other := d.apart(2), d.begin(d.Clients[0]), d.begin(d.Clients[1])
		cut.Durable = true
		d.take(cut, tables[0], 1)
		d.take(other, tables[1], 1)
		if isPrepared {
			d.take(cut, tables[1], 2)
			must(0, d.outcomeOf(cut.prepare, "a"))
		}
		d.Partition(cut.client.Host, d.etcd.shards[tables[1]].owner.node.Host, time.Minute)
		outcome := cut.outcomeOf(tables[1], 1)
		other.lock(tables[0], keyspace.Exclusive, 1, ignore)
		if d.run(wire.CycleBound); !errors.Is(*outcome, holder.ErrUnavailable) || other.Cause() != nil {
			t.Errorf("prepared: %v; its call got %v, and the other has ended with %v", isPrepared, *outcome, other.Cause())
		}
	}
}
