package owner

import (
	"errors"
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

// newReceiver returns a node that has no shard, and whose clock is far from the sender's.
func newReceiver(t *testing.T, config Config) *rig {
	r := newRig(t, config)
	r.Drop(0, r.now)
	r.now = r.now.Add(10 * time.Minute)
	return r
}

func (r *rig) nextBatch() (*wire.Changes, Lag) {
	r.Helper()
	batch, lag, err := r.NextChanges(0, r.now)
	r.must(err)
	return batch, lag
}

// copyUntil returns how many bytes that has taken.
func (r *rig) copyUntil(until Lag, to *rig) (bytes int) {
	r.Helper()
	for {
		batch, lag := r.nextBatch()
		complete, err := to.TakeChanges(batch, to.now)
		if r.must(err); complete != (lag == Complete) {
			r.Fatalf("the copy is complete: %v, with a lag of %d", complete, lag)
		}
		if bytes += batch.SizeVT(); lag == until {
			return bytes
		}
	}
}

// finishMove returns how many bytes were sent while the shard was frozen.
func (r *rig) finishMove(to *rig) int {
	r.Helper()
	r.must(r.Freeze(0, r.now))
	bytes := r.copyUntil(Complete, to)
	r.wantCopiedTo(to)
	r.Drop(0, r.now)
	to.open(0, true)
	return bytes
}

func (r *rig) move(to *rig) {
	r.Helper()
	r.must(r.BeginStream(0, r.now))
	r.copyUntil(CaughtUp, to)
	r.finishMove(to)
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
		from, to := withBudget(newRig(t, Config{}), 4), newReceiver(t, Config{})
		p, calls := from.connect(1), map[uint64]uint64{}
		for step := range 120 {
			txn := 1 + random.Uint64N(5)
			switch n := random.IntN(20); {
			case step == 30:
				from.must(from.BeginStream(0, from.now))
			case n == 0 && step > 30:
				from.copyUntil(CaughtUp, to)
				from.wantCopiedTo(to)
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
		from.finishMove(to)
		from.wantNothingLeft(p)
		to.wantNothingLeft()
	}
}

func TestAShardIsFrozenOnlyForWhatCameAfterItWasCopied(t *testing.T) {
	const calls, each = 200, 1000
	from, to := withBudget(newRig(t, Config{}), 2*calls*each), newReceiver(t, Config{})
	p := from.connect(1)
	for call := range int64(calls) {
		p.ok(lockOf(1, uint64(call+1), span(call*each, each)...))
	}
	from.must(from.BeginStream(0, from.now))
	batch, lag := from.nextBatch()
	if _, err := to.TakeChanges(batch, to.now); err != nil || lag != Behind {
		t.Fatalf("the first batch left a lag of %d: %v", lag, err)
	}
	// These change records that the image has sent, and some that it has yet to.
	p.ok(&wire.Request{Op: wire.Op_UNDO, Txn: 1, Call: 1, LastCall: calls, InTable: true, Keys: packed(3, calls*each-1)})
	p.ok(lockOf(1, calls+1, -1))
	from.copyUntil(CaughtUp, to)
	p.ok(lockOf(2, 1, -2))
	if bytes := from.finishMove(to); bytes > 200 {
		t.Errorf("%d bytes were sent while it was frozen", bytes)
	}
}

func TestAMoveCarriesWhatIsLeftOfEachLease(t *testing.T) {
	from, to := newRig(t, Config{}), newReceiver(t, Config{})
	dead, live := from.connect(1), from.connect(2)
	dead.ok(lockOf(1, 1, 5))
	live.ok(lockOf(1, 1, 6))
	from.must(from.BeginStream(0, from.now))
	from.copyUntil(CaughtUp, to)
	from.pass(time.Second, live)
	from.finishMove(to)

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
	from, to := newRig(t, Config{}), newReceiver(t, Config{})
	victim := from.connect(1)
	victim.ok(lockOf(1, 1, 5))
	from.Kill(victim.id(1), "why", from.now)
	from.pass(300*ms, victim)
	from.move(to)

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
	from, to := newRig(t, Config{}), newReceiver(t, Config{})
	victim := from.connect(1)
	victim.ok(lockOf(1, 1, 5))
	from.Kill(victim.id(1), "why", from.now)
	from.must(from.BeginStream(0, from.now))
	batch, _ := from.nextBatch()
	from.pass(500*ms, victim)
	_, err := to.TakeChanges(batch, to.now)
	from.must(err)
	from.finishMove(to)

	other := to.connect(2)
	call := other.waits(lockOf(1, 1, 5))
	to.pass(wire.VictimGrace-490*ms, other)
	other.wantGranted(call, true)
}

func TestABatchThatIsOutOfTurnLeavesTheCopyAsItWas(t *testing.T) {
	from, to := newRig(t, Config{}), newReceiver(t, Config{})
	p := from.connect(1)
	p.ok(lockOf(1, 1, 5))
	from.must(from.BeginStream(0, from.now))
	abandoned, _ := from.nextBatch()
	p.ok(lockOf(2, 1, 6))
	from.must(from.BeginStream(0, from.now))
	first, _ := from.nextBatch()
	from.must(from.Freeze(0, from.now))
	last, _ := from.nextBatch()

	for i, step := range []struct {
		batch           *wire.Changes
		taken, complete bool
	}{{last, false, false}, {first, true, false}, {first, false, false}, {abandoned, false, false}, {last, true, true}, {abandoned, false, true}, {first, false, true}} {
		if complete, err := to.TakeChanges(step.batch, to.now); (err == nil) != step.taken || complete != step.complete {
			t.Fatalf("step %d: complete %v, %v", i, complete, err)
		}
		if !step.complete && to.Open(0, 2, true, to.now) == nil {
			t.Fatalf("step %d: a part of the shard was opened", i)
		}
	}
	from.wantCopiedTo(to)
}

func TestACopyThatDoesNotFitIsGivenUpWhole(t *testing.T) {
	from, to := withBudget(newRig(t, Config{}), 1<<20), newReceiver(t, Config{Memory: held.NewMemory(256 << 10)})
	p := from.connect(1)
	for call := range int64(50) {
		p.ok(lockOf(1, uint64(call+1), span(call*1000, 1000)...))
	}
	from.must(from.BeginStream(0, from.now))
	batch, _ := from.nextBatch()
	if _, err := to.TakeChanges(batch, to.now); !errors.Is(err, errNoRoom) || to.config.Memory.Used() != 0 {
		t.Fatalf("got %v, and %d bytes are charged", err, to.config.Memory.Used())
	}
}

func TestAStreamThatNobodyReadsFailsAndItsShardServesOn(t *testing.T) {
	from := newRig(t, Config{})
	p := from.connect(1)
	p.ok(lockOf(1, 1, -1))
	from.must(from.BeginStream(0, from.now))
	from.nextBatch()
	keys := span(0, 2000)
	for call := uint64(2); call < 2+mostQueued/(8*2000); call++ {
		p.replies = nil
		p.ok(lockOf(1, call, keys...))
		p.ok(&wire.Request{Op: wire.Op_UNDO, Txn: 1, Call: call, LastCall: call})
	}
	if _, _, err := from.NextChanges(0, from.now); err == nil || err.Error() != tooFarBehind {
		t.Fatalf("got %v", err)
	}
	p.ok(releaseOf(1))
	from.wantNothingLeft(p)
}
