//go:build unix

package world

import (
	"slices"
	"testing"
	"time"

	"rowlock/internal/keyspace"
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
