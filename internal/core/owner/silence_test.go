package owner

import (
	"slices"
	"testing"
	"time"

	"rowlock/internal/core/keyspace"
	"rowlock/internal/net/wire"
	"rowlock/lab/suite"
)

// firstLook is how long a site takes to report a wait and to look at its holder.
const firstLook = 10*ms + wire.Patience

// awaitFirstKey has a new client wait for key 1. It holds a key of its own, so its wait could be on a cycle.
func (r *rig) awaitFirstKey() (rival *peer, call uint64) {
	rival = r.connect(2)
	rival.ok(lockOf(1, 1, 100))
	return rival, rival.waits(lockOf(1, 2, 1))
}

func (p *peer) trusts() bool {
	return slices.ContainsFunc(p.replies, func(r *wire.Reply) bool { return ours(r.Trust) > p.now })
}

// wantFirstKeyAfter requires that a rival gets key 1 once so much time and the grace have passed, and that p no longer trusts it then.
func (s *site) wantFirstKeyAfter(d time.Duration, at *node, p *peer) (rival *peer) {
	s.Helper()
	rival, call := at.awaitFirstKey()
	s.pass(d+reapGrace-10*ms, rival)
	if rival.wantGranted(call, false); p.trusts() {
		s.Fatal("the key is about to go, and is still trusted")
	}
	s.pass(10*ms, rival)
	rival.wantGranted(call, true)
	return rival
}

// newLongHolder returns a client with a lease of an hour, whose mirrored transaction has just got key 1.
func newLongHolder(t *testing.T) (_ *site, owner, standby *node, _ *peer) {
	s, a, b := newPair(t)
	s.pass(2 * wire.LongestBreak) // the standby takes the setting of its clock for a pause
	p := a.connectAs("", 1)
	s.ok(p, durable(lockOf(1, 1, 1)))
	return s, a, b, p
}

func TestASilentClientLosesOnlyItsAwaitedBranch(t *testing.T) {
	s, a, _, p := newLongHolder(t)
	p.ok(lockOf(2, 1, 2))
	rival := s.wantFirstKeyAfter(wire.LongestSilence, a, p)
	if !p.closed {
		t.Error("its session could still be given trust")
	}
	s.pass(3*wire.LongestSilence, rival)
	if lost := p.reconnect().ok(resumeOf(1, 2)).Lost; !slices.Equal(lost, []uint64{1}) {
		t.Errorf("it has lost %v", lost)
	}
}

func TestABranchThatIsAwaitedAfterALongSilenceGoesAtTheFirstLook(t *testing.T) {
	s, a, _, p := newLongHolder(t)
	s.pass(3 * wire.LongestSilence)
	s.wantFirstKeyAfter(firstLook-reapGrace, a, p)
}

func TestABranchThatIsNoLongerAwaitedOutlastsASilence(t *testing.T) {
	s, a, _, p := newLongHolder(t)
	rival, _ := a.awaitFirstKey()
	s.pass(wire.LongestBreak, rival)
	rival.ok(releaseOf(1))
	s.pass(3 * wire.LongestSilence)
	s.ok(p, releaseOf(1))
}

// newUpgrader returns a client with a lease of an hour, whose transaction waits to upgrade key 1, and another that shares that key.
func newUpgrader(t *testing.T) (_ *site, owner *node, upgrader, sharer *peer) {
	s, a, _ := newPair(t)
	upgrader, sharer = a.connectAs("", 1), a.connect(3)
	for _, p := range []*peer{upgrader, sharer} {
		p.ok(with(lockOf(1, 1, 1), func(q *wire.Request) { q.Mode = uint32(keyspace.Shared) }))
	}
	upgrader.waits(lockOf(1, 2, 1))
	return s, a, upgrader, sharer
}

func TestASilentUpgraderIsAwaitedOnlyOnceAnotherWantsItsKey(t *testing.T) {
	s, a, p, sharer := newUpgrader(t)
	if s.pass(3*wire.LongestSilence, sharer); p.closed {
		t.Fatal("its own wait has cost it its session")
	}
	rival, _ := a.awaitFirstKey()
	s.pass(firstLook, sharer, rival)
	if lost := p.reconnect().ok(resumeOf(1)).Lost; !slices.Equal(lost, []uint64{1}) {
		t.Errorf("with a rival it has lost %v", lost)
	}
}

func TestAnAwaitedBranchStaysWhileItsClientIsHeard(t *testing.T) {
	s, a, _, p := newLongHolder(t)
	rival, call := a.awaitFirstKey()
	for range 5 {
		s.pass(wire.LongestSilence-10*ms, rival)
		s.pass(10*ms, rival, p)
	}
	rival.wantGranted(call, false)
}

func TestAClientThatHearsNoRepliesIsSilentAndGetsNoTrustBeyondThat(t *testing.T) {
	s, a, _, p := newLongHolder(t)
	rival, call := a.awaitFirstKey()
	for deaf := time.Duration(0); deaf < wire.LongestSilence+reapGrace; deaf += 10 * ms {
		rival.wantGranted(call, false)
		p.send(&wire.Request{Op: wire.Op_PING, DeafNs: int64(deaf)})
		s.pass(10*ms, rival)
	}
	if rival.wantGranted(call, true); p.trusts() {
		t.Error("a reply that came late would have it trust the key")
	}
}

func TestASilenceRunsOnAcrossAMove(t *testing.T) {
	for before, after := range map[time.Duration]time.Duration{
		0:                   wire.LongestSilence,
		500 * ms:            wire.LongestSilence - 500*ms,
		wire.LongestSilence: firstLook - reapGrace,
	} {
		t.Run(before.String(), func(t *testing.T) {
			s, _, b, p := newLongHolder(t)
			s.pass(before)
			s.move(b)
			s.wantFirstKeyAfter(after, b, p)
		})
	}
}

// wantABreakAfterASlowMove has a client renew at one node until the move has ended, and then pause.
func wantABreakAfterASlowMove(t *testing.T, renewsAt int) {
	s, _, b, p := newLongHolder(t)
	renewing := s.nodes[renewsAt].connectAs("", 1)
	s.noEtcd = true
	s.propose(nil, b)
	s.pass(wire.LongestSilence, renewing)
	s.restoreEtcd()
	s.wantFirstKeyAfter(wire.LongestBreak, b, p)
}

func TestAClientThatTheNextOwnerHasHeardMayPauseAtTheEndOfASlowMove(t *testing.T) {
	wantABreakAfterASlowMove(t, 1)
}

func TestAClientThatOnlyTheFormerOwnerHasHeardMayPauseAtTheEndOfASlowMove(t *testing.T) {
	suite.KnownIssue(t)
	wantABreakAfterASlowMove(t, 0)
}

func TestAClientMayPauseLongAfterItsCallBeganToWaitForAnAbsentShard(t *testing.T) {
	suite.KnownIssue(t)
	for _, waited := range []time.Duration{0, 5 * time.Second} {
		s, a, _, p := newLongHolder(t)
		p.send(&wire.Request{Op: wire.Op_PROGRESS, Txn: 1, Call: 2, Progress: wire.Progress_RUNNING, AgeNs: int64(waited)})
		rival, call := a.awaitFirstKey()
		if s.pass(wire.RenewEvery+wire.LongestBreak, rival); rival.answer(call) != nil {
			t.Errorf("a pause %v into the wait has cost the client its lock", waited)
		}
	}
}

func TestAPromotedStandbyAllowsHalfASilence(t *testing.T) {
	s, _, b, p := newLongHolder(t)
	s.failover()
	s.wantFirstKeyAfter(wire.LongestSilence/2, b, p)
}

func TestAnAwaitedPreparedBranchOutlastsASilence(t *testing.T) {
	s, a, b, p := newLongHolder(t)
	s.ok(p, prepareOf(p, 1))
	wantKept := func(at *node) {
		rival, call := at.awaitFirstKey()
		s.pass(3*wire.LongestSilence, rival)
		rival.wantGranted(call, false)
	}
	if wantKept(a); p.closed {
		t.Error("its session has been closed within its lease")
	}
	s.failover()
	wantKept(b)
}

func TestALateSilenceTimerSparesTheNextTransactionInItsBranch(t *testing.T) {
	s, a, _, p := newLongHolder(t)
	rival, _ := a.awaitFirstKey()
	s.pass(wire.Patience, rival)
	branches := a.shards[0].branches
	b := branches[p.id(1)]
	late := b.wanted.silence // as if another thread had taken it from the agenda
	rival.ok(releaseOf(1))
	s.ok(p, releaseOf(1))
	if s.ok(p, durable(lockOf(2, 1, 1))); branches[p.id(2)] != b {
		t.Fatal("the branch has not been used again")
	}
	s.pass(2 * wire.LongestSilence)
	late.run(a.now)
	s.ok(p, releaseOf(2))
}
