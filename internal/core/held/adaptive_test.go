package held

import (
	"slices"
	"testing"

	"rowlock/internal/core/keyspace"
	"rowlock/internal/net/wire"
	"rowlock/lab/workload"
)

var adaptiveLimits = Limits{Budget: keyspace.MostBudget, Least: keyspace.LeastBudget}

func TestAnUnbrokenRunIsCoarsened(t *testing.T) {
	const noKeyUpdate = keyspace.NoKeyUpdate
	between := keyspace.Bytes(append(key(2).Append(nil), 0))
	for name, c := range map[string]struct {
		before  func(*rig, *Branch)
		last    []keyspace.Key // exclusive, under a least budget of 4
		entries int
	}{
		"exactly the least budget": {last: keysFrom(0, 4, 1), entries: 4},
		"one more":                 {last: keysFrom(0, 5, 1), entries: 2},
		"across zero":              {last: keysFrom(-2, 5, 1), entries: 2},
		"with a hole":              {last: append(keysFrom(0, 5, 1), key(6)), entries: 6},
		"the hole is filled":       {func(r *rig, b *Branch) { r.lock(b, exclusive, append(keysFrom(0, 5, 1), key(6))...) }, keysFrom(5, 1, 1), 2},
		"a longer key is no fill":  {last: []keyspace.Key{key(0), key(1), key(2), between, key(4)}, entries: 5},
		"nor if it came before":    {func(r *rig, b *Branch) { r.lock(b, exclusive, key(0), key(1), key(2), between) }, keysFrom(4, 1, 1), 5},
		"next to its range":        {func(r *rig, b *Branch) { r.lock(b, exclusive, keysFrom(0, 5, 1)...) }, keysFrom(5, 5, 1), 2},
		"apart from its range":     {func(r *rig, b *Branch) { r.lock(b, exclusive, keysFrom(0, 5, 1)...) }, keysFrom(6, 5, 1), 7},
		"next to an explicit one":  {func(r *rig, b *Branch) { r.lockRange(b, exclusive, 0, 100) }, keysFrom(101, 3, 1), 2},
		"another mode stays exact": {func(r *rig, b *Branch) { r.lock(b, noKeyUpdate, key(50), key(90)) }, keysFrom(0, 5, 1), 4},
		"another mode is no fill":  {func(r *rig, b *Branch) { r.lock(b, noKeyUpdate, key(5)) }, append(keysFrom(0, 5, 1), key(6)), 7},
		"among many shared keys":   {func(r *rig, b *Branch) { r.lock(b, shared, keysFrom(0, 20, 1)...) }, keysFrom(0, 5, 1), 20},
		"a key in a range hides no hole": {func(r *rig, b *Branch) {
			r.lock(b, exclusive, key(1))
			h, _ := r.begin(b, testTable)
			r.ask.Savepoint, r.ask.Claims = r.calls, []Claim{{Form: Explicit, Mode: exclusive, Range: keyspace.Range{Lo: key(0), Hi: key(9)}}}
			r.finish(h)
		}, keysFrom(11, 3, 1), 6},
	} {
		t.Run(name, func(t *testing.T) {
			r := newRig(plenty, Limits{Budget: 100, Least: 4})
			b := r.Begin()
			if c.before != nil {
				c.before(r, b)
			}
			expect(t, r.lock(b, exclusive, c.last...), Fits)
			must(t, b.entries == c.entries, "it has %d entries", b.entries)
			budget := 100
			if r.plan.Coarsens {
				budget = 4
			}
			must(t, r.plan.Budget == budget && r.plan.Coarsens == (r.plan.Cause == UnbrokenRun), "the budget is %d, for the cause %v", r.plan.Budget, r.plan.Cause)
		})
	}
}

func TestTheLargestWritersCoarsenWhenMemoryIsShort(t *testing.T) {
	const limit = 8 << 20
	for name, onStandby := range map[string]bool{"at the owner": false, "at the standby": true} {
		t.Run(name, func(t *testing.T) {
			r, standby := newRig(limit, Limits{Budget: keyspace.MostBudget, Least: 100}), NewMemory(limit)
			r.config.CopyLoad = func(*Branch) Load { return standby.Load() }
			memory := r.config.Memory
			if onStandby {
				memory = standby
			}
			large, medium, small, next := r.Begin(), r.Begin(), r.Begin(), 0
			grow := func(b *Branch, keys int) (coarsens bool) {
				b.Mirrored, next = true, next+keys
				table := testTable + keyspace.Table(slices.Index([]*Branch{large, medium, small}, b))
				expect(t, r.claim(b, table, Claim{Mode: exclusive, Keys: scattered(workload.Bytes16, next-keys, keys)}), Fits)
				finishWork(r.Store)
				return r.plan.Coarsens
			}
			fillTo := func(percent int64) { memory.Reserve(limit/100*percent - memory.Used()) }
			for range 30 {
				grow(large, 1000)
			}
			grow(medium, 1000)
			grow(small, 50)
			fillTo(59)
			must(t, !grow(large, 1) && !grow(medium, 1), "one is coarsened at 59%%")
			fillTo(61)
			must(t, !grow(medium, 1), "a lesser writer is coarsened first")
			must(t, grow(large, 1) && r.plan.Cause == ShortOfMemory && r.plan.Budget == 100, "the largest has the plan %+v", r.plan)
			fillTo(66)
			must(t, grow(medium, 1) && !grow(small, 1), "at 66%% the wrong ones are coarsened")
		})
	}
}

func TestMemoryThatIsBeingFreedCoarsensNobody(t *testing.T) {
	const limit = 4 << 20
	r := newRig(limit, Limits{Budget: keyspace.MostBudget, Least: 100})
	r.sizes.pack = mostEntries
	writer, reader := r.Begin(), r.Begin()
	r.lock(writer, exclusive, keysFrom(-1000, 200, 2)...)
	r.config.Limits = func(keyspace.Table) Limits { return Limits{Budget: keyspace.MostBudget} }
	for row := 0; r.Bytes() < limit*72/100; row += 20 {
		expect(t, r.lock(reader, shared, keysFrom(row, 20, 1)...), Fits)
	}
	r.Release(reader)
	r.config.Limits = func(keyspace.Table) Limits { return Limits{Budget: keyspace.MostBudget, Least: 100} }
	must(t, r.Bytes() > limit*66/100, "the release has freed all but %d bytes at once", r.Bytes())
	expect(t, r.lock(writer, exclusive, key(-2)), Fits)
	must(t, !r.plan.Coarsens, "the writer is coarsened")
}

func TestAWriterIsCoarsenedBeforeItIsRefused(t *testing.T) {
	r := newRig(1<<20, adaptiveLimits)
	b := r.Begin()
	expect(t, r.lock(b, exclusive, keysFrom(0, 100_000, 2)...), Fits)
	must(t, r.plan.Cause == ShortOfMemory && b.entries == 2, "it has %d entries, for the cause %v", b.entries, r.plan.Cause)
}

func TestAHugeCallIsCoarsened(t *testing.T) {
	for keys, entries := range map[int]int{wire.MaxExactKeys: wire.MaxExactKeys, wire.MaxExactKeys + 1: 2} {
		r := newRig(plenty, adaptiveLimits)
		b := r.Begin()
		expect(t, r.lockInFrames(b, exclusive, keys, 2), Fits)
		must(t, b.entries == entries && b.Weight() == int64(keys) && r.plan.Coarsens == (r.plan.Cause == HugeCall), "%d keys leave %d entries", keys, b.entries)
	}
}

func TestAReplacementThatWouldTakeLongIsNotMade(t *testing.T) {
	r := newRig(1<<20, Limits{Budget: 200, Least: 10})
	b := r.Begin()
	r.lock(b, shared, keysFrom(0, 100, 2)...)
	r.config.Memory.Reserve(1 << 20 * 70 / 100)
	expect(t, r.lock(b, exclusive, keysFrom(1, 50, 2)...), Fits)
	must(t, !r.plan.Coarsens && r.plan.Budget == 200, "under a budget of %d it has %d entries", r.plan.Budget, b.entries)
	expect(t, r.lock(b, exclusive, keysFrom(-200, 51, 2)...), Straddles)
	expect(t, r.lock(b, exclusive, key(195)), Fits)
	must(t, b.entries == 2+3, "a replacement that leaves few makes %d entries", b.entries)
}

func TestWritingModesThatStraddleEachOtherAreBothCoarsened(t *testing.T) {
	r := newRig(1<<20, Limits{Budget: 1000, Least: 10})
	b := r.Begin()
	r.lock(b, keyspace.NoKeyUpdate, keysFrom(0, 100, 4)...)
	r.lock(b, exclusive, keysFrom(1, 110, 2)...)
	r.config.Memory.Reserve(1 << 20 * 70 / 100)
	expect(t, r.lock(b, exclusive, key(-1)), Fits)
	must(t, b.entries == 4, "it has %d entries", b.entries)
}

func TestWhatCannotBeCoarsenedGetsAQuarter(t *testing.T) {
	const limit, least = 8 << 20, 1000
	for name, c := range map[string]struct {
		table  keyspace.Table
		mode   keyspace.Mode
		limits Limits
		stops  Status
		at     int64 // percent
	}{
		"shared":         {testTable, shared, Limits{Budget: keyspace.MostBudget, Least: least}, OverQuarter, 25},
		"sharded":        {keyspace.Sharded(1), exclusive, Limits{Budget: keyspace.MostBudget, Least: least}, OverQuarter, 25},
		"a fixed budget": {testTable, shared, Limits{Budget: keyspace.MostBudget}, OverMemory, 80},
	} {
		t.Run(name, func(t *testing.T) {
			r, next := newRig(limit, c.limits), 0
			grow := func(b *Branch, table keyspace.Table, mode keyspace.Mode, keys int) Status {
				defer finishWork(r.Store)
				next += keys
				return r.claim(b, table, Claim{Mode: mode, Keys: scattered(workload.Text36, next-keys, keys)})
			}
			hogs := []*Branch{r.Begin(), r.Begin()}
			for i := 0; grow(hogs[i%2], c.table, c.mode, 200) == Fits; i++ {
			}
			expect(t, r.plan.Status, c.stops)
			must(t, r.Bytes() > limit*(c.at-2)/100 && r.Bytes() <= limit*(c.at+1)/100, "they stop at %d bytes", r.Bytes())
			if c.stops == OverMemory {
				return
			}
			expect(t, grow(r.Begin(), c.table, c.mode, least), Fits)
			expect(t, grow(r.Begin(), c.table, c.mode, least+1), OverQuarter)
			expect(t, grow(hogs[0], testTable, exclusive, 2*least), Fits)
			r.Release(hogs[1])
			expect(t, grow(hogs[0], c.table, c.mode, least), Fits)

			hogs[0].Mirrored, r.config.CopyLoad = true, func(*Branch) Load { return Load{Limit: limit, Uncoarsenable: limit / 4} }
			expect(t, grow(hogs[0], c.table, c.mode, 1), OverQuarter)
		})
	}
}

func TestAReplacementStraddlesOnlyWithOverTheLeastBudgetOnEachSide(t *testing.T) {
	const least = keyspace.LeastBudget
	withAndWithoutPacking(t, func(t *testing.T, newRig rigMaker) {
		for _, c := range []struct {
			inside, outside int
			want            Status
		}{{least, 5 * least, Fits}, {least + 1, 5 * least, Straddles}, {5 * least, least, Fits}, {5 * least, least + 1, Straddles}} {
			r := newRig(plenty, Limits{Budget: least, ExactLimit: 10 * least, Least: least})
			b := r.Begin()
			r.lockInCalls(t, b, shared, keysFrom(0, c.inside+c.outside, 4))
			r.lockInCalls(t, b, exclusive, keysFrom(1, least, 2))
			expect(t, r.lock(b, exclusive, key(-1), key(4*c.inside-1)), c.want)
		}
	})
}
