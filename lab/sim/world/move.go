package world

import (
	"time"

	"rowlock/internal/core/owner"
	"rowlock/internal/net/wire"
)

// As in package shards: how long a sender waits for the answer to a batch once it has frozen the shard, and before.
const movePatience, copyPatience = 500 * time.Millisecond, 2 * time.Second

// A move is one planned hand-over, as its sender sees it.
type move struct {
	shard    int
	was      assignment
	from, to *Node
	underWay time.Duration // of each batch before the freeze, beside the network's time
	between  func(from, to *Node)
	answered int // batches
	frozen   bool
	decided  bool
}

// Move hands a shard to a node with its holders, if its owner is in a state to do so.
// between is called after each step, and may do harm.
func (w *World) Move(shard int, to *Node, between func(from, to *Node)) {
	w.MoveSlowly(0, shard, to, between)
}

// MoveSlowly is Move for a shard that takes so much longer to copy.
func (w *World) MoveSlowly(underWay time.Duration, shard int, to *Node, between func(from, to *Node)) {
	if m := w.planMove(underWay, shard, to, between); m != nil {
		w.Post(&w.etcd.Process, &m.from.Process, m.begin)
	}
}

// MoveAtOnce is MoveSlowly with the order already at the owner, which begins in its next step.
func (w *World) MoveAtOnce(underWay time.Duration, shard int, to *Node, between func(from, to *Node)) {
	if m := w.planMove(underWay, shard, to, between); m != nil {
		m.from.After(0, m.begin)
	}
}

func (w *World) planMove(underWay time.Duration, shard int, to *Node, between func(from, to *Node)) *move {
	was := w.etcd.shards[shard]
	if was.owner == nil || was.owner.node == to {
		return nil
	}
	return &move{shard: shard, was: was, from: was.owner.node, to: to, underWay: underWay, between: between}
}

// Leaving reports whether n has begun to move a shard, and so has a stream of it.
func (n *Node) Leaving(shard int) bool { return n.leaving[shard] != nil }

func (m *move) begin() {
	n, w := m.from, m.from.world
	if !m.isOn() || w.etcd.latest[m.shard] != m.was.epoch || n.Leaving(m.shard) || n.busyWith[m.shard] != nil {
		return
	}
	if n.Owner.BeginStream(m.shard, n.Clock()) == nil {
		w.Logf("%s begins to copy shard %d to %s, %v away", n.Name, m.shard, m.to.Name, m.underWay)
		n.leaving[m.shard] = m
		m.sendBatch()
	}
}

// isOn reports whether the sender still has the shard in the epoch that is to end.
func (m *move) isOn() bool {
	return m.from.incarnation == m.was.owner && m.from.epochs[m.shard] == m.was.epoch && !m.decided
}

func (m *move) sendBatch() {
	n, w := m.from, m.from.world
	var batch *wire.Changes
	var lag owner.Lag
	var err error
	n.inSlices(m.shard, func() { batch, lag, err = n.Owner.NextChanges(m.shard, n.Clock()) }, func() {
		if err != nil {
			m.fail()
			return
		}
		encoded, sent, underWay, patience := must(batch.MarshalVT()), m.answered, m.underWay, m.underWay+copyPatience
		if m.frozen {
			underWay, patience = 0, movePatience
		}
		n.After(underWay, func() { w.Post(&n.Process, &m.to.Process, func() { m.takeBatch(encoded, lag) }) })
		n.After(patience, func() {
			if m.answered == sent {
				m.fail()
			}
		})
		m.between(m.from, m.to)
	})
}

func (m *move) takeBatch(encoded []byte, lag owner.Lag) {
	n, w := m.to, m.to.world
	var batch wire.Changes
	must(0, batch.UnmarshalVT(encoded))
	if n.incarnation == nil || n.epochs[m.shard] > batch.Epoch || n.busyWith[m.shard] != nil {
		return
	}
	if n.arriving[m.shard] == nil {
		n.drop(m.shard)
	}
	var err error
	n.inSlices(m.shard, func() { _, err = n.Owner.TakeChanges(&batch, n.Clock()) }, func() {
		w.Logf("%s takes batch %d of shard %d: %v", n.Name, batch.Position, m.shard, err)
		in := n.incarnation
		if err == nil {
			n.epochs[m.shard], n.arriving[m.shard] = batch.Epoch, m
		}
		w.Post(&n.Process, &m.from.Process, func() { m.takeAnswer(err, lag, in) })
		m.between(m.from, m.to)
	})
}

func (m *move) takeAnswer(err error, lag owner.Lag, receiver *incarnation) {
	m.answered++
	switch {
	case err != nil || !m.isOn():
		m.fail()
	case lag == owner.Complete:
		m.decide(receiver)
	case lag == owner.CaughtUp:
		m.freeze()
	default:
		m.sendBatch()
	}
}

func (m *move) freeze() {
	n, w := m.from, m.from.world
	w.Logf("%s freezes shard %d for %s", n.Name, m.shard, m.to.Name)
	if m.frozen = true; w.etcd.latest[m.shard] == m.was.epoch {
		w.etcd.moves[m.shard] = w.note(Moving, n.Host|m.to.Host, Everyone, Forever)
	}
	n.inSlices(m.shard, func() {
		must(0, n.Owner.Freeze(m.shard, n.Clock()))
		n.grantee.Forget(m.shard)
	}, m.sendBatch)
}

// fail keeps the shard where it is: in the next epoch if it has been frozen, and otherwise in this one.
func (m *move) fail() {
	if m.frozen {
		m.decide(m.was.owner)
		return
	}
	m.decided = true
	m.endStream()
	m.from.world.Post(&m.from.Process, &m.to.Process, func() {
		if m.to.arriving[m.shard] == m && m.to.busyWith[m.shard] == nil {
			m.to.drop(m.shard)
		}
	})
}

func (m *move) endStream() {
	if n := m.from; n.leaving[m.shard] == m {
		delete(n.leaving, m.shard)
		n.Owner.EndStream(m.shard, n.Clock())
	}
}

// decide names the next owner, and keeps asking etcd until it has answered.
func (m *move) decide(next *incarnation) {
	if m.decided {
		return
	}
	m.decided = true
	m.endStream()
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
