package held

import (
	"slices"
	"testing"

	"rowlock/internal/core/keyspace"
)

func (r *rig) stageAll(h *Holding, mode keyspace.Mode, keys []keyspace.Key) {
	for frame := range slices.Chunk(keys, 1500) {
		r.Stage(h, &r.ask, mode, frame)
	}
}

func TestDraftsDoNotCountKeysThatARangeHasAbsorbedSince(t *testing.T) {
	const n = 3000
	r := newRig(plenty, usualLimits)
	b := r.Begin()
	expect(t, r.lock(b, shared, keysFrom(0, n, 1)...), Fits)
	expect(t, r.lockRange(b, shared, 0, n), Fits)
	h := b.Holding(testTable)
	r.ask = Ask{Call: 3, Floor: 2} // the range's call has yet to return
	r.Prepare(h, &r.ask)
	r.stageAll(h, exclusive, keysFrom(0, n, 1))
	must(t, r.ask.Claims[0].IsDrafted(), "the call has no drafts")
	r.Prepare(h, &Ask{Call: 4, Floor: 3})
	expect(t, r.finish(h), Fits)
	must(t, h.Entries() == n+2, "it has %d entries", h.Entries())
	checkStore(t, r.Store, []*Branch{b}, 0)
}

func TestFoldedDraftsWeighEachKeyOnce(t *testing.T) {
	const n = keyspace.LeastBudget + 5000
	r := newRig(plenty, usualLimits)
	b := r.Begin()
	expect(t, r.lock(b, shared, keysFrom(0, n/2, 2)...), Fits)
	h, _ := r.begin(b, testTable)
	r.stageAll(h, exclusive, keysFrom(0, n, 1))
	expect(t, r.finish(h), Fits)
	must(t, h.Coarsened() && b.Weight() == n, "it weighs %d", b.Weight())
	checkStore(t, r.Store, []*Branch{b}, 0)
}

// An exclusive key that has a weaker record counts again, since the range stands for that too.
func TestAReplacementWeighsTheExclusiveKeysThatItLeaves(t *testing.T) {
	const n, noKeyUpdate = 40_000, keyspace.NoKeyUpdate
	withAndWithoutPacking(t, func(t *testing.T, newRig rigMaker) {
		r := newRig(plenty, Limits{Budget: n + 10})
		b := r.Begin()
		expect(t, r.lock(b, shared, key(-1), key(0), key(1), key(3)), Fits)
		r.lockInCalls(t, b, noKeyUpdate, keysFrom(0, n, 2))
		expect(t, r.lock(b, exclusive, key(-1), key(0), key(1), key(2), key(5)), Fits)
		expect(t, r.lock(b, noKeyUpdate, key(7)), Fits)
		expect(t, r.lock(b, noKeyUpdate, key(9)), Fits)
		finishWork(r.Store)
		h, had := b.Holding(testTable), b.Weight()
		must(t, h.Packed() == (h.pack(exclusive.Index()) != nil), "the exclusive keys are not packed")
		expect(t, r.lock(b, noKeyUpdate, keysFrom(11, 20, 2)...), Fits)
		must(t, h.Coarsened() && b.Weight() == had+20+3, "it has come from a weight of %d to %d", had, b.Weight())
	})
}
