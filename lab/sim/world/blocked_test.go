//go:build unix

package world

import (
	"errors"
	"testing"
	"time"

	"rowlock/internal/core/holder"
	"rowlock/internal/core/keyspace"
)

// Rule 5.4.
func TestAWithdrawnCallNamesWhoIsInItsWayByThen(t *testing.T) {
	t.Parallel()
	d := newBed(1, time.Millisecond)
	reader, writer := d.begin(d.Clients[0]), d.begin(d.Clients[1])
	read := holder.Request{Table: 3, Mode: keyspace.Shared, Keys: consecutive(7, 1)}
	d.do(reader, lockAllOf(read))
	writer.launch(lockAllOf(exclusively(3, read.Keys)))
	for _, named := range []*txn{reader, writer} {
		queued := named == reader // behind the writer, which waits for the reader
		d.run(5 * time.Millisecond)
		x := d.begin(d.Clients[2])
		call, _ := x.launch(lockAllOf(read, exclusively(4, read.Keys)))
		x.timeOut(call, 30*time.Millisecond)
		if d.run(10 * time.Millisecond); !queued {
			reader.release()
		}
		d.run(25 * time.Millisecond)
		if b := call.StoppedBy; b == nil || b.Holder.Seq != named.Seq || b.Queued != queued || b.Table != 3 || b.Keys.Lo != read.Keys[0] {
			t.Errorf("while the writer is queued: %t, it is stopped by %+v", queued, b)
		}
	}
}

// Rule 5.4.
func TestARetryNamesTheHolderThatItYieldedToOnlyOnTheOwnersWord(t *testing.T) {
	t.Parallel()
	for _, hasGone := range []bool{false, true} {
		d := newBed(1, time.Millisecond)
		tables, obstacle, first := d.apart(2), d.begin(d.Clients[0]), d.begin(d.Clients[1])
		d.take(obstacle, tables[0], 1)
		d.run(200 * time.Millisecond)
		first.MayYield = true
		d.take(first, tables[1], 1)
		yielded := first.outcomeOf(tables[0], 1)
		d.begin(d.Clients[2]).lock(tables[1], keyspace.Exclusive, 1, ignore)
		if d.run(time.Second); !errors.Is(*yielded, holder.ErrYield) {
			t.Fatalf("the first attempt: %v", *yielded)
		}
		if first.release(); hasGone {
			obstacle.release()
			d.run(100 * time.Millisecond)
			d.Pause(&d.etcd.shards[tables[0]].owner.node.Process, 400*time.Millisecond)
		}
		retry := d.begin(first.client)
		retry.Retry(&first.Txn)
		call, _ := retry.launch(lockAllOf(exclusively(keyspace.Table(tables[0]), consecutive(2, 1))))
		retry.timeOut(call, 50*time.Millisecond)
		d.run(time.Second)
		if b := call.StoppedBy; (b == nil) != hasGone || b != nil && b.Holder.Seq != obstacle.Seq {
			t.Errorf("the holder has gone: %t, and the retry is stopped by %+v", hasGone, b)
		}
	}
}
