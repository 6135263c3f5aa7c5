//go:build unix

package world

import (
	"errors"
	"testing"
	"time"

	"rowlock/internal/core/held"
	"rowlock/internal/core/holder"
	"rowlock/internal/core/keyspace"
)

// The call asks again for so many keys that only a count can tell that they fit.
func TestACycleEndsInTimeThoughItsCallIsBeingCountedAtAShardThatIsAway(t *testing.T) {
	d := newBed(1, time.Millisecond)
	d.slowFailovers()
	counted, other := d.begin(d.Clients[0]), d.begin(d.Clients[1])
	counted.Durable = true
	away := d.etcd.shards[1].owner.node
	var keys []keyspace.Key
	for _, k := range consecutive(0, 8000) {
		if d.etcd.shards[spread.ShardOf(k, 64)].owner.node != away {
			keys = append(keys, k)
		}
	}
	counted.lockSpread(keyspace.Exclusive, ignore, keys...)
	other.lockSpread(keyspace.Exclusive, ignore, keyIn(0, 1e6))
	d.take(counted, 0, 1)
	d.run(100 * time.Millisecond)
	d.Pause(&away.Process, 5*time.Second)
	counted.lockSpread(keyspace.Exclusive, ignore, append(keys, keyIn(0, 1e6), keyIn(1, 1e6))...)
	d.wantCycleEnded(t, other, 0, 1)
}

// Rule 9.2. A rollback could take the table lock and leave the waiting call's keys, so those need their room.
func TestATableLockFromAfterASavepointMakesNoRoomForAnEarlierCall(t *testing.T) {
	d := newBed(1, time.Millisecond)
	d.setLimits(held.Limits{Budget: 3})
	a, inWay := d.begin(d.Clients[0]), d.begin(d.Clients[1])
	wanted, shared := keyIn(0, 0), keyIn(0, 1e6)
	inWay.lockSpread(keyspace.Shared, ignore, wanted)
	d.run(100 * time.Millisecond)
	_, first := a.launch(lockAllOf(exclusively(spread, []keyspace.Key{wanted}), holder.Request{Table: spread, Mode: keyspace.Shared, Keys: []keyspace.Key{shared}}))
	d.run(10 * time.Millisecond)
	a.Savepoint()
	_, table := a.launch(func(c *holder.Call) error { return c.SetTable(64, spread, keyspace.Shared) })
	d.run(10 * time.Millisecond)
	_, second := a.launch(lockAllOf(exclusively(spread, []keyspace.Key{keyIn(1, 0), keyIn(2, 0)})))
	d.run(10 * time.Millisecond)
	inWay.release()
	if d.run(time.Second); *first != nil || *table != nil || !errors.Is(*second, holder.ErrLimit) {
		t.Errorf("its first two keys: %v; the table: %v; its third and fourth keys: %v", *first, *table, *second)
	}
}

// Rule 9.6. The waiting call cannot rely on the table lock, but the later one can.
func TestATableLockSparesALaterCallThoughOneFromBeforeItsSavepointIsOut(t *testing.T) {
	d := newBed(1, time.Millisecond)
	d.setLimits(held.Limits{Budget: 3})
	a, inWay := d.begin(d.Clients[0]), d.begin(d.Clients[1])
	inWay.lockSpread(keyspace.Shared, ignore, keyIn(0, 0))
	d.run(100 * time.Millisecond)
	_, first := a.launch(lockAllOf(exclusively(spread, []keyspace.Key{keyIn(0, 0)})))
	d.run(10 * time.Millisecond)
	a.Savepoint()
	_, table := a.launch(func(c *holder.Call) error { return c.SetTable(64, spread, keyspace.Shared) })
	d.run(10 * time.Millisecond)
	var covered []keyspace.Key
	for shard := range 10 {
		covered = append(covered, keyIn(1+shard, 0))
	}
	reads := holder.Request{Table: spread, Mode: keyspace.Shared, Keys: covered}
	_, second := a.launch(lockAllOf(reads, exclusively(spread, []keyspace.Key{keyIn(20, 0), keyIn(21, 0)})))
	d.run(10 * time.Millisecond)
	_, third := a.launch(lockAllOf(reads, exclusively(spread, []keyspace.Key{keyIn(22, 0)})))
	if d.run(time.Second); *first != errStillOut || *table != nil || *second != nil || !errors.Is(*third, holder.ErrLimit) {
		t.Errorf("its first key: %v; the table: %v; its second and third keys: %v; its fourth: %v", *first, *table, *second, *third)
	}
}
