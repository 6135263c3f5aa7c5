package owner

import (
	"maps"
	"testing"
	"time"

	"rowlock/internal/core/held"
	"rowlock/internal/core/keyspace"
	"rowlock/internal/net/wire"
)

func TestEachTablesIdleLimitCountsItsOwnWaitsFromWhenItIsSet(t *testing.T) {
	r := newRig(t, Config{Shards: 1})
	holder, waiter := r.connect(1), r.connect(2)
	in := func(table uint64, q *wire.Request) *wire.Request {
		return with(q, func(q *wire.Request) { q.Table = table })
	}
	for table := range uint64(3) {
		holder.ok(in(table, lockOf(1, 1+table, 7)))
	}
	waiter.waits(in(0, lockOf(1, 1, 7)))
	waiter.waits(in(1, lockOf(2, 1, 7)))
	if r.pass(2*time.Second, holder, waiter); len(holder.all(wire.Kind_WANTED)) > 0 {
		t.Fatal("the holder was reminded, though no table has a limit")
	}

	limits := map[keyspace.Table]time.Duration{1: time.Hour, 2: time.Minute}
	r.SetLimits(func(t keyspace.Table) held.Limits { return held.Limits{Budget: 4, IdleLimit: limits[t]} })
	r.pass(3*time.Second, holder, waiter)
	waiter.waits(in(2, lockOf(3, 1, 7)))
	r.pass(time.Second, holder, waiter)
	blocked := map[time.Duration]time.Duration{}
	for _, notice := range holder.all(wire.Kind_WANTED) {
		blocked[time.Duration(notice.IdleLimitNs)] = time.Duration(notice.BlockingNs).Round(time.Second)
	}
	if want := (map[time.Duration]time.Duration{time.Hour: 4 * time.Second, time.Minute: time.Second}); !maps.Equal(blocked, want) {
		t.Errorf("under each limit it was told that it has blocked for %v, not %v", blocked, want)
	}

	waiter.ok(releaseOf(2))
	waiter.ok(releaseOf(3))
	if r.pass(time.Second, holder, waiter); r.shards[0].idle.next != 0 {
		t.Error("the rounds go on for a wait in a table without a limit")
	}
}

func TestABusyTableIsCountedExactlyAmongAnyNumberOfQuietOnes(t *testing.T) {
	r := newRig(t, Config{Shards: 1})
	p, txn := r.connect(1), uint64(0)
	call := func(table uint64) {
		txn++
		p.ok(with(lockOf(txn, 1, 7), func(q *wire.Request) { q.Table = table }))
		p.ok(releaseOf(txn))
	}
	for quiet := range uint64(3000) {
		if quiet%3 == 0 {
			call(5)
		}
		call(100 + quiet)
	}
	if got := r.BusiestTables(2); len(got) != 2 || got[0] != (TableCounts{Table: 5, Calls: 1000}) {
		t.Errorf("got %v", got)
	}
}
