package held

import (
	"testing"

	"rowlock/internal/core/keyspace"
	"rowlock/internal/net/wire"
)

func TestPlanRefusesMalformedClaims(t *testing.T) {
	r := newRig(plenty, usualLimits)
	b := r.Begin()
	for name, c := range map[string]Claim{
		"no mode":          {Keys: keysFrom(1, 1, 1)},
		"descending keys":  {Mode: shared, Keys: keysFrom(5, 2, -1)},
		"a key twice":      {Mode: shared, Keys: keysFrom(5, 2, 0)},
		"a reversed range": {Form: Explicit, Mode: shared, Range: keyspace.Range{Lo: key(2), Hi: key(1)}},
		"a coarsened one":  {Form: Coarsened, Mode: exclusive, Range: keyspace.AllKeys},
	} {
		must(t, r.claim(b, testTable, c) == Invalid, "a claim with %s is taken", name)
	}
	must(t, b.Weight() == 0, "something is held")
}

func TestStageRefusesFramesOutOfOrder(t *testing.T) {
	r := newRig(plenty, usualLimits)
	h, _ := r.begin(r.Begin(), testTable)
	for _, frame := range []struct {
		mode keyspace.Mode
		keys []keyspace.Key
		want Status
	}{
		{exclusive, keysFrom(1, 5, 1), Fits}, {shared, keysFrom(1, 9, 1), Fits}, {exclusive, keysFrom(5, 2, 1), Invalid},
		{exclusive, nil, Invalid}, {exclusive, keysFrom(20, 2, -1), Invalid}, {0, keysFrom(20, 1, 1), Invalid},
	} {
		status, _ := r.Stage(h, &r.ask, frame.mode, frame.keys)
		expect(t, status, frame.want)
	}
}

func TestShardedTableIsRefusedByItsTotal(t *testing.T) {
	r := newRig(plenty, Limits{Budget: 3})
	b, table := r.Begin(), keyspace.Sharded(1)
	for _, c := range []struct {
		total int
		want  Status
	}{{4, OverLimit}, {3, Fits}} {
		h, _ := r.begin(b, table)
		r.ask.Total, r.ask.Claims = c.total, []Claim{{Mode: exclusive, Keys: keysFrom(1, 3, 1)}}
		expect(t, r.finish(h), c.want)
	}
	expect(t, r.claim(b, table, Claim{Form: Explicit, Mode: shared, Range: keyspace.AllKeys}), Fits)
	h := b.Holding(table)
	must(t, h.Entries() == 5 && h.Retained() == 3 && r.plan.Retained == 3, "it has %+v", h.Summary())
}

func TestRangeRelievesAHoldingAtItsLimit(t *testing.T) {
	r := newRig(plenty, Limits{Budget: 100})
	b := r.Begin()
	expect(t, r.lock(b, shared, keysFrom(0, 100, 1)...), Fits)
	expect(t, r.lock(b, shared, key(100)), OverLimit)
	expect(t, r.lockRange(b, shared, 200, 300), OverLimit)
	expect(t, r.lockRange(b, shared, 0, 1000), Fits)
	expect(t, r.lock(b, shared, key(2000)), Fits)
	must(t, b.Holding(testTable).Entries() == 3 && b.Weight() == 103, "it has %+v", b.Holding(testTable).Summary())
}

// Rule 9.4. The coarsened range has the two spare endpoints, so none are left to lend.
func TestACoarsenedHoldingAtItsLimitIsRefusedARange(t *testing.T) {
	r := newRig(plenty, Limits{Budget: 100})
	b := r.Begin()
	expect(t, r.lock(b, exclusive, keysFrom(5000, 101, 1)...), Fits)
	expect(t, r.lock(b, shared, keysFrom(0, 100, 1)...), Fits)
	expect(t, r.lockRange(b, shared, 0, 1000), OverLimit)
	h := b.Holding(testTable)
	must(t, h.Entries() == 102 && h.Holds(key(0)) && !h.Holds(key(1000)), "the refusal has left %+v", h.Summary())

	r.Undo(h, 2, 2, keysFrom(0, 2, 1))
	expect(t, r.lockRange(b, shared, 0, 1000), Fits)
	expect(t, r.lock(b, shared, key(2000)), Fits)
	must(t, h.Entries() == 5, "with room for its two ends, the range has left %+v", h.Summary())
}

// Rule 1. The range gets the record of another transaction's call, which was known to have returned.
func TestNoCallReliesOnAnOpenRangeWhoseRecordIsUsedAgain(t *testing.T) {
	r := newRig(plenty, usualLimits)
	besideCall1 := func(b *Branch, call uint64, c Claim, returned ...uint64) *Holding {
		h, _, _, _ := r.Open(b, testTable)
		r.ask = Ask{Call: call, Floor: 1, Claims: []Claim{c}}
		r.Prepare(h, &r.ask, returned...)
		expect(t, r.finish(h), Fits)
		return h
	}
	earlier, b := r.Begin(), r.Begin()
	besideCall1(earlier, 2, Claim{Mode: shared, Keys: keysFrom(100, 1, 1)})
	r.Undo(besideCall1(earlier, 3, Claim{Mode: shared, Keys: keysFrom(101, 1, 1)}, 2, 3), 2, 2, nil)

	besideCall1(b, 1, Claim{Form: Explicit, Mode: exclusive, Range: boundsOf(keysFrom(0, 10, 1))})
	r.Undo(besideCall1(b, 2, Claim{Mode: exclusive, Keys: keysFrom(5, 1, 1)}), 1, 1, nil)
	expect(t, r.lock(r.Begin(), exclusive, key(5)), blocked)
}

func TestBranchUsesOnlySoManyTables(t *testing.T) {
	r := newRig(plenty, usualLimits)
	b := r.Begin()
	for table := range keyspace.Table(wire.MaxTables) {
		expect(t, r.claim(b, table, Claim{Mode: exclusive, Keys: keysFrom(1, 1, 1)}), Fits)
	}
	expect(t, r.claim(b, wire.MaxTables, Claim{Mode: exclusive, Keys: keysFrom(1, 1, 1)}), OverTables)
	expect(t, r.lock(b, exclusive, key(2)), Fits)
	expect(t, r.lock(r.Begin(), exclusive, key(2)), blocked)
}

func TestRecordsOfOpenCallsAreLimitedUntilTheyReturn(t *testing.T) {
	r := newRig(plenty, usualLimits)
	b, keys := r.Begin(), keysFrom(0, 5000, 1)
	concurrent := func() Status {
		h, _, _, _ := r.Open(b, testTable)
		r.calls++
		r.ask = Ask{Call: r.calls, Floor: 1, Claims: []Claim{{Mode: exclusive, Keys: keys}}}
		r.Prepare(h, &r.ask)
		return r.finish(h)
	}
	for range 32 {
		expect(t, concurrent(), Fits)
	}
	expect(t, concurrent(), OverRecords)
	expect(t, r.lock(b, exclusive, key(-1)), Fits)
	must(t, sum(&b.Holding(testTable).tally.recorded) == 5001, "calls that have returned still have records of the same keys")
	checkStore(t, r.Store, []*Branch{b}, 0)
}

func TestBudgetOfOneHasNoRoomForASecondRange(t *testing.T) {
	r := newRig(plenty, Limits{Budget: 1, ExactLimit: 30})
	b := r.Begin()
	expect(t, r.lock(b, exclusive, key(1), key(2)), Fits)
	expect(t, r.lock(b, keyspace.NoKeyUpdate, key(8)), Fits)
	expect(t, r.lock(b, keyspace.NoKeyUpdate, key(9)), OverLimit)
}
