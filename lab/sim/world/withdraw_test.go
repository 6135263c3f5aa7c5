//go:build unix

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
	"rowlock/internal/core/locktable"
	"rowlock/internal/net/wire"
)

// Rule 2: a call that fails leaves nothing, and what it had asked of a shard that was away "is freed as soon as that shard answers".
// Each owner here grants the call, and its client does not hear of that in time.
func TestAFailedCallLeavesNothingOnceItsShardAnswers(t *testing.T) {
	t.Parallel()
	const ms = time.Millisecond
	for _, c := range []struct {
		name                        string
		pause, deaf, timeout        time.Duration
		yields, holdsInTheSameShard bool
	}{
		{name: "a timeout in a pause", pause: 300 * ms, timeout: 50 * ms},
		{name: "a timeout beside another key", pause: 300 * ms, timeout: 50 * ms, holdsInTheSameShard: true},
		{name: "unavailable in a pause", pause: 1900 * ms},
		{name: "unavailable while answers are held up", deaf: 2000 * ms},
		{name: "a yield in a pause", pause: 550 * ms, yields: true},
		{name: "a yield beside another key", pause: 550 * ms, yields: true, holdsInTheSameShard: true},
		{name: "a yield while answers are held up", deaf: 2000 * ms, yields: true},
	} {
		t.Run(c.name, func(t *testing.T) {
			d := newBed(1, ms)
			client := d.AddClient(3 * time.Second)
			d.slowFailovers()
			tables, x, earlier := d.apart(2), d.begin(client), d.begin(client)
			table, owner := keyspace.Table(tables[1]), d.etcd.shards[tables[1]].owner.node
			x.MayYield = c.yields
			d.take(earlier, tables[1], 9) // so that it is connected
			earlier.release()
			d.take(x, tables[0], 1)
			if c.holdsInTheSameShard {
				d.take(x, tables[1], 1)
			}

			d.Pause(&owner.Process, c.pause)
			d.Deafen(owner.Host, client.Host, c.deaf)
			call, outcome := new(holder.Call), errors.New("it has not returned")
			x.start(call, call.SetLock(64, table, keyspace.Exclusive, false, []keyspace.Key{keyspace.Int(7)}), func(err error) { outcome = err })
			if c.timeout > 0 {
				x.timeOut(call, c.timeout)
			}
			d.After(10*ms, func() { d.begin(d.Clients[1]).lock(tables[0], keyspace.Exclusive, 1, ignore) })
			d.run(10 * time.Second)
			if err := client.Holder.Err(&x.Txn, client.Clock()); err != nil {
				t.Fatalf("the transaction should live on: %v", err)
			}
			if outcome != nil && !d.canTake(table, keyspace.Int(7)) {
				t.Errorf("the call failed with %q, yet its transaction still holds the key 8 s after the owner is back", outcome)
			}
			if c.holdsInTheSameShard && d.canTake(table, keyspace.Int(1)) {
				t.Error("the key that it held before has been freed")
			}
		})
	}
}

// What a failed call is granted is taken back, and with it nothing that its transaction holds by another call.
func TestTakingAGrantBackFreesNothingElse(t *testing.T) {
	t.Parallel()
	const ms, table = time.Millisecond, 3
	for name, fault := range map[string]func(d *bed, owner *Node, c *Client){
		"answers are held up": func(d *bed, owner *Node, c *Client) { d.Deafen(owner.Host, c.Host, 400*ms) },
		"the owner pauses":    func(d *bed, owner *Node, _ *Client) { d.Pause(&owner.Process, 300*ms) },
		"the shard moves": func(d *bed, owner *Node, c *Client) {
			d.Deafen(owner.Host, c.Host, 400*ms)
			d.After(20*ms, func() { d.Move(table, d.etcd.shards[table+1].owner.node, func(_, _ *Node) {}) })
		},
	} {
		for _, failed := range []string{"keys", "a range"} {
			t.Run(name+", "+failed, func(t *testing.T) {
				d := newBed(1, ms)
				d.slowFailovers()
				x := d.begin(d.Clients[0])
				d.take(x, table, 1)
				x.lock(table, keyspace.Shared, 2, ignore)
				d.run(10 * ms)

				fault(d, d.etcd.shards[table].owner.node, x.client)
				call, granted := new(holder.Call), 0
				keys := []keyspace.Key{keyspace.Int(1), keyspace.Int(2), keyspace.Int(3), keyspace.Int(4), keyspace.Int(5)}
				if failed == "keys" {
					x.start(call, call.SetLock(64, table, keyspace.Exclusive, false, keys), ignore)
				} else {
					x.start(call, call.SetRange(64, table, keyspace.Exclusive, keys[0], keys[4]), ignore)
				}
				x.timeOut(call, 10*ms)
				count := func(err error) { granted += must(1, err) }
				d.After(5*ms, func() { x.lock(table, keyspace.Exclusive, 3, count) })   // while it is out
				d.After(280*ms, func() { x.lock(table, keyspace.Exclusive, 4, count) }) // after it has failed
				d.run(3 * time.Second)
				if call.Err == nil || granted != 2 {
					t.Fatalf("the call should fail, and the two others succeed: %v, %d", call.Err, granted)
				}
				for _, key := range keys {
					if free := d.canTake(table, key); free != (key == keys[4]) {
						t.Errorf("key %v is free: %t", key, free)
					}
				}
				shares := false
				d.begin(d.Clients[1]).lock(table, keyspace.Shared, 2, func(err error) { shares = err == nil })
				if d.run(50 * ms); !shares {
					t.Error("the failed call's upgrade has stayed")
				}
			})
		}
	}
}

// A caller may rely on Grant.Ranges. So that shows the range of a concurrent call if that has been granted, and not if it is failing.
func TestAGrantShowsNoRangeThatIsBeingTakenBack(t *testing.T) {
	t.Parallel()
	const ms, table = time.Millisecond, 3
	for _, fails := range []bool{false, true} {
		d := newBed(1, ms)
		d.slowFailovers()
		x, ranged, other := d.begin(d.Clients[0]), new(holder.Call), new(holder.Call)
		d.take(x, table, 1)
		d.Deafen(d.etcd.shards[table].owner.node.Host, x.client.Host, 200*ms)
		x.start(ranged, ranged.SetRange(64, table, keyspace.Exclusive, keyspace.Int(5), keyspace.Int(9)), ignore)
		x.start(other, other.SetLock(64, table, keyspace.Exclusive, false, []keyspace.Key{keyspace.Int(2)}), func(err error) { must(0, err) })
		if fails {
			x.timeOut(ranged, 10*ms)
		}
		d.run(time.Second)
		if shown := other.Grant(0).Ranges; (ranged.Err != nil) != fails || (len(shown) == 0) != fails {
			t.Errorf("the call for the range returned %v, and the other shows %v", ranged.Err, shown)
		}
	}
}

// They must not take further keys when they are sent again.
func TestManyUnansweredCallsOfLockAvailableHoldOnlyWhatTheyReturn(t *testing.T) {
	t.Parallel()
	const ms, table, calls = time.Millisecond, 3, 20
	d := newBed(1, ms)
	d.slowFailovers()
	x, other := d.begin(d.Clients[0]), d.begin(d.Clients[1])
	d.take(x, table, 1000)
	for i := range calls {
		d.take(other, table, 2*i)
	}
	d.Deafen(d.etcd.shards[table].owner.node.Host, x.client.Host, 700*ms)
	var made [calls]holder.Call
	for i := range made {
		c, keys := &made[i], []keyspace.Key{keyspace.Int(int64(2 * i)), keyspace.Int(int64(2*i + 1))}
		x.start(c, c.SetAvailable(64, table, keyspace.Exclusive, 1, keys), func(err error) { must(0, err) })
	}
	d.After(20*ms, other.release)
	d.run(3 * time.Second)
	if slices.ContainsFunc(made[:], func(c holder.Call) bool { return len(c.Picked) != 1 }) {
		t.Fatal("each call should have taken a key")
	}
	for i := range 2 * calls {
		key := keyspace.Int(int64(i))
		if returned := slices.Contains(made[i/2].Picked, key); d.canTake(table, key) == returned {
			t.Errorf("key %d was returned: %t, and is free: %[2]t", i, returned)
		}
	}
}

// Rule 13. A's call for B's key has returned, and its owner hears of that late. Then B asks for A's key.
// A call counts until its owner has heard, so B can be a victim before then, but not after.
func TestACallThatHasReturnedIsOnNoCycleOnceItsOwnerHasHeard(t *testing.T) {
	t.Parallel()
	const ms = time.Millisecond
	for name, c := range map[string]lateWithdrawal{
		"a timeout in a break":    {timesOut: true, delay: func(d *bed, a *Client, owner *Node) { d.Partition(a.Host, owner.Host, 600*ms) }},
		"a rollback that is late": {delay: func(d *bed, a *Client, owner *Node) { d.Deafen(a.Host, owner.Host, 200*ms) }},
		"a cycle of two owners":   {apart: true, delay: func(d *bed, a *Client, owner *Node) { d.Deafen(a.Host, owner.Host, 400*ms) }},
		"a slow route": {apart: true, delay: func(d *bed, a *Client, _ *Node) {
			d.slowRoute(a, 3, 600*ms, Forever)
			d.run(5 * time.Second)
		}},
	} {
		if outcome := c.play(t, true); outcome != nil {
			t.Errorf("%s: the owner had heard before B's call began, yet B is told: %v", name, outcome)
		}
		if outcome := c.play(t, false); outcome != nil && !errors.Is(outcome, deadlock.Err) {
			t.Errorf("%s: B's call began before the owner had heard, and is told: %v", name, outcome)
		}
	}
}

type lateWithdrawal struct {
	timesOut, apart bool
	delay           func(d *bed, a *Client, owner *Node)
}

// play returns the outcome of B's call.
func (c lateWithdrawal) play(t *testing.T, heard bool) error {
	d, ofA, ofB := newBed(1, time.Millisecond), 3, 3
	if c.apart {
		ofA = 4
	}
	a, b := d.begin(d.Clients[0]), d.begin(d.Clients[1]) // B is the younger, and so the weaker
	d.take(a, ofA, 1)
	d.take(b, ofB, 2)
	call, rollback, returned, owner := new(holder.Call), new(holder.Call), false, d.etcd.shards[ofB].owner.node
	rollback.SetRollback(a.Savepoint())
	a.start(call, call.SetLock(64, keyspace.Table(ofB), keyspace.Exclusive, false, consecutive(2, 1)), func(error) { returned = true })
	d.run(50 * time.Millisecond)
	if c.delay(d, a.client, owner); c.timesOut {
		a.timeOut(call, 10*time.Millisecond)
	} else {
		a.start(rollback, nil, ignore)
	}
	for end := d.Now + 2*time.Second; !returned || heard && d.waitsAt(ofB) > 0; d.Step() {
		if d.Now > end {
			t.Fatalf("A's call has returned: %t, and its owner still has it", returned)
		}
	}
	outcome := errors.New("it has not returned")
	b.lock(ofA, keyspace.Exclusive, 1, func(err error) { outcome = err })
	if d.run(2 * time.Second); a.Cause() != nil {
		t.Errorf("A has ended with: %v", a.Cause())
	}
	a.release()
	d.run(time.Second)
	return outcome
}

func (d *bed) waitsAt(shard int) (n int) {
	d.etcd.shards[shard].owner.node.Owner.Txns(shard, func(b *locktable.Branch) {
		for range b.Waits {
			n++
		}
	})
	return n
}

// Rule 7: a range absorbs those inside it at the first call after its own has returned, unless a savepoint lies between them.
func TestAGrantShowsNoRangeThatAnEarlierCallHasAbsorbed(t *testing.T) {
	t.Parallel()
	const ms, table = time.Millisecond, 3
	for _, c := range []struct {
		fails, savepoint bool
		want             int
	}{{want: 1}, {fails: true, want: 1}, {savepoint: true, want: 2}} {
		d := newBed(1, ms)
		d.slowFailovers()
		x, inner, outer, other := d.begin(d.Clients[0]), new(holder.Call), new(holder.Call), new(holder.Call)
		x.start(inner, inner.SetRange(64, table, keyspace.Exclusive, keyspace.Int(6), keyspace.Int(7)), ignore)
		d.run(100 * ms)
		if c.savepoint {
			x.Savepoint()
		}
		d.Deafen(d.etcd.shards[table].owner.node.Host, x.client.Host, 200*ms)
		x.start(outer, outer.SetRange(64, table, keyspace.Exclusive, keyspace.Int(5), keyspace.Int(9)), ignore)
		x.start(other, other.SetLock(64, table, keyspace.Exclusive, false, []keyspace.Key{keyspace.Int(2)}), func(err error) { must(0, err) })
		lowest := keyspace.Int(5)
		if c.fails {
			lowest = keyspace.Int(6)
			x.timeOut(outer, 10*ms)
		}
		d.run(time.Second)
		if shown := d.nextReport(x, table).Ranges; len(shown) != c.want || shown[0].Lo != lowest || other.Grant(0).Ranges[0].Lo != lowest {
			t.Errorf("%+v: it shows %v", c, shown)
		}
	}
}

// A grant shows the lowest 16 ranges, and a shorter list has them all. Here a concurrent call absorbs some of the lowest, or its own fail.
func TestAGrantBesideOtherCallsStillShowsTheLowestRanges(t *testing.T) {
	t.Parallel()
	const ms, table, settled = time.Millisecond, 3, 60
	for _, c := range []struct{ absorbed, failing int64 }{{absorbed: 5}, {absorbed: 40}, {failing: 5}, {failing: 40}} {
		d := newBed(1, ms)
		d.slowFailovers()
		x, other := d.begin(d.Clients[0]), new(holder.Call)
		lockRange := func(lo, hi int64) *holder.Call {
			call := new(holder.Call)
			x.start(call, call.SetRange(64, table, keyspace.Exclusive, keyspace.Int(lo), keyspace.Int(hi)), ignore)
			return call
		}
		for i := range int64(settled) {
			lockRange(1000+10*i, 1001+10*i)
			d.run(10 * ms)
		}
		d.Deafen(d.etcd.shards[table].owner.node.Host, x.client.Host, 200*ms)
		if c.absorbed > 0 {
			lockRange(1000, 999+10*c.absorbed)
		}
		for i := range c.failing {
			x.timeOut(lockRange(10*i, 10*i+1), 10*ms)
		}
		x.start(other, other.SetLock(64, table, keyspace.Exclusive, false, []keyspace.Key{keyspace.Int(5000)}), func(err error) { must(0, err) })
		d.run(time.Second)
		last := keyspace.Int(1000 + 10*(14+max(c.absorbed, 1)))
		shown := other.Grant(0).Ranges
		if c.absorbed > 0 && len(shown) == 16 { // by rule 7, only the next call sees those gone
			shown = d.nextReport(x, table).Ranges
		}
		if len(shown) != 16 || shown[0].Lo != keyspace.Int(1000) || shown[15].Lo != last {
			t.Errorf("%+v: it shows %v", c, shown)
		}
	}
}

// So many ranges take several steps to absorb. The next call is still shown the lowest 16 of those that stand.
func TestAGrantShowsTheRangesOfABurstThatHasReturned(t *testing.T) {
	t.Parallel()
	const ms, table, nested, apart = time.Millisecond, 3, 500, 20
	d := newBed(1, ms)
	x, next, out := d.begin(d.Clients[0]), new(holder.Call), nested+apart
	lockRange := func(lo, hi int64) {
		call := new(holder.Call)
		x.start(call, call.SetRange(64, table, keyspace.Exclusive, keyspace.Int(lo), keyspace.Int(hi)), func(err error) {
			if must(0, err); out > 1 {
				out--
			} else {
				next = x.lockEach(table, 5000, 5000)
			}
		})
	}
	for i := range int64(nested) {
		lockRange(0, i)
	}
	for i := range int64(apart) {
		lockRange(1000+10*i, 1001+10*i)
	}
	d.run(time.Second)
	if shown := next.Grant(0).Ranges; len(shown) != 16 || shown[0].Hi != keyspace.Int(nested-1) || shown[15].Lo != keyspace.Int(1140) {
		t.Errorf("it shows %v", shown)
	}
}

// holding returns what x has of a table at the owner of a shard, or nil.
func (d *bed) holding(shard int, x *txn, table keyspace.Table) (h *held.Holding) {
	d.etcd.shards[shard].owner.node.Owner.Txns(shard, func(b *locktable.Branch) {
		if b.ID == (deadlock.TxnID{Client: x.client.Holder.ID(), Seq: x.Seq}) {
			h = b.Held.Holding(table)
		}
	})
	return h
}

func (d *bed) entriesIn(shard int, x *txn, table keyspace.Table) int {
	if h := d.holding(shard, x, table); h != nil {
		return h.Entries()
	}
	return 0
}

// entries returns what the owner of a whole table retains there for x.
func (d *bed) entries(x *txn, table int) int { return d.entriesIn(table, x, keyspace.Table(table)) }

func (t *txn) lockEach(table keyspace.Table, from, to int64) *holder.Call {
	var keys []keyspace.Key
	for k := from; k <= to; k++ {
		keys = append(keys, keyspace.Int(k))
	}
	call := new(holder.Call)
	t.start(call, call.SetLock(64, table, keyspace.Exclusive, false, keys), func(err error) { must(0, err) })
	return call
}

// The range has room only in place of shared keys inside it, which cannot be coarsened. Whatever becomes of its call, the transaction stays within its bound and loses no key.
func TestARangeAtTheBoundNeverPassesIt(t *testing.T) {
	t.Parallel()
	const ms, table, budget, lo = time.Millisecond, 3, keyspace.LeastBudget, 100_000
	for _, fault := range []string{"none", "a timeout", "a break after the grant"} {
		d := newBed(1, ms)
		d.slowFailovers()
		x, call, owner := d.begin(d.Clients[0]), new(holder.Call), d.etcd.shards[table].owner.node
		d.do(x, lockAllOf(holder.Request{Table: table, Mode: keyspace.Shared, Keys: consecutive(lo, budget)}))
		if fault == "a timeout" {
			d.Deafen(owner.Host, x.client.Host, 400*ms)
			x.timeOut(call, 10*ms)
		}
		x.start(call, call.SetRange(64, table, keyspace.Shared, keyspace.Int(lo-5), keyspace.Int(lo+1)), func(error) {
			for _, k := range d.conns {
				if k.node == owner && fault == "a break after the grant" {
					k.up.sever(0)
				}
			}
		})
		for range 2000 {
			d.run(ms)
			if n := d.entries(x, table); n != budget && n != budget+2 {
				t.Fatalf("%s: %d entries are retained", fault, n)
			}
		}
		failed := call.Err != nil
		if failed != (fault == "a timeout") || !failed && d.canTake(table, keyspace.Int(lo-5)) || d.canTake(table, keyspace.Int(lo)) {
			t.Errorf("%s: the call returned %v, and the wrong keys are held", fault, call.Err)
		}
	}
}

// Rule 7: the keys inside a range count until the next call, so this one passes the budget.
func TestAWritingRangeAtTheBoundIsCoarsened(t *testing.T) {
	t.Parallel()
	const table, budget, lo = 3, keyspace.LeastBudget, 100_000
	d := newBed(1, time.Millisecond)
	x := d.begin(d.Clients[0])
	d.do(x, lockAllOf(exclusively(table, consecutive(0, budget+1))))
	d.do(x, lockAllOf(exclusively(table, consecutive(lo, budget))))
	wantReport(t, "the range", d.do(x, rangeOf(table, lo-5, lo+1)).Grant(0), 2, keyspace.Range{Lo: keyspace.Int(0), Hi: keyspace.Int(lo + budget - 1)})
}

// reachesUntilRelease reports whether a call shows one range, which ends at far, and that is just what others are kept from until x releases.
func (d *bed) reachesUntilRelease(x *txn, c *holder.Call, table keyspace.Table, far int64) bool {
	shown := c.Grant(0).Ranges
	if len(shown) != 1 || shown[0].Hi != keyspace.Int(far) || d.canTake(table, keyspace.Int(far/2)) || !d.canTake(table, keyspace.Int(far+1)) {
		return false
	}
	x.release()
	d.run(10 * time.Millisecond)
	return d.canTake(table, keyspace.Int(far))
}

// Rule 7: a replacement covers what another call has been granted, though that call fails afterwards.
func TestAReplacementCoversAGrantedCallThatLaterFails(t *testing.T) {
	t.Parallel()
	const ms, table, elsewhere, budget, far = time.Millisecond, 3, 4, keyspace.LeastBudget, 1_000_000
	farKey := []keyspace.Key{keyspace.Int(far)}
	for _, kind := range []string{"one call", "a LockAll", "a LockAll beside a LockAll"} {
		d := newBed(1, ms)
		d.slowFailovers()
		x, failing, big := d.begin(d.Clients[0]), new(holder.Call), new(holder.Call)
		d.take(d.begin(d.Clients[1]), elsewhere, far)
		x.lockEach(table, 1, budget-1)
		d.run(100 * ms)
		if kind == "one call" {
			d.Deafen(d.etcd.shards[table].owner.node.Host, x.client.Host, 400*ms)
			x.start(failing, failing.SetLock(64, table, keyspace.Exclusive, false, farKey), ignore)
		} else {
			x.start(failing, failing.SetLockAll(64, []holder.Request{{Table: table, Mode: keyspace.Exclusive, Keys: farKey}, {Table: elsewhere, Mode: keyspace.Exclusive, Keys: farKey}}), ignore)
		}
		x.timeOut(failing, 20*ms)
		requests := []holder.Request{{Table: table, Mode: keyspace.Exclusive, Keys: []keyspace.Key{keyspace.Int(budget), keyspace.Int(budget + 1)}}}
		if kind == "a LockAll beside a LockAll" {
			requests = append(requests, holder.Request{Table: 5, Mode: keyspace.Exclusive, Keys: farKey})
		}
		x.start(big, big.SetLockAll(64, requests), func(err error) { must(0, err) })
		d.run(2 * time.Second)
		if failing.Err == nil || !d.reachesUntilRelease(x, big, table, far) {
			t.Errorf("%s: it returned %v, and the other shows %v", kind, failing.Err, big.Grant(0).Ranges)
		}
	}
}

// Rule 7: it does cover every call that returned before it began, though an older one still waits, and the word of that is lost or long.
func TestAReplacementCoversEveryCallThatHasReturned(t *testing.T) {
	t.Parallel()
	const ms, table, budget, far = time.Millisecond, 3, keyspace.LeastBudget, 1_000_000
	for _, c := range []struct {
		calls  int64
		breaks bool
	}{{1, true}, {50, false}, {50, true}} {
		d := newBed(1, ms)
		d.slowFailovers()
		x := d.begin(d.Clients[0])
		d.take(d.begin(d.Clients[1]), table+64, 1)
		x.lockEach(table, 1, budget-c.calls)
		d.run(20 * ms)
		x.lock(table+64, keyspace.Exclusive, 1, ignore)
		for i := range c.calls {
			x.lockEach(table, far-i, far-i)
		}
		d.run(20 * ms)
		big := x.lockEach(table, budget+1, budget+2)
		for _, k := range d.conns {
			if c.breaks && k.node == d.etcd.shards[table].owner.node {
				k.up.sever(0)
			}
		}
		d.run(2 * time.Second)
		if shown := big.Grant(0).Ranges; len(shown) != 1 || shown[0].Hi != keyspace.Int(far) {
			t.Errorf("%+v: it shows %v", c, shown)
		}
	}
}

// And what its transaction gains while it waits, though that makes no further call.
func TestAReplacementThatWaitsCoversWhatIsGainedMeanwhile(t *testing.T) {
	t.Parallel()
	const ms, table, budget, far = time.Millisecond, 3, keyspace.LeastBudget, 1_000_000
	for _, tables := range [][]keyspace.Table{{table}, {table, table + 1}} {
		d := newBed(1, ms)
		x, rival, gain := d.begin(d.Clients[0]), d.begin(d.Clients[1]), new(holder.Call)
		d.take(rival, table, 1)
		big := x.lockEach(table, 0, budget)
		d.run(50 * ms)
		var requests []holder.Request
		for _, table := range tables {
			requests = append(requests, holder.Request{Table: table, Mode: keyspace.Exclusive, Keys: []keyspace.Key{keyspace.Int(far)}})
		}
		x.start(gain, gain.SetLockAll(64, requests), func(err error) { must(0, err) })
		d.run(10 * ms)
		rival.release()
		d.run(50 * ms)
		if shown := big.Grant(0).Ranges; len(shown) != 1 || shown[0].Hi != keyspace.Int(far) {
			t.Errorf("after a call in tables %v it shows %v", tables, shown)
		}
	}
}

// Rule 7. The far key is granted while the replacement waits, but its caller never hears of that.
func TestAReplacementThatHasWaitedCoversAGrantedCallThatLaterFails(t *testing.T) {
	t.Parallel()
	const ms, table, budget, far = time.Millisecond, 3, keyspace.LeastBudget, 1_000_000
	for _, breaks := range []bool{false, true} {
		d := newBed(1, ms)
		d.slowFailovers()
		x, rival, failing := d.begin(d.Clients[0]), d.begin(d.Clients[1]), new(holder.Call)
		owner := d.etcd.shards[table].owner.node
		d.take(rival, table, 1)
		big := x.lockEach(table, 0, budget)
		d.run(50 * ms)
		d.Deafen(owner.Host, x.client.Host, 400*ms)
		x.start(failing, failing.SetLock(64, table, keyspace.Exclusive, false, []keyspace.Key{keyspace.Int(far)}), ignore)
		x.timeOut(failing, 20*ms)
		d.run(5 * ms)
		rival.release()
		d.run(200 * ms)
		for _, k := range d.conns {
			if breaks && k.node == owner {
				k.up.sever(0)
			}
		}
		d.run(2 * time.Second)
		if shown := big.Grant(0).Ranges; failing.Err == nil || !d.reachesUntilRelease(x, big, table, far) {
			t.Errorf("with a break: %t, it returned %v, and the other shows %v", breaks, failing.Err, shown)
		}
	}
}

// Rule 4. No other transaction holds or awaits anything, and the client could hear the grant.
func TestAReplacementWhoseWayIsClearIsGrantedThoughItsOwnerCannotHearItsClient(t *testing.T) {
	t.Parallel()
	const ms, table, budget = time.Millisecond, 3, keyspace.LeastBudget
	d := newBed(1, ms)
	d.slowFailovers()
	x, rival := d.begin(d.Clients[0]), d.begin(d.Clients[1])
	owner := d.etcd.shards[table].owner.node
	d.take(rival, table, 1)
	x.lockEach(table, 0, budget)
	d.run(50 * ms)
	d.Deafen(owner.Host, x.client.Host, 10*ms) // so that the other call's grant is on its way when the cut begins
	x.lock(table, keyspace.Exclusive, 1_000_000, ignore)
	d.run(5 * ms)
	d.Deafen(x.client.Host, owner.Host, 600*ms)
	d.run(200 * ms)
	rival.release()
	d.run(300 * ms)
	if !d.holding(table, x, table).Holds(keyspace.Int(1)) {
		t.Error("it still waits")
	}
}

// A walk round this ring would take 6 s, and one member's client is far away.
func TestALongRingThroughASlowRouteHasOneVictimInTime(t *testing.T) {
	t.Parallel()
	const n, farTable = 200, 0
	for _, roundTrip := range []time.Duration{250 * time.Millisecond, 600 * time.Millisecond} {
		d := newBed(1, 10*time.Millisecond)
		far := d.AddClient(holder.DefaultLease)
		d.run(time.Second)
		ring, told := []*txn{d.begin(far)}, 0
		for len(ring) < n {
			ring = append(ring, d.begin(d.Clients[len(ring)%16]))
		}
		table := func(i int) int { return farTable + (i+n-1)%n }
		for i, x := range ring {
			d.take(x, table(i), 1)
		}
		waitForNext := func(i int) {
			ring[i].lock(table(i+1), keyspace.Exclusive, 1, func(err error) {
				if errors.Is(err, deadlock.Err) {
					told++
				}
			})
		}
		for i := range n - 1 {
			waitForNext(i)
		}
		d.run(50 * time.Millisecond)
		d.slowRoute(far, farTable, roundTrip, Forever)
		d.run(5 * time.Second)
		waitForNext(n - 1)
		if d.run(wire.CycleBound); told != 1 || ring[0].Cause() != nil {
			t.Errorf("over a round trip of %v the ring has %d victims, and the far member has ended with: %v", roundTrip, told, ring[0].Cause())
		}
	}
}
