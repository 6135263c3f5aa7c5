//go:build unix

package world

import (
	"flag"

	"rowlock/internal/deadlock"
)

var snapshotEvery = flag.Duration("snapshots", 0, "find cycles with detectors instead of probes, with a snapshot this often")

// startDetectors runs a detector on each of the first three nodes. Every node sends them its snapshots, unless it has no waits.
func (d *bed) startDetectors() {
	hosts, detectors := d.Nodes[:3], []*deadlock.Detector{}
	for _, host := range hosts {
		detector := deadlock.NewDetector(len(d.Nodes))
		detectors = append(detectors, detector)
		d.every(host, func() {
			detector.Victims(func(owner int, victim deadlock.Sighting) {
				n := d.Nodes[owner]
				d.messages, d.bytes = d.messages+1, d.bytes+len(victim.Append(nil))
				d.Post(&host.Process, &n.Process, func() { n.Owner.Fail(victim, n.Clock()) })
			})
		})
	}
	for owner, n := range d.Nodes {
		n.Owner.NoProbes = true
		empty := true
		d.every(n, func() {
			snapshot := n.Owner.OldWaits(n.Clock())
			for i, host := range hosts {
				if !empty || len(snapshot) > 0 {
					d.messages, d.bytes = d.messages+1, d.bytes+len(snapshot)
					d.Post(&n.Process, &host.Process, func() { detectors[i].Take(owner, snapshot) })
				}
			}
			empty = len(snapshot) == 0
		})
	}
}

func (d *bed) every(n *Node, f func()) {
	var tick func()
	tick = func() {
		f()
		n.After(*snapshotEvery, tick)
	}
	n.After(d.Between(0, *snapshotEvery), tick)
}
