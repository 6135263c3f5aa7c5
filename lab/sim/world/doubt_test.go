//go:build unix

package world

import (
	"errors"
	"testing"
	"time"

	"rowlock/internal/core/holder"
	"rowlock/internal/core/keyspace"
)

// The answer to a rollback says that nothing is left in the shard. It is read after the owner's promise has ended, while a Release
// waits for the doubt to be over.
func TestARollbackThatEmptiesAShardInDoubtLeavesNoCallWaiting(t *testing.T) {
	t.Parallel()
	for seed := range uint64(10) { // what falls due during the pause comes in any order
		d := newBed(seed, time.Millisecond)
		client := d.Clients[0]
		x := d.begin(client)
		start := x.Savepoint()
		x.lock(0, keyspace.Exclusive, 1, func(error) {})
		d.run(100 * time.Millisecond)

		rollback, release := new(holder.Call), new(holder.Call)
		rollback.SetRollback(start)
		release.SetRelease()
		x.start(rollback, nil, func(error) {})
		client.After(0, func() { d.Pause(&client.Process, 600*time.Millisecond) })
		released := false
		x.start(release, nil, func(err error) { released = err == nil })
		d.run(5 * time.Second)
		if !released {
			t.Errorf("seed %d: Release did not return nil: %v", seed, release.Err)
		}
	}
}

// A transaction frees all that it has in a shard, and its client reads the answer only after a pause: in doubt, or so late that
// it must ask again. Later that shard is lost. By rule 18 the transaction carries on, unless it has locked something there since.
func TestAShardThatWasEmptiedInDoubtCanBeLost(t *testing.T) {
	t.Parallel()
	for _, pause := range []time.Duration{0, 600 * time.Millisecond, 2500 * time.Millisecond} {
		for variant := range uint64(8) { // it is also the seed, since what falls due during the pause comes in any order
			unlocks, locksAgain := variant&1 != 0, variant&2 != 0
			d := newBed(variant, time.Millisecond)
			client, node := d.AddClient(30*time.Second), d.Nodes[15]
			d.run(time.Second)
			x, table := d.begin(client), node.Owner.Stats(node.Clock()).Shards[0].Shard
			start, succeeded := x.Savepoint(), 0
			succeeds := func(err error) { succeeded = must(succeeded+1, err) }
			x.lock(table, keyspace.Exclusive, 1, succeeds)
			d.run(100 * time.Millisecond)

			free := new(holder.Call)
			if free.SetRollback(start); unlocks {
				must(0, free.SetUnlock(64, keyspace.Table(table), start, []keyspace.Key{keyspace.Int(1)}))
			}
			x.start(free, nil, succeeds)
			calls := 2
			if locksAgain {
				calls++
				client.After(10*time.Microsecond, func() { x.lock(table, keyspace.Exclusive, 2, succeeds) })
			}
			d.After(100*time.Microsecond, func() { d.Pause(&client.Process, pause) })
			d.run(4 * time.Second)
			d.Crash(&node.Process, false)
			d.run(5 * time.Second)
			err := client.Holder.Err(&x.Txn, client.Clock())
			if succeeded != calls || locksAgain && !errors.Is(err, holder.ErrAborted) || !locksAgain && err != nil {
				t.Errorf("a pause of %v, Unlock %v, another lock %v: %d calls of %d succeeded, and then Err is %v", pause, unlocks, locksAgain, succeeded, calls, err)
			}
			d.Close()
		}
	}
}

// Whatever the call and wherever it goes, it waits for a lease and no longer. Until it is made, the transaction keeps its lock.
func TestEveryCallGivesUpADoubtThatOutlastsTheLease(t *testing.T) {
	t.Parallel()
	const far, near, lease = 3, 4, 10 * time.Second
	key := []keyspace.Key{keyspace.Int(2)}
	for name, set := range map[string]func(*holder.Call, holder.Savepoint) error{
		"Lock": func(c *holder.Call, _ holder.Savepoint) error {
			return c.SetLock(64, far, keyspace.Exclusive, false, key)
		},
		"Lock nearby": func(c *holder.Call, _ holder.Savepoint) error {
			return c.SetLock(64, near, keyspace.Exclusive, false, key)
		},
		"Unlock":     func(c *holder.Call, since holder.Savepoint) error { return c.SetUnlock(64, far, since, key) },
		"RollbackTo": func(c *holder.Call, since holder.Savepoint) error { c.SetRollback(since); return nil },
		"Validate":   func(c *holder.Call, _ holder.Savepoint) error { c.SetValidate(); return nil },
	} {
		for _, roundTrip := range []time.Duration{1500 * time.Millisecond, 1700 * time.Millisecond} {
			d := newBed(1, time.Millisecond)
			client := d.AddClient(lease)
			d.run(time.Second)
			x, c, took, free := d.begin(client), new(holder.Call), Forever, false
			d.take(x, far, 1)
			d.slowRoute(client, far, roundTrip, Forever)
			if d.run(2 * lease); x.Cause() != nil {
				t.Fatalf("with round trips of %v, an idle transaction has ended with: %v", roundTrip, x.Cause())
			}
			began := d.Now
			x.start(c, set(c, x.Savepoint()), func(error) {
				took = d.Now - began
				x.release()
			})
			d.begin(d.Clients[1]).lock(far, keyspace.Exclusive, 1, func(err error) { free = err == nil })
			d.run(3 * lease)
			if failed := errors.Is(c.Err, holder.ErrAborted) || errors.Is(c.Err, holder.ErrUnavailable); !failed || took < lease || !free {
				t.Errorf("%s, with round trips of %v: after %v it returned %v; its key is free: %t", name, roundTrip, took, c.Err, free)
			}
			d.Close()
		}
	}
}

// Rule 17. Each doubt is shorter than the lease, though together they hold the call up for longer.
func TestACallOutlastsShortBreaksToOneOwnerAfterAnother(t *testing.T) {
	t.Parallel()
	d := newBed(1, time.Millisecond)
	x, tables, outcome := d.begin(d.Clients[0]), d.apart(9), errors.New("it has not returned")
	for _, table := range tables {
		d.take(x, table, 1)
	}
	for i, table := range tables[1:] {
		d.After(time.Duration(i)*300*time.Millisecond, func() { d.Partition(x.client.Host, d.etcd.shards[table].owner.node.Host, 950*time.Millisecond) })
	}
	d.run(600 * time.Millisecond)
	began, took := d.Now, Forever
	x.lock(tables[0], keyspace.Exclusive, 2, func(err error) { outcome, took = err, d.Now-began })
	if d.run(5 * time.Second); outcome != nil || took < holder.DefaultLease {
		t.Errorf("after %v, the call returned: %v", took, outcome)
	}
}

// Each owner is trusted only for a moment after its answer, and a call needs all of them to be trusted at one instant.
func TestACallEndsThoughItsOwnersAreInDoubtByTurns(t *testing.T) {
	t.Parallel()
	for roundTrip := 1020 * time.Millisecond; roundTrip <= 1200*time.Millisecond; roundTrip += 30 * time.Millisecond {
		d := newBed(1, time.Millisecond)
		client := d.AddClient(3 * time.Second)
		d.run(time.Second)
		x, tables, took := d.begin(client), d.apart(9), Forever
		for _, table := range tables {
			d.take(x, table, 1)
			d.run(23 * time.Millisecond) // so that the renewals are out of step
		}
		for _, table := range tables[1:] {
			d.Reroute(client.Host, d.etcd.shards[table].owner.node.Host, roundTrip)
		}
		d.run(5 * time.Second)
		began := d.Now
		x.lock(tables[0], keyspace.Exclusive, 2, func(error) { took = d.Now - began })
		if d.run(30 * time.Second); took == Forever {
			t.Errorf("with round trips of %v, the call still waits", roundTrip)
		}
		d.Close()
	}
}
