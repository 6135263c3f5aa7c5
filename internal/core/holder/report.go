package holder

import (
	"cmp"
	"slices"

	"rowlock/internal/core/keyspace"
	"rowlock/internal/net/wire"
)

// Each grant of a call reports what its transaction holds in that table once the whole call has been granted.

// addLooks gives c a part for each whole table that it names without a key, if the transaction may have locks in its shard.
// Only the owner knows what those are after a rollback or a failed call. Such a part is a peek at no key, so it takes nothing and never waits.
func (c *Call) addLooks(shards []shard) {
	had := len(c.parts)
	for i := range c.asks {
		a := &c.asks[i]
		if a.from < a.to {
			continue
		}
		if a.table.IsSharded() {
			c.txn.reportSharded(a)
			continue
		}
		shard := a.table.Shard(len(shards))
		if c.txn.mayHoldIn(&shards[shard]) && !slices.ContainsFunc(c.parts, func(p part) bool { return p.ask.table == a.table }) {
			c.pack(shard, []keyspace.Key{keyspace.Int(0)}) // a request must name one
			c.parts = append(c.parts, part{ask: a, shard: shard, from: len(c.chunks) - 1, to: len(c.chunks), looks: true})
		}
	}
	if len(c.parts) > had {
		slices.SortStableFunc(c.parts, inWaitingOrder)
		c.pending, c.spans = len(c.parts), true
	}
}

// mayHoldIn includes a range that a failed call may have left. Nobody relies on that, so it is not worth a wait for the shard.
func (t *Txn) mayHoldIn(s *shard) bool {
	br := t.branchIn(s)
	return br != nil && (br.hasLocks() || br.asked && s.bound)
}

func inWaitingOrder(a, b part) int {
	return cmp.Or(cmp.Compare(a.ask.table, b.ask.table), cmp.Compare(a.shard, b.shard))
}

// reportLatest gives all the asks of a whole table the answer to the part that was granted last, which has the highest fence.
func (c *Call) reportLatest(a *ask) {
	from, _ := slices.BinarySearchFunc(c.parts, a.table, func(p part, table keyspace.Table) int { return cmp.Compare(p.ask.table, table) })
	var latest *answer
	for i := from; i < len(c.parts) && c.parts[i].ask.table == a.table; i++ {
		if o := &c.parts[i].answer; latest == nil || o.fence >= latest.fence {
			latest = o
		}
	}
	if latest != nil {
		a.Entries, a.Ranges, a.RangeModes = latest.entries, latest.ranges, latest.modes
	}
	// Of a transaction's grants in a table, that with the highest fence tells what it holds last. The keys of a were held then too.
	if latest != nil && c.op == wire.Op_LOCK && a.Fence != 0 {
		a.Fence = latest.fence
	}
}

// reportSharded needs no owner. The only ranges of such a table are those of LockTable.
func (t *Txn) reportSharded(a *ask) {
	a.Entries, a.Ranges, a.RangeModes = t.entries(a.table), nil, nil
	for _, l := range t.tableLocks {
		absorbs := func(o tableLock) bool { return o.table == l.table && o.mode > l.mode && o.level <= l.level }
		if l.table == a.table && l.mode.Writes() && !slices.Contains(a.RangeModes, l.mode) && !slices.ContainsFunc(t.tableLocks, absorbs) {
			a.Ranges, a.RangeModes = append(a.Ranges, keyspace.AllKeys), append(a.RangeModes, l.mode)
		}
	}
}
