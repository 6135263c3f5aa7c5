package owner

import (
	"time"

	"rowlock/internal/clock"
	"rowlock/internal/net/wire"
)

// The answers to RELEASE and CHECK ride in the link's next reply, and get one of their own only if none comes.
// That is at once, but for one case. Packets are what fills a node, and nobody but its caller waits to hear of a release,
// so an owner with no time to spare lets that answer wait for up to longestRide, if the client has other transactions here
// that will soon bring a reply.
const longestRide = 4 * time.Millisecond

// A departure is when a link's riders stop waiting.
type departure struct {
	link *Link
	at   clock.Time
}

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

// dispatch follows each request. An answer to CHECK never waits: the lease on a later reply could make it look current when it is not.
func (o *Owner) dispatch(l *Link, r *wire.Request) {
	switch {
	case len(l.riders) == 0:
	case r.Op == wire.Op_CHECK || !o.pool.saturated || len(l.client.list) == 0:
		o.sendRiders(l)
	case !l.departs:
		l.departs, o.departures = true, append(o.departures, departure{l, o.now.Add(longestRide)})
	}
	o.depart()
}

func (o *Owner) depart() {
	for left := o.config.Slice; left > 0 && len(o.departures) > 0 && o.now >= o.departures[0].at; left-- {
		l := o.departures[0].link
		o.departures[0], o.departures, l.departs = departure{}, o.departures[1:], false
		o.sendRiders(l)
	}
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
