package owner

import (
	"slices"

	"rowlock/internal/net/wire"
)

// A link is told the whole list of shards once, and from then on only which of them have changed. With many clients that
// waits until its turn comes or it is sent something else, so the shards that open after a failover share a few messages.
type announcing struct {
	task
	changed []uint32 // a ring of the latest shards to have changed
	ever    []uint32 // all that ever have, in ascending order
	changes uint64   // how many there have been
	untold  int      // the clients at the front of clientList that the present pass has yet to come to
	passOf  uint64   // changes, when it began
}

// announce is for shards that have opened, closed or gone elsewhere.
func (o *Owner) announce(shards ...int) {
	a := &o.announcing
	for _, number := range shards {
		a.changed[a.changes%uint64(len(a.changed))] = uint32(number)
		a.changes++
		if at, found := slices.BinarySearch(a.ever, uint32(number)); !found {
			a.ever = slices.Insert(a.ever, at, uint32(number))
		}
	}
	if !a.queued && a.passOf != a.changes {
		o.run(&a.task)
	}
}

func (o *Owner) announceAll() {
	o.announcing.changes += uint64(len(o.announcing.changed)) + 1 // more than the ring holds
	o.announce()
}

// announceSlice goes through the list of clients backwards, because a removal moves the last client into its place.
func (o *Owner) announceSlice() (more bool) {
	a := &o.announcing
	a.untold = min(a.untold, len(o.clientList))
	if a.untold == 0 {
		a.untold, a.passOf = len(o.clientList), a.changes
	}
	for effort := o.config.Slice; effort > 0 && a.untold > 0; a.untold-- {
		effort -= messageEffort + o.tellChanges(o.clientList[a.untold-1].link)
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
	reply := &wire.Reply{Kind: wire.Kind_SERVING, OnlyChanges: true}
	if a.changes-l.told > uint64(len(a.changed)) {
		// A list of all that is served would deny the shards of the node's other owners.
		for _, number := range a.ever {
			reply.Serving = append(reply.Serving, o.state(number))
		}
		l.told = a.changes
	}
	for ; l.told < a.changes; l.told++ {
		number := a.changed[l.told%uint64(len(a.changed))]
		reply.Serving = append(reply.Serving, o.state(number))
		if s, route := o.shards[number], o.routes[number]; route != nil && (s == nil || s.epoch < route.Epoch) {
			reply.Routes = append(reply.Routes, route)
		}
	}
	o.send(l, reply)
	return len(reply.Serving) + len(reply.Routes)
}

// state has epoch 0 for a shard that is not served.
func (o *Owner) state(number uint32) *wire.Served {
	if s := o.shards[number]; o.vouchesFor(s) {
		return s.served()
	}
	return &wire.Served{Shard: number}
}

func (s *shard) served() *wire.Served {
	return &wire.Served{Shard: uint32(s.number), Epoch: s.epoch, Origin: s.origin, Frozen: !s.serving}
}

func (o *Owner) served() (list []*wire.Served) {
	for _, s := range o.shards {
		if o.vouchesFor(s) {
			list = append(list, s.served())
		}
	}
	return list
}
