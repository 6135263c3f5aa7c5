package held

import (
	"runtime"
	"slices"
	"testing"
	"time"

	"rowlock/internal/core/keyspace"
	"rowlock/internal/net/wire"
	"rowlock/lab/workload"
)

// BenchmarkLongestSteps times the worst that one transaction can ask of a step under an adaptive budget. Run it with -benchtime 1x.
func BenchmarkLongestSteps(b *testing.B) {
	const rows, noKeyUpdate = 2_000_000, keyspace.NoKeyUpdate
	type scene struct {
		*rig
		own  *Branch
		kind workload.KeyKind
	}
	take := func(s scene, mode keyspace.Mode, from, n int) {
		for at := from; at < from+n; at += 1000 {
			must(b, s.lock(s.own, mode, scattered(s.kind, at, 1000)...) == Fits, "a call is refused")
			finishWork(s.Store)
		}
	}
	hugeCall := func(s scene, from int) (step func()) {
		h, _ := s.begin(s.own, testTable)
		for frame := range slices.Chunk(scattered(s.kind, from, wire.MaxExactKeys), 1000) {
			s.Stage(h, &s.ask, exclusive, frame)
		}
		return func() { must(b, s.finish(h) == Fits, "the call is refused") }
	}
	pressed := func(s scene, mode keyspace.Mode, key []keyspace.Key, coarsens bool) (step func()) {
		s.config.Memory.Reserve(plenty / 3 * 2)
		return func() {
			must(b, s.lock(s.own, mode, key...) == Fits && s.plan.Coarsens == coarsens, "the plan is %+v", s.plan.Status)
		}
	}
	coarsen := func(s scene, mode keyspace.Mode, keepGaps bool) (step func()) {
		s.config.Limits = func(keyspace.Table) Limits {
			return Limits{Budget: keyspace.MostBudget, Least: keyspace.LeastBudget, KeepGaps: keepGaps}
		}
		return pressed(s, mode, scattered(s.kind, 2*rows, 1), true)
	}
	// upgradeLowest takes the lowest of the shared keys exclusive, and then one more.
	upgradeLowest := func(s scene, n int, coarsens bool) (step func()) {
		take(s, shared, 0, rows)
		keys := scattered(s.kind, 0, rows)
		for call := range slices.Chunk(keys[:n], 1000) {
			s.lock(s.own, exclusive, call...)
		}
		s.lock(s.own, exclusive, scattered(s.kind, rows, rows)[:n/2]...)
		return pressed(s, exclusive, keys[n:n+1], coarsens)
	}
	for _, c := range []struct {
		name    string
		prepare func(scene) (step func())
	}{
		{"huge call", func(s scene) func() { take(s, exclusive, 0, rows); return hugeCall(s, rows) }},
		{"huge upgrade", func(s scene) func() { take(s, shared, 0, rows); return hugeCall(s, 0) }},
		{"call after a huge upgrade", func(s scene) func() {
			take(s, shared, 0, rows)
			hugeCall(s, 0)()
			return func() { s.lock(s.own, exclusive, scattered(s.kind, rows, 1)...) }
		}},
		{"coarsening", func(s scene) func() { take(s, exclusive, 0, rows); return coarsen(s, exclusive, false) }},
		{"keeping gaps", func(s scene) func() { take(s, exclusive, 0, rows); return coarsen(s, exclusive, true) }},
		{"coarsening upgrades", func(s scene) func() {
			take(s, shared, 0, rows)
			take(s, exclusive, 0, rows/2)
			return coarsen(s, exclusive, false)
		}},
		{"the same keeping gaps", func(s scene) func() {
			take(s, shared, 0, rows)
			take(s, exclusive, 0, rows/2)
			return coarsen(s, exclusive, true)
		}},
		{"coarsening the most shared keys", func(s scene) func() { return upgradeLowest(s, 9000, true) }},
		{"not coarsening more", func(s scene) func() { return upgradeLowest(s, 100_000, false) }},
		{"coarsening below exclusive", func(s scene) func() {
			take(s, noKeyUpdate, 0, rows)
			take(s, exclusive, 0, 9000)
			return coarsen(s, noKeyUpdate, false)
		}},
		{"coarsening both", func(s scene) func() {
			take(s, noKeyUpdate, 0, rows)
			take(s, exclusive, 0, rows/4)
			return coarsen(s, noKeyUpdate, false)
		}},
	} {
		for _, kind := range []workload.KeyKind{workload.TenthInts, workload.Text36} {
			b.Run(c.name+"/"+string(kind), func(b *testing.B) {
				for range b.N {
					r := newRig(plenty, Limits{Budget: keyspace.MostBudget, Least: keyspace.LeastBudget})
					step := c.prepare(scene{r, r.Begin(), kind})
					runtime.GC() // or the step would help to collect what its preparation has left
					b.ReportMetric(timedStep(step).Seconds()*1000, "step-ms")
				}
			})
		}
	}
}

// timedStep has a name, so that a profile can be narrowed to it.
//
//go:noinline
func timedStep(step func()) time.Duration {
	began := time.Now()
	step()
	return time.Since(began)
}
