package owner

import (
	"bytes"
	"fmt"
	"slices"
	"testing"
	"time"

	"rowlock/internal/core/held"
	"rowlock/internal/core/keyspace"
	"rowlock/internal/net/wire"
)

func (s *site) wantSilent(want bool) {
	s.Helper()
	if s.record.Silent != want {
		s.Fatalf("the record is %+v, want Silent to be %t", s.record, want)
	}
}

func TestASilentStandbyStillTakesOverFromAnOwnerThatFails(t *testing.T) {
	s, a, b := newPair(t)
	c, p := s.join(newRig(t, Config{})), a.connect(1)
	s.ok(p, durable(lockOf(1, 1, 1)))
	a.deaf = true
	s.pass(probeIdleEvery+standbyPatience, p)
	s.wantSilent(true)
	s.propose(c, nil)
	later := p.waits(durable(lockOf(2, 1, 2)))
	s.pass(2*copyPatience, p)
	p.wantGranted(later, false)
	s.wantStandby("B")
	s.failover()
	b.wantLost(1, []uint64{1})
}

func TestAnswersWaitForASilentStandbyUntilTheRecordLetsItGo(t *testing.T) {
	for name, test := range map[string]struct {
		relief  func(s *site, b, c *node)
		standby string
	}{
		"it answers":  {func(s *site, b, _ *node) { b.deaf = false; s.pass(probeEvery) }, "B"},
		"one follows": {func(s *site, _, c *node) { s.propose(c, nil) }, "C"},
		"it has ended": {func(s *site, _, _ *node) {
			s.write(Record{Revision: s.record.Revision, Owner: "A", Epoch: s.record.Epoch})
		}, ""},
	} {
		t.Run(name, func(t *testing.T) {
			s, a, b := newPair(t)
			c, p := s.join(newRig(t, Config{})), a.connect(1)
			b.deaf, s.noEtcd = true, true
			first := p.waits(durable(lockOf(1, 1, 1)))
			s.pass(time.Second, p)
			second := p.waits(durable(lockOf(2, 1, 2)))
			p.ok(lockOf(3, 1, 3))
			s.restoreEtcd()
			s.wantSilent(true)
			p.wantGranted(first, false)

			test.relief(s, b, c)
			s.wantStandby(test.standby)
			s.wantSilent(false)
			p.wantGranted(first, true)
			p.wantGranted(second, true)
			if b.deaf = false; test.standby == "" {
				s.name(b)
			}
			s.failover()
			s.nodes[s.record.Owner[0]-'A'].wantLost(1, []uint64{1, 2})
		})
	}
}

func TestAnswersWaitForASilentStandbyUntilItsSuccessorIsNamed(t *testing.T) {
	s, a, b := newPair(t)
	c, p := s.join(newRig(t, Config{})), a.connect(1)
	b.deaf = true
	call := p.waits(durable(lockOf(1, 1, 1)))
	s.pass(standbyPatience, p)
	s.noEtcd = true
	s.propose(c, nil)
	s.pass(time.Second, p)
	p.wantGranted(call, false)
	s.restoreEtcd()
	s.wantStandby("C")
	p.wantGranted(call, true)
}

func TestAnOwnerAsksForAnotherStandbyOnceItsPatienceIsOver(t *testing.T) {
	s, a, b := newPair(t)
	b.deaf = true
	a.connect(1).waits(durable(lockOf(1, 1, 1)))
	s.pass(standbyPatience - 10*ms)
	s.wantSilent(false)
	s.pass(10 * ms)
	s.wantSilent(true)
}

func TestAStandbyWhoseAnswersOnlyTrickleCountsAsSilent(t *testing.T) {
	s, a, b := newPair(t)
	p := a.connect(1)
	for txn := range uint64(10) {
		p.waits(durable(lockOf(txn, 1, int64(txn))))
	}
	b.stopped = true
	for range standbyPatience / (100 * ms) {
		s.deliver(s.mail[0])
		s.mail = s.mail[1:]
		s.pass(100*ms, p)
	}
	s.wantSilent(true)
}

// callOffAfterTheFreeze has a move from a to its standby fail, because one of the two stops hearing as the shard freezes.
func (s *site) callOffAfterTheFreeze(a, standby, deaf *node) {
	s.Helper()
	epoch := s.record.Epoch
	s.record.Next = standby.name
	s.record.Revision++
	s.stepUntil(func() bool { return a.shards[0].state == frozen })
	deaf.deaf = true
	if s.pass(frozenPatience + probeEvery); s.record.Owner != a.name || s.record.Epoch != epoch+1 {
		s.Fatalf("the record is %+v, want the next epoch at the same owner", s.record)
	}
	deaf.deaf = false
	s.wantStandby(standby.name)
}

func TestAStandbyOutlastsAMoveToItThatIsCalledOffAfterTheFreeze(t *testing.T) {
	for deaf := range 2 {
		for name, then := range map[string]func(s *site, p *peer, b *node){
			"the owner fails at once": func(s *site, _ *peer, _ *node) { s.failover() },
			"the owner fails later": func(s *site, p *peer, b *node) {
				p.ok(resumeOf(1))
				s.pass(probeEvery)
				s.ok(p, lockOf(1, 2, 2))
				s.failover()
				b.connect(2).gets(wire.Status_CONFLICT, inManner(wire.Manner_NO_WAIT, lockOf(1, 1, 2)))
			},
			"the move is repeated": func(s *site, _ *peer, b *node) { s.pass(probeEvery); s.move(b) },
		} {
			t.Run(fmt.Sprintf("node %d is deaf, and %s", deaf, name), func(t *testing.T) {
				s, a, b := newPair(t)
				p := a.connect(1)
				s.ok(p, durable(lockOf(1, 1, 1)))
				s.callOffAfterTheFreeze(a, b, s.nodes[deaf])
				then(s, p, b)
				b.wantLost(1, []uint64{1})
			})
		}
	}
}

func TestASilentStandbyStaysHoweverMuchIsQueuedForIt(t *testing.T) {
	s := newSite(t, Config{Memory: held.NewMemory(2 * mostQueued)}, Config{})
	s.name(s.nodes[1])
	a, b := s.nodes[0], s.nodes[1]
	p, keys := a.connect(1), span(0, 2000)
	s.ok(p, durable(lockOf(1, 1, -1)))
	a.deaf = true
	for call := uint64(2); call < 3*mostQueued/(8*2000); call++ {
		p.send(lockOf(1, call, keys...))
		p.send(&wire.Request{Op: wire.Op_UNDO, Txn: 1, Call: call, LastCall: call})
	}
	s.settle()
	s.wantStandby("B")
	s.failover()
	b.wantLost(1, []uint64{1})
}

func TestACallIsRefusedIfItsCopyWouldNotFitInLockMemory(t *testing.T) {
	memory := held.NewMemory(128 << 10)
	s := newSite(t, Config{Memory: memory}, Config{})
	s.name(s.nodes[1])
	p := s.nodes[0].connect(1)
	s.ok(p, durable(lockOf(1, 1, 1)))
	var keys []keyspace.Key
	for i := range byte(15) {
		keys = append(keys, keyspace.Bytes(bytes.Repeat([]byte{i}, 1000)))
	}
	memory.Reserve(memory.Limit() - memory.Used() - 28<<10)
	call := p.send(with(lockOf(1, 2), func(r *wire.Request) { r.Keys = keyspace.Pack(nil, keys) }))
	s.settle()
	if s.wantStandby("B"); p.answer(call).GetStatus() != wire.Status_OVER_MEMORY {
		t.Errorf("it got %v", p.answer(call))
	}
}

func TestAnOwnerWhoseLockMemoryIsFullKeepsItsStandby(t *testing.T) {
	s, a, _ := newPair(t)
	p, memory := a.connect(1), a.config.Memory
	s.ok(p, durable(lockOf(1, 1, 1)))
	memory.Reserve(memory.Limit() - memory.Used())
	s.ok(p, releaseOf(1))
	s.wantStandby("B")
}

func TestWhatWaitsForASilentStandbyTakesNoMemoryThatIsNotThere(t *testing.T) {
	const each = 200
	s, a, b := newPair(t)
	p, memory := a.connect(1), a.config.Memory
	var all, ended, calls []uint64
	for txn := uint64(1); txn <= each; txn++ {
		s.ok(p, durable(lockOf(txn, 1, int64(txn))))
		s.ok(p, lockOf(each+txn, 1, int64(each+txn)))
		s.ok(p, lockOf(2*each+txn, 1, int64(2*each+txn)))
	}
	a.deaf = true
	memory.Reserve(memory.Limit() - memory.Used())
	for txn := uint64(1); txn <= each; txn++ {
		calls = append(calls, p.send(releaseOf(txn)))
		p.send(&wire.Request{Op: wire.Op_MIRROR, Txn: each + txn})
		p.send(&wire.Request{Op: wire.Op_MIRROR, Txn: 2*each + txn})
		calls = append(calls, p.send(&wire.Request{Op: wire.Op_UNDO, Txn: each + txn, Call: 2, LastCall: 2}))
		p.send(&wire.Request{Op: wire.Op_UNDO, Txn: 2*each + txn, Call: 2, LastCall: 2})
		s.ok(p, releaseOf(2*each+txn)) // the standby has never heard of it
		all, ended = append(all, txn, each+txn, 2*each+txn), append(ended, txn, 2*each+txn)
	}
	if st := a.shards[0].streamTo("B"); st == nil || st.unpaid > 2*entryBytes {
		t.Fatalf("the stream is %+v", st)
	}
	for _, call := range calls {
		p.wantGranted(call, false)
	}
	a.deaf = false
	s.pass(2*probeEvery, p)
	for _, call := range calls {
		p.wantGranted(call, true)
	}
	s.wantStandby("B")
	s.failover()
	b.wantLost(1, all, ended...)
}

func TestABranchThatIsBeingCopiedCanBeReleasedThoughLockMemoryIsFull(t *testing.T) {
	s, a, _ := newPair(t)
	p, memory := withBudget(a.rig, 1<<20).connect(1), a.config.Memory
	s.lockMany(p, 1, 100)
	memory.Reserve(memory.Limit() - memory.Used())
	p.send(&wire.Request{Op: wire.Op_MIRROR, Txn: 1})
	s.ok(p, releaseOf(1))
}

func TestAnOwnerWhoseLockMemoryIsFullReplacesASilentStandby(t *testing.T) {
	s := newSite(t, Config{}, Config{}, Config{})
	a, b, c := s.nodes[0], s.nodes[1], s.nodes[2]
	s.name(b)
	p, memory := withBudget(a.rig, 1<<20).connect(1), a.config.Memory
	s.lockMany(p, 1, 20)
	s.ok(p, prepareOf(p, 1))
	b.stopped = true
	memory.Reserve(memory.Limit() - memory.Used())
	s.name(c)
	s.failover()
	c.wantLost(1, []uint64{1})
}

func TestACrowdedNodeKeepsACopyThatHasPreparedLocks(t *testing.T) {
	memory := held.NewMemory(4 << 20)
	s := newSite(t, Config{}, Config{Memory: memory})
	s.name(s.nodes[1])
	p := withBudget(s.nodes[0].rig, 1<<20).connect(1)
	s.lockMany(p, 1, 20)
	s.ok(p, prepareOf(p, 1))
	memory.Reserve(memory.Limit() * 4 / 5)
	s.pass(2*probeIdleEvery, p)
	s.wantStandby("B")
}

func prepareOf(p *peer, txn uint64) *wire.Request {
	return &wire.Request{Op: wire.Op_PREPARE, Txn: txn, Prepared: &wire.Prepared{Step: wire.Prepared_LIST, Name: "a", Txn: p.id(txn).Wire()}}
}

func TestACandidateThatHasDroppedItsCopyIsNotNamedOnItsEarlierAnswers(t *testing.T) {
	s := newSite(t, Config{}, Config{})
	a, b := s.nodes[0], s.nodes[1]
	s.ok(a.connect(1), durable(lockOf(1, 1, 1)))
	s.record.Candidate = b.name
	s.record.Revision++
	b.stopped = true
	s.settle()
	a.stopped, b.stopped = true, false
	s.settle()
	s.write(Record{Revision: s.record.Revision, Owner: a.name, Epoch: s.record.Epoch})
	s.propose(b, nil)
	a.stopped = false
	s.steer(a)
	s.settle()
	s.wantStandby("")
}

func TestAFrozenShardNamesNoCandidateThatHasDroppedItsCopy(t *testing.T) {
	s := newSite(t, Config{}, Config{}, Config{})
	a, b, c := s.nodes[0], s.nodes[1], s.nodes[2]
	s.ok(a.connect(1), durable(lockOf(1, 1, 1)))
	s.noEtcd = true
	s.propose(b, c)
	a.adrift = true
	s.write(Record{Revision: s.record.Revision, Owner: a.name, Epoch: s.record.Epoch})
	s.propose(b, nil)
	a.adrift = false
	s.restoreEtcd()
	s.wantStandby("")
}

// B hears late that it was to be the owner. By then A has the shard back, and has named B as its standby.
func TestAStandbyKeepsItsCopyThoughAnOlderRecordGivesItTheShard(t *testing.T) {
	s, a, b := newPair(t)
	p := a.connect(1)
	s.ok(p, durable(lockOf(1, 1, 1)))
	b.stale = true
	s.move(b)
	old := s.record
	s.write(old.Failover(""))
	s.name(b)
	b.Steer(0, s.self(b), old, b.now)
	b.stale = false
	s.settle()
	if s.failover(); !slices.Equal(b.contents(), a.contents()) || len(b.contents()) == 0 {
		t.Errorf("the owner had %q, and its standby takes over with %q", a.contents(), b.contents())
	}
}
