package holder

import (
	"slices"
	"testing"

	"rowlock/internal/core/keyspace"
	"rowlock/internal/net/wire"
)

func intKeys(from, n int) (keys []keyspace.Key) {
	for i := range n {
		keys = append(keys, keyspace.Int(int64(from+i)))
	}
	return keys
}

// reuse fills in c as later callers would: with a big call, and then with a short one for other keys.
func reuse(c *Call) {
	for _, n := range []int{4 * keysPerFrame, 8} {
		c.Trim()
		_ = c.SetLock(shards, 0, keyspace.Exclusive, false, intKeys(1000, n))
	}
}

func (r *rig) wantKeys(q *wire.Request, want []keyspace.Key) {
	r.Helper()
	if got, err := keyspace.Unpack(nil, q.Keys); err != nil || !slices.Equal(got, want) {
		r.Fatalf("the %s names %v (%v), want %v", q.Op, got, err, want)
	}
}

func TestAnUnlockThatOutlivesItsCallNamesItsOwnKeys(t *testing.T) {
	r := newRig(t)
	txn, keys := r.holding(0), intKeys(1, 2)
	r.credit = 0
	r.reply(&wire.Reply{Kind: wire.Kind_PONG})
	unlock := r.start(txn, func(c *Call) { _ = c.SetUnlock(shards, 0, 1, keys) })
	r.want()
	r.Withdraw(unlock, r.clock)
	r.wantOutcome(unlock, ErrWithdrawn)
	reuse(unlock)

	r.credit = 1 << 40
	r.reply(&wire.Reply{Kind: wire.Kind_PONG})
	r.wantKeys(r.want("undo 0")[0], keys)
}

func TestACountThatOutlivesACallNamesThatCallsKeys(t *testing.T) {
	r := newRig(t)
	txn, table := r.begin(), keyspace.Sharded(1)
	keys := slices.DeleteFunc(intKeys(0, 900), func(k keyspace.Key) bool { return table.ShardOf(k, shards) != 0 })
	var calls []*Call
	for i := range keys {
		calls = append(calls, r.start(txn, func(c *Call) { _ = c.SetLock(shards, table, keyspace.Exclusive, false, keys[i:i+1]) }))
	}
	waits := slices.DeleteFunc(r.conn.unread, func(q *wire.Request) bool { return q.Op != wire.Op_LOCK })
	r.conn.unread = nil
	r.answer(waits[0], &wire.Reply{Status: wire.Status_OVER_LIMIT, Entries: uint64(len(keys))})
	r.Work(r.clock) // the first of the count's slices

	last := len(keys) - 1
	r.grant(waits[last])
	r.wantOutcome(calls[last], nil)
	reuse(calls[last])
	r.wantKeys(r.want("peek 0")[0], keys)
}
