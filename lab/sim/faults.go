package sim

import (
	"slices"
	"time"

	"rowlock/internal/net/wire"
	"rowlock/lab/sim/world"
)

func (r *run) planFaults() {
	sometime := func(times int, f func()) {
		for range times {
			r.After(r.Between(warmUp+100*time.Millisecond, r.length), f)
		}
	}
	sometime(r.faults, func() { r.fault(oneOf(r.Rand, r.Clients...)) })
	sometime(r.moves, r.move)
	sometime(r.kills, r.kill)
	sometime(r.hangups, r.hangUpUnused)
	sometime(r.searchFaults, r.harmSearch)
	sometime(r.standbyFaults, func() { r.harmStandby(r.Rand.IntN(r.Shards)) })
	sometime(r.standbyAmbushes, func() { r.ReplaceStandby(r.Rand.IntN(r.Shards)) })
	if r.faults > 0 && r.OneIn(4) {
		sometime(1+r.Rand.IntN(2), r.harmCoordinators)
	}
	sometime(r.leaseChanges, r.changeLease)
	sometime(r.hiccups, r.hiccup)
	r.planLasting()
	r.planSettings()
	r.planClosures()
}

// faultLength favours the lengths around a lease, where the mistakes are.
func (r *run) faultLength() time.Duration {
	return oneOf(r.Rand, r.Between(0, 400*ms), r.Between(800*ms, 1000*ms), r.Between(1400*ms, 1650*ms),
		r.Between(1000*ms, 2200*ms), r.Between(2200*ms, 5000*ms))
}

// ambush strikes while a rare request is under way, which faults at random times seldom manage.
func (r *run) ambush(c *world.Client, m *wire.Request) {
	rare := m.Op == wire.Op_UNDO || m.Op == wire.Op_RESUME || m.Shape == wire.Shape_PICK || m.Manner > wire.Manner_TRY || m.Frame > 0
	if !rare || r.ambushes == 0 || r.Now > r.length || !r.OneIn(6) {
		return
	}
	r.ambushes--
	n := r.views[m.Shard].node
	r.After(r.Between(0, 2*r.Latency), func() {
		switch r.Rand.IntN(4) {
		case 0:
			r.Deafen(n.Host, c.Host, r.faultLength())
		case 1:
			r.Pause(&n.Process, r.faultLength())
		case 2:
			r.Stall(r.faultLength())
		default:
			r.fault(c)
		}
	})
}

// ambushAnswer sends a client on a detour as it asks for a lock. The owner may stand still for just so long that its lease
// lapses, so that what is held up on the old connection has an announcement of the shard before the answer.
func (r *run) ambushAnswer(c *world.Client, m *wire.Request) {
	if r.detours == 0 || m.Op != wire.Op_LOCK || r.Now > r.length || r.disturbed(r.Now, world.Everyone) || !r.OneIn(8) {
		return
	}
	r.detours--
	n := r.views[m.Shard].node
	if !r.OneIn(4) {
		r.Lapse(n)
	}
	r.Detour(c, n, oneOf(r.Rand, r.faultLength(), r.Between(3*time.Second, 4*time.Second)))
}

// ambushOrder strikes a member's client, its owner or the searcher while a cycle is being ended.
func (r *run) ambushOrder(n *world.Node, o *wire.Order) {
	if r.orderAmbushes == 0 || r.Now > r.length || o.Step != wire.Order_RECALL && o.Step != wire.Order_CUT && !r.OneIn(4) {
		return
	}
	r.orderAmbushes--
	if len(o.Hops) == 0 || o.Step == wire.Order_PASS {
		oneOf(r.Rand, r.StallFeed, r.StallFeeds)(n, r.Between(0, time.Second)) // this order comes late
		if o.Cycle != nil && r.OneIn(2) {
			r.leaveCycle(r.txn(o.Cycle.Waits[0].Waiter.Seq))
		}
		return
	}
	c, shard := r.txn(oneOf(r.Rand, o.Hops...).Seq).client, int(o.Shard)
	if len(r.views[shard].mirrored) > 1 && r.OneIn(2) { // the cycle outlasts its owner, and one member cannot ask again
		r.After(0, func() {
			r.replace(c)
			r.harm(n)
		})
		return
	}
	r.After(r.Between(0, 2*r.Latency), oneOf(r.Rand,
		func() { r.Pause(&c.Process, r.faultLength()) },
		func() { r.Pause(&c.Process, r.Between(2*time.Second, 4*time.Second)) },
		func() { r.replace(c) },
		func() { r.fault(c) },
		func() { r.harm(n) },
		func() { r.Stall(r.faultLength()) },
		func() { r.Slow(n.Host, world.Etcd, r.faultLength()/4, r.faultLength()) },
		func() { r.MoveAtOnce(0, shard, oneOf(r.Rand, r.Nodes...), r.harmMove) },
		r.harmSearch,
	))
}

// leaveCycle has t give up its calls, and keep its locks for a second.
func (r *run) leaveCycle(t *txn) {
	for _, c := range t.calls {
		t.client.After(0, func() { r.cancel(c) })
	}
	r.After(ms/100, func() { r.Pause(&t.client.Process, time.Second) })
}

func (r *run) harmSearch() {
	switch r.Rand.IntN(3) {
	case 0:
		r.CutFeed()
	case 1:
		r.StallFeed(oneOf(r.Rand, r.Nodes...), r.faultLength())
	default:
		r.PauseCoordinator(r.faultLength())
	}
}

func (r *run) fault(c *world.Client) {
	n, d := oneOf(r.Rand, r.Nodes...), r.faultLength()
	some := world.Hosts(r.Rand.Uint64())
	sides := oneOf(r.Rand, [][2]world.Hosts{
		{c.Host, n.Host}, {n.Host, c.Host}, {c.Host, ^c.Host}, {^c.Host, c.Host}, {n.Host, ^n.Host}, {^n.Host, n.Host}, {n.Host, world.Etcd}, {some, ^some},
	}...)
	switch r.Rand.IntN(16) {
	case 0, 1:
		r.Partition(sides[0], sides[1], d)
	case 2, 3:
		r.Deafen(sides[0], sides[1], d)
	case 4:
		r.Slow(sides[0], sides[1], oneOf(r.Rand, d/50, d/5, d), d)
	case 5, 6, 7:
		r.Cut(oneOf(r.Rand, 0, d/50, d))
	case 8, 9:
		r.Stall(d)
	case 10, 11:
		r.Pause(&c.Process, d)
	case 12, 13:
		r.harm(n)
	case 14:
		r.replace(c)
	default:
		if r.OneIn(2) {
			r.Stale(n, d)
		} else {
			r.LoseQuorum(d)
		}
	}
}

func (r *run) harm(n *world.Node) {
	if r.OneIn(2) {
		r.Pause(&n.Process, r.faultLength())
	} else {
		r.restart(n, r.faultLength())
	}
}

// replace ends a client, by a crash or by Close, and starts another.
func (r *run) replace(c *world.Client) {
	if r.closing[c] || c.Lease == wire.MaxLease { // the run would have to outlast it
		return
	}
	r.closing[c] = true
	crash := func() { r.Crash(&c.Process, r.OneIn(2)).To = r.Now + c.Lease + time.Second }
	r.addClient()
	if !r.OneIn(3) {
		crash()
		return
	}
	c.After(0, func() {
		r.Logf("%s closes", c.Name)
		c.Holder.Close(c.Clock())
		c.After(500*time.Millisecond, func() {
			c.Holder.Hangup(c.Clock())
			crash()
		})
	})
}

func (r *run) move() {
	if r.OneIn(10) {
		r.WearOut(r.Rand.IntN(r.Shards))
		return
	}
	var underWay time.Duration
	if r.OneIn(8) {
		underWay = r.Between(0, 3*time.Second) // longer than an owner ever promises
	}
	r.MoveSlowly(underWay, r.Rand.IntN(r.Shards), oneOf(r.Rand, r.Nodes...), r.harmMove)
}

// moveSuddenly follows each step of a node.
func (r *run) moveSuddenly(n *world.Node) {
	if r.suddenMoves == 0 || r.Now > r.length || !r.OneIn(r.moveOdds) {
		return
	}
	shard, to := r.Rand.IntN(r.Shards), oneOf(r.Rand, r.Nodes...)
	if v := &r.views[shard]; v.node == n && to != n && v.open && len(v.holds) > 0 {
		r.suddenMoves--
		r.MoveAtOnce(oneOf(r.Rand, 0, 0, 0, r.Between(0, 100*ms)), shard, to, r.harmMove)
	}
}

// ambushStandby follows each step of a shard's owner. It strikes while a batch is under way, or a standby is about to be named.
func (r *run) ambushStandby(shard int) {
	n := r.views[shard].node
	if r.standbyAmbushes == 0 || r.Now < warmUp || r.Now > r.length {
		return
	}
	if n.Naming(shard) && r.OneIn(2) {
		r.standbyAmbushes--
		r.Stale(n, time.Second)
		r.loseUnanswered(shard)
	} else if standby, idle := n.Standby(shard); standby != nil && !idle && r.OneIn(r.moveOdds) || n.Record(shard).Candidate != "" && r.OneIn(8) {
		r.standbyAmbushes--
		r.After(r.Between(0, 2*r.Latency), func() { r.harmStandby(shard) })
	}
}

// ambushWait follows each step of a shard's owner. It strikes that, and a client that waits there for a mirrored holder, in either order.
func (r *run) ambushWait(shard int) {
	v := &r.views[shard]
	if r.losses == 0 || len(v.edges) == 0 || r.Now > r.length || !r.OneIn(10) {
		return
	}
	e := oneOf(r.Rand, v.edges...)
	if !slices.Contains(v.mirrored, e.holder) {
		return
	}
	r.losses--
	n, c, d := v.node, e.txn.client, r.Between(3*time.Second, 5*time.Second)
	soon := func(faults ...func()) {
		r.After(r.Between(0, oneOf(r.Rand, 5*ms, 50*ms, 900*ms)), oneOf(r.Rand, faults...))
	}
	soon(
		func() { r.Pause(&c.Process, d) },
		func() { r.Partition(c.Host, ^c.Host, d) },
		func() { r.replace(c) },
	)
	soon(
		func() { r.Pause(&n.Process, d) },
		func() { r.Restart(n, r.OneIn(2), d) },
		func() { r.Partition(n.Host, world.Etcd, d) },
		func() { r.loseUnanswered(shard) },
	)
}

func (r *run) harmMove(from, to *world.Node) {
	if r.faults > 1 && r.OneIn(10) {
		victim := oneOf(r.Rand, from, to)
		r.After(0, func() { r.harm(victim) })
	}
}

// hangUpUnused is what a gateway does when it has too many connections.
func (r *run) hangUpUnused() {
	c := oneOf(r.Rand, r.Clients...)
	c.After(0, func() {
		r.Logf("%s hangs up %d connections", c.Name, c.HangUpUnused())
	})
}

func (r *run) kill() {
	if len(r.open) == 0 {
		return
	}
	r.killOne(oneOf(r.Rand, r.open...))
}

func (r *run) killOne(t *txn) {
	r.Logf("an operator kills %s", t)
	t.killed = true
	for _, n := range r.Nodes {
		n.After(0, func() {
			n.Touch()
			r.killing = t
			n.Owner.Kill(t.id(), "killed", n.Clock())
		})
	}
}

// harmStandby does to a shard what only one with a standby can suffer.
func (r *run) harmStandby(shard int) {
	v := &r.views[shard]
	standby, _ := v.node.Standby(shard)
	switch r.Rand.IntN(11) {
	case 0:
		r.StallStreams(shard, r.faultLength())
	case 1:
		r.CutStreams(shard)
	case 2:
		r.ReplaceStandby(shard)
	case 3:
		r.LoseZone(v.node.Zone, r.OneIn(2), r.faultLength())
	case 4, 5:
		r.harm(v.node)
	case 6, 7, 8:
		r.loseUnanswered(shard)
	default:
		if standby == nil {
			return
		}
		if r.OneIn(3) {
			r.LoseQuorum(r.faultLength())
		}
		if r.OneIn(3) {
			r.Partition(v.node.Host, standby.Host, r.faultLength())
		} else {
			r.harm(standby)
		}
	}
}

// loseUnanswered has an owner fail soon after its stream has stalled, so that a promotion lacks all that it has sent since.
func (r *run) loseUnanswered(shard int) {
	n := r.views[shard].node
	r.StallStreams(shard, 5*time.Second)
	r.After(r.Between(0, 300*ms), func() { r.harm(n) })
}
