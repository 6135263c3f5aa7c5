//go:build linux

package main

import (
	"cmp"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
)

// This file has the faults that stop the whole cluster.

// blackout kills every node, and gives some of the coordinators another folder.
func blackout(disk string, swapped int) func(*world) {
	return func(w *world) {
		var hosts []*host
		names := ""
		for _, i := range w.r.Perm(len(w.coordinators))[:swapped] {
			hosts, names = append(hosts, w.nodes[w.coordinators[i]]), names+" "+w.nodes[w.coordinators[i]].name
		}
		w.fault(Fault{Name: fmt.Sprintf("kill all nodes; folder %s for%s", disk, cmp.Or(names, " all")), All: true, Spares: disk == "same" || disk == "torn"}, func() {
			kill(w.nodes...)
			for _, h := range hosts {
				w.swapFolder(h, disk)
			}
			for _, n := range w.r.Perm(len(w.nodes)) {
				w.start(w.nodes[n])
				sleep(w.between(0, 200*ms))
			}
			sleep(3 * sec) // status says ready before the first grant
		})
		w.rest(w.coordinators...)
	}
}

func stopAll(w *world) {
	w.fault(Fault{Name: "SIGTERM to all nodes, and start them again", All: true, Spares: true}, func() {
		w.term(w.nodes...)
		w.start(w.nodes...)
		sleep(3 * sec)
	})
	w.rest(w.coordinators...)
}

func killMajority(w *world) {
	at := w.r.Perm(3)
	a, b, disk := w.nodes[w.coordinators[at[0]]], w.nodes[w.coordinators[at[1]]], pick(w.r, "same", "old", "empty")
	w.fault(Fault{Name: fmt.Sprintf("kill the coordinators %s and %s; folder %s for the first", a.name, b.name, disk), All: true}, func() {
		kill(a, b)
		w.swapFolder(a, disk)
		sleep(w.between(0, sec))
		w.start(a, b)
		sleep(3 * sec)
	})
	w.rest(w.coordinators...)
}

// recoverCluster loses one coordinator for good while another is down, which stops the cluster until it is recovered.
func recoverCluster(w *world) {
	at, to := w.r.Perm(3), w.spare()
	dead, other := w.nodes[w.coordinators[at[0]]], w.nodes[w.coordinators[at[1]]]
	w.fault(Fault{Name: fmt.Sprintf("lose %s, kill %s, and recover with %s", dead.name, other.name, w.nodes[to].name), All: true, GivesUp: true}, func() {
		kill(dead)
		sleep(w.between(0, 2*sec))
		kill(other)
		sleep(2 * sec)
		second := to
		for second == to {
			second = w.spare()
		}
		w.coordinators[at[0]], w.coordinators[at[1]] = to, second
		w.insist(append([]string{"recover", "--addr", w.nodes[to].ip + ":7400", "--stopped", dead.name + "," + other.name}, w.addrs(w.coordinators)...)...)
		w.swapFolder(dead, "empty")
		dead.olds = nil
		w.start(dead, other)
		sleep(3 * sec)
		w.note(83, false, "")
	})
	w.rest(w.coordinators...)
}

// restore goes by docs/operations.md. The old clients run on for a while, and must not follow.
func restore(w *world) {
	file := filepath.Join(w.dir, "backup.json")
	w.settingsPause.Lock()
	defer w.settingsPause.Unlock()
	w.insist("backup", file, "--addr", w.anyNode().ip+":7400")
	if drain(w); w.sc.name == "old-backup" { // so that epochs have risen since the backup
		recoverCluster(w)
	}
	w.fault(Fault{Name: "lose every folder, and restore the backup", All: true, GivesUp: true}, func() {
		if w.sc.name == "etcd-emptied" {
			h := pick(w.r, w.nodes...)
			w.logf("  first etcd comes back empty, and %s starts with an empty folder", h.name)
			w.emptyEtcd()
			kill(h)
			w.swapFolder(h, "empty")
			w.start(h)
			sleep(5 * sec)
			w.read(h)
			w.logf("  now the restore")
		}
		if kill(w.nodes...); w.sc.etcd {
			w.emptyEtcd()
		}
		for _, h := range w.nodes {
			os.RemoveAll(w.folder(h))
			h.olds = nil
		}
		founders := slices.Clone(w.coordinators)
		w.r.Shuffle(len(founders), func(i, j int) { founders[i], founders[j] = founders[j], founders[i] })
		restored := w.nodes[founders[0]]
		sleep(sec) // for the grants that are on their way; the margin is for any that a client has yet to read
		w.insist("restore", file, "--dir", w.folder(restored), "--above-fence", fmt.Sprint(w.board.fence.Load()+100_000))
		order := [][]*host{slices.DeleteFunc(slices.Clone(w.nodes), func(h *host) bool { return h == restored }), {restored}}
		if w.sc.name == "etcd-emptied" {
			slices.Reverse(order)
		}
		w.start(order[0]...)
		sleep(sec)
		if w.start(order[1]...); w.sc.etcd {
			w.insist(append([]string{"init"}, w.addrs(founders)...)...)
		} else {
			w.insist(append([]string{"init", "--fixed-coordinators"}, w.addrs(w.coordinators)...)...)
		}
		sleep(4 * sec)
		for i, h := range w.procs {
			t0 := now()
			kill(h)
			w.record(Fault{Name: "kill " + h.name, T0: t0, Lives: []int{h.life}, Silent: true})
			w.startClient(i)
		}
		w.snapshotAll()
		w.note(84, false, "")
	})
	w.rest(w.coordinators...)
}

func (w *world) emptyEtcd() {
	kill(w.etcd)
	w.swapFolder(w.etcd, "empty")
	w.startEtcd()
}

// loseCoordinators leaves only nodes that were no coordinators. They have had a second to learn of the last setting.
func loseCoordinators(w *world) {
	w.settingsPause.Lock()
	defer w.settingsPause.Unlock()
	sleep(sec)
	var lost []*host
	var names []string
	var left []int
	for n, h := range w.nodes {
		if slices.Contains(w.coordinators, n) {
			lost, names = append(lost, h), append(names, h.name)
		} else {
			left = append(left, n)
		}
	}
	w.fault(Fault{Name: fmt.Sprintf("lose %v with their folders, and recover on the others", names), All: true, GivesUp: true}, func() {
		kill(lost...)
		for _, h := range lost {
			w.swapFolder(h, "empty")
			h.olds = nil
		}
		sleep(w.between(0, 2*sec))
		w.coordinators = left
		w.insist(append([]string{"recover", "--addr", w.nodes[pick(w.r, left...)].ip + ":7400", "--stopped", strings.Join(names, ",")}, w.addrs(left)...)...)
		w.start(lost...)
		sleep(3 * sec)
		w.note(83, false, "")
	})
	w.read(w.anyNode())
	w.rest(w.coordinators...)
}
