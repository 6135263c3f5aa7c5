package world

import (
	"fmt"
	"time"

	"rowlock/internal/clock"
	"rowlock/internal/lab/sim/meter"
	"rowlock/internal/locktable"
	"rowlock/internal/owner"
	"rowlock/internal/wire"
)

// A Node is a process that runs an owner, as packages server and node do.
type Node struct {
	Process
	Owner    *owner.Owner
	Request  wire.Request // the one being handled, if any
	Sweeping bool         // it is taking a step of a sweep

	incarnation *incarnation // nil until it has joined
	leaseEnd    clock.Time
	placement   placement // as it last heard
	epochs      []uint64  // by shard: of the state that it has, or 0

	alarm        clock.Time // when it next ticks, or 0
	working      bool
	refusesUntil time.Duration // dials
	sweeper      sweeper
}

func (w *World) startNode(machine int) {
	n := &Node{epochs: make([]uint64, w.Shards)}
	n.Process = w.newProcess(fmt.Sprintf("n%d", machine), Etcd<<(1+machine), n.step)
	n.Owner = owner.New(owner.Config{
		Cluster: "sim", Shards: w.Shards, Memory: locktable.NewMemory(w.Memory), Secret: []byte("sim"), Seed: w.Rand.Uint64(),
		Slice: w.Slice, Bounds: w.Bounds,
	})
	n.Owner.SetLimits(w.Limits)
	w.Nodes[machine], w.started = n, append(w.started, n)
	n.After(0, n.renew)
	if w.EagerSweeps {
		n.sweepEagerly()
	}
}

// step follows each event. Deferred work is put off a little, so that requests can come in between.
func (n *Node) step() {
	n.world.observer.NodeStepped(n)
	if n.Owner.WantsSweep() {
		n.askForSweep()
	}
	if n.Owner.Busy() && !n.working {
		n.working = true
		n.After(n.world.Between(0, 100*time.Microsecond), func() {
			n.working = false
			n.Owner.Work(n.Clock())
		})
	}
	if due := max(n.Owner.Due(), 1); n.alarm == 0 || due < n.alarm {
		n.alarm = due
		n.After(n.until(due), func() {
			if n.alarm == due {
				n.alarm = 0
				n.Owner.Tick(n.Clock())
			}
		})
	}
}

// Leased reports whether n runs, and may grant.
func (n *Node) Leased() bool { return !n.Dead && !n.Paused() && n.Clock() < n.leaseEnd }

func (n *Node) renew() {
	n.After(renewEvery, n.renew)
	n.renewOnce()
}

// renewOnce joins the cluster if need be.
func (n *Node) renewOnce() {
	e, sent, was := &n.world.etcd, n.Clock(), n.incarnation
	e.request(n, func() func() {
		in := was
		if in == nil {
			in = e.join(n)
		}
		alive := e.renew(in)
		return func() {
			switch {
			case n.incarnation != was:
			case alive:
				n.incarnation, n.leaseEnd = in, max(n.leaseEnd, sent.Add(clock.Discount(nodeLease)))
				n.Owner.SetLease(n.leaseEnd, n.Clock())
				n.follow(n.placement)
			default:
				n.world.Logf("%s learns that its lease was ended", n.Name)
				for shard := range n.epochs {
					n.drop(shard)
				}
				n.incarnation = nil
			}
		}
	})
}

// follow brings the node's shards in line with a placement, unless it has seen a later one.
func (n *Node) follow(p placement) {
	if p.revision < n.placement.revision {
		return
	}
	n.placement = p
	var routes []*wire.Route
	for shard, s := range p.shards {
		if s.owner != nil {
			routes = append(routes, &wire.Route{Shard: uint32(shard), Epoch: s.epoch, Addr: s.owner.node.Name})
		}
	}
	n.Owner.SetRoutes(routes, n.Clock())
	for shard, s := range p.shards {
		meter.End() // a real node takes a step for each shard
		switch {
		case s.epoch <= n.epochs[shard]:
		case s.owner != n.incarnation:
			n.drop(shard)
		default:
			n.world.Logf("%s opens shard %d at epoch %d, inherit=%t", n.Name, shard, s.epoch, s.inherit)
			must(0, n.Owner.Open(shard, s.epoch, s.inherit, n.Clock()))
			n.epochs[shard] = s.epoch
			n.world.etcd.opened(n, shard, s.epoch)
		}
	}
}

func (n *Node) drop(shard int) {
	n.Owner.Drop(shard, n.Clock())
	n.epochs[shard] = 0
}
