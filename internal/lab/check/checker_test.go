package check

import (
	"cmp"
	"runtime"
	"slices"
	"testing"
	"time"

	"rowlock/internal/lab/history"
)

// Each transaction here is in the next one's way, which is the easiest way for a checker to keep them all.
func TestMemoryDoesNotGrowWithTheHistory(t *testing.T) {
	c := New(Config{})
	var heaps []int64
	var pending []*history.Event
	for at := time.Duration(0); at < 20*time.Minute; at += time.Second {
		pending = append(pending, busy(at, time.Second)...)
		slices.SortStableFunc(pending, func(a, b *history.Event) int { return cmp.Compare(a.At.Earliest, b.At.Earliest) })
		for ; len(pending) > 2; pending = pending[1:] {
			c.Add(pending[0])
		}
		if at == 12*time.Minute || at == 20*time.Minute-time.Second {
			var stats runtime.MemStats
			runtime.GC()
			runtime.ReadMemStats(&stats)
			heaps = append(heaps, int64(stats.HeapAlloc))
		}
	}
	if grown := heaps[1] - heaps[0]; grown > 1<<20 {
		t.Errorf("48,000 more transactions took %d more bytes", grown)
	}
	if report := c.Finish(); !report.Held() || report.Verdicts[Fences].Evidence < 100_000 {
		t.Error(report)
	}
}
