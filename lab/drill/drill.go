// Package drill measures what one planned or unplanned loss of a node costs the clients, on real processes.
// Its traffic is recorded and checked too, so a fast recovery cannot be bought with a wrong answer.
package drill

import (
	"context"
	"errors"
	"math"
	"os"
	"path/filepath"
	"time"

	"rowlock"
	"rowlock/internal/core/keyspace"
	"rowlock/lab/check"
	"rowlock/lab/history"
	"rowlock/lab/local"
	"rowlock/lab/workload"
)

// Config is what all drills need.
type Config struct {
	local.Config
	Rate float64 // of daytime transactions
	Seed uint64
}

// patience bounds every wait for the cluster.
const patience = time.Minute

// A stage is a cluster and a recorded client.
type stage struct {
	*local.Cluster
	client *history.Recorder
	shards int
}

// onStage runs act, and checks the history that it leaves.
func (c Config) onStage(ctx context.Context, act func(stage) error) (*check.Report, error) {
	starting, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	cluster, err := local.Start(starting, c.Config)
	if err != nil {
		return nil, err
	}
	defer cluster.Stop()
	client, err := rowlock.Dial(starting, cluster.Seeds())
	if err != nil {
		return nil, err
	}
	defer client.Close()
	path := filepath.Join(c.Dir, "drill"+history.Suffix)
	_ = os.Remove(path) // of an earlier drill in the same folder
	out, err := history.Create(path, history.Settings{Default: history.Limits{Budget: c.Budget}}, history.ThisMachine())
	if err != nil {
		return nil, err
	}
	recorder := history.NewRecorder(client, out)
	if err := errors.Join(act(stage{cluster, recorder, client.Shards()}), recorder.Close(), out.Close()); err != nil {
		return nil, err
	}
	merge, err := history.Open(path)
	if err != nil {
		return nil, err
	}
	return check.Run(ctx, merge, check.Config{})
}

// probe locks and releases a key of a shard that no other transaction wants, and returns how long the lock took.
func (s stage) probe(ctx context.Context, shard int) (time.Duration, error) {
	txn, start := s.client.Begin(workload.Options{}), time.Now()
	_, err := txn.Lock(ctx, keyspace.Table(shard), keyspace.Exclusive, []keyspace.Key{keyspace.Int(math.MinInt64)})
	return time.Since(start), errors.Join(err, txn.Release(ctx))
}
