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

func TestLargeCallIsGrantedWithoutALookAtEachKey(t *testing.T) {
	const n = 200_000
	ownCall := func(r *rig, h *Holding, keys ...keyspace.Key) (call uint64) {
		r.calls++
		other, plan := Ask{Call: r.calls, Floor: r.ask.Call, Claims: []Claim{{Mode: exclusive, Keys: keys}}}, new(Plan)
		r.Prepare(h, &other)
		r.Plan(h, &other, plan)
		r.Grant(h, &other, plan, 1)
		return other.Call
	}
	// These come before the last frame. The call has every fourth account.
	for name, meanwhile := range map[string]func(t *testing.T, r *rig, h *Holding, others *rig) (moreKeys int){
		"nothing": func(*testing.T, *rig, *Holding, *rig) int { return 0 },
		"another call of its own": func(_ *testing.T, r *rig, h *Holding, _ *rig) int {
			ownCall(r, h, account(1), account(4), account(4*n-4))
			return 1
		},
		"one that fails": func(_ *testing.T, r *rig, h *Holding, _ *rig) int {
			call := ownCall(r, h, account(1), account(4), account(4*n-4))
			r.Undo(h, call, call, nil)
			return 0
		},
		"another's large call among its keys": func(t *testing.T, r *rig, _ *Holding, others *rig) int {
			h, _ := others.begin(others.Begin(), testTable)
			for i := 0; i < n; i += 2000 {
				var frame []keyspace.Key
				for j := range 2000 {
					frame = append(frame, account(4*(i+j)+1))
				}
				others.Stage(h, &others.ask, exclusive, frame)
			}
			work := meter.Count(func() { expect(t, others.finish(h), Fits) })
			must(t, work <= meter.Bound, "its grant does %d units of work", work)
			return 0
		},
		"a holder of one of its keys": func(t *testing.T, r *rig, h *Holding, others *rig) int {
			b := others.Begin()
			expect(t, others.lock(b, keyspace.KeyShare, account(n)), Fits)
			work := meter.Count(func() {
				r.Plan(h, &r.ask, &r.plan)
				_, first := r.FirstConflict(h, r.plan.Need)
				_, own := b.Holding(testTable).FirstInTheWay(r.plan.Need)
				must(t, first == own && first.Keys == only(account(n)), "%+v and %+v are in its way", first, own)
			})
			must(t, work <= meter.Bound, "the search does %d units of work", work)
			others.Release(b)
			return 0
		},
	} {
		t.Run(name, func(t *testing.T) {
			meteredBothWays(t, func(t *testing.T, newRig rigMaker) {
				r, keys := newRig(plenty, Limits{Budget: mostEntries}), scatteredAccounts(n)
				r.config.Changed = func(_ *Branch, c *Change) { c.Encode() }
				b, others, large := r.Begin(), &rig{Store: r.Store}, r.Begin()
				b.Mirrored = true
				r.lockInCalls(t, b, shared, keys[:n/2])
				for i := 0; i < n; i += 4 {
					expect(t, others.lock(large, exclusive, account(4*i+2)), Fits)
				}
				keyspace.Sort(keys)
				h, _ := r.begin(b, testTable)
				for i, frame := range slices.Collect(slices.Chunk(keys[:n-2000], 2000)) {
					r.Stage(h, &r.ask, []keyspace.Mode{exclusive, keyspace.NoKeyUpdate}[i/50], frame)
				}
				want := n + meanwhile(t, r, h, others)
				r.Stage(h, &r.ask, keyspace.NoKeyUpdate, keys[n-2000:])
				work := meter.Count(func() { expect(t, r.finish(h), Fits) })
				must(t, work <= meter.Bound && h.Entries() == want, "the grant does %d units of work, and leaves %d entries", work, h.Entries())
			})
		})
	}
}

func TestLargeCallIsFoldedWithoutALookAtEachKey(t *testing.T) {
	const n = 100_000
	metered(t, func() {
		r, keys := newRig(plenty, Limits{Budget: n}), scatteredAccounts(n+100)
		b := r.Begin()
		r.lockInCalls(t, b, shared, keys[:n/2])
		keyspace.Sort(keys)
		h, _ := r.begin(b, testTable)
		for frame := range slices.Chunk(keys[:n], 2000) {
			r.Stage(h, &r.ask, exclusive, frame)
		}
		work := meter.Count(func() { r.Stage(h, &r.ask, exclusive, keys[n:]) })
		expect(t, r.finish(h), Fits)
		must(t, work <= meter.Bound && b.Weight() == n+100, "the frame does %d units of work, and the call weighs %d", work, b.Weight())
	})
}

func TestLargeCallBeginsTheNextWithoutALookAtEachKey(t *testing.T) {
	const n = 200_000
	meteredBothWays(t, func(t *testing.T, newRig rigMaker) {
		r := newRig(plenty, Limits{Budget: mostEntries})
		b := r.Begin()
		expect(t, r.lockInFrames(b, shared, n, 2), Fits)
		expect(t, r.lockInFrames(b, exclusive, n, 2), Fits)
		work := meter.Count(func() { r.begin(b, testTable) })
		must(t, work <= meter.Bound, "it begins with %d units of work", work)
	})
}

func TestLargeCallIsUndoneBeforeALaterOneWithoutALookAtEachKey(t *testing.T) {
	const n = 200_000
	meteredBothWays(t, func(t *testing.T, newRig rigMaker) {
		r := newRig(plenty, Limits{Budget: mostEntries})
		b := r.Begin()
		expect(t, r.lockInFrames(b, shared, n, 2), Fits)
		expect(t, r.lockInFrames(b, exclusive, n, 2), Fits)
		h := b.Holding(testTable)
		r.ask = Ask{Call: 3, Floor: 2, Claims: []Claim{{Mode: exclusive, Keys: keysFrom(0, 4, 1)}}}
		expect(t, r.finish(h), Fits)
		work := meter.Count(func() { r.Undo(h, 2, 2, nil) })
		must(t, work <= meter.Bound && h.Entries() == n+2 && h.tally.entriesIn(exclusive) == 4, "it does %d units of work, and leaves %+v", work, h.tally)
	})
}

// TestTheGrantOfAHugeCallIsAShortStep, in package sim, runs this. The call names each key in two modes.
func TestTheLastFrameOfAHugeCallLooksAtFewKeys(t *testing.T) {
	metered(t, func() {
		r := newRig(plenty, Limits{Budget: mostEntries})
		h, _ := r.begin(r.Begin(), testTable)
		for _, mode := range []keyspace.Mode{exclusive, shared} {
			for frame := range slices.Chunk(keysFrom(0, 250_000, 1), 2000) {
				r.Stage(h, &r.ask, mode, frame)
			}
		}
		work := meter.Count(func() { expect(t, r.finish(h), Fits) })
		must(t, work <= meter.Bound, "the grant does %d units of work", work)
	})
}
