//go:build unix

package world

import (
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
