package world

import (
	"fmt"
	"slices"
	"time"

	"rowlock/internal/clock"
	"rowlock/internal/core/deadlock/search"
	"rowlock/internal/core/lease"
	"rowlock/internal/net/wire"
	"rowlock/lab/sim/meter"
)

// A coordinator runs the production lease.Grantor, lease.Watch and search.Searcher, as a node does. The three share etcd's host,
// so a node reaches all of them or none. The simulation in package lease cuts them off one by one.
type coordinator struct {
	Process
	grantor  lease.Grantor
	watch    lease.Watch
	searcher *search.Searcher
	alarm    clock.Time // when that next works, or 0
	revision int        // of the placement that it has followed; 0 until it has read one
	members  []*incarnation
	shards   []assignment
	terms    map[*incarnation]terms // of the last request that it heard
	started  time.Duration
	recovery *Fault // or the restart that started it, if any
}

// terms are what decides for how long a node may be silent after a request for its lease.
type terms struct {
	long    bool          // it wanted a long lease
	setting time.Duration // the cluster's lease, as far as it knew
}

// startCoordinator starts a process at the given address, which reads etcd before it promises anything.
func (e *etcd) startCoordinator(name string) *coordinator {
	w := e.world
	c := &coordinator{started: w.Now, terms: map[*incarnation]terms{}, searcher: search.New(search.Config{Slice: w.Slice, LegHops: w.Slice})}
	c.Process = w.newProcess(name, Etcd, func() { c.workAt(&c.alarm, c.searcher.Due(), c.search) })
	e.running = append(slices.DeleteFunc(e.running, func(o *coordinator) bool { return o.Dead }), c)
	w.Post(&c.Process, &e.Process, func() {
		if c.recovery != nil { // its wait for the old leases begins only now, however long etcd has stood still
			c.recovery.To = max(c.recovery.To, w.Now+slowFailover)
		}
		p := e.snapshot()
		w.Post(&e.Process, &c.Process, func() { c.follow(p) })
	})
	c.After(lease.TickEvery, c.tick)
	c.After(0, c.tendFeeds)
	return c
}

func (c *coordinator) follow(p placement) {
	if p.revision <= c.revision {
		return
	}
	c.revision = p.revision
	followed := lease.Placement{List: p.list, Unused: true, Joining: p.joining == c.Name}
	for _, s := range p.shards {
		followed.Epochs, followed.Unused = append(followed.Epochs, s.Epoch), followed.Unused && s.Epoch == 0
	}
	c.grantor.Follow(followed, c.Clock())
	for _, in := range p.members {
		if !slices.Contains(c.members, in) {
			c.watch.Expect(in.id, c.Clock())
		}
	}
	for _, in := range c.members {
		if !slices.Contains(p.members, in) {
			c.watch.Forget(in.id)
		}
	}
	c.members, c.shards = p.members, p.shards
}

func (c *coordinator) answer(in *incarnation, r *wire.LeaseRequest) *wire.LeaseReply {
	c.watch.Heard(in.id, r, c.Clock())
	if f := in.node.crash; f != nil { // a partition has held the request up, and it puts the failover off
		f.To = max(f.To, c.world.Now+slowFailover)
	}
	reply := c.grantor.Answer(c.watch.Screen(in.id, r, c.Clock()), c.Clock())
	if length := time.Duration(reply.LengthNs); length > lease.Long && len(reply.Promised) > 0 {
		in.node.longLeaseEnds = c.world.Now + length
	}
	if f := in.failover; f != nil && len(reply.Promised) > 0 {
		f.Promised = max(f.Promised, c.world.Now+time.Duration(reply.LengthNs))
	}
	return reply
}

// A verdict is what a majority has found. It says how things stood at the vote: the node may be heard again before etcd has it.
type verdict struct {
	in      *incarnation
	returns int // as the incarnation's record had them
	terms       // the longest that any of the voters had last heard
}

// tick has etcd end the incarnations that a majority find overdue.
func (c *coordinator) tick() {
	c.After(lease.TickEvery, c.tick)
	c.watch.Tick(true, c.Clock())
	e := &c.world.etcd
	for _, id := range c.watch.Overdue() {
		in := c.members[slices.IndexFunc(c.members, func(in *incarnation) bool { return in.id == id })]
		votes, v := 0, verdict{in: in, returns: in.returns}
		for _, o := range e.running {
			if !o.Dead && slices.Contains(e.coordinators, o.Name) && slices.Contains(o.watch.Overdue(), id) {
				votes, v.long, v.setting = votes+1, v.long || o.terms[in].long, max(v.setting, o.terms[in].setting)
			}
		}
		if votes > len(e.coordinators)/2 && !e.Paused() {
			c.world.Post(&c.Process, &e.Process, func() { e.end(v, c) })
		}
	}
	for _, id := range c.watch.Suspects() {
		c.promoteEarly(e.incarnations[id])
	}
}

// promoteEarly is controller.PromoteEarly. It does not look whether etcd takes writes, so they can arrive very late.
func (c *coordinator) promoteEarly(suspect *incarnation) {
	w, e := c.world, &c.world.etcd
	votes := 0
	for _, o := range e.running {
		if !o.Dead && !o.Paused() && slices.Contains(e.coordinators, o.Name) && slices.Contains(o.watch.Suspects(), suspect.id) {
			votes++
		}
	}
	if votes <= len(e.coordinators)/2 {
		return
	}
	v := verdict{in: suspect, returns: suspect.returns}
	for shard, s := range c.shards {
		if s.owner == suspect && !s.Silent && c.watch.Punctual(s.Standby, c.Clock()) {
			w.Post(&c.Process, &e.Process, func() { e.promote(v, shard, s) })
		}
	}
}

// refuseConnections is how the coordinators learn that the process of a node has ended, on a machine that is still up.
func (e *etcd) refuseConnections(n *Node) {
	for _, c := range e.running {
		if in := n.incarnation; in != nil {
			e.world.Post(&n.Process, &c.Process, func() { c.watch.Gone(in.id) })
		}
	}
}

// coordinatorAt returns the process at an address, or nil.
func (e *etcd) coordinatorAt(name string) *coordinator {
	if i := slices.IndexFunc(e.running, func(c *coordinator) bool { return c.Name == name && !c.Dead }); i >= 0 {
		return e.running[i]
	}
	return nil
}

// slowFailover is how long a coordinator that starts may hold up a failover, on any clock.
const slowFailover = lease.Max + lease.Max/25

// RestartCoordinators kills so many of them, and starts them again after d. etcd keeps its contents.
func (w *World) RestartCoordinators(count int, d time.Duration) {
	e := &w.etcd
	f := w.note(Forgetting, Etcd, Everyone, d+slowFailover)
	for _, i := range w.Rand.Perm(len(e.coordinators))[:count] {
		name := e.coordinators[i]
		if c := e.coordinatorAt(name); c != nil {
			c.Dead = true
			w.After(d, func() { e.revive(name, f) })
		}
	}
}

func (e *etcd) revive(name string, restart *Fault) {
	if slices.Contains(e.coordinators, name) && e.coordinatorAt(name) == nil {
		e.startCoordinator(name).recovery = restart
	}
}

func (e *etcd) newAddress() string {
	e.addresses++
	return fmt.Sprintf("k%d", e.addresses)
}

// MoveCoordinator puts a new coordinator in the place of one, which keeps running. The move is finished after d.
func (w *World) MoveCoordinator(d time.Duration) {
	e := &w.etcd
	if e.joining != "" {
		return
	}
	w.note(Forgetting, Etcd, Everyone, d+slowFailover)
	old, newcomer := e.coordinators, e.newAddress()
	e.coordinators, e.joining = slices.Clone(old), newcomer
	e.coordinators[w.Rand.IntN(len(old))] = newcomer
	e.list.Version++
	e.publish()
	e.startCoordinator(newcomer)
	e.After(d, func() {
		if e.joining != newcomer {
			return
		}
		for _, i := range w.Rand.Perm(len(old))[:len(old)/2+1] { // they save the new list
			if c := e.coordinatorAt(old[i]); c != nil {
				c.grantor.Supersede(e.list.Version)
			}
		}
		e.joining = ""
		e.list.Version++
		e.publish()
	})
}

// Recover starts a new raft group, as after a stop of all coordinators, or with others as after "rowlock recover".
// It has no members and no owners. One of the old coordinators never hears of it.
func (w *World) Recover(others bool) {
	e := &w.etcd
	f := w.note(Crash, Etcd, Everyone, slowFailover+time.Second)
	for _, name := range e.coordinators[1:] {
		if c := e.coordinatorAt(name); c != nil {
			c.grantor.Retire()
			c.Dead = true
		}
	}
	if first := e.coordinatorAt(e.coordinators[0]); first != nil {
		first.Dead = !others
	}
	if others {
		e.coordinators = []string{e.newAddress(), e.newAddress(), e.newAddress()}
	}
	for _, in := range e.members {
		in.ended, in.failover = true, f
	}
	for shard := range e.shards {
		e.put(shard, e.inNewGroup(shard))
		e.saved[shard] = e.shards[shard]
	}
	if e.closure != "" {
		e.closure += "'"
	}
	e.members, e.joining = nil, ""
	e.list = lease.List{Group: e.list.Group + "'", Version: e.list.Version + 1}
	e.publish()
	for _, name := range e.coordinators {
		e.startCoordinator(name).recovery = f
	}
}

// ClusterLease returns the setting.
func (w *World) ClusterLease() time.Duration { return w.etcd.setting }

// LongLeaseEnds returns when the last lease of over lease.Long ends that any process on the given machines was promised for a shard.
func (w *World) LongLeaseEnds(hosts Hosts) (end time.Duration) {
	for _, n := range w.started {
		if n.Host&hosts != 0 {
			end = max(end, n.longLeaseEnds)
		}
	}
	return end
}

// SetLease changes the cluster's lease.
func (w *World) SetLease(d time.Duration) {
	w.Logf("the cluster's lease is set to %v", d)
	w.etcd.setting = d
	w.etcd.publish()
}

// search is not metered, and nor is anything else that a searcher does: it has a goroutine of its own, and no request waits for it.
func (c *coordinator) search(now clock.Time) { meter.Exempt(func() { c.searcher.Work(now) }) }

// lacksMajority reports whether most coordinators are dead or paused. A real etcd would then be away too.
func (e *etcd) lacksMajority() bool {
	running := 0
	for _, name := range e.coordinators {
		if c := e.coordinatorAt(name); c != nil && !c.Paused() {
			running++
		}
	}
	return running <= len(e.coordinators)/2
}
