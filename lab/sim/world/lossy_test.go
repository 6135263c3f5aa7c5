//go:build unix

package world

import (
	"fmt"
	"testing"
	"time"
)

// lose has the link of n lose packets for so long. To each peer that is a series of silences, as TCP backs off.
func (d *bed) lose(n *Node, length time.Duration) {
	peers := []Hosts{Etcd}
	for _, other := range d.Nodes {
		if other != n {
			peers = append(peers, other.Host)
		}
	}
	for _, peer := range peers {
		for at := d.Between(0, time.Second); at < length; at += d.Between(0, time.Second) {
			silence, ends := 200*time.Millisecond<<d.Rand.IntN(4), [2]Hosts{n.Host, peer}
			if peer == Etcd { // which stands for several coordinators, of which a majority will do
				silence /= 4
			}
			from := d.Rand.IntN(2)
			d.After(at, func() { d.Deafen(ends[from], ends[1-from], silence) })
			at += silence
		}
	}
}

func TestPreparedLocksOutliveANodeThatLosesPacketsAndThenFails(t *testing.T) {
	for seed := uint64(1); seed <= *relaySeeds; seed++ {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			r := newRelay(t, seed)
			tables := []int{0, 1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 11}
			r.prepared(r.Clients[1], "x", tables...)
			bad, length := r.Nodes[r.Rand.IntN(len(r.Nodes))], r.Between(0, 5*time.Second)
			r.lose(bad, length)
			for range r.Rand.IntN(8) {
				r.After(r.Between(0, length), func() {
					r.Move(r.Rand.IntN(len(tables)), r.Nodes[r.Rand.IntN(len(r.Nodes))], func(_, _ *Node) {})
				})
			}
			r.run(length)
			r.Crash(&bad.Process, r.OneIn(2))
			r.run(6 * time.Second)
			if free := r.freeOf(tables); free > 0 {
				t.Errorf("a rival was granted %d of the prepared keys", free)
			}
		})
	}
}
