//go:build unix

package world

import (
	"cmp"
	"errors"
	"testing"
	"time"

	"rowlock/internal/core/deadlock"
	"rowlock/internal/core/holder"
	"rowlock/internal/core/keyspace"
	"rowlock/internal/net/wire"
	"rowlock/lab/suite"
)

// The brief: "Every real deadlock is broken within 2 seconds by aborting one member", also while processes crash or pause.
// Both waits stand at owners that are well.
func TestACycleIsBrokenInTimeThoughAMemberWithALongLeaseHasFailed(t *testing.T) {
	t.Parallel()
	pause := func(d *bed, c *Client) { d.Pause(&c.Process, 20*time.Second) }
	kill := func(d *bed, c *Client) { d.Crash(&c.Process, false) }
	for name, c := range map[string]struct {
		fail func(*bed, *Client)
		keys []int // of the live member
	}{
		"the stronger is paused": {pause, []int{1}}, "the weaker is paused": {pause, []int{1, 2, 3, 4}},
		"the stronger is killed": {kill, []int{1}}, "the weaker is killed": {kill, []int{1, 2, 3, 4}},
	} {
		t.Run(name, func(t *testing.T) {
			d := newBed(1, time.Millisecond)
			patient := d.AddClient(30 * time.Second)
			d.run(time.Second)
			tables := d.apart(2)
			a, b := d.begin(patient), d.begin(d.Clients[1])
			d.take(a, tables[0], 1, 2, 3)
			d.take(b, tables[1], c.keys...)
			a.lock(tables[1], keyspace.Exclusive, 1, ignore)
			d.run(50 * time.Millisecond)

			c.fail(d, patient)
			closed, stood := d.Now, time.Duration(0)
			b.lock(tables[0], keyspace.Exclusive, 1, func(error) { stood = d.Now - closed })
			for stood == 0 && d.Now < closed+time.Minute {
				d.Step()
			}
			if stood == 0 || stood > 2*time.Second {
				t.Errorf("the cycle stood for %v", stood.Round(time.Millisecond))
			}
		})
	}
}

// Rule 12.2. Nobody fails: a large shard is moved.
func TestACycleThroughAMovingShardEndsInTimeUnderAnyLease(t *testing.T) {
	t.Parallel()
	for name, lease := range map[string]time.Duration{"the default lease": holder.DefaultLease, "a long lease": 30 * time.Second} {
		t.Run(name, func(t *testing.T) {
			d := newBed(1, time.Millisecond)
			client := d.AddClient(lease)
			d.run(time.Second)
			tables := d.apart(2)
			a, b := d.begin(client), d.begin(d.Clients[1])
			d.take(a, tables[0], 1)
			d.take(a, tables[1], 2)
			d.take(b, tables[1], 1)
			var ended time.Duration
			end := func(error) {
				if ended == 0 {
					ended = d.Now
				}
			}
			a.lock(tables[1], keyspace.Exclusive, 1, end)
			d.run(50 * time.Millisecond)

			d.MoveSlowly(6*time.Second, tables[1], d.etcd.shards[tables[0]].owner.node, func(_, _ *Node) {})
			d.run(50 * time.Millisecond)
			closed := d.Now
			b.lock(tables[0], keyspace.Exclusive, 1, end)
			d.run(time.Minute)
			if stood := ended - closed; ended == 0 || stood > 2*time.Second {
				t.Errorf("the cycle stood for %v", stood.Round(time.Millisecond))
			}
		})
	}
}

// cycleInAMovingShard has two transactions close a cycle in a shard just after a long move of it has begun. No client fails.
func cycleInAMovingShard(lease time.Duration) time.Duration {
	d := newBed(1, time.Millisecond)
	client := d.AddClient(lease)
	d.run(time.Second)
	pair := []*txn{d.begin(client), d.begin(client)}
	for key, m := range pair {
		d.take(m, 0, key)
	}
	d.MoveSlowly(6*time.Second, 0, d.etcd.shards[d.apart(2)[1]].owner.node, func(_, _ *Node) {})
	d.run(10 * time.Millisecond)
	closed, ended := d.Now, false
	for key, m := range pair {
		m.lock(0, keyspace.Exclusive, 1-key, func(error) { ended = true })
	}
	for !ended && d.Now < closed+20*time.Second {
		d.Step()
	}
	return (d.Now - closed).Round(10 * time.Millisecond)
}

func TestALongLeaseLengthensNoCycleWhileItsClientIsWell(t *testing.T) {
	t.Parallel()
	for _, lease := range []time.Duration{wire.DefaultLease, time.Minute} {
		stood := cycleInAMovingShard(lease)
		if t.Logf("with a lease of %v, the cycle stood for %v", lease, stood); stood > wire.CycleBound {
			t.Fail()
		}
	}
}

// The later owners have never heard from the dead client.
func TestMovesDoNotLengthenACycleThroughADeadClient(t *testing.T) {
	t.Parallel()
	d := newBed(1, time.Millisecond)
	dead := d.AddClient(holder.DefaultLease)
	d.run(time.Second)
	tables := d.apart(2)
	a, b := d.begin(dead), d.begin(d.Clients[1])
	d.take(a, tables[0], 1, 2, 3)
	d.take(b, tables[1], 1)
	a.lock(tables[1], keyspace.Exclusive, 1, ignore)
	d.run(50 * time.Millisecond)

	d.Crash(&dead.Process, false)
	for i := range 10 {
		for _, shard := range tables {
			d.MoveSlowly(time.Millisecond, shard, d.Nodes[4+i], func(_, _ *Node) {})
		}
		d.run(20 * time.Millisecond)
	}
	closed, ended := d.Now, false
	b.lock(tables[0], keyspace.Exclusive, 1, func(error) { ended = true })
	for !ended && d.Now < closed+time.Minute {
		d.Step()
	}
	if stood := d.Now - closed; stood > wire.CycleBound {
		t.Errorf("the cycle closed after the last move, and stood for %v", stood.Round(time.Millisecond))
	}
}

func TestTheWeakerIsTheVictimUnderTheDefaultLeaseThoughItsShardsMove(t *testing.T) {
	t.Parallel()
	d := newBed(1, time.Millisecond)
	dead := d.AddClient(holder.DefaultLease)
	d.run(time.Second)
	tables, weaker, stronger := d.apart(2), d.begin(dead), d.begin(d.Clients[1])
	stronger.Priority = 1
	d.take(weaker, tables[0], 1)
	d.take(stronger, tables[1], 1)
	weaker.lock(tables[1], keyspace.Exclusive, 1, ignore)
	d.run(50 * time.Millisecond)

	d.Crash(&dead.Process, false)
	for i := range 2 {
		for _, shard := range tables {
			d.MoveSlowly(time.Millisecond, shard, d.Nodes[4+i], func(_, _ *Node) {})
		}
		d.run(20 * time.Millisecond)
	}
	outcome := errors.New("it has not returned")
	stronger.lock(tables[0], keyspace.Exclusive, 1, func(err error) { outcome = err })
	if d.run(wire.CycleBound); outcome != nil {
		t.Errorf("the stronger's call: %v", outcome)
	}
}

// The cycle closes as its weaker member dies, and after a while both its shards move.
func TestADeadWeakerMemberIsTheVictimWheneverItsShardsMove(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct {
		moves    int
		underWay time.Duration
	}{"an ordinary move": {1, 0}, "seven in a row": {7, 0}, "a long move": {1, time.Millisecond}, "a move with late messages": {1, time.Second}} {
		for after := time.Duration(0); after <= holder.DefaultLease; after += 250 * time.Millisecond {
			d := newBed(1, time.Millisecond)
			dead := d.AddClient(holder.DefaultLease)
			d.run(time.Second)
			tables, weaker, stronger := d.apart(2), d.begin(dead), d.begin(d.Clients[1])
			stronger.Priority = 1
			d.take(weaker, tables[0], 1)
			d.take(stronger, tables[1], 1)
			weaker.lock(tables[1], keyspace.Exclusive, 1, ignore)
			d.run(50 * time.Millisecond)

			d.Crash(&dead.Process, false)
			closed, outcome := d.Now, stronger.outcomeOf(tables[0], 1)
			d.run(after)
			for i := range c.moves {
				for _, shard := range tables {
					d.MoveSlowly(c.underWay, shard, d.Nodes[4+i%2], func(_, _ *Node) {})
				}
				d.run(20 * time.Millisecond)
			}
			if d.run(closed + wire.CycleBound - d.Now); *outcome != nil {
				t.Errorf("with %s after %v, the stronger's call: %v", name, after, *outcome)
			}
		}
	}
}

var errStillOut = errors.New("it has not returned")

// outcomeOf starts a call for one key, and returns where its outcome will be.
func (t *txn) outcomeOf(table, key int) *error {
	outcome := new(errStillOut)
	t.lock(table, keyspace.Exclusive, key, func(err error) { *outcome = err })
	return outcome
}

// Rule 12 for a dead client. Its last renewals are held up on their way, and arrive a second after its death.
func TestACycleEndsInTimeThoughADeadClientsLastRequestsArriveLate(t *testing.T) {
	t.Parallel()
	d := newBed(1, time.Millisecond)
	dead := d.AddClient(holder.DefaultLease)
	d.run(time.Second)
	tables, a, b := d.apart(2), d.begin(dead), d.begin(d.Clients[1])
	d.take(a, tables[0], 1)
	d.take(b, tables[1], 1)
	a.lock(tables[1], keyspace.Exclusive, 1, ignore)
	d.run(50 * time.Millisecond)

	for _, k := range d.conns {
		if k.client == dead {
			k.up.held = d.Now + wire.RenewEvery + time.Second
		}
	}
	d.run(wire.RenewEvery + holder.TickEvery)
	d.Crash(&dead.Process, true)
	closed, ended := d.Now, false
	b.lock(tables[0], keyspace.Exclusive, 1, func(error) { ended = true })
	for !ended && d.Now < closed+time.Minute {
		d.Step()
	}
	if stood := d.Now - closed; stood > wire.CycleBound {
		t.Errorf("the cycle stood for %v", stood.Round(time.Millisecond))
	}
}

func cyclesEndThoughRequestsArriveLate(t *testing.T, lease time.Duration) {
	for late := 200 * time.Millisecond; late <= 1200*time.Millisecond; late += 200 * time.Millisecond {
		d := newBed(1, time.Millisecond)
		dead := d.AddClient(lease)
		d.run(time.Second)
		tables, a, b := d.apart(2), d.begin(dead), d.begin(d.Clients[1])
		d.take(a, tables[0], 1)
		d.take(b, tables[1], 1)
		a.lock(tables[1], keyspace.Exclusive, 1, ignore)
		d.run(50 * time.Millisecond)
		for _, k := range d.conns {
			if k.client == dead {
				k.up.held = d.Now + wire.RenewEvery + late
			}
		}
		d.run(wire.RenewEvery)
		a.lock(tables[0], keyspace.Exclusive, 2, ignore) // so that it speaks at the last instant
		a.lock(tables[1], keyspace.Exclusive, 2, ignore)
		d.Crash(&dead.Process, true)
		ended := false
		b.lock(tables[0], keyspace.Exclusive, 1, func(error) { ended = true })
		if d.run(wire.CycleBound); !ended {
			t.Errorf("with a lease of %v and requests %v late, the cycle still stands", lease, late)
		}
	}
}

func TestNoStallOfADeadClientsRequestsLengthensACycle(t *testing.T) {
	t.Parallel()
	cyclesEndThoughRequestsArriveLate(t, holder.DefaultLease)
	cyclesEndThoughRequestsArriveLate(t, 30*time.Second)
}

func TestTheWeakerIsTheVictimThoughItsClientIsPaused(t *testing.T) {
	t.Parallel()
	d := newBed(1, time.Millisecond)
	patient := d.AddClient(30 * time.Second)
	d.run(time.Second)
	tables, weaker, stronger := d.apart(2), d.begin(patient), d.begin(d.Clients[1])
	stronger.Priority = 1
	d.take(weaker, tables[0], 1)
	d.take(stronger, tables[1], 1)
	weaker.lock(tables[1], keyspace.Exclusive, 1, ignore)
	d.run(50 * time.Millisecond)
	d.Pause(&patient.Process, 3*time.Second)
	stronger.lock(tables[0], keyspace.Exclusive, 1, ignore)
	if d.run(5 * time.Second); stronger.Cause() != nil {
		t.Errorf("the stronger has ended with: %v", stronger.Cause())
	}
}

// Rules 12.2 and 14.1. It hears the verdict when it is back.
func TestAWeakerMemberThatCannotBeToldIsTheVictimWhereverItWaits(t *testing.T) {
	t.Parallel()
	for _, scene := range []string{"two shards", "one shard", "a key of a LockAll", "a node is down", "cut off where it waits"} {
		t.Run(scene, func(t *testing.T) {
			d := newBed(1, time.Millisecond)
			patient := d.AddClient(30 * time.Second)
			d.run(time.Second)
			tables, a, b := d.apart(4), d.begin(patient), d.begin(d.Clients[1])
			if scene == "one shard" {
				tables[1] = tables[0]
			}
			if all, key := new(holder.Call), []keyspace.Key{keyspace.Int(1)}; scene == "a key of a LockAll" {
				a.start(all, all.SetLockAll(64, []holder.Request{
					{Table: keyspace.Table(tables[0]), Mode: keyspace.Exclusive, Keys: key}, {Table: keyspace.Table(tables[2]), Mode: keyspace.Exclusive, Keys: key},
				}), ignore)
				d.run(50 * time.Millisecond)
			} else {
				d.take(a, tables[0], 1)
			}
			d.take(a, tables[1], 9)
			d.take(b, tables[1], 2, 3, 4, 5)
			outcome := errors.New("it has not returned")
			a.lock(tables[1], keyspace.Exclusive, 2, func(err error) { outcome = err })
			d.run(50 * time.Millisecond)

			if scene == "cut off where it waits" {
				d.Partition(patient.Host, d.etcd.shards[tables[1]].owner.node.Host, 5*time.Second)
			} else {
				d.Pause(&patient.Process, 5*time.Second)
			}
			if scene == "a node is down" {
				d.Crash(&d.etcd.shards[tables[3]].owner.node.Process, true)
			}
			stronger := b.outcomeOf(tables[0], 1)
			if d.run(wire.CycleBound); *stronger != nil {
				t.Fatalf("after 2 s, the stronger's call: %v", *stronger)
			}
			if d.run(6 * time.Second); !errors.Is(outcome, deadlock.Err) {
				t.Errorf("the weaker's call: %v", outcome)
			}
		})
	}
}

// The weaker has two calls on the cycle, and is paused while the verdict on one is under way.
func TestAVerdictThatAPausedMemberReadsLateMakesNoSecondVictim(t *testing.T) {
	t.Parallel()
	d := newBed(1, time.Millisecond)
	patient := d.AddClient(30 * time.Second)
	d.run(time.Second)
	tables, a, b := d.apart(3), d.begin(patient), d.begin(d.Clients[1])
	d.take(a, tables[0], 1)
	d.take(b, tables[1], 1, 2)
	d.take(b, tables[2], 1, 2)
	d.onVerdict = func(*Node, *Client) {
		d.onVerdict = nil
		d.Pause(&patient.Process, 5*time.Second)
	}
	a.lock(tables[1], keyspace.Exclusive, 1, ignore)
	a.lock(tables[2], keyspace.Exclusive, 1, ignore)
	d.run(50 * time.Millisecond)
	stronger := b.outcomeOf(tables[0], 1)
	d.run(7 * time.Second)
	if !errors.Is(a.Cause(), deadlock.Err) || *stronger != nil || b.Cause() != nil {
		t.Errorf("the paused member has ended with %v, and the other's call with %v", a.Cause(), *stronger)
	}
}

// Over this route every verdict is older than the default lease when it arrives, though its client is well.
func TestAVerdictIsAcceptedOverARouteThatMakesEveryOneLate(t *testing.T) {
	t.Parallel()
	const table = 3
	for _, roundTrip := range []time.Duration{1350 * time.Millisecond, 1600 * time.Millisecond, 2 * time.Second} {
		d := newBed(1, time.Millisecond)
		far := d.AddClient(time.Minute)
		d.run(time.Second)
		a, b := d.begin(far), d.begin(d.Clients[1])
		d.take(a, table, 1)
		d.take(b, table, 2, 3)
		d.slowRoute(far, table, roundTrip, Forever)
		d.run(15 * time.Second)
		a.lock(table, keyspace.Exclusive, 2, ignore)
		b.lock(table, keyspace.Exclusive, 1, ignore)
		if d.run(3 * roundTrip); !errors.Is(a.Cause(), deadlock.Err) {
			t.Errorf("after three round trips of %v, the weaker has ended with: %v", roundTrip, a.Cause())
		}
	}
}

// The weaker member is paused. So is the first searcher, just before it would send its verdict, and then the cycle's shards may move.
func TestASearcherThatIsHeldUpMakesNoSecondVictimAndNoLongerCycle(t *testing.T) {
	t.Parallel()
	for moves := range 3 {
		for delay := 300 * time.Millisecond; delay <= 2100*time.Millisecond; delay += 200 * time.Millisecond {
			d := newBed(1, time.Millisecond)
			patient := d.AddClient(30 * time.Second)
			d.slowFailovers()
			tables, weaker, stronger := d.apart(3), d.begin(patient), d.begin(d.Clients[1])
			stronger.Priority = 1
			d.take(weaker, tables[0], 1)
			d.take(stronger, tables[1], 1)
			weaker.lock(tables[1], keyspace.Exclusive, 1, func(error) { weaker.release() })
			d.run(50 * time.Millisecond)

			d.Pause(&patient.Process, 1700*time.Millisecond)
			closed, outcome, confirmed := d.Now, stronger.outcomeOf(tables[0], 1), false
			for d.OnOrder = func(_ *Node, o *wire.Order) { confirmed = confirmed || o.Step == wire.Order_CONFIRM }; !confirmed; {
				d.Step()
			}
			d.Pause(&d.Nodes[0].first.coordinator.Process, delay)
			if d.run(10 * time.Millisecond); d.deadlocks() != 0 {
				t.Fatal("the verdict has got through")
			}
			for _, table := range tables[:moves] {
				d.MoveSlowly(time.Millisecond, table, d.etcd.shards[tables[2]].owner.node, func(_, _ *Node) {})
			}
			d.run(closed + wire.CycleBound - d.Now)
			inTime := *outcome
			want, verdicts := deadlock.Err, 1
			if moves == 2 { // its wait has ended with that epoch, so it pays for its silence
				want, verdicts = holder.ErrAborted, 0
			}
			if d.run(4 * time.Second); inTime != nil || stronger.Cause() != nil || !errors.Is(weaker.Cause(), want) || int(d.deadlocks()) != verdicts {
				t.Errorf("with a delay of %v and %d moves, the stronger's call: %v; it has ended with %v, and the weaker with %v", delay, moves, inTime, stronger.Cause(), weaker.Cause())
			}
		}
	}
}

// Two transactions of a dead client wait for each other. A third is on a cycle with one of them, whichever that is.
func TestACycleOfDeadMembersHidesNoOther(t *testing.T) {
	t.Parallel()
	for shared := range 2 {
		d := newBed(1, time.Millisecond)
		patient := d.AddClient(30 * time.Second)
		d.run(time.Second)
		tables, pair, third := d.apart(3), []*txn{d.begin(patient), d.begin(patient)}, d.begin(d.Clients[1])
		for i, x := range pair {
			d.take(x, tables[i], 1, 2)
		}
		d.take(third, tables[2], 1)
		pair[shared].lock(tables[2], keyspace.Exclusive, 1, ignore)
		d.run(50 * time.Millisecond)
		for i, x := range pair {
			x.lock(tables[1-i], keyspace.Exclusive, 1, ignore)
		}
		d.run(750 * time.Microsecond)
		d.Crash(&patient.Process, true)
		outcome := third.outcomeOf(tables[shared], 2)
		if d.run(wire.CycleBound); *outcome != nil && !errors.Is(*outcome, deadlock.Err) {
			t.Errorf("on a cycle with member %d, the live one's call: %v", shared, *outcome)
		}
	}
}

// The weaker is still heard, but has stopped hearing before the cycle closes.
func TestAVictimThatCannotHearLosesItsLockOnlyAfterItsTrust(t *testing.T) {
	t.Parallel()
	for _, gap := range []time.Duration{0, 100 * time.Millisecond, 500 * time.Millisecond} {
		d := newBed(1, time.Millisecond)
		patient := d.AddClient(30 * time.Second)
		d.run(time.Second)
		tables, a, b := d.apart(2), d.begin(patient), d.begin(d.Clients[1])
		d.take(a, tables[0], 1)
		d.take(a, tables[1], 9) // or it would give up on that owner, and withdraw its call
		d.take(b, tables[1], 1, 2, 3)
		a.lock(tables[1], keyspace.Exclusive, 1, ignore)
		d.run(50 * time.Millisecond)
		for _, n := range d.Nodes {
			d.Deafen(n.Host, patient.Host, 5*time.Second)
		}
		d.run(gap)
		granted := false
		b.lock(tables[0], keyspace.Exclusive, 1, func(err error) { granted = err == nil && !a.Trusted(patient.Clock()) })
		if d.run(wire.CycleBound); !granted {
			t.Errorf("the cycle closed %v after the cut, and 2 s later the stronger has no key, or one that the weaker still trusted", gap)
		}
		if d.run(6 * time.Second); !errors.Is(a.Cause(), deadlock.Err) {
			t.Errorf("the cycle closed %v after the cut, and the one that is back has ended with: %v", gap, a.Cause())
		}
	}
}

func TestACycleEndsInTimeThoughItsVictimFailsWhileItIsTold(t *testing.T) {
	t.Parallel()
	d := newBed(1, time.Millisecond)
	patient := d.AddClient(30 * time.Second)
	d.run(time.Second)
	tables, a, b := d.apart(2), d.begin(patient), d.begin(d.Clients[1])
	d.take(a, tables[0], 1)
	d.take(b, tables[1], 1, 2)
	d.onVerdict = func(*Node, *Client) {
		d.onVerdict = nil
		d.Crash(&patient.Process, true)
	}
	a.lock(tables[1], keyspace.Exclusive, 1, ignore)
	d.run(50 * time.Millisecond)
	ended := false
	b.lock(tables[0], keyspace.Exclusive, 1, func(error) { ended = true })
	if d.run(wire.CycleBound); !ended {
		t.Error("no member has been told, and the other still waits")
	}
}

// The weaker has accepted the verdict on one call, and is cut off before it can withdraw another.
func TestACycleHasOneVictimThoughThatFallsSilentOnceItIsTold(t *testing.T) {
	t.Parallel()
	d := newBed(1, time.Millisecond)
	patient := d.AddClient(30 * time.Second)
	d.run(time.Second)
	tables, a, b := d.apart(3), d.begin(patient), d.begin(d.Clients[1])
	d.take(a, tables[0], 1)
	for _, table := range tables[1:] {
		d.take(b, table, 1, 2)
		a.lock(table, keyspace.Exclusive, 1, ignore)
	}
	d.run(50 * time.Millisecond)
	d.onVerdict = func(*Node, *Client) {
		d.onVerdict = nil
		for _, n := range d.Nodes {
			d.Deafen(patient.Host, n.Host, 5*time.Second)
		}
	}
	b.lock(tables[0], keyspace.Exclusive, 1, ignore)
	if d.run(wire.CycleBound + time.Second); errors.Is(a.Cause(), deadlock.Err) && errors.Is(b.Cause(), deadlock.Err) {
		t.Error("both are victims")
	}
}

// A strandedPart is a LockAll of a client with a long lease. It has its part in the first of two tables, and waits for another transaction in the second.
type strandedPart struct {
	*bed
	tables        []int
	silent, other *txn
	outcome       error
}

// newStrandedPart returns as soon as the second part waits.
func newStrandedPart(t *testing.T) *strandedPart {
	d := newBed(1, time.Millisecond)
	patient := d.AddClient(30 * time.Second)
	d.run(time.Second)
	s := &strandedPart{bed: d, tables: d.apart(2), silent: d.begin(patient), other: d.begin(d.Clients[1]), outcome: errStillOut}
	earlier := d.begin(patient) // so that it has its links, and both parts leave at once
	for _, table := range s.tables {
		d.take(earlier, table, 9)
	}
	earlier.release()
	d.take(s.other, s.tables[1], 1)
	all, key := new(holder.Call), []keyspace.Key{keyspace.Int(1)}
	s.silent.start(all, all.SetLockAll(64, []holder.Request{
		{Table: keyspace.Table(s.tables[0]), Mode: keyspace.Exclusive, Keys: key}, {Table: keyspace.Table(s.tables[1]), Mode: keyspace.Exclusive, Keys: key},
	}), func(err error) { s.outcome = err })
	if d.run(1750 * time.Microsecond); d.waiters() != 1 || d.entries(s.silent, s.tables[0]) != 1 {
		t.Fatal("the first part is not held, or the second does not wait")
	}
	return s
}

// waiters returns how many calls wait at all the owners.
func (d *bed) waiters() (n int) {
	for _, node := range d.Nodes {
		n += int(node.Owner.Stats(node.Clock()).Waiters)
	}
	return n
}

// Rule 2.4. The other asks for the part, which a live client would give back. The LockAll holds nothing else, so it is the weaker.
func TestACycleThroughAFailedClientsPartEndsInTime(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct {
		pause time.Duration
		want  error // of the LockAll
	}{"dead": {Forever, errStillOut}, "paused": {2500 * time.Millisecond, deadlock.Err}, "back before its part counts as held": {wire.Patience - 20*time.Millisecond, nil}} {
		s := newStrandedPart(t)
		if c.pause == Forever {
			s.Crash(&s.silent.client.Process, true)
		} else {
			s.Pause(&s.silent.client.Process, c.pause)
		}
		outcome := s.other.outcomeOf(s.tables[0], 1)
		if s.run(wire.CycleBound); *outcome != nil {
			t.Errorf("%s: after 2 s, the other's call: %v", name, *outcome)
		}
		s.other.release()
		if s.run(3 * time.Second); !errors.Is(s.outcome, c.want) {
			t.Errorf("%s: the LockAll: %v", name, s.outcome)
		}
	}
}

// The client has no link to the second owner yet, so it dies before the part that would wait there has left.
func TestACycleThroughASilentClientsPartEndsInTimeThoughItsOtherPartWasRefusedUnheard(t *testing.T) {
	dieWithOnePart(t, func(*bed, *Client, *Node) {})
}

func TestACycleThroughASilentClientsPartEndsInTimeThoughItsOtherPartNeverLeft(t *testing.T) {
	dieWithOnePart(t, func(d *bed, c *Client, other *Node) { d.Partition(c.Host, other.Host, time.Minute) })
}

func dieWithOnePart(t *testing.T, before func(d *bed, c *Client, other *Node)) {
	t.Parallel()
	d := newBed(1, time.Millisecond)
	patient := d.AddClient(30 * time.Second)
	d.run(time.Second)
	tables, a, b := d.apart(2), d.begin(patient), d.begin(d.Clients[1])
	d.take(b, tables[1], 1)
	before(d, patient, d.etcd.shards[tables[1]].owner.node)
	lockBoth(a, tables[0], tables[1], 1, ignore)
	for d.entries(a, tables[0]) == 0 {
		d.Step()
	}
	d.Crash(&patient.Process, true)
	ended := false
	b.lock(tables[0], keyspace.Exclusive, 1, func(error) { ended = true })
	if d.run(wire.CycleBound); !ended {
		t.Error("the cycle still stands")
	}
}

// The LockAll has returned, but one of its owners is cut off from the client before it hears of that. The next call waits at another.
func TestACycleThroughAPartThatIsKeptUnheardEndsInTime(t *testing.T) {
	t.Parallel()
	d := newBed(1, time.Millisecond)
	patient := d.AddClient(30 * time.Second)
	d.run(time.Second)
	tables, a, b := d.apart(3), d.begin(patient), d.begin(d.Clients[1])
	a.Priority = 1
	d.take(b, tables[1], 1)
	all, key, returned := new(holder.Call), []keyspace.Key{keyspace.Int(1)}, false
	a.start(all, all.SetLockAll(64, []holder.Request{
		{Table: keyspace.Table(tables[0]), Mode: keyspace.Exclusive, Keys: key}, {Table: keyspace.Table(tables[2]), Mode: keyspace.Exclusive, Keys: key},
	}), func(error) { returned = true })
	for !returned {
		d.Step()
	}
	d.Partition(patient.Host, d.etcd.shards[tables[0]].owner.node.Host, 5*time.Second)
	a.lock(tables[1], keyspace.Exclusive, 1, ignore)
	b.lock(tables[0], keyspace.Exclusive, 1, ignore)
	if d.run(wire.CycleBound); a.Cause() != nil || !errors.Is(b.Cause(), deadlock.Err) {
		t.Errorf("after 2 s the stronger has ended with %v, and the weaker with %v", a.Cause(), b.Cause())
	}
}

// Its client keeps its place at the other owner after it has lost its way to the first.
func TestACycleThroughAStrandedPartEndsInTimeThoughItsClientIsHeardWhereItWaits(t *testing.T) {
	t.Parallel()
	for name, cut := range map[string]func(w *World, owner, client Hosts, d time.Duration){"both ways": (*World).Partition, "one way": (*World).Deafen} {
		s := newStrandedPart(t)
		cut(s.World, s.etcd.shards[s.tables[0]].owner.node.Host, s.silent.client.Host, 5*time.Second)
		outcome := s.other.outcomeOf(s.tables[0], 1)
		if s.run(wire.CycleBound); *outcome != nil {
			t.Errorf("cut %s: after 2 s, the stronger's call: %v", name, *outcome)
		}
	}
}

// The other waits for its part, and for a key that another of its calls has been granted. So rule 2 does not spare it.
func TestAStrandedPartDoesNotSpareAMemberThatHoldsAnotherKeyInTheWay(t *testing.T) {
	t.Parallel()
	s := newStrandedPart(t)
	s.run(time.Millisecond)
	s.take(s.other, s.tables[1], 2, 3)
	s.Deafen(s.etcd.shards[s.tables[0]].owner.node.Host, s.silent.client.Host, 5*time.Second)
	s.silent.lock(s.tables[0], keyspace.Exclusive, 2, ignore)
	s.run(10 * time.Millisecond)
	both := new(holder.Call)
	outcome := errStillOut
	s.other.start(both, both.SetLock(64, keyspace.Table(s.tables[0]), keyspace.Exclusive, false, consecutive(1, 2)), func(err error) { outcome = err })
	if s.run(wire.CycleBound); outcome != nil {
		t.Errorf("after 2 s, the stronger's call: %v", outcome)
	}
	if s.run(8 * time.Second); !s.silent.lost() {
		t.Errorf("once it can be told, the weaker has ended with %v", s.silent.Cause())
	}
}

// Rule 14. It is heard where it waits, and holds a key that is in nobody's way. So it has made two calls, and has its true rank.
func TestAStrandedPartDoesNotSpareAMemberThatHoldsAKeyElsewhere(t *testing.T) {
	t.Parallel()
	d := newBed(1, time.Millisecond)
	patient := d.AddClient(30 * time.Second)
	d.run(time.Second)
	tables, a, b := d.apart(3), d.begin(patient), d.begin(d.Clients[1])
	b.Priority = 1
	d.take(a, tables[2], 1)
	d.take(b, tables[1], 1)
	strand(d, tables[0], tables[2], a)
	a.lock(tables[1], keyspace.Exclusive, 1, ignore)
	d.wantStrandedVictim(t, a, b, tables[0])
}

// wantStrandedVictim has the stronger ask for the weaker's stranded key. The verdict falls there, so the weaker hears it only when the cut has healed.
func (d *bed) wantStrandedVictim(t *testing.T, weaker, stronger *txn, table int) {
	t.Helper()
	outcome := stronger.outcomeOf(table, 7)
	if d.run(wire.CycleBound); *outcome != nil {
		t.Errorf("after 2 s, the stronger's call: %v", *outcome)
	}
	if d.run(12 * time.Second); stronger.Cause() != nil || !errors.Is(weaker.Cause(), deadlock.Err) {
		t.Errorf("the stronger has ended with %v, and the weaker with %v", stronger.Cause(), weaker.Cause())
	}
}

// It is heard where it waits, and has made two calls, so rule 2 does not protect it.
func TestTheWeakerIsTheVictimThoughItHasOnlyAStrandedPart(t *testing.T) {
	t.Parallel()
	closeCycleThroughAStrandedPart(t, func(*bed, *txn, int) {})
	closeCycleThroughAStrandedPart(t, func(d *bed, weaker *txn, table int) { d.take(weaker, table, 1) })
}

// The weaker has nothing but a part when it begins to wait. Then it may use another table, before the stronger asks for that part.
func closeCycleThroughAStrandedPart(t *testing.T, meanwhile func(d *bed, weaker *txn, table int)) {
	d := newBed(1, time.Millisecond)
	patient := d.AddClient(30 * time.Second)
	d.run(time.Second)
	tables, weaker, stronger := d.apart(3), d.begin(patient), d.begin(d.Clients[1])
	stronger.Priority = 1
	d.take(stronger, tables[1], 1)
	strand(d, tables[0], tables[2], weaker)
	weaker.lock(tables[1], keyspace.Exclusive, 1, ignore)
	d.run(10 * time.Millisecond)
	meanwhile(d, weaker, tables[2])
	d.wantStrandedVictim(t, weaker, stronger, tables[0])
}

// lockBoth starts a LockAll of one key in each of two tables.
func lockBoth(x *txn, first, second, key int, then func(error)) *holder.Call {
	all, keys := new(holder.Call), []keyspace.Key{keyspace.Int(int64(key))}
	x.start(all, all.SetLockAll(64, []holder.Request{
		{Table: keyspace.Table(first), Mode: keyspace.Exclusive, Keys: keys}, {Table: keyspace.Table(second), Mode: keyspace.Exclusive, Keys: keys},
	}), then)
	return all
}

// strand leaves x with key 7 of a table as the part of a call that has failed. Its client is cut off from that owner for 10 s.
func strand(d *bed, table, busy int, x *txn) {
	earlier, obstacle := d.begin(x.client), d.begin(d.Clients[2])
	d.take(earlier, table, 9) // so that it has its links, and both parts leave at once
	d.take(earlier, busy, 9)
	earlier.release()
	d.take(obstacle, busy, 7)
	all := lockBoth(x, table, busy, 7, ignore)
	d.run(750 * time.Microsecond)
	d.Partition(x.client.Host, d.etcd.shards[table].owner.node.Host, 10*time.Second)
	x.timeOut(all, 0)
	d.run(holder.WithdrawPatience + 10*time.Millisecond)
	obstacle.release()
}

// Each is heard where it waits, and has made two calls, so rule 2 protects neither.
func TestACycleOfTwoStrandedPartsEndsInTime(t *testing.T) {
	t.Parallel()
	d := newBed(1, time.Millisecond)
	clients := []*Client{d.AddClient(30 * time.Second), d.AddClient(30 * time.Second)}
	d.run(time.Second)
	tables, pair, ended := d.apart(4), []*txn{d.begin(clients[0]), d.begin(clients[1])}, false
	for i, x := range pair {
		strand(d, tables[i], tables[2+i], x)
	}
	for i, x := range pair {
		x.lock(tables[1-i], keyspace.Exclusive, 7, func(error) { ended = true })
	}
	if d.run(wire.CycleBound); !ended {
		t.Error("after 2 s both still wait")
	}
}

// Each makes one call, for the same two keys, and is granted the one that is nearer. It is then cut off from that owner.
func TestACycleOfTwoStrandedPartsEndsInTimeThoughEachIsOfAnOnlyCall(t *testing.T) {
	t.Parallel()
	d := newBed(1, time.Millisecond)
	clients := []*Client{d.AddClient(30 * time.Second), d.AddClient(30 * time.Second)}
	d.run(time.Second)
	tables := d.apart(2)
	nodes := []*Node{d.etcd.shards[tables[0]].owner.node, d.etcd.shards[tables[1]].owner.node}
	for _, c := range clients {
		earlier := d.begin(c) // so that it has its links, and both parts leave at once
		d.take(earlier, tables[0], 9)
		d.take(earlier, tables[1], 9)
		earlier.release()
	}
	for i, c := range clients {
		d.Deafen(c.Host, nodes[1-i].Host, 20*time.Millisecond)
		lockBoth(d.begin(c), tables[0], tables[1], 1, ignore)
	}
	d.run(10 * time.Millisecond)
	for i, c := range clients {
		d.Partition(c.Host, nodes[i].Host, 10*time.Second)
	}
	// Neither call can return, since each needs an owner that it cannot reach.
	if d.run(wire.CycleBound); d.deadlocks() != 1 || d.waiters() > 1 {
		t.Errorf("after 2 s there have been %d victims, and %d still wait", d.deadlocks(), d.waiters())
	}
}

// Both keys were taken, so the LockAll waits only for the first. That is granted unheard, and the holder of the second asks for it.
func TestACycleThroughASilentClientsPartEndsInTimeThoughItsOtherPartWasGivenBack(t *testing.T) {
	t.Parallel()
	d := newBed(1, time.Millisecond)
	patient := d.AddClient(30 * time.Second)
	d.run(time.Second)
	tables, a, b, first := d.apart(2), d.begin(patient), d.begin(d.Clients[1]), d.begin(d.Clients[2])
	d.take(first, tables[0], 1)
	d.take(b, tables[1], 1)
	lockBoth(a, tables[0], tables[1], 1, ignore)
	d.run(50 * time.Millisecond)
	d.Pause(&patient.Process, 10*time.Second)
	first.release()
	d.run(50 * time.Millisecond)
	ended := false
	b.lock(tables[0], keyspace.Exclusive, 1, func(error) { ended = true })
	if d.run(wire.CycleBound); !ended {
		t.Error("after 2 s the one that can be told still waits")
	}
}

// Each reply renews the client's lease, and comes too late to end its doubt.
func TestAReleaseOverARouteThatIsTooSlowEndsWithinTheLease(t *testing.T) {
	t.Parallel()
	const table, lease = 3, 10 * time.Second
	d := newBed(1, time.Millisecond)
	far := d.AddClient(lease)
	d.run(time.Second)
	x, granted := d.begin(far), false
	d.take(x, table, 1)
	d.slowRoute(far, table, 1600*time.Millisecond, Forever)
	d.run(5 * time.Second)
	x.release()
	d.begin(d.Clients[1]).lock(table, keyspace.Exclusive, 1, func(err error) { granted = err == nil })
	if d.run(3 * lease); !granted {
		t.Error("the key is still held")
	}
}

// Rule 15: a victim keeps its locks for at most 0.8 s, also if its release is waiting for the end of a doubt.
func TestAVictimsReleaseInDoubtLeavesWithinItsSecond(t *testing.T) {
	t.Parallel()
	const table, roundTrip = 3, 1600 * time.Millisecond
	d := newBed(1, time.Millisecond)
	far := d.AddClient(time.Minute)
	d.run(time.Second)
	a, b, granted := d.begin(far), d.begin(d.Clients[1]), false
	d.take(a, table, 1)
	d.take(b, table, 2, 3)
	d.slowRoute(far, table, roundTrip, Forever)
	d.run(15 * time.Second)
	a.lock(table, keyspace.Exclusive, 2, ignore)
	b.lock(table, keyspace.Exclusive, 1, func(err error) { granted = err == nil })
	for end := d.Now + 3*roundTrip; a.Cause() == nil && d.Now < end; {
		d.Step()
	}
	a.release()
	if d.run(time.Second + roundTrip); !errors.Is(a.Cause(), deadlock.Err) || !granted {
		t.Errorf("the weaker has ended with %v, and its key is free: %t", a.Cause(), granted)
	}
}

// No answer comes in time to be believed, and each renews the client's lease.
func TestACallInDoubtOverARouteThatIsTooSlowEnds(t *testing.T) {
	t.Parallel()
	const table, lease = 3, 10 * time.Second
	d := newBed(1, time.Millisecond)
	far := d.AddClient(lease)
	d.run(time.Second)
	x, ended := d.begin(far), false
	d.take(x, table, 1)
	d.slowRoute(far, table, 1600*time.Millisecond, Forever)
	d.run(5 * time.Second)
	x.lock(table, keyspace.Exclusive, 2, func(error) { ended = true })
	if d.run(3 * lease); !ended {
		t.Error("after three leases, a call for a free key still waits")
	}
}

// In each ring of two the weaker stops hearing as it closes.
func TestACycleEndsInTimeThoughSeveralClientsWithLongLeasesStopHearing(t *testing.T) {
	t.Parallel()
	for seed := range uint64(8) {
		d := newBed(1+seed, time.Millisecond)
		tables, rings := d.apart(2), make([][2]*txn, 12)
		for i := range rings {
			rings[i] = [2]*txn{d.begin(d.AddClient(30 * time.Second)), d.begin(d.Clients[1])}
			d.run(d.Between(100*time.Millisecond, 300*time.Millisecond))
			a, b := rings[i][0], rings[i][1]
			d.take(a, tables[0], 10*i)
			d.take(a, tables[1], 10*i+9)
			d.take(b, tables[1], 10*i, 10*i+1, 10*i+2)
			a.lock(tables[1], keyspace.Exclusive, 10*i, ignore)
		}
		slowest, granted := time.Duration(0), 0
		for i, ring := range rings {
			d.run(d.Between(0, 400*time.Millisecond))
			for _, n := range d.Nodes {
				d.Deafen(n.Host, ring[0].client.Host, 20*time.Second)
			}
			closed := d.Now
			ring[1].lock(tables[0], keyspace.Exclusive, 10*i, func(err error) {
				if slowest = max(slowest, d.Now-closed); err == nil {
					granted++
				}
				ring[1].release()
			})
		}
		d.run(wire.CycleBound)
		if t.Logf("seed %d: the slowest stood for %v", 1+seed, slowest); slowest > wire.CycleBound {
			t.Fail()
		}
		if granted != len(rings) {
			t.Errorf("seed %d: only %d of the stronger members have their keys", 1+seed, granted)
		}
	}
}

// Rule 12.2. A client that is paused does not repeat its waits, so the move must carry them.
func TestAMoveHidesNoCycleThroughAPausedClientWithALongLease(t *testing.T) {
	t.Parallel()
	d := newBed(1, time.Millisecond)
	patient := d.AddClient(30 * time.Second)
	d.run(time.Second)
	tables, a, b := d.apart(3), d.begin(patient), d.begin(d.Clients[1])
	d.take(a, tables[0], 1)
	d.take(b, tables[1], 1, 2)
	a.lock(tables[1], keyspace.Exclusive, 1, ignore)
	d.run(50 * time.Millisecond)
	d.Pause(&patient.Process, 20*time.Second)
	d.Move(tables[1], d.etcd.shards[tables[2]].owner.node, func(_, _ *Node) {})
	d.run(100 * time.Millisecond)
	ended := false
	b.lock(tables[0], keyspace.Exclusive, 1, func(error) { ended = true })
	if d.run(wire.CycleBound); !ended {
		t.Error("the cycle still stands")
	}
}

// Rule 12.3. The owner is replaced only when its lease has ended, and its clients wait for as long as theirs.
func TestACycleEndsInTimeThoughItsOwnerPausesUnderTheLongestLease(t *testing.T) {
	suite.KnownIssue(t)
	t.Parallel()
	d := newBed(1, time.Millisecond)
	d.slowFailovers()
	d.Clients = append(d.Clients[:0:0], d.AddClient(time.Minute), d.AddClient(time.Minute))
	d.run(time.Second)
	var closed, ended time.Duration
	members := []*txn{d.begin(d.Clients[0]), d.begin(d.Clients[1])}
	for key, m := range members {
		m.lock(0, keyspace.Exclusive, key, func(error) {})
	}
	d.run(100 * time.Millisecond)
	closed = d.Now
	d.Pause(&d.Nodes[0].Process, time.Minute)
	for key, m := range members {
		m.lock(0, keyspace.Exclusive, 1-key, func(error) { ended = cmp.Or(ended, d.Now) })
	}
	if d.run(10 * time.Second); ended == 0 || ended-closed > wire.CycleBound {
		t.Errorf("the first call returned after %v", ended-closed)
	}
}
