//go:build unix && !race

package world

import (
	"testing"
	"time"

	"rowlock/internal/core/holder"
	"rowlock/internal/core/keyspace"
	"rowlock/internal/net/wire"
)

// offer has the given clients begin so many transactions a second between them, at random times.
func (o *overload) offer(clients []*Client, rate int, length time.Duration) (count int) {
	count = int(float64(rate) * length.Seconds())
	for i := range count {
		o.After(o.Between(0, length), func() { o.transact(clients[o.Rand.IntN(len(clients))], i%2 == 0) })
	}
	return count
}

// Each has a share of less than one call. The owner can carry 2,500 transactions a second.
func TestAThousandThinClientsAreNotRefusedWhileThereIsCapacity(t *testing.T) {
	t.Parallel()
	o := newCrowd(1000)
	o.Nodes[1].Cost = 100 * time.Microsecond
	count := o.offer(o.Clients, 1800, overloadLasts)
	o.run(overloadLasts + time.Second)
	if o.done < count || o.slowest > 200*time.Millisecond {
		t.Errorf("%d of %d done, the slowest in %v; %v", o.done, count, o.slowest, o)
	}
}

// It needs 2,000 calls under way, and an equal share is ten.
func TestABusyClientFarAwayIsNotHeldBackByIdleOnes(t *testing.T) {
	t.Parallel()
	o := newCrowd(200)
	far := o.Clients[1:2]
	o.holdIdly()
	o.Nodes[1].Cost, o.Latency = 5*time.Microsecond, 50*time.Millisecond
	count := o.offer(far, 20_000, 4*time.Second)
	o.run(3 * time.Second)
	o.slowest = 0
	o.run(2 * time.Second)
	if o.done < count || o.slowest > 250*time.Millisecond {
		t.Errorf("%d of %d done, the slowest of the last second in %v; %v", o.done, count, o.slowest, o)
	}
}

func TestAFloodFromOneClientDelaysAnotherByLittle(t *testing.T) {
	t.Parallel()
	o := newCrowd(4)
	o.Nodes[1].Cost = 100 * time.Microsecond
	o.offer(o.Clients[:1], 10_000, overloadLasts)
	o.run(2 * time.Second)
	other := &overload{bed: o.bed, slow: o.slow, other: o.other}
	count := other.offer(o.Clients[1:2], 500, 3*time.Second)
	o.run(overloadLasts)
	if o.refused == 0 || other.done < count || other.slowest > 50*time.Millisecond {
		t.Errorf("%d of the flood were refused; %d of the other's %d done, the slowest in %v", o.refused, other.done, count, other.slowest)
	}
}

// Either takes seconds to drain, beside a load that goes on.
func TestABacklogThatShrinksIsNotRefused(t *testing.T) {
	t.Parallel()
	for name, pile := range map[string]func(*overload){
		"a burst": func(o *overload) {
			for i := range 5000 {
				o.transact(o.Clients[i%4], false)
			}
		},
		"an outage": func(o *overload) { o.cut(o.Clients, o.Nodes[1], 900*time.Millisecond) },
	} {
		o := newCrowd(4)
		o.Nodes[1].Cost = 100 * time.Microsecond
		for i := range 9000 {
			o.After(time.Duration(i)*overloadLasts/9000, func() { o.transact(o.Clients[i%4], false) })
		}
		pile(o)
		o.run(2 * overloadLasts)
		if o.refused > 0 || o.done < 9000 {
			t.Errorf("%s: %d done; %v", name, o.done, o)
		}
	}
}

// frames counts what passes between clients and owners, but for renewals.
type frames struct {
	*bed
	count int
}

func (f *frames) Requested(_ *Client, r *wire.Request) {
	if r.Op != wire.Op_PING {
		f.count++
	}
}

func (f *frames) Replied(_ *Node, _ *Client, r *wire.Reply) {
	if r.Kind != wire.Kind_PONG {
		f.count++
	}
}

func TestAReleaseTakesOneFrameEachWayForEachShard(t *testing.T) {
	t.Parallel()
	f := &frames{bed: newBed(1, time.Millisecond)}
	txn := f.begin(f.Clients[0])
	for table := range 64 {
		txn.lock(table, keyspace.Exclusive, 0, func(err error) { must(0, err) })
	}
	f.run(5 * time.Millisecond)
	f.observer = f
	txn.release()
	f.run(5 * time.Millisecond)
	if f.count != 2*f.Shards || txn.client.Holder.Open() > 0 {
		t.Errorf("%d frames for %d shards, and %d transactions are still open", f.count, f.Shards, txn.client.Holder.Open())
	}
}

// The first key is held, so each call needs a later round, which may come to the overloaded owner with a key in hand.
func TestAnOverloadNeverCutsALockAvailableShort(t *testing.T) {
	t.Parallel()
	o := newCrowd(4)
	o.Nodes[1].Cost = 100 * time.Microsecond
	for range 30_000 {
		o.After(o.Between(0, 3*time.Second), func() { o.transact(o.anyClient(), true) })
	}
	o.run(time.Second)
	keys, whole := []keyspace.Key{keyspace.Int(0), keyspace.Int(1), keyspace.Int(2)}, 0
	for table := range uint64(200) {
		blocker, picker := o.begin(o.anyClient()), o.begin(o.anyClient())
		held, pick, table := new(holder.Call), new(holder.Call), keyspace.Sharded(table)
		blocker.start(held, held.SetLock(64, table, keyspace.Exclusive, false, keys[:1]), func(error) {
			picker.start(pick, pick.SetAvailable(64, table, keyspace.Exclusive, 2, keys), func(err error) {
				if err == nil && len(pick.Picked) < 2 {
					t.Errorf("it took only %v of table %s", pick.Picked, table)
				} else if err == nil {
					whole++
				}
			})
		})
	}
	o.run(3 * time.Second)
	if whole < 100 || o.refused == 0 {
		t.Errorf("%d calls succeeded; %v", whole, o)
	}
}

// Each burst is 0.4 s of the owner's work, and they take two thirds of its time. Each keeps the links overloaded for a moment.
func TestBurstsAreServedAgainAfterAnOverload(t *testing.T) {
	t.Parallel()
	o := newCrowd(4)
	o.Nodes[1].Cost = 100 * time.Microsecond
	o.offer(o.Clients, 10_000, 2*time.Second)
	o.run(2 * time.Second)
	if o.refused == 0 {
		t.Fatal("the flood was no overload")
	}
	for burst := range 12 {
		if burst == 5 {
			o.refused = 0
		}
		for i := range 1000 {
			o.transact(o.Clients[i%4], false)
		}
		o.run(600 * time.Millisecond)
	}
	if o.refused > 0 {
		t.Errorf("over 3 s after the flood: %v", o)
	}
}
