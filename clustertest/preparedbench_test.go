package clustertest

import (
	"context"
	"flag"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	bolt "go.etcd.io/bbolt"

	"rowlock"
	"rowlock/lab/local"
	"rowlock/lab/local/localtest"
)

// These measure what the log of prepared locks costs. Run them with -benchtime 1x.
var (
	paymentRate  = flag.Int("prepared-rate", 10_000, "payments a second in BenchmarkPreparedPayments")
	paymentsLast = flag.Duration("prepared-for", 8*time.Second, "how long they last")
	settledKeys  = flag.Int("prepared-keys", 8_000_000, "keys in BenchmarkPreparedSettlement")
	keysPerCall  = flag.Int("prepared-call", 1000, "how many of those a call has")
)

// timings are safe for concurrent use.
type timings struct {
	mu  sync.Mutex
	all []time.Duration
}

func (t *timings) since(began time.Time) {
	took := time.Since(began)
	t.mu.Lock()
	defer t.mu.Unlock()
	t.all = append(t.all, took)
}

func (t *timings) report(b *testing.B, name string) {
	slices.Sort(t.all)
	for _, percent := range []int{50, 99} {
		b.ReportMetric(t.all[len(t.all)*percent/100].Seconds()*1000, fmt.Sprintf("%s-p%d-ms", name, percent))
	}
}

// arrive starts f so often a second, at random times, whether or not earlier ones have ended. It returns once all have.
func arrive(rate int, lasting time.Duration, f func()) {
	var running sync.WaitGroup
	for next, end := time.Now(), time.Now().Add(lasting); next.Before(end); next = next.Add(time.Duration(rand.ExpFloat64() * float64(time.Second) / float64(rate))) {
		time.Sleep(time.Until(next))
		running.Go(f)
	}
	running.Wait()
}

// timeCommits commits one small value to a file of bbolt's, a hundred times a second.
func timeCommits(b *testing.B, lasting time.Duration) *timings {
	db, err := bolt.Open(filepath.Join(b.TempDir(), "commits"), 0o600, nil)
	wantErr(b, err, nil)
	defer db.Close()
	commits := new(timings)
	for end := time.Now().Add(lasting); time.Now().Before(end); time.Sleep(10 * time.Millisecond) {
		began := time.Now()
		wantErr(b, db.Update(func(tx *bolt.Tx) error {
			bucket, err := tx.CreateBucketIfNotExists([]byte("b"))
			if err != nil {
				return err
			}
			return bucket.Put([]byte("key"), make([]byte, 200))
		}), nil)
		commits.since(began)
	}
	return commits
}

// A payment locks an account in each of two of sixteen tables, prepares, and releases. Bystanders lock one key in the same tables, 2,000 times a second.
// The disk's commits are timed meanwhile. The log that hangs is one whose file another process has locked.
func BenchmarkPreparedPayments(b *testing.B) {
	for _, hangs := range []bool{false, true} {
		b.Run(fmt.Sprintf("a log hangs=%t", hangs), func(b *testing.B) {
			cluster := localtest.Start(b, local.Config{Nodes: 3})
			if hangs {
				f, err := os.Create(cluster.PreparedLog(1))
				wantErr(b, err, nil)
				defer f.Close()
				wantErr(b, syscall.Flock(int(f.Fd()), syscall.LOCK_EX), nil)
			}
			payer, bystander, ctx := dial(b, cluster), dial(b, cluster), context.Background()
			var names atomic.Int64
			lockOne := func(txn *rowlock.Txn) error {
				return errOf(txn.Lock(ctx, rowlock.Table(rand.N(16)), rowlock.Exclusive, rowlock.Int(rand.Int64())))
			}
			pay := func(prepares *timings) {
				txn := payer.Begin()
				wantErr(b, lockOne(txn), nil)
				wantErr(b, lockOne(txn), nil)
				began := time.Now()
				wantErr(b, txn.Prepare(ctx, fmt.Sprint("payment-", names.Add(1))), nil)
				prepares.since(began)
				wantErr(b, txn.Release(ctx), nil)
			}
			arrive(500, 2*time.Second, func() { pay(new(timings)) }) // every shard gets its mark
			var prepares, locks timings
			var load sync.WaitGroup
			load.Go(func() { arrive(*paymentRate, *paymentsLast, func() { pay(&prepares) }) })
			load.Go(func() {
				arrive(2000, *paymentsLast, func() {
					txn, began := bystander.Begin(), time.Now()
					wantErr(b, lockOne(txn), nil)
					locks.since(began)
					wantErr(b, txn.Release(ctx), nil)
				})
			})
			timeCommits(b, *paymentsLast).report(b, "commit")
			load.Wait()
			prepares.report(b, "prepare")
			locks.report(b, "bystander")
		})
	}
}

// A settlement locks scattered keys exactly, one call at a time. One that is prepared then meets a power cut, and is attached and released.
func BenchmarkPreparedSettlement(b *testing.B) {
	for _, how := range []string{"mirrored", "prepared"} {
		b.Run(how, func(b *testing.B) {
			cluster := localtest.Start(b, local.Config{Nodes: 3, Budget: 2 * *settledKeys, ExactLimit: 2 * *settledKeys})
			c, ctx := dial(b, cluster), context.Background()
			txn, keys := c.Begin(rowlock.WithDurable()), make([]rowlock.Key, *keysPerCall)
			if lock(b, txn, 0, rowlock.Exclusive, 0); how == "prepared" {
				wantErr(b, txn.Prepare(ctx, "night"), nil)
			}
			began := time.Now()
			for range *settledKeys / len(keys) {
				for i := range keys {
					keys[i] = rowlock.Int(rand.Int64())
				}
				wantErr(b, errOf(txn.Lock(ctx, 0, rowlock.Exclusive, keys...)), nil)
			}
			b.ReportMetric(float64(*settledKeys)/time.Since(began).Seconds(), "keys/s")
			if how == "prepared" {
				settleAfterPowerCut(b, cluster, keys[0])
			}
		})
	}
}

func settleAfterPowerCut(b *testing.B, cluster *local.Cluster, key rowlock.Key) {
	b.ReportMetric(megabytesOfLogs(cluster), "MB-of-logs")
	c := dial(b, cluster)
	cutPower(b, cluster, nil)
	began := time.Now()
	txn, err := c.Attach(aWhile(b), "night")
	for ; err != nil && time.Since(began) < time.Minute; txn, err = c.Attach(aWhile(b), "night") {
	}
	wantErr(b, err, nil)
	b.ReportMetric(time.Since(began).Seconds(), "s-until-attached")
	if _, err := c.Begin().TryLock(soon(b), 0, rowlock.Exclusive, key); err == nil {
		b.Error("a rival gets its last key")
	}
	release(b, txn)
	time.Sleep(time.Second)
	b.ReportMetric(megabytesOfLogs(cluster), "MB-after-release")
}

func megabytesOfLogs(cluster *local.Cluster) (megabytes float64) {
	for i := range cluster.Nodes() {
		if info, err := os.Stat(cluster.PreparedLog(i)); err == nil {
			megabytes += float64(info.Size()) / 1e6
		}
	}
	return megabytes
}
