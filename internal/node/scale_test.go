package node_test

import (
	"context"
	"flag"
	"slices"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/prometheus/procfs"

	"rowlock"
	"rowlock/internal/cluster/etcdtest"
	"rowlock/internal/cluster/placement"
	"rowlock/internal/core/lease"
	"rowlock/internal/node/api"
	"rowlock/lab/cores"
	"rowlock/lab/local"
	"rowlock/lab/local/localtest"
	"rowlock/lab/suite"
)

var (
	nodes  = flag.Int("nodes", 5, "how many nodes the benchmarks run")
	shards = flag.Int("shards", 64, "how many shards they have")
)

// The calls of nodes that have no quorum must not take the cores that the coordinators need to agree on a new one.
func TestHundredsOfNodesOnFourCoresGetALostQuorumBack(t *testing.T) {
	suite.KnownIssueByTiming(t)
	t.Logf("it took %v", startHundreds(t).regainQuorum())
}

// BenchmarkQuorumBack reports how long 300 nodes on four cores take to serve again, once two of their three coordinators have restarted.
func BenchmarkQuorumBack(b *testing.B) {
	c := startHundreds(b)
	var seconds []float64
	for b.Loop() {
		seconds = append(seconds, c.regainQuorum().Seconds())
	}
	reportTimes(b, seconds)
}

func startHundreds(t testing.TB) cluster {
	if len(cores.Allowed()) < 4 {
		t.Skip("it needs four cores to pin its nodes to")
	}
	few := cores.Allowed()[:4]
	return start(t, local.Config{Nodes: 300, Coordinators: 3, Wrap: func(_ int, argv []string) []string {
		return append([]string{"taskset", "-c", few.String()}, argv...)
	}})
}

func (c cluster) regainQuorum() (took time.Duration) {
	c.kill(1, 2)
	time.Sleep(8 * time.Second)
	c.start(1, 2)
	began := time.Now()
	ctx, cancel := context.WithTimeout(c.Context(), 30*time.Second)
	defer cancel()
	c.must(c.WaitReady(ctx))
	return time.Since(began)
}

// BenchmarkIdle reports the time to form a cluster, and what it costs while nobody locks anything.
func BenchmarkIdle(b *testing.B) {
	localtest.Binary(b)
	began := time.Now()
	c := start(b, local.Config{Nodes: *nodes, Shards: *shards})
	formed := time.Since(began)
	time.Sleep(2 * time.Second)
	roles := c.status().Nodes
	before, entries := c.usage(), c.logEntries()
	for b.Loop() {
		time.Sleep(10 * time.Second)
	}
	after, seconds := c.usage(), b.Elapsed().Seconds()
	entries = c.logEntries() - entries
	var plain, coordinators usage
	plainNodes := 0.0
	for i, n := range roles {
		sum := &coordinators
		if !n.Coordinator && !n.Controller {
			sum, plainNodes = &plain, plainNodes+1
		}
		sum.cpu, sum.bytes = sum.cpu+after[i].cpu-before[i].cpu, sum.bytes+after[i].bytes-before[i].bytes
		sum.memory = max(sum.memory, after[i].memory)
	}
	for i, n := range c.status().Nodes {
		if n.Stats.Incarnation != roles[i].Stats.Incarnation {
			b.Errorf("%s lost its lease", n.Name)
		}
	}
	b.ReportMetric(0, "ns/op")
	b.ReportMetric(formed.Seconds(), "form-s")
	b.ReportMetric(float64(entries)/seconds, "raft-entries/s")
	b.ReportMetric(100*coordinators.cpu/seconds, "all-coordinators-%cpu")
	b.ReportMetric(coordinators.bytes/seconds/1000, "all-coordinators-kB/s")
	b.ReportMetric(coordinators.memory/(1<<20), "coordinator-MiB")
	b.ReportMetric(100*plain.cpu/seconds/max(plainNodes, 1), "node-%cpu")
	b.ReportMetric(plain.bytes/seconds/max(plainNodes, 1), "node-B/s")
	b.ReportMetric(plain.memory/(1<<20), "node-MiB")
}

// usage is a process's CPU seconds, the bytes that it has read and written (sockets and disk), and its RSS.
type usage struct{ cpu, bytes, memory float64 }

// usage asks the kernel, since asking the nodes would cost them more than they otherwise spend.
func (c cluster) usage() (all []usage) {
	for _, n := range c.Nodes() {
		p, err := procfs.NewProc(n.PID)
		c.must(err)
		stat, err := p.Stat()
		c.must(err)
		io, err := p.IO()
		c.must(err)
		all = append(all, usage{stat.CPUTime(), float64(io.RChar + io.WChar), float64(stat.ResidentMemory())})
	}
	return all
}

// logEntries returns etcd's revision, which rises with each entry of raft's log that writes something.
func (c cluster) logEntries() int64 {
	memberList, err := placement.ReadMemberList(c.Context(), etcdtest.Store(c, c.Nodes()[0].Listen.Etcd))
	c.must(err)
	return memberList.Revision
}

// BenchmarkFailover reports how long the shards of silenced nodes are without an owner,
// and the least that a surviving node had left of its lease meanwhile.
func BenchmarkFailover(b *testing.B) {
	c := start(b, local.Config{Nodes: *nodes, Shards: *shards})
	time.Sleep(lease.Max)
	plain := func(n api.NodeStatus) bool { return !n.Leader && !n.Controller && len(n.Shards) > 0 }
	for _, fault := range []struct {
		name   string
		signal syscall.Signal
		count  int
		victim func(api.NodeStatus) bool
	}{
		{"kill", syscall.SIGKILL, 1, plain},
		{"pause", syscall.SIGSTOP, 1, plain},
		{"kill-controller", syscall.SIGKILL, 1, func(n api.NodeStatus) bool { return n.Controller }},
		{"kill-leader", syscall.SIGKILL, 1, func(n api.NodeStatus) bool { return n.Leader }},
		{"pause-leader", syscall.SIGSTOP, 1, func(n api.NodeStatus) bool { return n.Leader }},
		{"kill-20-with-controller", syscall.SIGKILL, 20, func(n api.NodeStatus) bool { return !n.Coordinator || n.Controller }},
	} {
		b.Run(fault.name, func(b *testing.B) {
			var seconds []float64
			least := time.Hour
			for b.Loop() {
				all := c.status().Nodes
				if i := slices.IndexFunc(all, func(n api.NodeStatus) bool { return n.Controller }); i >= 0 {
					all[0], all[i] = all[i], all[0]
				}
				victims := slices.DeleteFunc(all, func(n api.NodeStatus) bool { return !fault.victim(n) })
				if len(victims) < fault.count {
					b.Skip("too few nodes")
				}
				took, left := c.failOver(victims[:fault.count], fault.signal)
				seconds, least = append(seconds, took.Seconds()), min(least, left)
			}
			reportTimes(b, seconds)
			b.ReportMetric(least.Seconds(), "least-lease-left-s")
		})
	}
}

// failOver silences victims until their shards have new owners, and then brings them back.
func (c cluster) failOver(victims []api.NodeStatus, signal syscall.Signal) (took, leastLeft time.Duration) {
	var lost []int
	down := map[string]bool{}
	for _, v := range victims {
		lost, down[v.Name] = append(lost, v.Shards...), true
	}
	survivors := slices.DeleteFunc(c.Nodes(), func(n local.Node) bool { return down[n.Name] })
	began := time.Now()
	for name := range down {
		c.Signal(index(name), signal)
	}
	done := make(chan struct{})
	var sampler sync.WaitGroup
	leastLeft = time.Hour
	sampler.Go(func() {
		for i := 0; ; i++ {
			if s, err := c.admin.Stats(c.Context(), survivors[i%len(survivors)].Addr); err == nil {
				leastLeft = min(leastLeft, time.Duration(s.LeaseMs)*time.Millisecond)
			}
			select {
			case <-done:
				return
			case <-time.After(5 * time.Millisecond):
			}
		}
	})
	await := func(shard int) {
		c.eventually("a lost shard serves", func() bool {
			o, err := c.admin.Owner(c.Context(), survivors[shard%len(survivors)].Addr, itoa(shard))
			if err != nil || down[o.Node] {
				return false
			}
			s, err := c.admin.Stats(c.Context(), c.addr(index(o.Node)))
			return err == nil && slices.ContainsFunc(s.Shards, func(s api.ShardStats) bool { return s.Shard == shard })
		})
	}
	// One is polled, to keep the asking light; the rest are then asked after at once.
	await(lost[0])
	var rest sync.WaitGroup
	for _, shard := range lost[1:] {
		rest.Go(func() { await(shard) })
	}
	rest.Wait()
	took = time.Since(began)
	close(done)
	sampler.Wait()
	for name := range down {
		c.Signal(index(name), syscall.SIGCONT)
		c.must(c.StartNode(index(name)))
	}
	c.awaitEven()
	// A node that has stood still, or was a standby a moment ago, has a longer lease, and a coordinator that has restarted must wait.
	time.Sleep(lease.Max)
	c.eventually("the victims have the usual lease", func() bool {
		return !slices.ContainsFunc(c.status().Nodes, func(n api.NodeStatus) bool {
			return down[n.Name] && len(n.Shards) > 0 && n.Stats.LeaseMs > lease.Default.Milliseconds()
		})
	})
	return took, leastLeft
}

// BenchmarkRejoin reports how long a coordinator that is killed and started again goes without a vote.
func BenchmarkRejoin(b *testing.B) {
	c := start(b, local.Config{Nodes: 3, Shards: 3})
	var seconds []float64
	for b.Loop() {
		i := len(seconds) % 3
		c.must(c.Kill(i))
		began := time.Now()
		c.must(c.StartNode(i))
		c.eventually("it votes", func() bool {
			s, err := c.admin.Stats(b.Context(), c.addr(i))
			return err == nil && s.Coordinator
		})
		seconds = append(seconds, time.Since(began).Seconds())
		time.Sleep(100 * time.Millisecond)
	}
	reportTimes(b, seconds)
}

// BenchmarkResume reports how long it takes until all three coordinators vote, when so many of them, the leader first, are killed and started again.
func BenchmarkResume(b *testing.B) {
	for _, killed := range []int{1, 2, 3} {
		b.Run(itoa(killed), func(b *testing.B) {
			c := start(b, local.Config{Nodes: 3, Shards: 3})
			var seconds []float64
			for b.Loop() {
				leader := index(c.find(leads).Name)
				for i := range killed {
					c.must(c.Kill((leader + i) % 3))
				}
				began := time.Now()
				for i := range killed {
					c.must(c.StartNode((leader + i) % 3))
				}
				for i := range 3 {
					c.eventually("it votes", func() bool {
						s, err := c.admin.Stats(b.Context(), c.addr(i))
						return err == nil && s.Coordinator && s.LeaseMs > 0
					})
				}
				seconds = append(seconds, time.Since(began).Seconds())
			}
			reportTimes(b, seconds)
		})
	}
}

func reportTimes(b *testing.B, seconds []float64) {
	slices.Sort(seconds)
	b.ReportMetric(0, "ns/op")
	b.ReportMetric(seconds[len(seconds)/2], "median-s")
	b.ReportMetric(seconds[len(seconds)-1], "worst-s")
}

// BenchmarkMove reports how long a planned move keeps a shard frozen, by the exact keys held in it.
func BenchmarkMove(b *testing.B) {
	for _, keys := range []int64{1, 10_000, 100_000, 500_000, 900_000} {
		b.Run(itoa(int(keys)), func(b *testing.B) {
			c := start(b, local.Config{Nodes: 4, Shards: 1, Budget: 10_000_000})
			txn := c.holdMany(0, keys)
			for b.Loop() {
				from := c.addr(index(c.owner(0, 0).Node))
				c.must(c.admin.Drain(b.Context(), from, api.Drain{}))
				c.must(c.admin.Drain(b.Context(), from, api.Drain{Undo: true}))
			}
			var longest, memory float64
			for _, n := range c.status().Nodes {
				longest, memory = max(longest, n.Stats.LongestFreezeMs), max(memory, float64(n.Stats.Memory)/(1<<20))
			}
			b.ReportMetric(longest, "longest-freeze-ms")
			b.ReportMetric(memory, "lock-MiB")
			c.must(txn.Validate(b.Context()))
		})
	}
}

// BenchmarkStopOfACrowdedShard stops the owner of a shard in which 540,000 transactions hold a lock each. Each of the other shards has
// a holder, and a caller that is timed. GOMAXPROCS is passed on to the nodes.
func BenchmarkStopOfACrowdedShard(b *testing.B) {
	const shards, crowded = 24, 1
	c := start(b, local.Config{Nodes: 3, Shards: shards})
	dial := func() *rowlock.Client {
		client, err := rowlock.Dial(b.Context(), []string{c.addr(0)}) // with the default lease
		c.must(err)
		b.Cleanup(func() { client.Close() })
		return client
	}
	crowd, bystander := dial(), dial()
	var callers sync.WaitGroup
	for table := range rowlock.Table(60) {
		callers.Go(func() {
			for key := range int64(9000) {
				if _, err := crowd.Begin().Lock(b.Context(), crowded+shards*(1+table), rowlock.Exclusive, rowlock.Int(key)); err != nil {
					b.Error(err)
					return
				}
			}
		})
	}
	callers.Wait()
	ctx, stop := context.WithCancel(b.Context())
	holders, longest := make([]*rowlock.Txn, shards), make([]time.Duration, shards)
	for table := range rowlock.Table(shards) {
		holders[table], _ = c.hold(bystander, table)
		callers.Go(func() {
			for ; ctx.Err() == nil; time.Sleep(5 * time.Millisecond) {
				began, txn := time.Now(), bystander.Begin()
				_, _ = txn.Lock(b.Context(), table, rowlock.Exclusive, rowlock.Int(2))
				_ = txn.Release(b.Context())
				longest[table] = max(longest[table], time.Since(began))
			}
		})
	}
	c.term(index(c.owner(0, crowded).Node))
	time.Sleep(2 * time.Second)
	stop()
	callers.Wait()
	kept := slices.DeleteFunc(holders, func(txn *rowlock.Txn) bool { return txn.Validate(b.Context()) != nil })
	b.ReportMetric(float64(shards-len(kept)), "aborted")
	b.ReportMetric(longest[crowded].Seconds(), "crowded-shard-s")
	b.ReportMetric(slices.Max(slices.Delete(longest, crowded, crowded+1)).Seconds(), "other-shards-s")
}

// BenchmarkSkew loads two shards that start on one node of three, and reports the moves that follow.
func BenchmarkSkew(b *testing.B) {
	c := start(b, local.Config{Nodes: 3, Shards: 12})
	client := c.dial()
	ctx, stop := context.WithCancel(b.Context())
	var load sync.WaitGroup
	for i := range 16 {
		load.Go(func() {
			for ; ctx.Err() == nil; time.Sleep(time.Millisecond) {
				txn := client.Begin()
				txn.Lock(ctx, rowlock.Table(i%2*3), rowlock.Exclusive, rowlock.Int(int64(i)))
				txn.Release(ctx)
			}
		})
	}
	began := time.Now()
	var moves, calls uint64
	var last time.Duration
	for b.Loop() {
		for range 60 {
			time.Sleep(time.Second)
			before := moves
			moves, calls = 0, 0
			for _, n := range c.status().Nodes {
				moves, calls = moves+n.Stats.Moves, calls+n.Stats.Calls
			}
			if moves > before {
				last = time.Since(began)
			}
		}
	}
	stop()
	load.Wait()
	if c.owner(0, 0).Node == c.owner(0, 3).Node {
		b.Error("the busy shards still share a node")
	}
	b.ReportMetric(float64(calls)/b.Elapsed().Seconds(), "calls/s")
	b.ReportMetric(float64(moves), "moves")
	b.ReportMetric(last.Seconds(), "last-move-s")
}
