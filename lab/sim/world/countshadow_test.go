//go:build unix

package world

import (
	"testing"
	"time"

	"rowlock/internal/core/holder"
	"rowlock/internal/core/keyspace"
	"rowlock/lab/suite"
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

// Rule 12.1. The refused TRY leaves no shadow, and its client sends none until it has the answer.
func TestACycleEndsInTimeThoughARefusalWaitsForAStandbyThatCannotBeReplaced(t *testing.T) {
	suite.KnownIssue(t)
	d := newBedWithStandbys()
	a, b, tables := d.begin(d.Clients[0]), d.begin(d.Clients[1]), d.apart(3)
	a.Durable = true
	d.take(a, tables[0], 1)
	d.take(b, tables[1], 1)
	owner := d.etcd.shards[tables[1]].owner.node
	for _, n := range d.Nodes {
		if n != owner {
			d.Partition(owner.Host, n.Host, time.Minute)
		}
	}
	c, key := new(holder.Call), consecutive(1, 1)
	a.start(c, lockAllOf(exclusively(keyspace.Table(tables[1]), key), exclusively(keyspace.Table(tables[2]), key))(c), ignore)
	b.lock(tables[0], keyspace.Exclusive, 1, ignore)
	if d.run(2 * time.Second); a.Cause() == nil && b.Cause() == nil {
		t.Error("the cycle still stands")
	}
}
