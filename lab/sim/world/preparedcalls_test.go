//go:build unix

package world

import (
	"errors"
	"slices"
	"testing"
	"time"

	"rowlock/internal/core/deadlock"
	"rowlock/internal/core/holder"
	"rowlock/internal/core/keyspace"
	"rowlock/internal/net/wire"
)

func TestACycleOfPreparedTransactionsFailsNoCallThatDoesNotWait(t *testing.T) {
	d := newBedWithStandbys()
	tables := d.apart(2)
	stronger, weaker := d.prepared(d.Clients[0], "a", tables[0]), d.prepared(d.Clients[1], "b", tables[1])
	for key := range 8 {
		d.take(stronger, tables[0], 2+key)
	}
	var relock func(error)
	relock = func(err error) {
		if err != nil {
			t.Fatalf("a call for a key that the transaction holds got %v", err)
		}
		weaker.lock(tables[1], keyspace.Exclusive, 1, relock)
	}
	var outcome error
	weaker.lock(tables[0], keyspace.Exclusive, 1, func(err error) { outcome = err })
	relock(nil)
	stronger.lock(tables[1], keyspace.Exclusive, 1, ignore)
	d.run(wire.CycleBound)
	if _, is := errors.AsType[*deadlock.Error](outcome); !is {
		t.Errorf("the call on the cycle got %v", outcome)
	}
}

func TestAnAttachedTransactionShowsItsLockOfAShardedTable(t *testing.T) {
	for mode, want := range map[keyspace.Mode][]keyspace.Range{keyspace.Exclusive: {keyspace.AllKeys}, keyspace.Shared: nil} {
		d, table := newBedWithStandbys(), keyspace.Sharded(1)
		first, later := d.begin(d.Clients[0]), d.begin(d.Clients[1])
		first.launch(func(c *holder.Call) error { return c.SetTable(64, table, mode) })
		d.run(100 * time.Millisecond)
		must(0, d.outcomeOf(first.prepare, "a"))
		must(0, d.outcomeOf(later.attach, "a"))
		call, outcome := later.launch(lockAllOf(exclusively(table, consecutive(1, 1))))
		if d.run(100 * time.Millisecond); *outcome != nil || !slices.Equal(call.Grant(0).Ranges, want) {
			t.Errorf("beside a table lock in %v, the call got %v and %+v", mode, *outcome, call.Grant(0))
		}
	}
}

// The second range waits in one shard when its client is overtaken, so the earlier shards have it and the later ones do not.
func TestAnAttachedTransactionShowsOnlyTheRangesThatAllShardsHave(t *testing.T) {
	d, table := newBedWithStandbys(), keyspace.Sharded(1)
	first, later, inWay := d.begin(d.Clients[0]), d.begin(d.Clients[1]), d.begin(d.Clients[1])
	whole, cutShort := keyspace.Range{Lo: keyspace.Int(10), Hi: keyspace.Int(20)}, keyspace.Range{Lo: keyspace.Int(100), Hi: keyspace.Int(999)}
	keyIn := func(shard, from int) []keyspace.Key {
		for table.ShardOf(keyspace.Int(int64(from)), 64) != shard {
			from++
		}
		return consecutive(from, 1)
	}
	first.launch(func(c *holder.Call) error { return c.SetRange(64, table, keyspace.Exclusive, whole.Lo, whole.Hi) })
	d.run(100 * time.Millisecond)
	must(0, d.outcomeOf(first.prepare, "a"))
	inWay.launch(lockAllOf(exclusively(table, keyIn(30, 100))))
	d.run(20 * time.Millisecond)
	first.launch(func(c *holder.Call) error { return c.SetRange(64, table, keyspace.Exclusive, cutShort.Lo, cutShort.Hi) })
	d.run(20 * time.Millisecond)
	d.Pause(&first.client.Process, time.Minute)
	must(0, d.outcomeOf(later.attach, "a"))
	call, outcome := later.launch(lockAllOf(exclusively(table, keyIn(5, 1000))))
	d.run(100 * time.Millisecond)
	if g := call.Grant(0); *outcome != nil || !slices.Equal(g.Ranges, []keyspace.Range{whole}) || g.Entries != 5 {
		t.Errorf("the call got %v and %+v, and not one range of the two that count", *outcome, g)
	}
}

// Rules 14.1 and 27.9.
func TestOfTwoPreparedTransactionsTheLowerPriorityLosesItsCall(t *testing.T) {
	d := newBedWithStandbys()
	tables := d.apart(2)
	light, heavy := d.begin(d.Clients[0]), d.begin(d.Clients[1])
	light.Priority = 1
	d.take(light, tables[0], 1)
	d.take(heavy, tables[1], 1, 2, 3)
	must(0, d.outcomeOf(light.prepare, "a"))
	must(0, d.outcomeOf(heavy.prepare, "b"))
	_, ofLight := light.launch(lockAllOf(exclusively(keyspace.Table(tables[1]), consecutive(1, 1))))
	_, ofHeavy := heavy.launch(lockAllOf(exclusively(keyspace.Table(tables[0]), consecutive(1, 1))))
	d.run(wire.CycleBound)
	if _, is := errors.AsType[*deadlock.Error](*ofHeavy); !is || *ofLight != errStillOut {
		t.Errorf("the higher priority got %v, and the lower %v", *ofLight, *ofHeavy)
	}
}

// ErrLimit says that a call has changed nothing, so an Unlock that got it would leave its caller relying on the key.
func TestANewShardWithNoRoomRefusesOnlyTheCallsThatNeedIt(t *testing.T) {
	d := newBedWithStandbys()
	home := wire.Home("a", 64)
	table, full := keyspace.Table(home), (home+1)%64
	x, rival := d.prepared(d.Clients[0], "a", home), d.begin(d.Clients[1])
	d.take(d.begin(x.client), full, 9) // so that its link is up
	savepoint := x.Savepoint()
	d.take(x, home, 2)
	d.take(rival, home, 3)
	memory := d.etcd.shards[full].owner.node.memory
	memory.Reserve(memory.Left())
	d.take(rival, home+128, 3)
	_, ofWait := x.launch(lockAllOf(exclusively(table+128, consecutive(3, 1))))
	_, ofNew := x.launch(lockAllOf(exclusively(keyspace.Table(full), consecutive(1, 1))))
	d.run(500 * time.Microsecond)
	_, ofUnlock := x.launch(func(c *holder.Call) error { return c.SetUnlock(64, table, savepoint, consecutive(2, 1)) })
	if d.run(time.Second); !errors.Is(*ofNew, holder.ErrLimit) || *ofUnlock != nil || *ofWait != errStillOut {
		t.Errorf("the call for the full shard got %v, the Unlock %v, and the call that waits %v", *ofNew, *ofUnlock, *ofWait)
	}
}

func TestAPreparedTransactionMayNameNoKeysInAShardThatHasRefusedIt(t *testing.T) {
	d := newBedWithStandbys()
	home := wire.Home("a", 64)
	x, full := d.prepared(d.Clients[0], "a", home), keyspace.Table(home+1)
	memory := d.etcd.shards[full%64].owner.node.memory
	memory.Reserve(memory.Left())
	_, refused := x.launch(lockAllOf(exclusively(full, consecutive(1, 1))))
	d.run(100 * time.Millisecond)
	_, outcome := x.launch(lockAllOf(exclusively(full, nil), exclusively(keyspace.Table(home), consecutive(1, 1))))
	if d.run(time.Second); !errors.Is(*refused, holder.ErrLimit) || *outcome != nil {
		t.Errorf("the first call got %v, and the second %v", *refused, *outcome)
	}
}
