package owner

import (
	"testing"

	"rowlock/internal/core/keyspace"
	"rowlock/internal/core/locktable"
	"rowlock/internal/net/wire"
)

// These are the transactions of 0.2 s at 100,000 a second.
func TestAStallLeavesGrantsThin(t *testing.T) {
	const txns = 20_000
	r := newRig(t, Config{})
	p := r.connect(1)
	for txn := range int64(txns) {
		p.ok(lockOf(uint64(txn), 1, 2*txn, 2*txn+1))
	}
	r.pass(3*wire.LongAfter, p)
	if thin, inflated := r.thin(); thin < txns*99/100 || inflated > 0 {
		t.Fatalf("%d are thin, and %d have been inflated", thin, inflated)
	}
	r.pass(wire.MinLease-3*wire.LongAfter-ms, p)
	r.wantThin(0)
	r.wantNothingLeft(p)
}

func TestAGateCountsAThinGrantOnlyUntilItsLockIsLong(t *testing.T) {
	const permits = 4
	r := newRig(t, Config{Bounds: locktable.Bounds{Permits: permits}})
	p := r.connect(1)
	const old = 50
	for txn := range int64(old) {
		p.ok(with(lockOf(uint64(txn), 1, txn), func(q *wire.Request) { q.Holder = true }))
	}
	r.pass(wire.LongAfter+wire.Tick, p)
	r.wantThin(old)
	p.ok(releaseOf(0))
	p.ok(lockOf(1, 2, -1)) // which inflates it
	r.wantThin(old - 2)
	for txn := range int64(permits + 1) {
		p.send(lockOf(uint64(old+txn), 1, old+txn))
	}
	var gates []locktable.ClosedGate
	for g := range r.shards[0].locks.ClosedGates {
		gates = append(gates, g)
	}
	if len(gates) != 1 || gates[0].Holders != permits+1-gates[0].Outside || gates[0].Waiting != 0 {
		t.Fatalf("the closed gates are %+v", gates)
	}
}

func TestAWriterWaitsForMoreThinSharersThanOneCellCounts(t *testing.T) {
	const sharers = 1500
	r := newRig(t, Config{})
	p := r.connect(1)
	for txn := range uint64(sharers) {
		p.ok(with(lockOf(txn, 1, 7), func(q *wire.Request) { q.Mode = uint32(keyspace.KeyShare) }))
	}
	for txn := range uint64(sharers) {
		if txn != 300 {
			p.ok(releaseOf(txn))
		}
	}
	r.wantThin(1)
	writer := p.waits(lockOf(sharers, 1, 7))
	p.ok(releaseOf(300))
	p.wantGranted(writer, true)
}
