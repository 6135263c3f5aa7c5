package owner

import "rowlock/internal/net/wire"

// One RELEASE or CHECK may name several shards. Their answers travel together in one reply, which is sent in the same step:
// the lease on a later one could make the answer to a CHECK look current when it is not.

// stepForPiggybacks does what r asks in the further shards that it names.
func (o *Owner) stepForPiggybacks(l *Link, r *wire.Request) {
	if len(r.Also) == 0 || r.Op != wire.Op_RELEASE && r.Op != wire.Op_CHECK {
		return
	}
	for also := range wire.Piggybacks(r.Also) {
		o.piggyback = wire.Request{Op: r.Op, Txn: r.Txn, Shard: uint32(also[0]), Epoch: also[1], Id: also[2]}
		o.stepIfServed(l, &o.piggyback)
	}
}

func (o *Owner) answerByPiggyback(l *Link, txn, id uint64, recordID int64) {
	if len(l.piggybacks) == wire.MaxPiggybacks {
		o.sendPiggybacks(l)
	}
	l.piggybacks = append(l.piggybacks, wire.Piggyback{txn, id, uint64(recordID)})
}

// sendPiggybacks makes a reply of the last, on which the others are piggybacked.
func (o *Owner) sendPiggybacks(l *Link) {
	if n := len(l.piggybacks) - 1; n >= 0 {
		last := l.piggybacks[n]
		reply := o.newAnswer(last[0], last[1], wire.Status_OK)
		reply.RecordId, l.piggybacks = int64(last[2]), l.piggybacks[:n]
		o.send(l, reply)
	}
}
