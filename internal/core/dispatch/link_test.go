package dispatch

import (
	"testing"
	"time"

	"rowlock/internal/clock"
	"rowlock/internal/core/deadlock"
	"rowlock/internal/core/keyspace"
	"rowlock/internal/core/locktable"
	"rowlock/internal/core/owner"
	"rowlock/internal/net/wire"
)

// The simulator runs whole clusters of such nodes. These are the corners that it seldom reaches.

const (
	shards = 2
	lease  = time.Second
)

var token = make([]byte, wire.TokenLen)

// A rig is a node with two owners, and one client whose clock is the node's.
type rig struct {
	*testing.T
	now    clock.Time
	shards *Map
	owners []*owner.Owner
	link   *Link
	lastID uint64

	generation uint64
	trusted    clock.Time // as a client would work it out
}

func newOwner(now clock.Time) *owner.Owner {
	o := owner.New(owner.Config{Shards: shards, Memory: locktable.NewMemory(1 << 20)})
	o.SetLease(now.Add(time.Hour), now)
	return o
}

// newRig opens the first so many shards, and connects.
func newRig(t *testing.T, open int) *rig {
	r := &rig{T: t, now: clock.Time(time.Hour), shards: NewMap(shards, 2)}
	r.owners = []*owner.Owner{newOwner(r.now), newOwner(r.now)}
	for shard := range open {
		r.shards.Assign(shard)
		r.must(r.owners[shard].Open(shard, 1, false, r.now))
	}
	r.connect()
	return r
}

func (r *rig) must(err error) {
	r.Helper()
	if err != nil {
		r.Fatal(err)
	}
}

func (r *rig) Owner(i int) (*owner.Owner, clock.Time) { return r.owners[i], r.now }
func (r *rig) Conn(int) owner.Conn                    { return r }
func (r *rig) Congested() bool                        { return false }
func (r *rig) Close()                                 {}

func (r *rig) Send(reply *wire.Reply) {
	r.trusted = max(r.trusted, clock.Time(reply.Echo+reply.QueuedNs).Add(clock.Discount(time.Duration(reply.LeaseNs))))
}

func (r *rig) request(request *wire.Request) {
	request.Sent = int64(r.now)
	r.link.Receive(request, r.now)
}

func (r *rig) connect() {
	r.link, r.generation = NewLink(r, r.shards, 0), r.generation+1
	r.request(&wire.Request{Op: wire.Op_HELLO, Hello: &wire.Hello{Token: token, Generation: r.generation, LeaseNs: int64(lease)}})
}

func lockRequest(shard int, id uint64) *wire.Request {
	table := keyspace.Table(0)
	for table.Shard(shards) != shard {
		table++
	}
	return &wire.Request{Op: wire.Op_LOCK, Txn: 1, Id: id, Shard: uint32(shard), Epoch: 1, Table: uint64(table),
		Mode: uint32(keyspace.Exclusive), Keys: keyspace.Pack(nil, []keyspace.Key{keyspace.Int(1)})}
}

func (r *rig) lock(shard int) {
	r.lastID++
	r.request(lockRequest(shard, r.lastID))
}

func (r *rig) pass(d time.Duration) {
	r.now = r.now.Add(d)
	for _, o := range r.owners {
		o.Tick(r.now)
	}
}

func (r *rig) holds(shard int) bool { return r.owners[shard].Stats(r.now).Txns > 0 }

// wantLocksToOutlastTrust lets the client fall silent. Its locks in shard must go after its trust ends, and soon after.
func (r *rig) wantLocksToOutlastTrust(shard int) {
	r.Helper()
	if r.trusted <= r.now {
		r.Fatal("the client has no lease")
	}
	for r.holds(shard) && r.now.Sub(r.trusted) < lease {
		r.pass(time.Millisecond)
	}
	if late := r.now.Sub(r.trusted); late < 0 || late > 100*time.Millisecond {
		r.Errorf("the locks went %v after the client's trust ended", late)
	}
}

func TestRequestsForOneOwnerRenewTheOthers(t *testing.T) {
	r := newRig(t, 2)
	r.lock(1)
	for range 1000 {
		r.pass(3 * time.Millisecond)
		r.lock(0)
	}
	r.wantLocksToOutlastTrust(1)
}

func TestAnOwnerThatIsAddedStartsWithTheLeaseAsItStands(t *testing.T) {
	r := newRig(t, 1)

	// The shard's last owner has almost given up on the client.
	last := newOwner(r.now)
	r.must(last.Open(1, 1, false, r.now))
	elsewhere := owner.NewLink(new(rig))
	last.Receive(elsewhere, &wire.Request{Op: wire.Op_HELLO, Hello: &wire.Hello{Token: token, Generation: 1, LeaseNs: int64(lease)}}, r.now)
	last.Receive(elsewhere, lockRequest(1, 1), r.now)
	r.pass(lease / 2)
	r.lock(0)
	r.pass(lease / 3)
	snapshot, err := last.Freeze(1, r.now)
	r.must(err)

	if !r.shards.Assign(1) {
		t.Fatal("the second shard did not get the second owner")
	}
	r.link.Extend()
	r.must(r.owners[1].Stage(snapshot, r.now))
	r.must(r.owners[1].Open(1, 2, true, r.now))
	r.wantLocksToOutlastTrust(1)
}

func TestOneOwnerCanStopTheLeaseOfTheWholeLink(t *testing.T) {
	r := newRig(t, 2)
	r.lock(1)
	r.owners[1].Kill(deadlock.TxnID{Client: wire.ClientID(token), Seq: 1}, "stuck", r.now)
	for n := 0; r.holds(1); n++ { // the client never says that it knows
		if n%50 == 0 {
			r.connect()
		}
		r.lock(0)
		trusted := r.trusted
		r.pass(7 * time.Millisecond)
		if !r.holds(1) && trusted > r.now {
			t.Errorf("the locks were taken while the client trusted them for %v more", trusted.Sub(r.now))
		}
	}
}

// The client has connected while the node's own lease had lapsed, as after a pause.
func TestAReplyHasALeaseAsSoonAsTheNodeHasRenewedItsOwn(t *testing.T) {
	r := newRig(t, 2)
	r.now = r.now.Add(time.Hour)
	r.pass(0)
	r.pass(time.Second)
	r.connect()
	r.pass(time.Millisecond)
	for _, o := range r.owners {
		o.SetLease(r.now.Add(time.Hour), r.now)
	}
	r.lock(1)
	r.wantLocksToOutlastTrust(1)
}
