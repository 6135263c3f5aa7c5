package rowlock

import (
	"context"
	"errors"

	"rowlock/internal/client/grants"
	"rowlock/internal/core/holder"
)

func init() {
	grants.OriginOf = func(grant any) (grants.Origin, bool) {
		g := grant.(Grant)
		if g.txn == nil {
			return grants.Origin{}, false
		}
		held := func(ctx context.Context, keys []Key) bool {
			return g.txn.lostNothing(ctx) && g.txn.log.Kept(g.call, g.table, keys)
		}
		return grants.Origin{Table: g.table, Mode: g.mode, Shards: g.shards, Fences: g.fences, Began: g.txn.born, Log: &g.txn.log, Held: held}, true
	}
	grants.HoldsAllUsed = func(ctx context.Context, txn any) bool {
		t := txn.(*Txn)
		return t.lostNothing(ctx) && t.log.KeptAllUsed()
	}
}

// lostNothing does no I/O unless the transaction is in doubt.
func (t *Txn) lostNothing(ctx context.Context) bool {
	err := t.Err()
	if errors.Is(err, ErrUnavailable) {
		err = t.Validate(ctx)
	}
	return err == nil
}

// takeGrant follows each request for locks that has succeeded. began is from before the call, since a rollback may free the grant before that returns.
func (t *Txn) takeGrant(table Table, mode Mode, g *holder.Grant, began grants.Moment) Grant {
	return Grant{
		Fence: g.Fence, Cluster: g.Cluster, Ranges: g.Ranges, RangeModes: g.RangeModes, Entries: g.Entries, Budget: g.Budget,
		Waited: g.Waited, Truncated: g.Truncated,
		table: table, mode: mode, shards: t.driver.Shards(), fences: g.Fences, txn: t, call: grants.Span{From: began, To: t.log.Now()},
	}
}
