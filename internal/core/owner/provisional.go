package owner

import (
	"rowlock/internal/core/locktable"
	"rowlock/internal/net/wire"
)

// An owner never takes back a provisional grant by itself, since the call may already have returned. It tells the client
// who needs it (CONTESTED), and the client gives it back (WITHDRAW), says that it is kept, or lets the other wait.

// contested is how a lock table reports that a provisional grant is in someone's way.
func (o *Owner) contested(holder *locktable.Txn, id uint64, insists bool) {
	rec, reply := recordOf(holder), o.newReply(wire.Kind_CONTESTED)
	reply.Txn, reply.Id, reply.Shard, reply.Insists = rec.txn, id, uint32(rec.shard.number), insists
	o.send(rec.client.link, reply)
}

// keep makes the grants final that r names. That makes edges hard, so if it is the answer to a cycle, that is sought again.
func (o *Owner) keep(rec *record, r *wire.Request) {
	kept := false
	for _, id := range r.Kept[:min(len(r.Kept), wire.MaxKept)] {
		kept = rec.shard.locks.Keep(rec.locks, id) || kept
	}
	if kept && r.Id != 0 && r.Question == 0 && r.Op == wire.Op_KEEP && o.mayProbe(false) {
		o.notify(rec, true, &o.probes)
	}
}
