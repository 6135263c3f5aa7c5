package rowlock

import (
	"rowlock/internal/client/grants"
	"rowlock/internal/core/holder"
)

func init() {
	grants.OriginOf = func(grant any) (grants.Origin, bool) {
		g := grant.(Grant)
		if g.txn == nil {
			return grants.Origin{}, false
		}
		held := func(keys []Key) bool { return g.txn.Err() == nil && g.txn.log.Kept(g.call, g.table, keys) }
		return grants.Origin{Table: g.table, Shards: g.shards, Began: g.txn.born, Log: &g.txn.log, Call: g.call, Held: held}, true
	}
}

// expectGrant precedes each request for locks.
func (t *Txn) expectGrant(table Table, mode Mode) {
	if mode == Increment {
		t.log.Open(table)
	}
}

// takeGrant follows each that has succeeded. began is from before the call, since a rollback may free the grant before that returns.
func (t *Txn) takeGrant(table Table, mode Mode, g *holder.Grant, began grants.Moment) Grant {
	shards := t.driver.Shards()
	if mode.Writes() && g.Fence != 0 {
		if !table.IsSharded() {
			t.log.Add(table, table.Shard(shards), g.Fence)
		}
		for shard, fence := range g.Fences {
			t.log.Add(table, shard, fence)
		}
	}
	return Grant{
		Fence: g.Fence, Cluster: g.Cluster, Ranges: g.Ranges, RangeModes: g.RangeModes, Entries: g.Entries, Waited: g.Waited,
		table: table, shards: shards, fences: g.Fences, txn: t, call: grants.Span{From: began, To: t.log.Now()},
	}
}
