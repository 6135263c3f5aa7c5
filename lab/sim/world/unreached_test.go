//go:build unix

package world

import (
	"fmt"
	"testing"
	"time"

	"rowlock/internal/core/keyspace"
	"rowlock/internal/core/lease"
)

// The owner's lease outlasts the client's. After 2 s it is back, and after 5 s it has been replaced.
func TestAnOwnerDoesNotBlameItsOwnAbsenceOnAMirroredTransaction(t *testing.T) {
	for name, fault := range map[string]func(*bed, *Node, time.Duration){
		"paused": func(d *bed, n *Node, away time.Duration) { d.Pause(&n.Process, away) },
		"cut":    func(d *bed, n *Node, away time.Duration) { d.Partition(n.Host, ^n.Host, away) },
		"deaf":   func(d *bed, n *Node, away time.Duration) { d.Deafen(^n.Host, n.Host, away) },
	} {
		for _, away := range []time.Duration{2 * time.Second, 5 * time.Second} {
			t.Run(fmt.Sprint(name, " for ", away), func(t *testing.T) {
				d := newBed(1, time.Millisecond)
				d.SetLease(lease.Max)
				live, dead := d.begin(d.AddClient(d.Clients[0].Lease)), d.begin(d.AddClient(d.Clients[0].Lease))
				d.nameStandbys()
				live.Durable, dead.Durable = true, true
				d.take(live, 0, 1)
				d.take(dead, 0, 2)
				d.Crash(&dead.client.Process, true)
				fault(d, d.etcd.shards[0].owner.node, away)
				d.run(away + 1200*time.Millisecond)
				if live.Cause() != nil || d.canTake(0, keyspace.Int(1)) {
					t.Errorf("the live client has lost its key: %v", live.Cause())
				}
				if !d.canTake(0, keyspace.Int(2)) {
					t.Error("the dead client still has its key")
				}
			})
		}
	}
}

// cutOffWithItsOwner is as when their zone is lost. The owner has the client's wait for live, but can tell nobody.
func cutOffWithItsOwner() (d *bed, live *txn) {
	d = newBed(1, time.Millisecond)
	d.nameStandbys()
	lost, live := d.begin(d.Clients[0]), d.begin(d.Clients[1])
	lost.Durable, live.Durable = true, true
	d.take(lost, 0, 1)
	d.take(live, 0, 2)
	zone := lost.client.Host | d.etcd.shards[0].owner.node.Host
	d.Partition(zone, ^zone, time.Minute)
	lost.lock(0, keyspace.Exclusive, 2, ignore)
	return d, live
}

func TestACycleEndsInTimeThoughAMirroredMemberIsCutOffWithItsOwner(t *testing.T) {
	d, live := cutOffWithItsOwner()
	d.wantCycleEnded(t, live, 0, 1)
}
