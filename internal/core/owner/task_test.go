package owner

import (
	"testing"
	"time"

	"rowlock/internal/core/keyspace"
	"rowlock/internal/core/locktable"
	"rowlock/internal/net/wire"
	"rowlock/lab/suite"
)

// scatteredKey never returns a negative one.
func scatteredKey(i int) int64 { return int64(keyspace.Mix(uint64(i)) >> 1) }

// holdScattered returns an owner at which transaction 1 of a link holds so many exact keys.
func holdScattered(t *testing.T, keys int) (*Owner, *Link) {
	o := servingWith(t, 1<<30, locktable.Limits{Budget: keys})
	large, _ := connect(o, 1, at(0))
	for i := range keys {
		r := lockKey(scatteredKey(i), 1)
		r.Id = uint64(1 + i)
		o.Receive(large, r, at(0))
	}
	return o, large
}

// Otherwise each would cost several times what it usually does, for seconds, and an owner that was half full would refuse them.
func TestBystandersDoNotTidyUpAfterAHugeTransaction(t *testing.T) {
	const keys = 20_000
	o, large := holdScattered(t, keys)
	held := o.config.Memory.Used()
	o.Receive(large, &wire.Request{Op: wire.Op_RELEASE, Id: keys + 1, Txn: 1, Epoch: 1}, at(0))
	left := o.config.Memory.Used()
	if left < held/2 {
		t.Fatalf("only %d of %d bytes are left to tidy up", left, held)
	}
	bystander, answers := connect(o, 2, at(0))
	for txn := range uint64(200) {
		r := lockKey(-1, 1)
		r.Txn, r.Id = 1+txn, 1+2*txn
		if o.Receive(bystander, r, at(0)); answers.last().Fence == 0 {
			t.Fatalf("a bystander was answered %v", answers.last())
		}
		o.Receive(bystander, &wire.Request{Op: wire.Op_RELEASE, Id: r.Id + 1, Txn: r.Txn, Epoch: 1}, at(0))
	}
	if now := o.config.Memory.Used(); now < left {
		t.Errorf("their requests have freed %d of its %d bytes", left-now, left)
	}
	for o.Busy() {
		o.Work(at(0))
	}
	if now := o.config.Memory.Used(); now > held/20 {
		t.Errorf("%d of its %d bytes are never freed", now, held)
	}
}

// With 30,000 of them the rounds take a quarter of a core, which bystanders then lack.
func TestCallsThatOnlyWaitForOneHugeTransactionAddNoWorkToEachRound(t *testing.T) {
	suite.KnownIssue(t)
	slicesOfARound := func(waiters int) (slices int) {
		o, _ := holdScattered(t, 20_000)
		l, _ := connect(o, 2, at(0))
		for i := range waiters {
			r := lockKey(scatteredKey(i), 1)
			r.Txn, r.Id = uint64(1+i), uint64(1+i)
			o.Receive(l, r, at(0))
		}
		for round := range time.Duration(4) {
			now := at(round * wire.Round)
			o.Tick(now)
			for slices = 1; o.Busy(); slices++ {
				o.Work(now)
			}
		}
		return slices
	}
	if few, many := slicesOfARound(100), slicesOfARound(10_000); many > 10*few {
		t.Errorf("a round takes %d slices with 100 waiters, and %d with 10,000", few, many)
	}
}
