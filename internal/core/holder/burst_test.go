package holder

import (
	"slices"
	"testing"

	"rowlock/internal/core/keyspace"
	"rowlock/internal/net/wire"
)

// A later call relies on the keys that its transaction holds, so an Unlock that came after it would take its own away.
func TestTheCallsOfABurstThatWillWaitGoFirstButPassNoUnlock(t *testing.T) {
	r := newRig(t)
	txn := r.holding(0)
	r.credit = 0
	r.reply(&wire.Reply{Kind: wire.Kind_PONG})
	for range 12 {
		r.lock(txn, shards)
	}
	r.start(txn, func(c *Call) { _ = c.SetUnlock(shards, 0, 0, []keyspace.Key{keyspace.Int(1)}) })
	r.lock(txn, 0)
	r.pass(peekEvery+TickEvery, true)
	r.credit = r.link.spent + 1
	r.reply(&wire.Reply{Kind: wire.Kind_PONG})

	peek := r.conn.unread[len(r.conn.unread)-1]
	r.conn.unread, r.credit = nil, 1<<40
	r.answer(peek, &wire.Reply{Picked: []uint32{0, 1, 2, 3, 4, 5, 6}})
	var calls []uint64
	for _, q := range r.conn.unread {
		calls = append(calls, q.Call)
	}
	if want := []uint64{13, 6, 7, 8, 9, 10, 11, 12, 0, 14}; !slices.Equal(calls, want) {
		t.Errorf("the calls left as %v, and not as %v", calls, want)
	}
}
