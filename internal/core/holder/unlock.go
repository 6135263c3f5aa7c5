package holder

import (
	"fmt"
	"math"
	"slices"

	"rowlock/internal/core/keyspace"
	"rowlock/internal/net/wire"
)

// An unlock of any size is one call, which is checked once, before anything is sent. It leaves in batches of about so many keys,
// so as not to hold up the others on its links.
const unlockBatch = 2 * keysPerRequest

// SetUnlock makes c free what was locked of some keys above a savepoint's level. They may come in any order, and are not kept.
func (c *Call) SetUnlock(shards int, table keyspace.Table, level uint32, keys []keyspace.Key) error {
	err := c.SetLock(shards, table, keyspace.Exclusive, false, keys) // which checks and packs them alike
	c.op, c.level, c.spans = wire.Op_UNLOCK, level, false
	return err
}

// checkUnlock refuses an unlock beside a call for locks in its table, which takes for granted the keys that were held when it came.
func (t *Txn) checkUnlock(c *Call) error {
	if c.op == wire.Op_UNLOCK && slices.ContainsFunc(t.calls, func(o *Call) bool { return o.locks() && o.names(c.asks[0].table) }) {
		return fmt.Errorf("%w: Unlock must wait until the transaction's calls on table %s have returned", ErrInvalid, c.asks[0].table)
	}
	return nil
}

// askToUnlock sends about so many more keys of c, to the shards that may have something to free.
// The requests can outlive c, and keep its keys.
func (h *Holder) askToUnlock(c *Call, keys int) {
	t := c.txn
	for ; keys > 0 && c.nextChunk < len(c.chunks); c.nextChunk++ {
		p := c.chunks[c.nextChunk]
		if br := t.branchIn(&h.shards[p.shard]); br != nil && br.mayHoldAbove(c.level) {
			c.lent, keys = true, keys-p.keys
			h.ask(&request{branch: br, call: c, op: c.op, level: c.level, reserve: tally{table: c.asks[0].table}, keys: c.packedKeys(c.nextChunk)})
		}
	}
}

func (h *Holder) startUnlock(c *Call) {
	if h.askToUnlock(c, unlockBatch); c.nextChunk < len(c.chunks) {
		c.txn.largeUnlocks = append(c.txn.largeUnlocks, c)
	}
}

// completeUnlocks must come before a call for locks begins. It sends all that is left of the unlocks in its tables,
// which would otherwise come after it, and free what it was granted.
func (h *Holder) completeUnlocks(c *Call) {
	for _, u := range c.txn.largeUnlocks {
		if c.names(u.asks[0].table) {
			h.askToUnlock(u, math.MaxInt)
		}
	}
}

func (c *Call) names(table keyspace.Table) bool {
	return slices.ContainsFunc(c.asks, func(a ask) bool { return a.table == table })
}

// mayHoldAbove reports whether the owner may have granted something since the savepoint of that level.
func (br *branch) mayHoldAbove(level uint32) bool { return br.asked && br.level > level }
