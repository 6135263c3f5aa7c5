package owner

import (
	"rowlock/internal/core/deadlock"
	"rowlock/internal/core/locktable"
	"rowlock/internal/net/wire"
)

// tellBlocker tells a traced call's client who is in its way as it begins to wait. That is said now, and not with the
// answer, because a call that times out or loses its owner may get none, and those waits matter most.
func (o *Owner) tellBlocker(rec *record, w *waitingCall, req *locktable.Request) {
	wait := deadlock.Wait{Waiter: rec.id(), Table: req.Table, Mode: req.Mode}
	reply := o.newReply(wire.Kind_BLOCKED_BY)
	var first [1]locktable.Block
	for _, b := range rec.locks.Blocks(first[:0], w.id, 1) { // there is none for a call that is kept outside its table
		blocker := recordOf(b.Blocker)
		wait.Holder, wait.Keys, reply.Text = blocker.id(), b.Keys, blocker.label
	}
	reply.Txn, reply.Id, reply.Obstacle = rec.txn, w.id, &wire.Obstacle{Shard: uint32(rec.shard.number), Wait: wait.Wire()}
	o.send(w.link, reply)
}
