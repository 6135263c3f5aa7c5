package owner

import "rowlock/internal/net/wire"

// One RELEASE or CHECK may name several shards. Their answers ride together in one reply, which is sent in the same step:
// the lease on a later one could make the answer to a CHECK look current when it is not.

// stepForRiders does what r asks in the further shards that it names.
func (o *Owner) stepForRiders(l *Link, r *wire.Request) {
	if len(r.Also) == 0 || r.Op != wire.Op_RELEASE && r.Op != wire.Op_CHECK {
		return
	}
	for also := range wire.Riders(r.Also) {
		o.rider = wire.Request{Op: r.Op, Txn: r.Txn, Shard: uint32(also[0]), Epoch: also[1], Id: also[2]}
		o.stepIfServed(l, &o.rider)
	}
}

func (o *Owner) ride(l *Link, txn, id uint64, tenure int64) {
	if len(l.riders) == wire.MaxRiders {
		o.sendRiders(l)
	}
	l.riders = append(l.riders, wire.Rider{txn, id, uint64(tenure)})
}

// sendRiders makes a reply of the last, in which the others ride.
func (o *Owner) sendRiders(l *Link) {
	if n := len(l.riders) - 1; n >= 0 {
		last := l.riders[n]
		reply := o.newAnswer(last[0], last[1], wire.Status_OK)
		reply.Tenure, l.riders = int64(last[2]), l.riders[:n]
		o.send(l, reply)
	}
}
