//go:build linux

package main

import (
	"fmt"
	"math/rand/v2"
	"os/exec"
	"slices"
)

// This file has the faults of slow routes and balancers.

// detour makes the round trip 0.45 s between some nodes, or all, and the Go clients whose lease is long enough for that.
func detour(w *world) {
	far := w.r.Perm(len(w.nodes))[:pick(w.r, 1, len(w.nodes))]
	f := Fault{Name: fmt.Sprintf("a round trip of 0.45 s to the nodes %v for 13 s", far), All: true}
	var procs []int
	for i, spec := range w.sc.clients {
		if !spec.HTTP && spec.Lease >= 1500*ms {
			procs, f.Slow = append(procs, i), append(f.Slow, w.procs[i].life)
		}
	}
	w.fault(f, func() {
		for _, n := range far {
			for _, p := range procs {
				delays[10+n][100+p].Store(225 * ms)
				delays[100+p][10+n].Store(225 * ms)
			}
		}
		sleep(13 * sec)
		w.redrawDelays()
	})
	sleep(2 * sec)
}

// twoRoads has old answers arrive through a balancer after the client has been reaped, and has been back by the node's own address.
func twoRoads(w *world) {
	node := pick(w.r, w.well().Nodes...)
	n := slices.IndexFunc(w.nodes, func(h *host) bool { return h.name == node.Name })
	if len(node.Shards) == 0 {
		return
	}
	h, far, at, lapse := w.nodes[n], []*host{w.procs[0], w.procs[2]}, now()+300*ms, w.between(500*ms, 600*ms)
	refuse := func(nodes ...*host) {
		w.filter(fmt.Sprintf("ip saddr %s ip daddr %s ip protocol tcp reject with tcp reset", set(far...), set(nodes...)))
	}
	w.fault(Fault{Name: fmt.Sprintf("a storm on the two addresses of %s, after a pause of %d ms", h.name, lapse/ms), All: true}, func() {
		refuse(w.nodes...)
		w.board.scene.node.Store(int64(n))
		w.board.scene.shard.Store(int64(pick(w.r, node.Shards...)))
		w.board.scene.at.Store(at)
		sleep(at - now())
		h.balancer.stall(far...) // their calls arrive once the lease has lapsed and been renewed
		h.balancer.deaf.Store(true)
		pause(lapse, h)
		sleep(w.between(30*ms, 150*ms))
		h.balancer.deaf.Store(false)
		sleep(at + w.between(2400*ms, 2800*ms) - now()) // they are reaped, and c1 gets their keys
		refuse(slices.Delete(slices.Clone(w.nodes), n, n+1)...)
		sleep(w.between(500*ms, 800*ms))
		refuse(w.nodes...)
		for _, p := range far {
			exec.Command("nsenter", "--net=/run/netns/outside-"+p.name, "ss", "-tK", "state", "established", "dst", h.ip).Run()
		}
		sleep(w.between(10*ms, 50*ms))
		h.balancer.resume()
		sleep(100 * ms)
		w.filter()
		sleep(at + 4700*ms - now())
	})
	w.rest()
}

// stallBalancers keeps closing either road from a client to a node.
func stallBalancers(w *world) {
	w.fault(Fault{Name: "a storm of 8 s on balancers and on the nodes' own addresses", All: true}, func() {
		steps := []func(*rand.Rand){w.shuffle, func(r *rand.Rand) {
			w.cut(r.Int64N(2*sec), fmt.Sprintf("ip saddr %s ip protocol tcp %s", set(pick(r, w.procs[:2]...), pick(r, w.procs[2:4]...)), pick(r, "drop", "reject with tcp reset")))
			sleep(r.Int64N(500 * ms))
		}, func(r *rand.Rand) { // so that leases lapse, and shards are announced again
			pause(450*ms+r.Int64N(150*ms), pick(r, w.nodes...))
			sleep(r.Int64N(sec))
		}}
		for _, h := range w.nodes {
			steps = append(steps, func(r *rand.Rand) {
				h.balancer.stall(pick(r, w.procs[:4]...))
				h.balancer.deaf.Store(true)
				sleep(pick(r, 0, r.Int64N(800*ms)))
				h.balancer.deaf.Store(false)
				sleep(r.Int64N(2500 * ms))
				h.balancer.resume()
				w.locked(func() { w.rec.Minor++ })
				sleep(r.Int64N(sec))
			})
		}
		w.streams(8*sec, steps...)
	})
	w.undrain()
}
