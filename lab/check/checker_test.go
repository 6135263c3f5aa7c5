package check

import (
	"cmp"
	"runtime"
	"slices"
	"testing"
	"time"

	"rowlock/internal/core/keyspace"
	"rowlock/lab/history"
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
			heaps = append(heaps, liveHeap())
		}
	}
	if grown := heaps[1] - heaps[0]; grown > 1<<20 {
		t.Errorf("48,000 more transactions took %d more bytes", grown)
	}
	if report := c.Finish(); !report.Held() || report.Verdicts[Fences].Evidence < 100_000 {
		t.Error(report)
	}
}

func liveHeap() int64 {
	var stats runtime.MemStats
	runtime.GC()
	runtime.ReadMemStats(&stats)
	return int64(stats.HeapAlloc)
}

// Each waiter is possibly in the way of every other, which is 10 billion edges. The last is granted too soon.
func TestABacklogOnOneKeyTakesRoomOnlyForItsCalls(t *testing.T) {
	const waiters = 100_000
	c, before, at := New(Config{}), liveHeap(), time.Duration(0)
	add := func(seq uint64, e history.Event) {
		at += time.Microsecond
		e.At, e.Txn = instant(at), history.TxnID{Seq: seq}
		c.Add(&e)
	}
	for seq := range uint64(waiters) {
		add(seq, history.Event{Kind: history.Ask, Mode: keyspace.Exclusive, Keys: []keyspace.Key{keyspace.Int(1)}})
	}
	if each := (liveHeap() - before) / waiters; each > 2000 {
		t.Errorf("a waiter takes %d bytes", each)
	}
	for seq := range uint64(waiters) {
		add(seq, history.Event{Kind: history.Answer, Fence: int64(seq + 1), Waited: time.Second})
		if seq < waiters-2 {
			add(seq, history.Event{Kind: history.Release})
			add(seq, history.Event{Kind: history.Released})
		}
	}
	add(waiters-2, history.Event{Kind: history.Checked})
	if report := c.Finish(); report.Verdicts[Exclusion].Violations != 1 || report.Verdicts[Freed].Violations != 0 {
		t.Error(report)
	}
}
