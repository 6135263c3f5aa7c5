package holder

import (
	"maps"

	"rowlock/internal/clock"
	"rowlock/internal/core/deadlock"
	"rowlock/internal/net/wire"
)

// Whoever waits for a stuck holder is stuck too. So the members of a deadlock would keep one another stuck after the long holder
// that began it had gone, and all who wait for them as well. No gate takes that for a jam, and newcomers would join it for good.
// Therefore each report names the root of its chain, and a client asks whether that is still there.

// rootMemory is how long an owner's word that a root has gone is believed. The same holder can turn long again,
// so it must be forgotten, but not before a deadlock's members have all reported and been probed.
const rootMemory = wire.CycleBound / 2

// roots is what a client knows of those that its transactions have lately been stuck behind.
type roots struct {
	news     map[deadlock.Root]rootNews
	forgetAt clock.Time
}

type rootNews struct{ askAgain, goneUntil clock.Time }

// rootOf returns the root of a chain in which t is stuck, unless all have gone.
func (h *Holder) rootOf(t *Txn) (_ deadlock.Root, found bool) {
	for _, c := range t.calls {
		switch o := c.obstacle; {
		case o == nil:
		case o.Root == nil:
			return deadlock.Root{Shard: o.Shard, Holder: deadlock.IDOf(o.Wait.GetHolder())}, true
		case h.stands(deadlock.RootOf(o.Root)):
			return deadlock.RootOf(o.Root), true
		}
	}
	return deadlock.Root{}, false
}

// stands reports whether root is still long, as far as is known, and asks its owner now and then.
func (h *Holder) stands(root deadlock.Root) bool {
	if int(root.Shard) >= len(h.shards) {
		return false
	}
	news, s := h.roots.news[root], &h.shards[root.Shard]
	h.want(s)
	if s.bound && h.now >= news.askAgain {
		news.askAgain = h.now.Add(wire.LongAfter)
		h.noteRoot(root, news)
		out := h.newRequest(wire.Op_CHECK_ROOT)
		out.Shard, out.Epoch, out.Root = s.number, s.epoch, root.Wire()
		h.send(s.link, out)
	}
	return h.now >= news.goneUntil
}

// rootGone handles an owner's word that a root has gone. Each transaction learns of it at its next report:
// one member of a deadlock is enough to end the others' being stuck.
func (h *Holder) rootGone(root deadlock.Root) {
	if news, asked := h.roots.news[root]; asked {
		news.goneUntil = h.now.Add(rootMemory)
		h.noteRoot(root, news)
	}
}

func (h *Holder) noteRoot(root deadlock.Root, news rootNews) {
	r := &h.roots
	if r.news == nil {
		r.news = map[deadlock.Root]rootNews{}
	}
	if h.now >= r.forgetAt {
		r.forgetAt = h.now.Add(rootMemory)
		maps.DeleteFunc(r.news, func(_ deadlock.Root, old rootNews) bool { return h.now >= max(old.askAgain, old.goneUntil) })
	}
	r.news[root] = news
}
