package owner

import (
	"slices"
	"testing"
	"time"

	"rowlock/internal/clock"
	"rowlock/internal/core/deadlock"
	"rowlock/internal/core/keyspace"
	"rowlock/internal/core/locktable"
	"rowlock/internal/net/wire"
)

// An inbox is a Conn that keeps what it is sent.
type inbox struct {
	replies []*wire.Reply
	closed  bool
}

func (in *inbox) Send(r *wire.Reply) {
	encoded, _ := r.MarshalVT()
	kept := new(wire.Reply)
	_ = kept.UnmarshalVT(encoded)
	in.replies = append(in.replies, kept)
}
func (in *inbox) Congested() bool { return false }
func (in *inbox) Close()          { in.closed = true }

func (in *inbox) last() *wire.Reply { return in.replies[len(in.replies)-1] }

func at(d time.Duration) clock.Time { return clock.Time(time.Hour).Add(d) }

func serving(t testing.TB, lease time.Duration) *Owner {
	o := New(Config{Shards: 1, Memory: locktable.NewMemory(1 << 20)})
	o.SetLimits(func(keyspace.Table) locktable.Limits { return locktable.Limits{Budget: 3} })
	o.SetLease(at(lease), at(0))
	if err := o.Open(0, 1, false, at(0)); err != nil {
		t.Fatal(err)
	}
	return o
}

// servingWith returns an owner whose lease outlasts the test.
func servingWith(t testing.TB, memory int64, limits locktable.Limits) *Owner {
	o := New(Config{Shards: 1, Memory: locktable.NewMemory(memory)})
	o.SetLimits(func(keyspace.Table) locktable.Limits { return limits })
	o.SetLease(at(time.Hour), at(0))
	if err := o.Open(0, 1, false, at(0)); err != nil {
		t.Fatal(err)
	}
	return o
}

func connect(o *Owner, client byte, now clock.Time) (*Link, *inbox) {
	in := new(inbox)
	l := NewLink(in)
	o.Receive(l, &wire.Request{Op: wire.Op_HELLO, Hello: &wire.Hello{
		Token: slices.Repeat([]byte{client}, wire.TokenLen), Generation: uint64(now), LeaseNs: int64(time.Second),
	}}, now)
	return l, in
}

func lockKey(key int64, epoch uint64) *wire.Request {
	return &wire.Request{
		Op: wire.Op_LOCK, Id: 1, Txn: 1, Epoch: epoch,
		Mode: uint32(keyspace.Exclusive), Keys: keyspace.Pack(nil, []keyspace.Key{keyspace.Int(key)}),
	}
}

func TestNoLeaseOutlastsTheNodes(t *testing.T) {
	o := serving(t, 3*time.Second)
	l, in := connect(o, 1, at(0))
	o.Receive(l, lockKey(1, 1), at(2600*time.Millisecond))
	if lease := time.Duration(in.last().LeaseNs); lease != 400*time.Millisecond {
		t.Fatalf("a lease of %v", lease)
	}
}

// The node is paused between a release arriving and being handled.
func TestAWaiterIsNotGrantedAfterTheNodesLease(t *testing.T) {
	o := serving(t, 500*time.Millisecond)
	holder, _ := connect(o, 1, at(0))
	waiter, in := connect(o, 2, at(0))
	o.Receive(holder, lockKey(1, 1), at(0))
	o.Receive(waiter, lockKey(1, 1), at(0))
	o.Receive(holder, &wire.Request{Op: wire.Op_RELEASE, Id: 2, Txn: 1, Epoch: 1}, at(time.Second))
	if !in.closed || slices.ContainsFunc(in.replies, func(r *wire.Reply) bool { return r.Kind == wire.Kind_ANSWER }) {
		t.Fatalf("the waiter got %v", in.replies)
	}
}

func TestAMoveKeepsHoldersUntilTheirLeaseEnds(t *testing.T) {
	from, to := serving(t, time.Hour), New(Config{Shards: 1, Memory: locktable.NewMemory(1 << 20)})
	holder, granted := connect(from, 1, at(0))
	from.Receive(holder, lockKey(1, 1), at(0))
	fence := granted.last().Fence
	snapshot, _ := from.Freeze(0, at(0))
	to.SetLease(at(time.Hour), at(0))
	if err := to.Stage(snapshot, at(0)); err != nil || to.Open(0, 2, true, at(0)) != nil {
		t.Fatal("the move failed", err)
	}
	waiter, in := connect(to, 2, at(0))
	to.Receive(waiter, lockKey(1, 2), at(900*time.Millisecond))
	for now := time.Second; in.last().Kind != wire.Kind_ANSWER && now < 2*time.Second; now += 100 * time.Millisecond {
		to.Tick(at(now))
		to.Work(at(now))
		if in.last().Kind == wire.Kind_ANSWER && now <= time.Second {
			t.Fatal("granted within the holder's lease")
		}
	}
	if in.last().Fence <= fence {
		t.Fatalf("the waiter got %v after fence %d", in.last(), fence)
	}
}

// No time passes, so no search can be what breaks it.
func TestAPairThatClosedWhileALinkWasDownIsBrokenWhenItIsBack(t *testing.T) {
	o := serving(t, time.Hour)
	read, upgrade := lockKey(1, 1), lockKey(1, 1)
	read.Mode = uint32(keyspace.Shared)
	upgrade.Id, upgrade.Holds, upgrade.Weighed = 2, true, true
	first, _ := connect(o, 1, at(0))
	second, other := connect(o, 2, at(0))
	o.Receive(first, read, at(0))
	o.Receive(second, read, at(0))
	o.Receive(first, upgrade, at(0))
	o.Disconnect(first)
	o.Receive(second, upgrade, at(0))
	first, in := connect(o, 1, at(1))
	o.Receive(first, upgrade, at(1))
	// Both clients say that they still wait.
	for _, c := range []struct {
		*Link
		*inbox
	}{{first, in}, {second, other}} {
		if p := c.last().Probe; c.last().Kind == wire.Kind_PROBED {
			p.Hop = p.Confirmation.Closing
			o.Receive(c.Link, &wire.Request{Op: wire.Op_PROBE, Txn: 1, Epoch: 1, Probe: p}, at(1))
		}
	}
	told := func(in *inbox) bool {
		return slices.ContainsFunc(in.replies, func(r *wire.Reply) bool { return r.Status == wire.Status_DEADLOCK })
	}
	if told(in) == told(other) {
		t.Fatalf("one was sent %v, and the other %v", in.replies, other.replies)
	}
}

// Whatever one client sends, it cannot crash the node, free another's lock, or leave anything behind.
func FuzzReceive(f *testing.F) {
	for op := range wire.Op_name {
		request := lockKey(1, 1)
		request.Op, request.Probe = wire.Op(op), &wire.Probe{Confirmation: &wire.Confirmation{}}
		first, _ := lockKey(2, 1).MarshalVT()
		second, _ := request.MarshalVT()
		f.Add(first, second, second)
	}
	f.Fuzz(func(t *testing.T, a, b, c []byte) {
		o := serving(t, time.Hour)
		bystander, _ := connect(o, 1, at(0))
		o.Receive(bystander, lockKey(1, 1), at(0))
		stranger, _ := connect(o, 2, at(0))
		for i, message := range [][]byte{a, b, c} {
			var request wire.Request
			if now := at(time.Duration(i) * 300 * time.Millisecond); request.UnmarshalVTUnsafe(message) == nil {
				o.Receive(stranger, &request, now)
				o.Tick(now)
			}
		}
		if o.find(o.shards[0].records[0].id(), o.shards[0]).client != bystander.client {
			t.Fatal("the bystander's record is gone")
		}
		for o.Tick(at(time.Minute)); o.Busy(); {
			o.Work(at(time.Minute))
		}
		if stats := o.Stats(at(time.Minute)); stats.Txns+stats.Waiters+len(o.shards[0].records) > 0 {
			t.Fatalf("left behind: %+v", stats)
		}
	})
}

// A stranger that blocks one bystander and waits for another is on no cycle. Whatever probes it forges,
// nobody is aborted and nothing is passed on that a client could not send back.
func FuzzProbe(f *testing.F) {
	id := func(client byte) *wire.TxnID {
		return &wire.TxnID{Client: wire.ClientID(slices.Repeat([]byte{client}, wire.TokenLen)), Seq: 1}
	}
	for i := range byte(27) {
		p := &wire.Probe{Origin: id(1 + i%3), Target: &wire.Member{Id: id(1 + i/3%3)}, Fresh: true, Hop: &wire.Hop{Waiter: id(1 + i/9), Call: 2, Epoch: 1}}
		search, _ := p.MarshalVT()
		p.Confirmation = &wire.Confirmation{Closing: p.Hop, TargetCall: uint64(i % 3), Lapped: i%2 == 0}
		confirmation, _ := p.MarshalVT()
		f.Add(search, confirmation, confirmation)
	}
	f.Fuzz(func(t *testing.T, a, b, c []byte) {
		o := serving(t, time.Hour)
		var links [3]*Link // each waits for the one before, and the stranger is in the middle
		var inboxes [3]*inbox
		var trackers [3]deadlock.Tracker
		for i := range links {
			links[i], inboxes[i] = connect(o, byte(1+i), at(0))
			o.Receive(links[i], lockKey(int64(i), 1), at(0))
			wait := lockKey(int64(max(0, i-1)), 1)
			wait.Id = 2
			o.Receive(links[i], wait, at(0))
		}
		send := func(from int, p *wire.Probe) {
			request := &wire.Request{Op: wire.Op_PROBE, Txn: 1, Epoch: 1, Probe: p}
			if request.SizeVT() <= wire.MaxRequest {
				o.Receive(links[from], request, at(0))
			} else if from != 1 {
				t.Fatalf("a bystander was made to send %d bytes", request.SizeVT())
			}
		}
		for _, message := range [][]byte{a, b, c} {
			if p := new(wire.Probe); p.UnmarshalVT(message) == nil {
				send(1, p)
			}
			for _, i := range []int{0, 2} {
				replies := inboxes[i].replies
				inboxes[i].replies = nil
				for _, r := range replies {
					if r.Kind == wire.Kind_PROBED {
						send(i, trackers[i].Receive(&wire.Member{Id: id(byte(1 + i))}, r.Probe, at(0)))
					}
				}
			}
		}
		if stats := o.Stats(at(0)); len(o.Deadlocks()) != 0 || stats.Waiters != 2 || inboxes[0].closed || inboxes[2].closed {
			t.Fatalf("%+v", stats)
		}
	})
}

// Its waiter is granted and its release acknowledged only after the last slice, and meanwhile it costs no detection message.
func TestALargeTransactionIsReleasedInSlices(t *testing.T) {
	o := New(Config{Shards: 1, Memory: locktable.NewMemory(1 << 20), Slice: 1})
	o.SetLease(at(time.Hour), at(0))
	if o.Open(0, 1, false, at(0)) != nil {
		t.Fatal("the shard did not open")
	}
	large, told := connect(o, 1, at(0))
	for table := range uint64(10) {
		r := lockKey(1, 1)
		r.Id, r.Table = 1+table, table
		o.Receive(large, r, at(0))
	}
	waiter, granted := connect(o, 2, at(0))
	o.Receive(waiter, lockKey(1, 1), at(0))
	told.replies = nil
	o.Receive(large, &wire.Request{Op: wire.Op_RELEASE, Id: 11, Txn: 1, Epoch: 1}, at(0))
	o.Tick(at(10 * time.Millisecond))
	if len(told.replies) > 0 {
		t.Fatalf("while it still blocks the waiter, it is sent %v", told.replies)
	}
	for o.Busy() {
		o.Work(at(10 * time.Millisecond))
	}
	if len(told.replies) != 1 || told.last().Id != 11 || granted.last().Fence == 0 {
		t.Fatalf("it was sent %v, and the waiter %v", told.replies, granted.replies)
	}
}
