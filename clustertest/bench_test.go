package clustertest

import (
	"context"
	"runtime"
	"sync/atomic"
	"testing"
	"time"

	"rowlock"
)

// What a short transaction costs its client. `rowlock bench` measures the rest.
func BenchmarkShortTransaction(b *testing.B) {
	c, p, q := dial(b, shared), newTable(), newTable()
	var last atomic.Int64
	b.ReportAllocs()
	b.SetParallelism(16)
	b.RunParallel(func(pb *testing.PB) {
		ctx, first := context.Background(), last.Add(10)
		keys := ints(first+2, first, first+1)
		for pb.Next() {
			txn := c.Begin()
			for _, table := range []rowlock.Table{p, q} {
				if _, err := txn.Lock(ctx, table, x, keys...); err != nil {
					b.Error(err)
				}
			}
			if err := txn.Release(ctx); err != nil {
				b.Error(err)
			}
		}
	})
}

// How many payments one account carries, if each holds it for a commit of 2 ms.
func BenchmarkHotAccount(b *testing.B) {
	for _, mode := range []rowlock.Mode{rowlock.Exclusive, rowlock.Increment} {
		b.Run(mode.String(), func(b *testing.B) {
			c, table := dial(b, shared), newTable()
			b.SetParallelism(max(256/runtime.GOMAXPROCS(0), 1))
			b.ResetTimer()
			b.RunParallel(func(pb *testing.PB) {
				for pb.Next() {
					if err := c.Run(context.Background(), func(ctx context.Context, txn *rowlock.Txn) error {
						_, err := txn.Lock(ctx, table, mode, rowlock.Int(0))
						time.Sleep(2 * time.Millisecond)
						return err
					}); err != nil {
						b.Error(err)
					}
				}
			})
			b.ReportMetric(float64(b.N)/b.Elapsed().Seconds(), "payments/s")
		})
	}
}
