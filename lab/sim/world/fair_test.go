//go:build unix

package world

import (
	"testing"
	"time"

	"rowlock/internal/core/holder"
	"rowlock/internal/core/keyspace"
	"rowlock/lab/suite"
)

// readersAndWriters has 13 writers and 3 readers make one LockAll after another. The readers hold their keys for long enough to turn long.
// It returns the most grants to readers during any one call.
func (d *bed) readersAndWriters(length time.Duration, requests func(worker int, mode keyspace.Mode) []holder.Request) (most int) {
	var reads int
	var readsBefore [16]int
	var work func(worker int)
	work = func(worker int) {
		mode, hold := keyspace.NoKeyUpdate, 15*time.Millisecond
		if worker < 3 {
			mode, hold = keyspace.Shared, 130*time.Millisecond
		}
		t, call := d.begin(d.anyClient()), new(holder.Call)
		readsBefore[worker] = reads
		t.start(call, call.SetLockAll(64, requests(worker, mode)), func(err error) {
			most = max(most, reads-must(readsBefore[worker], err))
			if mode == keyspace.Shared {
				reads++
			}
			d.After(d.Between(hold*8/10, hold*12/10), func() {
				release := new(holder.Call)
				release.SetRelease()
				t.start(release, nil, func(error) { work(worker) })
			})
		})
	}
	for worker := range readsBefore {
		work(worker)
	}
	d.run(length)
	for _, before := range readsBefore {
		most = max(most, reads-before)
	}
	return most
}

func inTwoShardedTables(mode keyspace.Mode, keys int) []holder.Request {
	return []holder.Request{
		{Table: keyspace.Sharded(1006), Mode: mode, Keys: consecutive(0, keys)},
		{Table: keyspace.Sharded(1007), Mode: mode, Keys: consecutive(0, keys)},
	}
}

// Both tables have keys in the shard of the first part. Nobody holds anything else, so nobody goes first.
func TestWritersDoNotStarveAmongReadersThatMakeTheSameLockAll(t *testing.T) {
	t.Parallel()
	same := func(_ int, mode keyspace.Mode) []holder.Request { return inTwoShardedTables(mode, 100) }
	if most := newBed(1, time.Millisecond).readersAndWriters(6*time.Second, same); most > 2*3 {
		t.Errorf("three readers were granted %d times during one call", most)
	}
}

// Each has its first part at once, and gives it back whenever a reader turns long.
func TestAWriterIsPassedOnly64TimesForEachCallAheadThoughItsLockAllBeginsWithARowOfItsOwn(t *testing.T) {
	suite.Long(t)
	t.Parallel()
	for seed := uint64(1); seed <= 8; seed++ {
		d := newBed(seed, time.Millisecond)
		d.Jitter = time.Millisecond
		most := d.readersAndWriters(3*time.Minute, func(worker int, mode keyspace.Mode) []holder.Request {
			return append(inTwoShardedTables(mode, 30), holder.Request{Table: 1, Mode: mode, Keys: consecutive(worker, 1)})
		})
		if most > 13*64+2*3 {
			t.Fatalf("with seed %d, three readers were granted %d times during one call", seed, most)
		}
	}
}

// Rules 4.1 and 4.3. A reader's KeyShare holds up the delete, so its upgrade may pass that. It does not hold up the update in front.
func TestReadersThatUpgradeFromKeyShareDoNotStarveAnUpdateAheadOfADelete(t *testing.T) {
	t.Parallel()
	const table, key, mostPasses = 3, 1, 64
	d := newBed(1, 100*time.Microsecond)
	var readers []*txn
	for range 4 * mostPasses {
		x := d.begin(d.Clients[0])
		x.lock(table, keyspace.KeyShare, key, ignore)
		readers = append(readers, x)
	}
	deleter := d.begin(d.Clients[2])
	deleter.lock(table, keyspace.KeyShare, key, ignore)
	d.run(10 * time.Millisecond)
	readers[0].lock(table, keyspace.Shared, key, ignore)
	d.run(time.Millisecond)
	updated, passes := false, 0
	d.begin(d.Clients[1]).lock(table, keyspace.NoKeyUpdate, key, func(err error) { updated = err == nil })
	d.run(5 * time.Millisecond)
	deleter.lock(table, keyspace.Exclusive, key, ignore)
	d.run(time.Millisecond)
	for i := 1; i < len(readers) && !updated; i++ {
		readers[i].lock(table, keyspace.Shared, key, func(error) { passes++ })
		d.run(time.Millisecond)
		readers[i-1].release()
		d.run(time.Millisecond)
	}
	if !updated || passes > mostPasses {
		t.Errorf("the update was passed %d times; it is granted: %t", passes, updated)
	}
}
