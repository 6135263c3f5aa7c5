package world

import (
	"slices"
	"time"
)

// Hosts is a set of machines: etcd, then the nodes, then the clients.
type Hosts uint64

// The hosts that every world has.
const (
	Etcd     Hosts = 1
	Everyone       = ^Hosts(0)
)

// Forever is longer than any run.
const Forever = 1000 * time.Hour

// A Kind is a way for things to go wrong.
type Kind string

// The kinds of fault. A move or a failover is none, but like them it keeps clients from a shard for a while.
const (
	Partition   Kind = "partition"
	OneWay      Kind = "one-way partition"
	Delay       Kind = "delay"
	SlowRoute   Kind = "slow route"
	Death       Kind = "silent death of a connection"
	Cut         Kind = "cut"
	Stall       Kind = "stall"
	Detour      Kind = "detour"
	BadStream   Kind = "stall or cut of a stream"
	Pause       Kind = "pause"
	LostSeat    Kind = "silence of a lost zone's coordinator"
	Crash       Kind = "crash"
	Stale       Kind = "stale view"
	Failover    Kind = "failover"
	Forgetting  Kind = "change of coordinators"
	Moving      Kind = "move"
	SlowKeepers Kind = "stall of the keepers' disks"
	BadDisk     Kind = "hang of a disk, or lack of room there"
	Unowned     Kind = "wait of a marked shard for a claim"
)

// A Fault disturbs the dealings between the hosts in A and those in B.
type Fault struct {
	Kind     Kind
	A, B     Hosts
	From, To time.Duration
	Extra    time.Duration // what a SlowRoute adds to each message, and the most that a Delay does
	Held     time.Duration // until when a Stall or a Death holds up its connection: past To, if that is idle and nobody notices
	Long     bool          // of a Failover: the node had wanted a long lease, as it does with a settlement
	Lease    time.Duration // of a Failover: the cluster's, as the node last knew it
	Early    bool          // of a Failover: it is of one shard, whose quick owner was only suspect
	Promised time.Duration // of a Failover or a recovery: when the last lease ends that the node was granted afterwards, which its successor must wait out
}

// Among reports whether f comes between any of the given hosts.
func (f *Fault) Among(hosts Hosts) bool { return f.joins(hosts, hosts) }

func (f *Fault) joins(a, b Hosts) bool { return f.A&a != 0 && f.B&b != 0 }

func (w *World) note(kind Kind, a, b Hosts, d time.Duration) *Fault {
	f := &Fault{Kind: kind, A: a, B: b, From: w.Now, To: w.Now + d}
	w.Faults = append(w.Faults, f)
	if w.Trace != nil && kind != Moving {
		w.Logf("FAULT %s of %s from %s, for %v", kind, w.showHosts(a), w.showHosts(b), d)
	}
	return f
}

// Partition keeps a and b apart for d.
func (w *World) Partition(a, b Hosts, d time.Duration) { w.note(Partition, a, b, d) }

// Deafen holds up what a sends to b for d, but not what b sends to a.
func (w *World) Deafen(a, b Hosts, d time.Duration) { w.note(OneWay, a, b, d) }

// Slow adds up to extra to each message between a and b, for d.
func (w *World) Slow(a, b Hosts, extra, d time.Duration) {
	w.note(Delay, a, b, d).Extra = extra
	w.Logf("  by up to %v", extra)
}

// Stale keeps news of the placement from n for d. It can still renew its lease.
func (w *World) Stale(n *Node, d time.Duration) { w.note(Stale, n.Host, Everyone, d) }

// LoseQuorum stops etcd for d. Leases go on, and failovers wait.
func (w *World) LoseQuorum(d time.Duration) { w.Pause(&w.etcd.Process, d) }

// Pause stops p for d, but not its clock.
func (w *World) Pause(p *Process, d time.Duration) {
	w.note(Pause, p.Host, Everyone, d)
	p.resumes = max(p.resumes, w.Now+d)
}

// Lapse pauses n until its lease has just ended. It mostly gets a new one before it is replaced.
func (w *World) Lapse(n *Node) { w.Pause(&n.Process, n.until(n.grantee.Until())+time.Millisecond) }

// Crash ends p for good. Its peers see their connections end, unless it was the power that failed.
func (w *World) Crash(p *Process, power bool) *Fault {
	p.Dead = true
	for _, n := range w.Nodes {
		if &n.Process == p && !power {
			w.etcd.refuseConnections(n)
		} else if &n.Process == p {
			w.disks[n.machine].unsynced = nil
		}
	}
	for _, k := range w.conns {
		for _, pipe := range []*pipe{&k.up, &k.down} {
			if pipe.from == p && !power {
				pipe.sever(w.Rand.IntN(len(pipe.packets) + 1))
			}
		}
	}
	for _, f := range w.feeds {
		if !power && (f.reports.from == p || f.orders.from == p) {
			f.sever()
		}
	}
	p.crash = w.note(Crash, p.Host, Everyone, Forever)
	return p.crash
}

// Restart crashes n, and starts an empty node on its machine after d.
func (w *World) Restart(n *Node, power bool, d time.Duration) {
	if n.Dead {
		return
	}
	// Its shards are away until its lease has ended, however soon it is back.
	w.Crash(&n.Process, power).To = w.Now + max(d, slowFailover)
	w.After(d, func() {
		w.startNode(slices.Index(w.Nodes, n))
		for _, k := range w.conns {
			if k.node == n {
				k.down.write(nil)
			}
		}
	})
}

// pick returns a connection that is open, or nil.
func (w *World) pick() *conn {
	w.conns = slices.DeleteFunc(w.conns, func(k *conn) bool { return k.up.closed && k.down.closed })
	if len(w.conns) == 0 {
		return nil
	}
	k := w.conns[w.Rand.IntN(len(w.conns))]
	for _, o := range w.conns {
		if len(o.up.packets)+len(o.down.packets) > len(k.up.packets)+len(k.down.packets) {
			k = o // one with something under way does more harm
		}
	}
	return k
}

// Cut breaks a connection. Some of the requests under way still arrive, up to late from now.
func (w *World) Cut(late time.Duration) {
	if k := w.pick(); k != nil {
		w.note(Cut, k.client.Host, k.node.Host, 0)
		k.client.reached[k.node] = false
		k.up.sever(w.Rand.IntN(len(k.up.packets) + 1))
		k.down.sever(w.Rand.IntN(len(k.down.packets) + 1))
		k.up.held = w.Now + w.Between(0, late)
	}
}

// timeToNotice is all that a client need lose when a connection stops delivering, however long that lasts.
const timeToNotice = 600 * time.Millisecond

// Stall holds up one connection for d, one way or both. New ones work, and leave the old one to deliver late.
func (w *World) Stall(d time.Duration) {
	if k := w.pick(); k != nil {
		w.note(Stall, k.client.Host, k.node.Host, min(d, timeToNotice)).Held = w.Now + d
		for _, p := range [][]*pipe{{&k.up}, {&k.down}, {&k.up, &k.down}}[w.Rand.IntN(3)] {
			p.held = max(p.held, w.Now+d)
		}
	}
}

func (w *World) blockedUntil(from, to Hosts) (until time.Duration) {
	for _, f := range w.Faults {
		if f.To <= w.Now || f.Kind != Partition && f.Kind != OneWay {
			continue
		}
		if f.joins(from, to) || f.Kind == Partition && f.joins(to, from) {
			until = max(until, f.To)
		}
	}
	return until
}

func (w *World) reaches(a, b Hosts) bool {
	return w.blockedUntil(a, b) == 0 && w.blockedUntil(b, a) == 0
}

func (w *World) staleUntil(h Hosts) (until time.Duration) {
	for _, f := range w.Faults {
		if f.A == h && f.Kind == Stale {
			until = max(until, f.To)
		}
	}
	return until
}

func (w *World) delay(from, to Hosts) time.Duration {
	d := w.Latency + w.Between(0, w.Jitter)
	for _, f := range w.Faults {
		switch {
		case f.Extra == 0 || f.To <= w.Now || !f.joins(from, to) && !f.joins(to, from):
		case f.Kind == SlowRoute:
			d += f.Extra
		default:
			d += w.Between(0, f.Extra)
		}
	}
	return d
}
