package chaos

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math"
	"os"
	"slices"
	"strings"
	"sync"
	"syscall"
	"time"

	"rowlock/internal/clock"
	"rowlock/internal/core/keyspace"
	"rowlock/internal/node/api"
	"rowlock/lab/bench"
	"rowlock/lab/check"
	"rowlock/lab/workload"
)

const (
	warmUp      = time.Second
	beforeFault = 2 * time.Second
	afterFault  = 7 * time.Second
	slice       = 250 * time.Millisecond
)

// Failover kills or pauses, for good, the owner of the busiest table that it can, under daytime traffic at Rate.
// That is recorded and checked too, so a fast recovery cannot be bought with a wrong answer.
type Failover struct {
	Config
	Pause  bool
	Leader bool // pick the node that leads etcd; otherwise never that one
}

// A FailoverResult is about the bystanders: the transactions that asked nothing of the lost shards.
type FailoverResult struct {
	Node       string
	LostShards []int
	Recovery   time.Duration // until the last of them granted a lock again
	Limit      time.Duration // that Recovery is promised to keep
	Before     bench.Histogram
	Timeline   []bench.Histogram // of the time to acquire locks, by when they began, in slices from the fault on
	Failure    string            // the first bystander's error
	Report     *check.Report
}

// Run runs the drill.
func (f Failover) Run(ctx context.Context) (r *FailoverResult, err error) {
	r = &FailoverResult{Limit: 4 * time.Second, Timeline: make([]bench.Histogram, afterFault/slice)}
	if f.Leader {
		r.Limit = 6 * time.Second
	}
	r.Report, err = f.drill(ctx, func(s stage) error {
		ctx, cancel := context.WithTimeout(ctx, recovery)
		defer cancel()
		victim, err := f.pick(ctx, s, r)
		if err != nil {
			return err
		}
		w := &watcher{stage: s, result: r, fault: clock.Now().Add(warmUp + beforeFault)}
		var traffic sync.WaitGroup
		defer traffic.Wait()
		traffic.Go(func() {
			env := workload.Env{Clients: []workload.Client{w}, Seed: f.Seed, Start: clock.Now(), End: w.fault.Add(afterFault)}
			workload.Day(f.Rate, 8).Run(ctx, &env)
		})
		time.Sleep(w.fault.Sub(clock.Now()))
		signal := os.Kill
		if f.Pause {
			signal = syscall.SIGSTOP
		}
		if err := s.Signal(victim, signal); err != nil {
			return err
		}
		r.Recovery, err = s.client.awaitShards(ctx, r.LostShards)
		return err
	})
	return r, err
}

func (f Failover) pick(ctx context.Context, s stage, r *FailoverResult) (victim int, err error) {
	status, err := api.Client{}.Status(ctx, s.Seeds()[0])
	if err != nil {
		return 0, err
	}
	nodes := slices.DeleteFunc(status.Nodes, func(n api.NodeStatus) bool { return n.Leader != f.Leader || len(n.Shards) == 0 })
	if len(nodes) == 0 {
		return 0, errors.New("no such node owns a shard")
	}
	node := slices.MinFunc(nodes, func(a, b api.NodeStatus) int { return cmp.Compare(slices.Min(a.Shards), slices.Min(b.Shards)) })
	r.Node, r.LostShards = node.Name, node.Shards
	return slices.Index(s.Seeds(), node.Addr), nil
}

// awaitShards is called as their owner is lost, and returns how long it takes until they all grant again.
func (c recordedClient) awaitShards(ctx context.Context, shards []int) (time.Duration, error) {
	start := time.Now()
	time.Sleep(100 * time.Millisecond) // so that the signal has landed
	errs := make([]error, len(shards))
	var probes sync.WaitGroup
	for i, shard := range shards {
		probes.Go(func() { _, errs[i] = probe(ctx, c, shard) })
	}
	probes.Wait()
	return time.Since(start), errors.Join(errs...)
}

// A watcher is a client that times the bystanders.
type watcher struct {
	stage
	fault  clock.Time
	mu     sync.Mutex
	result *FailoverResult
}

type watchedTxn struct {
	workload.Txn
	*watcher
	begun, acquired clock.Time
	touchedLost     bool
	err             error
}

func (w *watcher) Begin(o workload.Options) workload.Txn {
	return &watchedTxn{Txn: w.client.Begin(o), watcher: w, begun: clock.Now()}
}

func (t *watchedTxn) Lock(ctx context.Context, table keyspace.Table, mode keyspace.Mode, keys []keyspace.Key) (workload.Grant, error) {
	t.touchedLost = t.touchedLost || slices.Contains(t.result.LostShards, table.Shard(t.client.shards))
	grant, err := t.Txn.Lock(ctx, table, mode, keys)
	t.acquired, t.err = clock.Now(), err
	return grant, err
}

func (t *watchedTxn) Release(ctx context.Context) error {
	err := t.Txn.Release(ctx)
	if t.touchedLost {
		return err
	}
	t.mu.Lock()
	defer t.mu.Unlock()
	failure, since := cmp.Or(t.err, err), t.begun.Sub(t.fault)
	if failure != nil && t.result.Failure == "" {
		t.result.Failure = failure.Error()
	}
	if since >= 0 {
		t.result.Timeline[min(int(since/slice), len(t.result.Timeline)-1)].Record(t.acquired.Sub(t.begun), failure != nil)
	} else if since >= -beforeFault {
		t.result.Before.Record(t.acquired.Sub(t.begun), failure != nil)
	}
	return err
}

// Held leaves the percentiles to the reader: on a busy machine they say more about the machine.
func (r *FailoverResult) Held() bool {
	return r.Report.Held() && r.Failure == "" && r.Recovery <= r.Limit
}

func (r *FailoverResult) String() string {
	var b strings.Builder
	fmt.Fprintf(&b, "%s lost shards %v\n\n%-12s %10s %7s %10s %10s\n", r.Node, r.LostShards, "begun at", "bystanders", "failed", "p50 ms", "p99 ms")
	line := func(when string, h bench.Histogram) {
		fmt.Fprintf(&b, "%-12s %10d %7d %10.2f %10.2f\n", when, h.Count(), h.Failed, h.Micros(0.5)/1000, h.Micros(0.99)/1000)
	}
	line("before", r.Before)
	var late bench.Histogram
	for i, h := range r.Timeline {
		line(fmt.Sprintf("+%.2f s", (time.Duration(i)*slice).Seconds()), h)
		if time.Duration(i)*slice >= 2*time.Second {
			late.Merge(h)
		}
	}
	line("from +2 s", late)
	fmt.Fprintf(&b, "\nthe shards served again after %v (limit %v); from 2 s on, the p99 was %.1f times what it had been\n",
		r.Recovery.Round(time.Millisecond), r.Limit, late.Micros(0.99)/math.Max(r.Before.Micros(0.99), 1))
	if r.Failure != "" {
		fmt.Fprintf(&b, "a bystander FAILED: %s\n", r.Failure)
	}
	return b.String() + "\n" + r.Report.String()
}
