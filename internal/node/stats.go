package node

import (
	"context"
	"errors"
	"fmt"
	"math"
	"net/http"
	"runtime"
	"slices"
	"syscall"
	"time"

	"github.com/prometheus/procfs"

	"rowlock/internal/clock"
	"rowlock/internal/cluster/record"
	"rowlock/internal/net/wire"
	"rowlock/internal/node/api"
	"rowlock/internal/node/gctune"
	"rowlock/internal/node/metrics"
	"rowlock/internal/node/renewal"
	"rowlock/internal/node/server"
)

// What a node says of itself.

func (n *node) getStats(r *http.Request) (api.Stats, error) {
	if r.FormValue("gc") != "" {
		runtime.GC()
	}
	return n.stats(), nil
}

func (n *node) stats() api.Stats {
	s := api.Stats{Node: n.self.Name, Version: n.cfg.Version, Protocol: wire.Spoken.String(),
		Coordinator: n.supervisor.Votes(), Leader: n.supervisor.Leads(), Shards: []api.ShardStats{}, Jams: []api.Jam{},
		LockMemory: n.cfg.LockMemory, LiveHeap: gctune.LiveHeap(), Goroutines: runtime.NumGoroutine(), RelayedLinks: n.relayedLinks.Load()}
	moves, longest := n.moves.Read()
	s.Moves, s.LongestFreezeMs = moves, longest.Seconds()*1000
	if service := n.service(); service != nil {
		s.Controller = service.Controls()
	}
	if a := n.agent.Load(); a != nil {
		s.Incarnation, s.LeaseMs = a.In.ID, n.lease.Left().Milliseconds()
		s.CutOff = !a.In.HasQuorum()
		from := a.Server.Stats()
		s.Memory, s.PeakMemory, s.Txns, s.Waiters, s.Clients = from.Memory, from.PeakMemory, from.Txns, from.Waiters, from.Clients
		s.Calls, s.Waits, s.GapWaits, s.Deadlocks = from.Calls, from.Waits, from.GapWaits, from.Deadlocks
		s.Probes, s.Refused, s.Reaped = from.Probes, from.Refused, from.Reaped
		s.InUse = from.InUse
		s.Outside, s.Yields, s.RequestTimes = from.Outside, from.Yields, a.Server.RequestTimes()
		s.ClientsRefusing, s.ClientsBehind = from.ClientOverload.Refusing, from.ClientOverload.IsBehind
		jams := a.Server.Jams()
		for _, j := range jams[:min(len(jams), api.MaxJams)] {
			s.Jams = append(s.Jams, api.Jam{Node: n.self.Name, Shard: j.Shard, Table: j.Table.String(), LastedMs: j.Lasted.Seconds() * 1000,
				Outside: j.Outside, OldestMs: j.Oldest.Seconds() * 1000, Holders: j.Holders, Waiting: j.Waiting})
		}
		for _, shard := range from.Shards {
			s.Shards = append(s.Shards, api.ShardStats{Shard: shard.Shard, Epoch: shard.Epoch, Calls: shard.Calls,
				Txns: shard.Txns, Waiters: shard.Waiters, Memory: shard.Memory, Closure: shard.Closure})
		}
	}
	s.CPUSeconds = cpuSeconds()
	s.LogFailure = n.troubleWithLog()
	if self, err := procfs.Self(); err == nil {
		if status, err := self.NewStatus(); err == nil {
			s.RSS, s.PeakRSS = int64(status.VmRSS), int64(status.VmHWM)
		}
	}
	return s
}

func cpuSeconds() float64 {
	var usage syscall.Rusage
	_ = syscall.Getrusage(syscall.RUSAGE_SELF, &usage) // it fails only for a bad argument
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano()).Seconds()
}

// measureLoads tells the controller, through the lease's requests, each shard's calls a second, which shards are large, and the process's CPU, and the garbage collector how busy the node is.
func (n *node) measureLoads(ctx context.Context, srv *server.Server) {
	before, then := map[int]server.ShardStats{}, time.Now()
	cpuBefore := cpuSeconds()
	for clock.Sleep(ctx, time.Second) == nil {
		loads, after, now := map[uint32]float64{}, map[int]server.ShardStats{}, time.Now()
		stats := srv.Stats()
		gctune.SetPressure(stats.Overloaded, n.callers.Limiting())
		var large []uint32
		for _, s := range stats.Shards {
			after[s.Shard] = s
			if s.IsLarge() {
				large = append(large, uint32(s.Shard))
			}
			if b := before[s.Shard]; b.Epoch == s.Epoch && s.Calls > b.Calls {
				loads[uint32(s.Shard)] = math.Round(float64(s.Calls-b.Calls) / now.Sub(then).Seconds())
			}
		}
		cpu := cpuSeconds()
		n.lease.ChangeBurden(func(b *record.Burden) {
			b.Loads, b.Large, b.Cores, b.CoresUsed = loads, large, float64(runtime.GOMAXPROCS(0)), (cpu-cpuBefore)/now.Sub(then).Seconds()
		})
		before, then, cpuBefore = after, now, cpu
	}
}

// logGapWaits surveys the node only while calls begin to wait for coarsened ranges, or still do.
func logGapWaits(ctx context.Context, srv *server.Server) {
	var begun uint64
	for waiting := false; clock.Sleep(ctx, server.LogGapsEvery) == nil; {
		stats := srv.Stats()
		waiting = stats.Waiters > 0 && (waiting || stats.GapWaits > begun) && srv.LogGapWaits(ctx)
		begun = stats.GapWaits
	}
}

// ready says why this node should not be counted on just now.
func (n *node) ready() error {
	a := n.agent.Load()
	if a == nil {
		return api.ErrNotJoined
	}
	m, _ := a.In.View.Map()
	switch owned, served := len(m.Owned(a.In.ID)), len(a.Server.Stats().Shards); {
	case n.lease.CutOff():
		return renewal.ErrNoLease
	case n.stopping.Load():
		return errors.New("it is stopping")
	case m.Coordinators.Has(n.self.Addr) && !n.supervisor.Votes():
		return errors.New("it is catching up as a coordinator")
	case served < owned:
		return fmt.Errorf("it serves %d of its %d shards", served, owned)
	}
	return nil
}

func (n *node) metrics() metrics.Node {
	out := metrics.Node{
		Name: n.self.Name, Zone: n.cfg.Place.Zone, Version: n.cfg.Version, Server: n.server.Load(), LockMemory: n.cfg.LockMemory,
		Ready: n.ready() == nil, Draining: n.draining(), Coordinator: n.supervisor.Votes(), Leader: n.supervisor.Leads(),
	}
	if n.network.certs != nil {
		out.CertExpires = n.network.certs.Leaf().NotAfter
	}
	out.Offenders = n.callers.Offenders()
	out.HTTPMemory, out.HTTPMemoryLimit = n.callers.HTTPMemory()
	out.Moves, _ = n.moves.Read()
	out.Trunks, out.RelayedLinks = n.trunks.Load(), n.relayedLinks.Load()
	if in := n.incarnation(); in != nil {
		m, _ := in.View.Map()
		out.Shards, out.Owned, out.Coordinators = len(m.Shards), len(m.Owned(in.ID)), len(m.Coordinators.Nodes)
		out.HighestEpoch, out.Lost, out.Standbys = m.HighestEpoch(), len(m.Lost()), map[int]string{}
		for _, shard := range m.Owned(in.ID) {
			out.Standbys[shard] = m.Shards[shard].Standby.Name
		}
		if i := slices.IndexFunc(m.Sick, func(s record.SickNode) bool { return s.Addr == n.self.Addr }); i >= 0 {
			out.Sickness = m.Sick[i].Seen
		}
		out.LeaseLeft, out.Quorum, out.Closed = n.lease.Left(), in.HasQuorum(), m.Closure.Closed
		out.Lease = n.lease.Tally()
	}
	return out
}
