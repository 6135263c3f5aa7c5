package world

import (
	"time"

	"rowlock/internal/core/owner"
	"rowlock/internal/net/wire"
)

// A helm is what a node keeps of a shard beside its core, as package shards does.
type helm struct {
	steered assignment  // what Steer last saw
	claim   owner.Claim // and what it said of the lease
	stirred bool        // it is to be called again
	writing *owner.Record
	opened  owner.Record // under which the shard was last opened
	worn    uint64       // an epoch that is to end

	askedToSave, saved int64 // revisions of the record

	asking    bool // the nodes that the mark of a lost shard names
	toRestore mark // whose log they have found to be the best
}

// rewriteAfter is how long a node waits for etcd's answer to a write.
const rewriteAfter = 100 * time.Millisecond

// stir is owner.Config.Stir.
func (n *Node) stir(shard int) {
	if h := &n.shards[shard]; !h.stirred {
		h.stirred = true
		n.After(0, func() { n.steer(shard) })
	}
}

func (n *Node) steer(shard int) {
	h, in := &n.shards[shard], n.incarnation
	if !h.stirred || n.busyWith[shard] != nil {
		return
	}
	if h.stirred = false; in == nil {
		return
	}
	h.steered = n.placement.shards[shard]
	h.steered.Closure = n.placement.closure
	var order owner.Order
	self := n.self(shard, h.steered)
	n.inSlices(shard, func() {
		n.restore(shard, h.steered)
		order = n.Owner.Steer(shard, self, h.steered.Record, n.Clock())
	}, func() { n.obey(shard, order) })
}

func (n *Node) obey(shard int, order owner.Order) {
	h, e := &n.shards[shard], &n.world.etcd
	s := h.steered
	if s.Standby == n.incarnation.id { // if it has handed the shard over, no batch need have come yet
		n.latestStream[shard] = max(n.latestStream[shard], s.Stream)
	} else if s.owner == n.incarnation {
		n.latestStream[shard] = max(n.latestStream[shard], s.From)
	}
	switch h.claim = order.Lease; order.Lease {
	case owner.NoLease:
		if n.grantee.Forget(shard); s.owner != n.incarnation {
			n.epochs[shard] = 0
		} else if s.Epoch == n.epochs[shard] {
			e.frozen(n, shard, s)
		}
	case owner.KeepLease:
		n.agreeToMove(shard)
		if r := s.Record; order.Write == nil && h.worn == r.Epoch {
			r.Epoch, r.Inherit, r.From, r.Next = r.Epoch+1, true, 0, ""
			order.Write = &r
			e.frozen(n, shard, s)
		}
	default:
		if order.Lease == owner.FirstLease && !s.Mark.IsSet() {
			n.latestStream[shard] = max(n.latestStream[shard], s.Epoch<<wire.FenceCountBits)
		}
		n.grantee.Claim(shard, s.Epoch, order.Lease == owner.Inherited)
		n.After(0, func() { n.open(shard) })
	}
	n.dropObsoleteLogs(shard, s)
	n.askHolders(shard, s)
	if order.Save > h.askedToSave {
		h.askedToSave = order.Save
		n.awaitSave(shard, order.Save)
	}
	if order.Write != nil && (h.writing == nil || *h.writing != *order.Write) {
		n.write(shard, order)
	}
}

func (n *Node) write(shard int, order owner.Order) {
	w, h, in := n.world, &n.shards[shard], n.incarnation
	if h.writing = order.Write; order.Why != "" {
		w.Logf("%s says of shard %d: %s", n.Name, shard, order.Why)
	}
	w.etcd.request(n, func() func() {
		w.etcd.swap(in, shard, *order.Write, order.Disks)
		return func() {}
	})
	n.After(rewriteAfter, func() {
		if h.writing == order.Write {
			h.writing = nil
			n.stir(shard)
		}
	})
}

// open starts to serve a shard, if the lease has come to cover it.
func (n *Node) open(shard int) {
	h := &n.shards[shard]
	if h.claim < owner.FirstLease || !n.grantee.Covers(shard) || n.busyWith[shard] != nil {
		return
	}
	r, inherit := h.steered.Record, h.claim == owner.Inherited
	n.world.Logf("%s opens shard %d at epoch %d, inherit=%t, from %x", n.Name, shard, r.Epoch, inherit, r.From)
	n.inSlices(shard, func() { must(0, n.Owner.Open(shard, r.Epoch, inherit, n.Clock())) }, func() {
		n.epochs[shard], h.opened, h.claim = r.Epoch, r, owner.KeepLease
		h.opened.Inherit = inherit
		n.stir(shard)
		n.world.etcd.opened(n, shard, r.Epoch)
	})
}

// drop is for the end of an incarnation.
func (n *Node) drop(shard int) {
	if finish := n.busyWith[shard]; finish != nil {
		finish()
	}
	n.touch(shard)
	n.Owner.Seal(shard, n.Clock())
	n.grantee.Forget(shard)
	n.epochs[shard], n.shards[shard] = 0, helm{}
}

// OpenedUnder returns the record under which n last opened a shard.
func (n *Node) OpenedUnder(shard int) owner.Record { return n.shards[shard].opened }

// Record returns that of a shard, as n has last acted on it.
func (n *Node) Record(shard int) owner.Record {
	r := n.shards[shard].steered.Record
	r.Closure = "" // which is no part of the record in etcd
	return r
}

// Keeps reports whether n still has all the branches of the epoch that it last opened, be that served or frozen.
func (n *Node) Keeps(shard int) bool {
	s, opened := n.shards[shard].steered, n.epochs[shard]
	return opened != 0 && s.owner == n.incarnation && (s.Epoch == opened || s.Inherit && s.Epoch == opened+1)
}

// Naming reports whether n has asked etcd to name a shard's candidate, and has yet to hear of that.
func (n *Node) Naming(shard int) bool {
	h := &n.shards[shard]
	return h.writing != nil && h.writing.Standby != "" && h.writing.Standby == h.steered.Candidate
}
