// Package gctune suits Go's garbage collector to a node. Go's default lets the heap double: a small one is then
// collected too often, and a large one wastes gigabytes.
//
// After each collection it allows 16 MiB of garbage, or 40% of the heap if that is more. A node allows up to 256 MiB under pressure,
// while it has much to mark or that grows quickly, or while it allocates quickly. GOGC and GOMEMLIMIT, if they are set, override all this.
package gctune

import (
	"os"
	"runtime"
	"runtime/debug"
	"runtime/metrics"
	"sync/atomic"
	"time"

	"rowlock/internal/clock"
)

const (
	usualGarbage    = 16 << 20
	pressureGarbage = 256 << 20
	// leastInterval keeps collections out of the p99. Each slows every request for about 5 ms, and a transaction can meet those of several nodes.
	leastInterval = 3 * time.Second
	// smallHeap is collected so soon that doing it less often would gain nothing.
	smallHeap = 32 << 20

	// startingHeap is more than a node has before its first callers.
	startingHeap = 10 << 20
	// allElse is what docs/operations.md tells operators to allow besides the locks.
	allElse = 512 << 20
	// uncounted is what a node can have beyond the limit that it gives Go: its binary, and what it allocates during
	// a collection. Together they were 81 MiB at most, under a flood on a starved machine.
	uncounted = 128 << 20
)

// These are, like the collector, the whole process's.
var tuning, overloaded, limiting atomic.Bool

// marked is how much of the heap had pointers when it was last tuned.
var marked atomic.Int64

// asked is the clock.Time at which garbageFor was last called, and allocated all bytes until then.
var asked, allocated atomic.Int64

// Start tunes the collector for as long as the process lasts.
func Start(lockMemory int64) {
	if os.Getenv("GOMEMLIMIT") == "" {
		debug.SetMemoryLimit(lockMemory + lockMemory/4 + allElse - uncounted) // a quarter more, for the locks' garbage
	}
	if os.Getenv("GOGC") == "" {
		tuning.Store(true)
		retune(0)
	}
}

// SetPressure says whether the node is overloaded: while it collects, it gets through half as many requests, and its leases are at risk.
// And whether it is limiting a caller, whose garbage would otherwise put a collection into every bystander's p99.
func SetPressure(isOverloaded, isLimiting bool) {
	limiting.Store(isLimiting)
	// The very next collection is put off. To bring that forward again would stop the node until it had marked everything.
	if !overloaded.Swap(isOverloaded) && isOverloaded && tuning.Load() {
		tune()
	}
}

// LiveHeap returns the bytes that the last collection kept.
func LiveHeap() int64 { return read("/gc/heap/live:bytes") }

func read(metric string) int64 {
	sample := []metrics.Sample{{Name: metric}}
	metrics.Read(sample)
	return int64(sample[0].Value.Uint64())
}

// retune runs after each collection.
func retune(int) {
	tune()
	runtime.AddCleanup(new([32]byte), retune, 0)
}

func tune() {
	garbage, live := int64(usualGarbage), max(LiveHeap(), 1)
	most := 4 * live
	toMark := read("/gc/scan/heap:bytes")
	grown := toMark - marked.Swap(toMark)
	if overloaded.Load() && live > smallHeap/2 {
		garbage, most = pressureGarbage, pressureGarbage
	} else if grown >= usualGarbage/4 && live > startingHeap {
		garbage, most = pressureGarbage, 8*live // calls are piling up, as in a rush. Each collection would mark them again, and free little
	} else if limiting.Load() {
		garbage = max(garbage, pressureGarbage-live) // an offender that has grown the heap already must not double it
	} else if toMark > smallHeap {
		garbage = pressureGarbage // as with thousands of waiting calls. To mark those every second would show in everybody's p99
	}
	debug.SetGCPercent(int(max(100*min(max(garbage, garbageFor(leastInterval)), most)/live, 40)))
}

// garbageFor returns how much the process allocates in some time, at its rate since it was last asked, up to pressureGarbage.
func garbageFor(d time.Duration) int64 {
	now, all := clock.Now(), read("/gc/heap/allocs:bytes")
	then, bytes := clock.Time(asked.Swap(int64(now))), all-allocated.Swap(all)
	return int64(min(float64(bytes)*d.Seconds()/max(now.Sub(then), 1).Seconds(), pressureGarbage))
}
