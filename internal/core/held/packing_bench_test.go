package held

import (
	"fmt"
	"math"
	"slices"
	"testing"
	"time"

	"rowlock/internal/core/keyspace"
	"rowlock/lab/workload"
)

// stepTimes are those of some steps. The machine interrupts some, so the p99 says more than the longest.
type stepTimes []time.Duration

func (w *stepTimes) time(step func()) {
	began := time.Now()
	step()
	*w = append(*w, time.Since(began))
}

// work times what needs the shard, and apart the rebuilding that does not.
func (w *stepTimes) work(s *Store, apart *stepTimes) {
	for s.Busy() {
		w.time(func() { s.Work() })
	}
	for s.HasToRebuild() {
		var took time.Duration
		w.time(func() {
			s.Rebuild(func(work func()) bool {
				apart.time(work)
				took = (*apart)[len(*apart)-1]
				return true
			})
		})
		(*w)[len(*w)-1] -= took
	}
}

// report starts w anew, and returns its total.
func (w *stepTimes) report(b *testing.B, name string) (total time.Duration) {
	if slices.Sort(*w); len(*w) == 0 {
		return 0
	}
	for _, d := range *w {
		total += d
	}
	b.Logf("%-12s %8d steps, p50 %9v, p99 %9v, longest %9v, in all %v", name, len(*w), (*w)[len(*w)/2], (*w)[len(*w)*99/100], (*w)[len(*w)-1], total)
	*w = (*w)[:0]
	return total
}

// BenchmarkScatteredSettlement follows 8M keys in random order through their life. Run it with -benchtime 1x -v.
func BenchmarkScatteredSettlement(b *testing.B) {
	for _, kind := range workload.KeyKinds {
		for _, callSize := range []int{1000, 10, 1} {
			b.Run(fmt.Sprintf("%s/%d", kind, callSize), func(b *testing.B) {
				for range b.N {
					liveScattered(b, kind, callSize)
				}
			})
		}
	}
}

func liveScattered(b *testing.B, kind workload.KeyKind, callSize int) {
	const rows = settledRows
	keysAt := func(from, n int) []keyspace.Key { return scattered(kind, from, n) }
	grants, upkeep := make(stepTimes, 0, rows/callSize), make(stepTimes, 0, rows/50)
	apart := new(make(stepTimes, 0, rows/50))
	r, heap := newRig(plenty, Limits{Budget: 2 * rows}), heapBytes()
	own := r.Begin()
	for from := 0; from < rows; from += callSize {
		keys := keysAt(from, callSize)
		grants.time(func() { r.lock(own, exclusive, keys...) })
		upkeep.work(r.Store, apart)
	}
	b.ReportMetric(float64(heapBytes()-heap)/float64(rows), "heap-B/key")
	b.ReportMetric(float64(r.Bytes())/float64(rows), "charged-B/key")
	b.ReportMetric(float64(grants.report(b, "grant")+upkeep.report(b, "work"))/float64(rows), "ns/key")
	b.ReportMetric(float64(apart.report(b, "rebuilding"))/float64(rows), "apart-ns/key")
	h, w := own.Holding(testTable), &grants
	must(b, h.Entries() == rows, "it has %d entries", h.Entries())

	for name, claim := range map[string]func(i int) Claim{
		"10 free keys": func(i int) Claim { return Claim{Mode: exclusive, Keys: keysAt(rows+10*i, 10)} },
		"free range":   func(i int) Claim { return Claim{Form: Explicit, Mode: exclusive, Range: only(keysAt(rows+i, 1)[0])} },
	} {
		for i := range 10_000 {
			other, c := r.Begin(), claim(i)
			w.time(func() { must(b, r.claim(other, testTable, c) == Fits, "a bystander is blocked") })
			r.Release(other)
		}
		w.report(b, name)
	}

	standby := newRig(plenty, usualLimits)
	copied, _, _, _ := standby.Open(standby.Begin(), testTable)
	var image *Image
	var read Change
	w.time(func() { image = own.Image(1) })
	for encoded := []byte{0}; encoded != nil; {
		w.time(func() {
			encoded = nil
			if c := image.Next(); c != nil {
				encoded = c.Append(nil)
			}
		})
		upkeep.time(func() {
			must(b, encoded == nil || read.Read(encoded) == nil && standby.Apply(copied, &read, 1) == Fits, "the copy fails")
		})
	}
	upkeep.work(standby.Store, apart)
	w.report(b, "image")
	upkeep.report(b, "copy")
	must(b, copied.Entries() == rows, "the copy has %d entries", copied.Entries())
	b.ReportMetric(float64(standby.Bytes())/float64(rows), "copy-B/key")

	for i := range 100 {
		keys := keysAt(1000*i, 1000)
		w.time(func() { r.Undo(h, 0, r.calls, keys) })
	}
	w.report(b, "unlock 1,000")
	w.time(func() { r.Undo(h, uint64(rows/callSize/2+1), math.MaxUint64, nil) })
	w.report(b, "rollback")
	must(b, h.Entries() == rows/2-100_000, "%d entries are left", h.Entries())
	w.work(r.Store, apart)
	w.report(b, "work")
	apart.report(b, "rebuilding")
	b.ReportMetric(float64(r.Bytes())/float64(h.Entries()), "left-B/key")

	r.config.Limits = func(keyspace.Table) Limits { return usualLimits }
	keys := keysAt(rows, 1)
	w.time(func() { r.lock(own, exclusive, keys...) })
	w.report(b, "coarsening")
	must(b, h.Coarsened(), "it is not coarsened")

	standby.calls = r.calls
	standby.config.Limits = func(keyspace.Table) Limits { return Limits{Budget: 2 * rows} }
	standby.claim(copied.Branch, testTable, Claim{Form: Explicit, Mode: exclusive, Range: keyspace.AllKeys})
	for copied.Entries() > 2 {
		w.time(func() { standby.begin(copied.Branch, testTable) })
		finishWork(standby.Store)
	}
	w.report(b, "absorbing")
}
