package world

import (
	"slices"
	"time"

	"rowlock/internal/core/owner"
)

// A mark is a shard's, with its holders. Their names stand for addresses, so a process that is started later passes for one.
type mark struct {
	owner.Mark
	holders, disks [2]*Node
}

func (m mark) names(n *Node) bool {
	return slices.ContainsFunc(m.holders[:], func(h *Node) bool { return h != nil && h.Name == n.Name })
}

// keepers are what the folders have of each shard's record.
type keepers struct {
	saved   []assignment
	stalled time.Duration // until when they save nothing
}

// self is what n tells its core beside the record s.
func (n *Node) self(shard int, s assignment) owner.Self {
	isAtItsAddress := func(id string) bool { return id != "" && n.world.etcd.incarnations[id].node.Name == n.Name }
	return owner.Self{ID: n.incarnation.id, Holder: s.mark().names(n), Saved: n.shards[shard].saved, Stopping: n.stopping, Spares: n.spares(),
		Named: slices.ContainsFunc([]string{s.Owner, s.Standby, s.Candidate, s.Next}, isAtItsAddress)}
}

func (s assignment) mark() mark { return mark{s.Mark, s.holders, s.disks} }

// nodesOfMark returns the nodes of these incarnations, unless r has no mark.
func (e *etcd) nodesOfMark(r owner.Record, ids ...string) (nodes [2]*Node) {
	for i, id := range ids {
		if id != "" && r.Mark.IsSet() {
			nodes[i] = e.incarnations[id].node
		}
	}
	return nodes
}

// spares returns the other members that n knows of.
func (n *Node) spares() (ids []string) {
	for _, in := range n.placement.members {
		if in.node.machine != n.machine {
			ids = append(ids, in.id)
		}
	}
	return ids
}

// pollKeepersEvery is a little longer than a disk's sync.
const pollKeepersEvery = 10 * time.Millisecond

// awaitSave asks until the keepers have a revision of a shard's record, or n has a later question.
// They save a record only when somebody asks for it, so a new raft group goes back as far as the rules allow.
func (n *Node) awaitSave(shard int, revision int64) {
	e, h, in := &n.world.etcd, &n.shards[shard], n.incarnation
	e.request(n, func() func() {
		if in.group == e.list.Group && e.world.Now >= e.stalled {
			e.saved[shard] = e.shards[shard]
		}
		isSaved := in.group == e.list.Group && e.saved[shard].Revision >= revision
		return func() {
			if isSaved && n.incarnation == in && h.saved < revision {
				h.saved = revision
				n.stir(shard)
			}
		}
	})
	n.After(pollKeepersEvery+2*(n.world.Latency+n.world.Jitter), func() {
		if n.incarnation == in && h.askedToSave == revision && h.saved < revision {
			n.awaitSave(shard, revision)
		}
	})
}

// Clearing reports whether n has asked etcd to clear a shard's mark, and has yet to hear of that.
func (n *Node) Clearing(shard int) bool {
	h := &n.shards[shard]
	return h.writing != nil && !h.writing.Mark.IsSet() && h.steered.Mark.IsSet()
}

// StallKeepers keeps them from saving anything for d.
func (w *World) StallKeepers(d time.Duration) {
	w.note(SlowKeepers, Etcd, Etcd, d)
	w.etcd.stalled = max(w.etcd.stalled, w.Now+d)
}

// inNewGroup returns a shard's record as a new raft group begins with it. Its mark is the saved one, or the latest.
func (e *etcd) inNewGroup(shard int) assignment {
	s := e.shards[shard]
	if saved := e.saved[shard]; saved.mark() != s.mark() && !e.world.OneIn(3) {
		s.Mark, s.holders, s.disks = saved.Mark, saved.holders, saved.disks
	}
	if s.Standby, s.Stream, s.From, s.Candidate, s.Next = "", 0, 0, "", ""; s.Mark.IsSet() {
		s.Record = s.Failover("")
	}
	return s
}

// noteIfLost follows each write of a shard's record. The fault lasts until the shard is opened.
// It counts as trouble with the coordinators, which excuses no abort in another shard.
func (e *etcd) noteIfLost(shard int) {
	if e.world.Lost(shard) && e.losses[shard] == nil {
		e.losses[shard] = e.world.note(Unowned, Etcd, Everyone, Forever)
	}
}

// Lost reports whether a shard is marked, and has no owner.
func (w *World) Lost(shard int) bool {
	s := w.etcd.shards[shard]
	return s.Mark.IsSet() && s.Owner == ""
}

// Claimants returns the holders of a shard's mark that are bound to have its prepared locks, without asking them:
// their processes still run, and have not been sent a later stream.
// Nor have they been given the shard since it had no mark, which a new raft group may have brought back.
func (w *World) Claimants(shard int) []*Node {
	s := w.etcd.shards[shard]
	return slices.DeleteFunc(s.holders[:], func(n *Node) bool {
		return n == nil || n.Dead || n.latestStream[shard] > s.Mark.Stream
	})
}

// Unmark is an operator's word that the prepared locks of a lost shard are gone. The shard then begins empty.
func (w *World) Unmark(shard int) {
	e := &w.etcd
	s := e.shards[shard]
	w.Logf("an operator gives up the prepared locks of shard %d", shard)
	s.Mark, s.holders, s.disks = owner.Mark{}, [2]*Node{}, [2]*Node{}
	e.put(shard, s)
	e.saved[shard] = e.shards[shard]
	e.assign(e.members)
}

// StopAll ends every node and coordinator, and starts them again after d. Unless the power has failed, the nodes first have a moment to clear marks.
func (w *World) StopAll(power bool, d time.Duration) {
	var notice time.Duration
	if !power {
		notice = w.Between(0, 50*time.Millisecond)
	}
	for _, n := range w.Nodes {
		if n.stopping = !power; n.stopping {
			for shard := range n.shards {
				n.stir(shard)
			}
		}
		w.After(notice, func() { w.Restart(n, power, d) })
	}
	w.After(notice, func() { w.Recover(false) })
}
