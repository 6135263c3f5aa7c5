//go:build unix && !race

package world

import (
	"errors"
	"testing"
	"time"

	"rowlock/internal/core/holder"
	"rowlock/internal/core/keyspace"
	"rowlock/internal/net/wire"
	"rowlock/lab/suite"
)

// newNarrow returns a client whose links have credit for one call, and which is connected to the owners of both tables.
func newNarrow(lease time.Duration) (*overload, *Client) {
	o := &overload{bed: newBed(1, 10*time.Millisecond)}
	o.slow, o.other = o.tableAt(o.Nodes[1]), o.tableAt(o.Nodes[2])
	o.MostCredit = 1
	c := o.AddClient(lease)
	o.run(time.Second)
	o.transact(c, true)
	o.run(time.Second)
	return o, c
}

// A call is granted while its connection is down, and withdrawn before its turn has come to be sent again.
func TestACallThatIsWithdrawnInTheCreditQueueKeepsNoGrantThatItMissed(t *testing.T) {
	t.Parallel()
	o, c := newNarrow(holder.DefaultLease)
	blocker := o.begin(o.Clients[0])
	blocker.lock(o.slow, keyspace.Exclusive, -1, func(error) {})
	o.run(50 * time.Millisecond)
	var readers []*txn
	for i := range 50 {
		readers = append(readers, o.begin(c))
		readers[i].lock(o.slow, keyspace.Shared, -1, func(error) {})
	}
	o.run(2 * time.Second)
	last, call, outcome := o.begin(c), new(holder.Call), errors.New("it never ended")
	last.start(call, call.SetLock(64, keyspace.Table(o.slow), keyspace.Shared, false, []keyspace.Key{keyspace.Int(-1)}), func(err error) { outcome = err })
	o.run(100 * time.Millisecond)

	o.sever(c)
	blocker.release()
	o.run(200 * time.Millisecond)
	c.After(0, func() { c.Holder.Withdraw(call, c.Clock()) })
	o.run(time.Second)
	for _, reader := range readers {
		reader.release()
	}
	o.run(100 * time.Millisecond)
	if free := o.canTake(keyspace.Table(o.slow), keyspace.Int(-1)); outcome != holder.ErrWithdrawn || !free {
		t.Errorf("the call ended with %v; its key is free: %t", outcome, free)
	}
}

func TestAPausedClientDoesNotBlameTheOwnerForItsWaitInTheCreditQueue(t *testing.T) {
	t.Parallel()
	o, c := newNarrow(time.Minute)
	var txns []*txn
	for key := range 10 {
		txns = append(txns, o.begin(c))
		txns[key].lock(o.other, keyspace.Exclusive, -key, func(error) {})
	}
	o.run(time.Second)
	granted := 0
	for key, txn := range txns {
		txn.lock(o.slow, keyspace.Exclusive, -key, func(err error) {
			if err != nil {
				t.Error(err)
			}
			granted++
		})
	}
	o.After(time.Millisecond, func() { o.Pause(&c.Process, 2*time.Second) })
	o.run(3 * time.Second)
	if granted < len(txns) {
		t.Errorf("%d calls of %d ended", granted, len(txns))
	}
}

// To grant one of the two calls and refuse the other would waste the owner's time.
func TestTransactionsWithTwoCallsAtOnceDoNotBuryAnOwner(t *testing.T) {
	suite.Long(t)
	t.Parallel()
	for _, order := range []string{"other, slow", "slow, other", "other, then slow twice"} {
		t.Run(order, func(t *testing.T) {
			o := &overload{bed: newBed(1, time.Millisecond)}
			o.slow, o.other = o.tableAt(o.Nodes[1]), o.tableAt(o.Nodes[2])
			transact, capacity := func(t *txn) { o.lockAtOnce(t, o.other, o.slow) }, 1.0
			switch order {
			case "slow, other":
				transact = func(t *txn) { o.lockAtOnce(t, o.slow, o.other) }
			case "other, then slow twice":
				capacity = 4.0 / 6 // six messages instead of four
				transact = func(t *txn) { t.lock(o.other, keyspace.Shared, 0, func(error) { o.lockAtOnce(t, o.slow, o.slow) }) }
			}
			idle := o.begin(o.Clients[0])
			idle.lock(o.slow, keyspace.Exclusive, -1, func(error) {})
			o.run(10 * time.Millisecond)
			o.Nodes[1].Cost, o.dialled = 100*time.Microsecond, -o.World.dialled
			for range int(4 * 2500 * overloadLasts.Seconds()) {
				o.After(o.Between(0, overloadLasts), func() { transact(o.begin(o.anyClient())) })
			}
			o.run(overloadLasts)
			err := idle.client.Holder.Err(&idle.Txn, idle.client.Clock())
			o.dialled += o.World.dialled
			if err != nil || o.aborted > 0 || o.dialled > 0 || o.share() < 0.8*capacity {
				t.Fail()
			}
			t.Logf("an idle holder's Err is %v; %.2f of the owner's capacity done, %v", err, o.share()/capacity, o)
		})
	}
}

func (o *overload) lockAtOnce(t *txn, tables ...int) {
	open, failure := len(tables), error(nil)
	for _, table := range tables {
		t.lock(table, keyspace.Exclusive, int(t.Seq), func(err error) {
			open, failure = open-1, errors.Join(failure, err)
			if open == 0 {
				o.conclude(t, failure)
			}
		})
	}
}

// The calls that pile up while a connection is away for a second meet a link whose credit has been cut while a wake queue was let go.
func TestAConnectionThatIsBackWithinASecondFailsNoCallInTheCreditQueue(t *testing.T) {
	t.Parallel()
	for _, roundTrip := range []time.Duration{time.Millisecond, 40 * time.Millisecond, 60 * time.Millisecond} {
		o := &overload{bed: newBed(1, roundTrip)}
		o.slowFailovers() // or the pause below would be one
		o.slow, o.other = o.tableAt(o.Nodes[1]), o.tableAt(o.Nodes[2])
		c := o.Clients[0]
		o.begin(o.Clients[1]).lock(o.slow, keyspace.Exclusive, -1, func(error) {})
		o.run(100 * time.Millisecond)
		for range 1000 {
			o.begin(c).lock(o.slow, keyspace.Shared, -1, func(error) {})
		}
		o.run(time.Second)
		var txns []*txn
		for key := range 20_000 {
			txns = append(txns, o.begin(c))
			txns[key].lock(o.other, keyspace.Exclusive, key, func(error) {})
		}
		o.run(2 * time.Second)
		o.sever(c)
		o.Pause(&o.Nodes[1].Process, 950*time.Millisecond)
		o.run(roundTrip)
		for key, txn := range txns {
			txn.lock(o.slow, keyspace.Exclusive, key, func(err error) { o.conclude(txn, err) })
		}
		o.run(3 * time.Second)
		if o.done < len(txns) {
			t.Errorf("round trips of %v: %d done, %v", roundTrip, o.done, o)
		}
	}
}

// It goes ahead of the backlog of newcomers, and of the holders that came after the shard was back.
func TestAHolderThatHasWaitedForAShardGetsItsCreditFirst(t *testing.T) {
	t.Parallel()
	o, c := newNarrow(holder.DefaultLease)
	holders := make([]*txn, 80)
	o.Partition(c.Host, o.Nodes[1].Host, 3*time.Second)
	back := Forever
	for i := range 200 {
		o.begin(c).lock(o.slow, keyspace.Exclusive, i, func(error) { back = min(back, o.Now) })
	}
	o.run(1500 * time.Millisecond)
	for i := range holders {
		holders[i] = o.begin(c)
		holders[i].MayYield = true
		holders[i].lock(o.other, keyspace.Exclusive, i, ignore)
	}
	o.run(1400 * time.Millisecond)
	granted := Forever
	holders[0].lock(o.slow, keyspace.Exclusive, 1000, func(err error) { granted = must(o.Now, err) })
	for back == Forever {
		o.Step()
	}
	o.run(300 * time.Millisecond)
	for i, later := range holders[1:] {
		later.lock(o.slow, keyspace.Exclusive, 1001+i, ignore)
	}
	o.run(5 * time.Second)
	if granted > back+600*time.Millisecond {
		t.Errorf("the holder was granted %v after the shard was back", granted-back)
	}
}

// Rule 12. The owner is not overloaded: the route is slow, and others have asked first for the one call of credit.
func TestACycleEndsInTimeThoughItsClosingCallWaitsForCreditOnASlowRoute(t *testing.T) {
	t.Parallel()
	o, c := newNarrow(holder.DefaultLease)
	a, b := o.begin(c), o.begin(c)
	o.take(b, o.slow, 1)
	var holders []*txn
	for key := range 20 {
		holders = append(holders, o.begin(c))
		o.take(holders[key], o.other, 2+key)
	}
	o.take(a, o.other, 1)
	for _, table := range []int{o.slow, o.other} {
		o.slowRoute(c, table, 200*time.Millisecond, Forever)
	}
	b.lock(o.other, keyspace.Exclusive, 1, ignore)
	o.run(time.Second)
	for key, x := range holders {
		x.lock(o.slow, keyspace.Exclusive, 2+key, ignore)
	}
	a.lock(o.slow, keyspace.Exclusive, 1, ignore)
	closed := o.Now
	for !a.lost() && !b.lost() && o.Now < closed+time.Minute {
		o.Step()
	}
	if t.Logf("the cycle stood for %v", o.Now-closed); o.Now-closed > wire.CycleBound {
		t.Fail()
	}
}

// Rule 12. Each round of the closing call stands in line behind the calls of other holders.
func TestACycleEndsInTimeThoughItsCallWaitsForCreditInEachRound(t *testing.T) {
	t.Parallel()
	o, c := newNarrow(holder.DefaultLease)
	a, b := o.begin(c), o.begin(o.Clients[0])
	o.take(b, o.slow, 1)
	o.take(a, o.other, 1)
	var others []*txn
	for key := range 2 {
		others = append(others, o.begin(c))
		o.take(others[key], o.other, 2+key)
	}
	o.slowRoute(c, o.slow, 400*time.Millisecond, Forever)
	b.lock(o.other, keyspace.Exclusive, 1, ignore)
	for key, x := range others {
		var again func(error)
		again = func(error) { x.lock(o.slow, keyspace.Shared, 2+key, again) }
		again(nil)
	}
	o.run(3 * time.Second)
	lockBoth(a, o.slow+64, o.slow, 1, ignore)
	if o.run(wire.CycleBound); !a.lost() && !b.lost() {
		t.Error("the cycle still stands")
	}
}

// Its client is far, has credit for one request, and always has younger calls in line.
func TestACallOfManyFramesIsNotStarvedOfCredit(t *testing.T) {
	o, c := newNarrow(holder.DefaultLease)
	o.Reroute(c.Host, ^c.Host, 400*time.Millisecond)
	o.run(3 * time.Second)
	var holders []*txn
	for key := range 20 {
		x := o.begin(c)
		held := x.outcomeOf(o.slow, -1-key)
		o.runUntil(func() bool { return *held == nil })
		holders = append(holders, x)
	}
	next := 1_000_000
	for _, x := range holders[1:] {
		var work func(error)
		work = func(error) {
			next++
			x.lock(o.slow, keyspace.Exclusive, next, work)
		}
		work(nil)
	}
	_, outcome := holders[0].launch(lockAllOf(exclusively(keyspace.Table(o.slow), consecutive(0, 10*wire.MaxKeyBytes/8))))
	if o.run(wire.CycleBound); *outcome != nil {
		t.Errorf("after 2 s: %v", *outcome)
	}
}
