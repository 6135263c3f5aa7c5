//go:build unix

package world

import (
	"testing"
	"time"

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
