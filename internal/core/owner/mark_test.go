package owner

import (
	"slices"
	"testing"
	"time"

	"rowlock/internal/net/wire"
)

// prepare returns a client whose transaction 1 has called Prepare with key 7, and the request that is out.
func (s *site) prepare(n *node) (_ *peer, id uint64) {
	p := n.connect(1)
	s.ok(p, lockOf(1, 1, 7))
	r := p.prepareOf(1, "x")
	r.Prepared.Creates = false
	id = p.send(r)
	s.settle()
	return p, id
}

func (p *peer) releaseOfPrepared(txn uint64) *wire.Request {
	return with(releaseOf(txn), func(r *wire.Request) { r.Prepared = &wire.Prepared{Txn: p.id(txn).Wire()} })
}

// endIncarnations is what befalls nodes that are cut off for a while, or whose raft group ends. The controller finds no standby to promote.
func (s *site) endIncarnations(nodes ...*node) {
	for _, n := range nodes {
		n.Seal(0, n.now)
		n.saved, n.stirred = 0, true
	}
	s.record.Standby = ""
	s.write(s.record.Failover(""))
}

// restart is the end of a node's process.
func (n *node) restart() {
	n.Seal(0, n.now)
	s := n.shards[0]
	s.look(n.now, func() {
		s.drop()
		s.custody = custody{}
	})
}

func (s *site) restoreKeepers() {
	s.noKeepers = false
	s.restoreEtcd()
}

func (n *node) wantKeyHeld(held bool) {
	n.Helper()
	want := wire.Status_OK
	if held {
		want = wire.Status_CONFLICT
	}
	n.connect(9).gets(want, inManner(wire.Manner_NO_WAIT, lockOf(1, 1, 7)))
}

func (p *peer) wantAnswered(id uint64, want bool) {
	p.Helper()
	if reply := p.answer(id); (reply != nil) != want {
		p.Fatalf("request %d has the answer %v; want one: %t", id, reply, want)
	}
}

// newPairOfMany is newPair in a cluster where no node has all the shards.
func newPairOfMany(t testing.TB) (_ *site, owner, standby *node) {
	s := newSite(t, Config{Shards: 2}, Config{Shards: 2}, Config{Shards: 2})
	for _, n := range s.nodes {
		n.Seal(1, n.now)
	}
	s.name(s.nodes[1])
	return s, s.nodes[0], s.nodes[1]
}

func TestPrepareWaitsUntilItsMarkIsSaved(t *testing.T) {
	s, a, _ := newPairOfMany(t)
	s.noEtcd, s.noKeepers = true, true
	p, id := s.prepare(a)
	p.wantAnswered(id, false)
	s.restoreEtcd()
	if p.wantAnswered(id, false); s.record.Mark != (Mark{Stream: s.record.Stream}) {
		t.Fatalf("the record is %+v", s.record)
	}
	s.ok(p, durable(lockOf(2, 1, 8)))
	s.ok(p, releaseOf(2))
	s.restoreKeepers()
	if reply := p.answer(id); reply == nil || reply.Prepared.Bare {
		t.Fatalf("once the mark is saved the answer is %v", reply)
	}
}

// The victim's timer outlives the sealed shard, and must not release its locks in the lock table of a later epoch.
func TestAVictimOfADroppedShardLeavesTheNextEpochAlone(t *testing.T) {
	s, a, _ := newPairOfMany(t)
	p, _ := s.prepare(a)
	if !a.Kill(p.id(1), "killed", a.now) {
		t.Fatal("there is no such transaction")
	}
	a.restart()
	a.must(a.Open(0, 9, false, a.now))
	rival := a.connect(2)
	rival.ok(with(lockOf(1, 1, 7), func(r *wire.Request) { r.Epoch = 9 }))

	a.pass(2*wire.VictimGrace, rival)
	a.connect(3).gets(wire.Status_CONFLICT, with(inManner(wire.Manner_NO_WAIT, lockOf(1, 1, 7)), func(r *wire.Request) { r.Epoch = 9 }))
}

func TestAShardWithoutPrepareIsNeverMarked(t *testing.T) {
	s, a, b := newPairOfMany(t)
	s.ok(a.connect(1), durable(lockOf(1, 1, 7)))
	s.move(b)
	s.failover()
	if s.record.Mark.IsSet() || a.saved != 0 || b.saved != 0 {
		t.Fatalf("the record is %+v, and the keepers were asked for %d and %d", s.record, a.saved, b.saved)
	}
}

func TestEitherHolderClaimsWithOnlyThePreparedLocks(t *testing.T) {
	for name, survivor := range map[string]int{"the owner": 0, "the standby": 1} {
		t.Run(name, func(t *testing.T) {
			s, a, b := newPairOfMany(t)
			p, _ := s.prepare(a)
			s.ok(p, durable(lockOf(2, 1, 8)))
			p.Disconnect(p.session)
			s.nodes[1-survivor].stopped = true
			s.endIncarnations(a, b)
			n := s.nodes[survivor]
			if s.record.Owner != n.name || s.record.Epoch != 2 {
				t.Fatalf("the record is %+v", s.record)
			}
			n.wantLost(1, []uint64{1, 2}, 2)
			n.wantKeyHeld(true)
		})
	}
}

func TestNoNodeClaimsWithoutTheMarksCopy(t *testing.T) {
	s, a, b := newPairOfMany(t)
	s.prepare(a)
	s.noKeepers = true
	s.name(s.nodes[2]) // B keeps its copy, since this mark is not saved
	s.nodes[2].restart()
	a.stopped = true
	s.endIncarnations(s.nodes...)
	if s.record.Owner != "" || !b.HasPrepared(0) {
		t.Fatalf("the record is %+v, and the former standby has a copy: %t", s.record, b.HasPrepared(0))
	}
	if s.restoreKeepers(); b.HasPrepared(0) {
		t.Error("the former standby keeps its copy though no mark can name it again")
	}
}

func TestAPromotedStandbyWithoutItsCopyLeavesTheShardToTheOtherHolder(t *testing.T) {
	s, a, b := newPairOfMany(t)
	s.prepare(a)
	b.restart()
	s.write(s.record.Failover(""))
	if s.record.Owner != a.name {
		t.Fatalf("the record is %+v", s.record)
	}
	a.wantKeyHeld(true)
}

func TestAReleaseWaitsForANewStandby(t *testing.T) {
	for name, txn := range map[string]uint64{"of a prepared branch": 1, "of a plain branch": 2, "of no branch": 3} {
		t.Run(name, func(t *testing.T) {
			s, a, b := newPairOfMany(t)
			p, _ := s.prepare(a)
			s.ok(p, durable(lockOf(2, 1, 8)))
			s.failover()
			p = b.wantLost(1, []uint64{1, 2})
			id := p.send(p.releaseOfPrepared(txn))
			s.pass(time.Second, p)
			p.wantAnswered(id, false)
			b.wantKeyHeld(true)
			s.name(s.nodes[2])
			p.wantAnswered(id, true)
		})
	}
}

func TestAnOwnerThatFindsNoStandbyBecomesTheOnlyHolder(t *testing.T) {
	s, a, b := newPairOfMany(t)
	s.prepare(a)
	s.failover()
	p := b.wantLost(1, []uint64{1})
	id := p.send(p.releaseOfPrepared(1))
	s.pass(pairWithin-100*ms, p)
	p.wantAnswered(id, false)
	s.pass(200*ms, p)
	if p.wantGranted(id, true); !s.record.Mark.Alone || slices.Contains(s.holders, a.name) {
		t.Fatalf("the record is %+v, with the holders %q", s.record, s.holders)
	}
}

func TestAMoveMakesItsTwoSidesTheHolders(t *testing.T) {
	s, a, b := newPairOfMany(t)
	s.prepare(a)
	c := s.nodes[2]
	if s.move(c); !slices.Equal(s.holders, []string{c.name, a.name}) || b.HasPrepared(0) {
		t.Fatalf("the holders are %q, and the former standby has a copy: %t", s.holders, b.HasPrepared(0))
	}
}

func TestAMarkIsClearedOnlyWithoutPreparedBranches(t *testing.T) {
	for name, unused := range map[string]func(*site, *node, *peer){
		"after a long time": func(s *site, _ *node, p *peer) { s.pass(defaultMarkKept+time.Second, p) },
		"as its owner stops": func(s *site, a *node, _ *peer) {
			a.stopping, a.stirred = true, true
			s.settle()
			a.stopping, a.stirred = false, true
		},
	} {
		t.Run(name, func(t *testing.T) {
			s, a, _ := newPairOfMany(t)
			p, _ := s.prepare(a)
			if unused(s, a, p); !s.record.Mark.IsSet() {
				t.Fatal("it was cleared beside a prepared branch")
			}
			s.ok(p, p.releaseOfPrepared(1))
			if s.pass(time.Second, p); !s.record.Mark.IsSet() {
				t.Fatal("it was cleared at once")
			}
			if unused(s, a, p); s.record.Mark.IsSet() {
				t.Fatal("it stays")
			}
		})
	}
}

func TestPrepareWaitsOnceTheOwnerHasAskedToClearItsMark(t *testing.T) {
	s, a, _ := newPairOfMany(t)
	p, _ := s.prepare(a)
	s.ok(p, p.releaseOfPrepared(1))
	p.Disconnect(p.session)
	s.noEtcd, a.stopping, a.stirred = true, true, true
	s.settle()
	p, id := s.prepare(a)
	p.wantAnswered(id, false)
	s.restoreEtcd()
	if p.wantGranted(id, true); !s.record.Mark.IsSet() {
		t.Fatalf("the record is %+v", s.record)
	}
}

func TestTheRecordEndsNoPreparedBranch(t *testing.T) {
	s, a, b := newPairOfMany(t)
	p, _ := s.prepare(a)
	b.deaf = true
	a.Kill(p.id(1), "killed", a.now)
	rival := a.connect(2)
	id := rival.waits(lockOf(1, 1, 7))
	s.pass(2*time.Second, p, rival)
	if rival.wantAnswered(id, false); s.record.Ended != "" {
		t.Fatalf("the record is %+v", s.record)
	}
}

// A copy without prepared branches may be discarded for room like any other. Its node still knows that there were none.
func TestAStandbyThatHasDiscardedACopyWithoutPreparedBranchesTakesOver(t *testing.T) {
	s, a, b := newPairOfMany(t)
	p, _ := s.prepare(a)
	s.ok(p, p.releaseOfPrepared(1))
	b.shards[0].look(b.now, func() { b.shards[0].discard(errNoRoom) })
	s.failover()
	b.wantKeyHeld(false)
}

// The standby lacks the request. It could have been promoted meanwhile, or could yet be.
func TestAClaimKeepsTheKeysOfAnUnansweredRequestAndLetsNobodyAttach(t *testing.T) {
	for name, request := range map[string]func(*site, *node, *peer){
		"a Prepare": func(s *site, a *node, p *peer) {
			s.ok(p, p.releaseOfPrepared(1))
			p.Disconnect(p.session)
			s.nodes[1].deaf = true
			s.prepare(a)
		},
		"a Release": func(s *site, _ *node, p *peer) {
			s.nodes[1].deaf = true
			p.waits(p.releaseOfPrepared(1))
		},
	} {
		t.Run(name, func(t *testing.T) {
			s, a, b := newPairOfMany(t)
			p, _ := s.prepare(a)
			request(s, a, p)
			b.stopped = true
			s.endIncarnations(a, b)
			s.pass(2 * wire.DefaultLease)
			a.wantKeyHeld(true)
			s.name(s.nodes[2])
			a.connect(2).gets(wire.Status_LOST, attachOf(1, "x"))
			s.ok(a.connect(3), lockOf(1, 1, 7))
		})
	}
}

func TestARefusalWaitsForNoMark(t *testing.T) {
	s, a, b := newPairOfMany(t)
	s.prepare(a)
	s.failover()
	p := b.wantLost(1, []uint64{1})
	s.ok(b.connect(2), lockOf(1, 1, 8))
	id := p.send(inManner(wire.Manner_NO_WAIT, lockOf(1, 2, 8)))
	s.settle()
	p.wantAnswered(id, true)
	id = p.send(lockOf(1, 3, 9))
	s.settle()
	p.wantAnswered(id, false)
}

// The standby claims first, and serves without the branch. It is lost too, and the client has not heard of it.
func TestAPrepareThatOneHolderHasMissedStaysLost(t *testing.T) {
	for name, moves := range map[string]bool{"the owner has it": false, "it is copied back after a move whose mark is not saved": true} {
		t.Run(name, func(t *testing.T) {
			s, a, b := newPairOfMany(t)
			p, _ := s.prepare(a)
			s.ok(p, p.releaseOfPrepared(1))
			p.Disconnect(p.session)
			saved, holders, owner := s.record.Mark, s.holders, a
			if s.noKeepers, b.deaf = true, true; moves {
				owner = s.nodes[2]
				s.move(owner)
			}
			p, _ = s.prepare(owner)
			p.Disconnect(p.session)

			a.stopped, s.record.Mark, s.holders = true, saved, holders
			s.endIncarnations(s.nodes...)
			b.wantKeyHeld(false)
			a.stopped, b.stopped = false, true
			if s.endIncarnations(b); !moves {
				a.wantLost(1, []uint64{1}, 1)
			} else if s.record.Owner != "" {
				t.Fatalf("the record is %+v", s.record)
			}
		})
	}
}
