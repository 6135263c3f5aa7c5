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
