//go:build unix

package world

import (
	"errors"
	"testing"
	"time"

	"rowlock/internal/core/deadlock"
	"rowlock/internal/core/holder"
	"rowlock/internal/core/keyspace"
	"rowlock/internal/net/wire"
)

// A large Unlock leaves in batches. A call for its last key begins after the first of them, and so comes after the whole Unlock.
func TestACallThatBeginsDuringALargeUnlockKeepsItsKey(t *testing.T) {
	t.Parallel()
	const count = 9000
	d := newBed(1, 10*time.Millisecond)
	x, keys := d.begin(d.Clients[0]), make([]keyspace.Key, count)
	for i := range keys {
		keys[i] = keyspace.Int(int64(i))
	}
	since, lock, unlock := x.Savepoint(), new(holder.Call), new(holder.Call)
	x.start(lock, lock.SetLock(64, 0, keyspace.Exclusive, false, keys), func(err error) { must(0, err) })
	d.run(time.Second)
	succeeded := 0
	succeeds := func(err error) { succeeded = must(succeeded+1, err) }
	x.start(unlock, unlock.SetUnlock(64, 0, since, keys), succeeds)
	d.run(time.Millisecond)
	x.lock(0, keyspace.Exclusive, count-1, succeeds)
	d.run(time.Second)

	rest, last, other := new(holder.Call), new(holder.Call), d.begin(d.Clients[1])
	other.start(rest, rest.SetLock(64, 0, keyspace.Exclusive, true, keys[:count-1]), succeeds)
	other.start(last, last.SetLock(64, 0, keyspace.Exclusive, true, keys[count-1:]), func(error) {})
	d.run(time.Second)
	if succeeded != 3 || !errors.Is(last.Err, holder.ErrConflict) {
		t.Errorf("%d calls of 3 succeeded, and another's TryLock of the key that was locked again got %v", succeeded, last.Err)
	}
}

// scanOnACycle has a job lock one row after another and give it back, while another of its calls is on a cycle of two.
// With hot, the row is always the same, and others queue for it. It reports whether the cycle was broken in time.
func scanOnACycle(rollBack, hot bool) (broken bool) {
	d := newBed(1, time.Millisecond)
	tables, job, rival := d.apart(2), d.begin(d.Clients[0]), d.begin(d.Clients[1])
	d.take(job, tables[0], 1)
	d.take(rival, tables[1], 1)
	ended := func(err error) { broken = broken || errors.Is(err, deadlock.Err) }
	job.lock(tables[1], keyspace.Exclusive, 1, ended)
	d.run(10 * time.Millisecond)
	var scan func(row int)
	scan = func(row int) {
		savepoint, c := job.Savepoint(), new(holder.Call)
		job.lock(tables[0], keyspace.Exclusive, row, func(err error) {
			if err != nil {
				return
			}
			if rollBack {
				c.SetRollback(savepoint)
			} else {
				err = c.SetUnlock(64, keyspace.Table(tables[0]), savepoint, []keyspace.Key{keyspace.Int(int64(row))})
			}
			if !hot {
				row++
			}
			job.start(c, err, func(error) { scan(row) })
		})
	}
	var pay func()
	pay = func() {
		x := d.begin(d.Clients[2])
		x.lock(tables[0], keyspace.Exclusive, 1000, func(error) {
			x.release()
			pay()
		})
	}
	if scan(1000); hot {
		pay()
	}
	d.run(20 * time.Millisecond)
	rival.lock(tables[0], keyspace.Exclusive, 1, ended)
	d.run(2 * time.Second)
	return broken
}

func TestACycleThroughAScanThatGivesRowsBackEndsInTime(t *testing.T) {
	t.Parallel()
	for _, rollBack := range []bool{false, true} {
		for _, hot := range []bool{false, true} {
			if !scanOnACycle(rollBack, hot) {
				t.Errorf("with rollbacks: %t, and others who wait for its rows: %t, the cycle still stands", rollBack, hot)
			}
		}
	}
}

// The job gives back rows that others want, in so many tables of one shard that it never stands still.
// It also makes one LockAll after another with a part in that shard.
func TestACycleEndsInTimeThroughScansOfHotRowsBesideOneLockAllAfterAnother(t *testing.T) {
	t.Parallel()
	d, broken := newBed(1, time.Millisecond), false
	tables, job, rival := d.apart(3), d.begin(d.Clients[0]), d.begin(d.Clients[1])
	ended := func(err error) { broken = broken || errors.Is(err, deadlock.Err) }
	d.take(job, tables[0], 1)
	d.take(rival, tables[1], 1)
	job.lock(tables[1], keyspace.Exclusive, 1, ended)
	for i := range 12 {
		job.client.After(time.Duration(i)*260*time.Microsecond, func() { d.scanHotRow(job, tables[0]+64*(2+i)) })
	}
	var lockAll func(key int64)
	lockAll = func(key int64) {
		c, keys := new(holder.Call), []keyspace.Key{keyspace.Int(key)}
		job.start(c, c.SetLockAll(64, []holder.Request{
			{Table: keyspace.Table(tables[0] + 64), Mode: keyspace.Exclusive, Keys: keys}, {Table: keyspace.Table(tables[2]), Mode: keyspace.Exclusive, Keys: keys},
		}), func(err error) {
			if err == nil {
				lockAll(key + 1)
			}
		})
	}
	lockAll(1)
	d.run(20 * time.Millisecond)
	rival.lock(tables[0], keyspace.Exclusive, 1, ended)
	if d.run(wire.CycleBound); !broken {
		t.Error("the cycle still stands")
	}
}

// scanHotRow has job lock a row and give it back, again and again, while others queue for it.
func (d *bed) scanHotRow(job *txn, table int) {
	var scan, pay func()
	scan = func() {
		savepoint, c := job.Savepoint(), new(holder.Call)
		job.lock(table, keyspace.Exclusive, 1, func(err error) {
			if err == nil {
				job.start(c, c.SetUnlock(64, keyspace.Table(table), savepoint, []keyspace.Key{keyspace.Int(1)}), func(error) { scan() })
			}
		})
	}
	pay = func() {
		x := d.begin(d.Clients[2])
		x.lock(table, keyspace.Exclusive, 1, func(error) {
			x.release()
			pay()
		})
	}
	scan()
	pay()
}

// The job is in the way of the rival's range by ever new rows: it locks the next, and then unlocks the one before, for which 5,000 calls wait.
func TestACursorWhoseRowsThousandsWantHidesNoCycle(t *testing.T) {
	t.Parallel()
	d, broken := newBed(1, time.Millisecond), false
	tables, job, rival := d.apart(2), d.begin(d.Clients[0]), d.begin(d.Clients[1])
	ended := func(err error) { broken = broken || errors.Is(err, deadlock.Err) }
	d.slowRoute(rival.client, tables[0], 20*time.Millisecond, time.Minute)
	d.take(rival, tables[1], 1)
	start := job.Savepoint()
	d.take(job, tables[0], 0)
	for i := range 5000 {
		d.begin(d.Clients[2+i%14]).lockRange(tables[0], keyspace.Shared, 0, 1<<40, ignore)
	}
	d.run(time.Second)
	rows := 0
	var scan func(error)
	scan = func(err error) {
		if rows++; err == nil {
			job.lock(tables[0], keyspace.Exclusive, rows, func(err error) {
				if c := new(holder.Call); err == nil {
					job.start(c, c.SetUnlock(64, keyspace.Table(tables[0]), start, consecutive(rows-1, 1)), scan)
				}
			})
		}
	}
	scan(nil)
	job.lock(tables[1], keyspace.Exclusive, 1, ended)
	d.run(10 * time.Millisecond)
	rival.lockRange(tables[0], keyspace.Shared, 0, 1<<40, ended)
	if d.run(2 * time.Second); !broken || rows < 5 {
		t.Errorf("after %d rows the cycle is broken: %t", rows, broken)
	}
}
