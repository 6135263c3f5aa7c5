//go:build linux

package main

import (
	"fmt"
	"slices"
)

// This file has the faults after which nobody is told that a connection has gone.

func powerNode(w *world) {
	n, d := w.r.IntN(len(w.nodes)), w.between(0, 3*sec)
	w.fault(w.losing(n, "power off %s for %d ms", w.role(n), d/ms), func() {
		w.nodes[n].powerOff()
		w.swapFolder(w.nodes[n], "torn")
		sleep(d)
		w.nodes[n].boot()
		w.start(w.nodes[n])
	})
	w.rest(n)
}

// powerLapsedNode is what an operator does with a machine that has lost touch with the other nodes.
func powerLapsedNode(w *world) {
	n := w.r.IntN(len(w.nodes))
	h := w.nodes[n]
	w.fault(w.losing(n, "cut %s from the other nodes for 2 s, and then cycle its power", w.role(n)), func() {
		w.filter(fmt.Sprintf("ip saddr %s ip daddr %s drop\nip saddr %[2]s ip daddr %[1]s drop", h.ip, set(w.nodes...)))
		sleep(2 * sec)
		h.powerOff()
		w.filter()
		h.boot()
		w.start(h)
	})
	w.rest(n)
}

func powerAll(w *world) {
	w.fault(Fault{Name: "all nodes lose power, one after another", All: true, Spares: true}, func() {
		for _, n := range w.r.Perm(len(w.nodes)) {
			w.nodes[n].powerOff()
			w.swapFolder(w.nodes[n], "torn")
			sleep(w.between(0, 500*ms))
		}
		for _, n := range w.r.Perm(len(w.nodes)) {
			w.nodes[n].boot()
			w.start(w.nodes[n])
		}
		sleep(3 * sec)
	})
	w.rest(w.coordinators...)
}

func powerClient(w *world) {
	i := w.r.IntN(len(w.procs))
	w.fault(Fault{Name: "kill " + w.procs[i].name + " by cutting its power", Lives: []int{w.procs[i].life}, Silent: true}, w.procs[i].powerOff)
	w.procs[i].boot()
	w.startClient(i)
	sleep(2 * sec)
}

func powerEtcd(w *world) {
	d := w.between(0, 4*sec)
	w.fault(Fault{Name: fmt.Sprintf("power off etcd for %d ms", d/ms), Keeps: 85}, func() {
		w.etcd.powerOff()
		sleep(d)
		w.etcd.boot()
		w.startEtcd()
	})
	w.rest()
}

// forget drops, from now on, the packets of the connections that these hosts have. Each connection is marked with its generation.
func (w *world) forget(hosts ...*host) {
	generation := len(w.standing) + 1
	if w.standing == nil {
		w.standing = []string{""}
	}
	w.standing[0] = fmt.Sprint("ct state new tcp flags syn ct mark set ", generation)
	for _, h := range hosts {
		w.standing = append(w.standing, fmt.Sprintf("ip saddr %s ct mark < %d drop\nip daddr %[1]s ct mark < %[2]d drop", h.ip, generation))
	}
	w.filter()
}

func forgetHost(w *world) {
	h := pick(w.r, slices.Concat(w.nodes, w.nodes, w.procs[:4])...)
	f := Fault{Name: "forget the connections of " + h.name, All: true}
	if h.name[0] == 'c' {
		f = Fault{Name: f.Name, Lives: []int{h.life}, Brief: 500 * ms, Keeps: 49}
	}
	w.fault(f, func() { w.forget(h); sleep(2 * sec) })
	sleep(3 * sec)
}
