//go:build unix

package world

import (
	"errors"
	"testing"
	"time"

	"rowlock/internal/core/holder"
	"rowlock/internal/core/keyspace"
)

// A large Unlock leaves in batches. A call for its last key begins after the first of them, and so comes after the whole Unlock.
func TestACallThatBeginsDuringALargeUnlockKeepsItsKey(t *testing.T) {
	const count = 9000
	d := newBed(1, 10*time.Millisecond)
	x, keys := d.begin(d.Clients[0]), make([]keyspace.Key, count)
	for i := range keys {
		keys[i] = keyspace.Int(int64(i))
	}
	since, lock, unlock := x.Savepoint(), new(holder.Call), new(holder.Call)
	x.start(lock, lock.SetLock(64, 0, keyspace.Exclusive, false, keys), func(err error) { must(0, err) })
	d.run(time.Second)
	succeeded := 0
	succeeds := func(err error) { succeeded = must(succeeded+1, err) }
	x.start(unlock, unlock.SetUnlock(64, 0, since, keys), succeeds)
	d.run(time.Millisecond)
	x.lock(0, keyspace.Exclusive, count-1, succeeds)
	d.run(time.Second)

	rest, last, other := new(holder.Call), new(holder.Call), d.begin(d.Clients[1])
	other.start(rest, rest.SetLock(64, 0, keyspace.Exclusive, true, keys[:count-1]), succeeds)
	other.start(last, last.SetLock(64, 0, keyspace.Exclusive, true, keys[count-1:]), func(error) {})
	d.run(time.Second)
	if succeeded != 3 || !errors.Is(last.Err, holder.ErrConflict) {
		t.Errorf("%d calls of 3 succeeded, and another's TryLock of the key that was locked again got %v", succeeded, last.Err)
	}
}
