//go:build unix && !race

package world

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"runtime"
	"slices"
	"syscall"
	"testing"
	"time"

	"rowlock/internal/core/deadlock"
	"rowlock/internal/core/held"
	"rowlock/internal/core/holder"
	"rowlock/internal/core/keyspace"
	"rowlock/internal/net/wire"
	"rowlock/lab/suite"
)

// A burst is one client with two transactions. The bystander holds a key and is idle. The other makes many calls at once.
type burst struct {
	*bed
	client          *Client
	bystander, wide *txn
	calls           []*holder.Call
	out             int
}

// burstCost is what a message costs an owner, as in the other scenes of an overload.
const burstCost = 100 * time.Microsecond

func newBurst() *burst {
	s := &burst{bed: new(bed)}
	s.World = New(Config{
		Nodes: 2, Shards: 64, Latency: 200 * time.Microsecond, Memory: 2 << 30,
		Limits: func(keyspace.Table) held.Limits { return held.Limits{Budget: 10_000} },
	}, rand.New(rand.NewPCG(1, 0)), s.bed)
	s.run(time.Second)
	s.client = s.AddClient(holder.DefaultLease)
	s.AddClient(holder.DefaultLease)
	s.run(time.Second)
	s.bystander, s.wide = s.begin(s.client), s.begin(s.client)
	for table := range 64 {
		s.bystander.lock(table, keyspace.Exclusive, -1, func(error) {})
	}
	s.run(time.Second)
	return s
}

func (s *burst) slowDown() {
	for _, n := range s.Nodes {
		n.Cost = burstCost
	}
}

// lockAll asks for a key in each of 1,000 tables.
func (s *burst) lockAll(t *txn, firstTable, key int) {
	var requests []holder.Request
	for table := range 1000 {
		requests = append(requests, holder.Request{Table: keyspace.Table(firstTable + table), Mode: keyspace.Shared, Keys: []keyspace.Key{keyspace.Int(int64(key))}})
	}
	c := new(holder.Call)
	s.calls, s.out = append(s.calls, c), s.out+1
	t.start(c, c.SetLockAll(64, requests), func(error) { s.out-- })
}

// giveUp does what the driver does when a call's context ends.
func (s *burst) giveUp(c *holder.Call) {
	s.client.After(0, func() { s.client.Holder.Withdraw(c, s.client.Clock()) })
	s.client.After(holder.WithdrawPatience, func() { s.client.Holder.Abandon(c, s.client.Clock()) })
}

// No fault is made. The owners are slow, but they read without a pause, and the wide calls may take long or be refused.
// Rule 17 says that a live client keeps its locks, however long it idles.
func TestManyCallsAtOnceCostTheirClientNoLease(t *testing.T) {
	suite.Long(t)
	t.Parallel()
	for name, play := range map[string]func(*burst){
		// A refusal withdraws a part in each branch.
		"one call is refused": func(s *burst) {
			s.slowDown()
			for i := range 50 {
				s.lockAll(s.wide, 1000*(i+1), 1)
			}
		},
		// The same, long before anything is refused.
		"the context of one call ends": func(s *burst) {
			s.slowDown()
			for i := range 50 {
				s.lockAll(s.wide, 1000*(i+1), 1)
			}
			s.run(5 * time.Millisecond)
			s.giveUp(s.calls[0])
		},
		// Nothing waits for credit here. The parts have all been sent, in their time, and stand at the owners.
		"calls of many transactions time out together": func(s *burst) {
			blocker := s.begin(s.Clients[1])
			blocker.lock(1000, keyspace.Exclusive, 1, func(error) {})
			s.run(time.Second)
			for i := range 50 {
				holds := s.begin(s.client)
				holds.lock(999, keyspace.Exclusive, i, func(error) { s.lockAll(holds, 1000, 1) })
				s.run(20 * time.Millisecond)
			}
			s.run(2 * time.Second)
			s.slowDown()
			for _, c := range s.calls {
				s.giveUp(c)
			}
		},
		"plain calls": func(s *burst) {
			s.slowDown()
			for key := range 20_000 {
				s.out++
				s.wide.lock(1000, keyspace.Exclusive, key, func(error) { s.out-- })
			}
		},
	} {
		t.Run(name, func(t *testing.T) {
			s := newBurst()
			defer s.Close()
			play(s)
			began := s.Now
			for s.run(100 * time.Millisecond); s.Now-began < 5*time.Second || s.out > 0 && s.Now-began < time.Minute; s.run(100 * time.Millisecond) {
				if err := s.client.Holder.Err(&s.bystander.Txn, s.client.Clock()); errors.Is(err, holder.ErrAborted) {
					t.Fatalf("after %v, an idle transaction of the same client has: %v", (s.Now - began).Round(100*time.Millisecond), err)
				}
			}
			if s.out > 0 {
				t.Errorf("%d calls have not ended", s.out)
			}
		})
	}
}

// This is TestAHugeLockAllCostsNobodyElseALock of package gateway, in virtual time, on nodes that are short of CPU.
// One transaction makes 50 calls of 1,000 parts at once. Another of the same client only holds a lock, and must keep it.
func TestWideCallsCostTheirClientNoLease(t *testing.T) {
	suite.Long(t)
	t.Parallel()
	for _, cost := range []time.Duration{20 * time.Microsecond, 50 * time.Microsecond, 100 * time.Microsecond, 200 * time.Microsecond} {
		t.Run(fmt.Sprint(cost, " for a message"), func(t *testing.T) {
			d := new(bed)
			d.World = New(Config{
				Nodes: 2, Shards: 64, Latency: 100 * time.Microsecond, Memory: 2 << 30,
				Limits: func(keyspace.Table) held.Limits { return held.Limits{Budget: 10_000} },
			}, rand.New(rand.NewPCG(1, 0)), d)
			d.run(time.Second)
			client := d.AddClient(holder.DefaultLease)
			d.run(time.Second)
			bystander := d.begin(client)
			for table := range 64 {
				bystander.lock(table, keyspace.Exclusive, 1, func(err error) { must(0, err) })
				d.run(10 * time.Millisecond)
			}
			for _, n := range d.Nodes {
				n.Cost = cost
			}

			wide, table, outcomes := d.begin(client), uint64(0), map[string]int{}
			for call := range 50 {
				requests := make([]holder.Request, 1000)
				for i := range requests {
					table++
					requests[i] = holder.Request{Table: keyspace.Sharded(table), Mode: keyspace.Exclusive, Keys: []keyspace.Key{keyspace.Int(1)}}
				}
				client.After(time.Duration(call)*5*time.Millisecond, func() {
					c := new(holder.Call)
					wide.start(c, c.SetLockAll(64, requests), func(err error) { outcomes[fmt.Sprintf("%.60v", err)]++ })
				})
			}
			d.run(20 * time.Second)
			t.Log("the wide calls ended with", outcomes)
			if err := bystander.Cause(); err != nil {
				t.Errorf("the bystander lost its lock: %v", err)
			}
		})
	}
}

// A settlement is alone in the cluster. It has locked 2,000 keys, and then each of its 16 workers asks for a key in 500 tables.
// The scene does what Run does: after ErrUnavailable it releases, pauses, and begins again.
// Rule 4 says that nobody starves, and guarantees.md that a burst is served.
func TestALargeTransactionIsNotRefusedForItsOwnBurst(t *testing.T) {
	t.Parallel()
	const workers, tables, attempts = 16, 500, 10
	d := new(bed)
	d.World = New(Config{
		Nodes: 2, Shards: 64, Latency: 200 * time.Microsecond, Memory: 2 << 30,
		Limits: func(keyspace.Table) held.Limits { return held.Limits{Budget: 10_000} },
	}, rand.New(rand.NewPCG(1, 0)), d)
	defer d.Close()
	d.run(time.Second)
	client := d.AddClient(holder.DefaultLease)
	d.run(time.Second)
	for _, n := range d.Nodes {
		n.Cost = 100 * time.Microsecond // as in the other scenes of an overload
	}

	var last *txn
	var failure error
	for range attempts {
		x := d.begin(client)
		x.Persistent = true
		if last != nil {
			x.Retry(&last.Txn)
		}
		last, failure = x, nil
		out := 0
		do := func(requests ...holder.Request) {
			c := new(holder.Call)
			out++
			x.start(c, c.SetLockAll(64, requests), func(err error) {
				if out--; failure == nil {
					failure = err
				}
			})
		}
		await := func() {
			for began := d.Now; out > 0; d.run(10 * time.Millisecond) {
				if d.Now-began > time.Minute {
					t.Fatal("the calls do not end")
				}
			}
		}

		first := holder.Request{Table: 1, Mode: keyspace.Exclusive}
		for key := range int64(2000) {
			first.Keys = append(first.Keys, keyspace.Int(key))
		}
		do(first)
		await()
		for w := range workers {
			var requests []holder.Request
			for table := range tables {
				requests = append(requests, holder.Request{Table: keyspace.Table(100 + table), Mode: keyspace.Exclusive, Keys: []keyspace.Key{keyspace.Int(int64(w))}})
			}
			do(requests...)
		}
		await()
		x.release()
		if failure == nil {
			return
		}
		if !errors.Is(failure, holder.ErrUnavailable) {
			t.Fatal(failure)
		}
		d.run(200 * time.Millisecond) // Run's longest pause
	}
	t.Errorf("all of %d attempts failed, the last with: %v", attempts, failure)
}

// It is a call that rule 11 allows: 128 requests, each with a key in all 64 shards.
func TestALoneCallIsNotRefusedForItsOwnParts(t *testing.T) {
	t.Parallel()
	const attempts = 10
	d := new(bed)
	d.World = New(Config{
		Nodes: 2, Shards: 64, Latency: 200 * time.Microsecond, Memory: 2 << 30,
		Limits: func(keyspace.Table) held.Limits { return held.Limits{Budget: 10_000} },
	}, rand.New(rand.NewPCG(1, 0)), d)
	defer d.Close()
	d.run(time.Second)
	client := d.AddClient(holder.DefaultLease)
	d.run(time.Second)
	for _, n := range d.Nodes {
		n.Cost = 50 * time.Microsecond
	}
	var requests []holder.Request
	for table := range uint64(128) {
		r, seen := holder.Request{Table: keyspace.Sharded(table), Mode: keyspace.Exclusive}, map[int]bool{}
		for n := int64(0); len(r.Keys) < 64; n++ {
			if shard := r.Table.ShardOf(keyspace.Int(n), 64); !seen[shard] {
				seen[shard], r.Keys = true, append(r.Keys, keyspace.Int(n))
			}
		}
		requests = append(requests, r)
	}

	var last *txn
	var failure error
	for range attempts {
		x, c, ended := d.begin(client), new(holder.Call), false
		x.Persistent = true
		if last != nil {
			x.Retry(&last.Txn)
		}
		last = x
		x.start(c, c.SetLockAll(64, requests), func(err error) { ended, failure = true, err })
		for began := d.Now; !ended; d.run(10 * time.Millisecond) {
			if d.Now-began > time.Minute {
				t.Fatal("the call does not end")
			}
		}
		x.release()
		if failure == nil {
			return
		}
		d.run(200 * time.Millisecond)
	}
	t.Errorf("all of %d attempts failed, the last with: %v", attempts, failure)
}

// So many transactions of one client each hold a key of a sharded table, and then all call LockTable. There is no fault.
// Another of that client's holds a key elsewhere, and does nothing. An owner takes cost for each message.
func deadlockWideCalls(t *testing.T, members, nodes, shards int, cost time.Duration) {
	d := new(bed)
	d.World = New(Config{
		Nodes: nodes, Shards: shards, Latency: 500 * time.Microsecond, Memory: 2 << 30,
		Limits: func(keyspace.Table) held.Limits { return held.Limits{Budget: 10_000} },
	}, rand.New(rand.NewPCG(1, 0)), d)
	d.run(time.Second)
	client, table := d.AddClient(holder.DefaultLease), keyspace.Sharded(1)
	d.run(time.Second)
	holding := func(table keyspace.Table, key int) *txn {
		x, c := d.begin(client), new(holder.Call)
		x.start(c, c.SetLock(shards, table, keyspace.Exclusive, false, []keyspace.Key{keyspace.Int(int64(key))}), func(err error) { must(0, err) })
		return x
	}
	idle, all := holding(5, 0), make([]*txn, members)
	for i := range all {
		all[i] = holding(table, i)
	}
	d.run(time.Second)
	for _, n := range d.Nodes {
		n.Cost = cost
	}

	left, aborted := members, 0
	for _, x := range all {
		c := new(holder.Call)
		x.start(c, c.SetTable(shards, table, keyspace.Exclusive), func(err error) {
			if left--; errors.Is(err, holder.ErrAborted) && !errors.Is(err, deadlock.Err) {
				aborted++
			}
			x.release()
		})
	}
	for end := d.Now + 10*time.Second; left > 0 && d.Now < end; {
		d.Step()
	}
	if err := client.Holder.Err(&idle.Txn, client.Clock()); errors.Is(err, holder.ErrAborted) || aborted+left > 0 {
		t.Errorf("%d members, %d shards, %v a message: %d lost their lease and %d still wait; the idle holder: %v",
			members, shards, cost, aborted, left, err)
	}
}

func TestADeadlockOfWideCallsCostsNoLease(t *testing.T) {
	suite.Long(t)
	t.Parallel()
	deadlockWideCalls(t, 50, 1, 64, 25*time.Microsecond)
	deadlockWideCalls(t, 50, 2, 256, 5*time.Microsecond)
}

// deadlockBeside has x deadlock with a transaction of another client, across the two nodes, just after the wide transaction
// has made calls that take one of those nodes four seconds. It returns how long it takes until the survivor is granted.
func (s *burst) deadlockBeside(x *txn) time.Duration {
	y, stood := s.begin(s.Clients[1]), Forever
	x.lock(1000, keyspace.Exclusive, -1, func(error) {})
	y.lock(1001, keyspace.Exclusive, -1, func(error) {})
	s.run(100 * time.Millisecond)
	var closed time.Duration
	ends := func(t *txn) func(error) {
		return func(err error) {
			if t.release(); err == nil {
				stood = s.Now - closed
			}
		}
	}
	x.lock(1001, keyspace.Exclusive, -1, ends(x))
	s.run(100 * time.Millisecond)
	s.slowDown()
	for key := range 20_000 {
		s.wide.lock(1000, keyspace.Exclusive, key, func(error) {})
	}
	s.run(10 * time.Millisecond)
	closed = s.Now
	y.lock(1000, keyspace.Exclusive, -1, ends(y))
	s.run(10 * time.Second)
	return stood
}

// The cycle's verdict, and its victim's release, go over the link that the calls fill.
func TestManyCallsAtOnceHoldUpNoDeadlockOfTheirClientsOtherTransactions(t *testing.T) {
	suite.Long(t)
	t.Parallel()
	for _, priority := range []int64{-1, 1} { // either may be the victim
		s := newBurst()
		defer s.Close()
		x := s.begin(s.client)
		x.Priority = priority
		if stood := s.deadlockBeside(x); stood > wire.CycleBound {
			t.Errorf("with priority %d, the cycle stood for %v", priority, stood)
		}
	}
}

func TestManyCallsAtOnceHoldUpNoDeadlockOfTheirOwnTransaction(t *testing.T) {
	t.Parallel()
	s := newBurst()
	defer s.Close()
	if stood := s.deadlockBeside(s.wide); stood > wire.CycleBound {
		t.Errorf("the cycle stood for %v", stood)
	}
}

// Its release passes the calls that have yet to leave, and none of them takes a lock afterwards.
func TestAVictimsReleasePassesItsOwnBurstOfCalls(t *testing.T) {
	t.Parallel()
	s := newBurst()
	defer s.Close()
	s.wide.Priority = -1
	if stood := s.deadlockBeside(s.wide); stood > wire.CycleBound {
		t.Errorf("the cycle stood for %v", stood)
	}
	if !s.canTakeAll(1000, 20_000) {
		t.Error("some of its keys are still held")
	}
}

func (s *burst) canTakeAll(table keyspace.Table, keys int64) (granted bool) {
	x, c := s.begin(s.Clients[1]), new(holder.Call)
	x.start(c, c.SetRange(64, table, keyspace.Exclusive, keyspace.Int(0), keyspace.Int(keys)), func(err error) { granted = err == nil })
	s.run(100 * time.Millisecond)
	return granted
}

// The call on the cycle goes over the link that the burst fills, and comes after it.
func TestACycleEndsInTimeThoughItsCallComesAfterItsTransactionsBurst(t *testing.T) {
	t.Parallel()
	s := newBurst()
	defer s.Close()
	y, broken := s.begin(s.Clients[1]), false
	s.take(s.wide, 1001, -2)
	s.take(y, 1000, -2)
	ends := func(err error) { broken = broken || errors.Is(err, deadlock.Err) }
	y.lock(1001, keyspace.Exclusive, -2, ends)
	s.slowDown()
	for key := range 20_000 {
		s.wide.lock(1000, keyspace.Exclusive, key, ignore)
	}
	s.wide.lock(1000, keyspace.Exclusive, -2, ends)
	if s.run(wire.CycleBound); !broken {
		t.Error("the cycle still stands")
	}
}

// A PEEK finds that all the calls will wait, so it brings the one on the cycle no further.
func TestACycleEndsInTimeThoughItsCallIsAmidABurstOfCallsThatAllWait(t *testing.T) {
	suite.KnownIssue(t)
	const calls = 40_000
	for _, holders := range []int{1, 2000} {
		s := newBurst()
		for first := range holders {
			var keys []keyspace.Key
			for key := first; key < calls; key += holders {
				keys = append(keys, keyspace.Int(int64(key)))
			}
			for some := range slices.Chunk(keys, 5000) {
				c := new(holder.Call)
				s.begin(s.Clients[1]).start(c, c.SetLock(64, 1000, keyspace.Exclusive, false, some), ignore)
			}
		}
		s.run(time.Second)
		y, broken := s.begin(s.Clients[1]), false
		s.take(s.wide, 1001, -2)
		s.take(y, 1000, -2)
		ends := func(err error) { broken = broken || errors.Is(err, deadlock.Err) }
		y.lock(1001, keyspace.Exclusive, -2, ends)
		s.slowDown()
		for key := range calls {
			if s.wide.lock(1000, keyspace.Shared, key, ignore); key == calls/2 {
				s.wide.lock(1000, keyspace.Shared, -2, ends)
			}
		}
		closed := s.Now
		for !broken && s.Now < closed+10*wire.CycleBound {
			s.Step()
		}
		if stood := s.Now - closed; stood > wire.CycleBound {
			t.Errorf("with %d holders taking turns at the keys, the cycle stood for %v", holders, stood)
		}
		s.Close()
	}
}

// burstOfGrants has the wide transaction make calls that take the owner of table 1000 four seconds.
func (s *burst) burstOfGrants() {
	s.slowDown()
	for key := range 20_000 {
		s.wide.lock(1000, keyspace.Exclusive, key, ignore)
	}
}

// The burst makes it heavier all the time, but its weight is what it was when its waiting call began.
func TestAVictimDoesNotOutgrowItsVerdictInABurst(t *testing.T) {
	t.Parallel()
	for name, keys := range map[string]int{"one key": 1, "a call in two frames": wire.MaxKeyBytes / 8, "a call in six frames": 9000} {
		s := newBurst()
		y, c, verdicts := s.begin(s.Clients[1]), new(holder.Call), 0
		s.wide.Priority, s.onVerdict = -1, func(*Node, *Client) { verdicts++ }
		s.take(s.wide, 1001, -2)
		s.take(y, 1064, 0)
		s.wide.start(c, c.SetLock(64, 1064, keyspace.Exclusive, false, consecutive(0, keys)), ignore)
		s.run(100 * time.Millisecond)
		s.burstOfGrants()
		s.run(10 * time.Millisecond)
		y.lock(1001, keyspace.Exclusive, -2, ignore)
		if s.run(wire.CycleBound); !errors.Is(s.wide.Cause(), deadlock.Err) || y.Cause() != nil || verdicts != 1 {
			t.Errorf("%s: after %d verdicts, the weaker has ended with %v, and the other with %v", name, verdicts, s.wide.Cause(), y.Cause())
		}
		s.Close()
	}
}

// Y queues behind an upgrade by the wide transaction, and holds what another of its calls wants elsewhere.
// The first owner lets Y pass once it hears of that other call.
func TestABurstOfCallsHoldsUpNoCycleOfQueueOrder(t *testing.T) {
	t.Parallel()
	s := newBurst()
	defer s.Close()
	y, reader, granted := s.begin(s.Clients[1]), s.begin(s.Clients[1]), false
	s.take(s.wide, 1001, -2)
	s.take(y, 1001, -3)
	reader.lock(1064, keyspace.Shared, 0, ignore)
	s.wide.lock(1064, keyspace.Shared, 0, ignore)
	s.run(10 * time.Millisecond)
	s.wide.lock(1064, keyspace.Exclusive, 0, ignore)
	s.run(10 * time.Millisecond)
	y.lock(1064, keyspace.Shared, 0, func(err error) { granted = err == nil })
	if s.run(10 * time.Millisecond); granted {
		t.Fatal("the scene has gone wrong: Y does not queue")
	}
	s.burstOfGrants()
	s.wide.lock(1001, keyspace.Exclusive, -3, ignore)
	if s.run(wire.CycleBound); !granted {
		t.Error("the cycle still stands")
	}
}

// Each of the ranges absorbs a key when the next call comes, and one key has records in two modes.
func BenchmarkACallAfterThousandsOfRangesAtOnce(b *testing.B) {
	for b.Loop() {
		b.StopTimer()
		d, a := thousandsOfRangesAtOnce()
		b.StartTimer()
		d.do(a, lockAllOf(exclusively(3, consecutive(70_000, 1))))
	}
}

func thousandsOfRangesAtOnce() (*bed, *txn) {
	d := newBed(1, 20*time.Millisecond)
	a := d.begin(d.Clients[0])
	d.do(a, lockAllOf(holder.Request{Table: 3, Mode: keyspace.Shared, Keys: consecutive(0, 5000)}))
	d.do(a, lockAllOf(exclusively(3, consecutive(4999, 1))))
	for i := range int64(2400) {
		a.lockRange(3, keyspace.Exclusive, 2*i, 2*i, func(err error) { must(0, err) })
	}
	d.run(time.Second)
	return d, a
}

// Simulated time leaves out the owner's work on those ranges, so the CPU time is added to it. A busy machine does not lengthen that.
func TestACycleEndsInTimeAfterThousandsOfRangesAtOnce(t *testing.T) {
	d, a := thousandsOfRangesAtOnce()
	weaker := d.begin(d.Clients[1])
	d.take(weaker, 3, 70_000)
	weaker.lock(3, keyspace.Exclusive, 0, ignore)
	runtime.GC()
	closed, began := d.Now, userTime()
	stood := func() time.Duration { return d.Now - closed + userTime() - began }
	for a.lock(3, keyspace.Exclusive, 70_000, ignore); !errors.Is(weaker.Cause(), deadlock.Err); d.Step() {
		if stood() > 2*time.Second {
			t.Fatalf("the cycle has stood for %v", stood())
		}
	}
	t.Logf("the cycle stood for %v", stood())
}

func userTime() time.Duration {
	var usage syscall.Rusage
	must(0, syscall.Getrusage(syscall.RUSAGE_SELF, &usage))
	return time.Duration(usage.Utime.Nano())
}
