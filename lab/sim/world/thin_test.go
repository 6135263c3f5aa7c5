//go:build unix

package world

import (
	"fmt"
	"testing"
	"time"

	"rowlock/internal/core/deadlock"
	"rowlock/internal/core/holder"
	"rowlock/internal/core/keyspace"
)

// They hold a key elsewhere, and so pass the gate together. The range comes while as many as can be are thin.
func TestLargeRangeMeetsManyThinGrants(t *testing.T) {
	for _, c := range []struct{ keys, txns int }{{1, 33_000}, {7, 17_000}, {32, 4500}} {
		keys := c.keys
		t.Run(fmt.Sprint(keys, " keys"), func(t *testing.T) {
			runLarge(t, 2, 2, 10_000, func(l *large) {
				var holders []*txn
				var calls []*outcome
				for i := range c.txns {
					holders = append(holders, l.begin(l.Clients[0]))
					calls = append(calls, l.lock(holders[i], 1, keyspace.Exclusive, l.scattered(1)...))
				}
				l.await(nil, calls...)
				w, held := l.waiter()
				for _, h := range holders {
					calls = append(calls, l.lock(h, 0, keyspace.Exclusive, l.scattered(keys)...))
				}
				l.await(nil, calls...)
				all := new(holder.Call)
				l.start(w, all, all.SetRange(l.Shards, 0, keyspace.Exclusive, keyspace.Int(0), keyspace.Int(1<<40)))
				l.run(10 * time.Millisecond)
				for i := 0; i < len(holders); i += len(holders) / 12 {
					l.await(deadlock.Err, l.lock(holders[i], 1, keyspace.Exclusive, held))
					l.await(nil, l.release(holders[i]))
				}
			})
		})
	}
}
