package held

import (
	"runtime"
	"strings"
	"testing"

	"rowlock/internal/core/keyspace"
	"rowlock/lab/workload"
)

func heapBytes() int64 {
	runtime.GC()
	runtime.GC() // the second empties the pools
	var stats runtime.MemStats
	runtime.ReadMemStats(&stats)
	return int64(stats.HeapAlloc)
}

func TestChargesFollowTheHeap(t *testing.T) {
	type step func(r *rig, own *Branch, i int)
	for name, c := range map[string]struct {
		times int
		step  step
	}{
		"empty branches":     {50_000, func(r *rig, _ *Branch, _ int) { r.Open(r.Begin(), testTable) }},
		"short transactions": {20_000, func(r *rig, _ *Branch, i int) { r.lock(r.Begin(), exclusive, keysFrom(i, 15, 1<<20)...) }},
		"tables": {20_000, func(r *rig, _ *Branch, i int) {
			r.claim(r.Begin(), keyspace.Table(i), Claim{Mode: shared, Keys: keysFrom(1, 1, 1)})
		}},
		"one-key calls":        {50_000, func(r *rig, own *Branch, i int) { r.lock(own, exclusive, key(i)) }},
		"runs":                 {1000, func(r *rig, own *Branch, i int) { r.lock(own, exclusive, keysFrom(1000*i, 1000, 1)...) }},
		"hashed calls":         {300, func(r *rig, own *Branch, i int) { r.lock(own, exclusive, keysFrom(i, 1000, 300)...) }},
		"pairs":                {20_000, func(r *rig, _ *Branch, i int) { r.lock(r.Begin(), shared, keysFrom(i/2*20, 20, 1)...) }},
		"sharers":              {20_000, func(r *rig, _ *Branch, _ int) { r.lock(r.Begin(), shared, keysFrom(0, 3, 1)...) }},
		"ranges":               {40_000, func(r *rig, own *Branch, i int) { r.lockRange(own, shared, 2*i, 2*i+1) }},
		"keys of 40 B":         {5000, func(r *rig, own *Branch, i int) { r.lock(own, exclusive, longKeys(20*i, 20, 40)...) }},
		"keys of 1 KiB":        {100, func(r *rig, own *Branch, i int) { r.lock(own, exclusive, longKeys(200*i, 200, 1024)...) }},
		"keys of 530 B":        {100, func(r *rig, own *Branch, i int) { r.lock(own, exclusive, longKeys(200*i, 200, 530)...) }},
		"keys of 780 B":        {100, func(r *rig, own *Branch, i int) { r.lock(own, exclusive, longKeys(200*i, 200, 780)...) }},
		"packed one-key calls": {500_000, func(r *rig, own *Branch, i int) { r.lock(own, exclusive, scattered(workload.AnyInts, i, 1)...) }},
		"packed runs":          {2000, func(r *rig, own *Branch, i int) { r.lock(own, exclusive, keysFrom(1000*i, 1000, 1)...) }},
		"packed keys of 36 B":  {300, func(r *rig, own *Branch, i int) { r.lock(own, exclusive, scattered(workload.Text36, 1000*i, 1000)...) }},
		"packed keys of 530 B": {200, func(r *rig, own *Branch, i int) { r.lock(own, exclusive, longKeys(200*i, 200, 530)...) }},
		"a staged call": {500, func(r *rig, own *Branch, i int) {
			h, _, _, _ := r.Open(own, testTable)
			r.Stage(h, &r.ask, shared, keysFrom(1000*i, 1000, 1))
		}},
	} {
		t.Run(name, func(t *testing.T) {
			r, branches := newRig(plenty, Limits{Budget: 1 << 22}), make([]*Branch, 0, c.times+1)
			if !strings.HasPrefix(name, "packed") {
				r.sizes.pack = mostEntries
			}
			r.began = func(b *Branch) { branches = append(branches, b) }
			before, own := heapBytes(), r.Begin()
			for i := range c.times {
				c.step(r, own, i)
			}
			used, charged := heapBytes()-before, r.Bytes()
			t.Logf("%d bytes are charged for %d: %.2f", charged, used, float64(charged)/float64(used))
			must(t, charged > used*9/10 && charged < used*3/2, "%d bytes are charged for %d", charged, used)

			r.Discard(&r.ask)
			for len(branches) > 0 {
				r.Release(pop(&branches))
			}
			finishWork(r.Store)
			left := heapBytes() - before
			must(t, r.Bytes() == 0 && r.config.Memory.Used() == 0 && left < used/16+256<<10, "%d bytes are charged in the end, and %d used", r.Bytes(), left)
			runtime.KeepAlive(branches)
		})
	}
}

func TestFullMemoryRefusesTheLargestFirst(t *testing.T) {
	withAndWithoutPacking(t, fullMemoryRefusesTheLargestFirst)
}

func fullMemoryRefusesTheLargestFirst(t *testing.T, newRig rigMaker) {
	const limit = 4 << 20
	r := newRig(limit, Limits{Budget: mostEntries})
	large, rows := r.Begin(), 0
	for ; r.lock(large, exclusive, keysFrom(rows, 20, 1)...) == Fits; rows += 20 {
	}
	must(t, r.plan.Status == OverMemory && r.Bytes() > limit*79/100 && r.Bytes() <= limit*81/100, "the large one stops at %d bytes", r.Bytes())
	must(t, !r.Charge(large, 1<<16), "the large one can be charged more")
	fill := func() {
		for b := r.Begin(); b != nil && r.lock(b, exclusive, key(rows)) == Fits; b = r.Begin() {
			rows++
		}
	}
	r.Ration(true)
	fill()
	must(t, r.Bytes() > limit*91/100 && r.Bytes() <= limit*93/100, "rationed growth stops at %d bytes", r.Bytes())
	r.Ration(false)
	fill()
	must(t, r.Bytes() > limit*95/100 && r.config.Memory.Peak() <= limit*97/100, "short ones stop at %d bytes", r.Bytes())

	r.config.Limits = func(keyspace.Table) Limits { return usualLimits }
	expect(t, r.lock(large, exclusive, key(-1)), Fits)
	finishWork(r.Store)
	must(t, r.Bytes() < limit/4, "coarsening leaves %d bytes", r.Bytes())
	r.Close()
	must(t, r.config.Memory.Used() == 0, "Close leaves %d bytes", r.config.Memory.Used())
}
