package world

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"rowlock/internal/core/lease"
	"rowlock/internal/core/owner"
)

// etcd stands for the store and the controller: always right, and not always there.
type etcd struct {
	Process
	placement
	keepers
	running      []*coordinator
	addresses    int                     // that coordinators have had
	incarnations map[string]*incarnation // by id: all that there have been
	latest       []uint64                // by shard: the highest epoch that has been opened
	openers      []Hosts                 // and where
	moves        []*Fault                // by shard: the move under way
	losses       []*Fault                // by shard: the wait for a claim
}

// An incarnation is a node from when it joins until the coordinators end it.
type incarnation struct {
	id      string
	node    *Node
	group   string
	ended   bool
	returns int // as its record in etcd has them

	failover *Fault // the one that ended it, if any
}

type placement struct {
	revision     int
	shards       []assignment
	members      []*incarnation
	list         lease.List
	coordinators []string
	joining      string // the newcomer of a move
	setting      time.Duration
	closure      string
}

type assignment struct {
	owner.Record
	owner   *incarnation
	move    *move // while it has a Next
	holders [2]*Node
	disks   [2]*Node // those that were sent the log of its mark
}

func (e *etcd) start(w *World) {
	e.Process = w.newProcess("etcd", Etcd, func() {})
	e.shards, e.latest, e.moves = make([]assignment, w.Shards), make([]uint64, w.Shards), make([]*Fault, w.Shards)
	e.openers, e.incarnations = make([]Hosts, w.Shards), map[string]*incarnation{}
	e.saved, e.losses = make([]assignment, w.Shards), make([]*Fault, w.Shards)
	e.revision, e.list, e.setting = 1, lease.List{Group: "g", Version: 1}, cmp.Or(w.Lease, lease.Default)
	for range 3 {
		e.coordinators = append(e.coordinators, e.newAddress())
	}
	for _, name := range e.coordinators {
		e.startCoordinator(name).follow(e.snapshot())
	}
	e.After(proposeEvery, e.proposeStandbys)
}

// request runs f in etcd, and what that returns in n. Either can be lost.
func (e *etcd) request(n *Node, f func() (answer func())) {
	w := e.world
	if w.reaches(n.Host, Etcd) {
		w.Post(&n.Process, &e.Process, func() { w.Post(&e.Process, &n.Process, f()) })
	}
}

func (e *etcd) join(n *Node) *incarnation {
	in := &incarnation{id: fmt.Sprintf("%s/%d", n.Name, len(e.incarnations)), node: n, group: e.list.Group}
	e.members, e.incarnations[in.id] = append(e.members, in), in
	e.publish()
	e.After(10*time.Millisecond, func() { e.assign(e.members) })
	return in
}

// end is a failover. It does not wait for the lease of the incarnation that it ends.
// It does nothing if the node has written its record since the vote.
func (e *etcd) end(v verdict, by *coordinator) {
	i := slices.Index(e.members, v.in)
	if i < 0 || v.in.returns > v.returns {
		return
	}
	hosts := e.members[i].node.Host
	for shard, s := range e.shards {
		if s.owner == e.members[i] && s.Inherit && e.latest[shard] < s.Epoch {
			hosts |= e.openers[shard] // the locks that were on their way from there are lost too
		}
	}
	v.in.failover = e.world.note(Failover, hosts, Everyone, slowFailover)
	v.in.failover.Long, v.in.failover.Lease = v.long, v.setting
	e.members[i].ended = true
	e.members = slices.Delete(e.members, i, i+1)
	fit := slices.DeleteFunc(slices.Clone(e.members), func(in *incarnation) bool { return !by.watch.Punctual(in.id, by.Clock()) })
	if len(fit) == 0 {
		fit = e.members
	}
	e.assign(fit)
}

// promote gives a suspect's shard to its standby, unless a record has changed since the vote. The incarnation lives on.
func (e *etcd) promote(v verdict, shard int, s assignment) {
	if e.shards[shard].Revision != s.Revision || v.in.ended || v.in.returns > v.returns || e.incarnations[s.Standby].ended {
		return
	}
	hosts := v.in.node.Host
	if s.Inherit && e.latest[shard] < s.Epoch {
		hosts |= e.openers[shard] // as in end
	}
	e.world.note(Failover, hosts, Everyone, slowFailover).Early = true
	s.Record = s.Failover("")
	e.put(shard, s)
	e.publish()
}

// assign takes the incarnations that have ended out of all records. A shard with no owner, no standby and no mark goes to one of the given members.
func (e *etcd) assign(members []*incarnation) {
	first := e.world.Rand.IntN(max(1, len(members)))
	for shard, s := range e.shards {
		if s.Epoch == 0 {
			first = 0 // so that a test knows where its tables are
		}
		for _, id := range []*string{&s.Standby, &s.Candidate, &s.Next} {
			if *id != "" && e.incarnations[*id].ended {
				*id = ""
			}
		}
		if s.Standby == "" {
			s.Stream, s.Silent = 0, false
		}
		if isOrphan := s.owner == nil || s.owner.ended; isOrphan && s.Mark.IsSet() {
			s.Record = s.Failover("")
		} else if isOrphan && len(members) > 0 {
			s.Record = s.Failover(members[(first+shard)%len(members)].id)
		}
		if s != e.shards[shard] {
			e.put(shard, s)
		}
	}
	e.publish()
}

func (e *etcd) put(shard int, s assignment) {
	if s.Next == "" {
		s.move = nil
	}
	s.Revision, s.owner = s.Revision+1, e.incarnations[s.Owner]
	e.shards[shard] = s
	defer e.noteIfLost(shard)
	if w := e.world; w.Trace != nil {
		w.Logf("the record of shard %d is %s", shard, showRecord(s.Record))
	}
}

// swap is a node's write, on the condition that the record is still as that has seen it.
func (e *etcd) swap(by *incarnation, shard int, r owner.Record, disks [2]string) {
	s := e.shards[shard]
	if s.Revision != r.Revision || by.ended {
		return
	}
	if r.Mark.Stream != s.Mark.Stream || r.Mark.Alone != s.Mark.Alone {
		s.holders = e.nodesOfMark(r, r.Owner, r.Standby)
	}
	if r.Mark.Log != s.Mark.Log {
		s.disks = e.nodesOfMark(r, disks[:]...)
		e.world.noteNamed(shard, r)
	}
	s.Record, s.Closure = r, ""
	e.put(shard, s)
	if e.publish(); s.move != nil {
		s.move.between(by.node, s.move.to.node)
	}
}

// frozen notes that n has stopped serving the epoch of s, or is about to.
func (e *etcd) frozen(n *Node, shard int, s assignment) {
	if e.latest[shard] != s.Epoch || e.moves[shard] != nil {
		return
	}
	hosts := n.Host
	if s.move != nil {
		hosts |= s.move.to.node.Host
	}
	e.world.Logf("%s freezes shard %d", n.Name, shard)
	e.moves[shard] = e.world.note(Moving, hosts, Everyone, Forever)
}

func (e *etcd) snapshot() placement {
	p := e.placement
	p.shards, p.members = slices.Clone(p.shards), slices.Clone(p.members)
	return p
}

func (e *etcd) publish() {
	e.revision++
	w, p := e.world, e.snapshot()
	for _, c := range e.running {
		if slices.Contains(e.coordinators, c.Name) { // one that has been replaced is the last to hear of it
			w.Post(&e.Process, &c.Process, func() { c.follow(p) })
		}
	}
	for _, n := range w.Nodes {
		w.After(max(0, w.staleUntil(n.Host)-w.Now), func() { w.Post(&e.Process, &n.Process, func() { n.follow(p) }) })
	}
}

// opened ignores an epoch that is opened after a later one. Its lease is over, so it is never served.
func (e *etcd) opened(n *Node, shard int, epoch uint64) {
	if epoch > e.latest[shard] {
		e.latest[shard], e.openers[shard] = epoch, n.Host
		if f := e.moves[shard]; f != nil {
			f.To, e.moves[shard] = e.world.Now, nil
		}
		if f := e.losses[shard]; f != nil && !e.world.Lost(shard) {
			f.To, e.losses[shard] = e.world.Now, nil
		}
		e.world.observer.Opened(n, shard)
	}
}
