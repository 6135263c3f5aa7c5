package holder_test

import (
	"bytes"
	"errors"
	"io"
	"testing"
	"time"

	"rowlock/internal/clock"
	"rowlock/internal/core/holder"
	"rowlock/internal/core/keyspace"
	"rowlock/internal/core/locktable"
	"rowlock/internal/core/owner"
	"rowlock/internal/net/wire"
)

// A stage is one real owner and some real holders, in virtual time. The node answers at every address.
type stage struct {
	now     clock.Time
	owner   *owner.Owner
	paused  bool // the node stands still
	clients []*client
}

type client struct {
	*holder.Holder
	stage     *stage
	conns     []*connection
	dials     []string
	reachable func(addr string) bool // a dial to any other address is lost
	finished  map[*holder.Call]bool
}

// A connection keeps its order in both directions, as TCP does. A nil reply is the end of the stream.
type connection struct {
	addr    string
	near    *holder.Link
	far     *owner.Link
	up      []*wire.Request
	down    []*wire.Reply
	stalled bool // what the node has written is held up
	closed  bool
}

type clientEnd struct{ *connection }

func (c clientEnd) Send(r *wire.Request) {
	b, _ := r.MarshalVT()
	sent := new(wire.Request)
	_ = sent.UnmarshalVT(b)
	c.up = append(c.up, sent)
}
func (c clientEnd) Close() { c.closed = true }

type nodeEnd struct{ *connection }

func (c nodeEnd) Send(r *wire.Reply) {
	b, _ := r.MarshalVT()
	sent := new(wire.Reply)
	_ = sent.UnmarshalVT(b)
	c.down = append(c.down, sent)
}
func (c nodeEnd) Congested() bool { return false }
func (c nodeEnd) Close()          { c.down = append(c.down, nil) }

func (c *client) Dial(addr string)           { c.dials = append(c.dials, addr) }
func (c *client) Finished(call *holder.Call) { c.finished[call] = true }
func (c *client) Ended(*holder.Txn)          {}

func (w *stage) addClient(token byte, seed string) *client {
	c := &client{stage: w, reachable: func(string) bool { return true }, finished: map[*holder.Call]bool{}}
	c.Holder = holder.New(holder.Config{Token: bytes.Repeat([]byte{token}, wire.TokenLen), Seeds: []string{seed}, Lease: holder.DefaultLease}, c)
	w.clients = append(w.clients, c)
	return c
}

func (w *stage) run(d time.Duration) {
	for end := w.now.Add(d); w.now < end; {
		w.now = w.now.Add(time.Millisecond)
		if !w.paused {
			w.owner.SetLease(w.now.Add(490*time.Millisecond), w.now)
			w.owner.Tick(w.now)
			for w.owner.Busy() {
				w.owner.Work(w.now)
			}
		}
		for _, c := range w.clients {
			c.step()
		}
	}
}

func (c *client) step() {
	w := c.stage
	if time.Duration(w.now)%holder.TickEvery == 0 {
		c.Tick(w.now)
	}
	dials := c.dials
	c.dials = nil
	for _, addr := range dials {
		if c.reachable(addr) {
			k := &connection{addr: addr}
			k.far = owner.NewLink(nodeEnd{k})
			if k.near = c.Connected(addr, clientEnd{k}, time.Millisecond, w.now); k.near != nil {
				c.conns = append(c.conns, k)
			}
		}
	}
	for _, k := range c.conns {
		for ; !w.paused && len(k.up) > 0; k.up = k.up[1:] {
			w.owner.Receive(k.far, k.up[0], w.now)
		}
		for ; !k.stalled && !k.closed && len(k.down) > 0; k.down = k.down[1:] {
			if k.down[0] == nil {
				c.Disconnected(k.near, clientEnd{k}, io.EOF, w.now)
			} else {
				c.Receive(k.near, clientEnd{k}, k.down[0], w.now)
			}
		}
	}
}

func (c *client) lock(t *testing.T, txn *holder.Txn, table keyspace.Table) *holder.Call {
	call := new(holder.Call)
	if err := call.SetLock(c.Shards(), table, keyspace.Exclusive, false, []keyspace.Key{keyspace.Int(1)}); err != nil {
		t.Fatal(err)
	}
	c.Start(txn, call, c.stage.now)
	return call
}

const (
	seed, advertised = "locks.example:7000", "10.0.0.1:7000"
	shards           = 2
	table            = keyspace.Table(0)
)

// newStage returns a node with two clients. The first is connected by a seed that is not the node's own address.
func newStage(t *testing.T) (w *stage, a, b *client) {
	w = &stage{now: clock.Time(time.Hour)}
	w.owner = owner.New(owner.Config{Cluster: "c/1", Shards: shards, Memory: locktable.NewMemory(1 << 30), Secret: []byte("s")})
	w.run(time.Millisecond)
	w.owner.SetRoutes([]*wire.Route{{Shard: 0, Epoch: 1, Addr: advertised}, {Shard: 1, Epoch: 1, Addr: advertised}}, w.now)
	if err := w.owner.Open(table.Shard(shards), 1, false, w.now); err != nil {
		t.Fatal(err)
	}
	a, b = w.addClient(1, seed), w.addClient(2, advertised)
	w.run(100 * time.Millisecond)
	if err := w.owner.Open(1-table.Shard(shards), 1, false, w.now); err != nil {
		t.Fatal(err)
	}
	w.run(100 * time.Millisecond)
	return w, a, b
}

// A client knows a node by two addresses: its seed, such as a name in DNS, and the one that the node advertises.
// Replies on the first connection are held up until the client has been reaped, and has connected again by the other address.
// That second connection breaks, and then the old replies arrive.
func TestAGrantFromAFencedConnectionIsNotBelieved(t *testing.T) {
	w, a, b := newStage(t)

	// The node stands still for 0.55 s, so its lease lapses. When that is renewed it announces its shards again, and then grants A's call.
	// From the start of that, A hears nothing and can make no connection.
	first := a.conns[0]
	w.paused, first.stalled, a.reachable = true, true, func(string) bool { return false }
	txnA, txnB := &holder.Txn{Seq: 1}, &holder.Txn{Seq: 1}
	callA := a.lock(t, txnA, table)
	w.run(550 * time.Millisecond)
	w.paused = false
	w.run(50 * time.Millisecond)

	// A is reaped, and B gets the key.
	callB := b.lock(t, txnB, table)
	w.run(2 * time.Second)
	if !b.finished[callB] || callB.Err != nil {
		t.Fatalf("the scene has gone wrong: B was not granted the key: %v", callB.Err)
	}

	// A gets through by the node's other address, asks again, and waits for B.
	a.reachable = func(addr string) bool { return addr == advertised }
	w.run(500 * time.Millisecond)
	second := a.conns[len(a.conns)-1]
	if second == first || a.finished[callA] {
		t.Fatalf("the scene has gone wrong: A should be waiting on a second connection: %v", callA.Err)
	}

	// That connection is reset. The first delivers what it had, and the network is well from then on.
	a.reachable = func(string) bool { return false }
	second.closed = true
	w.owner.Disconnect(second.far)
	a.Disconnected(second.near, clientEnd{second}, errors.New("connection reset"), w.now)
	first.stalled = false
	w.run(10 * time.Millisecond)
	a.reachable = func(string) bool { return true }

	for _, after := range []time.Duration{0, time.Minute} {
		w.run(after)
		if err := b.Err(txnB, w.now); err != nil {
			t.Fatalf("the scene has gone wrong: B has lost its lock: %v", err)
		}
		if a.finished[callA] && callA.Err == nil && a.Err(txnA, w.now) == nil {
			t.Errorf("%v later, A and B both hold key 1 Exclusive, and Err is nil for both. A has fence %#x and B has %#x",
				after, callA.Grant(0).Fence, callB.Grant(0).Fence)
		}
	}
}

// Whatever an old connection still delivers is older than what the client has since done over the new one.
func TestAConnectionIsHungUpOnceANewerOneHasFencedIt(t *testing.T) {
	w, a, _ := newStage(t)
	first := a.conns[0]
	first.stalled = true
	second := &connection{addr: advertised}
	second.far = owner.NewLink(nodeEnd{second})
	second.near = a.Connected(advertised, clientEnd{second}, time.Millisecond, w.now)
	a.conns = append(a.conns, second)
	w.run(2 * time.Millisecond)
	if !first.closed || second.closed {
		t.Errorf("the old connection is closed: %v; the new one is: %v", first.closed, second.closed)
	}
}

// The node has granted the key on a connection whose replies are held up until the client has been reaped. Nothing shows that
// this connection is fenced, so only the age of its own promises can. The promise of another must not stand in for those.
func TestOnlyItsOwnConnectionVouchesForAGrant(t *testing.T) {
	w, a, _ := newStage(t)
	first, txn := a.conns[0], &holder.Txn{Seq: 1}
	first.stalled, a.reachable = true, func(string) bool { return false }
	call := a.lock(t, txn, table)
	w.run(2 * time.Second)
	a.PromiseElsewhere(table.Shard(shards), w.now.Add(time.Second))
	first.stalled = false
	w.run(time.Millisecond)
	if a.finished[call] && call.Err == nil {
		t.Error("a grant was believed whose lock had been reaped")
	}
}
