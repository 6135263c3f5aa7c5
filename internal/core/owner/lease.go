package owner

import (
	"time"

	"rowlock/internal/clock"
	"rowlock/internal/core/keyspace"
	"rowlock/internal/net/wire"
)

const (
	// settlementKeys is how many keys a transaction must have locked in a shard to be worth a slower failover.
	// It is where coarsening begins by default.
	settlementKeys = keyspace.DefaultBudget
	// slowRemembered is how long one slow round trip keeps the node's lease long. The long lease itself ends the complaints,
	// so this must be several times its length, or the two would take turns.
	slowRemembered = 5 * time.Second
)

// stallPatience is how long after it has noticed a lapse a node waits for a renewal before it sends its clients away.
// That is a few requests for a renewal, and leaves the clients most of the break that they can survive.
const stallPatience = wire.LongestBreak / 4

const noLease = "the node cannot renew its lease: no majority of the coordinators answers it"

// SetLease says until when no other node can serve this one's shards.
func (o *Owner) SetLease(until, now clock.Time) {
	o.begin(now)
	o.leaseEnd = max(o.leaseEnd, until)
	if o.lapsed && now < o.leaseEnd {
		o.lapsed, o.resumeBy = false, 0
		for _, s := range o.shards {
			o.schedule(s)
		}
		o.announceAll()
	}
}

// begin starts every event. The lease is checked here and not on a timer, because a pause can come anywhere.
func (o *Owner) begin(now clock.Time) {
	o.now = now
	if !o.lapsed && now >= o.leaseEnd {
		o.lapsed, o.resumeBy = true, now.Add(stallPatience)
	} else if o.resumeBy != 0 && now >= o.resumeBy {
		o.closeLinks()
	}
}

// Stalled reports whether the lease has only just lapsed. The node then stands still, and requests should be left unread: after
// a short pause the renewal is one round trip away, while hundreds of new connections could take longer than their clients' leases.
func (o *Owner) Stalled(now clock.Time) bool {
	o.begin(now)
	return o.resumeBy != 0
}

// closeLinks must come before any request is dropped for want of a lease.
func (o *Owner) closeLinks() {
	o.resumeBy = 0
	for _, c := range o.clientList {
		o.refuse(c.link, noLease)
	}
}

// WantsLongLease reports whether a short lease would now cost more than a quick failover saves. A settlement would have minutes of
// work to repeat after a false one. And a client believes no reply that took longer than the lease, so a slow one would get nowhere.
func (o *Owner) WantsLongLease(now clock.Time) bool { return o.settlements > 0 || now < o.slowUntil }

func (o *Owner) noteRoundTrip(l *Link, r *wire.Request) {
	if r.ShortLease || l.credit.overloaded(o.now) {
		o.slowUntil = o.now.Add(slowRemembered)
	}
}

func (o *Owner) setSettlement(rec *record, is bool) {
	if is && !rec.settlement {
		o.settlements++
	} else if rec.settlement && !is {
		o.settlements--
	}
	rec.settlement = is
}
