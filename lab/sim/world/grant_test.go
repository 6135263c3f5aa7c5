//go:build unix

package world

import (
	"errors"
	"maps"
	"slices"
	"testing"
	"time"

	"rowlock/internal/core/deadlock"
	"rowlock/internal/core/holder"
	"rowlock/internal/core/keyspace"
)

// do makes a call that must succeed at once.
func (d *bed) do(t *txn, set func(*holder.Call) error) *holder.Call {
	c, done := new(holder.Call), false
	t.start(c, set(c), func(err error) { done = must(true, err) })
	d.run(100 * time.Millisecond)
	if !done {
		panic("the call has not returned")
	}
	return c
}

func lockAllOf(requests ...holder.Request) func(*holder.Call) error {
	return func(c *holder.Call) error { return c.SetLockAll(64, requests) }
}

func wantReport(t *testing.T, of string, g *holder.Grant, entries int, ranges ...keyspace.Range) {
	t.Helper()
	if g.Entries != entries || !slices.Equal(g.Ranges, ranges) || len(g.RangeModes) != len(ranges) {
		t.Errorf("%s reports %d entries and %v, and the transaction has %d and %v", of, g.Entries, g.Ranges, entries, ranges)
	}
}

func TestEveryGrantOfALockAllReportsWhatIsHeldAfterTheWholeCall(t *testing.T) {
	t.Parallel()
	d := newBed(1, time.Millisecond)
	c := d.do(d.begin(d.Clients[0]), lockAllOf(exclusively(3, consecutive(0, 6000)), exclusively(3, nil), exclusively(3, consecutive(100_000, 6000))))
	for i := range 3 {
		wantReport(t, "a request", c.Grant(i), 2, keyspace.Range{Lo: keyspace.Int(0), Hi: keyspace.Int(105_999)})
	}
	// Another call's grant may have a fence between those of the parts, and then must not seem to be the later news.
	if first, last := c.Grant(0).Fence, c.Grant(2).Fence; first != last {
		t.Errorf("the same report has the fences %d and %d", first, last)
	}
}

func TestACallForNoKeysReportsWhatIsHeld(t *testing.T) {
	t.Parallel()
	d := newBed(1, time.Millisecond)
	a, span := d.begin(d.Clients[0]), keyspace.Range{Lo: keyspace.Int(10), Hi: keyspace.Int(20)}
	wantReport(t, "a first call", d.do(a, lockAllOf(exclusively(3, nil))).Grant(0), 0)
	d.take(a, 3, 1)
	level := a.Savepoint()
	d.do(a, func(c *holder.Call) error { return c.SetRange(64, 3, keyspace.Exclusive, span.Lo, span.Hi) })
	wantReport(t, "Lock", d.do(a, lockAllOf(exclusively(3, nil))).Grant(0), 3, span)
	wantReport(t, "LockAll", d.do(a, lockAllOf(exclusively(4, consecutive(1, 1)), exclusively(3, nil))).Grant(1), 3, span)
	none := d.do(a, func(c *holder.Call) error { return c.SetAvailable(64, 3, keyspace.Exclusive, 0, consecutive(5, 2)) })
	wantReport(t, "LockAvailable", none.Grant(0), 3, span)
	d.do(a, func(c *holder.Call) error { c.SetRollback(level); return nil })
	wantReport(t, "Lock after a rollback", d.do(a, lockAllOf(exclusively(3, nil))).Grant(0), 1)
	d.do(d.begin(d.Clients[1]), lockAllOf(exclusively(3, consecutive(0, 1)))) // none of that has taken a key
}

func rangeOf(table keyspace.Table, lo, hi int64) func(*holder.Call) error {
	return func(c *holder.Call) error {
		return c.SetRange(64, table, keyspace.Exclusive, keyspace.Int(lo), keyspace.Int(hi))
	}
}

func TestACallForNoKeysReportsTheRangeThatAFailedCallHasLeft(t *testing.T) {
	t.Parallel()
	t.Run("connected", func(t *testing.T) { askForNoKeysAfterAFailedCall(t, false) })
	t.Run("during a break", func(t *testing.T) { askForNoKeysAfterAFailedCall(t, true) })
}

func askForNoKeysAfterAFailedCall(t *testing.T, broken bool) {
	d := newBed(1, time.Millisecond)
	a, failed := d.begin(d.Clients[0]), new(holder.Call)
	d.Deafen(d.etcd.shards[3].owner.node.Host, a.client.Host, 200*time.Millisecond)
	a.start(failed, failed.SetLockAll(64, []holder.Request{exclusively(3, consecutive(0, 10_001))}), ignore)
	a.timeOut(failed, 10*time.Millisecond)
	if d.run(time.Second); failed.Err == nil {
		t.Fatal("the call has not failed, so this shows nothing")
	}
	if broken {
		d.sever(a.client)
		d.run(2 * time.Millisecond) // the client has noticed, and has no new connection yet
	}
	reported := d.do(a, lockAllOf(exclusively(3, nil))).Grant(0).Ranges
	if d.canTake(3, keyspace.Int(5)) {
		t.Fatal("the failed call has left no range, so this shows nothing")
	}
	if len(reported) != 1 || !reported[0].Covers(keyspace.Range{Lo: keyspace.Int(0), Hi: keyspace.Int(10_000)}) {
		t.Errorf("it reports %v, though a rival is refused a key of the failed call", reported)
	}
}

// Rules 6, 7 and 9. The owner hears with the last call that the others have returned, and they are too many for one step.
func TestKeysThatARangeHasAbsorbedDoNotCountAgainstALaterCall(t *testing.T) {
	t.Parallel()
	for _, mode := range []keyspace.Mode{keyspace.Exclusive, keyspace.Shared} {
		d := newBed(1, 5*time.Millisecond)
		a, wide := d.begin(d.Clients[0]), new(holder.Call)
		d.do(a, lockAllOf(exclusively(3, consecutive(0, 9000))))
		for i := range 300 {
			a.lock(3, keyspace.Exclusive, 100_000+i, ignore)
		}
		a.start(wide, rangeOf(3, 0, 8999)(wide), ignore)
		d.run(time.Second)
		later := d.do(a, lockAllOf(holder.Request{Table: 3, Mode: mode, Keys: consecutive(2_000_000, 1200)}))
		wantReport(t, "the later call", later.Grant(0), 1502, keyspace.Range{Lo: keyspace.Int(0), Hi: keyspace.Int(8999)})
	}
}

func TestCallsAfterABurstWithARangeCloseNoLinkThoughMemoryIsScarce(t *testing.T) {
	t.Parallel()
	t.Run("one", func(t *testing.T) { askAgainWhileMemoryIsScarce(t, 1) })
	t.Run("several at once", func(t *testing.T) { askAgainWhileMemoryIsScarce(t, 2) })
}

func askAgainWhileMemoryIsScarce(t *testing.T, calls int) {
	d := newBed(1, 5*time.Millisecond)
	a, wide := d.begin(d.Clients[0]), new(holder.Call)
	d.do(a, lockAllOf(exclusively(3, consecutive(0, 9000))))
	for i := range 300 * calls * calls {
		a.lock(3, keyspace.Exclusive, 100_000+i%900, ignore)
	}
	a.start(wide, rangeOf(3, 0, 8999)(wide), ignore)
	d.run(time.Second)
	memory := d.etcd.shards[keyspace.Table(3).Shard(64)].owner.node.memory
	memory.Reserve(1<<20 - memory.AboveScarce())
	for range calls - 1 {
		c := new(holder.Call)
		a.start(c, c.SetLock(64, 3, keyspace.Exclusive, false, consecutive(1000, 500)), ignore)
	}
	if d.do(a, lockAllOf(exclusively(3, consecutive(0, 1000)))); d.refusals > 0 {
		t.Error("the owner has closed the link")
	}
}

// nextReport returns the grant of a call for no keys. By rule 7, ranges have absorbed their keys by then.
func (d *bed) nextReport(x *txn, table keyspace.Table) *holder.Grant {
	return d.do(x, lockAllOf(exclusively(table, nil))).Grant(0)
}

func TestARangeWhoseAnswerWasLostAbsorbsItsKeysAtTheNextCall(t *testing.T) {
	t.Parallel()
	d := newBed(1, 10*time.Millisecond)
	a, wide := d.begin(d.Clients[0]), new(holder.Call)
	d.do(a, lockAllOf(exclusively(3, consecutive(0, 1000))))
	a.start(wide, rangeOf(3, 0, 999)(wide), ignore)
	a.client.After(7*time.Millisecond, func() { d.sever(a.client) })
	d.run(time.Second)
	span := keyspace.Range{Lo: keyspace.Int(0), Hi: keyspace.Int(999)}
	wantReport(t, "the range", wide.Grant(0), 1002, span)
	wantReport(t, "the next call", d.nextReport(a, 3), 2, span)
}

func TestARangeThatIsOutBesideAnotherCallAbsorbsItsKeysAtTheNext(t *testing.T) {
	t.Parallel()
	d := newBed(1, time.Millisecond)
	a, wide := d.begin(d.Clients[0]), new(holder.Call)
	d.do(a, lockAllOf(exclusively(3, consecutive(0, 1000))))
	a.start(wide, rangeOf(3, 0, 999)(wide), ignore)
	beside := d.do(a, lockAllOf(exclusively(3, consecutive(5000, 1))))
	span := keyspace.Range{Lo: keyspace.Int(0), Hi: keyspace.Int(999)}
	wantReport(t, "the call", beside.Grant(0), 1003, span)
	wantReport(t, "the next call", d.nextReport(a, 3), 3, span)
}

func TestAGrantReportsTheLockOnAShardedTable(t *testing.T) {
	t.Parallel()
	d := newBed(1, time.Millisecond)
	a, table := d.begin(d.Clients[0]), keyspace.Sharded(3)
	level := a.Savepoint()
	all := d.do(a, func(c *holder.Call) error { return c.SetTable(64, table, keyspace.Exclusive) })
	wantReport(t, "LockTable", all.Grant(0), 0, keyspace.AllKeys)
	wantReport(t, "Lock of no keys", d.do(a, lockAllOf(exclusively(table, nil))).Grant(0), 0, keyspace.AllKeys)
	d.do(a, func(c *holder.Call) error { c.SetRollback(level); return nil })
	wantReport(t, "Lock after a rollback", d.do(a, lockAllOf(exclusively(table, consecutive(1, 2)))).Grant(0), 2)
}

// The LockTable has all its parts but the last, and never gets that.
func TestAGrantReportsNoLockOnAShardedTableThatIsStillAwaited(t *testing.T) {
	t.Parallel()
	d := newBed(1, time.Millisecond)
	a, all := d.begin(d.Clients[0]), new(holder.Call)
	d.begin(d.Clients[1]).lockSpread(keyspace.Exclusive, ignore, keyIn(63, 0))
	d.run(5 * time.Millisecond)
	a.start(all, all.SetTable(64, spread, keyspace.Exclusive), ignore)
	d.run(10 * time.Millisecond)
	wantReport(t, "a call beside it", d.do(a, lockAllOf(exclusively(spread, []keyspace.Key{keyIn(0, 0)}))).Grant(0), 1)
}

// failVictimsLockAll makes a victim of a LockAll that has been granted a key in table 5, whose owner is so far away from its client.
// When the call has returned, a rival asks for that key without waiting.
func failVictimsLockAll(t *testing.T, roundTrip time.Duration) {
	d := newBed(1, time.Millisecond)
	a, b, rival := d.begin(d.Clients[0]), d.begin(d.Clients[1]), d.begin(d.Clients[2])
	d.Reroute(a.client.Host, d.etcd.shards[keyspace.Table(5).Shard(64)].owner.node.Host, roundTrip)
	d.take(a, 5, 0)
	d.run(5 * time.Second)
	d.take(a, 6, 1)
	d.take(b, 6, 2, 3, 4, 5)
	all, try, tried := new(holder.Call), new(holder.Call), false
	a.start(all, all.SetLockAll(64, []holder.Request{exclusively(5, consecutive(1, 1)), exclusively(6, consecutive(2, 1))}), func(err error) {
		if !errors.Is(err, deadlock.Err) {
			t.Fatalf("the LockAll has returned %v", err)
		}
		rival.start(try, try.SetLock(64, 5, keyspace.Exclusive, true, consecutive(1, 1)), func(error) { tried = true })
	})
	d.run(roundTrip/2 + 5*time.Millisecond)
	b.lock(6, keyspace.Exclusive, 1, ignore)
	if d.run(3 * time.Second); !tried || try.Err != nil {
		t.Errorf("the rival has tried: %v, with %v", tried, try.Err)
	}
}

// Rule 2.
func TestAVictimsLockAllLeavesNothingWhenItReturns(t *testing.T) {
	t.Parallel()
	for _, roundTrip := range []time.Duration{20 * time.Millisecond, 100 * time.Millisecond} {
		failVictimsLockAll(t, roundTrip)
	}
}

// Rules 9 and 11.
func TestALockAllThatPassesALimitLeavesNoRange(t *testing.T) {
	t.Parallel()
	d := newBed(1, time.Millisecond)
	a, all, try := d.begin(d.Clients[0]), new(holder.Call), new(holder.Call)
	tooMany := holder.Request{Table: 4, Mode: keyspace.Shared, Keys: consecutive(0, 20_000)}
	d.Reroute(a.client.Host, d.etcd.shards[tooMany.Table.Shard(64)].owner.node.Host, 5*time.Millisecond)
	a.start(all, all.SetLockAll(64, []holder.Request{exclusively(3, consecutive(0, 10_001)), tooMany}), ignore)
	if d.run(time.Second); !errors.Is(all.Err, holder.ErrLimit) {
		t.Fatalf("the LockAll has returned %v", all.Err)
	}
	d.begin(d.Clients[1]).start(try, try.SetLock(64, 3, keyspace.Exclusive, true, consecutive(5, 1)), ignore)
	if d.run(time.Second); try.Err != nil {
		t.Errorf("a key of the failed call cannot be had: %v", try.Err)
	}
}

func TestARequestForNoKeysIsAnsweredThoughItsCallWaitsAndItsShardMoves(t *testing.T) {
	t.Parallel()
	for _, table := range []keyspace.Table{2, 3 + 64, 4} {
		d := newBed(1, time.Millisecond)
		a, b, all, done := d.begin(d.Clients[0]), d.begin(d.Clients[1]), new(holder.Call), false
		d.take(a, 3, 1, 2)
		d.take(b, int(table), 1)
		a.start(all, all.SetLockAll(64, []holder.Request{exclusively(3, nil), exclusively(table, consecutive(1, 1))}), func(err error) { done = must(true, err) })
		d.run(time.Second)
		shard := keyspace.Table(3).Shard(64)
		d.Move(shard, d.Nodes[(slices.Index(d.Nodes, d.etcd.shards[shard].owner.node)+1)%len(d.Nodes)], func(_, _ *Node) {})
		d.run(time.Second)
		b.release()
		if d.run(time.Second); !done {
			t.Fatal("the call has not returned")
		}
		wantReport(t, "the request for no keys", all.Grant(0), 2)
	}
}

func TestTheFenceOfAShardedGrantIsNotThatOfAPartWhichWasGivenBack(t *testing.T) {
	t.Parallel()
	d, table := newBed(1, time.Millisecond), keyspace.Sharded(1)
	inWay := d.begin(d.Clients[1])
	d.do(inWay, lockAllOf(exclusively(table, consecutive(1, 1))))
	call, outcome := d.begin(d.Clients[0]).launch(lockAllOf(exclusively(table, consecutive(1, 2))))
	d.run(time.Second)
	inWay.release()
	d.run(time.Second)
	if g := call.Grant(0); *outcome != nil || g.Fence != slices.Min(slices.Collect(maps.Values(g.Fences))) {
		t.Errorf("it got %v and %+v", *outcome, g)
	}
}
