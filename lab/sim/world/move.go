package world

import "time"

// longestHold is within an owner's patience with a copy that holds up nobody.
const longestHold = 1500 * time.Millisecond

// A move is one planned hand-over. The owner's core does all of it, once the node has agreed.
type move struct {
	to       *incarnation
	underWay time.Duration // how much longer it takes to come to the freeze
	between  func(from, to *Node)
	begins   time.Duration // once the owner has agreed
}

// Move hands a shard to a node with its holders, if its owner is in a state to do so.
// between is called after each step, and may do harm.
func (w *World) Move(shard int, to *Node, between func(from, to *Node)) {
	w.MoveSlowly(0, shard, to, between)
}

// MoveSlowly is Move for a shard that takes so much longer to copy.
func (w *World) MoveSlowly(underWay time.Duration, shard int, to *Node, between func(from, to *Node)) {
	e, next := &w.etcd, to.incarnation
	s := e.shards[shard]
	if s.owner == nil || s.owner.ended || s.Next != "" || next == nil || next.ended || next == s.owner {
		return
	}
	s.Next, s.move = next.id, &move{to: next, underWay: underWay, between: between}
	e.put(shard, s)
	e.publish()
}

// MoveAtOnce is MoveSlowly with the order already at the owner, which begins in its next step.
func (w *World) MoveAtOnce(underWay time.Duration, shard int, to *Node, between func(from, to *Node)) {
	w.MoveSlowly(underWay, shard, to, between)
	if in, p := w.etcd.shards[shard].owner, w.etcd.snapshot(); in != nil {
		in.node.After(0, func() { in.node.follow(p) })
	}
}

// agreeToMove follows each Steer of a shard that n serves.
func (n *Node) agreeToMove(shard int) {
	w, m := n.world, n.shards[shard].steered.move
	if m == nil {
		return
	}
	if m.begins != 0 {
		if w.Now > m.begins { // the stream may have been a standby's, and ended when that was dropped
			n.Owner.BeginMove(shard, n.Clock())
		}
		return
	}
	hold := min(m.underWay, longestHold)
	m.begins = w.Now + m.underWay - hold
	n.After(m.underWay-hold, func() {
		s := n.shards[shard].steered
		if s.move != m {
			return
		}
		w.Logf("%s begins to copy shard %d to %s, %v away", n.Name, shard, m.to.node.Name, hold)
		st := n.streamTo(m.to, shard)
		if st.batches.held = max(st.batches.held, w.Now+hold); hold > 0 && (w.Standbys || s.Next == s.Standby) {
			st.note(hold)
		}
		n.Owner.BeginMove(shard, n.Clock())
	})
}

// WearOut has the owner of a shard begin the next epoch, as when it has used half of its fences.
func (w *World) WearOut(shard int) {
	if in := w.etcd.shards[shard].owner; in != nil {
		n := in.node
		n.After(0, func() {
			n.shards[shard].worn = n.epochs[shard]
			n.stir(shard)
		})
	}
}
