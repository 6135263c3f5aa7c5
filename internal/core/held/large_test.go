package held

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"rowlock/internal/core/keyspace"
	"rowlock/lab/sim/meter"
)

func account(n int) keyspace.Key { return keyspace.Bytes(fmt.Appendf(nil, "accounts/%012d", n)) }

// scatteredAccounts returns every fourth account below 4n, in no order.
func scatteredAccounts(n int) (keys []keyspace.Key) {
	for _, i := range rand.New(rand.NewPCG(1, 0)).Perm(n) {
		keys = append(keys, account(4*i))
	}
	return keys
}

func (r *rig) lockInCalls(t *testing.T, b *Branch, mode keyspace.Mode, keys []keyspace.Key) {
	for call := range slices.Chunk(keys, 1000) {
		keyspace.Sort(call)
		expect(t, r.lock(b, mode, call...), Fits)
		finishWork(r.Store)
	}
}

// metered runs a test that counts work. TestNoStepIsAsLargeAsItsInput, in package sim, makes the build that it needs.
func metered(t *testing.T, test func()) {
	if !meter.On {
		t.Skip("it needs a metered build")
	}
	meter.Exempt(test)
}

func meteredBothWays(t *testing.T, test func(*testing.T, rigMaker)) {
	withAndWithoutPacking(t, func(t *testing.T, newRig rigMaker) { metered(t, func() { test(t, newRig) }) })
}

func TestLargeRollbackOfUpgradesLooksAtNoKey(t *testing.T) {
	const n = 100_000
	meteredBothWays(t, func(t *testing.T, newRig rigMaker) {
		keys := scatteredAccounts(n)
		for name, meanwhile := range map[string]func(r *rig, h *Holding, savepoint uint64){
			"an unlock":     func(r *rig, h *Holding, savepoint uint64) { r.Undo(h, savepoint, r.calls, keys[:1]) },
			"a failed call": func(r *rig, h *Holding, savepoint uint64) { r.Undo(h, savepoint+1, savepoint+1, nil) },
			"a range that absorbs": func(r *rig, h *Holding, _ uint64) {
				r.claim(h.Branch, testTable, Claim{Form: Explicit, Mode: exclusive, Range: keyspace.Range{Lo: account(0), Hi: account(40)}})
				r.lock(h.Branch, exclusive, account(1))
			},
		} {
			r := newRig(plenty, Limits{Budget: mostEntries})
			b := r.Begin()
			r.lockInCalls(t, b, shared, keys)
			h, savepoint := b.Holding(testTable), r.calls+1
			r.lockInCalls(t, b, exclusive, keys)
			meanwhile(r, h, savepoint)
			if work := meter.Count(func() { r.Undo(h, savepoint, r.calls, nil) }); work > meter.Bound {
				t.Errorf("after %s it does %d units of work", name, work)
			}
		}
	})
}

func TestLargeReplacementThatKeepsGapsDoesNotGrowWithTheBudget(t *testing.T) {
	meteredBothWays(t, func(t *testing.T, newRig rigMaker) {
		work := func(budget int) int {
			r, keys := newRig(plenty, Limits{Budget: budget, KeepGaps: true}), scatteredAccounts(budget)
			b := r.Begin()
			r.lockInCalls(t, b, exclusive, keys)
			n := meter.Count(func() { expect(t, r.lock(b, exclusive, account(1<<39)), Fits) })
			h := b.Holding(testTable)
			must(t, !h.Holds(account(1<<38)), "the widest gap is closed")
			must(t, !slices.ContainsFunc(keys, func(k keyspace.Key) bool { return !h.Holds(k) }), "a key is lost")
			return n
		}
		small, large := work(300_000), work(1_500_000)
		must(t, large < 2*small, "five times the keys take %d units of work, against %d", large, small)
	})
}

func TestLargeRangesAbsorbInStepsThatDoNotGrowWithTheKeys(t *testing.T) {
	meteredBothWays(t, func(t *testing.T, newRig rigMaker) {
		longestStep := func(n int) (most int) {
			r, keys := newRig(plenty, Limits{Budget: mostEntries}), scatteredAccounts(n)
			b := r.Begin()
			r.lockInCalls(t, b, shared, keys)
			r.lockInCalls(t, b, exclusive, keys)
			step := func(call func() Status) { most = max(most, meter.Count(func() { expect(t, call(), Fits) })) }
			for _, span := range []keyspace.Range{{Lo: account(0), Hi: account(n - 1)}, {Lo: account(2 * n), Hi: account(4 * n)}} {
				step(func() Status { return r.claim(b, testTable, Claim{Form: Explicit, Mode: exclusive, Range: span}) })
			}
			for range 100 {
				step(func() Status { return r.lock(b, exclusive, account(0)) })
			}
			must(t, b.entries == n/4+4 && b.Weight() == int64(n+4), "%d entries are left, and weigh %d", b.entries, b.Weight())
			return most
		}
		small, large := longestStep(40_000), longestStep(160_000)
		must(t, large < 2*small, "four times the keys take a step of %d units of work, against %d", large, small)
	})
}

// TestTheGrantOfAHugeCallIsAShortStep, in package sim, runs this.
func TestTheLastFrameOfAHugeCallLooksAtFewKeys(t *testing.T) {
	metered(t, func() {
		r := newRig(plenty, Limits{Budget: mostEntries})
		h, _ := r.begin(r.Begin(), testTable)
		for frame := range slices.Chunk(keysFrom(0, 1_000_000, 1), 2000) {
			r.Stage(h, &r.ask, exclusive, frame)
		}
		work := meter.Count(func() { expect(t, r.finish(h), Fits) })
		must(t, work <= meter.Bound, "the grant does %d units of work", work)
	})
}
