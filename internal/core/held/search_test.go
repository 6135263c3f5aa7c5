package held

import (
	"math"
	"slices"
	"testing"

	"rowlock/internal/core/keyspace"
)

func TestWhatIsLargeIsFreeAtOnceAndGivenBackByWork(t *testing.T) {
	for name, free := range map[string]func(*rig, *Branch){
		"release":  func(r *rig, b *Branch) { r.Release(b) },
		"rollback": func(r *rig, b *Branch) { r.Undo(b.Holding(testTable), 2, math.MaxUint64, nil) },
	} {
		t.Run(name, func(t *testing.T) {
			r := newRig(plenty, usualLimits)
			b, other := r.Begin(), r.Begin()
			for i := range 10_000 {
				r.lock(b, exclusive, key(i))
			}
			before := r.Bytes()
			free(r, b)
			must(t, r.Busy() && r.Bytes() > before*9/10, "one step has freed %d bytes of %d", before-r.Bytes(), before)
			expect(t, r.lock(other, exclusive, key(1), key(5000)), Fits)
			expect(t, r.lockRange(other, exclusive, 1, 10_000), Fits)
			finishWork(r.Store)
			must(t, r.Bytes() < 4096, "%d bytes are left", r.Bytes())
		})
	}
}

func TestPiledRunsAreFoundBeforeAndAfterWorkHashesThem(t *testing.T) {
	r := newRig(plenty, usualLimits)
	var branches []*Branch
	for i := range 12 {
		branches = append(branches, r.Begin())
		expect(t, r.lock(branches[i], exclusive, keysFrom(i, 10_000, 16)...), Fits)
	}
	must(t, r.Busy(), "all was hashed at once")
	for range 2 {
		for i := range 16 {
			b := r.Begin()
			must(t, (r.lock(b, shared, key(16*9999+i)) == blocked) == (i < 12), "key %d is wrong", i)
			r.Release(b)
		}
		finishWork(r.Store)
	}
	must(t, !r.tables[testTable].trees[run].overlap(&Claim{Keys: keysFrom(5000, 1, 1)}, allModes, maxPile+1), "runs are still piled")
	checkStore(t, r.Store, branches, 0)
}

func TestRowWithManySharersIsFreeWhenTheLastLeaves(t *testing.T) {
	r := newRig(plenty, usualLimits)
	var sharers []*Branch
	for i := range 1000 {
		sharers = append(sharers, r.Begin())
		expect(t, r.lock(sharers[i], shared, key(1)), Fits)
	}
	writer := sharers[500]
	for i := range sharers {
		if b := sharers[i*7%1000]; b != writer {
			expect(t, r.lock(writer, exclusive, key(1)), blocked)
			r.Release(b)
		}
	}
	expect(t, r.lock(writer, exclusive, key(1)), Fits)
	checkStore(t, r.Store, []*Branch{writer}, 0)
}

func TestShortTransactionsAllocateNothing(t *testing.T) {
	r := newRig(plenty, usualLimits)
	for night := (settlement{rig: r, size: 1000}); night.row < 25_000; {
		night.step()
	}
	traffic := shortTraffic{rig: r, calls: shortCalls(2*settledRows, 1<<40)}
	round := func() {
		for range traffic.calls {
			traffic.step()
		}
	}
	round()
	n := testing.AllocsPerRun(10, round)
	must(t, n == 0, "%d transactions allocate %v times", len(traffic.calls), n)
}

func TestAFewKeysAreFoundInTheWayOfMany(t *testing.T) {
	r := newRig(plenty, usualLimits)
	b := r.Begin()
	expect(t, r.lock(b, exclusive, key(7), key(40)), Fits)
	expect(t, r.lock(b, shared, key(60)), Fits)
	expect(t, r.lock(b, exclusive, keysFrom(1000, 64, 2)...), Fits)
	expect(t, r.lock(b, exclusive, key(80)), Fits)
	h := b.Holding(testTable)
	r.Undo(h, 4, math.MaxUint64, nil)

	var found []keyspace.Key
	h.InTheWay([]Claim{{Mode: shared, Keys: keysFrom(0, 2000, 2)}}, func(_ *Claim, l Lock) bool {
		found = append(found, l.Keys.Lo)
		return true
	})
	want := append(keysFrom(1000, 64, 2), key(40))
	must(t, len(found) == len(want) && !slices.ContainsFunc(want, func(k keyspace.Key) bool { return !slices.Contains(found, k) }), "found %v", found)
}
