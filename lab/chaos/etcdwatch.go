package chaos

import (
	"context"
	"sync"
	"time"

	"rowlock/lab/history"
	"rowlock/lab/workload"
)

// etcdAnswersWithin is how long a node may take to read from etcd, and the pause between two such reads.
const etcdAnswersWithin = 250 * time.Millisecond

// watchEtcd records which shards' owners are without etcd, until stop is called.
// The faults do not tell: that depends on who led it, and on which of them overlap.
func (r *run) watchEtcd() (stop func()) {
	ctx, cancel := context.WithCancel(r.ctx)
	var watching sync.WaitGroup
	for _, n := range r.cluster.Nodes() {
		watching.Go(func() {
			for workload.Sleep(ctx, etcdAnswersWithin) {
				if shards := r.shardsWithoutEtcd(ctx, n.Listen.Addr); shards != nil {
					r.out.Add(&history.Event{Kind: history.NoEtcd, Details: &history.Details{Shards: shards}})
				}
			}
		})
	}
	return func() { cancel(); watching.Wait() }
}

// shardsWithoutEtcd returns none for a node that is dead or paused, since that serves nobody.
func (r *run) shardsWithoutEtcd(ctx context.Context, addr string) (shards []int) {
	reading, cancel := context.WithTimeout(ctx, etcdAnswersWithin)
	defer cancel()
	if _, err := r.admin.Tables(reading, addr); err == nil {
		return nil
	}
	asking, cancel := context.WithTimeout(ctx, time.Second)
	defer cancel()
	stats, _ := r.admin.Stats(asking, addr)
	for _, s := range stats.Shards {
		shards = append(shards, s.Shard)
	}
	return shards
}
