package owner

import (
	"slices"
	"testing"
	"time"

	"rowlock/internal/core/held"
	"rowlock/internal/core/locktable"
	"rowlock/internal/net/wire"
)

func (r *rig) connectPatiently(number int) *peer {
	return (&peer{rig: r, number: number, generation: 1, lease: time.Minute}).hello("", 0)
}

// wantShadows requires that those of these calls are the only waits in the shard.
func (r *rig) wantShadows(want ...uint64) {
	r.Helper()
	var calls []uint64
	r.Txns(0, func(b *locktable.Branch) {
		for w := range b.Waits {
			if calls = append(calls, w.Call); w.Manner != wire.Manner_SHADOW {
				r.Fatalf("call %d waits in manner %v", w.Call, w.Manner)
			}
		}
	})
	if !slices.Equal(calls, want) {
		r.Fatalf("the calls %v have shadows, want %v", calls, want)
	}
}

func TestAWaitIsAShadowInEachEpochUntilItsClientWithdrawsIt(t *testing.T) {
	from := newRig(t, Config{})
	holder, patient, hasty := from.connectPatiently(1), from.connectPatiently(2), from.connect(3)
	holder.ok(lockOf(1, 1, 1))
	hasty.waits(lockOf(1, 9, 1))
	patient.waits(lockOf(1, 2, 1, 2))
	patient.waits(lockOf(1, 3, 1))
	patient.ok(&wire.Request{Op: wire.Op_UNDO, Txn: 1, Call: 3, LastCall: 3})
	from.must(from.Freeze(0, from.now))
	from.open(0, true)
	from.wantShadows(9, 2)
	hasty.ok(resumeOf(1))
	hasty.ok(releaseOf(1))

	to := from.moveTo(256 << 20)
	holder = to.connectPatiently(1)
	holder.ok(releaseOf(1))
	holder.ok(lockOf(2, 1, 1, 2)) // the shadow has neither been granted these nor reserved them
	to.wantShadows(2)

	patient = to.connectPatiently(2)
	patient.ok(resumeOf(1))
	to.wantShadows(2) // it may fail before it has repeated its call
	patient.ok(&wire.Request{Op: wire.Op_UNDO, Txn: 1, Call: 2, LastCall: 2})
	to.wantShadows()
	to.wantNothingLeft(holder, patient)
}

func TestAFreezeCarriesOnlySoManyWaitsAndKeys(t *testing.T) {
	r := newRig(t, Config{})
	holder, patient := r.connectPatiently(1), r.connectPatiently(2)
	holder.ok(lockOf(1, 1, 1))
	patient.waits(lockOf(1, 2, span(1, mostCarriedKeys+1)...))
	var want []uint64
	for call := range uint64(2 * mostCarriedWaits) {
		patient.waits(lockOf(1, 3+call, 1))
		want = append(want, 3+call)
	}
	r.must(r.Freeze(0, r.now))
	r.open(0, true)
	r.wantShadows(want[:mostCarriedWaits]...)
	r.wantNothingLeft(holder, patient)
}

func TestAWaitWhoseKeysHaveBeenFoldedIsCarried(t *testing.T) {
	r := withBudget(newRig(t, Config{}), 3)
	holder, waiter := r.connect(1), r.connect(2)
	holder.ok(lockOf(1, 1, 3))
	id := waiter.send(with(lockOf(1, 2, 1, 2, 4, 5), func(q *wire.Request) { q.More = true }))
	waiter.waits(with(lockOf(1, 2, 6), func(q *wire.Request) { q.Id, q.Frame = id, 1 }))
	r.must(r.Freeze(0, r.now))
	r.open(0, true)
	r.wantShadows(2)
	r.wantNothingLeft(holder, waiter)
}

// Its Wait is used again, and the next call must not find it half filled.
func TestAShadowThatFindsNoRoomLeavesNothingBehind(t *testing.T) {
	for room := int64(0); room < 4000; room += 50 {
		memory := held.NewMemory(1 << 20)
		r := newRig(t, Config{Memory: memory})
		holder, waiter := r.connect(1), r.connect(2)
		holder.ok(lockOf(1, 1, 1))
		waiter.waits(lockOf(1, 2, 1))
		r.must(r.Freeze(0, r.now))
		others := memory.Left() - room
		memory.Reserve(others)
		r.open(0, true)
		memory.Free(others)

		holder.ok(resumeOf(1))
		call := waiter.waits(lockOf(2, 1, 1))
		holder.ok(releaseOf(1))
		waiter.wantGranted(call, true)
		holder.gets(wire.Status_CONFLICT, inManner(wire.Manner_NO_WAIT, lockOf(2, 1, 1)))
	}
}

func TestAShadowOutlastsTheFirstFramesOfTwoRequestsThatWouldReplaceIt(t *testing.T) {
	r := newRig(t, Config{})
	p := r.connectPatiently(1)
	p.waits(with(lockOf(1, 2, 1, 2), func(q *wire.Request) { q.Manner = wire.Manner_SHADOW }))
	for range 2 {
		p.waits(with(lockOf(1, 2, 1), func(q *wire.Request) { q.More = true }))
	}
	r.must(r.Freeze(0, r.now))
	r.open(0, true)
	r.wantShadows(2)
}
