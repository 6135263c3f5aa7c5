//go:build unix

package world

import (
	"errors"
	"slices"
	"testing"
	"time"

	"rowlock/internal/core/held"
	"rowlock/internal/core/holder"
	"rowlock/internal/core/keyspace"
	"rowlock/internal/net/wire"
	"rowlock/lab/suite"
)

// The range that x queues behind waits for a holder that waits for x. That queue would seem to move for as long as idle stays.
func TestACallBehindAnAwaitedRangeYieldsToAnIdleHolderOfItsKey(t *testing.T) {
	t.Parallel()
	d := newBed(1, time.Millisecond)
	idle, x, middle, reader := d.begin(d.Clients[0]), d.begin(d.Clients[1]), d.begin(d.Clients[2]), d.begin(d.Clients[3])
	x.MayYield = true
	idle.lock(0, keyspace.Shared, 12, ignore)
	d.run(200 * time.Millisecond)
	x.lock(1, keyspace.Exclusive, 1, ignore)
	middle.lock(0, keyspace.Exclusive, 6, ignore)
	d.run(5 * time.Millisecond)
	middle.lock(1, keyspace.Exclusive, 1, ignore)
	reader.lockRange(0, keyspace.Shared, 6, 12, ignore)
	d.run(5 * time.Millisecond)
	for i := range 64 { // holders pass the range until it is overdue
		passer := d.begin(d.Clients[4])
		passer.lock(2, keyspace.Exclusive, i, func(error) { passer.lock(0, keyspace.Exclusive, 7+i%5, func(error) { passer.release() }) })
	}
	d.run(40 * time.Millisecond)

	var outcome error
	x.lock(0, keyspace.Exclusive, 12, func(err error) { outcome = err })
	d.run(time.Second)
	if !errors.Is(outcome, holder.ErrYield) {
		t.Errorf("the call has not yielded: %v", outcome)
	}
}

// The holder's client gives back its only part in a shard while another grant is on its way from there.
// So the owner never sees it hold nothing, and must be told that it waits no more.
func TestACallYieldsToAnIdleHolderThatWasGrantedItsKeyAsItStoppedWaiting(t *testing.T) {
	t.Parallel()
	const ms = time.Millisecond
	d := newBed(1, ms)
	tables, rival, idle, x := d.apart(3), d.begin(d.Clients[0]), d.begin(d.Clients[1]), d.begin(d.Clients[2])
	slices.Sort(tables)
	d.take(rival, tables[1], 1)
	var requests []holder.Request
	for _, table := range tables[:2] {
		requests = append(requests, holder.Request{Table: keyspace.Table(table), Mode: keyspace.Exclusive, Keys: []keyspace.Key{keyspace.Int(1)}})
	}
	both := new(holder.Call)
	idle.start(both, both.SetLockAll(64, requests), ignore)
	d.run(10 * ms)
	idle.lock(tables[0], keyspace.Exclusive, 2, ignore)
	idle.timeOut(both, ms/10)
	d.run(10 * ms)

	x.MayYield = true
	d.take(x, tables[2], 1)
	var outcome error
	x.lock(tables[0], keyspace.Exclusive, 2, func(err error) { outcome = err })
	d.begin(d.Clients[3]).lock(tables[2], keyspace.Exclusive, 1, ignore)
	if d.run(time.Second); !errors.Is(outcome, holder.ErrYield) {
		t.Errorf("the call has not yielded: %v", outcome)
	}
}

// A connection that ends while it is not in use is made again only when it is needed, and takes as long as a first one.
func TestNobodyYieldsToAShardThatOnlyHasToBeDialledAgain(t *testing.T) {
	t.Parallel()
	for seed := range uint64(5) { // ticks fall differently
		d := newBed(seed, 22*time.Millisecond)
		k := d.connection(d.Clients[0], d.etcd.shards[1].owner.node)
		k.up.sever(0)
		k.down.sever(0)
		d.run(time.Second)

		x := d.begin(d.Clients[0])
		x.MayYield = true
		outcome := errors.New("it has not returned")
		x.lock(0, keyspace.Exclusive, 1, func(error) {
			d.begin(d.Clients[1]).lock(0, keyspace.Exclusive, 1, ignore)
			x.lock(1, keyspace.Exclusive, 1, func(err error) { outcome = err })
		})
		d.run(time.Second)
		if outcome != nil {
			t.Errorf("seed %d: %v", seed, outcome)
		}
	}
}

// The client pauses for too short a time to matter to a lease.
func TestNobodyYieldsToAShardForAPauseDuringItsFirstDial(t *testing.T) {
	t.Parallel()
	const ms = time.Millisecond
	for _, pause := range []time.Duration{70 * ms, 100 * ms, 130 * ms, 160 * ms} {
		d := newBed(1, 10*ms)
		k := d.connection(d.Clients[0], d.etcd.shards[1].owner.node)
		k.up.sever(0)
		k.down.sever(0)
		d.run(time.Second)

		x := d.begin(d.Clients[0])
		x.MayYield = true
		outcome := errors.New("it has not returned")
		x.lock(0, keyspace.Exclusive, 1, func(error) {
			d.begin(d.Clients[1]).lock(0, keyspace.Exclusive, 1, ignore)
			x.lock(1, keyspace.Exclusive, 1, func(err error) { outcome = err })
			d.After(ms, func() { d.Pause(&x.client.Process, pause) })
		})
		d.run(time.Second)
		if outcome != nil {
			t.Errorf("after a pause of %v: %v", pause, outcome)
		}
	}
}

// The client knows that it hears nothing from the owner, so it has no reason to think that the calls stand in a queue.
func TestCallsOnASilentConnectionCostNoDetectionMessage(t *testing.T) {
	t.Parallel()
	d := newBed(1, time.Millisecond)
	client, node := d.Clients[0], d.etcd.shards[0].owner.node
	d.begin(client).lock(0, keyspace.Exclusive, 0, ignore) // so that renewals are owed
	x, granted := d.begin(client), 0
	x.lock(1, keyspace.Exclusive, 0, ignore)
	d.run(10 * time.Millisecond)
	d.Deafen(node.Host, client.Host, 900*time.Millisecond)
	d.run(700 * time.Millisecond)

	d.messages = 0
	for key := range 2 {
		x.lock(0, keyspace.Exclusive, 1+key, func(err error) {
			if err == nil {
				granted++
			}
		})
	}
	d.run(150 * time.Millisecond)
	if d.messages > 0 {
		t.Errorf("%d detection messages", d.messages)
	}
	d.run(2 * time.Second)
	if granted != 2 {
		t.Errorf("%d of the 2 calls were granted", granted)
	}
}

// The grant wins the race with the withdrawal, but its trust has run out when the client reads it. Whoever wants that key
// is then waiting for the call itself, which is no longer behind anything.
func TestACallThatIsWithdrawnDoesNotYieldForItsOwnGrant(t *testing.T) {
	t.Parallel()
	d := newBed(1, time.Millisecond)
	client := d.Clients[1]
	idle, x := d.begin(d.Clients[0]), d.begin(client)
	x.MayYield = true
	idle.lock(0, keyspace.Exclusive, 0, ignore)
	x.lock(1, keyspace.Exclusive, 0, ignore)
	d.run(200 * time.Millisecond)
	call, outcome := new(holder.Call), errors.New("it has not returned")
	x.start(call, call.SetLock(64, 0, keyspace.Exclusive, false, []keyspace.Key{keyspace.Int(0)}), func(err error) { outcome = err })
	d.run(50 * time.Millisecond)

	client.After(0, func() { client.Holder.Withdraw(call, client.Clock()) })
	d.Deafen(client.Host, d.Nodes[0].Host, 200*time.Millisecond)
	d.After(time.Millisecond, func() { d.Pause(&client.Process, 600*time.Millisecond) })
	idle.release()
	passedOn := false
	d.After(10*time.Millisecond, func() { d.begin(d.Clients[2]).lock(0, keyspace.Exclusive, 0, func(error) { passedOn = true }) })
	d.run(2 * time.Second)
	if kept := outcome == nil && x.Trusted(client.Clock()); kept == passedOn || !kept && !errors.Is(outcome, holder.ErrWithdrawn) {
		t.Errorf("the call returned %v, and the next has the key: %t", outcome, passedOn)
	}
}

// All are honest. One client has 70 transactions that have yielded, each to another idle holder in one table.
// Then 69 of those holders release, and the last unlocks a key.
func TestAnUnlockIsAnsweredWhileManyYieldersReturn(t *testing.T) {
	t.Parallel()
	const n = 70
	d := newBed(1, time.Millisecond)
	tables, holders, yielded := d.apart(2), make([]*txn, n), 0
	var savepoint holder.Savepoint
	for i := range holders {
		holders[i] = d.begin(d.Clients[0])
		savepoint = holders[i].Savepoint()
		d.take(holders[i], tables[0], i)
	}
	d.run(200 * time.Millisecond)
	for i := range holders {
		first := d.begin(d.Clients[1])
		first.MayYield = true
		d.take(first, tables[1], i)
		first.lock(tables[0], keyspace.Exclusive, i, func(err error) {
			first.release()
			if errors.Is(err, holder.ErrYield) {
				yielded++
				retry := d.begin(first.client)
				retry.Retry(&first.Txn)
				retry.lock(tables[1], keyspace.Shared, -1, func(error) { retry.release() })
			}
		})
		other := d.begin(d.Clients[2])
		other.lock(tables[1], keyspace.Exclusive, i, func(error) { other.release() })
	}
	d.run(time.Second)
	if yielded != n {
		t.Fatalf("only %d have yielded", yielded)
	}

	for _, h := range holders[:n-1] {
		h.release()
	}
	unlock, outcome := new(holder.Call), errors.New("it has not returned")
	invalid := unlock.SetUnlock(64, keyspace.Table(tables[0]), savepoint, []keyspace.Key{keyspace.Int(n - 1)})
	holders[n-1].start(unlock, invalid, func(err error) { outcome = err })
	d.run(time.Minute)
	if outcome != nil {
		t.Errorf("Unlock, after a minute with no fault: %v", outcome)
	}
}

// Rule 23: after a yield, the retry "waits holding nothing until the obstacle has gone". Here the obstacle is a settlement
// under READ COMMITTED, which unlocks a row that did not match after each batch. The row that the refund needs stays locked.
func TestARetryWaitsUntilItsObstacleHasGone(t *testing.T) {
	t.Parallel()
	const settled, accounts, row, account = 3, 4, 5000, 42
	d := newBed(1, time.Millisecond)
	settlement, call := d.begin(d.Clients[0]), new(holder.Call)
	var rows []keyspace.Key
	for n := range int64(20_000) {
		rows = append(rows, keyspace.Int(n))
	}
	settlement.start(call, call.SetLock(64, settled, keyspace.Exclusive, false, rows), func(err error) { must(0, err) })
	d.run(100 * time.Millisecond)
	var batch func(key int)
	batch = func(key int) {
		savepoint := settlement.Savepoint()
		settlement.lock(settled, keyspace.Exclusive, key, func(error) {
			c := new(holder.Call)
			settlement.start(c, c.SetUnlock(64, settled, savepoint, []keyspace.Key{keyspace.Int(int64(key))}), func(error) {
				d.After(50*time.Millisecond, func() { batch(key + 1) })
			})
		})
	}
	batch(1_000_000)

	attempts := 0
	var refund func(earlier *txn) // as Run does
	refund = func(earlier *txn) {
		x := d.begin(d.Clients[1])
		x.MayYield = true
		if earlier != nil {
			x.Retry(&earlier.Txn)
		}
		x.lock(accounts, keyspace.Exclusive, account, func(error) {
			attempts++
			x.lock(settled, keyspace.Exclusive, row, func(err error) {
				if x.release(); errors.Is(err, holder.ErrYield) {
					refund(x)
				}
			})
		})
	}
	refund(nil)

	asked, paid := 0, 0
	for range 100 { // a payment for that account every 100 ms
		d.run(100 * time.Millisecond)
		payment := d.begin(d.Clients[2])
		asked++
		payment.lock(accounts, keyspace.Exclusive, account, func(error) {
			paid++
			payment.release()
		})
	}
	d.run(time.Second)
	if attempts > 1 || paid < asked {
		t.Errorf("the refund took the account %d times while its row stayed locked, and %d of %d payments wait for the settlement", attempts, asked-paid, asked)
	}
}

func TestAllRetriesComeBackWhenTheirObstacleRollsBack(t *testing.T) {
	t.Parallel()
	yieldToARollback(t, 2)
	yieldToARollback(t, 40)
}

// So many transactions of one client yield to an idle holder of key 1. It rolls back to a savepoint, which frees that key, and stays open.
func yieldToARollback(t *testing.T, n int) {
	d := newBed(1, time.Millisecond)
	tables, obstacle, yielded, back := d.apart(2), d.begin(d.Clients[0]), 0, 0
	d.take(obstacle, tables[0], 0)
	savepoint := obstacle.Savepoint()
	d.take(obstacle, tables[0], 1)
	d.run(200 * time.Millisecond)
	for i := range n {
		first := d.begin(d.Clients[1])
		first.MayYield = true
		d.take(first, tables[1], i)
		first.lock(tables[0], keyspace.Exclusive, 1, func(err error) {
			first.release()
			if errors.Is(err, holder.ErrYield) {
				yielded++
				retry := d.begin(first.client)
				retry.Retry(&first.Txn)
				retry.lock(tables[0], keyspace.Exclusive, 1, func(error) {
					back++
					retry.release()
				})
			}
		})
		other := d.begin(d.Clients[2])
		other.lock(tables[1], keyspace.Exclusive, i, func(error) { other.release() })
	}
	d.run(time.Second)
	if yielded != n || back != 0 {
		t.Fatalf("%d have yielded, and %d are back", yielded, back)
	}

	rollback := new(holder.Call)
	rollback.SetRollback(savepoint)
	obstacle.start(rollback, nil, func(err error) { must(0, err) })
	d.run(time.Minute)
	if back != n {
		t.Errorf("a minute after the key was freed, %d of %d retries still wait for it", n-back, n)
	}
}

// waitedBesideBusyRanges has a transaction yield to an idle holder, which then releases. It returns how long after that the retry went on, or 10 s.
// At the same owner, in so many other tables, three transactions take turns at a range, each for 4 to 6 ms.
func waitedBesideBusyRanges(t *testing.T, ranges int) time.Duration {
	d := newBed(1, 200*time.Microsecond)
	tables := d.apart(2)
	var turn func(table int)
	turn = func(table int) {
		x, c := d.begin(d.anyClient()), new(holder.Call)
		x.start(c, c.SetRange(64, keyspace.Table(table), keyspace.Exclusive, keyspace.Int(0), keyspace.Int(9)), func(error) {
			d.After(d.Between(4*time.Millisecond, 6*time.Millisecond), func() {
				x.release()
				turn(table)
			})
		})
	}
	for i := range 3 * ranges {
		turn(tables[0] + 64*(1+i%ranges))
	}

	obstacle, first, back := d.begin(d.Clients[0]), d.begin(d.Clients[1]), false
	first.MayYield = true
	d.take(obstacle, tables[0], 1)
	d.take(first, tables[1], 1)
	first.lock(tables[0], keyspace.Exclusive, 1, func(err error) {
		if !errors.Is(err, holder.ErrYield) {
			t.Errorf("it did not yield: %v", err)
		}
		first.release()
		retry := d.begin(first.client)
		retry.Retry(&first.Txn)
		retry.lock(tables[1], keyspace.Exclusive, 2, func(error) { back = true })
	})
	d.begin(d.Clients[2]).lock(tables[1], keyspace.Exclusive, 1, func(error) {})
	d.run(time.Second)

	obstacle.release()
	gone := d.Now
	for !back && d.Now < gone+10*time.Second {
		d.Step()
	}
	return (d.Now - gone).Round(time.Millisecond)
}

func TestARetryComesBackOnceItsObstacleHasGone(t *testing.T) {
	t.Parallel()
	for _, ranges := range []int{10, 80} {
		waited := waitedBesideBusyRanges(t, ranges)
		if t.Logf("beside %d busy ranges, the retry waited %v after its obstacle had gone", ranges, waited); waited > wire.CycleBound {
			t.Fail()
		}
	}
}

func TestOnlyTheRetriesWhoseKeyIsFreedComeBack(t *testing.T) {
	t.Parallel()
	d := newBed(1, time.Millisecond)
	tables, obstacle := d.apart(2), d.begin(d.Clients[0])
	savepoint := obstacle.Savepoint()
	d.take(obstacle, tables[0], 0, 1, 2, 3)
	var back [4]bool
	unlock := func(key int64, want [4]bool) {
		t.Helper()
		c := new(holder.Call)
		obstacle.start(c, c.SetUnlock(64, keyspace.Table(tables[0]), savepoint, []keyspace.Key{keyspace.Int(key)}), func(err error) { must(0, err) })
		if d.run(time.Second); back != want {
			t.Fatalf("after key %d was unlocked, these are back: %v", key, back)
		}
	}
	for key := range 3 {
		d.yieldAt(t, tables, key)(&back[key])
	}
	late := d.yieldAt(t, tables, 3)
	unlock(1, [4]bool{1: true})
	unlock(3, [4]bool{1: true})
	if late(&back[3]); !back[3] {
		t.Fatal("a retry that began after its key was freed waits for it")
	}
	d.Move(tables[0], d.etcd.shards[tables[1]].owner.node, func(_, _ *Node) {})
	d.run(time.Second)
	unlock(0, [4]bool{true, true, false, true})
}

// waitedForAYield has so many holders wait behind a settlement, and then breaks their client's connections, which are back at once.
// Afterwards a transaction of another client waits at that owner for a holder that has only just been granted, and then idles.
// A bystander wants its other key. It returns how long the bystander waited for the yield, or 30 s.
func waitedForAYield(t *testing.T, waiters int) time.Duration {
	d := newBed(1, time.Millisecond)
	tables := d.apart(3)
	d.take(d.begin(d.Clients[2]), tables[1], 2)
	d.run(200 * time.Millisecond)
	for i := range waiters {
		w := d.begin(d.Clients[0])
		w.lock(tables[2], keyspace.Exclusive, i, func(error) { w.lock(tables[1], keyspace.Shared, 2, func(error) {}) })
	}
	d.run(time.Second)
	for _, k := range d.conns {
		if k.client == d.Clients[0] {
			k.up.sever(0)
			k.down.sever(0)
		}
	}
	d.run(200 * time.Millisecond)

	payment, other := d.begin(d.Clients[1]), tables[1]+64
	payment.MayYield = true
	d.take(payment, tables[0], 1)
	d.take(d.begin(d.Clients[3]), other, 1)
	payment.lock(other, keyspace.Exclusive, 1, func(err error) {
		if payment.release(); !errors.Is(err, holder.ErrYield) {
			t.Error(err)
		}
	})
	began, granted := d.Now, false
	d.begin(d.Clients[4]).lock(tables[0], keyspace.Exclusive, 1, func(error) { granted = true })
	for !granted && d.Now < began+30*time.Second {
		d.Step()
	}
	return (d.Now - began).Round(10 * time.Millisecond)
}

func TestOtherCallsNoticesDelayNoYield(t *testing.T) {
	t.Parallel()
	for _, waiters := range []int{0, 20_000} {
		waited := waitedForAYield(t, waiters)
		if t.Logf("beside %d waiters in another table, the bystander waited %v", waiters, waited); waited > wire.CycleBound {
			t.Fail()
		}
	}
}

// A waiter comes and is released, and the news of it reaches the holder late. The holder's next call began when it held nobody up.
func TestNobodyYieldsForAWaiterThatLeftBeforeTheCallBegan(t *testing.T) {
	t.Parallel()
	d := newBed(1, time.Millisecond)
	tables, idle, waiter, x := d.apart(2), d.begin(d.Clients[0]), d.begin(d.Clients[0]), d.begin(d.Clients[1])
	x.MayYield = true
	d.take(idle, tables[1], 1)
	d.take(x, tables[1], 2)
	d.take(x, tables[0], 1)
	d.Deafen(d.etcd.shards[tables[0]].owner.node.Host, x.client.Host, 310*time.Millisecond)
	waiter.lock(tables[0], keyspace.Exclusive, 1, func(error) {})
	d.run(160 * time.Millisecond)
	waiter.release()
	d.run(10 * time.Millisecond)
	x.lock(tables[1], keyspace.Exclusive, 1, func(err error) { t.Errorf("it held nobody up, but: %v", err) })
	d.run(time.Second)
}

// The news of a waiter that has left comes late. An earlier call of the holder is out all the while, in a queue that is not stuck.
func TestAnEarlierCallMakesNoLaterOneYieldForAWaiterThatHasLeft(t *testing.T) {
	t.Parallel()
	d := newBed(1, time.Millisecond)
	tables, idle, waiter, x := d.apart(3), d.begin(d.Clients[0]), d.begin(d.Clients[0]), d.begin(d.Clients[1])
	x.MayYield = true
	d.take(idle, tables[1], 1)
	d.take(x, tables[1], 2)
	d.take(x, tables[0], 1)
	for i := range 20 {
		ahead := d.begin(d.Clients[2])
		ahead.lock(tables[2], keyspace.Exclusive, 1+i, func(error) {
			ahead.lock(tables[2], keyspace.Exclusive, 0, func(error) { d.After(30*time.Millisecond, ahead.release) })
		})
	}
	d.run(5 * time.Millisecond)
	x.lock(tables[2], keyspace.Exclusive, 0, ignore)
	d.run(5 * time.Millisecond)
	d.Deafen(d.etcd.shards[tables[0]].owner.node.Host, x.client.Host, 310*time.Millisecond)
	waiter.lock(tables[0], keyspace.Exclusive, 1, ignore)
	d.run(160 * time.Millisecond)
	waiter.release()
	d.run(10 * time.Millisecond)
	x.lock(tables[1], keyspace.Exclusive, 1, func(err error) { t.Errorf("it held nobody up, but: %v", err) })
	d.run(time.Second)
}

// A first call is told nothing of what it waits for, as its transaction holds nothing. Here a second fails at once, and leaves the first of two ranges that it needed.
func TestAFirstCallYieldsForARangeThatAFailedCallHasLeft(t *testing.T) {
	t.Parallel()
	for seed := range uint64(5) { // ticks fall differently
		wantYieldForRangeLeft(t, seed, 200*time.Millisecond, func(*bed, *txn) {})
	}
}

// The word to the first call's owner is lost with the connection, and what that call waits for turns long only afterwards.
func TestAFirstCallYieldsAfterABreakForARangeThatAFailedCallHasLeft(t *testing.T) {
	t.Parallel()
	for seed := range uint64(6) {
		wantYieldForRangeLeft(t, seed, 5*time.Millisecond, func(d *bed, x *txn) {
			k := d.connection(x.client, d.etcd.shards[1].owner.node)
			k.up.sever(0)
			k.down.sever(0)
		})
	}
}

func wantYieldForRangeLeft(t *testing.T, seed uint64, idleBefore time.Duration, afterFailure func(*bed, *txn)) {
	t.Helper()
	const ms, budget = time.Millisecond, 10 // a range of more keys would make X too large to yield (rule 24.2)
	d := newBed(seed, ms)
	for _, n := range d.Nodes {
		n.Owner.SetLimits(func(keyspace.Table) held.Limits { return held.Limits{Budget: budget} })
	}
	idle, x, second := d.begin(d.Clients[0]), d.begin(d.Clients[1]), new(holder.Call)
	x.MayYield = true
	idle.lock(1, keyspace.Exclusive, 0, ignore)
	d.run(idleBefore)
	var outcome error
	x.lock(1, keyspace.Exclusive, 0, func(err error) { outcome = err })
	d.begin(d.Clients[3]).lock(4, keyspace.Exclusive, 0, ignore)
	d.run(50 * ms)
	keys := consecutive(0, budget+1)
	x.start(second, second.SetLockAll(64, []holder.Request{{Table: 3, Mode: keyspace.Exclusive, Keys: keys}, {Table: 4, Mode: keyspace.Exclusive, Keys: keys}}), ignore)
	for i := 0; i < 1000 && d.entries(x, 3) == 0; i++ {
		d.run(ms / 10)
	}
	x.timeOut(second, 0)
	afterFailure(d, x)
	d.run(100 * ms)
	if second.Err == nil || d.entries(x, 3) != 2 {
		t.Fatalf("seed %d: the second call returned %v, and left %d entries", seed, second.Err, d.entries(x, 3))
	}
	d.begin(d.Clients[2]).lock(3, keyspace.Exclusive, 5, ignore)
	d.run(time.Second)
	if !errors.Is(outcome, holder.ErrYield) {
		t.Errorf("seed %d: the first call has not yielded: %v", seed, outcome)
	}
}

// Rule 24.1. A rollback fails the waiter's call, over a link that is held up. X makes its own call once their owner has heard.
func TestNobodyYieldsForAWaiterWhoseWithdrawalHasArrived(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct{ beforeRequest, beforeRollback time.Duration }{
		"the rollback is late": {0, 10 * time.Millisecond}, "the rollback is very late": {0, 900 * time.Millisecond}, "the request is late too": {30 * time.Millisecond, 0},
	} {
		d := newBed(1, time.Millisecond)
		tables := d.apart(2)
		idle, x, waiter := d.begin(d.Clients[0]), d.begin(d.Clients[1]), d.begin(d.Clients[2])
		x.MayYield = true
		d.take(idle, tables[0], 1)
		d.run(200 * time.Millisecond)
		d.take(x, tables[1], 1)
		owner, savepoint, rollback, heard := d.etcd.shards[tables[1]].owner.node, waiter.Savepoint(), new(holder.Call), false
		d.Deafen(waiter.client.Host, owner.Host, c.beforeRequest)
		waiter.lock(tables[1], keyspace.Exclusive, 1, ignore)
		d.run(10 * time.Millisecond)

		d.Deafen(waiter.client.Host, owner.Host, c.beforeRollback)
		rollback.SetRollback(savepoint)
		for waiter.start(rollback, nil, func(err error) { heard = must(true, err) }); !heard; {
			d.Step()
		}
		x.lock(tables[0], keyspace.Exclusive, 1, func(err error) { t.Errorf("%s: it held nobody up, but: %v", name, err) })
		d.run(2 * time.Second)
	}
}

// Rule 23.2. Another holder takes the key at once, and sits on it. The retry has yielded to the first, and waits for no other.
func TestARetryComesBackThoughALongHolderFollowsItsObstacle(t *testing.T) {
	t.Parallel()
	d := newBed(1, time.Millisecond)
	tables, obstacle, back := d.apart(2), d.begin(d.Clients[0]), false
	d.take(obstacle, tables[0], 1)
	retry := d.yieldAt(t, tables, 1)
	d.begin(d.Clients[3]).lock(tables[0], keyspace.Exclusive, 1, ignore)
	obstacle.release()
	d.run(time.Second)
	if retry(&back); !back {
		t.Error("it still waits")
	}
}

// The first waiters' client is paused. The second wants another key.
func TestAWaiterThatIsPausedDelaysNoYieldForAnother(t *testing.T) {
	t.Parallel()
	d := newBed(1, time.Millisecond)
	tables, client := d.apart(2), d.AddClient(time.Minute)
	d.run(time.Second)
	idle, x := d.begin(d.Clients[0]), d.begin(d.Clients[1])
	x.MayYield = true
	d.take(idle, tables[0], 1)
	d.take(x, tables[1], 1, 2)
	for range 1000 {
		d.begin(client).lock(tables[1], keyspace.Shared, 1, ignore)
	}
	d.run(200 * time.Millisecond)
	d.Pause(&client.Process, 10*time.Second)
	d.begin(d.Clients[2]).lock(tables[1], keyspace.Exclusive, 2, ignore)
	d.run(10 * time.Millisecond)
	var outcome error
	x.lock(tables[0], keyspace.Exclusive, 1, func(err error) { outcome = err })
	if d.run(wire.LongAfter + 20*time.Millisecond); !errors.Is(outcome, holder.ErrYield) {
		t.Errorf("the call has not yielded: %v", outcome)
	}
}

// Rule 22. All the other waiters are of one client, which is paused.
func TestTheCallsOfAPausedClientHideNoWaiterForTheSameKey(t *testing.T) {
	t.Parallel()
	for _, behind := range []int{8, 20, 1000} {
		wantYieldAmongPausedCalls(t, newBed(1, time.Millisecond), keyspace.Exclusive, 0, behind)
		wantYieldAmongPausedCalls(t, newBed(1, time.Millisecond), keyspace.Shared, behind, behind)
	}
}

func TestNoNumberOfPausedCallsHidesTheFrontOfAQueue(t *testing.T) {
	suite.Long(t)
	t.Parallel()
	wantYieldAmongPausedCalls(t, newBed(1, time.Millisecond), keyspace.KeyShare, 0, 70_000)
}

func TestNoNumberOfPausedCallsHidesAReaderAmongThem(t *testing.T) {
	t.Parallel()
	wantYieldAmongPausedCalls(t, newBed(1, time.Millisecond), keyspace.KeyShare, 1, 70_000)
}

// The reader is far from both ends of each queue.
func TestPausedCallsHideNoReaderFromManyStuckHolders(t *testing.T) {
	t.Parallel()
	const holders, paused = 200, 600
	d := newBed(1, time.Millisecond)
	tables, client := d.apart(2), d.AddClient(time.Minute)
	d.run(time.Second)
	d.take(d.begin(d.Clients[0]), tables[0], 1)
	var stuck []*txn
	for key := range holders {
		x := d.begin(d.Clients[1])
		x.MayYield, stuck = true, append(stuck, x)
		d.take(x, tables[1], key)
	}
	queue := func(c *Client, calls int) {
		for range calls {
			call := new(holder.Call)
			d.begin(c).start(call, call.SetLock(64, keyspace.Table(tables[1]), keyspace.KeyShare, false, consecutive(0, holders)), ignore)
			d.run(100 * time.Microsecond)
		}
		d.run(200 * time.Millisecond)
	}
	queue(client, paused)
	queue(d.Clients[2], 1)
	queue(client, paused)
	d.Pause(&client.Process, 10*time.Second)
	yields := 0
	for _, x := range stuck {
		x.lock(tables[0], keyspace.Exclusive, 1, func(err error) {
			if errors.Is(err, holder.ErrYield) {
				yields++
			}
		})
	}
	if d.run(time.Second); yields != holders {
		t.Errorf("%d of %d have yielded", yields, holders)
	}
}

func wantYieldAmongPausedCalls(t *testing.T, d *bed, mode keyspace.Mode, ahead, behind int) {
	t.Helper()
	tables, client := d.apart(2), d.AddClient(time.Minute)
	d.run(time.Second)
	idle, x := d.begin(d.Clients[0]), d.begin(d.Clients[1])
	x.MayYield = true
	d.take(idle, tables[0], 1)
	d.take(x, tables[1], 1)
	queue := func(c *Client, calls int) {
		for i := range calls {
			if d.begin(c).lock(tables[1], mode, 1, ignore); i%100 == 99 {
				d.run(2 * time.Millisecond)
			}
		}
		d.run(200 * time.Millisecond)
	}
	queue(client, ahead)
	queue(d.Clients[2], 1)
	queue(client, behind)
	d.Pause(&client.Process, 10*time.Second)
	var outcome error
	x.lock(tables[0], keyspace.Exclusive, 1, func(err error) { outcome = err })
	if d.run(wire.LongAfter + 20*time.Millisecond); !errors.Is(outcome, holder.ErrYield) {
		t.Errorf("with %d paused calls ahead of the waiter and %d behind, in mode %v, the call has not yielded: %v", ahead, behind, mode, outcome)
	}
}

// Rule 22. The waiter wants a hot key, and one that X holds while it waits for an idle holder.
func TestAHolderYieldsForACallAtTheBackOfALongQueue(t *testing.T) {
	t.Parallel()
	const hot, cold = 1, 2
	for _, ahead := range []int{20, 100} {
		d := newBed(1, time.Millisecond)
		tables := d.apart(2)
		idle, x := d.begin(d.Clients[0]), d.begin(d.Clients[1])
		x.MayYield = true
		d.take(idle, tables[0], 1)
		d.take(x, tables[1], cold)
		var outcome error
		var yielded time.Duration
		x.lock(tables[0], keyspace.Exclusive, 1, func(err error) { outcome, yielded = err, d.Now })
		for range ahead {
			queued := d.begin(d.Clients[2])
			queued.lock(tables[1], keyspace.Exclusive, hot, func(error) { d.After(30*time.Millisecond, queued.release) })
		}
		d.run(10 * time.Millisecond)

		both, asked := new(holder.Call), d.Now
		d.begin(d.Clients[3]).start(both, both.SetLock(64, keyspace.Table(tables[1]), keyspace.Exclusive, false, consecutive(hot, 2)), ignore)
		if d.run(10 * time.Second); !errors.Is(outcome, holder.ErrYield) {
			t.Fatalf("with %d calls ahead of the waiter, X's call has ended with: %v", ahead, outcome)
		}
		if took := yielded - asked; took > 500*time.Millisecond {
			t.Errorf("with %d calls ahead of the waiter, X yielded after %v", ahead, took.Round(time.Millisecond))
		}
	}
}

// X has long been stuck when the waiter comes.
func TestAHolderThatIsStuckYieldsForACallThatJoinsATail(t *testing.T) {
	t.Parallel()
	const hot, cold = 1, 2
	d := newBed(1, time.Millisecond)
	tables := d.apart(2)
	idle, x := d.begin(d.Clients[0]), d.begin(d.Clients[1])
	x.MayYield = true
	d.take(idle, tables[0], 1)
	d.take(x, tables[1], cold)
	var outcome error
	x.lock(tables[0], keyspace.Exclusive, 1, func(err error) { outcome = err })
	for range 100 {
		queued := d.begin(d.Clients[2])
		queued.lock(tables[1], keyspace.Exclusive, hot, func(error) { d.After(30*time.Millisecond, queued.release) })
	}
	d.run(500 * time.Millisecond)
	both := new(holder.Call)
	d.begin(d.Clients[3]).start(both, both.SetLock(64, keyspace.Table(tables[1]), keyspace.Exclusive, false, consecutive(hot, 2)), ignore)
	if d.run(270 * time.Millisecond); !errors.Is(outcome, holder.ErrYield) {
		t.Errorf("X's call has not yielded: %v", outcome)
	}
}

// X takes the key, or a range around it, only when the waiter already stands in the tail.
func TestAHolderYieldsForACallInATailThatWantedItsKeyFirst(t *testing.T) {
	t.Parallel()
	const hot, cold = 1, 2
	for _, ranged := range []bool{false, true} {
		d := newBed(1, time.Millisecond)
		tables := d.apart(2)
		idle, x := d.begin(d.Clients[0]), d.begin(d.Clients[1])
		x.MayYield = true
		d.take(idle, tables[0], 1)
		for range 100 {
			queued := d.begin(d.Clients[2])
			queued.lock(tables[1], keyspace.Exclusive, hot, func(error) { d.After(30*time.Millisecond, queued.release) })
		}
		d.run(10 * time.Millisecond)
		both := new(holder.Call)
		d.begin(d.Clients[3]).start(both, both.SetLock(64, keyspace.Table(tables[1]), keyspace.Exclusive, false, consecutive(hot, 2)), ignore)
		d.run(200 * time.Millisecond)

		var outcome error
		next := func(error) { x.lock(tables[0], keyspace.Exclusive, 1, func(err error) { outcome = err }) }
		if ranged {
			x.lockRange(tables[1], keyspace.Exclusive, cold, cold+5, next)
		} else {
			x.lock(tables[1], keyspace.Exclusive, cold, next)
		}
		if d.run(20 * time.Millisecond); !errors.Is(outcome, holder.ErrYield) {
			t.Errorf("with a range: %t, X's call has not yielded: %v", ranged, outcome)
		}
	}
}

// The owner reads and answers all the time, but gives little credit, and other calls of the client are ahead in the line for it.
func TestACallThatWaitsForCreditDoesNotYieldToAnOwnerThatIsWell(t *testing.T) {
	t.Parallel()
	const held, asked, roundTrip = 2, 3, 8 * time.Millisecond
	d := newBed(1, roundTrip)
	d.MostCredit = 1
	client := d.AddClient(holder.DefaultLease)
	d.run(time.Second)
	var txns []*txn
	for key := range 50 {
		txns = append(txns, d.begin(client))
		txns[key].MayYield = true
		txns[key].lock(held, keyspace.Exclusive, key, ignore)
	}
	d.begin(client).lock(asked, keyspace.Exclusive, -1, ignore)
	d.run(2 * time.Second)
	for key, x := range txns {
		x.lock(asked, keyspace.Exclusive, key, func(err error) {
			if err != nil {
				t.Errorf("nobody has key %d, and its call ends with: %v", key, err)
			}
		})
	}
	d.run(200 * time.Millisecond)
	d.begin(d.Clients[0]).lock(held, keyspace.Exclusive, len(txns)-1, ignore)
	d.run(2 * time.Second)
}

// The wait for credit excuses an owner only for as long as it answers.
func TestACallThatWaitsForCreditYieldsToAnOwnerThatHasStopped(t *testing.T) {
	t.Parallel()
	d := newBed(1, 8*time.Millisecond)
	d.MostCredit = 1
	tables, client := d.apart(2), d.AddClient(holder.DefaultLease)
	d.run(time.Second)
	var txns []*txn
	for key := range 50 {
		txns = append(txns, d.begin(client))
		txns[key].MayYield = true
		txns[key].lock(tables[0], keyspace.Exclusive, key, ignore)
	}
	d.begin(client).lock(tables[1], keyspace.Exclusive, -1, ignore)
	d.run(2 * time.Second)
	var outcome error // of the last in the line
	for key, x := range txns {
		x.lock(tables[1], keyspace.Exclusive, key, func(err error) {
			if key == len(txns)-1 {
				outcome = err
			}
		})
	}
	d.begin(d.Clients[0]).lock(tables[0], keyspace.Exclusive, len(txns)-1, ignore)
	d.run(50 * time.Millisecond)
	d.Deafen(client.Host, d.etcd.shards[tables[1]].owner.node.Host, 900*time.Millisecond)
	if d.run(600 * time.Millisecond); !errors.Is(outcome, holder.ErrYield) {
		t.Errorf("the call has not yielded: %v", outcome)
	}
}

// Rule 22.1. The waiter wants a key inside a range that another holds, and the key of the holder that is stuck.
func TestAHolderYieldsForACallThatARangeStopsToo(t *testing.T) {
	t.Parallel()
	d := newBed(1, time.Millisecond)
	tables, idle, x := d.apart(2), d.begin(d.Clients[0]), d.begin(d.Clients[1])
	x.MayYield = true
	d.take(idle, tables[1], 1)
	d.take(x, tables[0], 101)
	d.begin(d.Clients[2]).lockRange(tables[0], keyspace.Exclusive, 0, 100, ignore)
	d.run(200 * time.Millisecond)
	both := new(holder.Call)
	d.begin(d.Clients[3]).start(both, both.SetLock(64, keyspace.Table(tables[0]), keyspace.Exclusive, false, consecutive(100, 2)), ignore)
	d.run(200 * time.Millisecond)
	var outcome error
	x.lock(tables[1], keyspace.Exclusive, 1, func(err error) { outcome = err })
	if d.run(time.Second); !errors.Is(outcome, holder.ErrYield) {
		t.Errorf("the holder's call has the outcome %v", outcome)
	}
}
