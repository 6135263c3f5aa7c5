//go:build linux

package main

import (
	"fmt"
	"slices"
	"syscall"
)

// This file has the faults that take several chosen nodes: a zone, both holders of a shard, or coordinators in turn.

// lose takes hosts away in some manner, for as long as meanwhile runs.
func (w *world) lose(how string, hosts []*host, meanwhile func()) {
	for _, h := range hosts {
		switch how {
		case "kill":
			kill(h)
			defer w.start(h)
		case "pause":
			h.signal(syscall.SIGSTOP)
			defer h.signal(syscall.SIGCONT)
		case "power off":
			h.powerOff()
			defer func() { h.boot(); w.start(h) }()
		}
	}
	if how == "cut off" { // they still reach each other
		w.filter(fmt.Sprintf("ip saddr %s ip daddr != %[1]s drop\nip saddr != %[1]s ip daddr %[1]s drop", set(hosts...)))
		defer w.filter()
	}
	meanwhile()
}

// loseHolders takes away an owner, and a moment later the standby of one of its shards, each in its own manner.
func loseHolders(ownerHow, standbyHow string) func(*world) {
	return func(w *world) {
		st := w.well()
		owner := pick(w.r, st.Nodes...)
		var hosts []*host
		for _, n := range st.Nodes {
			if slices.ContainsFunc(owner.Shards, func(s int) bool { return slices.Contains(n.StandbyOf, s) }) {
				hosts = append(hosts, w.named(n.Name))
			}
		}
		if hosts == nil {
			return
		}
		first, second, gap, d := w.named(owner.Name), pick(w.r, hosts...), pick(w.r, 0, w.between(0, 900*ms)), w.between(sec, 4*sec)
		w.fault(Fault{Name: fmt.Sprintf("%s %s, and after %d ms %s its standby %s, for %d ms", ownerHow, first.name, gap/ms, standbyHow, second.name, d/ms), All: true}, func() {
			if ownerHow == "cut off" { // the filter has one set of rules
				w.lose(ownerHow, []*host{first, second}, func() { sleep(d) })
				return
			}
			w.lose(ownerHow, []*host{first}, func() {
				sleep(gap)
				w.lose(standbyHow, []*host{second}, func() { sleep(d) })
			})
		})
		w.rest(w.coordinators...)
	}
}

func (w *world) named(name string) *host {
	return w.nodes[slices.IndexFunc(w.nodes, func(h *host) bool { return h.name == name })]
}

// seated waits for five coordinators that no single loss would stop, and for each standby to be in another zone than its owner.
func (w *world) seated() (st status, ok bool) {
	for end := now() + 20*sec; ; {
		st = w.well()
		apart := len(st.WithoutStandby) == 0
		for _, a := range st.Nodes {
			for _, b := range st.Nodes {
				apart = apart && (w.sc.zones == 0 || a.Zone != b.Zone || !slices.ContainsFunc(a.Shards, func(s int) bool { return slices.Contains(b.StandbyOf, s) }))
			}
		}
		if five := len(st.Coordinators.Nodes) == 5 && st.Risk == ""; five && apart || now() > end {
			w.note(145, !five, "after 20 s of calm the coordinators are %v: %s", st.Coordinators.Nodes, st.Risk)
			w.note(108, !apart, "after 20 s of calm some shard has no standby in another zone: %v", st.Nodes)
			return st, five && apart
		}
	}
}

func loseZone(how string) func(*world) {
	return func(w *world) {
		w.seated()
		sleep(3 * sec) // a new coordinator has no part in a failover for that long
		st, ok := w.seated()
		zone, d := w.r.IntN(w.sc.zones), w.between(sec, 6*sec)
		f := Fault{Name: fmt.Sprintf("%s zone z%d for %d ms", how, zone, d/ms), Keeps: 109, Standbys: true, All: !ok}
		var hosts []*host
		for n := zone; n < len(w.nodes); n += w.sc.zones {
			hosts, f.Gateways, f.Shards = append(hosts, w.nodes[n]), append(f.Gateways, n), append(f.Shards, st.Nodes[n].Shards...)
		}
		w.fault(f, func() { w.lose(how, hosts, func() { sleep(d) }) })
	}
}

// replaceCoordinators kills two coordinators, the second once the first has been replaced, and then brings both back.
func replaceCoordinators(w *world) {
	var dead []*host
	for range 2 {
		w.seated()
		w.findCoordinators()
		n := pick(w.r, w.coordinators...)
		h := w.nodes[n]
		w.fault(w.losing(n, "kill %s until it is replaced", w.role(n)), func() {
			kill(h)
			replaced := false
			for end := now() + 11*sec; !replaced && now() < end; sleep(100 * ms) {
				st, _ := w.status()
				replaced = len(st.Coordinators.Nodes) == 5 && !slices.Contains(st.Coordinators.Nodes, struct{ Name string }{h.name})
			}
			w.note(144, !replaced, "%s still had its seat 11 s after its death", h.name)
		})
		dead = append(dead, h)
	}
	disk := pick(w.r, "same", "old", "empty")
	w.fault(Fault{Name: "the former coordinators return, the first with folder " + disk, Keeps: 144}, func() {
		w.swapFolder(dead[0], disk)
		w.start(dead...)
		sleep(5 * sec)
	})
}
