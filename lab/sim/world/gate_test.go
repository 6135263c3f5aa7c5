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
	t.Parallel()
	const theirOwn, hot = 3, 4
	d := newBed(1, time.Millisecond)
	for worker := range 150 {
		long := d.begin(d.anyClient())
		var start holder.Savepoint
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

// Each of 500 workers claims a row of its own by TryLock, as in a job queue. Its statements lock three of 12 rows of another table. It ends after ten on average, and begins again.
func TestWorkersThatEnterByTryLockAndQueueElsewhereDoNotShutATable(t *testing.T) {
	t.Parallel()
	const theirOwn, hot = 3, 4
	d := newBed(1, time.Millisecond)
	var work func(row int)
	work = func(row int) {
		long := d.begin(d.anyClient())
		var start holder.Savepoint
		var lock func(nth int)
		lock = func(nth int) {
			switch end := new(holder.Call); {
			case nth < 3:
				long.lock(hot, keyspace.Exclusive, 4*nth+d.Rand.IntN(4), func(err error) { d.After(5*time.Millisecond, func() { lock(must(nth+1, err)) }) })
			case d.OneIn(10):
				end.SetRelease()
				long.start(end, nil, func(err error) { work(must(row, err)) })
			default:
				end.SetRollback(start)
				long.start(end, nil, func(err error) { lock(must(0, err)) })
			}
		}
		claim := new(holder.Call)
		long.start(claim, claim.SetLock(64, theirOwn, keyspace.Exclusive, true, consecutive(row, 1)), func(err error) {
			start = long.Savepoint()
			lock(must(0, err))
		})
	}
	for row := range 500 {
		work(row)
	}
	d.run(2 * time.Second)
	// For 20 s, five newcomers a second want a row that nobody has named. Each has over twice the time in which a gate lets its oldest call in.
	const patience = 12 * time.Second
	late := 0
	for row := range 100 {
		newcomer, granted := d.begin(d.anyClient()), false
		newcomer.lock(theirOwn, keyspace.Exclusive, 1000+row, func(err error) {
			granted = must(true, err)
			newcomer.release()
		})
		d.After(patience, func() {
			if !granted {
				late++
			}
		})
		d.run(200 * time.Millisecond)
	}
	if d.run(patience); late > 0 {
		t.Errorf("%d of 100 newcomers waited for over %v", late, patience)
	}
}
