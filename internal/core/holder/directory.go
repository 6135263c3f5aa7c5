package holder

import (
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
	d := Directory{cluster: h.cluster, shards: len(h.shards)}
	for i := range h.shards {
		if s := &h.shards[i]; s.link != nil {
			d.routes = append(d.routes, &wire.Route{Shard: s.number, Epoch: s.epoch, Addr: s.link.addr})
		}
	}
	return d
}

// MostLinks returns how many connections the Holder has, or would have if it were asked for locks in the shards that are marked.
func (h *Holder) MostLinks(shards []bool) int {
	links := map[*Link]bool{}
	for i := range min(len(shards), len(h.shards)) {
		if l := h.shards[i].link; shards[i] && l != nil {
			links[l] = true
		}
	}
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
	for _, s := range h.wanted {
		if !s.inUse() && s.healthy(now) {
			s.downSince = 0 // as the next tick would find
		}
	}
	h.wanted = slices.DeleteFunc(h.wanted, func(s *shard) bool { return !s.stillWanted(now) })
	needed := map[*Link]bool{}
	for _, seed := range h.config.Seeds {
		needed[h.links[seed]] = true
	}
	for i := range min(len(shards), len(h.shards)) {
		if shards[i] = shards[i] || h.shards[i].wanted; shards[i] {
			needed[h.shards[i].link] = true
		}
	}
	for _, l := range h.linkList {
		if l.conn != nil && !needed[l] {
			h.hangup(l)
			l.nextDial = 0
			closed++
		}
	}
	return closed
}

// Learn takes in another Holder's Directory. A new Holder then needs no seed, which may have died
// or may lead to another cluster by now: it follows only the cluster that the other does.
func (h *Holder) Learn(d Directory, now clock.Time) {
	h.now = now
	if len(h.shards) == 0 {
		h.join(d.cluster, d.shards)
	}
	h.route(d.routes)
}

func (h *Holder) join(cluster string, shards int) {
	h.cluster, h.shards = cluster, make([]shard, shards)
	for i := range h.shards {
		h.shards[i].number = uint32(i)
	}
}

// fewLinks can all be dialled in turn within a lease, so there is no need to forget any of them.
const fewLinks = 32

// pruneLinks forgets the addresses that have no connection, own no shard and are not seeds, whenever the list has doubled.
// A client that has lost every connection dials them all in turn, and nodes may get a new address with every restart.
func (h *Holder) pruneLinks() {
	if len(h.linkList) < max(h.pruneAt, fewLinks) {
		return
	}
	needed := map[*Link]bool{}
	for _, seed := range h.config.Seeds {
		needed[h.links[seed]] = true
	}
	for i := range h.shards {
		needed[h.shards[i].link] = true
	}
	h.linkList = slices.DeleteFunc(h.linkList, func(l *Link) bool { return l.conn == nil && !needed[l] })
	clear(h.links)
	for _, l := range h.linkList {
		h.links[l.addr] = l
	}
	h.pruneAt = 2 * len(h.linkList)
}

// knowsRoutes reports whether the node of l can be asked where shards are.
func (h *Holder) knowsRoutes(l *Link) bool { return l.welcomed && l.trouble == nil && !l.silent(h.now) }

// lookup asks one node where the given shards are. Nodes take turns, since any one of them may be behind.
func (h *Holder) lookup(shards []uint32) {
	if h.now < h.nextLookup {
		return
	}
	h.nextLookup = h.now.Add(2 * TickEvery)
	for range h.linkList {
		h.turn = (h.turn + 1) % len(h.linkList)
		if l := h.linkList[h.turn]; h.knowsRoutes(l) {
			r := h.newRequest(wire.Op_LOOKUP)
			r.Shards = shards
			h.send(l, r)
			return
		}
	}
	h.turn = (h.turn + 1) % len(h.linkList)
	h.reach(h.linkList[h.turn])
}
