package holder

import (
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

// Learn takes in another Holder's Directory. A new Holder then needs no seed, which may have died
// or may lead to another cluster by now: it follows only the cluster that the other does.
func (h *Holder) Learn(d Directory, now clock.Time) {
	if h.now = now; len(h.shards) == 0 {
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
