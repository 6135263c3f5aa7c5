//go:build unix

package world

import (
	"errors"
	"testing"
	"time"

	"rowlock/internal/core/deadlock"
	"rowlock/internal/core/holder"
	"rowlock/internal/core/keyspace"
	"rowlock/internal/net/wire"
	"rowlock/lab/suite"
)

// A crossing is two transactions, each with key 1 of its own table. A is the stronger, and its next call is to close the cycle.
type crossing struct {
	*bed
	a, b   *txn
	tables []int // of A, of B, and a free one
}

func newCrossing(roundTripOfA time.Duration, mirrored bool) crossing {
	d := newBedWithStandbys()
	x := crossing{d, d.begin(d.Clients[0]), d.begin(d.Clients[1]), d.apart(3)}
	x.a.Durable, x.a.Priority = mirrored, 1
	d.Reroute(x.a.client.Host, ^x.a.client.Host, roundTripOfA)
	for _, table := range x.tables { // so that its client connects, and learns the distance
		warm, done := d.begin(x.a.client), false
		warm.lock(table, keyspace.Shared, 9, func(error) { done = true; warm.release() })
		d.runUntil(func() bool { return done })
	}
	d.run(5 * time.Second)
	held := x.a.outcomeOf(x.tables[0], 1)
	d.runUntil(func() bool { return *held == nil })
	d.take(x.b, x.tables[1], 1)
	x.b.lock(x.tables[0], keyspace.Exclusive, 1, ignore)
	return x
}

// lockBoth has A try the key of B, and a free one.
func (x crossing) lockBoth() {
	c, key := new(holder.Call), consecutive(1, 1)
	x.a.start(c, lockAllOf(exclusively(keyspace.Table(x.tables[1]), key), exclusively(keyspace.Table(x.tables[2]), key))(c), ignore)
}

// isolateOwnerOfB keeps it from every node that could be its standby.
func (x crossing) isolateOwnerOfB() {
	owner := x.etcd.shards[x.tables[1]].owner.node
	for _, n := range x.Nodes {
		if n != owner {
			x.Partition(owner.Host, n.Host, time.Minute)
		}
	}
}

func (x crossing) wantVictimWithin(t *testing.T, d time.Duration) {
	t.Helper()
	if x.run(d); !errors.Is(x.b.Cause(), deadlock.Err) || x.a.Cause() != nil {
		t.Errorf("after %v the stronger has ended with %v, and the weaker with %v", d, x.a.Cause(), x.b.Cause())
	}
}

func TestAFarCallsCycleIsFoundAsSoonAsItsTryIsRefused(t *testing.T) {
	const roundTrip = 400 * time.Millisecond
	x := newCrossing(roundTrip, false)
	x.lockBoth()
	x.wantVictimWithin(t, roundTrip)
}

func TestACycleEndsInTimeThoughARefusedTryWaitsForAStandbyThatCannotBeReplaced(t *testing.T) {
	x := newCrossing(0, true)
	x.isolateOwnerOfB()
	x.lockBoth()
	x.wantVictimWithin(t, wire.CycleBound)
}

// The call of A is over its limit, so it leaves no edge. But it does not return either.
func TestACycleEndsInTimeThoughARefusalWaitsForAStandbyThatCannotBeReplaced(t *testing.T) {
	suite.KnownIssue(t)
	x := newCrossing(0, true)
	x.isolateOwnerOfB()
	c, outcome := new(holder.Call), errStillOut
	x.a.start(c, c.SetLock(64, keyspace.Table(x.tables[1]), keyspace.Shared, false, consecutive(1, 20_000)), func(err error) { outcome = err })
	if x.run(wire.CycleBound); outcome == errStillOut && x.b.Cause() == nil {
		t.Error("the cycle still stands")
	}
}

// A must connect again before it can send its call, and then hear the verdict.
func TestACycleEndsInTimeThoughAFarMemberMustFirstConnect(t *testing.T) {
	suite.KnownIssue(t)
	x := newCrossing(650*time.Millisecond, false)
	k := x.connection(x.a.client, x.etcd.shards[x.tables[1]].owner.node)
	k.up.held = Forever
	outcome := x.a.outcomeOf(x.tables[1], 1)
	if x.run(wire.CycleBound); *outcome == errStillOut && x.a.Cause() == nil && x.b.Cause() == nil {
		t.Error("the cycle still stands")
	}
}

// The client's first request after its pause counts as a sign of life, though it hears no answer and cannot send its call.
func TestACycleEndsInTimeThoughItsClientPausesAndThenCannotHear(t *testing.T) {
	suite.KnownIssue(t)
	const pause = 1200 * time.Millisecond
	s := newStandoff(time.Minute)
	c := s.silent.client
	s.Partition(c.Host, s.ownerOf(s.awaited).Host, time.Minute)
	s.silent.lock(s.awaited, keyspace.Exclusive, 1, ignore)
	s.After(time.Millisecond, func() { s.Pause(&c.Process, pause) })
	s.After(pause, func() { s.Deafen(^c.Host, c.Host, time.Minute) })
	s.wantKeyHandedOver(t)
}

// The client's lease is stretched, which leaves no time for a renewal that passes for a sign of life.
func TestAFarClientThatHearsNothingIsSilentFromItsFirstUnansweredRequest(t *testing.T) {
	for offset := time.Duration(0); offset < wire.RenewEvery; offset += wire.RenewEvery / 4 {
		x := newCrossing(120*time.Millisecond, true)
		x.run(time.Second + offset)
		c := x.a.client
		x.Deafen(^c.Host, c.Host, time.Minute)
		x.Partition(c.Host, x.etcd.shards[x.tables[1]].owner.node.Host, time.Minute)
		x.a.lock(x.tables[0], keyspace.Exclusive, 2, ignore)
		x.a.lock(x.tables[1], keyspace.Exclusive, 1, ignore)
		outcome := x.b.outcomeOf(x.tables[0], 1)
		if x.run(wire.CycleBound); *outcome != nil {
			t.Errorf("at an offset of %v, the healthy one's call after 2 s: %v", offset, *outcome)
		}
	}
}
