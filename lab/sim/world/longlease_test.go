//go:build unix

package world

import (
	"errors"
	"slices"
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

// Rule 17: a longer lease delays rule 12 only "for that client's failures". Here nobody fails: a heavy shard is moved.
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

			d.MoveHeavy(6*time.Second, tables[1], d.etcd.shards[tables[0]].owner.node, func(_, _ *Node) {})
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

// cycleInAFrozenShard has two transactions close a cycle in a shard just after it has been frozen for a move of 6 s. No client fails.
func cycleInAFrozenShard(lease time.Duration) time.Duration {
	d := newBed(1, time.Millisecond)
	client := d.AddClient(lease)
	d.run(time.Second)
	pair := []*txn{d.begin(client), d.begin(client)}
	for key, m := range pair {
		d.take(m, 0, key)
	}
	d.MoveHeavy(6*time.Second, 0, d.etcd.shards[d.apart(2)[1]].owner.node, func(_, _ *Node) {})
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
		stood := cycleInAFrozenShard(lease)
		if t.Logf("with a lease of %v, the cycle stood for %v", lease, stood); stood > wire.CycleBound {
			t.Fail()
		}
	}
}

// The dead client has the default lease. An owner that has never heard from it allows for a longer one, and every move adds to that.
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
			d.MoveHeavy(time.Millisecond, shard, d.Nodes[4+i], func(_, _ *Node) {})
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

// Rule 14 passes a member over only if its client has a longer lease than the default.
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
			d.MoveHeavy(time.Millisecond, shard, d.Nodes[4+i], func(_, _ *Node) {})
		}
		d.run(20 * time.Millisecond)
	}
	outcome := errors.New("it has not returned")
	stronger.lock(tables[0], keyspace.Exclusive, 1, func(err error) { outcome = err })
	if d.run(wire.CycleBound); outcome != nil {
		t.Errorf("the stronger's call: %v", outcome)
	}
}

// weakerDiesAndShardsMove closes a cycle as its weaker member dies, moves both its shards so many times after a while, and returns the outcome of the stronger's call.
func weakerDiesAndShardsMove(after time.Duration, moves int, heavy bool) error {
	return newBed(1, time.Millisecond).weakerDiesAndShardsMove(after, moves, heavy)
}

func (d *bed) weakerDiesAndShardsMove(after time.Duration, moves int, heavy bool) error {
	dead := d.AddClient(holder.DefaultLease)
	d.run(time.Second)
	tables, weaker, stronger := d.apart(2), d.begin(dead), d.begin(d.Clients[1])
	stronger.Priority = 1
	d.take(weaker, tables[0], 1)
	d.take(stronger, tables[1], 1)
	weaker.lock(tables[1], keyspace.Exclusive, 1, ignore)
	d.run(50 * time.Millisecond)

	d.Crash(&dead.Process, false)
	closed, outcome := d.Now, errors.New("it has not returned")
	stronger.lock(tables[0], keyspace.Exclusive, 1, func(err error) { outcome = err })
	d.run(after)
	for i := range moves {
		for _, shard := range tables {
			if heavy {
				d.MoveHeavy(time.Millisecond, shard, d.Nodes[4+i%2], func(_, _ *Node) {})
			} else {
				d.Move(shard, d.Nodes[4+i%2], func(_, _ *Node) {})
			}
		}
		d.run(20 * time.Millisecond)
	}
	d.run(closed + wire.CycleBound - d.Now)
	return outcome
}

func TestAnOrdinaryMoveMakesNoClientWithTheDefaultLeaseSilent(t *testing.T) {
	t.Parallel()
	for after := time.Duration(0); after <= holder.DefaultLease; after += 250 * time.Millisecond {
		if err := weakerDiesAndShardsMove(after, 1, false); err != nil {
			t.Errorf("with a move after %v, the stronger's call: %v", after, err)
		}
	}
}

func TestNorDoesAHeavyMoveLongAfterItsDeath(t *testing.T) {
	t.Parallel()
	if err := weakerDiesAndShardsMove(time.Second, 1, true); err != nil {
		t.Errorf("the stronger's call: %v", err)
	}
}

// Each move adds 2% to what is left of a lease, for the drift of clocks. Those must not add up.
func TestNorDoSevenOrdinaryMovesInARow(t *testing.T) {
	t.Parallel()
	if err := weakerDiesAndShardsMove(0, 7, false); err != nil {
		t.Errorf("the stronger's call: %v", err)
	}
}

func TestNorDoesAHeavyMoveAtAnyOtherTime(t *testing.T) {
	t.Parallel()
	for after := time.Duration(0); after <= holder.DefaultLease; after += 250 * time.Millisecond {
		if err := weakerDiesAndShardsMove(after, 1, true); err != nil {
			t.Errorf("with a move after %v, the stronger's call: %v", after, err)
		}
	}
}

// The next owner opens the shard with only the snapshot to go by.
func TestNorDoesAHeavyMoveWhoseLastMessageIsLate(t *testing.T) {
	suite.KnownIssue(t)
	t.Parallel()
	d := newBed(1, time.Millisecond)
	d.LastLeasesLate = time.Second
	if err := d.weakerDiesAndShardsMove(time.Second, 1, true); err != nil {
		t.Errorf("the stronger's call: %v", err)
	}
}

// Rule 12 for a dead client. Its last renewals are held up on their way, and arrive a second after its death.
func TestACycleEndsInTimeThoughADeadClientsLastRequestsArriveLate(t *testing.T) {
	suite.KnownIssue(t)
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
	suite.KnownIssue(t)
	t.Parallel()
	cyclesEndThoughRequestsArriveLate(t, holder.DefaultLease)
}

func TestNorDoesOneIfThatClientHasALongerLease(t *testing.T) {
	suite.KnownIssue(t)
	t.Parallel()
	cyclesEndThoughRequestsArriveLate(t, 30*time.Second)
}

// The choice that rule 14 makes for a silent member, seen from the side that loses by it.
func TestTheWeakerIsTheVictimThoughItsClientIsSilent(t *testing.T) {
	suite.KnownIssue(t)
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

// Rule 14: the victim is a member that can be told. The silent one is the weaker, keeps its locks, and is granted when it is back.
func TestASilentMemberIsPassedOverWhereverItWaits(t *testing.T) {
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
			var told error
			b.lock(tables[0], keyspace.Exclusive, 1, func(err error) {
				told = err
				b.release()
			})
			if d.run(wire.LongestBreak); told != nil {
				t.Fatalf("during a break that must cost nothing, the stronger is told: %v", told)
			}
			if d.run(wire.CycleBound - wire.LongestBreak); !errors.Is(told, deadlock.Err) {
				t.Fatalf("after 2 s, the stronger has been told: %v", told)
			}
			if d.run(6 * time.Second); outcome != nil {
				t.Errorf("the silent one's call: %v", outcome)
			}
		})
	}
}

// The weaker has two calls on the cycle, and is paused while the verdict on one is under way.
func TestAVerdictThatASilentMemberReadsLateMakesNoSecondVictim(t *testing.T) {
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
	b.lock(tables[0], keyspace.Exclusive, 1, func(error) { b.release() })
	d.run(7 * time.Second)
	if a.Cause() != nil || !errors.Is(b.Cause(), deadlock.Err) {
		t.Errorf("the silent member has ended with %v, and the other with %v", a.Cause(), b.Cause())
	}
}

// Over this route every verdict is older than the default lease when it arrives, though its client is never silent.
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

// A passing is a cycle whose weaker member is paused for long enough to be passed over. More can close on the same call.
type passing struct {
	*bed
	tables  []int // where the silent one holds a key, and where it waits; neither is at the node that leads sweeps
	silent  *txn
	readers []*txn
	back    time.Duration // when its pause ends
}

func newPassing() *passing {
	d := newBed(1, time.Millisecond)
	patient := d.AddClient(30 * time.Second)
	d.slowFailovers() // so that no other node takes over the sweeps
	s := &passing{bed: d, silent: d.begin(patient)}
	s.tables = slices.DeleteFunc(d.apart(4), func(table int) bool { return d.etcd.shards[table].owner.node == d.Nodes[0] })
	d.take(s.silent, s.tables[0], 1)
	for range 20 {
		reader := d.begin(d.Clients[1])
		reader.Priority, s.readers = 1, append(s.readers, reader)
		reader.lock(s.tables[1], keyspace.Shared, 1, ignore)
	}
	d.run(50 * time.Millisecond)
	s.silent.lock(s.tables[1], keyspace.Exclusive, 1, ignore)
	d.run(50 * time.Millisecond)
	s.back = d.Now + 1700*time.Millisecond
	d.Pause(&patient.Process, s.back-d.Now)
	s.closeCycle(0)
	return s
}

func (s *passing) closeCycle(i int) {
	s.readers[i].lock(s.tables[0], keyspace.Exclusive, 1, func(error) { s.readers[i].release() })
}

// Each sweep that passes a member over protects it for a while longer, which must not be why the next one passes it over.
func TestAMemberThatIsBackIsSoonRankedAsItIs(t *testing.T) {
	t.Parallel()
	s := newPassing()
	s.Nodes[0].sweepEagerly()
	s.run(s.back - s.Now)
	for i := 1; i < len(s.readers) && s.silent.Cause() == nil; i++ {
		s.closeCycle(i)
		closed := s.Now - s.back
		if s.run(300 * time.Millisecond); closed > time.Second && s.readers[i].Cause() != nil {
			t.Fatalf("%v after the weaker came back, the stronger is told: %v", closed, s.readers[i].Cause())
		}
	}
	if !errors.Is(s.silent.Cause(), deadlock.Err) {
		t.Errorf("the weaker has ended with: %v", s.silent.Cause())
	}
}

// Rule 14. The second cycle closes when the weaker can be told again, and could wait out its protection within rule 12.
func TestAMemberThatIsBackIsTheVictimOfACycleThatClosesAfterwards(t *testing.T) {
	t.Parallel()
	s := newPassing()
	s.Nodes[0].sweepEagerly()
	s.run(s.back + 100*time.Millisecond - s.Now)
	s.closeCycle(1)
	s.run(wire.CycleBound)
	if stronger := s.readers[1].Cause(); errors.Is(stronger, deadlock.Err) || !errors.Is(s.silent.Cause(), deadlock.Err) {
		t.Errorf("the weaker has ended with %v, and the stronger with %v", s.silent.Cause(), stronger)
	}
}

// The next owner knows too in which cycle the weaker was passed over.
func TestAMemberThatIsBackIsTheVictimOfANewCycleThoughItsShardHasMoved(t *testing.T) {
	t.Parallel()
	s := newPassing()
	s.Nodes[0].sweepEagerly()
	s.run(s.back + 50*time.Millisecond - s.Now)
	s.MoveHeavy(time.Millisecond, s.tables[1], s.etcd.shards[s.tables[2]].owner.node, func(_, _ *Node) {})
	s.run(50 * time.Millisecond)
	s.closeCycle(1)
	s.run(wire.CycleBound)
	if stronger := s.readers[1].Cause(); errors.Is(stronger, deadlock.Err) || !errors.Is(s.silent.Cause(), deadlock.Err) {
		t.Errorf("the weaker has ended with %v, and the stronger with %v", s.silent.Cause(), stronger)
	}
}

// The node that leads the sweep is paused just before it sends its verdict, and meanwhile the silent member comes back.
func TestASweepThatIsHeldUpMakesNoSecondVictim(t *testing.T) {
	t.Parallel()
	rehearsal, verdict := newPassing(), time.Duration(0)
	rehearsal.onVerdict = func(*Node, *Client) { verdict = rehearsal.Now }
	rehearsal.run(wire.CycleBound)
	for _, moves := range []bool{false, true} {
		for delay := 300 * time.Millisecond; delay < 2*time.Second; delay += 200 * time.Millisecond {
			s := newPassing()
			for s.Now < verdict-1200*time.Microsecond {
				s.Step()
			}
			s.Pause(&s.Nodes[0].Process, delay)
			if s.run(10 * time.Millisecond); s.readers[0].Cause() != nil {
				t.Fatal("the verdict has got through")
			}
			if moves {
				s.MoveHeavy(time.Millisecond, s.tables[1], s.etcd.shards[s.tables[2]].owner.node, func(_, _ *Node) {})
			}
			s.run(4 * time.Second)
			if errors.Is(s.silent.Cause(), deadlock.Err) == errors.Is(s.readers[0].Cause(), deadlock.Err) {
				t.Errorf("with a delay of %v and a move: %t, one member has ended with %v, and the other with %v", delay, moves, s.silent.Cause(), s.readers[0].Cause())
			}
		}
	}
}

// Two transactions of a silent client wait for each other. A third is on a cycle with one of them, whichever that is.
func TestACycleOfSilentMembersHidesNoOther(t *testing.T) {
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
		third.lock(tables[shared], keyspace.Exclusive, 2, ignore)
		if d.run(wire.CycleBound); !errors.Is(third.Cause(), deadlock.Err) {
			t.Errorf("on a cycle with member %d, the one that can be told has ended with: %v", shared, third.Cause())
		}
	}
}

// The weaker is still heard, but has stopped hearing before the cycle closes. A verdict would only withdraw its call.
func TestASweepSendsNoVerdictToAMemberWithALongLeaseThatCannotHear(t *testing.T) {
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
		b.lock(tables[0], keyspace.Exclusive, 1, func(error) { b.release() })
		d.Nodes[0].sweepEagerly()
		if d.run(wire.CycleBound); !errors.Is(b.Cause(), deadlock.Err) {
			t.Errorf("the cycle closed %v after the cut, and 2 s later the one that can be told has ended with: %v", gap, b.Cause())
		}
		if d.run(6 * time.Second); a.Cause() != nil {
			t.Errorf("the cycle closed %v after the cut, and the one that is back has ended with: %v", gap, a.Cause())
		}
	}
}

// The verdict has withdrawn the victim's call, but only its lease frees its locks.
func TestACycleEndsInTimeThoughItsVictimFailsWhileItIsTold(t *testing.T) {
	suite.KnownIssue(t)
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
	if d.run(wire.CycleBound + time.Second); !ended {
		t.Error("no member has been told, and the other still waits")
	}
}

// The same choice from its other side. The weaker has accepted the verdict on one call, and is cut off before it can withdraw another.
func TestACycleHasOneVictimThoughThatFallsSilentOnceItIsTold(t *testing.T) {
	suite.KnownIssue(t)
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

// newStrandedPart returns before the client has heard of either.
func newStrandedPart(t *testing.T) *strandedPart {
	d := newBed(1, time.Millisecond)
	patient := d.AddClient(30 * time.Second)
	d.run(time.Second)
	s := &strandedPart{bed: d, tables: d.apart(2), silent: d.begin(patient), other: d.begin(d.Clients[1]), outcome: errors.New("it has not returned")}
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
	d.run(750 * time.Microsecond)
	if n := d.etcd.shards[s.tables[1]].owner.node; n.Owner.Stats(n.Clock()).Waiters != 1 {
		t.Fatal("the second part does not wait")
	}
	return s
}

// The other asks for the part, which a live client would give back.
func TestACycleThroughASilentClientsPartEndsInTime(t *testing.T) {
	t.Parallel()
	for _, fault := range []string{"dead", "paused"} {
		t.Run(fault, func(t *testing.T) {
			s := newStrandedPart(t)
			if fault == "dead" {
				s.Crash(&s.silent.client.Process, true)
			} else {
				s.Pause(&s.silent.client.Process, 2500*time.Millisecond)
			}
			s.other.lock(s.tables[0], keyspace.Exclusive, 1, func(error) { s.other.release() })
			if s.run(wire.CycleBound); !errors.Is(s.other.Cause(), deadlock.Err) {
				t.Fatalf("after 2 s the other has ended with: %v", s.other.Cause())
			}
			if s.run(3 * time.Second); fault != "dead" && s.outcome != nil {
				t.Errorf("the call of the one that is back: %v", s.outcome)
			}
		})
	}
}

// The client has no link to the second owner yet, so it dies before the part that would wait there has left.
func TestACycleThroughASilentClientsPartEndsInTimeThoughItsOtherPartNeverLeft(t *testing.T) {
	suite.KnownIssue(t)
	t.Parallel()
	d := newBed(1, time.Millisecond)
	patient := d.AddClient(30 * time.Second)
	d.run(time.Second)
	tables, a, b := d.apart(2), d.begin(patient), d.begin(d.Clients[1])
	d.take(b, tables[1], 1)
	lockBoth(a, tables[0], tables[1], 1, ignore)
	d.run(750 * time.Microsecond)
	d.Crash(&patient.Process, true)
	ended := false
	b.lock(tables[0], keyspace.Exclusive, 1, func(error) { ended = true })
	if d.run(wire.CycleBound); !ended {
		t.Error("the cycle still stands")
	}
}

// A waiting call holds none of its keys (rule 2), so the other waits for no holder. It should get the key, and be no victim.
func TestAPartOfACallThatStillWaitsMakesNoVictimThoughItsClientIsSilent(t *testing.T) {
	suite.KnownIssue(t)
	t.Parallel()
	s := newStrandedPart(t)
	s.Pause(&s.silent.client.Process, 2500*time.Millisecond)
	outcome := errors.New("it has not returned")
	s.other.lock(s.tables[0], keyspace.Exclusive, 1, func(err error) { outcome = err })
	if s.run(wire.CycleBound); outcome != nil {
		t.Errorf("the other's call: %v", outcome)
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

// Rule 2. Until its client is silent, the cycle is left for that to end.
func TestACycleThroughAPartHasNoVictimIfItsClientIsBackInTime(t *testing.T) {
	t.Parallel()
	s := newStrandedPart(t)
	s.Pause(&s.silent.client.Process, 1400*time.Millisecond)
	outcome := errors.New("it has not returned")
	s.other.lock(s.tables[0], keyspace.Exclusive, 1, func(err error) {
		outcome = err
		s.other.release()
	})
	if s.run(wire.CycleBound); outcome != nil || s.outcome != nil {
		t.Errorf("the paused one's call: %v; the other's: %v", s.outcome, outcome)
	}
}

// Rule 2. It is heard where it waits and could be told, but it has made just one call.
func TestATransactionThatHasOnlyAStrandedPartIsNoVictim(t *testing.T) {
	t.Parallel()
	s := newStrandedPart(t)
	s.Partition(s.silent.client.Host, s.etcd.shards[s.tables[0]].owner.node.Host, 2500*time.Millisecond)
	s.other.lock(s.tables[0], keyspace.Exclusive, 1, func(error) { s.other.release() })
	if s.run(5 * time.Second); s.outcome != nil {
		t.Errorf("its call: %v", s.outcome)
	}
}

// Its client has the grant, and so keeps its place at the other owner after it has lost its way to the first.
func TestACycleThroughAStrandedPartEndsInTimeThoughItsClientIsHeardWhereItWaits(t *testing.T) {
	t.Parallel()
	s := newStrandedPart(t)
	s.run(time.Millisecond)
	s.Deafen(s.etcd.shards[s.tables[0]].owner.node.Host, s.silent.client.Host, 5*time.Second)
	ended := false
	s.other.lock(s.tables[0], keyspace.Exclusive, 1, func(error) { ended = true })
	s.run(wire.CycleBound)
	n := s.etcd.shards[s.tables[1]].owner.node
	if stands := !ended && n.Owner.Stats(n.Clock()).Waiters > 0; stands || s.silent.Cause() != nil {
		t.Errorf("after 2 s the cycle stands: %t; the one with the part has ended with: %v", stands, s.silent.Cause())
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
	s.other.start(both, both.SetLock(64, keyspace.Table(s.tables[0]), keyspace.Exclusive, false, consecutive(1, 2)), ignore)
	if s.run(wire.CycleBound); s.other.lost() || !s.silent.lost() {
		t.Errorf("the stronger has ended with %v, and the weaker with %v", s.other.Cause(), s.silent.Cause())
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
	b.lock(tables[0], keyspace.Exclusive, 7, ignore)
	if d.run(wire.CycleBound); b.Cause() != nil || !errors.Is(a.Cause(), deadlock.Err) {
		t.Errorf("the stronger has ended with %v, and the weaker with %v", b.Cause(), a.Cause())
	}
}

// It is heard where it waits, and has made two calls, so rule 2 does not protect it.
func TestTheWeakerIsTheVictimThoughItHasOnlyAStrandedPart(t *testing.T) {
	t.Parallel()
	closeCycleThroughAStrandedPart(t, func(*bed, *txn, int) {})
}

// Rule 14 spares only a member that has not yet been granted a key.
func TestSoItIsIfItWasGrantedAKeyWhileItWaited(t *testing.T) {
	t.Parallel()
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
	stronger.lock(tables[0], keyspace.Exclusive, 7, ignore)
	if d.run(wire.CycleBound); stronger.Cause() != nil || !errors.Is(weaker.Cause(), deadlock.Err) {
		t.Errorf("the stronger has ended with %v, and the weaker with %v", stronger.Cause(), weaker.Cause())
	}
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
	suite.KnownIssue(t)
	t.Parallel()
	d := newBed(1, time.Millisecond)
	clients := []*Client{d.AddClient(30 * time.Second), d.AddClient(30 * time.Second)}
	d.run(time.Second)
	tables, ended := d.apart(2), false
	nodes := []*Node{d.etcd.shards[tables[0]].owner.node, d.etcd.shards[tables[1]].owner.node}
	for _, c := range clients {
		earlier := d.begin(c) // so that it has its links, and both parts leave at once
		d.take(earlier, tables[0], 9)
		d.take(earlier, tables[1], 9)
		earlier.release()
	}
	for i, c := range clients {
		d.Deafen(c.Host, nodes[1-i].Host, 20*time.Millisecond)
		lockBoth(d.begin(c), tables[0], tables[1], 1, func(error) { ended = true })
	}
	d.run(10 * time.Millisecond)
	for i, c := range clients {
		d.Partition(c.Host, nodes[i].Host, 10*time.Second)
	}
	if d.run(wire.CycleBound); !ended {
		t.Error("after 2 s both still wait")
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

// Rule 15: a victim keeps its locks for at most 1 s after it is told, also if its release is waiting for the end of a doubt.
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

// The first sweep passes the silent member over, but its leader is paused before the verdict leaves, and the victim's shard moves.
// Then the silent one is back, and cannot be a victim yet.
func TestACycleEndsInTimeThoughTheVerdictInASilentMembersPlaceIsLost(t *testing.T) {
	t.Parallel()
	rehearsal, verdict := newPassing(), time.Duration(0)
	rehearsal.onVerdict = func(*Node, *Client) { verdict = rehearsal.Now }
	rehearsal.run(wire.CycleBound)
	for moves := 1; moves <= 2; moves++ { // the second is of the shard where the silent one waits
		s := newPassing()
		closed := s.Now
		for s.Now < verdict-1200*time.Microsecond {
			s.Step()
		}
		s.Pause(&s.Nodes[0].Process, s.back-s.Now)
		for _, table := range s.tables[:moves] {
			s.MoveHeavy(time.Millisecond, table, s.etcd.shards[s.tables[2]].owner.node, func(_, _ *Node) {})
		}
		for s.silent.Cause() == nil && s.readers[0].Cause() == nil && s.Now < closed+time.Minute {
			s.Step()
		}
		if stood := s.Now - closed; stood > wire.CycleBound {
			t.Errorf("with %d moves, the cycle stood for %v", moves, stood.Round(time.Millisecond))
		}
	}
}

// As above, but the leader stays paused.
func TestACycleEndsInTimeThoughItsShardsMoveAndItsSweepsLeaderStaysPaused(t *testing.T) {
	t.Parallel()
	rehearsal, verdict := newPassing(), time.Duration(0)
	rehearsal.onVerdict = func(*Node, *Client) { verdict = rehearsal.Now }
	rehearsal.run(wire.CycleBound)
	s := newPassing()
	closed := s.Now
	for s.Now < verdict-1200*time.Microsecond {
		s.Step()
	}
	s.Pause(&s.Nodes[0].Process, 2*time.Second)
	for _, table := range s.tables[:2] {
		s.MoveHeavy(time.Millisecond, table, s.etcd.shards[s.tables[2]].owner.node, func(_, _ *Node) {})
	}
	for s.silent.Cause() == nil && s.readers[0].Cause() == nil && s.Now < closed+time.Minute {
		s.Step()
	}
	if stood := s.Now - closed; stood > wire.CycleBound {
		t.Errorf("the cycle stood for %v", stood.Round(time.Millisecond))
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

// In each ring of two the weaker stops hearing as it closes. Sweeps find the younger rings too, and get no answer from those.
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
		d.Nodes[0].sweepEagerly()
		var slowest time.Duration
		for i, ring := range rings {
			d.run(d.Between(0, 400*time.Millisecond))
			for _, n := range d.Nodes {
				d.Deafen(n.Host, ring[0].client.Host, 20*time.Second)
			}
			closed := d.Now
			ring[1].lock(tables[0], keyspace.Exclusive, 10*i, func(error) {
				slowest = max(slowest, d.Now-closed)
				ring[1].release()
			})
		}
		d.run(wire.CycleBound)
		if t.Logf("seed %d: the slowest stood for %v", 1+seed, slowest); slowest > wire.CycleBound {
			t.Fail()
		}
		if i := slices.IndexFunc(rings, func(ring [2]*txn) bool { return !errors.Is(ring[1].Cause(), deadlock.Err) }); i >= 0 {
			t.Errorf("seed %d: in ring %d the one that can be told has ended with: %v", 1+seed, i, rings[i][1].Cause())
		}
	}
}
