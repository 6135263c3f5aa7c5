package chaos

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"time"

	"rowlock/internal/clock"
	"rowlock/internal/core/keyspace"
	"rowlock/lab/check"
	"rowlock/lab/local"
	"rowlock/lab/workload"
)

// Rolling restarts every node in turn, with SIGTERM, while one settlement and daytime traffic run.
type Rolling struct {
	Config
	Rows int64
}

// A RollingResult says whether anyone noticed.
type RollingResult struct {
	Restarts          int
	Took              time.Duration
	Settled           int64
	Committed, Failed int
	Failure           string        // the first
	LongestPause      time.Duration // that a call for a free key took, in any shard
	Report            *check.Report

	mu sync.Mutex
}

// Run runs the drill.
func (d Rolling) Run(ctx context.Context) (r *RollingResult, err error) {
	r = &RollingResult{}
	r.Report, err = d.drill(ctx, func(s stage) error {
		ctx, cancel := context.WithTimeout(ctx, time.Duration(d.Nodes+1)*recovery)
		defer cancel()
		done, stop := context.WithCancel(ctx)
		var traffic sync.WaitGroup
		defer traffic.Wait()
		defer stop()
		d.startTraffic(ctx, done, s, r, &traffic)

		start, txn := time.Now(), s.client.Begin(workload.Options{})
		var settling error
		for i := range d.Nodes {
			var share sync.WaitGroup
			share.Go(func() { settling = errors.Join(settling, r.settle(ctx, txn, d.Rows*int64(i+1)/int64(d.Nodes))) })
			err := restartGently(ctx, s.Cluster, i)
			share.Wait()
			if err != nil {
				return fmt.Errorf("restarting node %d: %w", i, err)
			}
			r.Restarts++
		}
		r.Took = time.Since(start)
		r.count(errors.Join(settling, txn.Validate(ctx), txn.Release(ctx)))
		return nil
	})
	return r, err
}

// startTraffic begins transactions until done ends, and lets those finish.
func (d Rolling) startTraffic(ctx, done context.Context, s stage, r *RollingResult, traffic *sync.WaitGroup) {
	traffic.Go(func() {
		for seed := d.Seed; done.Err() == nil; seed++ {
			env := workload.Env{Clients: []workload.Client{s.client}, Seed: seed, Start: clock.Now(), End: clock.Now().Add(time.Second),
				Report: func(o workload.Outcome) { r.count(o.Err) }}
			traffic.Go(func() { workload.Day(d.Rate, 8).Run(ctx, &env) })
			time.Sleep(time.Second)
		}
	})
	for shard := range s.client.shards {
		traffic.Go(func() {
			for ; done.Err() == nil; time.Sleep(10 * time.Millisecond) {
				took, err := probe(ctx, s.client, shard)
				r.count(err)
				r.mu.Lock()
				r.LongestPause = max(r.LongestPause, took)
				r.mu.Unlock()
			}
		})
	}
}

func (r *RollingResult) settle(ctx context.Context, txn workload.Txn, until int64) error {
	rows := workload.Settlements(until)[0]
	for keys := []keyspace.Key(nil); r.Settled < until; r.Settled += int64(len(keys)) {
		keys = rows.AppendRows(keys[:0], r.Settled)
		if _, err := txn.Lock(ctx, rows.Table, keyspace.Exclusive, keys); err != nil {
			return err
		}
	}
	return nil
}

func restartGently(ctx context.Context, cluster *local.Cluster, node int) error {
	ctx, cancel := context.WithTimeout(ctx, recovery)
	defer cancel()
	if err := stopGently(ctx, cluster, node); err != nil {
		return err
	}
	if err := cluster.StartNode(node); err != nil {
		return err
	}
	return cluster.WaitReady(ctx)
}

func (r *RollingResult) count(err error) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if err == nil {
		r.Committed++
	} else if r.Failed++; r.Failed == 1 {
		r.Failure = err.Error()
	}
}

// Held reports whether nothing failed.
func (r *RollingResult) Held() bool { return r.Report.Held() && r.Failed == 0 }

func (r *RollingResult) String() string {
	s := fmt.Sprintf("%d nodes restarted in %v, while one transaction settled %d rows\n%d transactions committed and %d failed\nthe longest pause of a shard was %v\n",
		r.Restarts, r.Took.Round(time.Millisecond), r.Settled, r.Committed, r.Failed, r.LongestPause.Round(100*time.Microsecond))
	if r.Failure != "" {
		s += "the first FAILURE: " + r.Failure + "\n"
	}
	return s + "\n" + r.Report.String()
}
