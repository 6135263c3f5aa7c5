package world

import (
	"slices"
	"testing"
	"time"

	"rowlock/internal/core/holder"
	"rowlock/internal/core/keyspace"
)

// do makes a call that must succeed at once.
func (d *bed) do(t *txn, set func(*holder.Call) error) *holder.Call {
	c, done := new(holder.Call), false
	t.start(c, set(c), func(err error) { done = must(true, err) })
	d.run(100 * time.Millisecond)
	if !done {
		panic("the call has not returned")
	}
	return c
}

func lockAllOf(requests ...holder.Request) func(*holder.Call) error {
	return func(c *holder.Call) error { return c.SetLockAll(64, requests) }
}

func exclusively(table keyspace.Table, keys []keyspace.Key) holder.Request {
	return holder.Request{Table: table, Mode: keyspace.Exclusive, Keys: keys}
}

func wantReport(t *testing.T, of string, g *holder.Grant, entries int, ranges ...keyspace.Range) {
	t.Helper()
	if g.Entries != entries || !slices.Equal(g.Ranges, ranges) || len(g.RangeModes) != len(ranges) {
		t.Errorf("%s reports %d entries and %v, and the transaction has %d and %v", of, g.Entries, g.Ranges, entries, ranges)
	}
}

func TestEveryGrantOfALockAllReportsWhatIsHeldAfterTheWholeCall(t *testing.T) {
	d := newBed(1, time.Millisecond)
	c := d.do(d.begin(d.Clients[0]), lockAllOf(exclusively(3, consecutive(0, 6000)), exclusively(3, nil), exclusively(3, consecutive(100_000, 6000))))
	for i := range 3 {
		wantReport(t, "a request", c.Grant(i), 2, keyspace.Range{Lo: keyspace.Int(0), Hi: keyspace.Int(105_999)})
	}
}

func TestACallForNoKeysReportsWhatIsHeld(t *testing.T) {
	d := newBed(1, time.Millisecond)
	a, span := d.begin(d.Clients[0]), keyspace.Range{Lo: keyspace.Int(10), Hi: keyspace.Int(20)}
	wantReport(t, "a first call", d.do(a, lockAllOf(exclusively(3, nil))).Grant(0), 0)
	d.take(a, 3, 1)
	level := a.Savepoint()
	d.do(a, func(c *holder.Call) error { return c.SetRange(64, 3, keyspace.Exclusive, span.Lo, span.Hi) })
	wantReport(t, "Lock", d.do(a, lockAllOf(exclusively(3, nil))).Grant(0), 3, span)
	wantReport(t, "LockAll", d.do(a, lockAllOf(exclusively(4, consecutive(1, 1)), exclusively(3, nil))).Grant(1), 3, span)
	none := d.do(a, func(c *holder.Call) error { return c.SetAvailable(64, 3, keyspace.Exclusive, 0, consecutive(5, 2)) })
	wantReport(t, "LockAvailable", none.Grant(0), 3, span)
	d.do(a, func(c *holder.Call) error { c.SetRollback(level); return nil })
	wantReport(t, "Lock after a rollback", d.do(a, lockAllOf(exclusively(3, nil))).Grant(0), 1)
	d.do(d.begin(d.Clients[1]), lockAllOf(exclusively(3, consecutive(0, 1)))) // none of that has taken a key
}

func TestAGrantReportsTheLockOnAShardedTable(t *testing.T) {
	d := newBed(1, time.Millisecond)
	a, table := d.begin(d.Clients[0]), keyspace.Sharded(3)
	level := a.Savepoint()
	all := d.do(a, func(c *holder.Call) error { return c.SetTable(64, table, keyspace.Exclusive) })
	wantReport(t, "LockTable", all.Grant(0), 0, keyspace.AllKeys)
	wantReport(t, "Lock of no keys", d.do(a, lockAllOf(exclusively(table, nil))).Grant(0), 0, keyspace.AllKeys)
	d.do(a, func(c *holder.Call) error { c.SetRollback(level); return nil })
	wantReport(t, "Lock after a rollback", d.do(a, lockAllOf(exclusively(table, consecutive(1, 2)))).Grant(0), 2)
}
