//go:build unix

package world

import (
	"testing"
	"time"

	"rowlock/internal/core/holder"
	"rowlock/internal/core/keyspace"
)

// 150 transactions hold a row each of one table, and never end. Each of their statements locks three of 12 rows of another, in order, and gives them back.
func TestLongTransactionsThatQueueElsewhereDoNotShutATable(t *testing.T) {
	const theirOwn, hot = 3, 4
	d := newBed(1, time.Millisecond)
	for worker := range 150 {
		long := d.begin(d.anyClient())
		var start uint32
		var lock func(nth int)
		lock = func(nth int) {
			if nth < 3 {
				long.lock(hot, keyspace.Exclusive, 4*nth+d.Rand.IntN(4), func(err error) { d.After(10*time.Millisecond, func() { lock(must(nth+1, err)) }) })
				return
			}
			rollback := new(holder.Call)
			rollback.SetRollback(start)
			long.start(rollback, nil, func(err error) { lock(must(0, err)) })
		}
		long.lock(theirOwn, keyspace.Exclusive, worker, func(err error) {
			start = long.Savepoint()
			lock(must(0, err))
		})
	}
	d.run(2 * time.Second)
	// A newcomer every 10 ms wants a row that nobody has named.
	var out int
	var longest time.Duration
	for row := range 1000 {
		newcomer, began := d.begin(d.anyClient()), d.Now
		out++
		newcomer.lock(theirOwn, keyspace.Exclusive, 1000+row, func(err error) {
			out, longest = out-1, max(longest, d.Now-must(began, err))
			newcomer.release()
		})
		d.run(10 * time.Millisecond)
	}
	if out > 1 || longest > 3*time.Second {
		t.Errorf("%d newcomers still wait, and the others have waited for up to %v", out, longest)
	}
}
