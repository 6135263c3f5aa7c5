//go:build unix && !race

package world

import (
	"errors"
	"slices"
	"testing"
	"time"

	"rowlock/internal/core/deadlock"
	"rowlock/internal/core/held"
	"rowlock/internal/core/holder"
	"rowlock/internal/core/keyspace"
	"rowlock/internal/net/wire"
)

// Two transactions have read one row, and both go on to update it: the commonest deadlock there is. The larger of them has read
// 9,000 rows of a sharded table, and its 32 workers upgrade them, each in one call. There is no fault, and a round trip takes 2 ms.
func TestACycleThroughACallThatIsCountedIsBrokenWithin2s(t *testing.T) {
	t.Parallel()
	const rows, workers = 9000, 32
	d := newBed(1, 2*time.Millisecond)
	large, small := d.begin(d.Clients[0]), d.begin(d.Clients[1])
	const row = (workers - 1) * (rows / workers) // of the last worker
	large.lockSpread(keyspace.Shared, func(err error) { must(0, err) }, consecutive(0, rows)...)
	small.lockSpread(keyspace.Shared, func(err error) { must(0, err) }, consecutive(row, 1)...)
	d.run(time.Second)

	closed, broken := d.Now, Forever
	for _, x := range []*txn{large, small} {
		ended := func(err error) {
			if errors.Is(err, deadlock.Err) {
				broken = min(broken, d.Now-closed)
				x.release()
			} else if err != nil {
				t.Errorf("a call failed: %v", err)
			}
		}
		if x == small {
			x.lockSpread(keyspace.Exclusive, ended, consecutive(row, 1)...)
			continue
		}
		for w := range workers {
			x.lockSpread(keyspace.Exclusive, ended, consecutive(w*(rows/workers), rows/workers)...)
		}
	}
	d.run(20 * time.Second)
	if broken > 2*time.Second {
		t.Errorf("the cycle stood for %v", broken.Round(time.Millisecond))
	}
}

// Rule 2: uncontended, a call takes one round trip, however many shards it spans. This allows ten.
func TestAnUncontendedUpgradeTakesFewRoundTrips(t *testing.T) {
	t.Parallel()
	const roundTrip = 40 * time.Millisecond
	d := newBed(1, roundTrip)
	x := d.begin(d.Clients[0])
	x.lockSpread(keyspace.Shared, func(err error) { must(0, err) }, consecutive(0, 6000)...)
	d.run(2 * time.Second)
	began, took := d.Now, Forever
	x.lockSpread(keyspace.Exclusive, func(err error) { took = must(d.Now-began, err) }, consecutive(0, 6000)...)
	d.run(20 * time.Second)
	if took > 10*roundTrip {
		t.Errorf("the only call in the cluster took %v, which is %d round trips", took.Round(time.Millisecond), took/roundTrip)
	}
}

// Rule 4: nobody starves. Nobody else is in the cluster. While one worker upgrades the transaction's rows, another tries
// things in a different table, ten times a second, and rolls each back.
func TestACallThatIsCountedDoesNotStarve(t *testing.T) {
	t.Parallel()
	d := newBed(1, 2*time.Millisecond)
	x := d.begin(d.Clients[0])
	x.lockSpread(keyspace.Shared, func(err error) { must(0, err) }, consecutive(0, 6000)...)
	d.run(time.Second)
	granted := false
	x.lockSpread(keyspace.Exclusive, func(err error) { granted = must(true, err) }, consecutive(0, 6000)...)
	d.run(time.Millisecond)
	for key := 0; key < 600 && !granted; key++ {
		rollback := new(holder.Call)
		rollback.SetRollback(x.Savepoint())
		x.lock(2, keyspace.Exclusive, key, func(error) { x.start(rollback, nil, func(err error) { must(0, err) }) })
		d.run(100 * time.Millisecond)
	}
	if !granted {
		t.Error("after a minute, a call that nothing conflicts with is still out")
	}
}

// cycleBehindUpgrades has A read 9,000 keys of a sharded table, whose limit is the default of 10,000, and then upgrade them, so many in each call.
// B reads one of those keys too, and waits for a key of A's. It returns how long that cycle stood, or 20 s. There is no fault and no other load.
func cycleBehindUpgrades(t *testing.T, roundTrip time.Duration, perCall int) time.Duration {
	d, table := newBed(1, roundTrip), keyspace.Sharded(1)
	a, b := d.begin(d.Clients[0]), d.begin(d.Clients[1])
	lock := func(x *txn, mode keyspace.Mode, keys []keyspace.Key) {
		c := new(holder.Call)
		x.start(c, c.SetLock(64, table, mode, false, keys), func(err error) {
			if err != nil && !x.lost() {
				t.Error(err)
			}
		})
	}
	var keys []keyspace.Key
	for k := range int64(9000) {
		keys = append(keys, keyspace.Int(k))
	}
	lock(a, keyspace.Shared, keys)
	lock(b, keyspace.Shared, keys[len(keys)-1:])
	d.take(a, 0, 1)
	d.run(time.Second)
	b.lock(0, keyspace.Exclusive, 1, func(error) {})
	d.run(time.Second)

	closed := d.Now
	for some := range slices.Chunk(keys, perCall) {
		lock(a, keyspace.Exclusive, some)
	}
	for d.Now < closed+20*time.Second && !a.lost() && !b.lost() {
		d.run(10 * time.Millisecond)
	}
	return (d.Now - closed).Round(10 * time.Millisecond)
}

func TestARecountHidesNoCycle(t *testing.T) {
	t.Parallel()
	for _, c := range []struct {
		roundTrip time.Duration
		perCall   int
	}{{time.Millisecond, 100}, {5 * time.Millisecond, 1000}, {40 * time.Millisecond, 9000}, {40 * time.Millisecond, 100}, {20 * time.Millisecond, 10}} {
		if stood := cycleBehindUpgrades(t, c.roundTrip, c.perCall); stood > wire.CycleBound {
			t.Errorf("with a round trip of %v and %d calls, a cycle of two stood for %v", c.roundTrip, 9000/c.perCall, stood)
		}
	}
}

// Calls share a count only if all of them fit. The one that does not must cost neither the earlier nor the later ones anything.
func TestOfCallsThatAreCountedTogetherOnlyTheOneThatDoesNotFitIsRefused(t *testing.T) {
	t.Parallel()
	t.Run("in all shards", func(t *testing.T) { countTogether(t, consecutive(100_000, 1001)) })
	t.Run("in one", func(t *testing.T) {
		elsewhere := func(k keyspace.Key) bool { return spread.ShardOf(k, 64) != 0 }
		countTogether(t, slices.DeleteFunc(consecutive(100_000, 1_000_000), elsewhere)[:10_001])
	})
}

func countTogether(t *testing.T, ofMisfit []keyspace.Key) {
	const calls, perCall, tooMany = 30, 300, 17
	d := newBed(1, 2*time.Millisecond)
	x, outcomes := d.begin(d.Clients[0]), map[int]error{}
	x.lockSpread(keyspace.Shared, func(err error) { must(0, err) }, consecutive(0, calls*perCall)...)
	d.run(time.Second)
	for i := range calls {
		keys := consecutive(i*perCall, perCall)
		if i == tooMany {
			keys = ofMisfit
		}
		x.lockSpread(keyspace.Exclusive, func(err error) { outcomes[i] = err }, append(keys, keyspace.Int(-1))...)
	}
	d.run(time.Second)
	for i := range calls {
		if err, returned := outcomes[i]; !returned || i == tooMany && !errors.Is(err, holder.ErrLimit) || i != tooMany && err != nil {
			t.Errorf("call %d has returned: %t, with %v", i, returned, err)
		}
	}
}

// Rule 9.6. The small call is counted together with the large one, which is no longer out when the limit falls.
func TestACallIsCountedAgainIfTheLimitHasFallenSinceItsCount(t *testing.T) {
	t.Parallel()
	d := newBed(1, time.Millisecond)
	limit := func(n int) {
		d.SetLimits(func(keyspace.Table) held.Limits { return held.Limits{Budget: n} })
		d.run(time.Second)
	}
	lock := func(x *txn, keys int, then func(error)) *holder.Call {
		c := new(holder.Call)
		x.start(c, c.SetLock(64, keyspace.Sharded(1), keyspace.Exclusive, false, consecutive(1, keys)), then)
		d.run(50 * time.Millisecond)
		return c
	}
	limit(7)
	x, other := d.begin(d.Clients[0]), d.begin(d.Clients[1])
	outcome := errors.New("it has not returned")
	lock(other, 1, ignore)
	x.timeOut(lock(x, 6, ignore), 500*time.Millisecond)
	lock(x, 2, func(err error) { outcome = err })
	d.run(time.Second)
	limit(5)
	other.release()
	if d.run(time.Second); outcome != nil {
		t.Errorf("the only call, for 2 keys under a limit of 5: %v", outcome)
	}
}

// Rule 9.6. One owner has heard that the limit has risen from 2 to 4, and queues a call for four keys.
// Another has not, and refuses the guess of a later call for one key, which is then counted.
func TestARisingLimitAdmitsNoMoreThanItself(t *testing.T) {
	t.Parallel()
	d := newBed(1, time.Millisecond)
	shards := d.apart(2)
	d.setLimits(held.Limits{Budget: 2})
	d.etcd.shards[shards[0]].owner.node.Owner.SetLimits(func(keyspace.Table) held.Limits { return held.Limits{Budget: 4} })
	x, inWay := d.begin(d.Clients[0]), d.begin(d.Clients[1])
	var four []keyspace.Key
	for _, k := range consecutive(0, 2000) {
		if spread.ShardOf(k, 64) == shards[0] && len(four) < 4 {
			four = append(four, k)
		}
	}
	d.do(inWay, lockAllOf(exclusively(spread, four[:1])))
	_, ofFour := x.launch(lockAllOf(exclusively(spread, four)))
	d.run(20 * time.Millisecond)
	_, ofOne := x.launch(lockAllOf(exclusively(spread, []keyspace.Key{keyIn(shards[1], 0)})))
	d.run(20 * time.Millisecond)
	d.setLimits(held.Limits{Budget: 4})
	inWay.release()
	d.run(time.Second)
	entries := d.entriesIn(shards[0], x, spread) + d.entriesIn(shards[1], x, spread)
	if entries > 4 || *ofFour != nil && *ofOne != nil {
		t.Errorf("%d keys are held; the call for four: %v; the call for one: %v", entries, *ofFour, *ofOne)
	}
}

// Rule 9.4. The first call's count waits for a paused owner. The limit rises meanwhile, and the second call begins after that.
func TestACountGoesByThePresentLimit(t *testing.T) {
	t.Parallel()
	d := newBed(1, time.Millisecond)
	d.slowFailovers()
	shards := d.apart(3)
	d.setLimits(held.Limits{Budget: 1})
	x, inWay := d.begin(d.Clients[0]), d.begin(d.Clients[1])
	d.do(inWay, lockAllOf(exclusively(spread, []keyspace.Key{keyIn(shards[2], 0)})))
	d.Pause(&d.etcd.shards[shards[1]].owner.node.Process, 200*time.Millisecond)
	x.launch(lockAllOf(exclusively(spread, []keyspace.Key{keyIn(shards[0], 0), keyIn(shards[1], 0)})))
	d.run(50 * time.Millisecond)
	d.setLimits(held.Limits{Budget: 10})
	_, outcome := x.launch(lockAllOf(exclusively(spread, []keyspace.Key{keyIn(shards[0], 1000), keyIn(shards[2], 0)})))
	d.run(500 * time.Millisecond)
	inWay.release()
	if d.run(time.Second); *outcome != nil {
		t.Errorf("four keys under a limit of ten: %v", *outcome)
	}
}

// The first call has been refused in one shard, and has yet to reach the other. The second is counted without it, and then the limit rises.
func TestARisingLimitGrantsNoPartOfACallThatWasRefused(t *testing.T) {
	t.Parallel()
	d := newBed(1, time.Millisecond)
	shards := d.apart(3)
	d.setLimits(held.Limits{Budget: 2})
	x, away := d.begin(d.Clients[0]), d.etcd.shards[shards[1]].owner.node
	d.Partition(x.client.Host, away.Host, 500*time.Millisecond)
	d.connection(x.client, away).up.sever(0)
	_, first := x.launch(lockAllOf(exclusively(spread, []keyspace.Key{keyIn(shards[0], 0), keyIn(shards[1], 0), keyIn(shards[1], 1e6)})))
	d.run(20 * time.Millisecond)
	_, second := x.launch(lockAllOf(exclusively(spread, []keyspace.Key{keyIn(shards[2], 0), keyIn(shards[2], 1e6)})))
	d.run(20 * time.Millisecond)
	d.setLimits(held.Limits{Budget: 3})
	for end := d.Now + time.Second; d.Now < end; d.Step() {
		if entries := d.entriesIn(shards[1], x, spread) + d.entriesIn(shards[2], x, spread); entries > 3 {
			t.Fatalf("%d keys are held", entries)
		}
	}
	if *first != nil && *second != nil {
		t.Errorf("either would fit, and the calls end with %v and %v", *first, *second)
	}
}

// Rule 9.7. The first call has failed, and its part is on its way back to an owner that has only just paused.
func TestACallWaitsForTheRoomOfOneThatIsFailing(t *testing.T) {
	t.Parallel()
	d := newBed(1, time.Millisecond)
	shards := d.apart(3)
	d.setLimits(held.Limits{Budget: 3})
	x, inWay := d.begin(d.Clients[0]), d.begin(d.Clients[1])
	inWay.launch(lockAllOf(exclusively(spread, []keyspace.Key{keyIn(shards[1], 0)})))
	d.run(10 * time.Millisecond)
	first, _ := x.launch(lockAllOf(exclusively(spread, []keyspace.Key{keyIn(shards[0], 0), keyIn(shards[0], 1e6), keyIn(shards[1], 0)})))
	d.run(10 * time.Millisecond)
	d.Pause(&d.etcd.shards[shards[0]].owner.node.Process, 300*time.Millisecond)
	x.timeOut(first, 0)
	d.run(10 * time.Millisecond)
	_, second := x.launch(lockAllOf(exclusively(spread, []keyspace.Key{keyIn(shards[2], 0), keyIn(shards[2], 1e6)})))
	if d.run(time.Second); *second != nil {
		t.Errorf("the second call: %v", *second)
	}
}
