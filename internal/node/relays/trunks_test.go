package relays

import (
	"context"
	"errors"
	"log/slog"
	"net"
	"slices"
	"strconv"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"go.uber.org/goleak"

	"rowlock"
	"rowlock/internal/clock"
	"rowlock/internal/cluster/record"
	"rowlock/internal/net/transport"
	"rowlock/internal/net/wire"
	"rowlock/internal/node/callers/callerstest"
	"rowlock/internal/node/server"
)

func TestMain(m *testing.M) { goleak.VerifyTestMain(m) }

const clients, owners, spares = 8, 2, 4

// A rig is two crowded owners with their spare nodes. Client i holds key i, and waits in another transaction for the next client's.
type rig struct {
	*testing.T
	addrs   []string // the owners'
	links   [owners]atomic.Int64
	mayDial atomic.Bool
	paused  sync.RWMutex // while it is locked, the relays hear nothing from the owner
	trunks  sync.Map     // of net.Conn
	clients []*rowlock.Client
	holders []*rowlock.Txn
	granted chan error
	direct  atomic.Int64 // the clients' dials to the owners
	detours atomic.Int64 // and to others
	open    atomic.Int64 // the connections that are left of those
}

func (r *rig) must(err error) {
	r.Helper()
	if err != nil {
		r.Fatal(err)
	}
}

func (r *rig) relayed() int64 { return r.links[0].Load() + r.links[1].Load() }

func (r *rig) await(what string, done func() bool) {
	r.Helper()
	for end := time.Now().Add(time.Minute); !done(); time.Sleep(5 * time.Millisecond) {
		if time.Now().After(end) {
			r.Fatalf("%s: %d links are relayed", what, r.relayed())
		}
	}
}

func (r *rig) listen() net.Listener {
	l, err := net.Listen("tcp", "127.0.0.1:0")
	r.must(err)
	r.Cleanup(func() { l.Close() })
	return l
}

func (r *rig) startServer() (*server.Server, string) {
	const memory = 64 << 20
	s, l := server.New(server.Config{Shards: owners, LockMemory: memory}), r.listen()
	r.Cleanup(s.Close)
	callerstest.ServeLinks(r.T, l, memory, s.Serve)
	return s, l.Addr().String()
}

type pausable struct {
	net.Conn
	paused *sync.RWMutex
}

func (p pausable) Read(b []byte) (int, error) {
	n, err := p.Conn.Read(b)
	p.paused.RLock()
	defer p.paused.RUnlock()
	return n, err
}

type counted struct {
	net.Conn
	closed func()
}

func (c counted) Close() error {
	c.closed()
	return c.Conn.Close()
}

func (r *rig) startOwners() (servers []*server.Server) {
	var routes []server.Route
	for shard := range owners {
		s, addr := r.startServer()
		s.SetLease(clock.Now().Add(time.Hour))
		r.must(s.Open(shard, 1, false))
		servers, r.addrs, routes = append(servers, s), append(r.addrs, addr), append(routes, server.Route{Shard: shard, Epoch: 1, Addr: addr})
	}
	for _, s := range servers {
		s.SetRoutes(routes)
	}
	return servers
}

func newRig(t *testing.T, relaysInReach bool) *rig {
	r := &rig{T: t, granted: make(chan error, clients)}
	var running sync.WaitGroup
	t.Cleanup(running.Wait)
	servers := r.startOwners()
	dial := func(ctx context.Context, to string) (net.Conn, error) {
		if slices.Contains(r.addrs, to) {
			r.direct.Add(1)
			return new(net.Dialer).DialContext(ctx, "tcp", to)
		} else if r.detours.Add(1); !relaysInReach {
			return nil, errors.New("no route")
		}
		conn, err := new(net.Dialer).DialContext(ctx, "tcp", to)
		if err != nil {
			return nil, err
		}
		r.open.Add(1)
		return counted{conn, sync.OnceFunc(func() { r.open.Add(-1) })}, nil
	}
	for i := range int64(clients) {
		c, err := rowlock.Dial(t.Context(), r.addrs, rowlock.WithDialer(dial), rowlock.WithLease(time.Minute))
		r.must(err)
		t.Cleanup(func() { c.Close() })
		r.clients, r.holders = append(r.clients, c), append(r.holders, c.Begin())
		_, err = r.holders[i].Lock(t.Context(), 0, rowlock.Exclusive, rowlock.Int(i))
		r.must(err)
	}
	for i, c := range r.clients {
		running.Go(func() {
			_, err := c.Begin().Lock(t.Context(), 0, rowlock.Exclusive, rowlock.Int(int64(i+1)%clients))
			r.granted <- err
		})
		running.Go(func() { r.keepBusy(c) })
	}
	r.mayDial.Store(true)
	cfg := r.config(&running)
	for i, s := range servers {
		own := cfg
		own.Server, own.Links = s, &r.links[i]
		running.Go(func() { Run(t.Context(), own) })
	}
	return r
}

func (r *rig) keepBusy(c *rowlock.Client) {
	for ctx := r.Context(); clock.Sleep(ctx, 5*time.Millisecond) == nil; {
		txn := c.Begin()
		keys := []rowlock.Key{rowlock.Int(0)}
		_, err := txn.LockAll(ctx, rowlock.Request{Table: 1, Mode: rowlock.Shared, Keys: keys}, rowlock.Request{Table: 4, Mode: rowlock.Shared, Keys: keys})
		if err = errors.Join(err, txn.Release(ctx)); err != nil && ctx.Err() == nil {
			r.Error(err)
		}
	}
}

func (r *rig) config(running *sync.WaitGroup) Config {
	var list []record.Owner
	servers := map[string]*server.Server{}
	for i := range spares {
		s, addr := r.startServer()
		list, servers[addr] = append(list, record.Owner{ID: strconv.Itoa(i), Addr: addr}), s
	}
	accept := func(port net.Listener, relay *server.Server, ticket uint64) {
		if socket, err := port.Accept(); err == nil {
			defer socket.Close()
			r.trunks.Store(socket, nil)
			in := transport.NewIncoming(pausable{socket, &r.paused})
			if conn, err := in.LinkUpTo(in, wire.MaxReply); err == nil {
				relay.Relay(conn, ticket)
			}
		}
	}
	return Config{
		Crowded: func() bool { return true }, Requests: func() int64 { return int64(clock.Now()) },
		Tell: func(bool) {}, Log: slog.New(slog.DiscardHandler),
		Spares: func(context.Context) ([]record.Owner, error) { return list, nil },
		Dial: func(ctx context.Context, to record.Owner, ticket uint64) (*transport.Conn, error) {
			if !r.mayDial.Load() {
				return nil, errors.New("it has other work")
			}
			port, err := net.Listen("tcp", "127.0.0.1:0")
			if err != nil {
				return nil, err
			}
			defer port.Close()
			running.Go(func() { accept(port, servers[to.Addr], ticket) })
			socket, err := net.Dial("tcp", port.Addr().String())
			if err != nil {
				return nil, err
			}
			return transport.Client(ctx, socket, nil)
		},
	}
}

func (r *rig) awaitRelayed() {
	r.await("not all have moved", func() bool { return r.relayed() == owners*clients })
}

// wantNothingLost checks that every lock is still held, and that every wait ends just when its lock is released.
func (r *rig) wantNothingLost() {
	for _, txn := range r.holders {
		if r.must(txn.Validate(r.Context())); len(r.granted) > 0 {
			r.Fatalf("a call for a held key has returned: %v", <-r.granted)
		}
		r.must(txn.Release(r.Context()))
		r.must(<-r.granted)
	}
}

func TestClientsMoveToRelaysWithTheirLocksAndWaits(t *testing.T) {
	t.Parallel()
	r := newRig(t, true)
	r.awaitRelayed()
	r.wantNothingLost()
}

func TestAClientReachesAllOwnersOverOneConnection(t *testing.T) {
	t.Parallel()
	r := newRig(t, true)
	r.await("some use two connections", func() bool { return r.relayed() == owners*clients && r.open.Load() == clients })
}

func TestALargeCallPassesThroughARelay(t *testing.T) {
	t.Parallel()
	r := newRig(t, true)
	r.awaitRelayed()
	keys := make([]rowlock.Key, 300_000)
	for i := range keys {
		keys[i] = rowlock.Int(int64(i))
	}
	_, err := r.clients[0].Begin().Lock(t.Context(), 2, rowlock.Exclusive, keys...)
	r.must(err)
	if _, err := r.clients[1].Begin().TryLock(t.Context(), 2, rowlock.Shared, keys[len(keys)-1]); !errors.Is(err, rowlock.ErrConflict) {
		t.Errorf("its last key is not held: %v", err)
	}
}

func TestClientsThatCannotReachARelayKeepTheirLinks(t *testing.T) {
	t.Parallel()
	r := newRig(t, false)
	r.await("they have not tried twice", func() bool { return r.detours.Load() >= 2*owners*clients })
	if r.wantNothingLost(); r.relayed() != 0 {
		t.Errorf("%d links are relayed", r.relayed())
	}
}

func TestAClientWithAShortLeaseIgnoresRelays(t *testing.T) {
	t.Parallel()
	r := newRig(t, false)
	c, err := rowlock.Dial(t.Context(), r.addrs, rowlock.WithLease(wire.MinLease), rowlock.WithDialer(func(ctx context.Context, to string) (net.Conn, error) {
		if !slices.Contains(r.addrs, to) {
			t.Error("it has dialled a relay, whose silence would outlast its lease")
		}
		return new(net.Dialer).DialContext(ctx, "tcp", to)
	}))
	r.must(err)
	defer c.Close()
	r.await("the others have not tried three times", func() bool {
		txn := c.Begin()
		_, _ = txn.Lock(t.Context(), 1, rowlock.Shared, rowlock.Int(0)) // only a client that is at work is invited
		_ = txn.Release(t.Context())
		return r.detours.Load() >= 3*owners*clients
	})
}

func TestClientsReturnToTheOwnerWhenTheirTrunksBreak(t *testing.T) {
	t.Parallel()
	r := newRig(t, true)
	r.awaitRelayed()
	r.mayDial.Store(false)
	for socket := range r.trunks.Range {
		socket.(net.Conn).Close()
	}
	r.await("the trunks have not ended", func() bool { return r.relayed() == 0 })
	r.wantNothingLost()
}

func TestClientsReturnToTheOwnerWhenTheirRelaysFallSilent(t *testing.T) {
	t.Parallel()
	r := newRig(t, true)
	r.awaitRelayed()
	before := r.direct.Load()
	r.paused.Lock()
	defer r.paused.Unlock()
	r.await("not all have dialled the owner", func() bool { return r.direct.Load() >= before+owners*clients })
	r.wantNothingLost()
}

func TestAnOwnerWithTooFewRelaysAsksAgainSoonAndThenSeldom(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var asked atomic.Int64
		k := &keeper{trunks: map[string]*trunk{}, Config: Config{
			Log: slog.New(slog.DiscardHandler),
			Spares: func(context.Context) ([]record.Owner, error) {
				asked.Add(1)
				return []record.Owner{{ID: "spare"}}, nil
			},
			Dial: func(context.Context, record.Owner, uint64) (*transport.Conn, error) {
				return nil, errors.New("it has other work")
			},
		}}
		asksIn := func(length time.Duration) int64 {
			for range length / lookEvery {
				k.adjust(t.Context(), trunksPerCore)
				time.Sleep(lookEvery)
			}
			return asked.Swap(0)
		}
		if n := asksIn(time.Second); n < 3 {
			t.Errorf("it asked %d times in the first second", n)
		}
		asksIn(time.Minute)
		if n := asksIn(time.Minute); n != 6 {
			t.Errorf("it asked %d times in the third minute", n)
		}
	})
}
