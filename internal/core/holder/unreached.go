package holder

import (
	"rowlock/internal/clock"
	"rowlock/internal/net/wire"
)

// A call for a shard that is out of reach may be on a cycle that no owner can see. If that lasts longer than a break, the transaction's
// other owners are told. They find out whether it is only this client that is cut off, and the call then fails.

// mindUnreached follows each step of a call for locks. absent may be nil.
func (h *Holder) mindUnreached(c *Call, absent *request) {
	t := c.txn
	if h.awaitsListing(c) {
		for _, br := range t.branches {
			if br.enlisting {
				h.tellUnreached(br)
			}
		}
	}
	if t.weight == 0 || absent == nil && c.count[shadowed] == 0 {
		return
	}
	if absent != nil {
		h.tellUnreached(absent.branch)
	}
	for i := range c.parts {
		if p := &c.parts[i]; p.request != nil {
			h.tellUnreached(p.branch)
		}
	}
}

func (h *Holder) tellUnreached(br *branch) {
	if !br.route.isAway(h.now) {
		return
	}
	if h.watch(br.txn); !br.route.isUnreached(h.now) || h.now.Sub(br.unreachedAt) < wire.LongAfter/2 {
		return
	}
	br.unreachedAt = h.now
	for _, other := range br.txn.branches {
		if other.weight > 0 && other.route.answers(h.now) {
			m := h.messageFor(other, wire.Op_PROGRESS)
			m.Progress, m.Shards = wire.Progress_UNREACHED, []uint32{br.route.shard}
			h.write(other.route.link, m)
		}
	}
}

// isUnreached is false of an owner that is only slow.
func (r *route) isUnreached(now clock.Time) bool {
	isHeard := r.state >= resuming && now.Sub(r.link.advanced) <= silentAfter
	return r.isAway(now) && r.downSince != 0 && now.Sub(r.downSince) >= giveUpAfter && !isHeard
}

// timeToTry is what a client gets to reach an owner that it has only just heard of: the longest pause between dials, and the next dial.
const timeToTry = wire.RenewEvery + wire.LongAfter

// cutOff handles CUT_OFF.
func (h *Holder) cutOff(reply *wire.Reply) {
	t := h.txns.get(reply.Txn)
	if t == nil || int(reply.Shard) >= len(h.routes) || !h.routes[reply.Shard].isUnreached(h.now) {
		return
	}
	r := &h.routes[reply.Shard]
	if h.now.Sub(r.heardOf) < timeToTry {
		return
	}
	isThere := func(p *part) bool { return p.branch.route == r }
	for _, c := range t.locking.Snapshot() {
		if c.txn != t || c.state != asking {
			continue
		}
		br := t.branchIn(r)
		awaitsListing := br != nil && br.enlisting && h.awaitsListing(c)
		if q := h.absentAt(c); q != nil && q.branch.route == r || c.firstIn(isThere) != nil || awaitsListing {
			h.refuse(c, r, r.unavailable())
		}
	}
}
