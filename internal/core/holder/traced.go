package holder

import (
	"rowlock/internal/core/deadlock"
	"rowlock/internal/core/keyspace"
	"rowlock/internal/net/wire"
)

// A Blocker is what a call was found to wait for. It is only shown to people, and decides nothing.
type Blocker struct {
	deadlock.Wait
	HolderLabel string
}

// blockedBy handles an owner's answer to Call.Traced. Of a call that waits in several shards, the first is kept.
func (t *Txn) blockedBy(reply *wire.Reply) {
	if r := t.request(reply.Id); r != nil && r.call != nil && r.call.Blocker == nil {
		r.call.Blocker = &Blocker{deadlock.WaitOf(reply.Obstacle.GetWait()), reply.Text}
	}
}

// yieldedTo returns the obstacle of a call that yields. The next attempt will wait for it where no owner sees that.
func (c *Call) yieldedTo() *obstacle {
	why := &Blocker{Wait: c.yield.Stuck}
	if c.Blocker != nil && c.Blocker.Holder == why.Holder {
		why.HolderLabel = c.Blocker.HolderLabel
	}
	return &obstacle{c.yield.Shard, why.Holder, why, c.yieldPlace}
}

// Asked returns the table and the mode of a call for locks, or of the first request of several.
func (c *Call) Asked() (table keyspace.Table, mode keyspace.Mode) {
	if len(c.asks) > 0 {
		table, mode = c.asks[0].table, c.asks[0].mode
	}
	return table, mode
}
