package node

import (
	"context"
	"math"
	"net/http"
	"os"
	"runtime"
	"runtime/debug"
	"runtime/metrics"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/prometheus/procfs"

	"rowlock/internal/clock"
	"rowlock/internal/net/wire"
	"rowlock/internal/node/api"
	"rowlock/internal/node/server"
)

func (n *node) getStats(r *http.Request) (api.Stats, error) {
	if r.FormValue("gc") != "" {
		runtime.GC()
	}
	return n.stats(), nil
}

func (n *node) stats() api.Stats {
	s := api.Stats{Node: n.self.Name, Version: n.cfg.Version, Protocol: wire.Spoken.String(),
		Coordinator: n.keeper.Votes(), Leader: n.keeper.Leads(), Shards: []api.ShardStats{}, Jams: []api.Jam{},
		LiveHeap: liveHeap(), Goroutines: runtime.NumGoroutine()}
	moves, longest := n.moves.read()
	s.Moves, s.LongestFreezeMs = moves, longest.Seconds()*1000
	if service := n.service(); service != nil {
		s.Controller = service.Controls()
	}
	if a := n.agent.Load(); a != nil {
		s.Incarnation, s.LeaseMs = a.in.ID, n.asker.left().Milliseconds()
		from := a.server.Stats()
		s.Memory, s.PeakMemory, s.Txns, s.Waiters, s.Clients = from.Memory, from.PeakMemory, from.Txns, from.Waiters, from.Clients
		s.Calls, s.Waits, s.GapWaits, s.Deadlocks = from.Calls, from.Waits, from.GapWaits, from.Deadlocks
		s.Probes, s.Refused, s.Reaped = from.Probes, from.Refused, from.Reaped
		s.Outside, s.Yields, s.RequestTimes = from.Outside, from.Yields, a.server.RequestTimes()
		jams := a.server.Jams()
		for _, j := range jams[:min(len(jams), api.MaxJams)] {
			s.Jams = append(s.Jams, api.Jam{Node: n.self.Name, Shard: j.Shard, Table: j.Table.String(), LastedMs: j.Lasted.Seconds() * 1000,
				Outside: j.Outside, OldestMs: j.Oldest.Seconds() * 1000, Holders: j.Holders, Waiting: j.Waiting})
		}
		for _, shard := range from.Shards {
			s.Shards = append(s.Shards, api.ShardStats{Shard: shard.Shard, Epoch: shard.Epoch, Calls: shard.Calls,
				Txns: shard.Txns, Waiters: shard.Waiters, Memory: shard.Memory})
		}
	}
	var usage syscall.Rusage
	if syscall.Getrusage(syscall.RUSAGE_SELF, &usage) == nil {
		s.CPUSeconds = time.Duration(usage.Utime.Nano() + usage.Stime.Nano()).Seconds()
	}
	if self, err := procfs.Self(); err == nil {
		if status, err := self.NewStatus(); err == nil {
			s.RSS, s.PeakRSS = int64(status.VmRSS), int64(status.VmHWM)
		}
	}
	return s
}

// measureLoads keeps the shards' call rates, which each request for a lease carries to the controller.
func (n *node) measureLoads(ctx context.Context, srv *server.Server) {
	before, then := map[int]server.ShardStats{}, time.Now()
	for clock.Sleep(ctx, time.Second) == nil {
		loads, after, now := map[uint32]float64{}, map[int]server.ShardStats{}, time.Now()
		stats := srv.Stats()
		overloaded.Store(stats.Overloaded)
		limiting.Store(n.callers.Limiting())
		for _, s := range stats.Shards {
			after[s.Shard] = s
			if b := before[s.Shard]; b.Epoch == s.Epoch && s.Calls > b.Calls {
				loads[uint32(s.Shard)] = math.Round(float64(s.Calls-b.Calls) / now.Sub(then).Seconds())
			}
		}
		n.loads.Store(&loads)
		before, then = after, now
	}
}

func liveHeap() int64 {
	sample := []metrics.Sample{{Name: "/gc/heap/live:bytes"}}
	metrics.Read(sample)
	return int64(sample[0].Value.Uint64())
}

// TuneGC suits this process's garbage collector to a node, unless GOGC or GOMEMLIMIT says otherwise.
// Go's default lets the heap double: a small one is then collected too often, and a large one wastes gigabytes.
func TuneGC(lockMemory int64) {
	if os.Getenv("GOMEMLIMIT") == "" {
		debug.SetMemoryLimit(lockMemory + lockMemory/4 + 512<<20)
	}
	if os.Getenv("GOGC") == "" {
		retune(0)
	}
}

// These are, like the collector, the whole process's.
var overloaded, limiting atomic.Bool

// retune runs after each collection. It allows 16 MiB of garbage, or 40% of the heap if that is more.
// An overloaded node allows far more: while it collects, it gets through half as many requests, and leases are at stake.
// So does one that is limiting a caller, whose garbage would otherwise put a collection into every bystander's p99.
func retune(int) {
	garbage, live := int64(16<<20), max(liveHeap(), 1)
	if overloaded.Load() && live > 32<<20 { // a smaller heap is soon collected
		garbage = 256 << 20
	} else if limiting.Load() {
		garbage = max(garbage, 256<<20-live) // an offender that has grown the heap already must not double it
	}
	debug.SetGCPercent(int(min(max(100*garbage/live, 40), 400)))
	runtime.AddCleanup(new([32]byte), retune, 0)
}
