//go:build unix

package world

import (
	"errors"
	"testing"
	"time"

	"rowlock/internal/core/deadlock"
	"rowlock/internal/core/holder"
	"rowlock/internal/core/keyspace"
)

// A large Unlock leaves in batches. A call for its last key begins after the first of them, and so comes after the whole Unlock.
func TestACallThatBeginsDuringALargeUnlockKeepsItsKey(t *testing.T) {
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
	for _, rollBack := range []bool{false, true} {
		if !scanOnACycle(rollBack, false) {
			t.Errorf("with rollbacks: %t, the cycle still stands", rollBack)
		}
	}
}

func TestSoDoesOneThroughAScanWhoseRowsOthersWaitFor(t *testing.T) {
	if !scanOnACycle(false, true) {
		t.Error("the cycle still stands")
	}
}

func TestAndOneThroughAScanThatRollsSuchRowsBack(t *testing.T) {
	if !scanOnACycle(true, true) {
		t.Error("the cycle still stands")
	}
}
