package sim

import (
	"rowlock/internal/core/holder"
	"rowlock/internal/core/keyspace"
	"rowlock/internal/net/wire"
)

// callPool uses each holder.Call again, as a real client does, so that a holder which keeps anything of one is caught.
type callPool struct {
	handedBack []*call // in the present step
	spare      []*holder.Call
}

func (p *callPool) newCall(op operation, t *txn) *call {
	c := &call{op: op, txn: t}
	if last := len(p.spare) - 1; last >= 0 {
		c.Call, p.spare = p.spare[last], p.spare[:last]
	} else {
		c.Call = new(holder.Call)
	}
	return c
}

// recycleCalls follows a client's step. It fills each call with other keys at once, and leaves the oracle a copy of its outcome.
func (r *run) recycleCalls() {
	for _, c := range r.handedBack {
		used, tb := c.Call, &r.tables[0]
		c.Call = new(*used)
		used.Trim()
		must(used.SetLock(r.Shards, tb.id, keyspace.Exclusive, false, tb.keys[:min(len(tb.keys), 1+r.Steps%4)]))
		used.Trim()
		r.spare = append(r.spare, used)
	}
	r.handedBack = r.handedBack[:0]
}

// checkUndoneKeys need not wait for a stray key to be one that the transaction holds.
func (r *run) checkUndoneKeys(t *txn, m *wire.Request) {
	if len(m.Keys) == 0 {
		return
	}
	if keys, err := keyspace.Unpack(nil, m.Keys); err != nil || setOf(keys)&^t.unlocks[placeOf(keyspace.Table(m.Table))] != 0 {
		r.fail(OwnKeys, "an UNDO of %s names %v (%v)", t, setOf(keys), err)
	}
}
