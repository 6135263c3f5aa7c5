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
