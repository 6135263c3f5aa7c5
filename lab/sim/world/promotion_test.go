//go:build unix

package world

import (
	"testing"
	"time"

	"rowlock/internal/core/holder"
	"rowlock/internal/core/keyspace"
	"rowlock/internal/net/wire"
)

// nameStandbys gives every shard one, now and after each loss.
func (d *bed) nameStandbys() {
	d.Standbys = true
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

// The promotion starts the dead client's lease anew, so that would end the cycle only 1.5 s after the failover.
func TestACycleThroughADeadClientEndsInTimeThoughItsShardFailsOver(t *testing.T) {
	d := newBed(1, time.Millisecond)
	d.nameStandbys()
	dead, live := d.begin(d.Clients[0]), d.begin(d.Clients[1])
	dead.Durable, live.Durable = true, true
	d.take(dead, 0, 1)
	d.take(live, 0, 2)
	both := new(holder.Call)
	dead.start(both, both.SetLockAll(64, []holder.Request{exclusively(0, consecutive(2, 1)), {Mode: keyspace.Shared, Keys: consecutive(3, 1)}}), ignore)
	d.run(10 * time.Millisecond)
	d.Crash(&dead.client.Process, true)
	d.Crash(&d.etcd.shards[0].owner.node.Process, true)
	d.wantCycleEnded(t, live, 0, 1)
}

func TestAFailoverHidesNoCycleThroughAPausedClientWithALongLease(t *testing.T) {
	failOverUnderAPausedWaiter(t, time.Second)
}

func TestACycleEndsInTimeThoughAnOwnerAndThenAShortWaitersClientFail(t *testing.T) {
	failOverUnderAPausedWaiter(t, 0)
}

func failOverUnderAPausedWaiter(t *testing.T, after time.Duration) {
	d := newBed(1, time.Millisecond)
	paused := d.begin(d.AddClient(time.Minute))
	d.nameStandbys()
	tables, live := d.apart(2), d.begin(d.Clients[0])
	live.Durable = true
	d.take(paused, tables[0], 1)
	d.take(live, tables[1], 1)
	paused.lock(tables[1], keyspace.Exclusive, 1, ignore)
	d.run(10 * time.Millisecond)
	d.Pause(&paused.client.Process, 20*time.Second)
	d.run(after)
	d.Crash(&d.etcd.shards[tables[1]].owner.node.Process, false)
	d.run(2 * time.Second)
	d.wantCycleEnded(t, live, tables[0], 1)
}

// The promotion takes 1.1 s, the longest that rule 12.3 covers. So there is no time left for all of a victim's grace.
func TestADeadVictimsGraceRunsWhileItsShardIsAway(t *testing.T) {
	d := newBed(1, time.Millisecond)
	d.SetLease(time.Second)
	d.nameStandbys()
	live, dead := d.begin(d.Clients[0]), d.begin(d.Clients[1])
	dead.Durable, live.Durable = true, true
	d.take(dead, 0, 1)
	d.take(live, 0, 2)
	dead.lock(0, keyspace.Exclusive, 2, ignore)
	d.run(10 * time.Millisecond)
	d.Crash(&dead.client.Process, true)
	d.Crash(&d.etcd.shards[0].owner.node.Process, true)
	d.wantCycleEnded(t, live, 0, 1)
}

func TestACycleEndsInTimeThoughAClientPausesJustAfterItsTriesHaveLeft(t *testing.T) {
	d := newBed(1, time.Millisecond)
	paused := d.begin(d.AddClient(time.Minute))
	d.run(time.Second)
	tables, live := d.apart(2), d.begin(d.Clients[0])
	d.take(paused, tables[0], 0)
	d.take(paused, tables[1], 0)
	d.take(live, tables[1], 1)
	both, one := new(holder.Call), consecutive(1, 1)
	paused.start(both, both.SetLockAll(64, []holder.Request{exclusively(keyspace.Table(tables[0]), one), exclusively(keyspace.Table(tables[1]), one)}), ignore)
	d.After(time.Microsecond, func() { d.Pause(&paused.client.Process, 20*time.Second) })
	d.run(10 * time.Millisecond)
	d.wantCycleEnded(t, live, tables[0], 0)
}

// wantCycleEnded has a transaction close one by asking for a key.
func (d *bed) wantCycleEnded(t *testing.T, member *txn, table, key int) {
	t.Helper()
	returned := false
	member.lock(table, keyspace.Exclusive, key, func(error) { returned = true })
	if d.run(wire.CycleBound); !returned {
		t.Error("the cycle still stands")
	}
}

func TestAnOwnerThatWakesDuringItsFailoverDoesNotProlongIt(t *testing.T) {
	for pause := 650 * time.Millisecond; pause < 900*time.Millisecond; pause += 4 * time.Millisecond {
		d := newBed(1, 10*time.Millisecond)
		d.nameStandbys()
		d.run(2 * time.Second)
		s := d.etcd.shards[0]
		d.Pause(&s.owner.node.Process, pause)
		if d.run(1500 * time.Millisecond); s.owner.ended && d.etcd.latest[0] == s.Epoch {
			t.Fatalf("after a pause of %v the shard is still away at 1.5 s", pause)
		}
	}
}
