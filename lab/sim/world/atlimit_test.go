//go:build unix

package world

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"rowlock/internal/core/held"
	"rowlock/internal/core/holder"
	"rowlock/internal/core/keyspace"
	"rowlock/internal/net/wire"
	"rowlock/lab/suite"
)

func (d *bed) setLimits(limits held.Limits) {
	for _, n := range d.Nodes {
		n.Owner.SetLimits(func(keyspace.Table) held.Limits { return limits })
	}
}

// launch starts a call, and returns where its outcome will be.
func (t *txn) launch(set func(*holder.Call) error) (*holder.Call, *error) {
	call, outcome := new(holder.Call), errStillOut
	t.start(call, set(call), func(err error) { outcome = err })
	return call, &outcome
}

// Rules 9.4 and 9.7. A LockAll coarsens in table 3, and waits for a gap in table 4, where it also asks for 6,000 shared keys.
// Another call of its transaction asks there for 6,000 more. Whichever the owner grants first has the room.
func TestEachOwnerJudgesItsOwnPartAgainstTheLimit(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct {
		other      holder.Request
		otherWaits bool // since before the LockAll
		ofAll      error
	}{
		"a later call leaves no room":      {other: inTable4(keyspace.Shared, 200_000, 6000), ofAll: holder.ErrLimit},
		"a later call leaves just room":    {other: inTable4(keyspace.Shared, 104_000, 6000)},
		"an earlier call leaves no room":   {other: inTable4(keyspace.Shared, 200_000, 6000), otherWaits: true, ofAll: holder.ErrLimit},
		"an earlier call leaves just room": {other: inTable4(keyspace.Shared, 104_000, 6000), otherWaits: true},
	} {
		d := newBed(1, time.Millisecond)
		a, inGap, inWay := d.begin(d.Clients[0]), d.begin(d.Clients[1]), d.begin(d.Clients[2])
		d.take(inGap, 4, 5)
		var ofOther *error
		if c.otherWaits {
			d.do(inWay, lockAllOf(exclusively(4, c.other.Keys[5999:])))
			_, ofOther = a.launch(lockAllOf(c.other))
		}
		_, ofAll := a.launch(lockAllOf(exclusively(3, consecutive(0, 10_001)), exclusively(4, consecutive(0, 10_001)), inTable4(keyspace.Shared, 100_000, 6000)))
		if d.run(20 * time.Millisecond); !c.otherWaits {
			_, ofOther = a.launch(lockAllOf(c.other))
		}
		inWay.release()
		if d.run(50 * time.Millisecond); *ofOther != nil {
			t.Errorf("%s: the other call, while the LockAll waits: %v", name, *ofOther)
		}
		inGap.release()
		if d.run(time.Second); !errors.Is(*ofAll, c.ofAll) {
			t.Errorf("%s: the LockAll: %v", name, *ofAll)
		}
		wantEntries := 10_002
		if c.ofAll != nil {
			wantEntries = 6000
		}
		if d.entries(a, 4) != wantEntries || d.entries(a, 3) > 2 {
			t.Errorf("%s: %d entries are left in table 3, and %d in table 4", name, d.entries(a, 3), d.entries(a, 4))
		}
	}
}

// Rule 9.4. The first round's shared keys make the exclusive ones coarsen, and the second round's do not fit.
func TestALockAvailableThatHasCoarsenedDoesNotFailForTheLimit(t *testing.T) {
	t.Parallel()
	d := newBed(1, time.Millisecond)
	d.setLimits(held.Limits{Budget: 2000})
	x := d.begin(d.Clients[0])
	d.do(x, lockAllOf(exclusively(3, consecutive(0, 1000))))
	call, outcome := x.launch(func(c *holder.Call) error {
		return c.SetAvailable(64, 3, keyspace.Shared, 3000, consecutive(5000, 3000))
	})
	if d.run(time.Second); *outcome != nil || len(call.Picked) <= 1000 || d.entries(x, 3) != 2+len(call.Picked) || !call.Grant(0).Truncated {
		t.Errorf("it has picked %d keys, and %d entries are retained: %v", len(call.Picked), d.entries(x, 3), *outcome)
	}
}

// besideALockAll returns a transaction that shares key 50 of table 4, and whose LockAll waits there with so many more shared keys.
func (d *bed) besideALockAll(shared int) *txn {
	d.setLimits(held.Limits{Budget: 10})
	a := d.begin(d.Clients[0])
	d.take(d.begin(d.Clients[1]), 4, 5)
	d.do(a, lockAllOf(holder.Request{Table: 4, Mode: keyspace.Shared, Keys: consecutive(50, 1)}))
	a.launch(lockAllOf(exclusively(3, consecutive(0, 11)), exclusively(4, append(consecutive(0, 11), keyspace.Int(500))),
		holder.Request{Table: 4, Mode: keyspace.Shared, Keys: consecutive(100, shared)}))
	d.run(20 * time.Millisecond)
	return a
}

// Rule 1.2.
func TestAskingAgainIsGrantedBesideALockAllThatFillsTheLimit(t *testing.T) {
	t.Parallel()
	d := newBed(1, time.Millisecond)
	a := d.besideALockAll(20)
	for i, want := range []error{nil, holder.ErrLimit} {
		_, outcome := a.launch(lockAllOf(holder.Request{Table: 4, Mode: keyspace.Shared, Keys: consecutive(50+500*i, 1+10*i)}))
		if d.run(20 * time.Millisecond); !errors.Is(*outcome, want) {
			t.Errorf("key %d: %v", 50+500*i, *outcome)
		}
	}
}

// Rule 9.4: their keys are far more than one step can merge.
func TestHugeConcurrentCallsForTheSameKeysOfAShardedTableFit(t *testing.T) {
	t.Parallel()
	const limit = 150_000
	d := newBed(1, time.Millisecond)
	d.setLimits(held.Limits{Budget: limit})
	x, inWay, keys := d.begin(d.Clients[0]), d.begin(d.Clients[1]), consecutive(0, limit)
	first := keys[slices.IndexFunc(keys, func(k keyspace.Key) bool { return spread.ShardOf(k, 64) == 0 })]
	d.do(inWay, lockAllOf(exclusively(spread, []keyspace.Key{first})))
	_, ofFirst := x.launch(lockAllOf(exclusively(spread, keys)))
	d.run(200 * time.Millisecond)
	_, ofSecond := x.launch(lockAllOf(exclusively(spread, keys)))
	d.run(200 * time.Millisecond)
	inWay.release()
	if d.run(time.Second); *ofFirst != nil || *ofSecond != nil {
		t.Errorf("the first call: %v; the second: %v", *ofFirst, *ofSecond)
	}
}

// Rule 9.2. A LockAvailable skips a key, and a Lock is admitted in its place. Then a shard that is away makes the first call ask for that key again.
func TestALockAvailableThatAsksAgainForASkippedKeyKeepsToTheLimit(t *testing.T) {
	t.Parallel()
	d := newBed(1, time.Millisecond)
	d.setLimits(held.Limits{Budget: 2})
	x, other := d.begin(d.Clients[0]), d.begin(d.Clients[1])
	d.do(other, lockAllOf(exclusively(spread, []keyspace.Key{keyIn(0, 0), keyIn(2, 0)})))
	d.Deafen(x.client.Host, d.etcd.shards[1].owner.node.Host, 400*time.Millisecond)
	_, ofPick := x.launch(func(c *holder.Call) error {
		return c.SetAvailable(64, spread, keyspace.Exclusive, 2, []keyspace.Key{keyIn(0, 0), keyIn(1, 0)})
	})
	d.run(10 * time.Millisecond)
	_, ofLock := x.launch(lockAllOf(exclusively(spread, []keyspace.Key{keyIn(2, 0)})))
	d.run(300 * time.Millisecond)
	other.release()
	d.run(2 * time.Second)
	entries := d.entriesIn(0, x, spread) + d.entriesIn(1, x, spread) + d.entriesIn(2, x, spread)
	if entries != 1 || *ofLock != nil || !errors.Is(*ofPick, holder.ErrLimit) {
		t.Errorf("%d keys are held; the Lock: %v; the LockAvailable: %v", entries, *ofLock, *ofPick)
	}
}

// Rule 9.4. A call is given up at a shard that is cut off, just after its key has spoiled the guess of another call for that key.
func TestAWithdrawnKeyDoesNotCountTwiceOnceItsShardIsBack(t *testing.T) {
	t.Parallel()
	for after := time.Duration(0); after < 2*time.Millisecond; after += 250 * time.Microsecond {
		giveUpBesideARecount(t, after)
	}
}

func giveUpBesideARecount(t *testing.T, after time.Duration) {
	d := newBed(1, time.Millisecond)
	d.setLimits(held.Limits{Budget: 2})
	x, other, keys := d.begin(d.Clients[0]), d.begin(d.Clients[1]), []keyspace.Key{keyIn(0, 0), keyIn(1, 0)}
	d.do(other, lockAllOf(exclusively(spread, keys[1:])))
	first, _ := x.launch(lockAllOf(exclusively(spread, keys[1:])))
	d.run(10 * time.Millisecond)
	_, outcome := x.launch(lockAllOf(exclusively(spread, keys)))
	d.run(after)
	d.Deafen(x.client.Host, d.etcd.shards[1].owner.node.Host, 600*time.Millisecond)
	x.client.After(0, func() { x.client.Holder.Abandon(first, x.client.Clock()) })
	other.release()
	if d.run(2 * time.Second); *outcome != nil {
		t.Errorf("with a cut after %v: %v", after, *outcome)
	}
}

// Rule 7.1. Key 3 is held when the call first comes, and is free by the time of its repeat.
func TestARepeatedLockAvailableReturnsTheKeysOfItsLostRange(t *testing.T) {
	t.Parallel()
	const table = 3
	d := newBed(1, time.Millisecond)
	d.setLimits(held.Limits{Budget: 1})
	x, other := d.begin(d.Clients[0]), d.begin(d.Clients[1])
	d.take(other, table, 3)
	candidates := []keyspace.Key{keyspace.Int(3), keyspace.Int(6), keyspace.Int(18), keyspace.Int(20)}
	call, outcome := x.launch(func(c *holder.Call) error { return c.SetAvailable(64, table, keyspace.Exclusive, 2, candidates) })
	for d.entries(x, table) == 0 {
		d.Step()
	}
	d.sever(x.client)
	other.release()
	if d.run(time.Second); *outcome != nil || !slices.Equal(call.Picked, candidates[1:3]) {
		t.Fatalf("it has picked %v: %v", call.Picked, *outcome)
	}
	wantReport(t, "the repeat", call.Grant(0), 2, keyspace.Range{Lo: candidates[1], Hi: candidates[2]})
}

// atTheLimit returns a transaction that has a full budget of shared keys in table 3, from 100 on.
func (d *bed) atTheLimit() *txn {
	d.setLimits(held.Limits{Budget: 10})
	x := d.begin(d.Clients[0])
	d.do(x, lockAllOf(sharing(100, 10)))
	return x
}

// Rule 9.4. The coarsened range has the two spare endpoints, so a further range needs room for its own.
func TestACoarsenedTransactionAtItsLimitIsRefusedARange(t *testing.T) {
	t.Parallel()
	d := newBed(1, time.Millisecond)
	x := d.atTheLimit()
	d.do(x, lockAllOf(exclusively(3, consecutive(0, 11))))
	_, outcome := x.launch(overTheSharedKeys)
	if d.run(10 * time.Millisecond); !errors.Is(*outcome, holder.ErrLimit) || d.entries(x, 3) != 12 || !d.canTake(3, keyspace.Int(95)) {
		t.Fatalf("the range has left %d entries: %v", d.entries(x, 3), *outcome)
	}

	d.do(x, func(c *holder.Call) error { return c.SetUnlock(64, 3, 1, consecutive(100, 2)) }) // as the error advises
	d.do(x, overTheSharedKeys)
	if d.canTake(3, keyspace.Int(95)) {
		t.Error("the range is not held")
	}
}

func overTheSharedKeys(c *holder.Call) error {
	return c.SetRange(64, 3, keyspace.Shared, keyspace.Int(95), keyspace.Int(105))
}

func (d *bed) runUntilHeld(x *txn, table int, key int64) {
	d.runUntil(func() bool { return d.holding(table, x, keyspace.Table(table)).Holds(keyspace.Int(key)) })
}

// Rules 2.2 and 9.2. The range has room only in place of its keys, and its grant is late or lost.
func TestARangeThatFitsOnlyByAbsorbingCanBeRevoked(t *testing.T) {
	t.Parallel()
	for _, timesOut := range []bool{true, false} {
		d := newBed(1, time.Millisecond)
		x := d.atTheLimit()
		call, outcome := x.launch(overTheSharedKeys)
		d.runUntilHeld(x, 3, 95)
		if d.sever(x.client); timesOut {
			x.timeOut(call, 0)
		}
		for end := d.Now + time.Second; d.Now < end; d.Step() {
			if n := d.entries(x, 3); n != 12 && n != 10 {
				t.Fatalf("%d entries are retained", n)
			}
		}
		if failed := *outcome != nil; failed != timesOut || d.canTake(3, keyspace.Int(95)) != failed {
			t.Errorf("the call returned %v, which is not what became of its range", *outcome)
		}
		for _, k := range consecutive(100, 10) {
			if d.canTake(3, k) {
				t.Errorf("the call returned %v, and key %v is lost", *outcome, k)
			}
		}
	}
}

// Rule 1.2.
func TestAskingAgainIsGrantedWhileARangeHasTheSpareEndpoints(t *testing.T) {
	t.Parallel()
	d := newBed(1, time.Millisecond)
	x := d.atTheLimit()
	_, ofRange := x.launch(overTheSharedKeys)
	d.runUntilHeld(x, 3, 95)
	_, ofKeys := x.launch(lockAllOf(holder.Request{Table: 3, Mode: keyspace.Shared, Keys: consecutive(100, 10)}))
	if d.run(time.Second); *ofRange != nil || *ofKeys != nil {
		t.Errorf("the range: %v; the keys: %v", *ofRange, *ofKeys)
	}
}

// Rule 9.4.
func TestARangeThatFitsInPlaceOfItsKeysIsGrantedBesideAnEarlierCall(t *testing.T) {
	t.Parallel()
	d := newBed(1, time.Millisecond)
	x := d.atTheLimit()
	d.take(d.begin(d.Clients[1]), 4, 1)
	x.lock(4, keyspace.Exclusive, 1, ignore)
	d.run(20 * time.Millisecond)
	_, outcome := x.launch(overTheSharedKeys)
	if d.run(time.Second); *outcome != nil {
		t.Error(*outcome)
	}
}

// Rule 9.4. Key 51 lies inside the range for which the LockAll waits, so the two calls fit in either order.
func TestASharedKeyThatFitsIsGrantedBesideALockAllThatCoarsens(t *testing.T) {
	t.Parallel()
	d := newBed(1, time.Millisecond)
	_, outcome := d.besideALockAll(20).launch(lockAllOf(holder.Request{Table: 4, Mode: keyspace.Shared, Keys: consecutive(51, 1)}))
	if d.run(time.Second); *outcome != nil {
		t.Error(*outcome)
	}
}

func sharing(from, n int) holder.Request {
	return holder.Request{Table: 3, Mode: keyspace.Shared, Keys: consecutive(from, n)}
}

// besideAWait returns a transaction whose call for some shared keys of table 3 waits in table 4, and the one that it waits for.
func (d *bed) besideAWait(wanted holder.Request) (x, inWay *txn, outcome *error) {
	d.setLimits(held.Limits{Budget: 10})
	x, inWay = d.begin(d.Clients[0]), d.begin(d.Clients[1])
	d.take(inWay, 4, 1)
	_, outcome = x.launch(lockAllOf(wanted, exclusively(4, consecutive(1, 1))))
	d.run(20 * time.Millisecond)
	return x, inWay, outcome
}

// Rule 9.4. A call that waits keeps the floor below all the others.
func TestARangeRelievesTheLimitWhicheverCallsHaveItsKeys(t *testing.T) {
	t.Parallel()
	for name, keys := range map[string][2]holder.Request{
		"a later call":        {sharing(109, 1), sharing(100, 9)},
		"the call that waits": {sharing(100, 9), sharing(109, 1)},
	} {
		d := newBed(1, time.Millisecond)
		x, inWay, ofWait := d.besideAWait(keys[0])
		for i, call := range []func(*holder.Call) error{lockAllOf(keys[1]), overTheSharedKeys, lockAllOf(sharing(95, 10)), lockAllOf(sharing(200, 4))} {
			_, outcome := x.launch(call)
			if d.run(15 * time.Millisecond); *outcome != nil {
				t.Errorf("%s: call %d: %v", name, i, *outcome)
			}
		}
		inWay.release()
		if d.run(time.Second); *ofWait != nil || d.entries(x, 3) > 12 || d.canTake(3, keyspace.Int(108)) {
			t.Errorf("%s: the wait has left %d entries: %v", name, d.entries(x, 3), *ofWait)
		}
	}
}

// Rules 2.2 and 21. A range waits, and then fits only in place of a later call's keys. Those are rolled back, and the range fails.
func TestARollbackFreesTheKeysInsideAnEarlierRangeThatFails(t *testing.T) {
	t.Parallel()
	d := newBed(1, time.Millisecond)
	d.setLimits(held.Limits{Budget: 10})
	x, inWay := d.begin(d.Clients[0]), d.begin(d.Clients[1])
	d.take(inWay, 3, 95)
	call, outcome := x.launch(overTheSharedKeys)
	d.run(20 * time.Millisecond)
	d.do(x, lockAllOf(sharing(100, 10)))
	inWay.release()
	d.runUntilHeld(x, 3, 95)
	x.launch(func(c *holder.Call) error { c.SetRollback(call.Number() + 1); return nil })
	x.client.After(0, func() { x.client.Holder.Abandon(call, x.client.Clock()) })
	if d.run(time.Second); *outcome == nil || d.entries(x, 3) != 0 {
		t.Errorf("%d entries are left: %v", d.entries(x, 3), *outcome)
	}
}

// Rules 2.2 and 9.2, for one transaction that stays near its limit. Its calls wait, fail, are repeated and are rolled back.
func TestConcurrentCallsAtTheLimitKeepExactlyWhatTheyWereGranted(t *testing.T) {
	t.Parallel()
	for seed := range uint64(suite.Seeds(100)) {
		if problem := callAtTheLimit(rand.New(rand.NewPCG(seed, 0))); problem != "" {
			t.Fatalf("seed %d: %s", seed, problem)
		}
	}
}

// A sharer is a call for the keys from lo to hi.
type sharer struct {
	lo, hi  int
	call    *holder.Call
	outcome *error
}

func (t *txn) shareSome(dice *rand.Rand) sharer {
	s := sharer{lo: 100 + dice.IntN(14)}
	s.hi = s.lo + dice.IntN(5)
	keys := sharing(s.lo, s.hi-s.lo+1)
	s.call, s.outcome = t.launch([]func(*holder.Call) error{
		lockAllOf(keys), lockAllOf(keys, exclusively(4, consecutive(1, 1))),
		func(c *holder.Call) error {
			return c.SetRange(64, 3, keyspace.Shared, keyspace.Int(int64(s.lo)), keyspace.Int(int64(s.hi)))
		},
	}[dice.IntN(3)])
	return s
}

func callAtTheLimit(dice *rand.Rand) (problem string) {
	d := newBed(1, time.Millisecond)
	d.setLimits(held.Limits{Budget: 6})
	x, inWay := d.begin(d.Clients[0]), []*txn{d.begin(d.Clients[1]), d.begin(d.Clients[1])}
	d.do(x, lockAllOf(exclusively(3, consecutive(0, []int{1, 7, 7}[dice.IntN(3)]))))
	d.take(inWay[0], 3, 107)
	d.take(inWay[1], 4, 1)
	var calls []sharer
	savepoint, kept := x.Savepoint(), 0
	for i := range 40 {
		switch n := dice.IntN(16); {
		case i == 20:
			inWay[0].release()
		case n == 0:
			savepoint, kept = x.Savepoint(), len(calls)
		case n == 1:
			x.launch(func(c *holder.Call) error { c.SetRollback(savepoint); return nil })
			calls = calls[:kept]
		case n == 2:
			d.sever(x.client)
		case n < 6 && len(calls) > 0:
			x.timeOut(calls[max(len(calls)-1-dice.IntN(3), 0)].call, 0)
		default:
			calls = append(calls, x.shareSome(dice))
		}
		if d.run(300 * time.Microsecond << dice.IntN(7)); d.entries(x, 3) > 8 {
			return "the bound is passed"
		}
	}
	inWay[1].release()
	d.run(time.Second)
	if slices.ContainsFunc(calls, func(s sharer) bool { return *s.outcome == errStillOut }) {
		return "a call has not returned"
	}
	for k := 100; k < 120; k++ {
		granted := slices.ContainsFunc(calls, func(s sharer) bool { return *s.outcome == nil && s.lo <= k && k <= s.hi })
		if d.holding(3, x, 3).Holds(keyspace.Int(int64(k))) != granted {
			return fmt.Sprintf("key %d was granted: %t, but that is not what the owner has", k, granted)
		}
	}
	return ""
}

// Rule 9.4.
func TestACallBesideALockAllFitsUnderTheLeastBudget(t *testing.T) {
	t.Parallel()
	d := newBed(1, time.Millisecond)
	d.setLimits(held.Limits{Budget: 1, ExactLimit: 30})
	x := d.begin(d.Clients[0])
	d.take(d.begin(d.Clients[1]), 3, 5)
	x.launch(lockAllOf(exclusively(3, consecutive(0, 11)), exclusively(4, consecutive(0, 1))))
	d.run(20 * time.Millisecond)
	d.do(x, lockAllOf(exclusively(3, consecutive(20, 1)), sharing(100, 2)))
}

// lockInsideRanges asks for keys that fit only inside so many ranges. A call that waits comes before each of the first few.
// The calls of an attached transaction have long numbers, of which a full frame has room for few.
func lockInsideRanges(t *testing.T, ranges, waits int) {
	d := newBedWithStandbys()
	d.prepared(d.Clients[1], "scan", 5)
	x := d.begin(d.Clients[0])
	if err := d.outcomeOf(x.attach, "scan"); err != nil {
		t.Fatal(err)
	}
	d.setLimits(held.Limits{Budget: 1500})
	d.take(d.begin(d.Clients[1]), 4, 1)
	key := func(n int) keyspace.Key { return keyspace.Bytes(fmt.Appendf(nil, "%0100d", n)) }
	inside := holder.Request{Table: 3, Mode: keyspace.Shared}
	for i := range ranges {
		if i < waits {
			x.lock(4, keyspace.Exclusive, 1, ignore)
		}
		inside.Keys = append(inside.Keys, key(4*i), key(4*i+1), key(4*i+2), key(4*i+3))
		x.launch(func(c *holder.Call) error { return c.SetRange(64, 3, keyspace.Shared, key(4*i), key(4*i+3)) })
	}
	d.run(time.Second)
	_, outcome := x.launch(lockAllOf(inside))
	if d.run(time.Second); *outcome != nil || d.longestRequest > wire.MaxRequest {
		t.Errorf("%d ranges and %d waits: the longest request had %d bytes: %v", ranges, waits, d.longestRequest, *outcome)
	}
}

// Rules 7.4 and 9.4.
func TestRangesAbsorbKeysBesideAWaitHoweverManyTheyAre(t *testing.T) {
	t.Parallel()
	lockInsideRanges(t, 256, 1)
	lockInsideRanges(t, 600, 20)
}

func TestRangesAbsorbKeysThoughAWaitComesBeforeEach(t *testing.T) {
	t.Parallel()
	lockInsideRanges(t, 256, 256)
	lockInsideRanges(t, 600, 600)
}

// Rule 7.5. That takes the owner several steps.
func TestTheCallAfterARangeReportsAllAbsorbedHoweverManyKeysThatIs(t *testing.T) {
	t.Parallel()
	const n = 150_000
	for keys := range 2 {
		d := newBed(1, time.Millisecond)
		d.setLimits(held.Limits{Budget: n})
		x := d.begin(d.Clients[0])
		for from := 0; from < n; from += n / 10 {
			d.do(x, lockAllOf(sharing(from, n/10)))
		}
		d.do(x, func(c *holder.Call) error {
			return c.SetRange(64, 3, keyspace.Shared, keyspace.Int(0), keyspace.Int(n))
		})
		call, outcome := x.launch(lockAllOf(sharing(2*n, keys)))
		if d.run(time.Second); *outcome != nil || call.Grant(0).Entries != 2+keys {
			t.Errorf("a call for %d keys reports %d entries: %v", keys, call.Grant(0).Entries, *outcome)
		}
	}
}
