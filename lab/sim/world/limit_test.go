//go:build unix

package world

import (
	"errors"
	"runtime"
	"testing"
	"time"

	"rowlock/internal/core/held"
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

// The repeat replaces the grant, and so meets the limit as it is then.
func TestACallWhoseGrantWasLostLeavesNothingIfALowerLimitRefusesIt(t *testing.T) {
	t.Parallel()
	table := keyspace.Sharded(1)
	for name, size := range map[string]int{"small": 20, "in parts": 5000, "available": 20} {
		d := newBed(1, time.Millisecond)
		x, keys := d.begin(d.Clients[0]), []keyspace.Key(nil)
		for row := int64(0); len(keys) < size; row++ {
			if key := keyspace.Int(row); table.ShardOf(key, 64) == 0 {
				keys = append(keys, key)
			}
		}
		call, outcome := new(holder.Call), errors.New("it has not returned")
		invalid := call.SetLock(64, table, keyspace.Exclusive, false, keys)
		if name == "available" {
			call = new(holder.Call)
			invalid = call.SetAvailable(64, table, keyspace.Exclusive, size, keys)
		}
		x.start(call, invalid, func(err error) { outcome = err })
		node := d.etcd.shards[0].owner.node
		for d.entriesIn(0, x, table) < size {
			d.Step()
		}
		for _, k := range d.conns {
			if k.node == node {
				k.down.sever(0)
			}
		}
		node.Owner.SetLimits(func(keyspace.Table) held.Limits { return held.Limits{Budget: 10} })
		if d.run(time.Second); !errors.Is(outcome, holder.ErrLimit) || d.entriesIn(0, x, table) > 0 {
			t.Errorf("%s: its transaction has %d keys, and it was told: %v", name, d.entriesIn(0, x, table), outcome)
		}
	}
}

func TestALockAllWhoseRequestsNameTheSameKeysIsServed(t *testing.T) {
	t.Parallel()
	const limit, repeats = 10_000, 50
	keys := make([]keyspace.Key, limit)
	for i := range keys {
		keys[i] = keyspace.Int(int64(i))
	}
	d := newBed(1, time.Millisecond)
	var requests []holder.Request
	for i := range repeats {
		requests = append(requests,
			holder.Request{Table: 1, Mode: keyspace.Modes[i%keyspace.NumModes], Keys: keys[i:]},
			holder.Request{Table: 2, Mode: keyspace.Exclusive, Keys: keys[i : i+1]})
	}
	call, outcome := new(holder.Call), errors.New("it has not returned")
	d.begin(d.Clients[0]).start(call, call.SetLockAll(64, requests), func(err error) { outcome = err })
	if d.run(time.Second); outcome != nil {
		t.Fatal(outcome)
	}
	for i, r := range requests {
		if g := call.Grant(i); g.Fence == 0 || g.Entries < len(r.Keys) || r.Table == 2 && g.Entries > repeats {
			t.Errorf("request %d has the grant %+v", i, *g)
		}
	}
	for _, key := range []keyspace.Key{keys[0], keys[repeats], keys[limit-1]} {
		if d.canTake(1, key) {
			t.Errorf("key %v is not held", key)
		}
	}
}
