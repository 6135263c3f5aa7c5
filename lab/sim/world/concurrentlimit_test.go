//go:build unix

package world

import (
	"errors"
	"math/rand/v2"
	"testing"
	"time"

	"rowlock/internal/core/held"
	"rowlock/internal/core/holder"
	"rowlock/internal/core/keyspace"
	"rowlock/lab/suite"
)

func inTable4(mode keyspace.Mode, from, n int) holder.Request {
	return holder.Request{Table: 4, Mode: mode, Keys: consecutive(from, n)}
}

// Rule 9.4. Each call's shared keys lie inside its own range, so the two fit in either order.
func TestTwoLockAllsThatCoarsenOverTheirOwnSharedKeysAreBothGranted(t *testing.T) {
	t.Parallel()
	d := newBed(1, time.Millisecond)
	_, outcome := d.besideALockAll(20).launch(lockAllOf(exclusively(5, consecutive(0, 1)), exclusively(4, append(consecutive(1000, 11), keyspace.Int(1500))),
		inTable4(keyspace.Shared, 1200, 20)))
	if d.run(time.Second); *outcome != nil {
		t.Error(*outcome)
	}
}

// Rule 9.7. A LockAll has coarsened in table 3, and waits in table 4 with nine shared keys from 100 on.
func TestCallsThatFitTogetherWithALockAllAreAllGranted(t *testing.T) {
	t.Parallel()
	const x, u, s = keyspace.Exclusive, keyspace.NoKeyUpdate, keyspace.Shared
	for name, calls := range map[string][]func(*holder.Call) error{
		"a call that has returned widens the range": {lockAllOf(inTable4(x, 900, 1)), lockAllOf(inTable4(s, 200, 2))},
		"the weaker writing mode absorbs":           {lockAllOf(inTable4(u, 90, 1), inTable4(u, 300, 1), inTable4(s, 200, 2))},
		"a sharing range absorbs":                   {func(c *holder.Call) error { return c.SetRange(64, 4, s, keyspace.Int(100), keyspace.Int(110)) }},
		"two more coarsen in two tables": {
			lockAllOf(exclusively(5, consecutive(0, 11)), inTable4(u, 90, 11), inTable4(u, 300, 1), inTable4(s, 200, 9)),
			lockAllOf(exclusively(5, consecutive(0, 11)), inTable4(u, 80, 11), inTable4(u, 400, 1), inTable4(s, 350, 9)),
		},
	} {
		d := newBed(1, time.Millisecond)
		d.setLimits(held.Limits{Budget: 10})
		a, inWay := d.begin(d.Clients[0]), d.begin(d.Clients[1])
		d.take(inWay, 4, 5)
		_, ofAll := a.launch(lockAllOf(exclusively(3, consecutive(0, 11)), inTable4(x, 0, 11), inTable4(s, 100, 9)))
		outcomes := []*error{ofAll}
		for _, call := range calls {
			d.run(20 * time.Millisecond)
			_, outcome := a.launch(call)
			outcomes = append(outcomes, outcome)
		}
		d.run(time.Second)
		before := d.locks
		if d.run(time.Second); d.locks > before {
			t.Errorf("%s: %d requests were sent while nothing changed", name, d.locks-before)
		}
		inWay.release()
		d.run(time.Second)
		for i, outcome := range outcomes {
			if *outcome != nil {
				t.Errorf("%s: call %d: %v", name, i, *outcome)
			}
		}
	}
}

// Rules 2.2 and 9.4. One transaction's calls crowd tables 4 and 5. Some also share a key in a table of their own, which shows what they leave.
func TestConcurrentLockAllsAtTheLimitAllEndAndLeaveNoKeyIfRefused(t *testing.T) {
	t.Parallel()
	for seed := range uint64(suite.Seeds(100)) {
		dice, d := rand.New(rand.NewPCG(seed, 0)), newBed(1, time.Millisecond)
		d.setLimits(held.Limits{Budget: 1 + dice.IntN(6), ExactLimit: 6})
		x, inWay := d.begin(d.Clients[0]), d.begin(d.Clients[1])
		d.take(inWay, 4, dice.IntN(40))
		d.take(inWay, 5, dice.IntN(40))
		var outcomes []*error
		for own := range keyspace.Table(12) {
			call, outcome := x.launch(crowdingCall(dice, 10+own))
			if outcomes = append(outcomes, outcome); dice.IntN(4) == 0 {
				x.timeOut(call, time.Millisecond<<dice.IntN(9))
			}
			if d.run(200 * time.Microsecond << dice.IntN(10)); dice.IntN(20) == 0 {
				d.sever(x.client)
			}
		}
		inWay.release()
		d.run(2 * time.Second)
		for i, outcome := range outcomes {
			if *outcome == errStillOut || *outcome != nil && d.entries(x, 30+i) > 0 {
				t.Fatalf("seed %d: call %d has left %d entries: %v", seed, i, d.entries(x, 30+i), *outcome)
			}
		}
		if most := max(d.entries(x, 4), d.entries(x, 5)); most > 6+2 {
			t.Fatalf("seed %d: %d entries are retained in one table", seed, most)
		}
	}
}

func crowdingCall(dice *rand.Rand, own keyspace.Table) func(*holder.Call) error {
	var requests []holder.Request
	for range 1 + dice.IntN(5) {
		mode := keyspace.Modes[dice.IntN(keyspace.NumModes)]
		requests = append(requests, holder.Request{Table: keyspace.Table(4 + dice.IntN(2)), Mode: mode, Keys: consecutive(dice.IntN(40), 1+dice.IntN(6))})
	}
	switch r := requests[0]; dice.IntN(5) {
	case 0:
		return func(c *holder.Call) error { return c.SetRange(64, r.Table, r.Mode, r.Keys[0], r.Keys[len(r.Keys)-1]) }
	case 1:
		return lockAllOf(r)
	}
	oneKey := holder.Request{Table: own + 20, Mode: keyspace.Shared, Keys: consecutive(0, 1)}
	return lockAllOf(append(requests, exclusively(own, consecutive(0, 7)), oneKey)...)
}

// Rules 9.2 and 9.4. A LockAll is found to fit, and waits in table 3. Another call's range then takes in all but two of its keys in the weaker mode.
func TestALockAllThatNoLongerFitsIsRefused(t *testing.T) {
	t.Parallel()
	for _, budget := range []int{1, 4} {
		d := newBed(1, time.Millisecond)
		d.setLimits(held.Limits{Budget: budget})
		x, inWay := d.begin(d.Clients[0]), d.begin(d.Clients[1])
		d.take(inWay, 3, 0)
		_, outcome := x.launch(lockAllOf(exclusively(3, consecutive(0, 1)), inTable4(keyspace.NoKeyUpdate, 0, 6), exclusively(5, consecutive(0, 6))))
		d.run(20 * time.Millisecond)
		d.do(x, lockAllOf(inTable4(keyspace.Exclusive, 2, 6), inTable4(keyspace.Shared, 100, budget-1)))
		inWay.release()
		if d.run(time.Second); !errors.Is(*outcome, holder.ErrLimit) || d.entries(x, 3) > 0 || d.entries(x, 4) > budget+2 {
			t.Errorf("under a budget of %d, it has left %d entries, and %d: %v", budget, d.entries(x, 3), d.entries(x, 4), *outcome)
		}
	}
}

// Both parts of the LockAll coarsen, and one of its ranges absorbs the key of another call that waits.
func TestALockAllAtTheLimitSendsNothingWhileItWaits(t *testing.T) {
	t.Parallel()
	d := newBed(1, time.Millisecond)
	d.setLimits(held.Limits{Budget: 1})
	x, inWay := d.begin(d.Clients[0]), d.begin(d.Clients[1])
	d.take(inWay, 4, 1)
	x.launch(lockAllOf(inTable4(keyspace.NoKeyUpdate, 1, 1)))
	_, outcome := x.launch(lockAllOf(exclusively(3, consecutive(0, 3)), exclusively(4, consecutive(0, 3))))
	d.run(time.Second)
	before := d.locks
	d.run(time.Second)
	sent := d.locks - before
	inWay.release()
	if d.run(time.Second); sent > 0 || *outcome != nil {
		t.Errorf("it has sent %d requests meanwhile: %v", sent, *outcome)
	}
}

// Rule 9.6. Prepare releases the branch in which a failed call's part has yet to be undone.
func TestAPreparedTransactionIsNotRefusedForAFailedCallsKeys(t *testing.T) {
	t.Parallel()
	d := newBedWithStandbys()
	d.setLimits(held.Limits{Budget: 2})
	x, other := d.begin(d.Clients[0]), d.begin(d.Clients[1])
	d.take(x, 7, 1)
	d.do(other, lockAllOf(exclusively(spread, []keyspace.Key{keyIn(2, 0)})))
	first, _ := x.launch(lockAllOf(exclusively(spread, []keyspace.Key{keyIn(1, 0), keyIn(2, 0)})))
	for x.Locked() < 2 {
		d.Step()
	}
	d.Partition(x.client.Host, d.etcd.shards[1].owner.node.Host, 500*time.Millisecond)
	x.client.After(0, func() { x.client.Holder.Abandon(first, x.client.Clock()) })
	if err := d.outcomeOf(x.prepare, "batch"); err != nil {
		t.Fatal(err)
	}
	_, outcome := x.launch(lockAllOf(exclusively(spread, []keyspace.Key{keyIn(0, 0), keyIn(3, 0)})))
	if d.run(time.Second); *outcome != nil {
		t.Error(*outcome)
	}
}

// Rules 9.2 and 9.6. A call is given up while a shard is cut off, in which it holds a part or waits for one.
func TestACallIsNotRefusedForTheKeysOfAFailedCallWhoseShardIsAway(t *testing.T) {
	t.Parallel()
	for _, away := range []int{1, 2} {
		d := newBed(1, time.Millisecond)
		d.setLimits(held.Limits{Budget: 2})
		x, other := d.begin(d.Clients[0]), d.begin(d.Clients[1])
		d.do(other, lockAllOf(exclusively(spread, []keyspace.Key{keyIn(2, 0)})))
		first, _ := x.launch(lockAllOf(exclusively(spread, []keyspace.Key{keyIn(1, 0), keyIn(2, 0)})))
		d.run(10 * time.Millisecond)
		d.Partition(x.client.Host, d.etcd.shards[away].owner.node.Host, 800*time.Millisecond)
		x.client.After(0, func() { x.client.Holder.Abandon(first, x.client.Clock()) })
		d.run(400 * time.Millisecond)
		_, outcome := x.launch(lockAllOf(exclusively(spread, []keyspace.Key{keyIn(0, 0), keyIn(3, 0)})))
		for end := d.Now + 2*time.Second; d.Now < end; d.Step() {
			if n := d.entriesIn(0, x, spread) + d.entriesIn(1, x, spread) + d.entriesIn(3, x, spread); n > 2 {
				t.Fatalf("%d keys are held", n)
			}
		}
		if *outcome != nil {
			t.Errorf("with shard %d away: %v", away, *outcome)
		}
	}
}

// Rule 9.6. The upgrade fits, but only a count shows that. The second LockTable does not fit.
func TestACallIsNotRefusedForALockTableThatWillBe(t *testing.T) {
	t.Parallel()
	d := newBed(1, time.Millisecond)
	d.setLimits(held.Limits{Budget: 4})
	x := d.begin(d.Clients[0])
	d.do(x, func(c *holder.Call) error { return c.SetTable(64, spread, keyspace.KeyShare) })
	d.do(x, lockAllOf(holder.Request{Table: spread, Mode: keyspace.NoKeyUpdate, Keys: consecutive(0, 3)}))
	_, ofKeys := x.launch(lockAllOf(exclusively(spread, consecutive(0, 4))))
	_, ofTable := x.launch(func(c *holder.Call) error { return c.SetTable(64, spread, keyspace.Shared) })
	if d.run(time.Second); *ofKeys != nil || !errors.Is(*ofTable, holder.ErrLimit) {
		t.Errorf("the keys: %v; the table: %v", *ofKeys, *ofTable)
	}
}

// Rules 2.2 and 9.4. The LockAll waits to coarsen in table 3, and has given back its other parts when the limits fall.
func TestALockAllThatALoweredLimitRefusesLeavesOnlyItsRange(t *testing.T) {
	t.Parallel()
	for name, others := range map[string][]holder.Request{
		"a sharded table":    {exclusively(spread, consecutive(0, 8))},
		"shared keys":        {inTable4(keyspace.Shared, 0, 8)},
		"both writing modes": {inTable4(keyspace.Exclusive, 0, 4), inTable4(keyspace.NoKeyUpdate, 10, 4)},
	} {
		d := newBed(1, time.Millisecond)
		d.setLimits(held.Limits{Budget: 10})
		x, inGap := d.begin(d.Clients[0]), d.begin(d.Clients[1])
		d.take(inGap, 3, 5)
		_, outcome := x.launch(lockAllOf(append(others, exclusively(3, consecutive(0, 11)))...))
		d.run(300 * time.Millisecond)
		d.setLimits(held.Limits{Budget: 1})
		inGap.release()
		if d.run(time.Second); !errors.Is(*outcome, holder.ErrLimit) || d.entries(x, 3) > 2 {
			t.Errorf("%s: it has left %d entries: %v", name, d.entries(x, 3), *outcome)
		}
		for _, r := range others {
			if !d.canTake(r.Table, r.Keys[0]) {
				t.Errorf("%s: it has left a key in table %v", name, r.Table)
			}
		}
	}
}

// Rule 14.2. A range absorbs the weaker of two locks on the same keys, and the stronger is rolled back.
func TestKeysThatARangeHasAbsorbedStillWeighOnceTheirUpgradeIsUndone(t *testing.T) {
	t.Parallel()
	upgrade := lockAllOf(inTable4(keyspace.Exclusive, 0, 3))
	for _, coarsens := range []bool{true, false} {
		d := newBed(1, time.Millisecond)
		d.setLimits(held.Limits{Budget: 10})
		x, inWay := d.begin(d.Clients[0]), d.begin(d.Clients[1])
		d.do(x, lockAllOf(inTable4(keyspace.NoKeyUpdate, 0, 8)))
		d.take(inWay, 4, 9)
		over, want := lockAllOf(inTable4(keyspace.NoKeyUpdate, 8, 4)), int64(12)
		if !coarsens {
			over, want = func(c *holder.Call) error {
				return c.SetRange(64, 4, keyspace.NoKeyUpdate, keyspace.Int(0), keyspace.Int(9))
			}, 10
		}
		x.launch(over)
		d.run(10 * time.Millisecond)
		savepoint := x.Savepoint()
		d.do(x, upgrade)
		inWay.release()
		d.run(10 * time.Millisecond)
		d.do(x, upgrade) // at which a range that was asked for absorbs
		d.do(x, func(c *holder.Call) error { c.SetRollback(savepoint); return nil })
		if x.Locked() != want {
			t.Errorf("coarsened %t: it weighs %d, and not %d", coarsens, x.Locked(), want)
		}
	}
}

// Rules 5.2 and 2.2. To return fewer keys would say that the others are held. Only a range that the call has coarsened may stay.
func TestAWithdrawnLockAvailableReturnsAllFreeKeysOrFails(t *testing.T) {
	t.Parallel()
	for _, mode := range []keyspace.Mode{keyspace.Shared, keyspace.Exclusive} {
		for after := 100 * time.Microsecond; after < 5*time.Millisecond; after += 400 * time.Microsecond {
			d := newBed(1, time.Millisecond)
			d.setLimits(held.Limits{Budget: 10, ExactLimit: 10_000})
			x := d.begin(d.Clients[0])
			d.do(x, lockAllOf(exclusively(3, consecutive(-100, 11))))
			call, outcome := x.launch(func(c *holder.Call) error { return c.SetAvailable(64, 3, mode, 9000, consecutive(0, 9000)) })
			x.timeOut(call, after)
			d.run(time.Second)
			hasAll := *outcome == nil && len(call.Picked) == 9000
			if !hasAll && (!errors.Is(*outcome, holder.ErrWithdrawn) || d.entries(x, 3) != 2 || !d.canTake(3, keyspace.Int(8999))) {
				t.Errorf("%v, after %v: it returns %d keys, and leaves %d entries: %v", mode, after, len(call.Picked), d.entries(x, 3), *outcome)
			}
		}
	}
}

// fullBesideALockAll returns a transaction that is at its limit in table 4 by shared keys from 100 on. Its LockAll waits to coarsen there.
func (d *bed) fullBesideALockAll() *txn {
	d.setLimits(held.Limits{Budget: 10})
	x, inWay := d.begin(d.Clients[0]), d.begin(d.Clients[1])
	d.take(inWay, 4, 0)
	d.do(x, lockAllOf(inTable4(keyspace.Exclusive, -100, 11)))
	d.do(x, lockAllOf(inTable4(keyspace.Shared, 100, 10)))
	x.launch(lockAllOf(exclusively(3, consecutive(0, 11)), inTable4(keyspace.Exclusive, 0, 11)))
	d.run(500 * time.Millisecond)
	return x
}

// Rule 13.1. The range fits in no order, so it never waits for the holder of key 500.
func TestARangeThatCannotFitIsRefusedAtOnceAndMakesNoVictim(t *testing.T) {
	t.Parallel()
	d := newBed(1, time.Millisecond)
	x := d.fullBesideALockAll()
	other := d.begin(d.Clients[2])
	d.take(x, 5, 1)
	d.take(other, 4, 500)
	_, ofOther := other.launch(lockAllOf(exclusively(5, consecutive(1, 1))))
	_, ofRange := x.launch(func(c *holder.Call) error {
		return c.SetRange(64, 4, keyspace.Shared, keyspace.Int(500), keyspace.Int(510))
	})
	if d.run(3 * time.Second); *ofOther != errStillOut || !errors.Is(*ofRange, holder.ErrLimit) {
		t.Errorf("the other transaction: %v; the range: %v", *ofOther, *ofRange)
	}
}

// Rules 4.5 and 9.7.
func TestATryAtTheLimitDoesNotWaitForALockAll(t *testing.T) {
	t.Parallel()
	tryRange := func(lo int64) func(*holder.Call) error {
		return func(c *holder.Call) error {
			return c.SetTryRange(64, 4, keyspace.Shared, keyspace.Int(lo), keyspace.Int(200))
		}
	}
	tryKey := func(key int) func(*holder.Call) error {
		return func(c *holder.Call) error { return c.SetLock(64, 4, keyspace.Shared, true, consecutive(key, 1)) }
	}
	for name, c := range map[string]struct {
		try  func(*holder.Call) error
		want error
	}{
		"a range over one key":  {tryRange(109), holder.ErrLimit},
		"a range over all keys": {tryRange(100), holder.ErrLimit},
		"a further key":         {tryKey(110), holder.ErrLimit},
		"a key that is held":    {tryKey(109), nil},
	} {
		d := newBed(1, time.Millisecond)
		_, outcome := d.fullBesideALockAll().launch(c.try)
		if d.run(5 * time.Millisecond); !errors.Is(*outcome, c.want) {
			t.Errorf("%s: %v", name, *outcome)
		}
	}
}

// Rule 9.4.
func TestACallIsNotRefusedForTheKeysOfALockAllThatIsNeverGranted(t *testing.T) {
	t.Parallel()
	d := newBed(1, time.Millisecond)
	d.setLimits(held.Limits{Budget: 10})
	x := d.begin(d.Clients[0])
	d.take(d.begin(d.Clients[1]), 4, 5)
	all, _ := x.launch(lockAllOf(exclusively(3, consecutive(0, 11)), inTable4(keyspace.Exclusive, 0, 11), inTable4(keyspace.Shared, 100, 10)))
	x.timeOut(all, time.Second)
	d.run(500 * time.Millisecond)
	_, outcome := x.launch(lockAllOf(inTable4(keyspace.Shared, 900, 1)))
	if d.run(2 * time.Second); *outcome != nil {
		t.Error(*outcome)
	}
}

// Rule 14.2. At the limit, the range absorbs while the call that upgrades its keys is still open.
func TestKeysThatARangeHasAbsorbedStillWeighOnceAnEarlierUpgradeHasFailed(t *testing.T) {
	t.Parallel()
	d := newBed(1, time.Millisecond)
	d.setLimits(held.Limits{Budget: 10})
	x := d.begin(d.Clients[0])
	d.do(x, lockAllOf(sharing(100, 10)))
	d.begin(d.Clients[1]).lock(4, keyspace.Exclusive, 1, ignore)
	d.run(5 * time.Millisecond)
	upgrade, _ := x.launch(lockAllOf(holder.Request{Table: 3, Mode: keyspace.Increment, Keys: consecutive(100, 3)}, exclusively(4, consecutive(1, 1))))
	d.run(5 * time.Millisecond)
	for _, call := range []func(*holder.Call) error{overTheSharedKeys, lockAllOf(sharing(200, 1))} {
		x.launch(call)
		d.run(5 * time.Millisecond)
	}
	x.timeOut(upgrade, 0)
	if d.run(time.Second); x.Locked() != 13 {
		t.Errorf("eleven keys and a range weigh %d", x.Locked())
	}
}

// Rule 14.2. A call of two frames is folded while another call's part has some of its keys. That part then goes back.
func TestKeysThatWereFoldedBesideAnOpenCallStillWeigh(t *testing.T) {
	t.Parallel()
	d := newBed(1, time.Millisecond)
	d.setLimits(held.Limits{Budget: 10})
	x, inWay := d.begin(d.Clients[0]), d.begin(d.Clients[1])
	d.take(inWay, 4, 19)
	d.take(inWay, 5, 0)
	failing, _ := x.launch(lockAllOf(inTable4(keyspace.Exclusive, 5, 4), exclusively(5, consecutive(0, 1))))
	x.timeOut(failing, 20*time.Millisecond)
	x.launch(lockAllOf(inTable4(keyspace.Exclusive, 0, 20), inTable4(keyspace.Shared, 100, 1)))
	d.run(50 * time.Millisecond)
	inWay.release()
	if d.run(50 * time.Millisecond); x.Locked() != 21 {
		t.Errorf("it weighs %d", x.Locked())
	}
}
