package owner

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"rowlock/internal/core/held"
	"rowlock/internal/core/keyspace"
	"rowlock/internal/core/locktable"
	"rowlock/internal/net/wire"
)

// newMove returns a site whose first node is to hand its shard to the second.
func newMove(t *testing.T) (_ *site, from, to *node) {
	s := newSite(t, Config{}, Config{})
	return s, s.nodes[0], s.nodes[1]
}

// beginMove has the owner stream its shard, and keeps it from the freeze until finishMove.
func (s *site) beginMove() {
	s.record.Next = "B"
	s.record.Revision++
	s.steer(s.nodes[0])
	s.nodes[0].adrift = true
}

func (s *site) finishMove() {
	s.Helper()
	from, to := s.nodes[0], s.nodes[1]
	from.adrift = false
	s.stepUntil(func() bool { return s.record.Owner == to.name })
	from.wantCopiedTo(to.rig)
	s.settle()
}

func (r *rig) contents() (lines []string) {
	r.Txns(0, func(b *locktable.Branch) {
		lines = append(lines, fmt.Sprint(b.ID, b.Label, b.Priority, b.Born, b.Doomed(), b.Held.Weight()))
		for _, h := range b.Held.Holdings() {
			for l := range h.Locks {
				lines = append(lines, fmt.Sprint(b.ID, h.Table.ID, l.Form, l.Mode, l.Keys, l.Call))
			}
		}
	})
	slices.Sort(lines)
	return lines
}

func (r *rig) wantCopiedTo(to *rig) {
	r.Helper()
	if ours, theirs := r.contents(), to.contents(); !slices.Equal(ours, theirs) {
		r.Fatalf("the owner has %d lines and the copy %d:\n%q\n%q", len(ours), len(theirs), ours[:min(len(ours), 30)], theirs[:min(len(theirs), 30)])
	}
}

func withBudget(r *rig, budget int) *rig {
	r.SetLimits(func(keyspace.Table) held.Limits { return held.Limits{Budget: budget} })
	return r
}

func TestACopyFollowsEveryChangeOfItsShard(t *testing.T) {
	for seed := range uint64(200) {
		random := rand.New(rand.NewPCG(seed, 0))
		s, from, to := newMove(t)
		p, calls := withBudget(from.rig, 4).connect(1), map[uint64]uint64{}
		for step := range 120 {
			txn := 1 + random.Uint64N(5)
			switch n := random.IntN(20); {
			case step == 30:
				s.beginMove()
			case n == 0 && step > 30:
				from.shards[0].lock(from.now)
				from.shards[0].beginPass(from.shards[0].streams[0]) // for the branches that have begun since
				from.shards[0].unlock()
				s.settle()
				from.wantCopiedTo(to.rig)
			case n == 1:
				from.Kill(p.id(txn), "why", from.now)
				from.pass(time.Duration(random.IntN(2))*time.Second, p)
			case n <= 3:
				p.send(releaseOf(txn))
			case n <= 6:
				p.send(&wire.Request{Op: wire.Op_UNDO, Txn: txn, Call: 1 + random.Uint64N(calls[txn]+1), LastCall: calls[txn]})
			default:
				calls[txn]++
				lock := lockOf(txn, calls[txn], span(random.Int64N(60), 2)...)
				lock.Table, lock.Mode, lock.Shape = random.Uint64N(2), 1+random.Uint32N(4), wire.Shape(random.IntN(5)/4)
				lock.Label, lock.Priority, lock.Born = fmt.Sprint("label ", txn), int64(txn), int64(seed)
				p.send(lock)
			}
		}
		s.finishMove()
		s.wantNothingLeft(p)
	}
}

func TestAShardIsFrozenOnlyForWhatCameAfterItWasCopied(t *testing.T) {
	const calls, each = 200, 1000
	s, from, _ := newMove(t)
	p := withBudget(from.rig, 2*calls*each).connect(1)
	for call := range int64(calls) {
		p.ok(lockOf(1, uint64(call+1), span(call*each, each)...))
	}
	s.beginMove()
	if from.pass(0); len(s.mail) == 0 || from.shards[0].streams[0].phase != filling {
		t.Fatal("the image is not under way")
	}
	// These change records that the image has sent, and some that it has yet to.
	p.ok(&wire.Request{Op: wire.Op_UNDO, Txn: 1, Call: 1, LastCall: calls, InTable: true, Keys: packed(3, calls*each-1)})
	p.ok(lockOf(1, calls+1, -1))
	s.settle()
	p.ok(lockOf(2, 1, -2))
	if s.finishMove(); s.frozenBytes > 200 {
		t.Errorf("%d bytes were sent while it was frozen", s.frozenBytes)
	}
}

func TestAMoveCarriesWhatIsLeftOfEachLease(t *testing.T) {
	s, from, to := newMove(t)
	dead, live := from.connect(1), from.connect(2)
	dead.ok(lockOf(1, 1, 5))
	live.ok(lockOf(1, 1, 6))
	s.beginMove()
	s.settle()
	from.pass(time.Second, live)
	s.finishMove()

	other := to.connect(3)
	forDead, forLive := other.waits(lockOf(1, 1, 5)), other.waits(lockOf(2, 1, 6))
	to.pass(wire.DefaultLease-time.Second, other)
	other.wantGranted(forDead, false)
	to.pass(2*reapGrace, other)
	other.wantGranted(forDead, true)
	back := to.connect(2)
	if lost := back.ok(resumeOf(1)).Lost; len(lost) > 0 {
		t.Fatalf("the live client has lost %v", lost)
	}
	to.pass(time.Minute, other, back)
	other.wantGranted(forLive, false)
}

func TestAMoveCarriesAVictimsVerdictAndDeadline(t *testing.T) {
	s, from, to := newMove(t)
	victim := from.connect(1)
	victim.ok(lockOf(1, 1, 5))
	from.Kill(victim.id(1), "why", from.now)
	from.pass(300*ms, victim)
	s.move(to)

	back, other := to.connect(1), to.connect(2)
	back.ok(resumeOf(1))
	if notice := back.only(wire.Kind_VICTIM); notice.Text != "why" {
		t.Fatalf("got %v", notice)
	}
	call := other.waits(lockOf(1, 1, 5))
	to.pass(wire.VictimGrace-310*ms, back, other)
	other.wantGranted(call, false)
	to.pass(20*ms, back, other)
	other.wantGranted(call, true)
}

func TestASlowBatchDoesNotLengthenAVictimsTime(t *testing.T) {
	s, from, to := newMove(t)
	victim := from.connect(1)
	victim.ok(lockOf(1, 1, 5))
	from.Kill(victim.id(1), "why", from.now)
	s.beginMove()
	from.pass(500*ms, victim) // the first batch is on its way
	s.finishMove()

	other := to.connect(2)
	call := other.waits(lockOf(1, 1, 5))
	to.pass(wire.VictimGrace-490*ms, other)
	other.wantGranted(call, true)
}

func TestABatchThatIsOutOfTurnLeavesTheCopyAsItWas(t *testing.T) {
	_, _, to := newMove(t)
	batch := func(stream, position, txn uint64) *wire.Changes {
		return &wire.Changes{
			Epoch: 1, Revision: 9, Stream: handedStream(1) + stream, Position: position, Last: position == 1,
			Entries: []*wire.Entry{{Txn: txn, Head: &wire.Head{}}},
		}
	}
	abandoned, first, last := batch(1, 0, 9), batch(2, 0, 1), batch(2, 1, 2)
	for i, step := range []struct {
		batch *wire.Changes
		has   int
	}{{last, 0}, {first, 1}, {first, 1}, {abandoned, 1}, {last, 2}, {abandoned, 2}, {first, 2}} {
		ack := to.TakeBatch(step.batch, nil, to.now)
		if len(to.contents()) != step.has || (ack == nil) != (step.batch == abandoned) || ack != nil && int(ack.Position) != step.has {
			t.Fatalf("step %d: the answer is %v, and the copy has %q", i, ack, to.contents())
		}
		if step.has < 2 && to.Open(0, 2, true, to.now) == nil {
			t.Fatalf("step %d: a part of the shard was opened", i)
		}
	}
	to.must(to.Open(0, 2, true, to.now))
}

func (s *site) wantMoveOff(epoch uint64) {
	s.Helper()
	if r := s.record; r.Owner != "A" || r.Epoch != epoch || r.Next != "" || s.nodes[1].config.Memory.Used() != 0 {
		s.Fatalf("the record is %+v, and the receiver is charged %d bytes", r, s.nodes[1].config.Memory.Used())
	}
}

func TestACopyThatDoesNotFitIsGivenUpWhole(t *testing.T) {
	s := newSite(t, Config{}, Config{Memory: held.NewMemory(256 << 10)})
	s.lockMany(withBudget(s.nodes[0].rig, 1<<20).connect(1), 1, 150)
	s.propose(nil, s.nodes[1])
	s.wantMoveOff(1)
}

func TestAStreamThatNobodyReadsFailsAndItsShardServesOn(t *testing.T) {
	s, from, _ := newMove(t)
	p := from.connect(1)
	p.ok(lockOf(1, 1, -1))
	s.beginMove()
	keys := span(0, 2000)
	for call := uint64(2); call < 2+mostQueued/(8*2000); call++ {
		p.replies = nil
		p.ok(lockOf(1, call, keys...))
		p.ok(&wire.Request{Op: wire.Op_UNDO, Txn: 1, Call: call, LastCall: call})
	}
	from.adrift = false
	s.settle()
	s.wantMoveOff(1)
	p.ok(releaseOf(1))
	s.wantNothingLeft(p)
}

func TestAnOwnerTakesTheNextEpochItselfIfItsReceiverFallsSilentAtTheFreeze(t *testing.T) {
	s, from, to := newMove(t)
	p := from.connect(1)
	p.ok(lockOf(1, 1, 1))
	s.beginMove()
	s.settle()
	from.adrift, to.deaf = false, true
	s.pass(frozenPatience)
	s.wantMoveOff(2)
	p.ok(releaseOf(1))
	s.wantNothingLeft(p)
}

func TestSmallChangesShareABatchBesidePreparedBranches(t *testing.T) {
	s, p, _ := newPreparedPair(t)
	const calls = 20
	for key := range int64(calls) {
		p.send(lockOf(1, 2+uint64(key), 100+key))
	}
	if len(s.mail) != fewBatches {
		t.Errorf("%d calls have sent %d batches before any answer", calls, len(s.mail))
	}
	s.settle()
	if keys := s.nodes[1].shards[0].named("a", "").weight(); keys != 1+calls {
		t.Errorf("the standby has %d keys", keys)
	}
}

func TestOnlyASingleEntryMakesABatchLongerThanItsBound(t *testing.T) {
	s, from, standby := newPair(t)
	p := withBudget(from.rig, 1<<20).connect(1)
	s.ok(p, durable(lockOf(1, 1, -1)))
	send, shared, alone := from.config.Send, 0, 0
	from.config.Send = func(to string, batch *wire.Changes) {
		bytes := 0
		for _, e := range batch.Entries {
			bytes += entryBytes + e.SizeVT()
		}
		if len(batch.Entries) > 1 {
			if shared++; bytes > batchBytes {
				t.Errorf("%d entries share a batch of %d bytes", len(batch.Entries), bytes)
			}
		} else if bytes > batchBytes {
			alone++
		}
		send(to, batch)
	}
	// Nothing is answered meanwhile, so the window fills and the rest is queued.
	for call := range uint64(100) {
		keys := make([]keyspace.Key, []int{3, 3, 3, 3, 9}[call%5])
		for i := range keys {
			keys[i] = keyspace.Bytes(noise(10*call+uint64(i), keyspace.MaxKeyLen))
		}
		keyspace.Sort(keys)
		p.send(with(durable(lockOf(1, call+2)), func(r *wire.Request) { r.Keys = keyspace.Pack(nil, keys) }))
	}
	s.settle()
	if from.wantCopiedTo(standby.rig); shared == 0 || alone == 0 {
		t.Errorf("%d batches were shared, and %d had one long entry", shared, alone)
	}
}
