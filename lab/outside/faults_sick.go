//go:build linux

package main

import (
	"fmt"
	"math/rand/v2"
)

// This file has the faults of a node that runs, but limps.

// sicken makes a node lose packets or stutter until it has had time to give up its shards. The node may then be stopped, or another killed.
func sicken(how, then string) func(*world) {
	return func(w *world) {
		n := w.r.IntN(len(w.nodes))
		h, other := w.nodes[n], (n+1+w.r.IntN(len(w.nodes)-1))%len(w.nodes)
		f := Fault{Name: fmt.Sprintf("%s %s for 10 s, and then %s", w.role(n), how, then), Gateways: []int{n}, Brief: 500 * ms, Keeps: 160}
		f.All = then == "another is killed" // the shards have moved, so it is not known which that one has
		w.fault(f, func() {
			if how == "stutters" {
				w.streams(10*sec, func(*rand.Rand) { pause(50*ms, h); sleep(20 * ms) })
			} else {
				w.filter(fmt.Sprintf("ip saddr %s numgen random mod 100 < 2 drop\nip daddr %[1]s numgen random mod 100 < 2 drop", h.ip))
				sleep(10 * sec)
			}
			out, _ := w.cli(3*sec, "status", "--addr", w.nodes[other].ip+":7400")
			w.logf("%s", out)
			switch then {
			case "it is restarted":
				w.term(h)
				w.start(h)
			case "another is killed":
				kill(w.nodes[other])
				sleep(3 * sec)
				w.start(w.nodes[other])
			}
			w.filter()
		})
		w.rest(n, other)
	}
}

func sicknesses() func(*world) {
	return oneOf(sicken("loses packets", "it is restarted"), sicken("stutters", "it is well"), sicken("loses packets", "another is killed"))
}
