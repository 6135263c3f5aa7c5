package clustertest

import (
	"context"
	"sync/atomic"
	"testing"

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
