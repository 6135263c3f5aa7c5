package holder

import (
	"time"

	"rowlock/internal/clock"
	"rowlock/internal/net/wire"
)

// Every request renews the client's lease, and every reply says how far. doubt.go says what follows when that runs out.

// extendTrust counts the lease from when the request that it answers was sent, or had certainly not yet been read.
func (h *Holder) extendTrust(l *Link, r *wire.Reply) {
	lapsed := h.now >= l.trusted
	if lapsed {
		// A renewal that comes too late cannot vouch for the time in between.
		for _, s := range l.shards {
			h.checkTrust(s)
		}
	}
	l.renewed = max(l.renewed, min(clock.Time(r.Echo), h.now))
	began := min(clock.Time(r.Echo+r.QueuedNs), h.now)
	l.trusted = max(l.trusted, began.Add(clock.Discount(time.Duration(r.LeaseNs))))
	if r.LeaseNs > 0 {
		h.notePromise(l, r, began)
		l.leased = max(l.leased, began.Add(clock.Discount(h.config.Lease)))
		l.kept = max(l.kept, l.trusted, began.Add(clock.Discount(time.Duration(r.KeptMs)*time.Millisecond)))
	}
	for i := 0; lapsed && i < len(l.shards); i++ {
		h.resumeTrust(l.shards[i])
	}
}

// notePromise has the owner told if its lease is too short for this link's round trips. Only a reply that was asked for shows that.
func (h *Holder) notePromise(l *Link, r *wire.Reply, began clock.Time) {
	l.promise = time.Duration(r.LeaseNs)
	if l.promise >= min(h.config.Lease, DefaultLease) {
		l.promise = 0 // it is the client's own lease, or no shorter than those for which renewEvery is meant
	}
	asked := r.Kind == wire.Kind_RENEWED || r.Kind == wire.Kind_ANSWER
	if asked && l.promise > 0 && h.now.Sub(began) > l.promise/2 {
		l.short = true
	}
}

// renew sends nothing on a link whose replies keep the lease fresh by themselves.
func (h *Holder) renew(l *Link) {
	if h.now.Sub(l.renewed) >= l.renewAfter() {
		l.renewed = h.now
		h.sendAhead(l, h.newRequest(wire.Op_RENEW))
	}
}

// renewAfter leaves time for a renewal to be late before anyone is in doubt, also when the owner's own lease is short.
// While an answer is owed, more renewals would only queue behind it.
func (l *Link) renewAfter() time.Duration {
	if l.promise == 0 || l.owedSince != 0 {
		return renewEvery - TickEvery
	}
	return min(max(l.promise/4, 2*TickEvery), renewEvery-TickEvery)
}

// unheard is taken off the lease. An overloaded owner reads each link in turn, and the wait for that would then count twice.
// So it is given as long as passes anyway before an idle link can tell that it is deaf.
// Over a slow route nothing can be heard until a round trip after the oldest request that is under way, and the lease has not that much to spare.
func (l *Link) unheard(now clock.Time) time.Duration {
	switch {
	case l.owedSince == 0:
		return 0
	case l.overloaded:
		return now.Sub(max(l.owedSince, l.heard.Add(renewEvery)))
	case l.roundTrip > silentAfter && len(l.window.unread) > 0:
		due := min(l.window.unread[0].sent, l.owedSince).Add(l.roundTrip)
		return now.Sub(max(l.owedSince, l.heard, due))
	}
	return now.Sub(max(l.owedSince, l.heard))
}
