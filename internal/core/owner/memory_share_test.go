package owner

import (
	"testing"
	"time"

	"rowlock/internal/core/locktable"
	"rowlock/internal/net/wire"
	"rowlock/lab/suite"
)

// A taker asks for one new key at a time.
type taker struct {
	owner *Owner
	link  *Link
	inbox *inbox
	table uint64
	calls uint64
}

func (k *taker) take(txn uint64) (granted bool) {
	k.calls++
	r := lockKey(int64(k.calls), 1)
	r.Id, r.Txn, r.Table = k.calls, txn, k.table
	k.inbox.replies = nil
	k.owner.Receive(k.link, r, at(0))
	return k.inbox.last().Status == wire.Status_OK
}

// leak has one client open transactions of one key until it is refused, as a program does that forgets to release.
func leak(t *testing.T) (hog, bystander *taker, leaked uint64) {
	o := New(Config{Shards: 1, Memory: locktable.NewMemory(16 << 20)})
	o.SetLease(at(time.Hour), at(0))
	if err := o.Open(0, 1, false, at(0)); err != nil {
		t.Fatal(err)
	}
	hog, bystander = &taker{owner: o, table: 1}, &taker{owner: o, table: 2}
	hog.link, hog.inbox = connect(o, 1, at(0))
	bystander.link, bystander.inbox = connect(o, 2, at(0))
	for hog.take(leaked + 1) {
		leaked++
	}
	if status := hog.inbox.last().Status; status != wire.Status_OVER_MEMORY || o.config.Memory.Used() < 14<<20 {
		t.Fatalf("after %d transactions and %d bytes it got %v", leaked, o.config.Memory.Used(), status)
	}
	return hog, bystander, leaked
}

func wantShortTransactionsServed(t *testing.T, bystander *taker) {
	t.Helper()
	for txn := range uint64(100) {
		if !bystander.take(1 + txn) {
			t.Fatalf("the bystander's transaction %d, of one key, got %v", 1+txn, bystander.inbox.last())
		}
	}
}

func TestAClientThatLeaksTransactionsLeavesMemoryForOthers(t *testing.T) {
	_, bystander, _ := leak(t)
	wantShortTransactionsServed(t, bystander)
}

func TestAClientThatGrowsManySmallTransactionsLeavesMemoryForOthers(t *testing.T) {
	suite.KnownIssue(t)
	hog, bystander, leaked := leak(t)
	for n := uint64(0); hog.take(1 + n%leaked); n++ {
	}
	wantShortTransactionsServed(t, bystander)
}
