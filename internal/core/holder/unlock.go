package holder

import (
	"fmt"
	"slices"

	"rowlock/internal/core/keyspace"
	"rowlock/internal/net/wire"
)

// MaxUnlock is the most keys that one call should unlock. All its requests leave in one step,
// so that none can come after a later call for the same keys, and free what that was granted.
const MaxUnlock = 2 * keysPerRequest

// SetUnlock makes c free what was locked of some keys above a savepoint's level. They may come in any order, and are not kept.
func (c *Call) SetUnlock(shards int, table keyspace.Table, level uint32, keys []keyspace.Key) error {
	err := c.SetLock(shards, table, keyspace.Exclusive, false, keys) // which checks and packs them alike
	c.op, c.level, c.spans = wire.Op_UNLOCK, level, false
	return err
}

// checkUnlock refuses an unlock beside a call for locks in its table, which takes for granted the keys that were held when it came.
func (t *Txn) checkUnlock(c *Call) error {
	inTable := func(a ask) bool { return a.table == c.asks[0].table }
	if c.op == wire.Op_UNLOCK && slices.ContainsFunc(t.calls, func(o *Call) bool { return o.locks() && slices.ContainsFunc(o.asks, inTable) }) {
		return fmt.Errorf("%w: Unlock must wait until the transaction's calls on table %s have returned", ErrInvalid, c.asks[0].table)
	}
	return nil
}

// askToUnlock sends the keys of c to the shards that may have something to free. The requests can outlive c, and keep its keys.
func (h *Holder) askToUnlock(c *Call) {
	for n, p := range c.chunks {
		i := slices.IndexFunc(c.txn.branches, func(br *branch) bool { return int(br.shard.number) == p.shard })
		if i >= 0 && c.txn.branches[i].mayHoldAbove(c.level) {
			c.lent = true
			h.ask(&request{branch: c.txn.branches[i], call: c, op: c.op, level: c.level, reserve: tally{table: c.asks[0].table}, unlocks: c.packedKeys(n)})
		}
	}
}

// mayHoldAbove reports whether the owner may have granted something since the savepoint of that level.
func (br *branch) mayHoldAbove(level uint32) bool { return br.asked && br.level > level }
