//go:build linux

package main

import (
	"cmp"
	"fmt"
	"os/exec"
	"slices"
	"syscall"
)

// This file has the faults of one node, client or link.

func (w *world) between(lo, hi int64) int64 { return lo + w.r.Int64N(hi-lo) }

func (w *world) record(f Fault) {
	f.T1 = now()
	f.Healed = cmp.Or(f.Healed, f.T1)
	w.locked(func() { w.rec.Faults = append(w.rec.Faults, f) })
}

// fault does harm, waits until the cluster is well, and records both.
func (w *world) fault(f Fault, harm func()) {
	w.logf("%s", f.Name)
	var before status
	if f.Shards != nil {
		before, _ = w.status()
	}
	f.T0 = now()
	defer func() { w.record(f) }()
	harm()
	f.Healed = now()
	if w.logf("  ended"); f.Lives == nil {
		after := w.well()
		w.logf("  well")
		for shard := range shards {
			if before.owner(shard) != after.owner(shard) {
				f.Moved = append(f.Moved, shard)
			}
		}
	}
}

func (st status) owner(shard int) string {
	for _, n := range st.Nodes {
		if slices.Contains(n.Shards, shard) {
			return n.Name
		}
	}
	return ""
}

// losing names a fault that may cost a node its shards, and nobody else anything.
func (w *world) losing(n int, format string, args ...any) Fault {
	f := Fault{Name: fmt.Sprintf(format, args...), Gateways: []int{n}, Keeps: 56}
	st := w.well()
	for _, node := range st.Nodes {
		if node.Name == w.nodes[n].name {
			f.Shards, f.Standbys = node.Shards, len(st.WithoutStandby) == 0 && w.sc.name != "memory"
		}
	}
	return f
}

func (w *world) role(n int) string {
	if !w.sc.etcd && slices.Contains(w.coordinators, n) {
		return "coordinator " + w.nodes[n].name
	}
	return "node " + w.nodes[n].name
}

// rest waits after a fault. A coordinator that has restarted has no part in a failover for 3 s.
func (w *world) rest(restarted ...int) {
	if sleep(w.between(700*ms, 1500*ms)); slices.ContainsFunc(restarted, func(n int) bool { return w.sc.etcd || slices.Contains(w.coordinators, n) }) {
		sleep(2 * sec)
	}
}

func calm(w *world) { sleep(3 * sec) }

func crash(disk string) func(*world) {
	return func(w *world) {
		n, down := w.r.IntN(len(w.nodes)), pick(w.r, 0, w.between(0, 600*ms), w.between(0, 2*sec))
		w.fault(w.losing(n, "kill %s for %d ms, folder %s", w.role(n), down/ms, disk), func() {
			kill(w.nodes[n])
			w.snapshot(w.nodes[n])
			w.swapFolder(w.nodes[n], disk)
			sleep(down)
			w.start(w.nodes[n])
		})
		w.rest(n)
	}
}

func pause(d int64, hosts ...*host) {
	for _, h := range hosts {
		h.signal(syscall.SIGSTOP)
	}
	sleep(d)
	for _, h := range hosts {
		h.signal(syscall.SIGCONT)
	}
}

func pauseNode(w *world) {
	n, d := w.r.IntN(len(w.nodes)), w.between(600*ms, 3500*ms)
	w.fault(w.losing(n, "pause %s for %d ms", w.role(n), d/ms), func() { pause(d, w.nodes[n]) })
	w.rest()
}

func blinkNode(w *world) {
	n, d := w.r.IntN(len(w.nodes)), w.between(350*ms, 550*ms)
	w.fault(Fault{Name: fmt.Sprintf("pause %s for only %d ms", w.role(n), d/ms), Brief: 500 * ms, Keeps: 50}, func() { pause(d, w.nodes[n]) })
	w.rest()
}

func pauseClient(w *world) {
	h, d := pick(w.r, w.procs...), w.between(sec, 4*sec)
	w.fault(Fault{Name: fmt.Sprintf("pause %s for %d ms", h.name, d/ms), Lives: []int{h.life}, Silent: true, Paused: true, Brief: d + 600*ms, Keeps: 49}, func() { pause(d, h) })
	w.rest()
}

func blinkClient(w *world) {
	h, d := pick(w.r, w.procs...), w.between(700*ms, 950*ms)
	w.fault(Fault{Name: fmt.Sprintf("pause %s for only %d ms", h.name, d/ms), Lives: []int{h.life}, Paused: true, Brief: 500 * ms, Keeps: 49}, func() { pause(d, h) })
	w.rest()
}

func killClient(w *world) {
	i := w.r.IntN(len(w.procs))
	w.fault(Fault{Name: "kill " + w.procs[i].name, Lives: []int{w.procs[i].life}, Silent: true}, func() { kill(w.procs[i]) })
	w.startClient(i)
	sleep(2 * sec)
}

func (w *world) cut(d int64, rules ...string) {
	w.filter(rules...)
	sleep(d)
	w.filter()
}

func (w *world) isolate(h *host) (how string, rules []string) {
	deaf, mute := "ip daddr "+h.ip+" drop", "ip saddr "+h.ip+" drop"
	how = pick(w.r, "both ways", "both ways", "deaf", "mute", "from new connections and its port")
	return how, map[string][]string{"both ways": {deaf, mute}, "deaf": {deaf}, "mute": {mute}, "from new connections and its port": {"ip daddr " + h.ip + " tcp dport 7400 drop"}}[how]
}

func cutNode(w *world) {
	n, d := w.r.IntN(len(w.nodes)), w.between(500*ms, 4*sec)
	how, rules := w.isolate(w.nodes[n])
	w.fault(w.losing(n, "cut off %s for %d ms: %s", w.role(n), d/ms, how), func() { w.cut(d, rules...) })
	w.rest()
}

func cutClient(w *world) {
	h, d := pick(w.r, w.procs...), w.between(sec, 4*sec)
	how := pick(w.r, "saddr", "daddr")
	w.fault(Fault{Name: fmt.Sprintf("drop packets with %s's %s for %d ms", h.name, how, d/ms), Lives: []int{h.life}, Silent: how == "saddr", Keeps: 47},
		func() { w.cut(d, "ip "+how+" "+h.ip+" drop") })
	w.rest()
}

// cutLink keeps one client from one node, or two nodes from each other.
func cutLink(w *world) {
	a, n, d := pick(w.r, slices.Concat(w.procs, w.nodes)...), w.r.IntN(len(w.nodes)), w.between(sec, 4*sec)
	f := Fault{Name: fmt.Sprintf("cut %s from %s for %d ms", a.name, w.role(n), d/ms), All: a.name[0] == 'n', Keeps: 47}
	if !f.All {
		f.Lives = []int{a.life}
	}
	w.fault(f, func() { w.cut(d, fmt.Sprintf("ip saddr %s ip daddr %[1]s drop", set(a, w.nodes[n]))) })
	w.rest()
}

// split leaves some nodes with some clients on each side, so that a former owner still has clients.
func split(w *world) {
	var sides [2][]*host
	for i, n := range w.r.Perm(len(w.nodes)) {
		sides[min(i/2, 1)] = append(sides[min(i/2, 1)], w.nodes[n])
	}
	names := sides[0][0].name + " and " + sides[0][1].name
	for i, p := range w.r.Perm(len(w.procs)) {
		if i < 4 {
			sides[i%2] = append(sides[i%2], w.procs[p])
		}
	}
	d := w.between(sec, 5*sec)
	w.fault(Fault{Name: fmt.Sprintf("split off %s, with two clients, for %d ms", names, d/ms), All: true}, func() {
		w.cut(d, fmt.Sprintf("ip saddr %s ip daddr %s drop\nip saddr %[2]s ip daddr %[1]s drop", set(sides[0]...), set(sides[1]...)))
	})
	w.rest()
}

func (w *world) command(promise int, args ...string) {
	_, err := w.cli(30*sec, append(args, "--addr", w.anyNode().ip+":7400")...)
	w.note(promise, err != nil, "%v", err)
}

func drain(w *world) {
	h := pick(w.r, w.nodes...)
	w.fault(Fault{Name: "drain " + h.name + ", and undo that", Keeps: 79}, func() {
		w.command(79, "drain", h.name)
		sleep(w.between(0, 500*ms))
		w.command(79, "drain", h.name, "--undo")
	})
}

func restart(w *world) {
	n := w.r.IntN(len(w.nodes))
	w.fault(Fault{Name: "SIGTERM and restart " + w.role(n), Gateways: []int{n}, Keeps: 79}, func() {
		w.term(w.nodes[n])
		w.start(w.nodes[n])
	})
	if w.sc.etcd {
		w.rest(n)
	}
}

func (w *world) spare() int {
	for {
		if n := w.r.IntN(len(w.nodes)); !slices.Contains(w.coordinators, n) {
			return n
		}
	}
}

func moveCoordinator(w *world) {
	i, to := w.r.IntN(len(w.coordinators)), w.spare()
	from := w.nodes[w.coordinators[i]]
	w.fault(Fault{Name: "move the coordinator " + from.name + " to " + w.nodes[to].name, Keeps: 79}, func() {
		w.command(79, "move-coordinator", from.name, w.nodes[to].ip+":7400")
		w.coordinators[i] = to
	})
}

// reset destroys a host's connections to the nodes' first two ports.
func reset(h *host) {
	exec.Command("nsenter", "--net=/run/netns/outside-"+h.name, "ss", "-tK", "state", "established", "( dport = :7400 or dport = :7401 or sport = :7400 or sport = :7401 )").Run()
}

func resets(w *world) {
	hosts, whose := w.procs, pick(w.r, "clients", "clients", "everyone")
	if whose == "everyone" {
		hosts = slices.Concat(w.procs, w.nodes)
	}
	w.fault(Fault{Name: "reset the connections of " + whose + " for 3 s", Brief: 500 * ms, Keeps: 49}, func() {
		for end := now() + 3*sec; now() < end; sleep(w.between(0, 150*ms)) {
			reset(pick(w.r, hosts...))
			w.locked(func() { w.rec.Minor++ })
		}
	})
	sleep(500 * ms)
}

func loss(percent int) func(*world) {
	return func(w *world) {
		w.fault(Fault{Name: fmt.Sprintf("lose %d%% of packets for 8 s", percent), All: true}, func() {
			w.cut(8*sec, fmt.Sprintf("numgen random mod 100 < %d drop", percent))
		})
		w.rest()
	}
}

func stallEtcd(w *world) {
	d, how := w.between(sec, 6*sec), pick(w.r, "pause", "kill")
	w.fault(Fault{Name: fmt.Sprintf("%s etcd for %d ms", how, d/ms), Keeps: 85}, func() {
		if how == "pause" {
			pause(d, w.etcd)
			return
		}
		kill(w.etcd)
		sleep(d)
		w.startEtcd()
	})
	w.rest()
}
