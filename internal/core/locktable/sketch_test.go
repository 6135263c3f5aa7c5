package locktable

import (
	"testing"

	"rowlock/internal/core/keyspace"
	"rowlock/lab/suite"
)

func rowsFrom(first, n int64) (keys []keyspace.Key) {
	for row := range n {
		keys = append(keys, keyspace.Int(first+row))
	}
	return keys
}

func TestAKeyInsideARangeCountsOnce(t *testing.T) {
	r := newRig(t, 10_000, 1<<30)
	job := r.open(Granted, rowsFrom(0, 500)...)
	r.want(Granted, r.lockRange(job, keyspace.Exclusive, 0, 1<<40))
	for range 3 {
		if got := r.lock(job, keyspace.Exclusive, rowsFrom(0, 1000)...).Locked; got != 1002 {
			t.Fatalf("1000 keys and a range weigh %d", got)
		}
	}
	r.move()
	if got := r.lock(r.txns[0].value, keyspace.Exclusive, rowsFrom(0, 1001)...).Locked; got != 1003 {
		t.Errorf("after a move, 1001 keys and a range weigh %d", got)
	}
}

// Rules 1 and 14. Short transactions are served until memory is 96% full.
func TestAKeyInsideARangeCountsOnceThoughMemoryIsNearlyFull(t *testing.T) {
	suite.KnownIssue(t)
	r := newRig(t, 10_000, 1<<30)
	r.memory.Reserve(r.memory.Limit() / 100 * 81)
	short := r.Begin()
	r.want(Granted, r.lockRange(short, keyspace.Exclusive, 1, 2))
	once := r.lock(short, keyspace.Exclusive, keyspace.Int(1)).Locked
	for range 20 {
		r.want(Granted, r.lock(short, keyspace.Exclusive, keyspace.Int(1)))
	}
	if again := r.lock(short, keyspace.Exclusive, keyspace.Int(1)).Locked; again != once {
		t.Errorf("asking again for one key has taken the weight from %d to %d", once, again)
	}
}

func TestASettlementIsWeighedExactlyAndGainsLittleByAskingAgain(t *testing.T) {
	const batch, batches = 1000, 50
	for first := int64(0); first < 40<<32; first += 1 << 32 {
		r := newRig(t, 10_000, 1<<30)
		job := r.open(Granted, keyspace.Int(first-1), keyspace.Int(first+batch*batches))
		for n := range int64(4 * batches) {
			got, distinct := r.lock(job, keyspace.Exclusive, rowsFrom(first+n%batches*batch, batch)...).Locked, 2+min(n+1, batches)*batch
			if got < distinct || n < batches && got > distinct || got > distinct*3/2+batch {
				t.Fatalf("after %d batches, %d keys weigh %d", n+1, distinct, got)
			}
		}
	}
}
