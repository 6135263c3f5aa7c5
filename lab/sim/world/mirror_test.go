//go:build unix

package world

import (
	"errors"
	"testing"
	"time"

	"rowlock/internal/core/deadlock"
	"rowlock/internal/core/holder"
	"rowlock/internal/core/keyspace"
	"rowlock/internal/net/wire"
)

func (d *bed) isAtStandby(t *txn, shard int) bool {
	return d.etcd.shards[shard].owner.node.Owner.Mirrored(shard, deadlock.TxnID{Client: t.client.Holder.ID(), Seq: t.Seq})
}

func TestATransactionIsMirroredAfterASecondOfWorkAndNotOfWaiting(t *testing.T) {
	d := newBed(1, time.Millisecond)
	d.nameStandbys()
	worker, waiter := d.begin(d.Clients[0]), d.begin(d.Clients[1])
	d.take(worker, 1, 1)
	d.take(worker, 2, 1)
	d.take(waiter, 3, 1)
	waiter.lock(1, keyspace.Exclusive, 1, ignore)
	if d.run(900 * time.Millisecond); worker.Mirrored() {
		t.Error("it is mirrored too soon")
	}
	if d.run(250 * time.Millisecond); !d.isAtStandby(worker, 1) || !d.isAtStandby(worker, 2) {
		t.Error("its standbys do not have it")
	}
	if d.run(3 * time.Second); waiter.Mirrored() {
		t.Error("one that has only waited is mirrored")
	}
}

func TestATransactionIsMirroredAbove10000ExactKeys(t *testing.T) {
	d := newBed(1, time.Millisecond)
	d.nameStandbys()
	a := d.begin(d.Clients[0])
	for table := range 100 {
		for key := range 100 {
			a.lock(table, keyspace.Exclusive, key, ignore)
		}
	}
	if d.run(300 * time.Millisecond); a.Locked() != 10_000 || a.Mirrored() {
		t.Fatalf("with %d keys, mirrored is %v", a.Locked(), a.Mirrored())
	}
	d.take(a, 1, 100)
	if d.run(100 * time.Millisecond); !d.isAtStandby(a, 1) || !d.isAtStandby(a, 2) {
		t.Error("its standbys do not have it")
	}
}

func TestCoarseningMirrorsATransactionInAllItsShards(t *testing.T) {
	d := newBed(1, time.Millisecond)
	d.nameStandbys()
	a, c := d.begin(d.Clients[0]), new(holder.Call)
	d.take(a, 1, 1)
	a.start(c, c.SetLock(64, 2, keyspace.Exclusive, false, consecutive(0, 10_001)), ignore)
	d.run(50 * time.Millisecond)
	if d.take(a, 3, 1); !d.isAtStandby(a, 1) || !d.isAtStandby(a, 2) || !d.isAtStandby(a, 3) {
		t.Error("some standby does not have it")
	}
}

func TestOnlyAMirroredTransactionWaitsOutASlowFailover(t *testing.T) {
	for durable, want := range map[bool]error{true: nil, false: holder.ErrUnavailable} {
		d := newBed(1, time.Millisecond)
		d.nameStandbys()
		d.slowFailovers()
		tables, asker, idler := d.apart(2), d.begin(d.Clients[0]), d.begin(d.Clients[1])
		asker.Durable, idler.Durable = durable, true
		d.take(idler, tables[1], 2)
		d.take(asker, tables[0], 1)
		d.Crash(&d.etcd.shards[tables[1]].owner.node.Process, true)
		got := errors.New("it has not returned")
		asker.lock(tables[1], keyspace.Exclusive, 1, func(err error) { got = err })
		if d.run(6 * time.Second); !errors.Is(got, want) || idler.Cause() != nil {
			t.Errorf("durable: %t; the call got %v, and the holder there has ended with %v", durable, got, idler.Cause())
		}
	}
}

func TestAMirroredTransactionThatIsCutOffIsInDoubtAtOnceAndAbortedAfterTenSeconds(t *testing.T) {
	d := newBed(1, time.Millisecond)
	d.nameStandbys()
	c := d.Clients[0]
	a := d.begin(c)
	a.Durable = true
	d.take(a, 1, 1)
	d.Partition(c.Host, ^c.Host, time.Minute)
	if d.run(wire.MaxTrust); a.Trusted(c.Clock()) {
		t.Error("it is still trusted")
	}
	if d.run(wire.LongestDoubt - 2*wire.MaxTrust); a.Cause() != nil {
		t.Errorf("it has ended too soon: %v", a.Cause())
	}
	if d.run(time.Second); !errors.Is(a.Cause(), holder.ErrAborted) {
		t.Errorf("it has ended with %v", a.Cause())
	}
}
