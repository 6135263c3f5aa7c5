//go:build unix

package world

import (
	"slices"
	"testing"
	"time"

	"rowlock/internal/core/keyspace"
)

// One client begins 1,000 transactions a second at a shard whose owner is lost.
func TestABacklogIsReplayedInOrderAndNotAllAtOnce(t *testing.T) {
	for name, lose := range map[string]func(*bed, *Node){
		"killed": func(d *bed, n *Node) { d.Crash(&n.Process, false) },
		"paused": func(d *bed, n *Node) { d.Pause(&n.Process, time.Hour) },
	} {
		t.Run(name, func(t *testing.T) {
			const count = 6000
			d := newBed(1, time.Millisecond)
			d.slowFailovers()
			node := d.Nodes[0]
			table, lost := node.Owner.Stats(node.Clock()).Shards[0].Shard, d.Now
			lose(d, node)
			granted := make([]time.Duration, count)
			for i := range granted {
				txn := d.begin(d.Clients[0])
				txn.lock(table, keyspace.Exclusive, i, func(err error) {
					if granted[i] = d.Now; err != nil {
						t.Errorf("call %d: %v", i, err)
					}
					txn.release()
				})
				d.run(time.Millisecond)
			}
			end := d.Now
			d.run(10 * time.Millisecond)

			if !slices.IsSorted(granted) || granted[0] < lost+2*time.Second || granted[count-1] < end-time.Millisecond {
				t.Fatalf("the grants are missing or out of order: the first %v after the fault, the last %v", granted[0]-lost, granted[count-1]-lost)
			}
			for i := 100; i < count; i++ {
				if took := granted[i] - granted[i-100]; took < 20*time.Millisecond {
					t.Fatalf("what came in 100 ms went in %v, up to call %d", took, i)
				}
			}
		})
	}
}

// Calls that stand in a queue get no reply, so only ticks move a backlog of them. Its owner is idle all the while.
func TestABacklogOfCallsThatWaitKeepsUp(t *testing.T) {
	for name, gap := range map[string]time.Duration{"a burst": time.Microsecond, "a stream": 200 * time.Microsecond} {
		t.Run(name, func(t *testing.T) {
			d := newBed(1, time.Millisecond)
			client := d.Clients[0]
			d.begin(d.Clients[1]).lock(0, keyspace.Exclusive, 0, func(error) {})
			d.run(10 * time.Millisecond)
			ended := 0
			for i := range 15_000 {
				// The first 3,000 are enough to fill the window.
				client.After(time.Duration(i)*time.Nanosecond+time.Duration(max(i-3000, 0))*gap, func() {
					d.begin(client).lock(0, keyspace.Shared, 0, func(error) { ended++ })
				})
			}
			d.run(12_000 * gap)

			began, took := d.Now, time.Duration(0)
			d.begin(client).lock(0, keyspace.Exclusive, 1, func(err error) {
				if took = d.Now - began; err != nil {
					t.Error(err)
				}
			})
			if d.run(10 * time.Second); ended > 0 || took == 0 || took > 250*time.Millisecond {
				t.Fatalf("%d waiters were refused, and a call for a free key took %v", ended, took)
			}
		})
	}
}
