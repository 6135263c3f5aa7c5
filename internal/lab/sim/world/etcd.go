package world

import (
	"slices"
	"time"

	"rowlock/internal/clock"
	"rowlock/internal/placement/record"
)

const (
	nodeLease  = record.Lease
	renewEvery = 400 * time.Millisecond // as in package placement, which needs etcd
)

// etcd stands for the coordinators and their controller: a store that is always right, and not always there.
// It hands a shard on at the very instant that a lease ends, which is the worst that the real one may do.
type etcd struct {
	Process
	placement
	members []*incarnation
	latest  []uint64 // by shard: the highest epoch that has been opened
	moves   []*Fault // by shard: the move under way
}

// An incarnation is a node from when it joins until its lease is ended.
type incarnation struct {
	node    *Node
	expires clock.Time
	ended   bool
}

type placement struct {
	revision int
	shards   []assignment
}

type assignment struct {
	owner   *incarnation
	epoch   uint64
	inherit bool
}

func (e *etcd) start(w *World) {
	e.Process = w.newProcess("etcd", Etcd, func() {})
	e.shards, e.latest, e.moves = make([]assignment, w.Shards), make([]uint64, w.Shards), make([]*Fault, w.Shards)
}

// request runs f in etcd, and what that returns in n. Either can be lost.
func (e *etcd) request(n *Node, f func() (answer func())) {
	w := e.world
	if w.reaches(n.Host, Etcd) {
		w.Post(&n.Process, &e.Process, func() { w.Post(&e.Process, &n.Process, f()) })
	}
}

func (e *etcd) join(n *Node) *incarnation {
	in := &incarnation{node: n}
	e.members = append(e.members, in)
	e.After(10*time.Millisecond, e.assign)
	return in
}

func (e *etcd) renew(in *incarnation) (alive bool) {
	if in.ended {
		return false
	}
	in.expires = e.Clock().Add(nodeLease)
	e.After(e.until(in.expires), func() {
		if !in.ended && e.Clock() >= in.expires {
			e.world.Logf("etcd ends the lease of %s", in.node.Name)
			in.ended, e.members = true, slices.DeleteFunc(e.members, func(o *incarnation) bool { return o == in })
			e.assign()
		}
	})
	return true
}

// assign finds owners for the shards that have none.
func (e *etcd) assign() {
	first := e.world.Rand.IntN(max(1, len(e.members)))
	for shard, s := range e.shards {
		if len(e.members) > 0 && (s.owner == nil || s.owner.ended) {
			e.shards[shard] = assignment{owner: e.members[(first+shard)%len(e.members)], epoch: s.epoch + 1}
		}
	}
	e.publish()
}

// swap gives a shard and its state to a living incarnation, if the shard is still as it was.
func (e *etcd) swap(shard int, was assignment, to *incarnation) {
	if e.shards[shard] == was && !was.owner.ended {
		if to.ended {
			to = was.owner
		}
		e.shards[shard] = assignment{owner: to, epoch: was.epoch + 1, inherit: true}
		e.publish()
	}
}

func (e *etcd) publish() {
	e.revision++
	w, p := e.world, placement{e.revision, slices.Clone(e.shards)}
	for _, n := range w.Nodes {
		w.After(max(0, w.staleUntil(n.Host)-w.Now), func() { w.Post(&e.Process, &n.Process, func() { n.follow(p) }) })
	}
}

// opened ignores a node that acts on old news. Its lease is over, so it cannot serve what it opened.
func (e *etcd) opened(n *Node, shard int, epoch uint64) {
	if epoch > e.latest[shard] {
		e.latest[shard] = epoch
		if f := e.moves[shard]; f != nil {
			f.To, e.moves[shard] = e.world.Now, nil
		}
		e.world.observer.Opened(n, shard)
	}
}
