package owner

import (
	"testing"

	"rowlock/internal/core/held"
	"rowlock/internal/net/wire"
	"rowlock/lab/suite"
)

// newPreparedPair returns an owner's client, and its standby. Transaction 1 is prepared with key 1, and 2 and 3 are mirrored with theirs.
func newPreparedPair(t *testing.T) (_ *site, _ *peer, standby *node) {
	s := newSite(t, Config{}, Config{Memory: held.NewMemory(256 << 10)})
	s.name(s.nodes[1])
	p := s.nodes[0].connect(1)
	for txn := range uint64(3) {
		s.ok(p, durable(lockOf(txn+1, 1, int64(txn+1))))
	}
	s.ok(p, prepareOf(p, 1))
	return s, p, s.nodes[1]
}

// fillMemory takes so many hundredths of the lock memory of n in all.
func (n *node) fillMemory(percent int64) (free func()) {
	memory := n.config.Memory
	rest := memory.Limit()*percent/100 - memory.Used()
	memory.Reserve(rest)
	return func() { memory.Free(rest) }
}

func (n *node) wantHeld(key int64) {
	n.Helper()
	n.connect(100+int(key)).gets(wire.Status_CONFLICT, inManner(wire.Manner_NO_WAIT, lockOf(1, 1, key)))
}

func (s *site) wantUnconfirmedPrepare(p *peer, txn uint64) {
	s.Helper()
	id := p.send(with(prepareOf(p, txn), func(r *wire.Request) { r.Prepared.Name = "b" }))
	if s.pass(2*probeEvery, p); !p.answer(id).GetPrepared().GetBare() {
		s.Errorf("the answer to the PREPARE of transaction %d is not bare", txn)
	}
}

func TestAStandbyWithNoRoomKeepsItsCopyOfPreparedLocks(t *testing.T) {
	s, p, b := newPreparedPair(t)
	free := b.fillMemory(100)
	s.ok(p, lockOf(2, 2, 20))
	s.ok(p, durable(lockOf(4, 1, 4)))
	s.wantStandby("B")
	s.wantSilent(true)
	free()
	s.ok(p, lockOf(2, 3, 21))
	s.wantUnconfirmedPrepare(p, 4)
	s.ok(p, durable(lockOf(5, 1, 5)))
	s.failover()
	b.wantLost(1, []uint64{1, 2, 3, 4, 5}, 2, 4)
	b.wantHeld(1)
}

func TestAnOwnerHearsOfAShedBranchThoughTheAnswerIsLost(t *testing.T) {
	s, p, b := newPreparedPair(t)
	free := b.fillMemory(100)
	s.nodes[0].deaf = true
	p.send(lockOf(2, 2, 20))
	s.pass(2*probeEvery, p)
	free()
	s.nodes[0].deaf = false
	s.wantUnconfirmedPrepare(p, 2)
	if s.pass(probeIdleEvery, p); len(b.shards[0].intake.shed) > 0 {
		t.Error("the standby still repeats it")
	}
}

func TestAShardGetsAWholeCopyAgainAfterABranchWasShed(t *testing.T) {
	for name, relief := range map[string]func(*site, *peer){
		"another node follows": func(s *site, _ *peer) { s.name(s.join(newRig(t, Config{}))) },
		"the branch begins anew": func(s *site, p *peer) {
			s.ok(p, releaseOf(2))
			s.ok(p, durable(lockOf(2, 3, 20)))
		},
		"nothing is prepared any more": func(s *site, p *peer) {
			s.ok(p, releaseOf(1))
			s.ok(p, lockOf(2, 3, 21))
			s.wantStandby("")
			s.name(s.nodes[1])
		},
	} {
		t.Run(name, func(t *testing.T) {
			s, p, b := newPreparedPair(t)
			free := b.fillMemory(100)
			s.ok(p, lockOf(2, 2, 20))
			free()
			relief(s, p)
			s.wantSilent(false)
			s.failover()
			heir := s.nodes[s.record.Owner[0]-'A']
			heir.wantLost(1, []uint64{2, 3})
			heir.wantHeld(20)
		})
	}
}

func TestAStandbyWithNoRoomTakesWhatAPreparedTransactionHasBeenGranted(t *testing.T) {
	s, p, b := newPreparedPair(t)
	free := b.fillMemory(100)
	s.ok(p, lockOf(1, 2, 10))
	s.failover()
	free()
	b.wantLost(1, []uint64{1, 2, 3})
	b.wantHeld(1)
	b.wantHeld(10)
}

func TestAPreparedTransactionIsRefusedWhatItsStandbyHasNoRoomFor(t *testing.T) {
	s, p, b := newPreparedPair(t)
	free := b.fillMemory(90)
	s.pass(probeIdleEvery, p)
	p.gets(wire.Status_OVER_MEMORY, lockOf(1, 2, span(100, 1000)...))
	s.ok(p, lockOf(1, 3, 10))
	b.fillMemory(97)
	s.pass(probeIdleEvery, p)
	p.gets(wire.Status_OVER_MEMORY, lockOf(1, 4, 11))
	s.ok(p, with(lockOf(1, 5, 1), func(r *wire.Request) { r.Floor = 5 })) // for its fence
	free()
	s.pass(probeIdleEvery, p)
	s.ok(p, lockOf(1, 6, span(100, 1000)...))
}

func TestAStandbyStaysWithinItsLockMemoryThoughThatHasJustFilled(t *testing.T) {
	suite.KnownIssue(t)
	s, p, b := newPreparedPair(t)
	b.fillMemory(96)
	p.send(lockOf(1, 2, span(100, 2000)...))
	if s.settle(); b.config.Memory.Peak() > b.config.Memory.Limit() {
		t.Errorf("it has used %d bytes of %d", b.config.Memory.Peak(), b.config.Memory.Limit())
	}
}

func TestAMoveToAStandbyWithNoRoomLeavesItThePreparedLocks(t *testing.T) {
	s, p, b := newPreparedPair(t)
	s.ok(p, lockOf(4, 1, span(100, 1000)...))
	free := b.fillMemory(95)
	if s.propose(nil, b); s.record.Owner != "A" || s.record.Next != "" {
		t.Fatalf("the record is %+v, want the move called off", s.record)
	}
	free()
	s.failover()
	b.wantLost(1, []uint64{1, 2, 3, 4}, 4)
}

func TestAPrepareIsNotConfirmedWhileACandidateThatLacksItMayBeNamed(t *testing.T) {
	s, p, _ := newPreparedPair(t)
	c := s.join(newRig(t, Config{}))
	s.ok(p, lockOf(4, 1, 4))
	s.noEtcd = true
	s.propose(c, nil)
	c.fillMemory(100)
	s.wantUnconfirmedPrepare(p, 4)
}

func TestAShedBranchIsCopiedAgainOnceItFits(t *testing.T) {
	s, p, b := newPreparedPair(t)
	free := b.fillMemory(100)
	s.ok(p, lockOf(2, 2, span(100, 5000)...))
	free()
	free = b.fillMemory(70)
	s.pass(3*probeIdleEvery, p)
	if s.wantSilent(true); b.shards[0].intake.sheds != 1 {
		t.Error("it has been sent again without room")
	}
	free()
	s.pass(3*probeIdleEvery, p)
	s.wantSilent(false)
	s.failover()
	b.wantLost(1, []uint64{1, 2, 3})
	b.wantHeld(2)
	b.wantHeld(200)
}

func TestTheCopyOfALargeTransactionLeavesRoomForShortOnes(t *testing.T) {
	for name, txn := range map[string]uint64{"prepared": 1, "beside a prepared one": 2} {
		t.Run(name, func(t *testing.T) {
			s, p, b := newPreparedPair(t)
			s.ok(p, lockOf(txn, 2, span(100, 300)...))
			defer b.fillMemory(80)()
			s.pass(probeIdleEvery, p)
			for i := range 300 {
				p.send(lockOf(txn, uint64(3+i), int64(1000+i)))
				s.settle()
			}
			if memory := b.config.Memory; memory.Peak() > memory.Limit()*85/100 {
				t.Errorf("it has used %d bytes of %d", memory.Peak(), memory.Limit())
			}
		})
	}
}

func TestAPreparedCallThatHasWaitedIsRefusedWhatItsStandbyHasNoRoomFor(t *testing.T) {
	s, p, b := newPreparedPair(t)
	s.ok(p, lockOf(4, 1, 100))
	id := p.send(lockOf(1, 2, span(100, 500)...))
	defer b.fillMemory(95)()
	if s.pass(probeIdleEvery, p); p.answer(id) != nil {
		t.Fatal("it has not waited")
	}
	s.ok(p, releaseOf(4))
	if s.settle(); p.answer(id).GetStatus() != wire.Status_OVER_MEMORY {
		t.Errorf("it is not refused, and the standby has used %d bytes of %d", b.config.Memory.Peak(), b.config.Memory.Limit())
	}
}
