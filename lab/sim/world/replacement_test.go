//go:build unix

package world

import (
	"testing"
	"time"

	"rowlock/internal/core/holder"
	"rowlock/internal/core/keyspace"
	"rowlock/lab/suite"
)

func consecutive(from, n int) (keys []keyspace.Key) {
	for row := range n {
		keys = append(keys, keyspace.Int(int64(from+row)))
	}
	return keys
}

// Rule 10, and the brief: a key outside a coarsened range is never blocked by it, "and not through a third transaction's call that
// is waiting for the range either". Rule 2: "A waiting call holds none of its keys."
func TestALockAllThatWaitsForARangeBlocksNothingOutsideIt(t *testing.T) {
	suite.KnownIssue(t)
	const table, outside = 3, 1
	d := newBed(1, time.Millisecond)
	settlement, call := d.begin(d.Clients[0]), new(holder.Call)
	settlement.start(call, call.SetLock(64, table, keyspace.Exclusive, false, consecutive(100_000, 20_000)), func(err error) { must(0, err) })
	d.run(time.Second)

	// It reads one row, and updates a batch that passes the budget and overlaps the settlement.
	job, all, returned := d.begin(d.Clients[1]), new(holder.Call), false
	job.start(all, all.SetLockAll(64, []holder.Request{
		{Table: table, Mode: keyspace.Shared, Keys: consecutive(outside, 1)},
		{Table: table, Mode: keyspace.Exclusive, Keys: consecutive(110_000, 10_001)},
	}), func(error) { returned = true })
	d.run(time.Second)
	if returned {
		t.Fatal("the LockAll should wait for the settlement")
	}

	granted := false
	d.begin(d.Clients[2]).lock(table, keyspace.Exclusive, outside, func(err error) { granted = err == nil })
	d.run(30 * time.Second)
	if !granted {
		t.Errorf("key %d is in no range, held or awaited, and no call for it has returned, yet a bystander has waited 30 s for it", outside)
	}
}
