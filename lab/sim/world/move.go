package world

import (
	"time"

	"rowlock/internal/net/wire"
)

// movePatience is how long a frozen shard waits for its receiver before it is taken back.
const movePatience = 500 * time.Millisecond

// A move is one planned hand-over, as its sender sees it.
type move struct {
	shard    int
	was      assignment
	from, to *Node
	between  func(from, to *Node)
	decided  bool
}

// Move hands a shard to a node with its holders and waiters, if its owner is in a state to do so.
// between is called after each step, and may do harm.
func (w *World) Move(shard int, to *Node, between func(from, to *Node)) {
	was := w.etcd.shards[shard]
	if was.owner != nil && was.owner.node != to {
		m := &move{shard: shard, was: was, from: was.owner.node, to: to, between: between}
		w.Post(&w.etcd.Process, &m.from.Process, m.freeze)
	}
}

func (m *move) freeze() {
	n, w := m.from, m.from.world
	if n.incarnation != m.was.owner || n.epochs[m.shard] != m.was.epoch || w.etcd.latest[m.shard] != m.was.epoch || w.etcd.moves[m.shard] != nil {
		return
	}
	w.Logf("%s freezes shard %d for %s", n.Name, m.shard, m.to.Name)
	snapshot := must(must(n.Owner.Of(m.shard).Freeze(m.shard, n.Clock())).MarshalVT())
	n.grantee.Forget(m.shard)
	w.etcd.moves[m.shard] = w.note(Moving, n.Host|m.to.Host, Everyone, Forever)
	w.Post(&n.Process, &m.to.Process, func() { m.stage(snapshot) })
	n.After(movePatience, func() { m.decide(m.was.owner) })
	m.between(m.from, m.to)
}

func (m *move) stage(encoded []byte) {
	n, w := m.to, m.to.world
	var snapshot wire.Snapshot
	must(0, snapshot.UnmarshalVT(encoded))
	if n.incarnation == nil || n.epochs[m.shard] > snapshot.Epoch {
		return
	}
	err := n.Owner.assign(m.shard).Stage(&snapshot, n.Clock())
	w.Logf("%s stages shard %d: %v", n.Name, m.shard, err)
	if err != nil {
		return
	}
	n.epochs[m.shard] = snapshot.Epoch
	in := n.incarnation
	w.Post(&n.Process, &m.from.Process, func() { m.decide(in) })
	m.between(m.from, m.to)
	n.follow(n.placement) // the snapshot may have come after the shard went elsewhere
}

// decide names the next owner, and keeps asking etcd until it has answered.
func (m *move) decide(next *incarnation) {
	if m.decided {
		return
	}
	m.decided = true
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
