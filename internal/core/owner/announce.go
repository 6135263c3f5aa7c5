package owner

import "rowlock/internal/net/wire"

// A link is told the whole list of shards once, and from then on only which of them have changed. With many clients that
// waits until its turn comes or it is sent something else, so the shards that open after a failover share a few messages.
type announcing struct {
	task
	changed []uint32 // a ring of the latest shards to have changed
	changes uint64   // how many there have been
	untold  int      // the clients at the front of the roster that the present pass has yet to come to
	passOf  uint64   // changes, when it began
}

// announce is for shards that have opened, closed or gone elsewhere.
func (o *Owner) announce(shards ...int) {
	a := &o.announcing
	for _, number := range shards {
		a.changed[a.changes%uint64(len(a.changed))] = uint32(number)
		a.changes++
	}
	if !a.queued && a.passOf != a.changes {
		o.run(&a.task)
	}
}

func (o *Owner) announceAll() {
	o.announcing.changes += uint64(len(o.announcing.changed)) + 1 // more than the ring holds
	o.announce()
}

// announceSlice goes through the roster backwards, because a removal moves the last client into its place.
func (o *Owner) announceSlice() (more bool) {
	a := &o.announcing
	if a.untold = min(a.untold, len(o.roster)); a.untold == 0 {
		a.untold, a.passOf = len(o.roster), a.changes
	}
	for effort := o.config.Slice; effort > 0 && a.untold > 0; a.untold-- {
		effort -= 8 + o.tellChanges(o.roster[a.untold-1].link)
	}
	return a.untold > 0 || a.passOf != a.changes
}

// tellChanges brings a link up to date, and returns how many shards it named. It must come before any other reply:
// the lease on that would be taken to cover a shard that has left.
func (o *Owner) tellChanges(l *Link) (named int) {
	a := &o.announcing
	if l == nil || l.closed || l.told == a.changes {
		return 0
	}
	reply := &wire.Reply{Kind: wire.Kind_SERVING, OnlyChanges: a.changes-l.told <= uint64(len(a.changed))}
	if !reply.OnlyChanges {
		reply.Serving, l.told = o.served(), a.changes
	}
	for ; l.told < a.changes; l.told++ {
		number := a.changed[l.told%uint64(len(a.changed))]
		s := o.shards[number]
		if o.serves(s) {
			reply.Serving = append(reply.Serving, s.served())
		} else {
			reply.Serving = append(reply.Serving, &wire.Served{Shard: number})
		}
		if route := o.routes[number]; route != nil && (s == nil || s.epoch < route.Epoch) {
			reply.Routes = append(reply.Routes, route)
		}
	}
	o.send(l, reply)
	return len(reply.Serving) + len(reply.Routes)
}

func (s *shard) served() *wire.Served {
	return &wire.Served{Shard: uint32(s.number), Epoch: s.epoch, Origin: s.origin}
}

func (o *Owner) served() (list []*wire.Served) {
	for _, s := range o.shards {
		if o.serves(s) {
			list = append(list, s.served())
		}
	}
	return list
}
