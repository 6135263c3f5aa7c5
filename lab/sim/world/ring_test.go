//go:build unix

package world

import (
	"testing"
	"time"

	"rowlock/internal/net/wire"
)

func TestARingHasOneVictimThoughItsShardsMove(t *testing.T) {
	t.Parallel()
	for seed := range uint64(20) {
		d := newBed(seed, time.Millisecond)
		d.ring(2+int(seed), func(_ []*txn, tables []int) {
			for _, table := range tables {
				d.Move(table%d.Shards, d.Nodes[d.Rand.IntN(len(d.Nodes))], func(_, _ *Node) {})
			}
		})
		d.run(wire.CycleBound + time.Second)
		if len(d.broken) != 1 || d.broken[0] > wire.CycleBound {
			t.Errorf("seed %d: calls failed after %v", seed, d.broken)
		}
		for _, c := range d.Clients {
			if open := c.Holder.Open(); open != 0 {
				t.Errorf("seed %d: %s has %d transactions open", seed, c.Name, open)
			}
		}
	}
}
