//go:build linux

package main

import (
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"syscall"
)

// This file has the faults that overlap, or follow one another closely.

// storm runs three streams of faults at once for 8 s. Only one folder is ever old or empty at a time.
func storm(w *world) {
	var streams sync.WaitGroup
	var busy sync.Map
	var dice sync.Mutex
	stream := func(end int64, draw func() (*host, string, func())) {
		streams.Go(func() {
			for now() < end {
				dice.Lock()
				h, name, harm := draw()
				gap := w.between(0, sec)
				dice.Unlock()
				if _, taken := busy.LoadOrStore(h, nil); !taken {
					w.logf("  %s %s", name, h.name)
					t0, life := now(), h.life
					harm()
					f := Fault{Name: name + " " + h.name, T0: t0, All: true}
					if h.name[0] == 'c' && name == "pause" {
						f.Lives, f.Paused = []int{life}, true
					}
					w.record(f)
					busy.Delete(h)
				}
				sleep(gap)
			}
		})
	}
	w.fault(Fault{Name: "a storm of 8 s", All: true}, func() {
		end, odd := now()+8*sec, pick(w.r, w.nodes...)
		for range 2 {
			stream(end, func() (*host, string, func()) {
				h, d, disk := pick(w.r, w.nodes...), w.between(0, 2*sec), pick(w.r, "same", "old", "empty")
				switch w.r.IntN(5) {
				case 0:
					return h, "pause", func() { pause(d, h) }
				case 1:
					return h, "SIGTERM", func() { w.term(h); w.start(h) }
				case 2:
					return h, "drain", func() {
						w.cli(d+ms, "drain", "--addr", h.ip+":7400")
						w.cli(2*sec, "drain", "--undo", "--addr", h.ip+":7400")
					}
				}
				if h != odd {
					disk = "same"
				}
				return h, "kill, folder " + disk + ",", func() {
					kill(h)
					dice.Lock()
					w.swapFolder(h, disk)
					dice.Unlock()
					sleep(d)
					w.start(h)
				}
			})
		}
		stream(end, func() (*host, string, func()) {
			h, d := pick(w.r, slices.Concat(w.nodes, w.procs)...), w.between(100*ms, 2*sec)
			how, rules := w.isolate(h)
			switch p := w.r.IntN(4); {
			case p == 0:
				return h, "reset", func() { reset(h) }
			case p == 1 && h.name[0] == 'c':
				return h, "pause", func() { pause(d, h) }
			}
			return h, "cut off " + how, func() { w.cut(d, rules...) }
		})
		streams.Wait()
		sleep(3 * sec)
	})
	w.undrain()
	w.rest()
}

func restless(w *world) {
	stop, stopped, t0 := make(chan int), make(chan int), now()
	go func() {
		defer close(stopped)
		for i := 0; ; i++ {
			select {
			case <-stop:
				return
			default:
				reset(w.procs[i%len(w.procs)])
				sleep(int64(i*37%100) * ms)
			}
		}
	}()
	defer func() {
		close(stop)
		<-stopped
		w.record(Fault{Name: "reset the connections of clients", T0: t0, Brief: 500 * ms, Keeps: 49})
	}()
	drain(w)
	restart(w)
	at, after := w.r.Perm(len(w.nodes)), w.between(0, 120*ms)
	drained, killed := w.nodes[at[0]], w.nodes[at[w.r.IntN(2)]]
	w.rest(w.coordinators...)
	w.fault(Fault{Name: fmt.Sprintf("drain %s, and kill %s after %d ms", drained.name, killed.name, after/ms), All: true}, func() {
		done := make(chan int)
		go func() { w.cli(5*sec, "drain", drained.name, "--addr", w.nodes[at[2]].ip+":7400"); close(done) }()
		sleep(after)
		kill(killed)
		w.start(killed)
		<-done
		w.insist("drain", drained.name, "--undo", "--addr", w.nodes[at[2]].ip+":7400")
	})
	w.rest(w.coordinators...)
}

func lone(w *world) {
	n, how := w.r.IntN(len(w.nodes)), pick(w.r, "kill", "SIGTERM", "pause")
	w.fault(Fault{Name: how + " " + w.role(n), All: true}, func() {
		switch how {
		case "pause":
			pause(w.between(500*ms, 3*sec), w.nodes[n])
			return
		case "kill":
			kill(w.nodes[n])
		default:
			w.term(w.nodes[n])
		}
		w.start(w.nodes[n])
		sleep(3 * sec)
	})
	w.rest(n)
}

// tryDrain is drain where the others may have no room.
func tryDrain(w *world) {
	h := pick(w.r, w.nodes...)
	w.fault(Fault{Name: "try to drain " + h.name + ", and undo that", Keeps: 79}, func() {
		w.cli(3*sec, "drain", h.name, "--addr", h.ip+":7400")
		w.command(79, "drain", h.name, "--undo")
	})
}

// fullDisks goes on changing settings while one, two or all coordinators cannot write, and then cuts the power.
func fullDisks(w *world) {
	var fillers []string
	at := w.r.Perm(len(w.coordinators))[:1+w.r.IntN(3)]
	w.fault(Fault{Name: fmt.Sprintf("fill the disks of the coordinators %v, then kill all nodes and tear etcd's files", at), All: true}, func() {
		for _, i := range at {
			path := filepath.Join(filepath.Dir(w.folder(w.nodes[w.coordinators[i]])), "filler")
			f := must(os.Create(path))
			for size, step := int64(0), int64(256<<20); step >= 4096; {
				if syscall.Fallocate(int(f.Fd()), 0, size, step) == nil {
					size += step
				} else {
					step /= 2
				}
			}
			f.Close()
			fillers = append(fillers, path)
		}
		sleep(2 * sec)
		if n := w.spare(); w.r.IntN(2) == 0 { // so that epochs rise meanwhile
			kill(w.nodes[n])
		}
		sleep(2 * sec)
		kill(w.nodes...)
		for _, path := range fillers {
			os.Remove(path)
		}
		for _, h := range w.nodes {
			w.swapFolder(h, "torn")
		}
		w.start(w.nodes...)
		sleep(3 * sec)
	})
	w.rest(w.coordinators...)
}

// roll restarts every node, each as soon as the status is ready again.
func roll(w *world) {
	for _, n := range w.r.Perm(len(w.nodes)) {
		f := Fault{Name: "in a roll, SIGTERM and restart " + w.role(n), Gateways: []int{n}, Keeps: 79, T0: now()}
		w.logf("%s", f.Name)
		w.term(w.nodes[n])
		w.start(w.nodes[n])
		for end := now() + 30*sec; now() < end; sleep(20 * ms) {
			if out, _ := w.cli(3*sec, "status", "--addr", w.anyNode().ip+":7400"); strings.Contains(out, ": ready\n") {
				break
			}
		}
		w.record(f)
	}
	w.fault(Fault{Name: "the end of a roll", Keeps: 79}, func() {})
}

// stopSeveral stops one coordinator and all the other nodes at once.
func stopSeveral(w *world) {
	f, one := Fault{Name: "SIGTERM to one coordinator and all ordinary nodes", Keeps: 79}, pick(w.r, w.coordinators...)
	var hosts []*host
	for n, h := range w.nodes {
		if n == one || !slices.Contains(w.coordinators, n) {
			hosts, f.Gateways = append(hosts, h), append(f.Gateways, n)
		}
	}
	w.fault(f, func() { w.term(hosts...); w.start(hosts...) })
}

func awkwardStop(w *world) {
	at, d := w.r.Perm(len(w.nodes)), w.between(0, 150*ms)
	h, other := w.nodes[at[0]], w.nodes[at[1]]
	how, rules := w.isolate(h)
	moment := pick(w.r, "while it starts", "while it starts", "while it is cut off "+how, "while "+other.name+" is paused", "while "+other.name+" dies", "just after a pause")
	w.fault(Fault{Name: fmt.Sprintf("SIGTERM to %s %s", w.role(at[0]), moment), All: true}, func() {
		var beside sync.WaitGroup
		switch {
		case moment == "while it starts":
			for range 4 {
				w.term(h)
				w.start(h)
				sleep(w.between(150*ms, 1200*ms))
			}
		case moment == "just after a pause":
			h.expected.Store(true)
			pause(w.between(300*ms, 2*sec), h)
		case strings.Contains(moment, "cut off"):
			beside.Go(func() { sleep(d); w.cut(3*sec, rules...) })
		case strings.Contains(moment, "paused"):
			beside.Go(func() { sleep(d); pause(2*sec, other) })
		default:
			beside.Go(func() { sleep(d); kill(other); w.start(other) })
		}
		sleep(75 * ms)
		w.term(h)
		beside.Wait()
		w.start(h)
	})
	w.rest(at[0], at[1])
}

func succession(w *world) {
	from, to, n := pick(w.r, w.coordinators...), w.spare(), w.r.IntN(len(w.nodes))
	n = pick(w.r, from, to, to, n)
	after, disk := w.between(0, 400*ms), pick(w.r, "same", "old", "empty")
	w.fault(Fault{Name: fmt.Sprintf("move the coordinator n%d to n%d, and after %d ms kill n%d, folder %s", from, to, after/ms, n, disk), All: true}, func() {
		var move sync.WaitGroup
		move.Go(func() {
			w.cli(8*sec, "move-coordinator", w.nodes[from].name, w.nodes[to].ip+":7400", "--addr", w.anyNode().ip+":7400")
		})
		sleep(after)
		kill(w.nodes[n])
		w.snapshot(w.nodes[n])
		w.swapFolder(w.nodes[n], disk)
		sleep(w.between(0, sec))
		w.start(w.nodes[n])
		move.Wait()
	})
	w.findCoordinators()
	sleep(3 * sec)
	pick(w.r, crash("old"), blackout("old", 1), blackout("empty", 1))(w)
}

// streams repeats each of several steps, in a stream and with dice of its own.
func (w *world) streams(d int64, steps ...func(r *rand.Rand)) {
	var all sync.WaitGroup
	end := now() + d
	for _, step := range steps {
		r := rand.New(rand.NewPCG(w.r.Uint64(), 0))
		all.Go(func() {
			for now() < end {
				step(r)
			}
		})
	}
	all.Wait()
}

// shuffle drains a node for a moment.
func (w *world) shuffle(r *rand.Rand) {
	addr := pick(r, w.nodes...).ip + ":7400"
	w.cli(50*ms+r.Int64N(700*ms), "drain", "--addr", addr)
	w.cli(sec, "drain", "--undo", "--addr", addr)
	w.locked(func() { w.rec.Minor++ })
}

func (w *world) undrain() {
	for _, n := range w.well().Nodes {
		if n.Draining {
			w.fault(Fault{Name: "undo the drain of " + n.Name, Keeps: 79}, func() { w.command(79, "drain", n.Name, "--undo") })
		}
	}
}

func jitter(w *world) {
	w.fault(Fault{Name: "short pauses, moves and resets for 8 s", Brief: 500 * ms, Keeps: 50, Paused: true}, func() {
		w.streams(8*sec, w.shuffle, w.shuffle, func(r *rand.Rand) {
			pause(r.Int64N(pick(r, 20*ms, 150*ms)), pick(r, slices.Concat(w.nodes, w.procs)...))
			w.locked(func() { w.rec.Minor++ })
			sleep(r.Int64N(30 * ms))
		}, func(r *rand.Rand) {
			reset(pick(r, slices.Concat(w.nodes, w.procs)...))
			w.locked(func() { w.rec.Minor++ })
			sleep(r.Int64N(200 * ms))
		})
	})
	w.undrain()
}

func tempest(w *world) {
	w.fault(Fault{Name: "a storm of 10 s amid moves", All: true}, func() {
		w.streams(10*sec, w.shuffle, w.shuffle, func(r *rand.Rand) {
			n, other, d := r.IntN(len(w.nodes)), pick(r, w.nodes...), 300*ms+r.Int64N(1300*ms)
			h, how := w.nodes[n], pick(r, "pause", "pause", "mute", "deaf", "cut from one", "cut from the nodes", "cut from etcd", "kill", "power off")
			w.logf("  %s %s for %d ms", how, h.name, d/ms)
			t0 := now()
			switch how {
			case "pause":
				pause(d, h)
			case "power off":
				h.powerOff()
				sleep(d)
				h.boot()
				w.start(h)
			case "mute":
				w.cut(d, "ip saddr "+h.ip+" drop")
			case "deaf":
				w.cut(d, "ip daddr "+h.ip+" drop")
			case "cut from one":
				w.cut(d, fmt.Sprintf("ip saddr %s ip daddr %[1]s drop", set(h, other)))
			case "cut from the nodes":
				w.cut(d, fmt.Sprintf("ip saddr %s ip daddr %s drop\nip saddr %[2]s ip daddr %[1]s drop", h.ip, set(w.nodes...)))
			case "cut from etcd":
				w.cut(d, fmt.Sprintf("ip saddr %s tcp dport 7402-7403 drop\nip daddr %[1]s tcp dport 7402-7403 drop", h.ip))
			default:
				kill(h)
				w.start(h)
			}
			w.record(Fault{Name: how + " " + h.name, T0: t0, All: true})
			sleep(r.Int64N(600 * ms))
		})
	})
	w.undrain()
	w.rest()
}

func flickerNode(w *world) {
	n, d := w.r.IntN(len(w.nodes)), w.between(350*ms, 550*ms)
	how, rules := w.isolate(w.nodes[n])
	w.fault(Fault{Name: fmt.Sprintf("cut off %s for only %d ms: %s", w.role(n), d/ms, how), Brief: 500 * ms, Keeps: 50}, func() { w.cut(d, rules...) })
	w.rest()
}

func flickerClient(w *world) {
	h, d := pick(w.r, w.procs...), w.between(600*ms, 900*ms)
	how := pick(w.r, "drop", "ip protocol tcp reject with tcp reset")
	w.fault(Fault{Name: fmt.Sprintf("cut off %s for only %d ms: %s", h.name, d/ms, how), Lives: []int{h.life}, Brief: 500 * ms, Keeps: 49}, func() {
		w.cut(d, "ip saddr "+h.ip+" "+how, "ip daddr "+h.ip+" "+how)
	})
	w.rest()
}

func stallRaft(w *world) {
	d := w.between(sec, 4*sec)
	w.fault(Fault{Name: fmt.Sprintf("drop all of etcd's packets for %d ms", d/ms), Keeps: 56}, func() { w.cut(d, "tcp dport 7402-7403 drop") })
	w.rest()
}

func amnesia(w *world) {
	for i := range 4 {
		w.write(fmt.Sprint(budgetTables+i), 6+w.r.Int64N(50), w.anyNode())
	}
	drain(w)
	w.fault(Fault{Name: "each coordinator in turn loses its folder, and then all are killed", All: true}, func() {
		for _, i := range w.r.Perm(len(w.coordinators)) {
			h, disk := w.nodes[w.coordinators[i]], pick(w.r, "old", "old", "empty")
			w.logf("  kill %s, folder %s", h.name, disk)
			kill(h)
			w.swapFolder(h, disk)
			w.start(h)
			for end := now() + 30*sec; now() < end; sleep(10 * ms) {
				if out, _ := w.cli(3*sec, "status", "--addr", h.ip+":7400"); strings.Contains(out, ": ready\n") {
					break
				}
			}
			w.locked(func() { w.rec.Minor++ })
		}
		kill(w.nodes...)
		w.swapFolder(w.nodes[pick(w.r, w.coordinators...)], pick(w.r, "same", "old", "empty"))
		w.start(w.nodes...)
		sleep(3 * sec)
	})
	w.rest()
}

// shutdown stops all nodes at nearly the same time, whether or not they have finished starting.
func shutdown(w *world) {
	w.fault(Fault{Name: "SIGTERM to all nodes, five times", All: true, Spares: true}, func() {
		for range 5 {
			var all sync.WaitGroup
			spread, t0 := pick(w.r, 1, 20*ms, 300*ms, 2*sec), now()
			for _, h := range w.nodes {
				after := w.r.Int64N(spread)
				all.Go(func() { sleep(after); w.term(h) })
			}
			all.Wait()
			up := w.between(300*ms, pick(w.r, sec, 6*sec))
			w.logf("  stopped over %d ms, in %d ms; up for %d ms", spread/ms, (now()-t0)/ms, up/ms)
			w.locked(func() { w.rec.Minor++ })
			w.start(w.nodes...)
			sleep(up)
		}
	})
}

func stutter(w *world) {
	w.fault(Fault{Name: "a storm of stalled links for 8 s, amid moves", All: true, Spares: true}, func() {
		w.streams(8*sec, w.shuffle, func(r *rand.Rand) {
			var rules []string
			for range 3 {
				ends := []*host{pick(r, w.nodes...), pick(r, w.procs...)}
				if r.IntN(3) == 0 {
					slices.Reverse(ends)
				}
				rules = append(rules, fmt.Sprintf("ip saddr %s ip daddr %s drop", ends[0].ip, ends[1].ip))
			}
			w.cut(100*ms+r.Int64N(400*ms), rules...)
			w.locked(func() { w.rec.Minor += 3 })
		})
	})
	w.undrain()
}

func schism(w *world) {
	hosts, side, odd := slices.Concat(w.nodes, w.procs), map[*host]int{}, pick(w.r, w.nodes...)
	if w.sc.etcd {
		hosts = append(hosts, w.etcd)
	}
	apply := func() {
		var sides [3][]*host // the third reaches both
		for _, h := range hosts {
			sides[side[h]] = append(sides[side[h]], h)
		}
		if w.logf("  sides %s | %s", set(sides[0]...), set(sides[1]...)); sides[0] == nil || sides[1] == nil {
			w.filter()
		} else {
			w.filter(fmt.Sprintf("ip saddr %s ip daddr %s drop\nip saddr %[2]s ip daddr %[1]s drop", set(sides[0]...), set(sides[1]...)))
		}
	}
	for _, h := range hosts {
		if side[h] = pick(w.r, 0, 0, 1); h.name[0] == 'c' {
			side[h] = w.r.IntN(3)
		}
	}
	w.fault(Fault{Name: "a storm of 25 s in a split cluster", All: true}, func() {
		for end := now() + 25*sec; now() < end; sleep(w.between(0, 3*sec)) {
			apply()
			w.locked(func() { w.rec.Minor++ })
			switch h, p := pick(w.r, w.nodes...), w.r.IntN(6); {
			case p == 0:
				side[h] = 1 - side[h]
			case p == 1 && w.sc.etcd:
				side[w.etcd] = w.r.IntN(3)
			case p < 4 && !w.sc.etcd:
				to := w.nodes[w.spare()]
				h = w.nodes[pick(w.r, w.coordinators...)]
				_, err := w.cli(3*sec, "move-coordinator", h.name, to.ip+":7400", "--addr", to.ip+":7400")
				w.logf("  move the coordinator %s to %s: %.150v", h.name, to.name, err)
				if err == nil {
					w.coordinators[slices.Index(w.coordinators, slices.Index(w.nodes, h))] = slices.Index(w.nodes, to)
				}
			default:
				disk := "same"
				if h == odd {
					disk = pick(w.r, "old", "empty")
				}
				w.logf("  cycle the power of %s, folder %s", h.name, disk)
				h.powerOff()
				w.swapFolder(h, disk)
				h.boot()
				w.start(h)
			}
		}
		w.filter()
	})
	w.findCoordinators()
	w.rest()
}

func (w *world) findCoordinators() {
	if !w.sc.etcd {
		w.coordinators = nil
		for _, c := range w.well().Coordinators.Nodes {
			w.coordinators = append(w.coordinators, slices.IndexFunc(w.nodes, func(h *host) bool { return h.name == c.Name }))
		}
		w.logf("  the coordinators are %v", w.coordinators)
	}
}

func shuffles(w *world) {
	w.fault(Fault{Name: "shards keep moving for 4 s", Keeps: 79}, func() { w.streams(4*sec, w.shuffle) })
	w.undrain()
}

func watched(w *world) {
	look := func(r *rand.Rand) {
		w.cli(2*sec, pick(r, "waits", "locks", "status"), "--addr", pick(r, w.nodes...).ip+":7400")
		sleep(10 * ms)
	}
	steps := []func(*rand.Rand){w.shuffle, look, look}
	for _, h := range w.nodes {
		steps = append(steps, func(*rand.Rand) { w.scrape(h); sleep(3 * ms) })
	}
	w.fault(Fault{Name: "shards keep moving for 5 s, while every node is scraped and asked", Keeps: 79}, func() { w.streams(5*sec, steps...) })
	w.undrain()
}
