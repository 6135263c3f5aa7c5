//go:build unix

package world

import (
	"runtime"
	"testing"
	"time"

	"rowlock/internal/core/holder"
	"rowlock/internal/core/keyspace"
)

// A transaction holds all the keys that a sharded table allows it, and upgrades some of them in as many concurrent calls.
// Each needs a recount. The holder renews no lease while it takes in the refusals, which all come at once. What it
// allocates meanwhile stands for its time, since that is the same on every machine.
func TestManyCallsAtTheLimitOfAShardedTableDoNotStallTheirClient(t *testing.T) {
	const limit, calls, mostPerCall = 10_000, 500, 100 << 10
	d := newBed(1, time.Millisecond)
	x, keys, granted := d.begin(d.Clients[0]), make([]keyspace.Key, limit), 0
	for i := range keys {
		keys[i] = keyspace.Int(int64(i))
	}
	lock := func(mode keyspace.Mode, keys []keyspace.Key) {
		c := new(holder.Call)
		x.start(c, c.SetLock(64, keyspace.Sharded(1), mode, false, keys), func(err error) { granted = must(granted+1, err) })
	}
	lock(keyspace.Shared, keys)
	d.run(time.Second)

	var before, after runtime.MemStats
	runtime.ReadMemStats(&before)
	for i := range calls {
		lock(keyspace.Exclusive, keys[i:i+1])
	}
	d.run(2 * time.Millisecond)
	runtime.ReadMemStats(&after)
	if perCall := (after.TotalAlloc - before.TotalAlloc) / calls; perCall > mostPerCall {
		t.Errorf("in its first round trip each call cost %d KiB", perCall>>10)
	}
	if d.run(10 * time.Second); granted != 1+calls {
		t.Errorf("%d of %d upgrades were granted", granted-1, calls)
	}
}
