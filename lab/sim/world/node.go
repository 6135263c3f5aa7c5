package world

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"rowlock/internal/clock"
	"rowlock/internal/core/held"
	"rowlock/internal/core/keyspace"
	"rowlock/internal/core/lease"
	"rowlock/internal/core/owner"
	"rowlock/internal/net/wire"
	"rowlock/internal/node/preparedlog"
	"rowlock/lab/sim/meter"
)

// A Node is a process that runs an owner, as packages server and node do.
type Node struct {
	Process
	renewed       time.Duration // when its lease was last extended
	longLeaseEnds time.Duration // see World.LongLeaseEnds

	Zone       int
	Owner      *owner.Owner
	Request    wire.Request  // the one being handled, if any
	Settings   int           // how many changes of the settings it has learned of
	SettingsAt time.Duration // and when of the latest
	Reordering bool          // the present step is a searcher's order that lets a call pass others

	incarnation  *incarnation // nil until it has joined
	joining      bool
	grantee      lease.Grantee
	unanswered   map[*coordinator]int // requests for its lease
	askAt        clock.Time           // when it next asks, or 0
	placement    placement            // as it last heard
	epochs       []uint64             // by shard: the one that it last opened, or 0 if the shard has gone elsewhere
	shards       []helm
	streams      map[int][]*stream // by shard
	latestStream map[int]uint64    // by shard: the highest of which it has been sent a batch, or the first of an epoch that it has begun with no mark
	touched      uint64            // the shards that the present step may have changed, modulo 64
	memory       *held.Memory
	busyWith     map[int]func() // the shards that are being steered or opened, and how to finish that at once
	suspend      func()         // set while that runs

	alarm        clock.Time // when it next works, or 0
	surveying    bool
	stopping     bool
	refusesUntil time.Duration // dials
	first        *feed

	machine    int
	log        *preparedlog.Log
	committing bool
}

func (w *World) startNode(machine int) {
	n := &Node{
		Zone: machine % cmp.Or(w.Zones, len(w.Nodes)), epochs: make([]uint64, w.Shards), shards: make([]helm, w.Shards),
		unanswered: map[*coordinator]int{}, busyWith: map[int]func(){}, streams: map[int][]*stream{}, latestStream: map[int]uint64{},
	}
	n.Process = w.newProcess(fmt.Sprintf("n%d", machine), Etcd<<(1+machine), n.step)
	n.memory = held.NewMemory(w.Memory)
	n.Owner = owner.New(owner.Config{
		Cluster: "sim", Shards: w.Shards, Memory: n.memory, Seed: w.Rand.Uint64(),
		Slice: w.Slice, PackAbove: w.PackAbove, IdleLimit: w.IdleLimit, MarkKept: w.MarkKept, Bounds: w.Bounds, Between: n.between, Stir: n.stir, Send: n.sendBatch, Log: n.logBatch,
	})
	n.machine = machine
	n.openLog()
	n.readSettings()
	w.Nodes[machine], w.started = n, append(w.started, n)
	n.After(0, n.check)
}

// step follows each event.
func (n *Node) step() {
	if isIdle := keyspace.Mix(uint64(n.Clock()))%2 == 0; isIdle && n.Owner.WorkIdly(n.Clock()) {
		n.Touch()
	}
	n.world.observer.NodeStepped(n)
	n.touched, n.Reordering = 0, false
	if due := max(n.grantee.Due(), n.Clock()); n.incarnation != nil && (n.askAt == 0 || due < n.askAt) {
		n.askAt = due
		n.After(n.until(due), func() {
			if n.askAt == due {
				n.askAt = 0
				n.ask()
			}
		})
	}
	n.workAt(&n.alarm, n.Owner.Due(), n.doWork)
}

func (n *Node) doWork(now clock.Time) {
	n.Touch()
	n.Owner.Work(now)
}

func (n *Node) touch(shard int) { n.touched |= 1 << (shard % 64) }

// Touched is false if the step that has just ended cannot have changed the shard. Whoever calls the Owner from outside must say so by Touch.
func (n *Node) Touched(shard int) bool { return n.touched>>(shard%64)&1 != 0 }

// Touch says that the present step may have changed any shard.
func (n *Node) Touch() { n.touched = ^uint64(0) }

// Load returns that of its lock memory.
func (n *Node) Load() held.Load { return n.memory.Load() }

// Leased reports whether n runs, and may grant.
func (n *Node) Leased() bool { return !n.Dead && !n.Paused() && n.Clock() < n.grantee.Until() }

// As in packages placement and node.
const (
	checkEvery     = 500 * time.Millisecond
	mostUnanswered = 4
)

// check joins the cluster if need be, and learns whether the coordinators have ended the incarnation.
func (n *Node) check() {
	n.After(checkEvery, n.check)
	n.checkOnce()
}

func (n *Node) checkOnce() {
	e, was, returns := &n.world.etcd, n.incarnation, n.grantee.Returns()
	if n.joining {
		return
	}
	n.joining = was == nil && n.world.reaches(n.Host, Etcd)
	e.request(n, func() func() {
		in := was
		if in == nil {
			in = e.join(n)
		}
		in.returns = max(in.returns, returns)
		ended, p := in.ended, e.snapshot()
		return func() {
			switch {
			case n.incarnation != was:
			case was == nil:
				n.incarnation, n.joining = in, false
				n.follow(p)
				n.follow(n.placement)
			case ended:
				n.world.Logf("%s learns that its incarnation has ended", n.Name)
				for shard := range n.epochs {
					n.drop(shard)
				}
				n.incarnation = nil
				n.checkOnce()
			}
		}
	})
}

// ask asks every coordinator for the node's lease.
func (n *Node) ask() {
	w, in := n.world, n.incarnation
	if in == nil {
		return
	}
	long := n.Owner.WantsLongLease(n.Clock())
	n.grantee.NoteLag(n.Owner.Lag(), n.Clock())
	r := n.grantee.Ask(long, n.Clock())
	// A real coordinator dials the nodes, so it hears one that has yet to learn of it.
	names := slices.Clone(n.placement.coordinators)
	for _, name := range w.etcd.coordinators {
		if !slices.Contains(names, name) {
			names = append(names, name)
		}
	}
	// The longer lease counts from when the answers stopped.
	answering := slices.DeleteFunc(slices.Clone(w.etcd.coordinators), func(name string) bool {
		c := w.etcd.coordinatorAt(name)
		return c == nil || n.unanswered[c] > 0
	})
	long = long && len(answering) > len(w.etcd.coordinators)/2 && w.Now-n.renewed < 3*n.grantee.Interval()/2
	asked := terms{long, n.placement.setting}
	for _, name := range names {
		c := w.etcd.coordinatorAt(name)
		if c == nil || n.unanswered[c] >= mostUnanswered {
			continue
		}
		n.unanswered[c]++
		w.Post(&n.Process, &c.Process, func() {
			c.terms[in] = asked
			reply := c.answer(in, r)
			w.Post(&c.Process, &n.Process, func() {
				n.unanswered[c]--
				returns, until := n.grantee.Returns(), n.grantee.Until()
				n.grantee.Receive(name, reply, n.Clock())
				if n.grantee.Until() > until {
					n.renewed = w.Now
				}
				if n.grantee.Returns() > returns {
					n.checkOnce()
				}
				n.Owner.SetLease(n.grantee.Until(), n.Clock())
				for shard := range n.shards {
					meter.End() // a real node takes a step for each shard
					n.open(shard)
				}
			})
		})
	}
	for _, why := range n.grantee.Lapses() {
		w.Logf("the lease of %s has lapsed: %s", n.Name, why)
	}
}

// follow brings the node's shards in line with a placement, unless it has seen a later one.
func (n *Node) follow(p placement) {
	if p.revision < n.placement.revision {
		return
	}
	hasOtherSpares := !slices.Equal(p.members, n.placement.members)
	n.placement = p
	n.grantee.Follow(p.list, p.coordinators, p.setting)
	var routes []*wire.Route
	for shard, s := range p.shards {
		if s.owner != nil {
			route := &wire.Route{Shard: uint32(shard), Epoch: s.Epoch, Addr: s.owner.node.Name}
			if s.Standby != "" {
				route.Standby = n.world.etcd.incarnations[s.Standby].node.Name
			}
			routes = append(routes, route)
		}
	}
	n.Owner.SetRoutes(routes)
	for shard, s := range p.shards {
		if steered := n.shards[shard].steered; s.Revision != steered.Revision || p.closure != steered.Closure || hasOtherSpares && s.owner == n.incarnation && s.Mark.IsSet() {
			n.stir(shard)
		}
	}
}
