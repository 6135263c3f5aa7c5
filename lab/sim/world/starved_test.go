package world

import (
	"testing"
	"time"

	"rowlock/internal/core/keyspace"
	"rowlock/internal/net/wire"
)

// Every node has stood still twice, and so has the longest lease that it takes by itself. The victim's client hears no verdict.
func TestACycleEndsInTimeThoughAStarvedOwnerFails(t *testing.T) {
	for name, fail := range map[string]func(*bed, *Node){
		"killed": func(d *bed, n *Node) { d.Crash(&n.Process, false) },
		"paused": func(d *bed, n *Node) { d.Pause(&n.Process, time.Minute) },
		"deaf":   func(d *bed, n *Node) { d.Deafen(^n.Host, n.Host, time.Minute) },
	} {
		t.Run(name, func(t *testing.T) {
			for phase := range 5 {
				d := newBed(1, time.Millisecond)
				deaf := d.begin(d.AddClient(time.Minute))
				d.nameStandbys()
				for range 2 {
					for _, n := range d.Nodes {
						d.Pause(&n.Process, 400*time.Millisecond)
					}
					d.run(time.Second)
				}
				tables, live := d.apart(2), d.begin(d.Clients[0])
				deaf.Durable, live.Durable, live.Priority = true, true, 1
				d.take(deaf, tables[0], 1)
				d.take(live, tables[1], 1)
				d.run(time.Duration(phase) * 20 * time.Millisecond)
				fail(d, d.etcd.shards[tables[1]].owner.node)
				deaf.lock(tables[1], keyspace.Exclusive, 1, ignore)
				d.OnOrder = func(n *Node, o *wire.Order) {
					if o.Step == wire.Order_CUT {
						d.Deafen(n.Host, deaf.client.Host, time.Minute)
					}
				}
				d.wantCycleEnded(t, live, tables[0], 1)
			}
		})
	}
}
