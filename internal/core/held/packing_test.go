package held

import (
	"math"
	"testing"
	"time"

	"rowlock/internal/clock"
	"rowlock/internal/core/keyspace"
	"rowlock/internal/net/wire"
	"rowlock/lab/sim/meter"
	"rowlock/lab/workload"
)

// scattered returns the keys of n rows of a settlement in random order.
func scattered(kind workload.KeyKind, from, n int) []keyspace.Key {
	keys := keysFrom(from, n, 1)
	for i, k := range keys {
		keys[i] = workload.Scatter{Kind: kind, Rows: settledRows}.Key(k)
	}
	keyspace.Sort(keys)
	return keys
}

func (r *rig) settle(t *testing.T, b *Branch, mode keyspace.Mode, kind workload.KeyKind, rows, callSize int) {
	for from := 0; from < rows; from += callSize {
		expect(t, r.lock(b, mode, scattered(kind, from, callSize)...), Fits)
		finishWork(r.Store)
	}
}

func TestScatteredKeysTakeFewBytes(t *testing.T) {
	const rows = 100_000 // so few share less than 8M do, and take up to two bytes more each
	for kind, most := range map[workload.KeyKind]int64{workload.AnyInts: 14, workload.Bytes16: 24, workload.Text36: 46} {
		for _, callSize := range []int{1, 200} {
			r := newRig(plenty, Limits{Budget: rows})
			r.settle(t, r.Begin(), exclusive, kind, rows, callSize)
			must(t, r.Bytes() <= most*rows, "keys of kind %s in calls of %d take %d bytes", kind, callSize, r.Bytes())
		}
	}
}

func TestIdleTimeLeavesAGrantNothingToPack(t *testing.T) {
	const rows, callSize = 30_000, 1000
	r := newRig(plenty, Limits{Budget: mostEntries})
	b := r.Begin()
	r.settle(t, b, exclusive, workload.Bytes16, rows, callSize)
	h := b.Holding(testTable)
	packedKeys := func() int {
		entries, _ := h.packing.set.Count(exclusive)
		return entries
	}
	for r.HasOffered() {
		had := packedKeys()
		r.PackIdly()
		must(t, packedKeys()-had <= 2*defaultSlice/packWork, "one slice packs %d keys", packedKeys()-had)
		checkHolding(t, h)
	}
	must(t, packedKeys() == rows-callSize, "idle time has packed %d keys", packedKeys())
	r.lock(b, exclusive, scattered(workload.Bytes16, rows, callSize)...)
	must(t, packedKeys() == rows-callSize && r.HasOffered(), "after the next grant %d keys are packed", packedKeys())
}

func TestPackedLocksAreLongWhenRecordsWouldBe(t *testing.T) {
	const calls, pause = 1000, 300 * time.Microsecond
	grantedAt := func(call uint64) clock.Time { return clock.Time(1).Add(time.Duration(call) * pause) }
	r := newRig(plenty, usualLimits)
	r.sizes.pack = 1
	b := r.Begin()
	for i := range calls {
		h, _ := r.begin(b, testTable)
		r.ask.Claims = []Claim{{Mode: exclusive, Keys: keysFrom(i, 1, 1)}}
		r.Plan(h, &r.ask, &r.plan)
		r.Grant(h, &r.ask, &r.plan, grantedAt(r.calls))
	}
	now, standby := grantedAt(calls), newRig(plenty, usualLimits)
	copied, _, _, _ := standby.Open(standby.Begin(), testTable)
	for image := b.Image(now); copied.Entries() < calls; {
		expect(t, standby.Apply(copied, image.Next(), now), Fits)
	}
	for _, h := range []*Holding{b.Holding(testTable), copied} {
		must(t, h.Packed() && len(h.packing.marks) < 110, "it has %d marks", len(h.packing.marks))
		for l := range h.Locks {
			late := l.Since.Sub(grantedAt(l.Call))
			must(t, late >= 0 && (late < time.Millisecond || now.Sub(l.Since) >= wire.LongAfter), "the lock of call %d is dated %v late", l.Call, late)
		}
	}
}

func TestLargePackedHoldingIsChangedWithoutALookAtEachKey(t *testing.T) {
	const rows, callSize = 200_000, 10
	metered(t, func() {
		for name, step := range map[string]func(r *rig, h *Holding){
			"a bystander's range": func(r *rig, _ *Holding) { expect(t, r.lockRange(r.Begin(), exclusive, 5, 5), Fits) },
			"an image":            func(_ *rig, h *Holding) { h.Branch.Image(1) },
			"a release":           func(r *rig, h *Holding) { r.Release(h.Branch) },
			"a rollback": func(r *rig, h *Holding) {
				r.Undo(h, rows/callSize/2+1, math.MaxUint64, nil)
				must(t, h.Entries() == rows/2, "%d entries are left", h.Entries())
			},
			"a coarsening that leaves a shared key": func(r *rig, h *Holding) {
				r.config.Limits = func(keyspace.Table) Limits { return usualLimits }
				expect(t, r.lock(h.Branch, exclusive, key(1)), Fits)
				must(t, h.Entries() == 3, "%d entries are left", h.Entries())
			},
		} {
			r := newRig(plenty, Limits{Budget: mostEntries})
			b := r.Begin()
			r.settle(t, b, shared, workload.AnyInts, rows, callSize)
			r.settle(t, b, exclusive, workload.AnyInts, rows, 1000)
			r.lock(b, shared, keyspace.Word(math.MaxUint64))
			finishWork(r.Store)
			if work := meter.Count(func() { step(r, b.Holding(testTable)) }); work > meter.Bound {
				t.Errorf("%s does %d units of work", name, work)
			}
		}
	})
}

func TestASliceOfPackedKeysLeavesLaterRecordsAlone(t *testing.T) {
	r := newRig(plenty, usualLimits)
	r.sizes.pack, r.sizes.looks = 1, 2*looksPerPackedKey
	b := r.Begin()
	r.lock(b, keyspace.KeyShare, keysFrom(2, 4, 2)...)
	r.lock(b, shared, key(1), key(2), key(20))
	h, _ := r.begin(b, testTable)
	r.ask.Floor, r.ask.Claims = 2, []Claim{{Form: Explicit, Mode: exclusive, Range: keyspace.Range{Lo: key(0), Hi: key(9)}}}
	expect(t, r.finish(h), Fits)
	for r.begin(b, testTable); r.OutOfLooks(); r.begin(b, testTable) {
		checkHolding(t, h)
	}
	must(t, h.Entries() == 3 && b.Weight() == 8, "%d entries are left, and weigh %d", h.Entries(), b.Weight())
}
