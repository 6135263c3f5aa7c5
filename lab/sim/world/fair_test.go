//go:build unix

package world

import (
	"testing"
	"time"

	"rowlock/internal/core/holder"
	"rowlock/internal/core/keyspace"
)

// readersAndWriters has 13 writers and 3 readers make one LockAll after another for 6 s, all for the same keys of two sharded tables.
// The readers hold them for long enough to turn long. It returns the longest wait.
func (d *bed) readersAndWriters(table, keys int) (longest time.Duration) {
	var since [16]time.Duration
	var work func(worker int)
	work = func(worker int) {
		mode, hold := keyspace.NoKeyUpdate, 15*time.Millisecond
		if worker < 3 {
			mode, hold = keyspace.Shared, 130*time.Millisecond
		}
		t, call := d.begin(d.anyClient()), new(holder.Call)
		since[worker] = d.Now
		t.start(call, call.SetLockAll(64, []holder.Request{
			{Table: keyspace.Sharded(uint64(table)), Mode: mode, Keys: consecutive(0, keys)},
			{Table: keyspace.Sharded(uint64(table + 1)), Mode: mode, Keys: consecutive(0, keys)},
		}), func(err error) {
			longest = max(longest, d.Now-must(since[worker], err))
			d.After(d.Between(hold*8/10, hold*12/10), func() {
				release := new(holder.Call)
				release.SetRelease()
				t.start(release, nil, func(error) { work(worker) })
			})
		})
	}
	for worker := range since {
		work(worker)
	}
	d.run(6 * time.Second)
	for _, began := range since {
		longest = max(longest, d.Now-began)
	}
	return longest
}

// Both tables have keys in the shard of the first part.
func TestWritersDoNotStarveAmongReadersThatMakeTheSameLockAll(t *testing.T) {
	if longest := newBed(1, time.Millisecond).readersAndWriters(1006, 100); longest > 2*time.Second {
		t.Errorf("a call has waited for %v, where all the others together hold their keys for 0.6 s", longest)
	}
}
