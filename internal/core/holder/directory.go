package holder

import (
	"maps"
	"slices"

	"rowlock/internal/clock"
	"rowlock/internal/net/wire"
)

// A Directory is what a Holder has found out about its cluster, for another in the same process.
type Directory struct {
	cluster string
	shards  int
	routes  []*wire.Route
}

// Directory may be called once a node has answered.
func (h *Holder) Directory() Directory {
	d := Directory{cluster: h.cluster, shards: len(h.routes)}
	for i := range h.routes {
		if r := &h.routes[i]; r.link != nil {
			d.routes = append(d.routes, &wire.Route{Shard: r.shard, Epoch: r.epoch, Addr: r.link.addr})
		}
	}
	return d
}

// Cluster returns the cluster's id.
func (d Directory) Cluster() string { return d.cluster }

// Owners lists the addresses of the nodes that have shards.
func (d Directory) Owners() (addrs []string) {
	for _, r := range d.routes {
		addrs = append(addrs, r.Addr)
	}
	slices.Sort(addrs)
	return slices.Compact(addrs)
}

// Learn takes in another Holder's Directory. A new Holder then needs no seed, which may have died
// or may lead to another cluster by now: it follows only the cluster that the other does.
func (h *Holder) Learn(d Directory, now clock.Time) {
	h.now = now
	if len(h.routes) == 0 {
		h.join(d.cluster, d.shards)
	}
	for _, a := range d.routes {
		h.hearOf(&h.routes[a.Shard], a)
	}
}

func (h *Holder) join(cluster string, shards int) {
	h.cluster, h.routes = cluster, make([]route, shards)
	for i := range h.routes {
		h.routes[i].shard = uint32(i)
	}
}

func (h *Holder) routesOf(l *Link) (routes []*route) {
	for i := range h.routes {
		if r := &h.routes[i]; r.link == l {
			routes = append(routes, r)
		}
	}
	return routes
}

// linksTo returns those of the shards for which wanted is true.
func (h *Holder) linksTo(wanted func(shard int) bool) map[*Link]bool {
	links := map[*Link]bool{}
	for i := range h.routes {
		if l := h.routes[i].link; l != nil && wanted(i) {
			links[l] = true
		}
	}
	return links
}

func marked(shards []bool) func(int) bool {
	return func(shard int) bool { return shard < len(shards) && shards[shard] }
}

func (h *Holder) isSeed(l *Link) bool { return slices.Contains(h.config.Seeds, l.addr) }

// MostLinks returns how many connections the Holder has, or would have if it were asked for locks in the shards that are marked.
func (h *Holder) MostLinks(shards []bool) int {
	links := h.linksTo(marked(shards))
	for _, l := range h.linkList {
		if l.conn != nil {
			links[l] = true
		}
	}
	return len(links)
}

// HangUpUnused closes the connections that lead to no seed, and to no shard that is marked or in use. It marks the shards that are
// in use, and returns how many it has closed. An owner may do the same at any time, and the next call connects again.
func (h *Holder) HangUpUnused(shards []bool, now clock.Time) (closed int) {
	h.now = now
	h.forgetUnwanted()
	for _, r := range h.wanted {
		if int(r.shard) < len(shards) {
			shards[r.shard] = true
		}
	}
	needed := h.linksTo(marked(shards))
	maps.Copy(needed, h.standbyLinks())
	for _, l := range h.linkList {
		if l.conn != nil && !needed[l] && !h.isSeed(l) {
			h.hangup(l)
			l.nextDial = 0
			closed++
		}
	}
	return closed
}

// fewLinks can all be dialled in turn within a lease, so there is no need to forget any of them.
const fewLinks = 32

// pruneLinks forgets the addresses that have no connection, own no shard and are not seeds, whenever the list has doubled.
// A client that has lost every connection dials them all in turn, and nodes may get a new address with every restart.
func (h *Holder) pruneLinks() {
	if len(h.linkList) < max(h.pruneAt, fewLinks) {
		return
	}
	needed := h.linksTo(func(int) bool { return true })
	maps.Copy(needed, h.standbyLinks())
	h.linkList = slices.DeleteFunc(h.linkList, func(l *Link) bool { return l.conn == nil && !needed[l] && !h.isSeed(l) })
	clear(h.links)
	for _, l := range h.linkList {
		h.links[l.addr] = l
	}
	h.pruneAt = 2 * len(h.linkList)
}

// knowsRoutes reports whether the node of l can be asked where shards are.
func (h *Holder) knowsRoutes(l *Link) bool { return l.welcomed && l.trouble == nil && !l.silent(h.now) }

// lookup asks one node where the given shards are. Nodes take turns, since any one of them may be behind, so it needs two.
func (h *Holder) lookup(shards []uint32) {
	if h.now < h.nextLookup {
		return
	}
	h.nextLookup = h.now.Add(2 * TickEvery)
	// An overloaded owner is most likely just slow, and all its clients would pass their load on to the other nodes. Those announce a failover anyway.
	if len(shards) > 0 && !slices.ContainsFunc(shards, func(shard uint32) bool { return h.routes[shard].state < resuming || !h.routes[shard].link.overloaded }) {
		h.nextLookup = h.now.Add(silentAfter)
	}
	asked := h.nextLink(&h.turn, h.knowsRoutes)
	if asked != nil {
		m := h.message(wire.Op_LOOKUP)
		m.Shards = shards
		h.write(asked, m)
	}
	inVain := slices.ContainsFunc(shards, func(shard uint32) bool { return h.routes[shard].away })
	if asked != nil && (!inVain || slices.ContainsFunc(h.linkList, func(l *Link) bool { return l != asked && h.knowsRoutes(l) })) {
		return
	}
	// An address that owns nothing may be another name of the node that was asked, and a session by it would fence one that is in use.
	serves := slices.ContainsFunc(h.routesOf(asked), func(r *route) bool { return r.state >= resuming })
	if l := h.nextLink(&h.dialTurn, func(l *Link) bool { return l != asked && (!serves || len(h.routesOf(l)) > 0) }); l != nil {
		h.reach(l)
	}
}

// nextLink advances a turn to the next link that fits, and returns that or nil.
func (h *Holder) nextLink(turn *int, fits func(*Link) bool) *Link {
	for range h.linkList {
		if *turn = (*turn + 1) % len(h.linkList); fits(h.linkList[*turn]) {
			return h.linkList[*turn]
		}
	}
	return nil
}
