package owner

import (
	"slices"
	"testing"
	"time"

	"rowlock/internal/core/held"
	"rowlock/internal/net/wire"
)

func durable(r *wire.Request) *wire.Request {
	r.Mirror = true
	return r
}

// wantLost requires that a client finds just these transactions missing, of those that it names.
func (n *node) wantLost(client int, of []uint64, want ...uint64) *peer {
	n.Helper()
	p := n.connect(client)
	if lost := p.ok(resumeOf(of...)).Lost; !slices.Equal(lost, want) {
		n.Fatalf("of %v, node %s has lost %v, want %v", of, n.name, lost, want)
	}
	return p
}

func TestOnlyMirroredBranchesOutliveTheirOwner(t *testing.T) {
	s, a, b := newPair(t)
	p := withBudget(a.rig, 3).connect(1)
	s.ok(p, durable(lockOf(1, 1, 1)))
	s.ok(p, lockOf(2, 1, 10, 12, 14, 16))
	s.ok(p, lockOf(3, 1, 3))
	p.send(&wire.Request{Op: wire.Op_MIRROR, Txn: 3})
	s.ok(p, lockOf(4, 1, 4))
	s.failover()

	back, other := b.wantLost(1, []uint64{1, 2, 3, 4}, 4), b.connect(2)
	for _, key := range []int64{1, 13, 3} {
		other.gets(wire.Status_CONFLICT, inManner(wire.Manner_NO_WAIT, lockOf(1, 1, key)))
	}
	other.ok(lockOf(1, 1, 4))
	s.wantNothingLeft(p, back, other)
}

func TestAShortTransactionSendsItsStandbyNothing(t *testing.T) {
	s, a, _ := newPair(t)
	p := a.connect(1)
	p.ok(lockOf(1, 1, 1))
	if p.ok(releaseOf(1)); len(s.mail) > 0 {
		t.Errorf("it has sent %v", s.mail[0].batch)
	}
}

func TestAnswersAboutAMirroredBranchWaitForItsStandbyInOrder(t *testing.T) {
	s, a, _ := newPair(t)
	p := a.connect(1)
	p.ok(lockOf(2, 1, 2))
	p.replies = nil
	want := []uint64{
		p.waits(durable(lockOf(1, 1, 1))),
		p.waits(inManner(wire.Manner_NO_WAIT, lockOf(1, 2, 2))),
		p.waits(&wire.Request{Op: wire.Op_UNDO, Txn: 1, Call: 1, LastCall: 1}),
	}
	s.settle()
	var got []uint64
	for _, r := range p.all(wire.Kind_ANSWER) {
		got = append(got, r.Id)
	}
	if !slices.Equal(got, want) {
		t.Errorf("the answers are %v, want %v", got, want)
	}
}

func TestAMirroredBranchKeepsItsKeysUntilItsStandbyHasItsEnd(t *testing.T) {
	for name, end := range map[string]func(p *peer) (live []*peer){
		"release": func(p *peer) []*peer { p.waits(releaseOf(1)); return []*peer{p} },
		"reaping": func(p *peer) []*peer { return nil },
		"kill":    func(p *peer) []*peer { p.Kill(p.id(1), "why", p.now); return []*peer{p} },
	} {
		t.Run(name, func(t *testing.T) {
			s, a, b := newPair(t)
			p, other := a.connect(1), a.connect(2)
			s.ok(p, durable(lockOf(1, 1, 1)))
			call := other.waits(lockOf(1, 1, 1))
			b.stopped, s.noEtcd = true, true
			s.pass(5*time.Second, append(end(p), other)...)
			other.wantGranted(call, false)
			if other.ok(lockOf(2, 1, 2)); name == "kill" {
				p.only(wire.Kind_VICTIM)
			}
			b.stopped = false
			s.settle()
			other.wantGranted(call, true)
			s.failover()
			s.wantNothingLeft(p, other, b.wantLost(1, []uint64{1}, 1))
		})
	}
}

func TestAClientThatReturnsWhileItsReapingWaitsKeepsItsBranch(t *testing.T) {
	s, a, b := newPair(t)
	p := a.connect(1)
	s.ok(p, durable(lockOf(1, 1, 1)))
	b.stopped, s.noEtcd = true, true
	s.pass(2 * time.Second)
	if p = p.reconnect(); len(p.ok(resumeOf(1)).Lost) > 0 {
		t.Fatal("it is lost")
	}
	p.send(&wire.Request{Op: wire.Op_MIRROR, Txn: 1})
	b.stopped = false
	s.pass(3*time.Second, p)
	s.failover()
	b.wantLost(1, []uint64{1})
}

func TestAReplacedOwnerAnswersNothingMoreAboutAMirroredBranch(t *testing.T) {
	s, a, b := newPair(t)
	p := a.connect(1)
	s.ok(p, durable(lockOf(1, 1, 1)))
	s.ok(p, durable(lockOf(2, 1, 2)))
	a.stale = true
	s.write(s.record.Failover(""))
	lock, release := p.waits(lockOf(1, 2, 3)), p.waits(releaseOf(2))
	s.pass(time.Second, p)
	p.wantGranted(lock, false)
	p.wantGranted(release, false)
	b.wantLost(1, []uint64{1, 2})
}

func TestLostBatchesAndAnswersGoAgain(t *testing.T) {
	for lossy := range 2 {
		s, a, b := newPair(t)
		p := a.connect(1)
		s.nodes[lossy].deaf = true
		first := p.waits(durable(lockOf(1, 1, 1)))
		s.settle()
		s.nodes[lossy].deaf = false
		second := p.send(lockOf(1, 2, 2))
		s.pass(probeEvery)
		p.wantGranted(first, true)
		p.wantGranted(second, true)
		a.wantCopiedTo(b.rig)
	}
}

// lockMany gives a transaction a thousand exact keys for each call.
func (s *site) lockMany(p *peer, txn uint64, calls int64) {
	s.Helper()
	for call := range calls {
		s.ok(p, lockOf(txn, uint64(call+1), span(int64(txn)<<32+call*1000, 1000)...))
		p.replies = nil
	}
}

func TestMillionsOfKeysAreCopiedInSlicesAndHoldUpNoOtherBranch(t *testing.T) {
	s, a, b := newPair(t)
	p := withBudget(a.rig, 1<<22).connect(1)
	s.lockMany(p, 1, 2000)
	before := a.config.Memory.Peak()
	p.send(&wire.Request{Op: wire.Op_MIRROR, Txn: 1})
	own, others := p.waits(lockOf(1, 2001, 1)), p.waits(durable(lockOf(2, 1, 2)))
	s.stepUntil(func() bool { return p.answer(others) != nil })
	if p.wantGranted(own, false); a.Mirrored(0, p.id(1)) || !a.Mirrored(0, p.id(2)) {
		t.Fatal("the small branch has waited for the large one")
	}
	for s.step() {
		if n := len(s.mail); n > 0 && s.mail[n-1].batch.SizeVT() > 2*batchBytes {
			t.Fatalf("a batch has %d bytes", s.mail[n-1].batch.SizeVT())
		}
	}
	if p.wantGranted(own, true); a.config.Memory.Peak() > before+2*windowBytes {
		t.Errorf("the stream took %d bytes", a.config.Memory.Peak()-before)
	}
	s.failover()
	if weight := b.wantLost(1, []uint64{1, 2}).ok(&wire.Request{Op: wire.Op_UNDO, Txn: 1, Call: 9999, LastCall: 9999}).Weight; weight != 2_000_001 {
		t.Errorf("it has kept %d keys", weight)
	}
}

func TestAPromotedCopyKeepsNoPartOfABranch(t *testing.T) {
	s, a, b := newPair(t)
	p := withBudget(a.rig, 1<<20).connect(1)
	s.lockMany(p, 1, 200)
	p.send(&wire.Request{Op: wire.Op_MIRROR, Txn: 1})
	s.failover()
	s.wantNothingLeft(p, b.wantLost(1, []uint64{1}, 1))
}

func TestAReleaseDoesNotWaitForTheRestOfItsImage(t *testing.T) {
	s, a, _ := newPair(t)
	p := withBudget(a.rig, 1<<20).connect(1)
	s.lockMany(p, 1, 200)
	p.waits(durable(lockOf(1, 201, 1)))
	p.ok(releaseOf(1))
	s.wantNothingLeft(p)
}

func TestAFullStandbyHoldsUpNobodyEvenWithoutEtcd(t *testing.T) {
	s := newSite(t, Config{}, Config{Memory: held.NewMemory(256 << 10)})
	s.name(s.nodes[1])
	s.noEtcd = true
	p := withBudget(s.nodes[0].rig, 1<<20).connect(1)
	s.ok(p, durable(lockOf(1, 1, 1)))
	if s.lockMany(p, 1, 150); s.nodes[1].config.Memory.Used() != 0 {
		t.Errorf("the standby still uses %d bytes", s.nodes[1].config.Memory.Used())
	}
	s.restoreEtcd()
	s.wantStandby("")
	s.wantNothingLeft(p)
}

func TestAPrepareIsNotConfirmedByAStandbyThatHasNoRoomForIt(t *testing.T) {
	memory := held.NewMemory(256 << 10)
	s := newSite(t, Config{Shards: 2}, Config{Shards: 2, Memory: memory})
	s.nodes[0].Seal(1, s.nodes[0].now) // or it would expect no standby
	s.name(s.nodes[1])
	p := s.nodes[0].connect(1)
	s.ok(p, lockOf(1, 1, span(0, 1000)...))
	memory.Reserve(memory.Limit() - memory.Used())
	id := p.send(&wire.Request{Op: wire.Op_PREPARE, Txn: 1, Prepared: &wire.Prepared{Name: "a", Txn: p.id(1).Wire()}})
	s.settle()
	if reply := p.answer(id); !reply.Prepared.GetBare() {
		t.Errorf("the standby has %q, and the answer is %v", s.nodes[1].contents(), reply)
	}
}

func TestANodeDiscardsACopyBeforeItRefusesALock(t *testing.T) {
	s := newSite(t, Config{}, Config{Shards: 2, Memory: held.NewMemory(4 << 20)})
	a, b := s.nodes[0], s.nodes[1]
	s.name(b)
	p, own := withBudget(a.rig, 1<<20).connect(1), withBudget(b.rig, 1<<20).connect(2)
	s.ok(p, durable(lockOf(1, 1, 1)))
	if s.lockMany(p, 1, 650); b.config.Memory.Used() < 2<<20 {
		t.Fatalf("the copy is charged only %d bytes", b.config.Memory.Used())
	}
	for call := range int64(650) {
		own.ok(with(lockOf(1, uint64(call+1), span(call*1000, 1000)...), func(r *wire.Request) { r.Shard, r.Table = 1, 1 }))
	}
	s.pass(probeIdleEvery, p, own)
	s.wantStandby("")
}

func TestAStandbyHasRoomForAllThatItsOwnerGrants(t *testing.T) {
	s := newSite(t, Config{Memory: held.NewMemory(1 << 20)}, Config{Shards: 2, Memory: held.NewMemory(1 << 20)})
	a, b := s.nodes[0], s.nodes[1]
	s.name(b)
	p, own := withBudget(a.rig, 1<<20).connect(1), b.connect(2)
	for call, status := int64(1), wire.Status_OK; status == wire.Status_OK; call++ {
		id := p.send(durable(lockOf(1, uint64(call), span(call*100, 100)...)))
		s.settle()
		status = p.answer(id).GetStatus()
	}
	if !b.config.Memory.Crowded() {
		t.Fatalf("the copy has only %d bytes", b.config.Memory.Used())
	}
	own.ok(with(lockOf(1, 1, 1), func(r *wire.Request) { r.Shard, r.Table = 1, 1 }))
	s.pass(probeIdleEvery, p, own)
	s.wantStandby("B")
}

func TestAStandbyStaysUntilItsReplacementHasCaughtUp(t *testing.T) {
	s, a, b := newPair(t)
	c, p := s.join(newRig(t, Config{})), a.connect(1)
	s.ok(p, durable(lockOf(1, 1, 1)))
	c.deaf = true
	s.propose(c, nil)
	if s.pass(time.Second, p); s.record.Candidate != "" {
		t.Fatalf("the record is %+v", s.record)
	}
	s.wantStandby("B")
	c.deaf = false
	if s.name(c); b.config.Memory.Used() != 0 {
		t.Error("the former standby has kept its copy")
	}
	s.failover()
	c.wantLost(1, []uint64{1})
}

func TestAfterAMoveTheFormerOwnerIsTheStandby(t *testing.T) {
	for name, to := range map[string]int{"to the standby": 1, "to another node": 2} {
		t.Run(name, func(t *testing.T) {
			s, a, _ := newPair(t)
			s.join(newRig(t, Config{}))
			p := a.connect(1)
			s.ok(p, durable(lockOf(1, 1, 1)))
			s.ok(p, durable(lockOf(2, 1, 2)))
			s.ok(p, lockOf(3, 1, 3))
			s.ok(p, lockOf(4, 1, 4))
			s.move(s.nodes[to])
			s.wantStandby("A")
			p.Disconnect(p.session)

			q := s.nodes[to].wantLost(1, []uint64{1, 2, 3, 4})
			s.ok(q, lockOf(1, 2, 5))
			s.ok(q, releaseOf(2))
			s.ok(q, durable(lockOf(3, 2, 6)))
			s.failover()
			p = a.wantLost(1, []uint64{1, 2, 3, 4}, 2, 4)
			p.gets(wire.Status_CONFLICT, inManner(wire.Manner_NO_WAIT, lockOf(9, 1, 5)))
			s.wantNothingLeft(p, q)
		})
	}
}

func TestAMoveIsUndoneIfItsReceiverNeverOpensTheShard(t *testing.T) {
	for name, mishap := range map[string]func(*site, *node){
		"it is lost":        func(s *site, _ *node) { s.failover() },
		"it loses its copy": func(s *site, b *node) { b.Seal(0, b.now); b.stale = false },
	} {
		t.Run(name, func(t *testing.T) {
			s, a, b := newPair(t)
			p := a.connect(1)
			s.ok(p, durable(lockOf(1, 1, 1)))
			b.stale = true
			s.move(b)
			p.Disconnect(p.session)
			mishap(s, b)
			s.settle()
			a.wantLost(1, []uint64{1})
		})
	}
}

func TestAStandbyIsKeptThroughANewEpochOfTheSameOwner(t *testing.T) {
	s, a, b := newPair(t)
	p := a.connect(1)
	s.ok(p, durable(lockOf(1, 1, 1)))
	r := s.record
	r.Epoch, r.Inherit = r.Epoch+1, true
	s.write(r)
	p.waits(lockOf(1, 2, 2))
	s.settle()
	s.wantStandby("B")
	a.wantCopiedTo(b.rig)
}

func TestAnOwnerWithNoLockMemoryStillAnswersAMirroredTransaction(t *testing.T) {
	s, a, _ := newPair(t)
	p, memory := a.connect(1), a.config.Memory
	s.ok(p, durable(lockOf(1, 1, 1)))
	memory.Reserve(memory.Limit() - memory.Used())
	s.ok(p, releaseOf(1))
}

func TestACandidateThatDroppedItsCopyUnseenIsNotNamed(t *testing.T) {
	s := newSite(t, Config{}, Config{})
	a, b := s.nodes[0], s.nodes[1]
	s.noEtcd = true
	s.propose(b, nil)
	a.stale = true
	withdrawn := s.record
	withdrawn.Candidate = ""
	s.write(withdrawn)
	s.propose(b, nil)
	a.stale = false
	s.restoreEtcd()
	s.wantStandby("")
}
