//go:build unix && !race

package world

import (
	"errors"
	"testing"
	"time"

	"rowlock/internal/core/holder"
	"rowlock/internal/core/keyspace"
	"rowlock/lab/suite"
)

// These scenes show where a rule of the contract states an exception that is a known issue.

// Rule 10.3. The call steps aside just once, for the range over its first key. Others pass it at its second.
func TestACallThatHasSteppedAsideOnceHoldsUpNoKeyOutsideTheRange(t *testing.T) {
	t.Parallel()
	d := newBed(1, time.Millisecond)
	d.begin(d.Clients[1]).lockRange(3, keyspace.Shared, 100, 110, ignore)
	d.run(5 * time.Millisecond)
	d.begin(d.Clients[0]).launch(lockAllOf(exclusively(3, []keyspace.Key{keyspace.Int(105), keyspace.Int(505), keyspace.Int(900)})))
	d.run(5 * time.Millisecond)
	for range 64 {
		reader := d.begin(d.Clients[2])
		reader.lockRange(3, keyspace.Shared, 500, 510, func(error) { reader.release() })
	}
	if d.run(20 * time.Millisecond); !d.canTake(3, keyspace.Int(900)) {
		t.Error("key 900 is blocked, though it lies outside every range")
	}
}

// Rule 13.2. The owner is cut off from the standby, and confirms the withdrawal before it fails.
func TestAMirroredWaitWhoseWithdrawalItsOwnerHasHeardMakesNoVictim(t *testing.T) {
	d := newBedWithStandbys()
	tables, waiter, weaker := d.apart(2), d.begin(d.Clients[0]), d.begin(d.Clients[1])
	waiter.Durable, weaker.Durable, weaker.Priority = true, true, -1
	d.take(waiter, tables[0], 1)
	d.take(weaker, tables[1], 1)
	call, outcome := waiter.launch(lockAllOf(exclusively(keyspace.Table(tables[1]), consecutive(1, 1))))
	d.run(300 * time.Millisecond)
	owner := d.etcd.shards[tables[1]].owner.node
	d.Partition(owner.Host, ^(owner.Host | waiter.client.Host), time.Minute)
	waiter.timeOut(call, 0)
	if d.run(200 * time.Millisecond); *outcome == nil || *outcome == errStillOut {
		t.Fatalf("the call has not been withdrawn: %v", *outcome)
	}
	d.Crash(&owner.Process, true)
	d.Pause(&waiter.client.Process, time.Second)
	weaker.lock(tables[0], keyspace.Exclusive, 1, ignore)
	if d.run(5 * time.Second); weaker.Cause() != nil || waiter.Cause() != nil {
		t.Errorf("the weaker has ended with %v, and the other with %v", weaker.Cause(), waiter.Cause())
	}
}

// Rule 17.8. Its client hears that the shard has left, and is then cut off from every node.
func TestATransactionThatIsCutOffDuringAMoveIsAbortedWithItsLease(t *testing.T) {
	d := newBedWithStandbys()
	x := d.begin(d.Clients[0])
	d.take(x, 0, 1)
	d.Move(0, d.etcd.shards[d.apart(2)[1]].owner.node, func(_, _ *Node) { d.LoseQuorum(300 * time.Millisecond) })
	d.run(200 * time.Millisecond)
	d.Partition(x.client.Host, ^x.client.Host, time.Minute)
	if d.run(3 * holder.DefaultLease); !d.canTake(0, keyspace.Int(1)) {
		t.Fatal("its lock has outlasted its lease")
	}
	if !errors.Is(x.Cause(), holder.ErrAborted) {
		t.Error("another has had its key, and it is still only in doubt")
	}
}

func TestAJamAmongAFewKeysSparesTheRestIfSomeBeginInAnotherTable(t *testing.T) {
	suite.KnownIssue(t)
	jamAmongAFewKeys(t, func(transfer int64) []statement {
		if transfer%2 == 0 {
			return nil
		}
		own := []keyspace.Key{keyspace.Int(1<<40 + transfer)}
		return []statement{{table: 1, mode: keyspace.Exclusive, keys: own}, {mode: keyspace.Exclusive, keys: own}}
	})
}
