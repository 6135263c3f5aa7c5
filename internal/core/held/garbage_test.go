//go:build !race

package held

import (
	"runtime"
	"runtime/debug"
	"testing"

	"rowlock/internal/core/keyspace"
	"rowlock/lab/workload"
)

// Under the race detector pools drop slices at random, so the count would not be the product's.
func TestAScatteredSettlementLeavesLittleGarbage(t *testing.T) {
	const rows, callSize = 300_000, 1000
	var calls [][]keyspace.Key
	for from := 0; from < rows; from += callSize {
		calls = append(calls, scattered(workload.Text36, from, callSize))
	}
	r := newRig(plenty, Limits{Budget: rows})
	defer debug.SetGCPercent(debug.SetGCPercent(-1)) // a collection empties the pools
	var before, after runtime.MemStats
	runtime.ReadMemStats(&before)
	b := r.Begin()
	for _, keys := range calls {
		r.lock(b, exclusive, keys...)
		finishWork(r.Store)
	}
	runtime.ReadMemStats(&after)
	// It is about 75 bytes.
	bytes := (after.TotalAlloc - before.TotalAlloc) / rows
	t.Log(bytes)
	must(t, bytes < 280, "it allocates %d bytes for each key", bytes)
}
