//go:build unix

package world

import (
	"errors"
	"fmt"
	"testing"
	"time"

	"rowlock/internal/core/deadlock"
	"rowlock/internal/core/holder"
	"rowlock/internal/core/keyspace"
	"rowlock/internal/core/locktable"
	"rowlock/internal/net/wire"
	"rowlock/lab/suite"
)

// isAborted is false of a deadlock's victim.
func isAborted(x *txn) bool {
	return errors.Is(x.Cause(), holder.ErrAborted) && !errors.Is(x.Cause(), deadlock.Err)
}

// A standoff is two durable transactions, each with key 1 of its own table. The one whose client will fail is the stronger.
type standoff struct {
	*bed
	silent, healthy *txn
	held, awaited   int // the silent one's tables
}

func newStandoff(lease time.Duration) standoff {
	d := newBed(1, time.Millisecond)
	silent := d.begin(d.AddClient(lease))
	d.nameStandbys()
	tables := d.apart(2)
	s := standoff{d, silent, d.begin(d.Clients[0]), tables[0], tables[1]}
	silent.Durable, s.healthy.Durable, silent.Priority = true, true, 1
	d.take(silent, s.held, 1)
	d.take(silent, s.awaited, 9)
	d.take(s.healthy, s.awaited, 1)
	return s
}

func (s standoff) ownerOf(table int) *Node { return s.etcd.shards[table].owner.node }

// wantKeyHandedOver has the healthy one ask for the other's key.
func (s standoff) wantKeyHandedOver(t *testing.T) {
	t.Helper()
	outcome, trusted := errStillOut, false
	s.healthy.lock(s.held, keyspace.Exclusive, 1, func(err error) { outcome, trusted = err, s.silent.Trusted(s.silent.client.Clock()) })
	if s.run(wire.CycleBound); outcome != nil || trusted {
		t.Errorf("after 2 s, the healthy one's call: %v; the other still trusted its lock: %t", outcome, trusted)
	}
}

func TestAWaitThatWasWithdrawnAtAPausedOwnerMakesNoVictim(t *testing.T) {
	s, c := newStandoff(time.Minute), new(holder.Call)
	s.silent.start(c, c.SetLock(64, keyspace.Table(s.awaited), keyspace.Exclusive, false, consecutive(1, 1)), ignore)
	s.run(50 * time.Millisecond)
	s.Pause(&s.ownerOf(s.awaited).Process, time.Minute)
	s.silent.timeOut(c, 0)
	s.run(holder.WithdrawPatience + 10*time.Millisecond)
	s.take(s.silent, s.held, 2)
	s.Pause(&s.silent.client.Process, time.Minute)
	s.run(time.Second)
	outcome := s.healthy.outcomeOf(s.awaited, 9)
	if s.run(wire.CycleBound); c.Err == nil || *outcome != nil {
		t.Errorf("the withdrawn call has returned %v, and the healthy one's: %v", c.Err, *outcome)
	}
}

func TestAWithdrawalThatOnlyAFailedOwnerHeardMakesNoVictim(t *testing.T) {
	s, c := newStandoff(time.Minute), new(holder.Call)
	s.silent.start(c, c.SetLock(64, keyspace.Table(s.awaited), keyspace.Exclusive, false, consecutive(1, 1)), ignore)
	s.run(50 * time.Millisecond)
	zone := s.silent.client.Host | s.ownerOf(s.awaited).Host
	s.Partition(zone, ^zone, time.Minute)
	s.silent.timeOut(c, 0)
	if s.run(time.Second); c.Err == nil {
		t.Fatal("the call has not returned")
	}
	s.wantKeyHandedOver(t)
}

func TestARequestThatIsReadLateDoesNotProlongItsDeadClientsCycle(t *testing.T) {
	s := newStandoff(holder.DefaultLease)
	s.take(s.healthy, s.held, 2)
	s.Pause(&s.ownerOf(s.held).Process, 550*time.Millisecond)
	lockBoth(s.silent, s.held, s.held+64, 2, ignore)
	s.Deafen(s.silent.client.Host, s.ownerOf(s.awaited).Host, time.Minute)
	s.silent.lock(s.awaited, keyspace.Exclusive, 1, ignore)
	s.healthy.release()
	s.healthy = s.begin(s.Clients[1])
	s.take(s.healthy, s.awaited, 1)
	s.Crash(&s.silent.client.Process, true)
	s.wantKeyHandedOver(t)
}

// Whatever room a standby has, it could not keep all the waits of a transaction.
func TestAPromotionHidesNoCycleThroughAnyOfASilentClientsWaits(t *testing.T) {
	s := newStandoff(time.Minute)
	s.take(s.begin(s.Clients[1]), s.awaited, 2)
	for i := range 200 {
		if s.silent.lock(s.awaited, keyspace.Exclusive, 2, ignore); i == 100 {
			s.silent.lock(s.awaited, keyspace.Exclusive, 1, ignore)
		}
	}
	s.Partition(s.ownerOf(s.awaited).Host, Etcd, time.Minute)
	s.run(20 * time.Millisecond)
	s.Crash(&s.silent.client.Process, true)
	s.wantKeyHandedOver(t)
}

func TestAClientThatSendsButCannotHearIsSilent(t *testing.T) {
	s := newStandoff(time.Minute)
	s.Deafen(^s.silent.client.Host, s.silent.client.Host, time.Minute)
	s.Crash(&s.ownerOf(s.awaited).Process, false)
	s.silent.lock(s.awaited, keyspace.Exclusive, 1, ignore)
	s.wantKeyHandedOver(t)
}

func TestACycleHasATrueVictimIfItsClientIsBackJustInTime(t *testing.T) {
	s := newStandoff(time.Minute)
	s.Pause(&s.silent.client.Process, 1400*time.Millisecond)
	s.silent.lock(s.awaited, keyspace.Exclusive, 1, ignore)
	if s.wantCycleEnded(t, s.healthy, s.held, 1); s.silent.Cause() != nil || !errors.Is(s.healthy.Cause(), deadlock.Err) {
		t.Errorf("the stronger has ended with %v, and the weaker with %v", s.silent.Cause(), s.healthy.Cause())
	}
}

func TestASilentClientKeepsLocksThatCannotBeOnACycle(t *testing.T) {
	s := newStandoff(time.Minute)
	s.Pause(&s.silent.client.Process, 5*time.Second)
	newcomer := s.begin(s.Clients[1]).outcomeOf(s.held, 1)
	if s.run(7 * time.Second); s.silent.Cause() != nil || !errors.Is(*newcomer, errStillOut) {
		t.Errorf("it has ended with %v, and the call of one that holds nothing: %v", s.silent.Cause(), *newcomer)
	}
}

func TestACallForAnOwnerThatOnlyItsClientCannotReachEndsItsCycleInTime(t *testing.T) {
	for _, prepared := range []bool{false, true} {
		t.Run(fmt.Sprint("prepared is ", prepared), func(t *testing.T) {
			s := newStandoff(holder.DefaultLease)
			if prepared {
				s.silent.release()
				s.silent = s.prepared(s.silent.client, "a", s.held)
				s.take(s.silent, s.awaited, 9)
			}
			s.Partition(s.silent.client.Host, s.ownerOf(s.awaited).Host, time.Minute)
			outcome := s.silent.outcomeOf(s.awaited, 1)
			s.healthy.lock(s.held, keyspace.Exclusive, 1, ignore)
			if s.run(wire.CycleBound); !errors.Is(*outcome, holder.ErrUnavailable) || s.silent.Cause() != nil || s.healthy.Cause() != nil {
				t.Errorf("its call: %v; it has ended with %v, and the other with %v", *outcome, s.silent.Cause(), s.healthy.Cause())
			}
		})
	}
}

func TestATransactionsOwnUpgradeFailsNoCallForAnOwnerOutOfReach(t *testing.T) {
	s := newStandoff(time.Minute)
	s.silent.lock(s.held, keyspace.Shared, 2, ignore)
	s.healthy.lock(s.held, keyspace.Shared, 2, ignore)
	s.run(50 * time.Millisecond)
	s.silent.lock(s.held, keyspace.Exclusive, 2, ignore)
	s.Partition(s.silent.client.Host, s.ownerOf(s.awaited).Host, 3*time.Second)
	outcome := s.silent.outcomeOf(s.awaited, 2)
	if s.run(5 * time.Second); *outcome != nil {
		t.Errorf("nobody else waits for its transaction, and the call got %v", *outcome)
	}
}

func TestAnAwaitedSettlementAndItsCallOutlastASlowFailover(t *testing.T) {
	for _, where := range []string{"it is awaited", "it asks"} {
		t.Run(where, func(t *testing.T) {
			s := newStandoff(holder.DefaultLease)
			s.healthy.lock(s.held, keyspace.Exclusive, 1, ignore)
			s.LoseQuorum(4 * time.Second)
			s.Crash(&s.ownerOf(map[string]int{"it is awaited": s.held, "it asks": s.awaited}[where]).Process, true)
			outcome := s.silent.outcomeOf(s.awaited, 2)
			if s.run(7 * time.Second); *outcome != nil || s.silent.Cause() != nil {
				t.Errorf("its call: %v; it has ended with %v", *outcome, s.silent.Cause())
			}
		})
	}
}

// A hindrance is what keeps a settlement's client from a promoted standby. If it is young, the owner fails just after its grant.
type hindrance struct {
	roundTrip, pause, outage time.Duration
	young                    bool
}

// Rules 26.2 and 17.2.
func TestAnAwaitedSettlementOutlivesItsOwner(t *testing.T) {
	wantSettlementKept(t, map[string]hindrance{
		"far from all other nodes":  {roundTrip: 350 * time.Millisecond},
		"paused at the promotion":   {pause: 950 * time.Millisecond},
		"cut off at that promotion": {outage: 850 * time.Millisecond},
	})
}

func TestAFarSettlementOutlivesItsOwnerThoughItMustYetConnectToTheStandby(t *testing.T) {
	suite.KnownIssue(t)
	wantSettlementKept(t, map[string]hindrance{
		"just mirrored":            {roundTrip: 350 * time.Millisecond, young: true},
		"cut off at the promotion": {roundTrip: 80 * time.Millisecond, outage: 950 * time.Millisecond},
	})
}

// wantSettlementKept has a client that has never had another use for the standby.
func wantSettlementKept(t *testing.T, hindrances map[string]hindrance) {
	for name, trouble := range hindrances {
		for _, power := range []bool{false, true} {
			t.Run(fmt.Sprint(name, ", loss of power is ", power), func(t *testing.T) {
				d := newBed(1, time.Millisecond)
				d.nameStandbys()
				c, tables := d.AddClient(holder.DefaultLease), d.apart(2)
				owner := d.etcd.shards[tables[0]].owner.node
				standby := d.etcd.incarnations[d.etcd.shards[tables[0]].Standby].node
				d.Reroute(c.Host, ^(c.Host | owner.Host), trouble.roundTrip)
				d.run(3 * time.Second)
				settlement, payment := d.begin(c), d.begin(d.Clients[0])
				settlement.Durable, payment.Durable = true, true
				settlement.lock(tables[0], keyspace.Exclusive, 1, ignore)
				d.take(payment, tables[1], 1)
				if d.run(100 * time.Millisecond); !trouble.young {
					d.run(900 * time.Millisecond)
					d.sever(c)
					d.run(3 * time.Second)
				}
				outcome := payment.outcomeOf(tables[0], 1)
				d.Crash(&owner.Process, power)
				for served := false; !served; _, served = standby.Owner.Txns(tables[0], func(*locktable.Branch) {}) {
					d.Step()
				}
				d.Pause(&c.Process, trouble.pause)
				d.Partition(c.Host, ^c.Host, trouble.outage)
				if d.run(5 * time.Second); settlement.Cause() != nil || !errors.Is(*outcome, errStillOut) {
					t.Errorf("it has ended with %v, and the payment's call: %v", settlement.Cause(), *outcome)
				}
			})
		}
	}
}

// This bounds the time that a promoted standby can give a client.
func TestACycleEndsInTimeThoughItsClientDiesAtAPromotion(t *testing.T) {
	s := newStandoff(holder.DefaultLease)
	standby := s.etcd.incarnations[s.etcd.shards[s.held].Standby].node
	s.run(time.Second)
	s.Crash(&s.ownerOf(s.held).Process, true)
	s.Partition(s.silent.client.Host, s.ownerOf(s.awaited).Host&^standby.Host, time.Minute)
	s.silent.lock(s.awaited, keyspace.Exclusive, 1, ignore)
	bound, outcome := s.Now+wire.CycleBound, s.healthy.outcomeOf(s.held, 1)
	for served := false; !served; _, served = standby.Owner.Txns(s.held, func(*locktable.Branch) {}) {
		s.Step()
	}
	s.Crash(&s.silent.client.Process, true)
	if s.run(bound - s.Now); *outcome != nil {
		t.Errorf("after 2 s, the healthy one's call: %v", *outcome)
	}
}

func TestACycleEndsInTimeThoughEachMemberIsCutOffFromTheOwnerThatItAsks(t *testing.T) {
	d := newBed(1, time.Millisecond)
	d.nameStandbys()
	tables := d.apart(2)
	members := []*txn{d.begin(d.Clients[0]), d.begin(d.Clients[1])}
	for i, m := range members {
		m.Durable = true
		d.take(m, tables[i], 1)
	}
	var outcomes []*error
	for i, m := range members {
		d.Partition(m.client.Host, d.etcd.shards[tables[1-i]].owner.node.Host, time.Minute)
		outcomes = append(outcomes, m.outcomeOf(tables[1-i], 1))
	}
	if d.run(wire.CycleBound); !errors.Is(errors.Join(*outcomes[0], *outcomes[1]), holder.ErrUnavailable) {
		t.Errorf("their calls: %v, and %v", *outcomes[0], *outcomes[1])
	}
}

func TestAPreparedCallForANewShardThatIsOutOfReachEndsItsCycleInTime(t *testing.T) {
	s := newStandoff(holder.DefaultLease)
	s.silent.release()
	s.silent = s.prepared(s.silent.client, "a", s.held)
	s.Partition(s.silent.client.Host, s.ownerOf(s.awaited).Host, time.Minute)
	outcome := s.silent.outcomeOf(s.awaited, 1)
	s.healthy.lock(s.held, keyspace.Exclusive, 1, ignore)
	if s.run(wire.CycleBound); !errors.Is(*outcome, holder.ErrUnavailable) || s.silent.Cause() != nil {
		t.Errorf("its call: %v; it has ended with %v", *outcome, s.silent.Cause())
	}
}

func TestACycleEndsInTimeThoughAClientDiesLateInAFailover(t *testing.T) {
	s := newStandoff(time.Minute)
	s.Crash(&s.ownerOf(s.awaited).Process, true)
	s.silent.lock(s.awaited, keyspace.Exclusive, 1, ignore)
	s.After(650*time.Millisecond, func() { s.Crash(&s.silent.client.Process, true) })
	s.wantKeyHandedOver(t)
}

// Rule 12.3.
func TestAFailoverLateInASilenceDoesNotProlongItsCycle(t *testing.T) {
	failOverInASilence(t, 1300*time.Millisecond)
}

// The shard is still away when the 2 s are over.
func TestAnOwnerThatFreezesLateInASilenceDoesNotProlongItsCycle(t *testing.T) {
	suite.KnownIssue(t)
	s := newStandoff(holder.DefaultLease)
	s.Partition(s.silent.client.Host, ^s.silent.client.Host, time.Minute)
	s.silent.lock(s.awaited, keyspace.Exclusive, 1, ignore)
	s.After(1450*time.Millisecond, func() { s.Pause(&s.ownerOf(s.held).Process, time.Minute) })
	s.wantKeyHandedOver(t)
}

func TestASilenceRunsOnThroughAFailover(t *testing.T) { failOverInASilence(t, 650*time.Millisecond) }

func failOverInASilence(t *testing.T, after time.Duration) {
	s := newStandoff(holder.DefaultLease)
	s.run(wire.RenewEvery)
	s.Partition(s.silent.client.Host, ^s.silent.client.Host, time.Minute)
	s.silent.lock(s.awaited, keyspace.Exclusive, 1, ignore)
	s.After(after, func() { s.Crash(&s.ownerOf(s.held).Process, true) })
	s.wantKeyHandedOver(t)
}

func TestAMoveHidesNoCycleThroughAPausedPreparedMember(t *testing.T) {
	suite.KnownIssue(t)
	s := newStandoff(time.Minute)
	s.silent.release()
	s.silent = s.prepared(s.silent.client, "a", s.held)
	s.silent.lock(s.awaited, keyspace.Exclusive, 1, ignore)
	s.run(wire.RenewEvery)
	s.Pause(&s.silent.client.Process, time.Minute)
	s.Move(s.awaited, s.ownerOf(s.held), func(_, _ *Node) {})
	s.run(time.Second)
	s.wantCycleEnded(t, s.healthy, s.held, 1)
}

// The owner cannot know whether its own absence has silenced a client. But this one had heard nothing since before that.
func TestAnOwnersShortAbsenceDoesNotBeginADeafClientsSilenceAnew(t *testing.T) {
	s := newStandoff(time.Minute)
	s.Deafen(^s.silent.client.Host, s.silent.client.Host, time.Minute)
	s.Partition(s.silent.client.Host, s.ownerOf(s.awaited).Host, time.Minute)
	s.silent.lock(s.awaited, keyspace.Exclusive, 1, ignore)
	s.After(650*time.Millisecond, func() { s.Partition(s.ownerOf(s.held).Host, Etcd, 420*time.Millisecond) })
	s.wantKeyHandedOver(t)
}

func TestACycleEndsInTimeThoughOneMemberIsSilentAndTheOtherMissesItsOwner(t *testing.T) {
	suite.KnownIssue(t)
	s := newStandoff(time.Minute)
	s.Partition(s.silent.client.Host, ^s.silent.client.Host, time.Minute)
	s.Partition(s.healthy.client.Host, s.ownerOf(s.held).Host, time.Minute)
	s.silent.lock(s.awaited, keyspace.Exclusive, 1, ignore)
	outcome := s.healthy.outcomeOf(s.held, 1)
	if s.run(wire.CycleBound); errors.Is(*outcome, errStillOut) {
		t.Error("the cycle still stands")
	}
}

// The client does not reach the standby, so only the owner can say that it is back.
func TestASilenceThatHasEndedDoesNotCountAtAPromotion(t *testing.T) {
	s := newStandoff(time.Minute)
	c, owner := s.silent.client, s.ownerOf(s.held)
	s.Partition(c.Host, ^(c.Host | owner.Host), time.Minute)
	outcome := s.healthy.outcomeOf(s.held, 1)
	s.Pause(&c.Process, 900*time.Millisecond)
	s.run(1100 * time.Millisecond)
	s.Crash(&owner.Process, true)
	s.runUntil(func() bool { return s.ownerOf(s.held) != owner })
	if s.run(300 * time.Millisecond); *outcome != errStillOut {
		t.Errorf("the other's call has returned %v before the client could find the new owner", *outcome)
	}
}

// The owner serves until its lease ends, so that time counts towards the silence.
func TestOnlyTheTimeWithoutALeaseIsAddedToASilence(t *testing.T) {
	const outage = 1500 * time.Millisecond
	s := newStandoff(time.Minute)
	s.Crash(&s.silent.client.Process, false)
	outcome := s.healthy.outcomeOf(s.held, 1)
	s.After(100*time.Millisecond, func() { s.LoseQuorum(time.Minute); s.Partition(s.ownerOf(s.held).Host, Etcd, outage) })
	if s.run(outage + wire.LongestBreak); *outcome != nil {
		t.Errorf("the healthy one's call: %v", *outcome)
	}
}

// Its own public API is such a client. The lease is so long that the owner keeps its shard.
func TestAnOwnerThatIsCutOffBlamesNobodyThoughOneClientStillReachesIt(t *testing.T) {
	const outage = 2500 * time.Millisecond
	s := newStandoff(holder.DefaultLease)
	beside := s.AddClient(time.Minute)
	s.slowFailovers()
	s.take(s.begin(beside), s.held, 2)
	outcome := s.healthy.outcomeOf(s.held, 1)
	s.run(100 * time.Millisecond)
	side := s.ownerOf(s.held).Host | beside.Host
	s.Partition(side, ^side, outage)
	if s.run(outage + wire.CycleBound); s.silent.Cause() != nil || *outcome != errStillOut {
		t.Errorf("the holder has ended with %v, and its waiter's call with %v", s.silent.Cause(), *outcome)
	}
}

// No owner has either call, so none asks anybody to yield.
func TestACycleOfCallsThatAreCutOffCrosswiseEndsThoughBothMayYield(t *testing.T) {
	s := newStandoff(time.Minute)
	s.silent.release()
	a, b := s.begin(s.silent.client), s.healthy
	a.Durable, a.MayYield, b.MayYield = true, true, true
	s.take(a, s.held, 1)
	s.Partition(a.client.Host, s.ownerOf(s.awaited).Host, time.Minute)
	s.Partition(b.client.Host, s.ownerOf(s.held).Host, time.Minute)
	ofA, ofB := a.outcomeOf(s.awaited, 1), b.outcomeOf(s.held, 1)
	if s.run(wire.CycleBound); *ofA == errStillOut && *ofB == errStillOut {
		t.Error("the cycle still stands")
	}
}
