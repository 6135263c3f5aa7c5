//go:build unix

package world

import (
	"slices"
	"testing"
	"time"

	"rowlock/internal/core/deadlock"
	"rowlock/internal/core/holder"
	"rowlock/internal/core/keyspace"
	"rowlock/internal/net/wire"
)

// settle has a transaction lock as many rows of a table as make it a settlement.
func (d *bed) settle(table int) *txn {
	t := d.begin(d.Clients[1])
	for batch := range int64(12) {
		var keys []keyspace.Key
		for row := range int64(1000) {
			keys = append(keys, keyspace.Int(1000+1000*batch+row))
		}
		c := new(holder.Call)
		t.start(c, c.SetLock(64, keyspace.Table(table), keyspace.Exclusive, false, keys), func(error) {})
		d.run(10 * time.Millisecond)
	}
	d.run(time.Second)
	return t
}

func (d *bed) failovers() int {
	return len(slices.DeleteFunc(slices.Clone(d.Faults), func(f *Fault) bool { return f.Kind != Failover }))
}

// Each seed strikes at another point between two renewals.
func TestLostShardsAreBackInTime(t *testing.T) {
	t.Parallel()
	kill := func(d *bed, n *Node) { d.Crash(&n.Process, false) }
	cutPower := func(d *bed, n *Node) { d.Crash(&n.Process, true) }
	for _, c := range []struct {
		name       string
		fail       func(*bed, *Node)
		owners     int
		settlement bool
		within     time.Duration
	}{
		{"killed", kill, 1, false, 600 * time.Millisecond},
		{"without power", cutPower, 1, false, time.Second},
		{"half of all without power", cutPower, 8, false, time.Second},
		{"cut off", func(d *bed, n *Node) { d.Partition(n.Host, ^n.Host, time.Hour) }, 1, false, time.Second},
		{"deaf", func(d *bed, n *Node) { d.Deafen(^n.Host, n.Host, time.Hour) }, 1, false, 2 * time.Second},
		{"killed with a settlement", kill, 1, true, 2 * time.Second},
		{"without power, with a settlement", cutPower, 1, true, 2 * time.Second},
	} {
		for seed := range uint64(5) {
			d := newBed(seed, time.Millisecond)
			d.run(d.Between(0, 100*time.Millisecond))
			if c.settlement {
				d.settle(0)
			}
			began, waiting := d.Now, c.owners
			for table, n := range d.Nodes[:c.owners] {
				c.fail(d, n)
				d.begin(d.Clients[0]).lock(table, keyspace.Exclusive, 0, func(err error) {
					waiting--
					if err != nil || d.Now-began > c.within {
						t.Errorf("%s, seed %d: %v after %v", c.name, seed, err, d.Now-began)
					}
				})
			}
			d.run(4 * time.Second)
			if waiting > 0 || d.failovers() != c.owners {
				t.Errorf("%s, seed %d: %d still wait, after %d failovers", c.name, seed, waiting, d.failovers())
			}
		}
	}
}

func TestShortTroubleAbortsNobody(t *testing.T) {
	t.Parallel()
	for _, c := range []struct {
		name       string
		trouble    func(*bed)
		settlement bool
	}{
		{"an owner pauses for 300 ms", func(d *bed) { d.Pause(&d.Nodes[0].Process, 300*time.Millisecond) }, false},
		{"an owner pauses past its lease", func(d *bed) { d.Pause(&d.Nodes[0].Process, 600*time.Millisecond) }, false},
		{"a client pauses for a second", func(d *bed) { d.Pause(&d.Clients[0].Process, time.Second) }, false},
		{"etcd stalls for five minutes", func(d *bed) { d.LoseQuorum(5 * time.Minute); d.run(5 * time.Minute) }, true},
		{"every coordinator restarts", func(d *bed) { d.RestartCoordinators(3, 100*time.Millisecond) }, false},
		{"a coordinator is moved", func(d *bed) { d.MoveCoordinator(time.Second) }, false},
	} {
		d := newBed(1, time.Millisecond)
		held := []*txn{d.begin(d.Clients[0])}
		held[0].lock(0, keyspace.Exclusive, 0, func(error) {})
		d.run(time.Second)
		if c.settlement {
			held = append(held, d.settle(0))
		}
		c.trouble(d)
		d.run(4 * time.Second)
		for _, txn := range held {
			if !txn.Trusted(txn.client.Clock()) || d.failovers() > 0 {
				t.Errorf("%s: %d failovers, and a holder has ended with %v", c.name, d.failovers(), txn.Cause())
			}
		}
	}
}

// No reply can be believed at the default lease, so the owner must take a longer one.
func TestAClientFarAwayIsServed(t *testing.T) {
	t.Parallel()
	d := newBed(1, time.Millisecond)
	far, granted := d.Clients[0], 0
	d.Slow(far.Host, Everyone, 500*time.Millisecond, time.Hour)
	for key := range 20 {
		txn := d.begin(far)
		txn.lock(0, keyspace.Exclusive, key, func(err error) {
			if err == nil {
				granted++
			}
			txn.release()
		})
		d.run(500 * time.Millisecond)
	}
	d.run(3 * time.Second)
	if granted < 20 {
		t.Errorf("%d of 20 calls were granted", granted)
	}
}

// A kill takes back the locks of a client that is cut off, though that client's own lease is longer.
// The shard's next promise then says nothing about them.
func TestAPromiseEndsNoDoubtOnceTheLocksMayBeGone(t *testing.T) {
	t.Parallel()
	d := newBed(1, time.Millisecond)
	away := d.AddClient(time.Minute)
	d.run(time.Second)
	held, taken := d.begin(away), false
	held.lock(0, keyspace.Exclusive, 0, func(error) {})
	d.run(100 * time.Millisecond)
	d.Partition(away.Host, ^away.Host, 6*time.Second)
	n := d.Nodes[0]
	n.After(0, func() { n.Owner.Kill(deadlock.TxnID{Client: away.Holder.ID(), Seq: held.Seq}, "killed", n.Clock()) })
	d.begin(d.Clients[0]).lock(0, keyspace.Exclusive, 0, func(err error) { taken = err == nil })
	for end := d.Now + 10*time.Second; d.Now < end; d.Step() {
		if taken && held.Trusted(away.Clock()) {
			t.Fatal("it trusts a lock that another has been granted")
		}
	}
	if !taken || held.Cause() == nil {
		t.Errorf("the lock was taken: %v, and its first holder has ended with %v", taken, held.Cause())
	}
}

// The client dies while the shard is being copied.
func TestADeadClientsLocksOutlastALongMoveByItsLeaseAlone(t *testing.T) {
	t.Parallel()
	d := newBed(1, time.Millisecond)
	dead, table := d.Clients[0], 0
	d.begin(dead).lock(table, keyspace.Exclusive, 0, ignore)
	d.run(10 * time.Millisecond)
	d.MoveSlowly(time.Second, table, d.Nodes[1], func(_, _ *Node) {})
	d.run(500 * time.Millisecond)
	d.Crash(&dead.Process, true)

	opened, freed := Forever, Forever
	d.begin(d.Clients[1]).lock(table, keyspace.Exclusive, 1, func(err error) { opened = must(d.Now, err) })
	d.begin(d.Clients[1]).lock(table, keyspace.Exclusive, 0, func(err error) { freed = must(d.Now, err) })
	d.run(5 * time.Second)
	if lasted := freed - opened; lasted < dead.Lease-100*time.Millisecond || lasted > dead.Lease+200*time.Millisecond {
		t.Errorf("its lock lasted %v after the move, under a lease of %v", lasted, dead.Lease)
	}
}

// The client is cut off before, during or after the move, and may have been renewed up to its last instant.
func TestALongMoveNeitherShortensNorLengthensALease(t *testing.T) {
	t.Parallel()
	const table, freezeAt, underWay = 0, 500 * time.Millisecond, 600 * time.Millisecond
	for cut := 100 * time.Millisecond; cut <= freezeAt+underWay+200*time.Millisecond; cut += 100 * time.Millisecond {
		d := newBed(1, time.Millisecond)
		away := d.Clients[0]
		held := d.begin(away)
		d.take(held, table, 0)
		d.After(freezeAt, func() { d.MoveSlowly(underWay, table, d.Nodes[1], func(_, _ *Node) {}) })
		d.run(cut)
		d.Partition(away.Host, ^away.Host, time.Minute)
		since, granted := d.Now, false
		d.begin(d.Clients[1]).lock(table, keyspace.Exclusive, 0, func(err error) { granted = must(true, err) })
		for !granted {
			d.Step()
		}
		if lasted := d.Now - since; held.Trusted(away.Clock()) || lasted < away.Lease-wire.RenewEvery || lasted > away.Lease+100*time.Millisecond {
			t.Errorf("cut off at %v, its lock lasted %v, and it has ended with %v", cut, lasted, held.Cause())
		}
	}
}

func TestFortyMovesInARowNeitherShortenALeaseNorAddUp(t *testing.T) {
	t.Parallel()
	const table = 0
	d := newBed(1, time.Millisecond)
	away := d.Clients[0]
	held := d.begin(away)
	d.take(held, table, 0)
	d.Partition(away.Host, ^away.Host, time.Minute)
	since, granted := d.Now, false
	d.begin(d.Clients[1]).lock(table, keyspace.Exclusive, 0, func(err error) { granted = must(true, err) })
	for i := range 40 {
		d.Move(table, d.Nodes[4+i%2], func(_, _ *Node) {})
		d.run(20 * time.Millisecond)
	}
	for !granted {
		d.Step()
	}
	if lasted := d.Now - since; held.Cause() == nil || lasted < away.Lease || lasted > away.Lease+300*time.Millisecond {
		t.Errorf("its lock lasted %v, and it has ended with %v", lasted, held.Cause())
	}
}

// Rule 17. The freeze finds the client as silent as a dead one.
func TestAPauseOfASecondCostsNoLockInALongMove(t *testing.T) {
	t.Parallel()
	const table, freezeAt, underWay = 0, time.Second, 600 * time.Millisecond
	for paused := 50 * time.Millisecond; paused <= freezeAt+underWay+100*time.Millisecond; paused += 110 * time.Millisecond {
		d := newBed(1, time.Millisecond)
		held := d.begin(d.Clients[0])
		d.take(held, table, 0)
		d.After(freezeAt, func() { d.MoveSlowly(underWay, table, d.Nodes[1], func(_, _ *Node) {}) })
		d.run(paused)
		d.Pause(&held.client.Process, wire.LongestBreak)
		if d.run(3 * time.Second); !held.Trusted(held.client.Clock()) || d.etcd.shards[table].owner.node != d.Nodes[1] {
			t.Errorf("paused at %v, it has ended with %v", paused, held.Cause())
		}
	}
}

// The oracle excuses a call that fails while a recovery lasts, and none after it. So a recovery must end as its shards are back.
func TestARecoveryLastsUntilItsShardsAreBack(t *testing.T) {
	t.Parallel()
	for _, pause := range []time.Duration{0, 500 * time.Millisecond, 4 * time.Second} {
		d := newBed(1, time.Millisecond)
		d.LoseQuorum(pause)
		d.Recover(true)
		recovery := d.Faults[len(d.Faults)-1]
		for slices.Contains(d.etcd.latest, 1) {
			d.Step()
		}
		if left := recovery.To - d.Now; left < 0 || left > 1200*time.Millisecond {
			t.Errorf("with etcd paused for %v, the shards are back %v before the recovery is taken to end", pause, left)
		}
	}
}

// The oracle excuses a call that fails while a restart of the coordinators holds up a failover, and none after it.
func TestARestartOfTheCoordinatorsLastsUntilLostShardsAreBack(t *testing.T) {
	t.Parallel()
	for _, pause := range []time.Duration{0, 500 * time.Millisecond, 4 * time.Second} {
		d := newBed(1, time.Millisecond)
		d.LoseQuorum(pause)
		d.RestartCoordinators(3, 10*time.Millisecond)
		restart := d.Faults[len(d.Faults)-1]
		d.Crash(&d.etcd.shards[0].owner.node.Process, true)
		for d.etcd.latest[0] == 1 {
			d.Step()
		}
		if left := restart.To - d.Now; left < 0 || left > 200*time.Millisecond {
			t.Errorf("with etcd paused for %v, the shard is back %v before the restart is taken to end", pause, left)
		}
	}
}

// Rules 4.7 and 22.2. The call that waits is sent again to the next owner, which must know that the lock in its way is long.
func TestALongWaitHoldsUpNobodyOnItsOtherKeysJustAfterAMove(t *testing.T) {
	t.Parallel()
	const table = 3
	d := newBed(1, time.Millisecond)
	both := new(holder.Call)
	d.take(d.begin(d.Clients[0]), table, 1)
	d.begin(d.Clients[1]).start(both, both.SetLock(64, table, keyspace.Exclusive, false, consecutive(1, 2)), ignore)
	d.run(time.Second)
	from := d.etcd.shards[table].owner.node
	d.Move(table, d.Nodes[(slices.Index(d.Nodes, from)+1)%len(d.Nodes)], func(_, _ *Node) {})
	for d.etcd.shards[table].owner.node == from {
		d.Step()
	}
	if d.run(30 * time.Millisecond); !d.canTake(table, keyspace.Int(2)) {
		t.Error("the waiting call has reserved its other key")
	}
}
