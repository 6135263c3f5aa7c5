package held

import (
	"slices"
	"testing"

	"rowlock/internal/core/keyspace"
)

func TestCallOfAnySizeTakesBoundedMemory(t *testing.T) {
	const keys = 2_000_000
	for name, c := range map[string]struct {
		limits Limits
		mode   keyspace.Mode
		before []keyspace.Key
		want   Status
	}{
		"writing":            {usualLimits, exclusive, nil, Fits},
		"keeping gaps":       {Limits{Budget: 10_000, KeepGaps: true}, exclusive, nil, Fits},
		"sharing":            {usualLimits, shared, nil, OverLimit},
		"sharing, absorbed":  {usualLimits, shared, []keyspace.Key{key(-1), key(2 * keys)}, Fits},
		"sharing, half only": {usualLimits, shared, []keyspace.Key{key(-1), key(keys)}, OverLimit},
	} {
		t.Run(name, func(t *testing.T) {
			r := newRig(2<<20, c.limits)
			b := r.Begin()
			r.lock(b, exclusive, c.before...)
			expect(t, r.lockInFrames(b, c.mode, keys, 2), c.want)
			if c.want == Fits {
				must(t, b.Weight() == keys+int64(len(c.before)), "it weighs %d", b.Weight())
				expect(t, r.lock(r.Begin(), exclusive, key(2*keys-2)), blocked)
				expect(t, r.lock(r.Begin(), exclusive, key(2*keys+1)), Fits)
			}
		})
	}
}

func TestKeepingGapsLeavesTheWidestOpenAmongManyKeys(t *testing.T) {
	const clusters, size, apart = 100, 1000, 1 << 20
	r := newRig(plenty, Limits{Budget: clusters * size, KeepGaps: true})
	b := r.Begin()
	for i := range size {
		expect(t, r.lock(b, exclusive, keysFrom(3*i, clusters, apart)...), Fits)
	}
	expect(t, r.lock(b, exclusive, key(1)), Fits)
	h := b.Holding(testTable)
	must(t, h.Entries() == 2*maxCover, "it retains %d", h.Entries())
	for i := range clusters {
		must(t, !h.Holds(key(i*apart+apart/2)), "gap %d is closed", i)
		must(t, !slices.ContainsFunc(keysFrom(i*apart, size, 3), func(k keyspace.Key) bool { return !h.Holds(k) }), "a key is lost")
	}
}

func TestKeepingGapsLeavesOpenWhatOthersHold(t *testing.T) {
	r := newRig(plenty, Limits{Budget: 100, KeepGaps: true})
	expect(t, r.lock(r.Begin(), shared, key(901)), Fits)
	expect(t, r.lock(r.Begin(), exclusive, keysFrom(0, 101, 10)...), Fits)
}

func TestWideningNeedsOnlyTheFlanks(t *testing.T) {
	r := newRig(plenty, Limits{Budget: 1})
	b := r.Begin()
	r.lock(b, exclusive, key(10), key(20))
	r.lock(b, exclusive, key(5), key(25))
	need := r.plan.Need
	must(t, len(need) == 2 && need[0].Range == keyspace.Range{Lo: key(5), Hi: key(10)} && need[1].Range == keyspace.Range{Lo: key(20), Hi: key(25)}, "it needs %v", need)
}

func TestRangeAbsorbsWhatAnOlderRequestIsGrantedLater(t *testing.T) {
	r := newRig(plenty, usualLimits)
	b := r.Begin()
	r.lockRange(b, exclusive, 0, 10)
	h := b.Holding(testTable)
	r.Prepare(h, &Ask{Call: 3, Floor: 2})
	r.calls, r.ask = 3, Ask{Call: 2, Floor: 1, Claims: []Claim{{Mode: exclusive, Keys: keysFrom(1, 3, 1)}}}
	expect(t, r.finish(h), Fits)
	must(t, h.Entries() == 5, "it relies on a call that its request took to be open")
	r.lock(b, exclusive, key(1))
	must(t, h.Entries() == 2 && b.Weight() == 5, "it has %+v", h.Summary())
}

func TestCoarsenedRangeLeavesOutWhatIsUndoneAndNotYetFreed(t *testing.T) {
	r := newRig(plenty, Limits{Budget: 3})
	r.config.Slice = 1
	b := r.Begin()
	for _, k := range []int{1, 100, 200} {
		r.lock(b, exclusive, key(k))
	}
	r.Undo(b.Holding(testTable), 2, 3, nil)
	expect(t, r.lock(b, exclusive, key(2), key(3), key(4)), Fits)
	ranges := b.Holding(testTable).Ranges(nil)
	must(t, len(ranges) == 1 && ranges[0].Range == keyspace.Range{Lo: key(1), Hi: key(4)}, "it has %v", ranges)
}

func TestStagedCallReliesOnKeysThatARangeAbsorbsWhileItWaits(t *testing.T) {
	r := newRig(plenty, usualLimits)
	b := r.Begin()
	r.lock(b, exclusive, key(5))
	r.lockRange(b, exclusive, 0, 10)
	h, waiting := b.Holding(testTable), Ask{Call: 3, Floor: 2}
	r.Stage(h, &waiting, exclusive, []keyspace.Key{key(5), key(20)})
	must(t, r.Prepare(h, &Ask{Call: 4, Floor: 3}), "the range absorbs nothing")
	r.ask = waiting
	expect(t, r.finish(h), Fits)
	must(t, h.Entries() == 3 && h.Holds(key(5)) && h.Holds(key(20)), "it has %+v", h.Summary())
}

func TestKeepingGapsLeavesTheWidestOpenAmongTextKeysOfSeveralPrefixes(t *testing.T) {
	const far = 900_000_000_000
	for _, budget := range []int{keyspace.LeastBudget, 100_000} {
		r := newRig(plenty, Limits{Budget: budget, KeepGaps: true})
		b, keys := r.Begin(), []keyspace.Key{keyspace.Bytes([]byte("fees/1"))}
		for i := range budget/2 + 1 {
			keys = append(keys, account(i), account(far+i))
		}
		r.lockInCalls(t, b, exclusive, keys)
		h := b.Holding(testTable)
		must(t, h.Coarsened() && !h.Holds(account(far/2)), "under a budget of %d the gap is closed, with %d entries", budget, h.Entries())
		must(t, !slices.ContainsFunc(keys, func(k keyspace.Key) bool { return !h.Holds(k) }), "a key is lost")
	}
}

func TestAReplacementOfVeryManyKeysKeepsTheWideGapsBesideLoneOnes(t *testing.T) {
	const block, apart = 70_000, 1_000_000_000
	for _, lone := range []int{2, 3, 10, 400} {
		r := newRig(plenty, Limits{Budget: block, KeepGaps: true})
		b := r.Begin()
		r.lockInCalls(t, b, exclusive, keysFrom(0, block, 2))
		expect(t, r.lock(b, exclusive, keysFrom(apart, lone, apart)...), Fits)
		for _, k := range keysFrom(apart/2, lone, apart) {
			must(t, !b.Holding(testTable).Holds(k), "beside %d lone keys, the gap around %v is closed", lone, k)
		}
	}
}

func TestAKeyInsideARangeWeighsTheSameInFramesAsInOneRequest(t *testing.T) {
	for _, staged := range []bool{false, true} {
		r := newRig(plenty, Limits{Budget: 2})
		b := r.Begin()
		r.lock(b, keyspace.NoKeyUpdate, key(2), key(4), key(9))
		r.lock(b, exclusive, key(5))
		h, _ := r.begin(b, testTable)
		r.ask.Floor = 2 // the exclusive call may yet fail
		if keys := []keyspace.Key{key(0), key(1), key(5)}; staged {
			r.Stage(h, &r.ask, keyspace.NoKeyUpdate, keys[:2])
			r.Stage(h, &r.ask, keyspace.NoKeyUpdate, keys[2:])
		} else {
			r.ask.Claims = []Claim{{Mode: keyspace.NoKeyUpdate, Keys: keys}}
		}
		expect(t, r.finish(h), Fits)
		must(t, r.plan.Coarsens && b.Weight() == 3+1+3, "staged %v, it weighs %d", staged, b.Weight())
	}
}

func TestAKeyThatAReplacementLeavesInTwoModesCountsOnce(t *testing.T) {
	const keys = 100_000
	for _, taken := range []int{11_000, 95_000} { // it then reads what it takes, or what it leaves
		r := newRig(plenty, Limits{Budget: 10_000, ExactLimit: 2 * keys})
		b := r.Begin()
		for from := 0; from < keys; from += 1000 {
			expect(t, r.lock(b, shared, keysFrom(from, 1000, 1)...), Fits)
		}
		expect(t, r.lock(b, exclusive, keysFrom(keys-100, 100, 1)...), Fits)
		for r.HasOffered() {
			r.PackIdly()
		}
		expect(t, r.lock(b, keyspace.NoKeyUpdate, keysFrom(0, taken, 1)...), Fits)
		h := b.Holding(testTable)
		must(t, h.Entries() == 2+keys-taken, "it has %d entries after a replacement of %d", h.Entries(), taken)
	}
}
