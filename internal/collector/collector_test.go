package collector

import (
	"runtime/metrics"
	"testing"
	"time"
)

var garbage []byte

func count(name string) uint64 {
	s := []metrics.Sample{{Name: name}}
	metrics.Read(s)
	return s[0].Value.Uint64()
}

// However slowly this runs, the collector's own goal stays out of reach: nothing more is allocated until a cycle has run.
func TestCyclesStartLongBeforeTheCollectorsOwnGoal(t *testing.T) {
	t.Setenv("GOGC", "")
	go Run(t.Context(), 1<<30)
	await := func(what string, done func() bool) {
		for deadline := time.Now().Add(time.Minute); !done(); time.Sleep(10 * time.Millisecond) {
			if time.Now().After(deadline) {
				t.Fatal(what)
			}
		}
	}
	await("the goal was not moved", func() bool { return count("/gc/heap/goal:bytes") >= 3*leastGarbage })
	automatic, forced := count("/gc/cycles/automatic:gc-cycles"), count("/gc/cycles/forced:gc-cycles")
	for range 3 * leastGarbage / 2 >> 16 {
		garbage = make([]byte, 1<<16)
	}
	await("no cycle was started", func() bool { return count("/gc/cycles/forced:gc-cycles") > forced })
	if count("/gc/cycles/automatic:gc-cycles") != automatic {
		t.Error("the collector started one by itself")
	}
}
