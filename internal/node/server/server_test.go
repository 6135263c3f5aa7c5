package server

import (
	"cmp"
	"context"
	"encoding/binary"
	"errors"
	"io"
	"math/rand/v2"
	"net"
	"net/http"
	"os"
	"testing"
	"time"

	"go.uber.org/goleak"

	"rowlock"
	"rowlock/internal/clock"
	"rowlock/internal/core/deadlock"
	"rowlock/internal/core/held"
	"rowlock/internal/core/keyspace"
	"rowlock/internal/core/owner"
	"rowlock/internal/net/transport"
	"rowlock/internal/net/wire"
	"rowlock/internal/node/callers/callerstest"
)

func TestMain(m *testing.M) { goleak.VerifyTestMain(m) }

// A rig is a server with one shard, and a transaction that holds key 1 of table 0 for as long as the test runs.
type rig struct {
	*testing.T
	server *Server
	addr   string
	client *rowlock.Client
	txn    *rowlock.Txn
}

func newRig(t *testing.T) *rig { return newRigOf(t, Config{}) }

func newRigOf(t *testing.T, config Config) *rig {
	config.Shards, config.LockMemory = max(1, config.Shards), cmp.Or(config.LockMemory, 64<<20)
	r := &rig{T: t, server: New(config)}
	t.Cleanup(r.server.Close)
	l, err := net.Listen("tcp", "127.0.0.1:0")
	r.must(err)
	callerstest.ServeLinks(t, l, config.LockMemory, r.server.Serve)
	r.addr = l.Addr().String()
	r.server.SetLease(clock.Now().Add(time.Hour))
	r.must(r.server.Open(0, 1, false))
	r.client, err = rowlock.Dial(t.Context(), []string{r.addr})
	r.must(err)
	r.txn = r.client.Begin()
	_, err = r.txn.Lock(t.Context(), 0, rowlock.Exclusive, rowlock.Int(1))
	r.must(err)
	t.Cleanup(func() {
		defer r.client.Close()
		if _, err := r.client.Begin().TryLock(context.Background(), 0, rowlock.Shared, rowlock.Int(1)); !errors.Is(err, rowlock.ErrConflict) {
			t.Errorf("the bystander's lock is gone: %v", err)
		}
		r.must(r.txn.Validate(context.Background()))
	})
	return r
}

func (r *rig) must(err error) {
	r.Helper()
	if err != nil {
		r.Fatal(err)
	}
}

// A rawLink speaks the protocol by hand.
type rawLink struct {
	*rig
	socket net.Conn
	conn   *transport.Conn
}

func (r *rig) connect() *rawLink {
	socket, err := net.Dial("tcp", r.addr)
	r.must(err)
	conn, err := transport.Client(r.Context(), socket, nil)
	r.must(err)
	r.Cleanup(conn.Close)
	r.must(socket.SetDeadline(time.Now().Add(20 * time.Second)))
	return &rawLink{r, socket, conn}
}

var token = make([]byte, wire.TokenLen)

func (r *rig) hello(generation uint64) *rawLink {
	l := r.connect()
	l.send(&wire.Request{Op: wire.Op_HELLO, Hello: &wire.Hello{Token: token, Generation: generation, LeaseNs: int64(time.Minute)}})
	l.await(wire.Kind_WELCOME)
	return l
}

func (l *rawLink) send(r *wire.Request) {
	l.conn.Queue(r)
	l.conn.Flush()
}

func (l *rawLink) await(kind wire.Kind) *wire.Reply {
	l.Helper()
	for {
		message, err := l.conn.Read()
		l.must(err)
		var reply wire.Reply
		l.must(reply.UnmarshalVT(message))
		if reply.Kind == kind {
			return &reply
		}
	}
}

func (l *rawLink) awaitClose() {
	if _, err := io.Copy(io.Discard, l.socket); errors.Is(err, os.ErrDeadlineExceeded) {
		l.Fatal("the link is still open")
	}
}

func lockRequest(txn, id uint64, keys ...keyspace.Key) *wire.Request {
	return &wire.Request{Op: wire.Op_LOCK, Txn: txn, Id: id, Call: id, Floor: id, Epoch: 1, Mode: uint32(keyspace.Exclusive), Keys: keyspace.Pack(nil, keys)}
}

func TestBadFramesCloseOnlyTheirOwnLink(t *testing.T) {
	r := newRig(t)
	huge := r.hello(1)
	huge.socket.Write(binary.BigEndian.AppendUint32(nil, 1<<31))
	if reply := huge.await(wire.Kind_REFUSED); reply.Text == "" {
		t.Error("no reason given")
	}
	huge.awaitClose()

	truncated := r.hello(2)
	truncated.socket.Write([]byte{0, 0, 0, 9, 1})
	truncated.socket.Close()

	noise := rand.NewChaCha8([32]byte{})
	for generation := range uint64(50) {
		l, frame := r.hello(3+generation), make([]byte, 100)
		noise.Read(frame)
		l.socket.Write(append([]byte{0, 0, 0, 100}, frame...))
		l.await(wire.Kind_REFUSED)
	}
}

func TestBadRequestsAreAnswered(t *testing.T) {
	l := newRig(t).hello(1)
	inverted := lockRequest(1, 1, keyspace.Int(9), keyspace.Int(8))
	inverted.Shape = wire.Shape_RANGE
	for _, request := range []*wire.Request{
		inverted, lockRequest(1, 2), lockRequest(1, 3, keyspace.Int(9), keyspace.Int(9)), lockRequest(1, 4, keyspace.Bytes(make([]byte, 4097))),
	} {
		l.send(request)
		if reply := l.await(wire.Kind_ANSWER); reply.Status != wire.Status_INVALID || reply.Text == "" {
			t.Errorf("request %d got %v", request.Id, reply)
		}
	}
}

func TestAClientThatStopsReadingCostsLittle(t *testing.T) {
	r := newRig(t)
	before := r.server.Stats().Memory
	l := r.hello(1)
	var requests []byte
	for range 10_000 {
		requests = append(requests, 0, 0, 0, 2, 8, byte(wire.Op_PING))
	}
	// Once the kernel's buffers are full both ways, the server must have stopped reading.
	for written := 0; ; written += len(requests) {
		r.must(l.socket.SetWriteDeadline(time.Now().Add(time.Second)))
		if _, err := l.socket.Write(requests); errors.Is(err, os.ErrDeadlineExceeded) {
			break
		} else if r.must(err); written > 256<<20 {
			t.Fatal("the server goes on reading")
		}
	}
	if grown := r.server.Stats().PeakMemory - before; grown > 1<<20 {
		t.Fatalf("lock memory grew by %d bytes", grown)
	}
}

func TestALockOnAFencedConnectionCannotOutliveItsRelease(t *testing.T) {
	r := newRig(t)
	old := r.hello(1)
	current := r.hello(2)
	current.send(&wire.Request{Op: wire.Op_RELEASE, Txn: 1, Id: 2, Epoch: 1})
	current.await(wire.Kind_ANSWER)
	old.send(lockRequest(1, 1, keyspace.Int(5)))
	old.awaitClose()
	_, err := r.client.Begin().TryLock(t.Context(), 0, rowlock.Exclusive, rowlock.Int(5))
	r.must(err)
}

func TestARequestOfAnotherEpochIsDropped(t *testing.T) {
	l := newRig(t).hello(1)
	l.send(lockRequest(1, 1, keyspace.Int(5)))
	l.await(wire.Kind_ANSWER)
	l.send(&wire.Request{Op: wire.Op_RELEASE, Txn: 1, Id: 2, Epoch: 2})
	l.send(&wire.Request{Op: wire.Op_RESUME, Txns: []uint64{1}, Id: 3, Epoch: 1})
	if reply := l.await(wire.Kind_ANSWER); reply.Id != 3 || len(reply.Lost) != 0 {
		t.Fatalf("got %v", reply)
	}
}

func TestOtherProtocolsShareThePort(t *testing.T) {
	r := newRig(t)
	response, err := http.Get("http://" + r.addr)
	r.must(err)
	response.Body.Close()
	if response.StatusCode != http.StatusNotFound {
		t.Fatal(response.Status)
	}
}

// With the race detector, this shows that the steps of one shard leave the others alone.
func TestANodeServesWhileOneOfItsShardsChangesItsEpoch(t *testing.T) {
	r := newRigOf(t, Config{Shards: 2})
	r.must(r.server.Open(1, 1, false))
	client, err := rowlock.Dial(t.Context(), []string{r.addr}, rowlock.WithLease(wire.MaxLease))
	r.must(err)
	defer client.Close()
	var holders []*rowlock.Txn
	for key := range int64(2 * wire.MaxResumed) {
		holders = append(holders, client.Begin())
		_, err := holders[key].Lock(t.Context(), 1, rowlock.Exclusive, rowlock.Int(key))
		r.must(err)
	}
	moved := make(chan error, 1)
	go func() {
		r.server.Steer(1, owner.Self{ID: "self"}, owner.Record{Revision: 1, Owner: "self", Epoch: 2, Inherit: true})
		moved <- r.server.Open(1, 2, true)
	}()
	for len(moved) == 0 {
		r.server.SetLimits(func(rowlock.Table) held.Limits { return held.Limits{Budget: 100} })
		r.server.Stats()
		r.must(r.txn.Validate(t.Context()))
	}
	r.must(<-moved)
	for _, txn := range holders {
		r.must(errors.Join(txn.Validate(t.Context()), txn.Release(t.Context())))
	}
}

// No request comes that would have these written.
func TestRepliesAreWrittenThoughNoLinkHasATurn(t *testing.T) {
	r := newRigOf(t, Config{Shards: 2})
	victim, waiter := r.hello(1), r.as(1)
	victim.send(lockRequest(1, 1, keyspace.Int(5)))
	victim.await(wire.Kind_ANSWER)
	waiter.send(lockRequest(1, 1, keyspace.Int(5)))
	waiter.settle()
	r.server.Each(func(o *owner.Owner, now clock.Time) {
		o.Kill(deadlock.TxnID{Client: wire.ClientID(token), Seq: 1}, "why", now)
	})
	victim.await(wire.Kind_VICTIM)
	waiter.await(wire.Kind_ANSWER)
	r.must(r.server.Open(1, 1, false))
	waiter.await(wire.Kind_ROUTES)
	r.server.Seal(1)
	waiter.await(wire.Kind_LEFT)
}

// Clients ask every 40 ms while another owner is silent. At one for each turn, a busy node's links never drained.
func TestLookupsShareATurn(t *testing.T) {
	const lookups = 100
	l := newRig(t).hello(1)
	for i := range int64(lookups) {
		l.conn.Queue(&wire.Request{Op: wire.Op_LOOKUP, Shards: []uint32{0}, Id: uint64(i)})
	}
	l.conn.Flush()
	turns, trust := 0, int64(0)
	for range lookups {
		if next := l.await(wire.Kind_ROUTES).Trust; next > trust { // which counts from when the turn began
			turns, trust = turns+1, next
		}
	}
	if turns == lookups {
		t.Errorf("%d lookups took %d turns", lookups, turns)
	}
}
