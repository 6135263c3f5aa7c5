package locktable

import (
	"maps"
	"testing"

	"rowlock/internal/core/keyspace"
)

// Rule 12. Each slice of a walk costs probes 2.5 ms of their allowance, and a sweep reads all waiting calls within 0.4 s or not at all.
func TestTheEdgesOfACallForManyKeysAreReadInAFewSlices(t *testing.T) {
	const keys = 50_000
	r := newRig(t, 2*keys, 1<<30)
	first, last := r.open(Granted, keysEvery(2, 0, 16_000)...), r.open(Granted, keyspace.Int(2*keys))
	r.open(Granted, keysEvery(2, 1, 2001)...) // between its keys
	job := r.open(Waiting, keysEvery(2, 0, 2*keys)...)
	blockers, steps := map[*Txn]bool{}, 0
	for w := new(Walk); !w.Done(); steps++ {
		for _, e := range w.Step(job, nil) {
			blockers[e.Blocker] = true
		}
	}
	if !maps.Equal(blockers, map[*Txn]bool{first: true, last: true}) || steps > 4 {
		t.Errorf("it has found %d blockers in %d steps", len(blockers), steps)
	}
}

// Holders have runs, keys that are indexed one by one, and ranges. They are too many for a scan, or it is given up, or it comes to its end.
func TestACallForManyKeysHasEdgesToJustThoseWhoHoldOne(t *testing.T) {
	const space = 20_000
	r := newRig(t, space, 1<<30).withoutGates()
	someKeys := func(most int) []keyspace.Key {
		from, step := r.rand.Int64N(space), 2*(1+r.rand.Int64N(20))
		return keysEvery(step, from, from+step*r.rand.Int64N(int64(most)))
	}
	for range 150 {
		r.config.Slice = 1 + r.rand.IntN(DefaultSlice)
		var holders []*Txn
		for range 1 + r.rand.IntN(100) {
			h, mode := r.Begin(), keyspace.Modes[r.rand.IntN(2)]
			if lo := r.rand.Int64N(space); r.rand.IntN(4) == 0 {
				r.want(Granted, r.lockRange(h, mode, lo, lo+r.rand.Int64N(40)))
			} else {
				r.want(Granted, r.lock(h, mode, someKeys(1<<r.rand.IntN(11))...))
			}
			if r.rand.IntN(8) == 0 {
				r.Release(h) // its claims stay in the index
			} else {
				holders = append(holders, h)
			}
		}
		job, keys := r.Begin(), someKeys(1000)
		r.lock(job, keyspace.Exclusive, keys...)
		got, want := map[*Txn]bool{}, map[*Txn]bool{}
		r.edges(job, Walk{}, func(e Edge) {
			got[e.Blocker] = true
			if from, to := within(keys, e.Keys); e.Keys.Lo != e.Keys.Hi || from == to || !e.Blocker.Holds(1, e.Keys.Lo) {
				t.Fatalf("they do not meet at %v", e.Keys)
			}
		})
		for _, h := range holders {
			if h.find(1).blocks([]piece{keysPiece(keys, keyspace.Exclusive)}) {
				want[h] = true
			}
			r.Release(h)
		}
		if !maps.Equal(got, want) {
			t.Fatalf("a call for %d keys has %d blockers, and edges to %d", len(keys), len(want), len(got))
		}
		r.finish(job)
	}
}
