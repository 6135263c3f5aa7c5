package owner

import (
	"cmp"
	"sync/atomic"
	"time"

	"rowlock/internal/clock"
	"rowlock/internal/net/wire"
)

// A client lasts for as long as it has a session.
type client struct {
	id       uint64
	branches atomic.Int64 // for Config.MaxTxns
	slowAt   atomic.Int64 // the clock.Time when it was last heard from afar, or by a node that was overloaded

	// The Owner's mutex guards the rest.
	sessions   int
	latest     *Session // nil unless it is open
	generation uint64
	room       room
}

// addSession and forgetSession need the Owner's mutex.
func (o *Owner) addSession(ss *Session, id uint64, lease time.Duration) {
	c := o.clients[id]
	if c == nil {
		c = &client{id: id}
		o.clients[id] = c
	}
	c.sessions++
	ss.client, ss.pool, ss.lease = c, id, lease
	ss.expiry.run = func(now clock.Time) { o.expire(ss, now) }
	ss.reassure.run = func(clock.Time) { o.pong(ss, 0) }
}

func (o *Owner) forgetSession(ss *Session) {
	o.agenda.cancel(&ss.expiry)
	c := ss.client
	if c.sessions--; c.sessions == 0 {
		o.rations.freeRoom(&c.room)
		delete(o.clients, c.id)
	}
}

// hello lists the shards and joins the sessions in one step, so that ss misses no LEFT or ROUTES.
func (o *Owner) hello(ss *Session, r *wire.Request, now clock.Time) {
	o.mu.Lock()
	defer o.mu.Unlock()
	if !ss.is(unnamed) {
		return
	}
	if why := o.admit(ss, r.Hello); why != "" {
		o.closeSession(ss, why)
		return
	}
	ss.credit.open(cmp.Or(ss.MostCredit, mostWindow), clock.Time(o.overloadedUntil.Load()), now)
	ss.client.latest, ss.client.generation = ss, r.Hello.Generation
	ss.place, o.sessions = int32(len(o.sessions)), append(o.sessions, ss)
	o.pacer.links.Add(1)
	ss.state.Store(int32(open))
	o.renew(ss, r, now)

	reply := &wire.Reply{Kind: wire.Kind_WELCOME, Id: r.Id}
	reply.Cluster = &wire.Cluster{Id: o.config.Cluster, Shards: uint32(o.config.Shards), Former: o.config.Former}
	if r.Hello.WantRoutes {
		reply.Routes = o.allRoutes()
	} else {
		reply.Routes = o.servedRoutes()
	}
	if o.lease == lapsed {
		reply.Text = noLease
	}
	o.send(ss, reply)
}

// admit makes ss its client's, or says why not.
func (o *Owner) admit(ss *Session, hello *wire.Hello) (refusal string) {
	lease := time.Duration(hello.GetLeaseNs())
	if len(hello.GetToken()) != wire.TokenLen || wire.CheckLease(lease) != nil {
		return "HELLO has a bad token or lease"
	}
	o.addSession(ss, wire.ClientID(hello.Token), lease)
	if len(hello.PoolToken) > 0 {
		ss.pool = wire.ClientID(hello.PoolToken)
	}
	switch c := ss.client; {
	case hello.Generation <= c.generation:
		refusal = "the client has opened a newer connection"
	case !o.rations.keepRoom(c, ss):
		refusal = "the node has no lock memory left for another connection"
	case c.latest != nil:
		o.closeSession(c.latest, "") // whatever is still under way there must not land after what comes here
	}
	if refusal != "" {
		o.forgetSession(ss)
	}
	return refusal
}
