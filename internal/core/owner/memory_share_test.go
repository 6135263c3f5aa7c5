package owner

import (
	"cmp"
	"encoding/binary"
	"testing"
	"time"

	"rowlock/internal/core/locktable"
	"rowlock/internal/net/wire"
)

// A taker asks for one new key at a time.
type taker struct {
	owner *Owner
	link  *Link
	inbox *inbox
	table uint64
	calls uint64
	epoch uint64 // unless it is the first
}

func (k *taker) take(txn uint64) (granted bool) {
	k.calls++
	r := lockKey(int64(k.calls), max(k.epoch, 1))
	r.Id, r.Txn, r.Table = k.calls, txn, k.table
	k.inbox.replies = nil
	k.owner.Receive(k.link, r, at(0))
	return k.inbox.last().Status == wire.Status_OK
}

func (k *taker) release(txn uint64) {
	k.calls++
	k.owner.Receive(k.link, &wire.Request{Op: wire.Op_RELEASE, Txn: txn, Id: k.calls, Epoch: 1}, at(0))
}

// leak has one client open transactions of one key until it is refused, as a program does that forgets to release.
func leak(t *testing.T) (hog, bystander *taker, leaked uint64) { return leakAs(t, "") }

func leakAs(t *testing.T, caller string) (hog, bystander *taker, leaked uint64) {
	o := New(Config{Shards: 1, Memory: locktable.NewMemory(16 << 20)})
	o.SetLease(at(time.Hour), at(0))
	if err := o.Open(0, 1, false, at(0)); err != nil {
		t.Fatal(err)
	}
	hog, bystander = &taker{owner: o, table: 1}, &taker{owner: o, table: 2}
	hog.link, hog.inbox = connect(o, 1, at(0))
	hog.link.Caller, hog.link.client.caller = caller, caller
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
	hog, bystander, leaked := leak(t)
	for n := uint64(0); hog.take(1 + n%leaked); n++ {
	}
	wantShortTransactionsServed(t, bystander)
}

// connectAs is connect for a link that has a caller, and takes lock memory.
func connectAs(o *Owner, caller string, client int) *taker {
	k := &taker{owner: o, inbox: new(inbox), table: uint64(client)}
	k.link = NewLink(k.inbox)
	k.link.Caller, k.link.Footprint = caller, 28<<10
	token := binary.BigEndian.AppendUint64(make([]byte, wire.TokenLen-8), uint64(client))
	o.Receive(k.link, &wire.Request{Op: wire.Op_HELLO, Hello: &wire.Hello{Token: token, Generation: 1, LeaseNs: int64(time.Hour)}}, at(0))
	return k
}

func TestACallerWithManyClientsLeavesMemoryForOthers(t *testing.T) {
	for _, txnsEach := range []uint64{0, 1, 100, 1 << 20} {
		hog, _, _ := leak(t)
		o := hog.owner
		for client := 10; client < 1000; client++ {
			k := connectAs(o, "", client)
			for txn := uint64(0); k.link.Open() && txn < txnsEach && k.take(1+txn); txn++ {
			}
		}
		bystander := connectAs(o, "another", 3)
		if !bystander.link.Open() {
			t.Fatalf("with %d transactions in each client, another caller cannot connect: %v", txnsEach, bystander.inbox.last())
		}
		const atOnce = 20 // it may have an eighth of the last 4% of 16 MiB, its link included
		for txn := uint64(1); txn < 1000; txn++ {
			if !bystander.take(atOnce + txn) {
				t.Fatalf("with %d transactions in each client, another caller got %v", txnsEach, bystander.inbox.last())
			}
			bystander.release(1 + txn)
		}
	}
}

// What it frees is from before memory was scarce, or from after, or both in turn.
func TestAClientGainsNothingByFreeingMemoryAndTakingItAgain(t *testing.T) {
	hog, bystander, leaked := leak(t)
	oldest, newest := uint64(1), leaked
	for round := range uint64(60) {
		for n := range uint64(300) {
			if round%3 == 0 {
				hog.release(newest - n)
			} else {
				hog.release(oldest)
				oldest++
			}
		}
		for newest += 2; hog.take(newest); newest++ {
		}
	}
	wantShortTransactionsServed(t, bystander)
	for txn := oldest; txn <= newest; txn++ {
		hog.release(txn)
	}
	if taken := hog.owner.rations.taken[drawer{client: hog.link.client.id}]; taken != 0 {
		t.Errorf("it has released everything, and %d bytes still count against it", taken)
	}
}

func TestAClientGetsNoNewRationWhenItsShardMoves(t *testing.T) {
	hog, bystander, leaked := leak(t)
	for epoch := uint64(2); epoch < 10; epoch++ {
		to := New(Config{Shards: 1, Memory: locktable.NewMemory(16 << 20)})
		to.SetLease(at(time.Hour), at(0))
		snapshot, err := hog.owner.Freeze(0, at(0))
		if err != nil || to.Stage(snapshot, at(0)) != nil || to.Open(0, epoch, true, at(0)) != nil {
			t.Fatal("the move failed", err)
		}
		for i, k := range []*taker{hog, bystander} {
			k.owner, k.epoch = to, epoch
			k.link, k.inbox = connect(to, byte(1+i), at(0))
		}
		for leaked++; hog.take(leaked); leaked++ {
		}
	}
	wantShortTransactionsServed(t, bystander)
}

// moveTo moves the only shard to an owner that has so much of its 16 MiB in use already.
func moveTo(t *testing.T, from *Owner, epoch uint64, inUse int64) *Owner {
	t.Helper()
	to := New(Config{Shards: 1, Memory: locktable.NewMemory(16 << 20)})
	to.SetLease(at(time.Hour), at(0))
	to.config.Memory.Reserve(inUse)
	snapshot, err := from.Freeze(0, at(0))
	if err == nil {
		err = cmp.Or(to.Stage(snapshot, at(0)), to.Open(0, epoch, true, at(0)))
	}
	if err != nil {
		t.Fatal("the move failed", err)
	}
	return to
}

// After each move the caller fills its ration with new clients, and the earlier ones make no call.
func TestACallerWithManyClientsGetsNoNewRationWhenItsShardMoves(t *testing.T) {
	hog, _, _ := leakAs(t, "hog")
	o, client := hog.owner, 10
	for epoch := uint64(2); epoch < 10; epoch++ {
		o = moveTo(t, o, epoch, 0)
		for range 100 {
			client++
			k := connectAs(o, "hog", client)
			k.epoch = epoch
			for txn := uint64(1); k.link.Open() && k.take(txn); txn++ {
			}
		}
		bystander := connectAs(o, "another", 3)
		if bystander.epoch, bystander.calls = epoch, epoch; !bystander.link.Open() || !bystander.take(epoch) {
			t.Fatalf("after %d moves another caller got %v", epoch-1, bystander.inbox.last())
		}
	}
}

// The empty name is a name like any other, and must not be taken for a snapshot that names nobody.
func TestNorDoesACallerWithoutAName(t *testing.T) {
	hog, _, _ := leak(t)
	o, client, epoch := hog.owner, 10, uint64(1)
	for range 2 {
		epoch++
		o = moveTo(t, o, epoch, 0)
		for range 100 {
			client++
			k := connectAs(o, "", client)
			k.epoch = epoch
			for txn := uint64(1); k.link.Open() && k.take(txn); txn++ {
			}
		}
	}
	bystander := connectAs(o, "another", 3)
	if bystander.epoch = epoch; !bystander.link.Open() || !bystander.take(1) {
		t.Fatalf("another caller got %v", bystander.inbox.last())
	}
}

// The shard has one large transaction and one of a single key, and fills its new owner to 95.5%. The first move only measures it.
func TestASmallTransactionDoesNotPayForALargeOneThatMovesWithIt(t *testing.T) {
	o := New(Config{Shards: 1, Memory: locktable.NewMemory(16 << 20)})
	o.SetLease(at(time.Hour), at(0))
	if err := o.Open(0, 1, false, at(0)); err != nil {
		t.Fatal(err)
	}
	large, bystander := connectAs(o, "", 1), connectAs(o, "another", 2)
	for range 9000 {
		if !large.take(1) {
			t.Fatalf("it got %v", large.inbox.last())
		}
	}
	bystander.take(1)
	o = moveTo(t, o, 2, 0)
	o = moveTo(t, o, 3, o.config.Memory.Limit()/1000*955-o.config.Memory.Used())
	bystander = connectAs(o, "another", 2)
	bystander.epoch, bystander.calls = 3, 1
	if !bystander.take(2) {
		t.Fatalf("a transaction of one key got %v", bystander.inbox.last())
	}
}

// Its answer may have been lost, and a refusal would tell the caller that it does not have the key.
func TestAClientThatHasHadItsRationIsGrantedWhatItHoldsAgain(t *testing.T) {
	hog, _, leaked := leak(t)
	hog.calls = leaked - 1
	if !hog.take(leaked) {
		t.Fatalf("it got %v", hog.inbox.last())
	}
}

// A fleet has one certificate. Its ten settlements took no scarce memory where they were, but fill their new owner to 95.5%.
func TestACallerThatHadNoRationIsNotRefusedForWhatAMoveHasMadeScarce(t *testing.T) {
	o := New(Config{Shards: 1, Memory: locktable.NewMemory(16 << 20)})
	o.SetLease(at(time.Hour), at(0))
	if err := o.Open(0, 1, false, at(0)); err != nil {
		t.Fatal(err)
	}
	settlement := connectAs(o, "fleet", 1)
	for n := range uint64(90_000) {
		if settlement.table = 10 + n/9000; !settlement.take(settlement.table) {
			t.Fatalf("it got %v", settlement.inbox.last())
		}
	}
	o = moveTo(t, o, 2, 0)
	o = moveTo(t, o, 3, o.config.Memory.Limit()/1000*955-o.config.Memory.Used())
	teller := connectAs(o, "fleet", 2)
	if teller.epoch = 3; !teller.link.Open() || !teller.take(1) {
		t.Fatalf("another of its clients got %v", teller.inbox.last())
	}
}
