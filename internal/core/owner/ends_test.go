package owner

import (
	"slices"
	"testing"

	"rowlock/internal/core/keyspace"
	"rowlock/internal/net/wire"
	"rowlock/lab/suite"
)

func TestAVictimsKeysGoInTimeBesidePreparedLocksAndASilentStandby(t *testing.T) {
	s, p, b := newPreparedPair(t)
	other := s.nodes[0].connect(2)
	call := other.waits(lockOf(1, 1, 2))
	b.deaf = true
	p.Kill(p.id(2), "why", p.now)
	s.pass(wire.VictimGrace, p, other)
	other.wantGranted(call, true)
	s.failover()
	b.wantLost(1, []uint64{1, 2, 3}, 2)
}

func TestAVictimCostsMirroredLocksNoStandby(t *testing.T) {
	s, p, b := newPreparedPair(t)
	s.ok(p, releaseOf(1))
	b.deaf = true
	p.Kill(p.id(2), "why", p.now)
	s.pass(copyPatience, p)
	s.failover()
	b.wantLost(1, []uint64{2, 3}, 2)
}

// A victim's branches in other shards than that of its verdict end in this way.
func TestAReleaseThatOthersWaitForPassesASilentStandbyOnlyThroughTheRecord(t *testing.T) {
	s, p, b := newPreparedPair(t)
	other := s.nodes[0].connect(2)
	b.deaf, s.noEtcd = true, true
	release := p.send(releaseOf(2))
	s.pass(copyPatience, p, other)
	call := other.waits(lockOf(1, 1, 2))
	s.pass(standbyPatience, p, other)
	other.wantGranted(call, false)
	s.restoreEtcd()
	other.wantGranted(call, true)
	p.wantGranted(release, true)
	s.failover()
	b.wantLost(1, []uint64{1, 2, 3}, 2)
}

func TestAnEndThatIsStillListedSparesALaterBranchOfItsTransaction(t *testing.T) {
	s, p, b := newPreparedPair(t)
	other := s.nodes[0].connect(2)
	call := other.waits(lockOf(1, 1, 2))
	b.deaf = true
	p.send(releaseOf(2))
	s.pass(standbyPatience, p, other)
	other.wantGranted(call, true)
	b.deaf, s.noEtcd = false, true
	s.pass(probeEvery, p, other)
	s.ok(p, durable(lockOf(2, 2, 20)))
	s.failover()
	b.wantLost(1, []uint64{1, 2, 3})
}

func TestABranchThatWasResumedIsNotListedAsEnded(t *testing.T) {
	for _, next := range []*wire.Request{{Op: wire.Op_PING}, {Op: wire.Op_MIRROR, Txn: 2}, lockOf(2, 2, 20), durable(lockOf(2, 2, 20))} {
		s, p, b := newPreparedPair(t)
		b.deaf = true
		s.pass(2 * wire.DefaultLease)
		p = p.reconnect()
		p.ok(resumeOf(1, 2, 3))
		p.send(next)
		other := s.nodes[0].connect(2)
		other.waits(lockOf(1, 1, 2))
		s.pass(2*standbyPatience, p, other)
		s.failover()
		b.wantLost(1, []uint64{1, 2, 3})
	}
}

func TestABranchThatIsResumedBeforeItsEndIsWrittenOutlivesItsOwner(t *testing.T) {
	s, p, b := newPreparedPair(t)
	other := s.nodes[0].connect(2)
	other.waits(lockOf(1, 1, 2))
	b.deaf, s.noEtcd = true, true
	s.pass(2*wire.DefaultLease, other)
	p = p.reconnect()
	lost := p.ok(resumeOf(1, 2, 3)).Lost
	p.send(&wire.Request{Op: wire.Op_MIRROR, Txn: 2})
	s.restoreEtcd()
	s.pass(2*standbyPatience, p, other)
	s.failover()
	b.wantLost(1, []uint64{1, 2, 3}, lost...)
}

func TestAResumeDoesNotHoldUpAnEndThatIsToBeListed(t *testing.T) {
	s, p, b := newPreparedPair(t)
	other := s.nodes[0].connect(2)
	call := other.waits(lockOf(1, 1, 2))
	b.deaf, s.noEtcd = true, true
	s.pass(2*wire.DefaultLease, other)
	p = p.reconnect()
	if lost := p.ok(resumeOf(1, 2, 3)).Lost; !slices.Equal(lost, []uint64{2}) {
		t.Errorf("%v are lost, want just the one that is waited for", lost)
	}
	s.pass(standbyPatience, p, other)
	other.wantGranted(call, false)
	s.restoreEtcd()
	other.wantGranted(call, true)
}

// releaseMany has the owner stop hearing its standby, and then releases so many mirrored transactions that nobody waits for. The first is 4, and each has its number for a key.
func (s *site) releaseMany(p *peer, count uint64, isOwnerFull bool) {
	for i := range count {
		s.ok(p, durable(lockOf(4+i, 1, int64(4+i))))
	}
	if s.nodes[0].deaf = true; isOwnerFull {
		s.nodes[0].fillMemory(100)
	}
	for i := range count {
		p.send(releaseOf(4 + i))
	}
}

func TestAReleaseThatOthersWaitForPassesASilentStandbyThoughLockMemoryIsFull(t *testing.T) {
	for _, earlier := range []uint64{1, 12 * defaultSlice} { // their answers fit in unchargedDebts
		s, a, b := newPair(t)
		p, other := a.connect(1), a.connect(2)
		s.ok(p, durable(lockOf(1, 1, 1)))
		s.ok(p, durable(lockOf(2, 1, 2)))
		call := other.waits(lockOf(1, 1, 2))
		s.releaseMany(p, earlier, true)
		s.settle()
		b.deaf = true
		p.send(releaseOf(2))
		if s.pass(standbyPatience, p, other); other.answer(call) == nil {
			t.Fatal("the call still waits")
		}
		s.failover()
		b.wantLost(1, []uint64{1, 2}, 2)
	}
}

func TestAFullOwnerKeepsTheLinkOfThousandsOfReleasesBehindASilentStandby(t *testing.T) {
	const count = 2 * unchargedDebts / debtBytes
	s, a, b := newPair(t)
	p, other := a.connect(1), a.connect(2)
	s.ok(p, durable(lockOf(1, 1, 1)))
	call := other.waits(lockOf(1, 1, 1))
	if s.releaseMany(p, count, true); !p.session.Open() {
		t.Fatal("the link has been refused")
	}
	p.send(releaseOf(1))
	if s.pass(standbyPatience, p, other); other.answer(call) == nil {
		t.Fatal("the call still waits")
	}
	s.failover()
	b.wantLost(1, []uint64{1}, 1)
}

func TestReleasesBehindASilentStandbyLeaveABystanderItsRoom(t *testing.T) {
	const count = unchargedDebts / debtBytes
	s, a, _ := newPair(t)
	p, bystander := a.connect(1), a.connect(2)
	for i := range uint64(count) {
		s.ok(p, durable(lockOf(4+i, 1, int64(4+i))))
	}
	a.deaf = true
	a.fillMemory(93)
	before := a.config.Memory.Used()
	for i := range uint64(count) {
		p.send(releaseOf(4 + i))
	}
	if taken := a.config.Memory.Used() - before; taken > 0 {
		t.Errorf("they have taken %d bytes of what is scarce", taken)
	}
	bystander.ok(lockOf(1, 1, 1))
}

func TestAReleasePassesASilentStandbyThoughItsClientHasYetToRepeatIt(t *testing.T) {
	s, p, b := newPreparedPair(t)
	other := s.nodes[0].connect(2)
	call := other.waits(lockOf(1, 1, 2))
	b.deaf = true
	p.send(releaseOf(2))
	p = p.reconnect()
	p.ok(resumeOf(1, 2, 3))
	s.pass(standbyPatience, p, other)
	s.ok(p, releaseOf(2))
	other.wantGranted(call, true)
}

func TestALateWaiterPassesASilentStandbyInTimeAmidThousandsOfReleases(t *testing.T) {
	s, a, _ := newPair(t)
	p, other := a.connect(1), a.connect(2)
	s.releaseMany(p, 20*defaultSlice, false)
	call := other.waits(lockOf(1, 1, 18*defaultSlice))
	s.pass(2*standbyPatience, p, other)
	other.wantGranted(call, true)
}

func TestAllTheLargeReleasesThatOneCallWaitsForPassASilentStandbyTogether(t *testing.T) {
	const readers, keys = 5, 5000
	s, a, b := newPair(t)
	p, other := withBudget(a.rig, 1<<20).connect(1), a.connect(2)
	for txn := range uint64(readers) {
		s.ok(p, durable(with(lockOf(txn+1, 1, span(1, keys)...), func(r *wire.Request) { r.Mode = uint32(keyspace.Shared) })))
	}
	call := other.waits(lockOf(1, 1, keys))
	b.deaf = true
	for txn := range uint64(readers) {
		p.send(releaseOf(txn + 1))
	}
	s.pass(standbyPatience, p, other)
	other.wantGranted(call, true)
}

// overflowTheList reports whether the key of a victim that it has no room for is free at the end of its grace.
func overflowTheList(t *testing.T, anotherIsPrepared bool) (_ *site, freed bool) {
	s, a, b := newPair(t)
	p, other := a.connect(1), a.connect(2)
	const last = mostListed + 1
	for txn := uint64(1); txn <= last+1; txn++ {
		s.ok(p, durable(lockOf(txn, 1, int64(txn))))
	}
	if anotherIsPrepared {
		s.ok(p, prepareOf(p, last+1))
	}
	call := other.waits(lockOf(1, 1, last))
	b.deaf = true
	s.pass(probeIdleEvery+victimPatience, p, other)
	for txn := uint64(1); txn <= last; txn++ {
		p.Kill(p.id(txn), "why", p.now)
	}
	s.pass(victimPatience-2*probeEvery, p, other)
	s.wantStandby("B")
	s.pass(wire.VictimGrace-victimPatience+2*probeEvery, p, other)
	return s, other.answer(call) != nil
}

func TestASilentStandbyIsDroppedForVeryManyVictimsOnlyIfNothingIsPrepared(t *testing.T) {
	s, freed := overflowTheList(t, false)
	if s.wantStandby(""); !freed {
		t.Error("the victim still has its key")
	}
	s, _ = overflowTheList(t, true)
	s.wantStandby("B")
}

func TestVeryManyVictimsBehindASilentStandbyCostNeitherItNorTime(t *testing.T) {
	suite.KnownIssue(t)
	for _, anotherIsPrepared := range []bool{true, false} {
		s, freed := overflowTheList(t, anotherIsPrepared)
		if s.wantStandby("B"); !freed {
			t.Error("the victim still has its key")
		}
		s.failover()
		s.nodes[1].wantLost(1, []uint64{mostListed + 1, mostListed + 2}, mostListed+1)
	}
}
