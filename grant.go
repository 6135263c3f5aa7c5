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
		return grants.Origin{Table: g.table, Mode: g.mode, Shards: g.shards, Began: g.txn.born, Log: &g.txn.log, Held: held}, true
	}
	grants.HoldsAllUsed = func(txn any) bool {
		t := txn.(*Txn)
		return t.Err() == nil && t.log.KeptAllUsed()
	}
}

// takeGrant follows each request for locks that has succeeded. began is from before the call, since a rollback may free the grant before that returns.
func (t *Txn) takeGrant(table Table, mode Mode, g *holder.Grant, began grants.Moment) Grant {
	return Grant{
		Fence: g.Fence, Cluster: g.Cluster, Ranges: g.Ranges, RangeModes: g.RangeModes, Entries: g.Entries, Waited: g.Waited, Truncated: g.Truncated,
		table: table, mode: mode, shards: t.driver.Shards(), fences: g.Fences, txn: t, call: grants.Span{From: began, To: t.log.Now()},
	}
}
