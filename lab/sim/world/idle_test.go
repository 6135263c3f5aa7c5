//go:build unix

package world

import (
	"errors"
	"testing"
	"time"

	"rowlock/internal/core/holder"
	"rowlock/internal/core/keyspace"
	"rowlock/lab/suite"
)

func (t *txn) aborted() bool { return t.client.Holder.Err(&t.Txn, t.client.Clock()) != nil }

func TestTheIdleLimitEndsAHolderThatOthersHaveYieldedTo(t *testing.T) {
	t.Parallel()
	d := newBedWithIdleLimit(1, time.Millisecond, 3*time.Second)
	tables, forgotten, harmless, back := d.apart(2), d.begin(d.Clients[0]), d.begin(d.Clients[0]), false
	d.take(forgotten, tables[0], 1)
	d.take(harmless, tables[0], 2)
	d.yieldAt(t, tables, 1)(&back)
	if d.run(time.Second); forgotten.aborted() {
		t.Fatal("it was ended before the limit")
	}
	if d.run(3 * time.Second); !forgotten.aborted() || harmless.aborted() {
		t.Fatalf("the obstacle has been ended: %t, and an idle holder that nobody waits for: %t", forgotten.aborted(), harmless.aborted())
	}
	forgotten.release()
	if d.run(time.Second); !back {
		t.Error("the retry has not come back")
	}
}

// An application that has hung leaves many transactions open, and another waits for each. So a round of notices takes over a second.
// One more holder is waited for only now and then.
func TestTheIdleLimitEndsManyIdleHolders(t *testing.T) {
	suite.Long(t)
	t.Parallel()
	const holders, limit = 30_000, 8 * time.Second
	d := newBedWithIdleLimit(1, time.Millisecond, limit)
	idle := make([]*txn, holders)
	for key := range idle {
		idle[key] = d.begin(d.anyClient())
		table, waiter := 64*(1+key%300), d.begin(d.anyClient())
		d.After(d.Between(0, time.Second), func() {
			idle[key].lock(table, keyspace.Exclusive, key, func(error) { waiter.lock(table, keyspace.Exclusive, key, func(error) {}) })
		})
	}
	seldom := d.begin(d.Clients[0])
	d.take(seldom, 0, 1)
	for range 3 {
		waiter := d.begin(d.Clients[1])
		waiter.lock(0, keyspace.Exclusive, 1, func(error) {})
		d.run(limit / 8)
		waiter.release()
		d.run(limit / 2)
	}
	ended := 0
	for _, x := range idle {
		if x.aborted() {
			ended++
		}
	}
	if ended < holders || seldom.aborted() {
		t.Errorf("%d of %d idle holders have been ended, and the one that is seldom waited for: %t", ended, holders, seldom.aborted())
	}
}

// yieldAt has a transaction yield to the holder of a key, and returns what begins its retry. That sets *back once it has taken its first lock.
func (d *bed) yieldAt(t *testing.T, tables []int, key int) (retry func(back *bool)) {
	first, other := d.begin(d.Clients[1]), d.begin(d.Clients[2])
	first.MayYield = true
	d.take(first, tables[1], key)
	var outcome error
	first.lock(tables[0], keyspace.Exclusive, key, func(err error) {
		outcome = err
		first.release()
	})
	other.lock(tables[1], keyspace.Exclusive, key, func(error) { other.release() })
	if d.run(time.Second); !errors.Is(outcome, holder.ErrYield) {
		t.Fatalf("it did not yield: %v", outcome)
	}
	return func(back *bool) {
		x := d.begin(first.client)
		x.Retry(&first.Txn)
		x.lock(tables[1], keyspace.Exclusive, key, func(error) { *back = true })
		d.run(100 * time.Millisecond)
	}
}
