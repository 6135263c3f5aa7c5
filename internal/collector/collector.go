// Package collector suits Go's garbage collector to a node.
//
// Left alone, it lets the heap double: a small one is then collected too often, and a large one wastes gigabytes.
// It also starts a cycle as late as it dares, and if more is allocated than it expected, it makes whoever allocates
// do the marking. In a node that is the thread that serves every client. So cycles are started from here,
// long before the collector's own goal, and are left to finish in the background.
package collector

import (
	"context"
	"os"
	"runtime"
	"runtime/debug"
	"runtime/metrics"
	"time"

	"rowlock/internal/clock"
)

const (
	leastGarbage = 16 << 20
	// The collector's own goal allows this many times the garbage at which a cycle is started.
	runway = 4
	// The heap is looked at more often while it grows by a hundredth of that garbage between two looks.
	calmLook, busyLook = 250 * time.Millisecond, 20 * time.Millisecond
)

// allowed returns how much may be allocated between two cycles.
func allowed(live int64) int64 { return max(leastGarbage, live*2/5) }

// Run paces this process's collector until ctx ends, unless GOGC or GOMEMLIMIT says otherwise.
func Run(ctx context.Context, lockMemory int64) {
	if os.Getenv("GOMEMLIMIT") == "" {
		debug.SetMemoryLimit(lockMemory + lockMemory/4 + 512<<20)
	}
	if os.Getenv("GOGC") != "" {
		return
	}
	collected, last := heap{cycles: -1}, read()
	for pause := time.Duration(0); clock.Sleep(ctx, pause) == nil; {
		now := read()
		if now.cycles == collected.cycles && now.allocated-collected.allocated >= allowed(now.live) {
			runtime.GC()
			now = read()
		}
		if now.cycles != collected.cycles {
			collected = now
			// The percentage also scales the collector's least goal, which is 4 MiB.
			debug.SetGCPercent(int(100 * runway * allowed(now.live) / max(now.live, 4<<20)))
		}
		if pause = calmLook; now.allocated-last.allocated > allowed(now.live)/100 {
			pause = busyLook
		}
		last = now
	}
}

type heap struct{ live, allocated, cycles int64 }

func read() heap {
	s := []metrics.Sample{{Name: "/gc/heap/live:bytes"}, {Name: "/gc/heap/allocs:bytes"}, {Name: "/gc/cycles/total:gc-cycles"}}
	metrics.Read(s)
	return heap{int64(s[0].Value.Uint64()), int64(s[1].Value.Uint64()), int64(s[2].Value.Uint64())}
}

// LiveHeap returns the bytes that the last cycle found in use.
func LiveHeap() int64 { return read().live }
