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
)

// waitingJob makes a settlement, and a LockAll that waits for it, since its covering range overlaps. The LockAll reads so many rows
// from 1 on, which lie in no range, and updates so many. It returns the settlement, and whether the LockAll has been granted.
func (d *bed) waitingJob(t *testing.T, table keyspace.Table, reads, updates int) (settlement *txn, granted *bool) {
	settlement, granted = d.begin(d.Clients[0]), new(bool)
	call, all := new(holder.Call), new(holder.Call)
	settlement.start(call, call.SetLock(64, table, keyspace.Exclusive, false, consecutive(100_000, 20_000)), func(err error) { must(0, err) })
	d.run(time.Second)
	job := d.begin(d.Clients[1])
	job.start(all, all.SetLockAll(64, []holder.Request{
		{Table: table, Mode: keyspace.Shared, Keys: consecutive(1, reads)},
		{Table: table, Mode: keyspace.Exclusive, Keys: append(consecutive(90_000, 1), consecutive(130_000, updates-1)...)},
	}), func(err error) {
		if *granted = err == nil; job.lost() {
			job.release()
		}
	})
	d.run(time.Second)
	if *granted {
		t.Fatal("the LockAll should wait for the settlement")
	}
	return settlement, granted
}

// Rule 10, and the brief: a key outside a coarsened range is never blocked by it, "and not through a third transaction's call that
// is waiting for the range either". Rule 2: "A waiting call holds none of its keys."
func TestALockAllThatWaitsForARangeBlocksNothingOutsideIt(t *testing.T) {
	t.Parallel()
	const table = 3
	for name, c := range map[string]struct{ reads, updates int }{
		"one request passes the budget": {1, 10_001},
		"two pass it only together":     {6000, 6000},
	} {
		t.Run(name, func(t *testing.T) {
			d := newBed(1, time.Millisecond)
			settlement, jobGranted := d.waitingJob(t, table, c.reads, c.updates)
			for range 20 {
				bystander, granted := d.begin(d.Clients[2]), false
				bystander.lock(table, keyspace.Exclusive, 1, func(err error) { granted = err == nil })
				if d.run(50 * time.Millisecond); !granted {
					t.Fatal("key 1 is in no range, held or awaited, and no call for it has returned, yet a bystander waits for it")
				}
				bystander.release()
				d.run(50 * time.Millisecond)
			}

			owner := d.etcd.shards[table].owner.node
			before := owner.Owner.Stats(owner.Clock()).Calls
			d.run(5 * time.Second)
			if calls := owner.Owner.Stats(owner.Clock()).Calls - before; calls > 0 {
				t.Errorf("while nobody wanted its keys, the LockAll asked %d more times", calls)
			}
			settlement.release()
			if d.run(2 * time.Second); !*jobGranted {
				t.Error("the LockAll has not been granted after the settlement")
			}
		})
	}
}

func TestALockAllThatWaitsForARangeFailsNoTryLockOutsideIt(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct {
		reads, updates int
		keys           []int64
	}{
		"one request passes the budget": {1, 10_001, []int64{1}},
		"two pass it only together":     {6000, 6000, []int64{1, 90_000}},
	} {
		d := newBed(1, time.Millisecond)
		d.waitingJob(t, 3, c.reads, c.updates)
		for _, key := range c.keys {
			if !d.canTake(3, keyspace.Int(key)) {
				t.Errorf("%s: key %d is in no range that is held, and no call for it has returned, yet it is not available", name, key)
			}
		}
	}
}

// No request reaches over the settlement by itself, or passes the budget with just one other.
func TestALockAllThatWaitsForARangeHoldsNothingInAnyModesOrAfterAMoveOrABreak(t *testing.T) {
	t.Parallel()
	const table, k, s, n, x = 3, keyspace.KeyShare, keyspace.Shared, keyspace.NoKeyUpdate, keyspace.Exclusive
	starts := []int{1, 200_000, 300_000}
	for _, modes := range [][3]keyspace.Mode{{x, x, x}, {x, x, s}, {n, n, x}, {n, n, k}} {
		d := newBed(1, time.Millisecond)
		settlement, job, call, all, granted := d.begin(d.Clients[0]), d.begin(d.Clients[1]), new(holder.Call), new(holder.Call), false
		settlement.start(call, call.SetLock(64, table, x, false, consecutive(100_000, 20_000)), ignore)
		d.run(time.Second)
		var requests []holder.Request
		for i, mode := range modes {
			requests = append(requests, holder.Request{Table: table, Mode: mode, Keys: consecutive(starts[i], 4000)})
		}
		job.start(all, all.SetLockAll(64, requests), func(err error) { granted = must(true, err) })
		target := d.Nodes[(slices.Index(d.Nodes, d.etcd.shards[table].owner.node)+1)%len(d.Nodes)]
		cut := func() {
			k := d.connection(job.client, d.etcd.shards[table].owner.node)
			k.up.sever(0)
			k.down.sever(0)
		}
		for _, upset := range []func(){func() {}, cut, func() { d.MoveSlowly(0, table, target, func(_, _ *Node) {}) }} {
			upset()
			d.run(2 * time.Second)
			owner := d.etcd.shards[table].owner.node
			before := owner.Owner.Stats(owner.Clock()).Calls
			if d.run(time.Second); granted || owner.Owner.Stats(owner.Clock()).Calls > before {
				t.Fatalf("%v: the LockAll should wait quietly for the settlement", modes)
			}
			for _, key := range starts {
				if !d.canTake(table, keyspace.Int(int64(key))) {
					t.Errorf("%v: key %d is not available", modes, key)
				}
			}
		}
		if d.etcd.shards[table].owner.node != target {
			t.Fatal("the shard has not moved")
		}
		settlement.release()
		if d.run(2 * time.Second); !granted {
			t.Errorf("%v: the LockAll has not been granted after the settlement", modes)
		}
	}
}

// The settlement comes to need keys of both requests.
func TestACycleThroughRequestsThatPassTheBudgetTogetherEndsInTime(t *testing.T) {
	t.Parallel()
	const table = 3
	for _, roundTrip := range []time.Duration{time.Millisecond / 5, time.Millisecond, 4 * time.Millisecond, 30 * time.Millisecond} {
		for _, keys := range [][]keyspace.Key{{keyspace.Int(1), keyspace.Int(90_000)}, append(consecutive(1, 10_001), keyspace.Int(140_000))} {
			d := newBed(1, roundTrip)
			settlement, _ := d.waitingJob(t, table, 6000, 6000)
			call, granted := new(holder.Call), false
			settlement.start(call, call.SetLock(64, table, keyspace.Exclusive, false, keys), func(err error) { granted = err == nil })
			if d.run(2 * time.Second); !granted {
				t.Errorf("with a round trip of %v, the settlement still waits for %d keys", roundTrip, len(keys))
			}
		}
	}
}

// Each of these changes the job's locks in table 3 so that its owner must work out afresh what a waiting part needs together with others.
var scans = map[string]func(job *txn, key int, then func(error)){
	"keys in the other writing mode": func(job *txn, key int, then func(error)) { job.lock(3, keyspace.NoKeyUpdate, key, then) },
	"ranges": func(job *txn, key int, then func(error)) {
		job.lockRange(3, keyspace.Shared, int64(key), int64(key), then)
	},
	"rollbacks": func(job *txn, key int, then func(error)) {
		rollback := new(holder.Call)
		rollback.SetRollback(job.Savepoint())
		job.lock(3, keyspace.Shared, key, func(error) { job.start(rollback, nil, then) })
	},
}

// scanningJob leaves a LockAll waiting for a settlement in table 3, with two requests that pass the budget only together.
// Meanwhile its transaction, which holds key 1 of table 4, takes one step of a scan after another for so long.
func (d *bed) scanningJob(step func(*txn, int, func(error)), length time.Duration) (job, settlement *txn) {
	job, settlement = d.begin(d.Clients[0]), d.begin(d.Clients[1])
	d.take(job, 4, 1)
	call, all := new(holder.Call), new(holder.Call)
	settlement.start(call, call.SetLock(64, 3, keyspace.Exclusive, false, consecutive(100_000, 20_000)), ignore)
	d.run(time.Second)
	job.start(all, all.SetLockAll(64, []holder.Request{
		{Table: 3, Mode: keyspace.Exclusive, Keys: consecutive(1, 6000)},
		{Table: 3, Mode: keyspace.Exclusive, Keys: consecutive(130_000, 6000)},
	}), ignore)
	d.run(200 * time.Millisecond)
	key, end := 500_000, d.Now+length
	var scan func(error)
	scan = func(err error) {
		if key++; err == nil && d.Now < end {
			step(job, key, scan)
		}
	}
	scan(nil)
	return job, settlement
}

func TestACycleThroughAWaitingReplacementEndsInTimeWhileItsTransactionScans(t *testing.T) {
	t.Parallel()
	for name, step := range scans {
		for _, after := range []time.Duration{50 * time.Millisecond, 1980 * time.Millisecond} {
			d := newBed(1, time.Millisecond)
			_, settlement := d.scanningJob(step, time.Minute)
			third := d.begin(d.Clients[2])
			d.take(third, 5, 1)
			d.slowRoute(third.client, 4, 30*time.Millisecond, time.Minute)
			d.run(after)
			settlement.lock(5, keyspace.Exclusive, 1, ignore)
			third.lock(4, keyspace.Exclusive, 1, ignore)
			for closed := d.Now; !third.lost(); d.run(10 * time.Millisecond) {
				if d.Now-closed > 1900*time.Millisecond {
					t.Errorf("%s, after %v: the cycle still stands", name, after)
					break
				}
			}
		}
	}
}

func TestAWaitingReplacementHoldsNothingAfterAScanThoughMemoryIsNearlyFull(t *testing.T) {
	t.Parallel()
	d := newBed(1, time.Millisecond)
	d.scanningJob(scans["rollbacks"], 100*time.Millisecond)
	memory := d.etcd.shards[keyspace.Table(3).Shard(64)].owner.node.memory
	memory.Reserve(1<<20 - memory.AboveScarce())
	if d.run(2200 * time.Millisecond); !d.canTake(3, keyspace.Int(1)) || !d.canTake(3, keyspace.Int(130_000)) {
		t.Error("it keeps a part")
	}
}

func TestAWaitingReplacementHoldsNothingAfterItsTransactionHasScanned(t *testing.T) {
	t.Parallel()
	d := newBed(1, time.Millisecond)
	d.scanningJob(scans["rollbacks"], 100*time.Millisecond)
	if d.run(2200 * time.Millisecond); !d.canTake(3, keyspace.Int(1)) || !d.canTake(3, keyspace.Int(130_000)) {
		t.Error("it keeps a part")
	}
}

// Its requests in one table are one part, which keeps its turn. So the next who wants a key in the gap cannot take over from the idle holder.
func TestALockAllThatWaitsForTheHolderOfAGapHoldsNothingAndIsServedNext(t *testing.T) {
	t.Parallel()
	d, granted := newBed(1, time.Millisecond), false
	job, idle, all := d.begin(d.Clients[0]), d.begin(d.Clients[1]), new(holder.Call)
	d.take(idle, 3, 100_000)
	job.start(all, all.SetLockAll(64, []holder.Request{
		{Table: 3, Mode: keyspace.Exclusive, Keys: consecutive(1, 6000)},
		{Table: 3, Mode: keyspace.Exclusive, Keys: consecutive(130_000, 6000)},
	}), func(err error) { granted = must(true, err) })
	d.run(200 * time.Millisecond)
	d.begin(d.Clients[1]).lock(3, keyspace.Exclusive, 100_000, ignore)
	d.run(10 * time.Millisecond)
	if !d.canTake(3, keyspace.Int(1)) || !d.canTake(3, keyspace.Int(130_000)) {
		t.Error("it keeps a request's keys")
	}
	idle.release()
	if d.run(200 * time.Millisecond); !granted {
		t.Error("a later call has passed it")
	}
}

// threeParts leaves a LockAll with three requests, of which any two pass the budget, waiting for the settlements between them.
// It returns the first of those too. The job holds key 1 of table 4.
func (d *bed) threeParts() (job, inGap *txn) {
	job, inGap = d.begin(d.Clients[0]), d.begin(d.Clients[1])
	d.etcd.shards[3].owner.node.Owner.SetLimits(func(keyspace.Table) held.Limits { return held.Limits{Budget: 10} })
	d.take(job, 4, 1)
	for i, settlement := range []*txn{inGap, d.begin(d.Clients[2])} {
		call := new(holder.Call)
		settlement.start(call, call.SetLock(64, 3, keyspace.Exclusive, false, consecutive(100+200*i, 20)), ignore)
	}
	d.run(200 * time.Millisecond)
	all := new(holder.Call)
	job.start(all, all.SetLockAll(64, []holder.Request{
		{Table: 3, Mode: keyspace.Exclusive, Keys: consecutive(1, 6)},
		{Table: 3, Mode: keyspace.Exclusive, Keys: consecutive(200, 6)},
		{Table: 3, Mode: keyspace.Exclusive, Keys: consecutive(400, 6)},
	}), ignore)
	d.run(200 * time.Millisecond)
	return job, inGap
}

func TestALockAllWhoseRequestsPassTheBudgetInPairsWaitsQuietlyAndHoldsNothing(t *testing.T) {
	t.Parallel()
	d := newBed(1, time.Millisecond)
	d.threeParts()
	for range 10 {
		before := d.locks
		if d.run(50 * time.Millisecond); d.locks > before {
			t.Fatalf("it has asked for its parts %d times in 50 ms", d.locks-before)
		}
		for _, key := range []int64{1, 200, 400} {
			if !d.canTake(3, keyspace.Int(key)) {
				t.Fatalf("it keeps key %d", key)
			}
		}
	}
}

func TestACycleThroughALockAllWhoseRequestsPassTheBudgetInPairsEndsInTime(t *testing.T) {
	t.Parallel()
	d := newBed(1, time.Millisecond)
	job, inGap := d.threeParts()
	d.slowRoute(inGap.client, 4, 30*time.Millisecond, time.Minute)
	inGap.lock(4, keyspace.Exclusive, 1, ignore)
	for closed := d.Now; !job.lost() && !inGap.lost(); d.run(10 * time.Millisecond) {
		if d.Now-closed > 1900*time.Millisecond {
			t.Fatal("the cycle still stands")
		}
	}
}

func TestAWaitingReplacementHoldsUpNoCallWhileItsTransactionScans(t *testing.T) {
	t.Parallel()
	d := newBed(1, time.Millisecond)
	d.scanningJob(scans["rollbacks"], time.Minute)
	for _, key := range []int{1, 130_000, 1, 130_000} {
		d.run(50 * time.Millisecond)
		bystander, granted := d.begin(d.Clients[2]), false
		bystander.lock(3, keyspace.Exclusive, key, func(err error) { granted = err == nil })
		if d.run(20 * time.Millisecond); !granted {
			t.Fatalf("a bystander waits for key %d", key)
		}
		bystander.release()
	}
}

func TestAWaitingReplacementFailsNoTryLockWhileItsTransactionScans(t *testing.T) {
	t.Parallel()
	for name, step := range scans {
		d := newBed(1, time.Millisecond)
		d.scanningJob(step, time.Minute)
		if d.run(100 * time.Millisecond); !d.canTake(3, keyspace.Int(1)) || !d.canTake(3, keyspace.Int(130_000)) {
			t.Errorf("%s: it keeps a part", name)
		}
	}
}

// One bystander after another takes a key of the job's waiting LockAll, while the job's other call is on a cycle.
func TestACycleBesideALockAllThatBystandersKeepPassingEndsInTime(t *testing.T) {
	t.Parallel()
	const table, other = 3, 3 + 64
	d, broken := newBed(1, time.Millisecond), false
	d.etcd.shards[table].owner.node.Owner.SetLimits(func(keyspace.Table) held.Limits { return held.Limits{Budget: 4} })
	ring := make([]*txn, 2)
	for i := range ring {
		ring[i] = d.begin(d.Clients[i])
		d.take(ring[i], other, i)
	}
	d.take(d.begin(d.Clients[6]), table, 100, 101, 102, 103, 104)
	all := new(holder.Call)
	ring[0].start(all, all.SetLockAll(64, []holder.Request{
		{Table: table, Mode: keyspace.Shared, Keys: consecutive(1, 2)},
		{Table: table, Mode: keyspace.Exclusive, Keys: append(consecutive(90, 1), consecutive(130, 2)...)},
	}), ignore)
	var pay func(key int)
	pay = func(key int) {
		bystander := d.begin(d.Clients[7])
		bystander.lock(table, keyspace.Exclusive, key, func(error) {
			bystander.release()
			pay(key)
		})
	}
	d.run(200 * time.Millisecond)
	pay(1)
	pay(90)
	d.slowRoute(ring[1].client, table, 30*time.Millisecond, time.Minute)
	d.run(20 * time.Millisecond)
	for i, x := range ring {
		x.lock(other, keyspace.Exclusive, (i+1)%len(ring), func(err error) { broken = broken || errors.Is(err, deadlock.Err) })
	}
	if d.run(2 * time.Second); !broken {
		t.Error("the cycle still stands")
	}
}

// The job's replacement leaves one gap open, and prefers the lowest that another holds. Wherever that is, the other member is in its way.
// The cycle closes half a round trip after that one has asked.
func TestACycleEndsInTimeThoughAReplacementKeepsChangingItsGaps(t *testing.T) {
	t.Parallel()
	for _, visited := range []bool{false, true} {
		d := newBed(1, time.Millisecond)
		d.etcd.shards[3].owner.node.Owner.SetLimits(func(keyspace.Table) held.Limits { return held.Limits{Budget: 6, KeepGaps: true} })
		job, other := d.begin(d.Clients[0]), d.begin(d.Clients[1])
		d.take(job, 4, 1)
		d.take(other, 3, 35, 55)
		var keys []keyspace.Key
		for key := range int64(8) {
			keys = append(keys, keyspace.Int(10+10*key))
		}
		call := new(holder.Call)
		job.start(call, call.SetLock(64, 3, keyspace.Exclusive, false, keys), ignore)
		d.run(10 * time.Millisecond)
		var scan func(error)
		scan = func(err error) {
			if err == nil {
				scans["rollbacks"](job, 1000, scan)
			}
		}
		scan(nil)
		var visit func()
		visit = func() {
			visitor := d.begin(d.Clients[2])
			visitor.lock(3, keyspace.Exclusive, 2000, func(error) { visitor.lock(3, keyspace.Exclusive, 15, ignore) })
			d.After(150*time.Millisecond, visitor.release)
			d.After(300*time.Millisecond, visit)
		}
		if visited {
			visit()
		}
		d.slowRoute(other.client, 4, 500*time.Millisecond, time.Minute)
		d.slowRoute(other.client, 3, 500*time.Millisecond, time.Minute)
		other.lock(4, keyspace.Exclusive, 1, ignore)
		if d.run(2250 * time.Millisecond); !job.lost() && !other.lost() {
			t.Errorf("the cycle still stands (with visitors: %v)", visited)
		}
	}
}

// Rule 13. The job is granted once the first holder has gone, whatever the second does: it leaves open the gap that the second has taken.
func TestTheHolderOfAGapThatWouldBeLeftOpenIsOnNoCycle(t *testing.T) {
	t.Parallel()
	const table = 3
	for _, elsewhere := range []int{table, 4} {
		d := newBed(1, time.Millisecond)
		d.etcd.shards[table].owner.node.Owner.SetLimits(func(keyspace.Table) held.Limits { return held.Limits{Budget: 20, KeepGaps: true} })
		job, first, second := d.begin(d.Clients[0]), d.begin(d.Clients[1]), d.begin(d.Clients[2])
		d.take(job, elsewhere, 0)
		d.take(job, table, 10, 20, 30, 40, 50, 60, 70, 80, 90)
		d.take(first, table, 100)
		var keys []keyspace.Key
		for key := range int64(20) {
			keys = append(keys, keyspace.Int(100+10*key))
		}
		call, outcome := new(holder.Call), errors.New("it has not returned")
		job.start(call, call.SetLock(64, table, keyspace.Exclusive, false, keys), func(err error) { outcome = err })
		d.run(500 * time.Millisecond)
		d.take(second, table, 255)
		second.lock(elsewhere, keyspace.Exclusive, 0, ignore)
		d.run(3 * time.Second)
		first.release()
		if d.run(100 * time.Millisecond); outcome != nil || second.lost() {
			t.Errorf("with its other key in table %d, the job is told: %v, and the holder of the gap: %v", elsewhere, outcome, second.Cause())
		}
	}
}

// Rules 2 and 4, through a rolling restart. It waits for one holder all the time.
func TestMovesDoNotMakeAWaitingLockAllHoldAPart(t *testing.T) {
	t.Parallel()
	const table = 3
	d, granted := newBed(1, time.Millisecond), false
	job, idle, all := d.begin(d.Clients[0]), d.begin(d.Clients[1]), new(holder.Call)
	d.take(idle, table, 100_000)
	job.start(all, all.SetLockAll(64, []holder.Request{
		{Table: table, Mode: keyspace.Exclusive, Keys: consecutive(1, 6000)},
		{Table: table, Mode: keyspace.Exclusive, Keys: consecutive(130_000, 6000)},
	}), func(err error) { granted = must(true, err) })
	d.run(time.Second)
	for move := range 6 {
		target := d.Nodes[(slices.Index(d.Nodes, d.etcd.shards[table].owner.node)+1)%len(d.Nodes)]
		d.MoveSlowly(0, table, target, func(_, _ *Node) {})
		if d.run(time.Second); d.etcd.shards[table].owner.node != target {
			t.Fatal("the shard has not moved")
		}
		if !d.canTake(table, keyspace.Int(1)) || !d.canTake(table, keyspace.Int(130_000)) {
			t.Fatalf("after %d moves it keeps a part", move+1)
		}
	}
	idle.release()
	if d.run(time.Second); !granted {
		t.Error("it has not been granted")
	}
}

// The LockAll reads a row and coarsens in one table, after a short wait for a gap. It then waits in another, for a transaction that wants that row.
func TestAPartIsGivenBackOnACycleOnceItsCallHasItsReplacement(t *testing.T) {
	t.Parallel()
	const row, gap = 1, 15_000
	d := newBed(1, time.Millisecond)
	tables := []int{3, 3 + 64} // in one shard, where the cycle is seen before the wait is known to be long
	a, b, inGap := d.begin(d.Clients[0]), d.begin(d.Clients[1]), d.begin(d.Clients[2])
	d.take(b, tables[1], 1)
	d.take(inGap, tables[0], gap)
	all := new(holder.Call)
	a.start(all, all.SetLockAll(64, []holder.Request{
		{Table: keyspace.Table(tables[0]), Mode: keyspace.Shared, Keys: consecutive(row, 1)},
		{Table: keyspace.Table(tables[0]), Mode: keyspace.Exclusive, Keys: append(consecutive(100, 10_000), keyspace.Int(gap+1))},
		{Table: keyspace.Table(tables[1]), Mode: keyspace.Exclusive, Keys: consecutive(1, 1)},
	}), ignore)
	d.run(20 * time.Millisecond)
	inGap.release()
	d.run(10 * time.Millisecond)
	b.lock(tables[0], keyspace.Exclusive, row, ignore)
	if d.run(2 * time.Second); a.Cause() != nil || b.Cause() != nil {
		t.Errorf("the LockAll's transaction has ended with %v, and the other with %v", a.Cause(), b.Cause())
	}
}
