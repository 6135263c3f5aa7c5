package owner

import (
	"maps"

	"rowlock/internal/clock"
	"rowlock/internal/net/wire"
)

// The Owner's mutex guards what clients are told of shards. Each change is queued for every session under it, and so is each
// WELCOME. So a session hears of a change either in its WELCOME or after it, and of one shard's changes in their order.

// SetRoutes notes where shards and their standbys are, and tells the clients what is new. It keeps the routes.
func (o *Owner) SetRoutes(routes []*wire.Route) {
	o.mu.Lock()
	defer o.mu.Unlock()
	var news []*wire.Route
	for _, r := range routes {
		if int(r.Shard) >= len(o.routes) || r.Epoch < o.routes[r.Shard].GetEpoch() || r.Addr == "" {
			continue
		}
		if known := o.routes[r.Shard]; r.Epoch > known.GetEpoch() || r.Standby != known.GetStandby() {
			o.routes[r.Shard] = r
			if told := o.route(int(r.Shard)); r.Epoch > known.GetEpoch() || told.ServedHere {
				news = append(news, told)
			}
		}
	}
	o.tellRoutes(news)
}

// announce says that a shard is served in an epoch.
func (o *Owner) announce(number int, epoch uint64) {
	o.mu.Lock()
	defer o.mu.Unlock()
	o.announced[number] = epoch
	if o.lease != lapsed {
		o.tellRoutes([]*wire.Route{o.route(number)})
	}
}

// retract says that a shard is served no longer. No reply that is queued afterwards renews the trust in it.
func (o *Owner) retract(number int) {
	o.mu.Lock()
	defer o.mu.Unlock()
	if epoch := o.announced[number]; epoch != 0 {
		o.announced[number] = 0
		o.tellAll(&wire.Reply{Kind: wire.Kind_LEFT, Shard: uint32(number), Epoch: epoch})
	}
}

func (o *Owner) tellRoutes(routes []*wire.Route) {
	if len(routes) > 0 {
		o.tellAll(&wire.Reply{Kind: wire.Kind_ROUTES, Routes: routes})
	}
}

func (o *Owner) tellAll(r *wire.Reply) {
	for _, ss := range o.sessions {
		o.send(ss, r)
	}
}

// route returns the latest that the node knows of a shard, or nil. One that is served here has no address until SetRoutes has said it.
func (o *Owner) route(number int) *wire.Route {
	known, epoch := o.routes[number], o.announced[number]
	if epoch == 0 || epoch < known.GetEpoch() || o.lease == lapsed {
		return known
	}
	here := &wire.Route{Shard: uint32(number), Epoch: epoch, ServedHere: true}
	if epoch == known.GetEpoch() {
		here.Addr, here.Standby = known.Addr, known.Standby
	}
	return here
}

func (o *Owner) allRoutes() (routes []*wire.Route) {
	for number := range o.routes {
		if r := o.route(number); r != nil {
			routes = append(routes, r)
		}
	}
	return routes
}

func (o *Owner) servedRoutes() (routes []*wire.Route) {
	for number := range o.routes {
		if r := o.route(number); r.GetServedHere() {
			routes = append(routes, r)
		}
	}
	return routes
}

// lookup counts each question about a shard. A client was told all routes when it began, so it asks only about one that it cannot reach.
// That replaces nobody: one rack that is cut off must not be able to end a settlement.
func (o *Owner) lookup(ss *Session, r *wire.Request, now clock.Time) {
	reply, asked := &wire.Reply{Kind: wire.Kind_ROUTES, Id: r.Id}, r.Shards[:min(len(r.Shards), len(o.shards))]
	for _, number := range asked {
		if s := o.shard(int(number)); s != nil && o.leased(now) && s.keepsLocks() {
			reply.Routes = append(reply.Routes, &wire.Route{Shard: number, KeptHere: true})
		}
	}
	o.mu.Lock()
	defer o.mu.Unlock()
	if len(r.Shards) == 0 {
		reply.Routes = o.allRoutes()
	}
	for _, number := range asked {
		if int(number) >= len(o.routes) {
			continue
		}
		if route := o.route(int(number)); route != nil {
			reply.Routes = append(reply.Routes, route)
		}
		if known := o.routes[number]; known != nil {
			o.unreachable[known.Addr]++
		}
	}
	o.send(ss, reply)
}

// keepsLocks is true of a shard that is between two epochs, and so reaps nobody.
func (s *shard) keepsLocks() (keeps bool) {
	s.look(0, func() { keeps = s.state == frozen || s.state == copied || s.state == promoted })
	return keeps
}

// UnreachableReports returns how often clients have told this node that they cannot reach a shard, by the address of its owner at the time.
func (o *Owner) UnreachableReports() map[string]uint64 {
	o.mu.Lock()
	defer o.mu.Unlock()
	return maps.Clone(o.unreachable)
}
