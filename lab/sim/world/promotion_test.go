//go:build unix

package world

import (
	"testing"
	"time"

	"rowlock/internal/core/keyspace"
)

// nameStandbys gives every shard one, now and after each loss.
func (d *bed) nameStandbys() {
	d.etcd.After(0, d.etcd.proposeStandbys)
	d.run(time.Second)
}

func TestASettlementOutlivesItsOwnerAndItsCallWaits(t *testing.T) {
	for name, fault := range map[string]func(*bed, *Node){
		"pause of a second": func(d *bed, n *Node) { d.Pause(&n.Process, time.Second) },
		"kill":              func(d *bed, n *Node) { d.Crash(&n.Process, false) },
		"cut":               func(d *bed, n *Node) { d.Partition(n.Host, ^n.Host, time.Minute) },
	} {
		t.Run(name, func(t *testing.T) {
			d := newBed(1, time.Millisecond)
			d.nameStandbys()
			settlement := d.settle(0)
			for loss := 1; loss <= 2; loss++ {
				fault(d, d.etcd.shards[0].owner.node)
				granted := false
				settlement.lock(0, keyspace.Exclusive, -loss, func(err error) { granted = err == nil })
				d.run(4 * time.Second)
				if !granted || d.failovers() != loss || d.canTake(0, keyspace.Int(-1)) {
					t.Fatalf("after %d failovers, granted: %t; it has ended with %v", d.failovers(), granted, settlement.Cause())
				}
			}
		})
	}
}
