package world

import (
	"iter"
	"time"

	"rowlock/internal/clock"
	"rowlock/internal/core/owner"
	"rowlock/internal/net/wire"
	"rowlock/lab/sim/meter"
)

// movePatience is how long a frozen shard waits for its receiver before it is taken back.
const movePatience = 500 * time.Millisecond

// A move is one planned hand-over, as its sender sees it.
type move struct {
	shard    int
	was      assignment
	from, to *Node
	underWay time.Duration // 0 unless the shard is heavy
	between  func(from, to *Node)
	decided  bool
}

// Move hands a shard to a node with its holders and waiters, if its owner is in a state to do so.
// between is called after each step, and may do harm.
func (w *World) Move(shard int, to *Node, between func(from, to *Node)) {
	w.MoveHeavy(0, shard, to, between)
}

// MoveHeavy is Move for a shard whose snapshot takes so much longer to get across.
func (w *World) MoveHeavy(underWay time.Duration, shard int, to *Node, between func(from, to *Node)) {
	if m := w.planMove(underWay, shard, to, between); m != nil {
		w.Post(&w.etcd.Process, &m.from.Process, m.freeze)
	}
}

// MoveAtOnce is MoveHeavy with the order already at the owner, which freezes the shard in its next step.
func (w *World) MoveAtOnce(underWay time.Duration, shard int, to *Node, between func(from, to *Node)) {
	if m := w.planMove(underWay, shard, to, between); m != nil {
		m.from.After(0, m.freeze)
	}
}

func (w *World) planMove(underWay time.Duration, shard int, to *Node, between func(from, to *Node)) *move {
	was := w.etcd.shards[shard]
	if was.owner == nil || was.owner.node == to {
		return nil
	}
	return &move{shard: shard, was: was, from: was.owner.node, to: to, underWay: underWay, between: between}
}

func (m *move) freeze() {
	n, w := m.from, m.from.world
	if !m.isOn() || w.etcd.latest[m.shard] != m.was.epoch || w.etcd.moves[m.shard] != nil || n.busyWith[m.shard] != nil {
		return
	}
	freeze := (*owner.Owner).Freeze
	if m.underWay > 0 {
		freeze = (*owner.Owner).FreezeVouching
	}
	w.Logf("%s freezes shard %d for %s, %v away", n.Name, m.shard, m.to.Name, m.underWay)
	w.etcd.moves[m.shard] = w.note(Moving, n.Host|m.to.Host, Everyone, Forever)
	w.etcd.moves[m.shard].Heavy = m.underWay > 0
	var snapshot []byte
	n.inSlices(m.shard, func() {
		snapshot = must(must(freeze(n.Owner.Of(m.shard), m.shard, n.Clock())).MarshalVT())
		if m.underWay == 0 {
			n.grantee.Forget(m.shard)
		}
	}, func() {
		n.After(m.underWay, func() { w.Post(&n.Process, &m.to.Process, func() { m.stage(snapshot) }) })
		n.After(m.underWay+movePatience, func() { m.decide(m.was.owner) })
		m.between(m.from, m.to)
	})
}

// isOn reports whether the sender still has the shard in the epoch that is to end.
func (m *move) isOn() bool {
	return m.from.incarnation == m.was.owner && m.from.epochs[m.shard] == m.was.epoch
}

func (m *move) stage(encoded []byte) {
	n, w := m.to, m.to.world
	var snapshot wire.Snapshot
	must(0, snapshot.UnmarshalVT(encoded))
	if n.incarnation == nil || n.epochs[m.shard] > snapshot.Epoch || n.busyWith[m.shard] != nil {
		return
	}
	var err error
	n.inSlices(m.shard, func() { err = n.Owner.assign(m.shard).Stage(&snapshot, n.Clock()) }, func() {
		w.Logf("%s stages shard %d: %v", n.Name, m.shard, err)
		if err != nil {
			return
		}
		n.epochs[m.shard] = snapshot.Epoch
		in := n.incarnation
		w.Post(&n.Process, &m.from.Process, func() { m.decide(in) })
		m.between(m.from, m.to)
	})
}

// inSlices runs long, and lets other events in between its slices. As in a real node, nothing else is done about the shard
// until it has ended. Then follows then, unless the node has dropped the shard.
func (n *Node) inSlices(shard int, long, then func()) {
	var yield func(struct{}) bool
	next, finish := iter.Pull(func(y func(struct{}) bool) {
		yield = y
		long()
	})
	dropped := false
	n.busyWith[shard] = func() {
		delete(n.busyWith, shard)
		dropped = true
		finish()
	}
	var resume func()
	resume = func() {
		if dropped {
			return
		}
		n.suspend = func() { yield(struct{}{}) }
		_, more := next()
		n.suspend = nil
		if more {
			n.After(n.world.Between(0, 100*time.Microsecond), resume)
			return
		}
		delete(n.busyWith, shard)
		then()
		n.follow(n.placement) // the shard may have gone elsewhere
	}
	resume()
}

// concurrently is owner.Config.Concurrently. The work is no part of any step, for a real node does it on another thread.
func (n *Node) concurrently(work func()) clock.Time {
	meter.End()
	meter.Exempt(work)
	if n.suspend != nil {
		n.suspend()
	}
	return n.Clock()
}

// decide names the next owner, and keeps asking etcd until it has answered.
func (m *move) decide(next *incarnation) {
	if m.decided {
		return
	}
	m.decided = true
	if m.isOn() {
		m.from.Owner.Of(m.shard).StopVouching(m.shard, m.from.Clock())
		m.from.grantee.Forget(m.shard)
		if next != m.was.owner {
			m.sendLastLeases(next)
		}
	}
	n, e, answered := m.from, &m.from.world.etcd, false
	var ask func()
	ask = func() {
		if !answered {
			e.request(n, func() func() {
				e.swap(m.shard, m.was, next)
				m.between(m.from, m.to)
				return func() { answered = true }
			})
			n.After(100*time.Millisecond, ask)
		}
	}
	ask()
}

// sendLastLeases races with the swap, as in a real node.
func (m *move) sendLastLeases(next *incarnation) {
	last := m.from.Owner.Of(m.shard).LastLeases(m.shard, m.from.Clock())
	if last == nil {
		return
	}
	w := m.from.world
	w.Post(&m.from.Process, &m.to.Process, func() {
		m.to.After(w.LastLeasesLate, func() {
			if m.to.incarnation == next {
				m.to.Owner.Of(m.shard).StageLeases(last, m.to.Clock())
			}
		})
	})
}
