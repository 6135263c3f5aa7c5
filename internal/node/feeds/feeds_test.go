package feeds

import (
	"context"
	"errors"
	"io"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"go.uber.org/goleak"

	"rowlock/internal/clock"
	"rowlock/internal/core/keyspace"
	"rowlock/internal/core/owner"
	"rowlock/internal/net/wire"
	"rowlock/internal/node/server"
)

func TestMain(m *testing.M) { goleak.VerifyTestMain(m) }

// A pipe is one end of a link. While its route is cut, it delivers nothing and does not fail.
type pipe struct {
	in, out chan []byte
	cut     *atomic.Bool
	ctx     context.Context
	hangUp  context.CancelFunc
}

func (p *pipe) Queue(m interface{ MarshalVT() ([]byte, error) }) error {
	body, _ := m.MarshalVT()
	select {
	case p.out <- body:
	case <-p.ctx.Done():
	}
	return p.ctx.Err()
}

func (p *pipe) Receive(m interface{ UnmarshalVT([]byte) error }) error {
	select {
	case body := <-p.in:
		for p.cut.Load() && clock.Sleep(p.ctx, time.Millisecond) == nil {
		}
		return errors.Join(p.ctx.Err(), m.UnmarshalVT(body))
	case <-p.ctx.Done():
		return io.EOF
	}
}

func (p *pipe) Flush() error { return p.ctx.Err() }
func (p *pipe) Close() error { p.hangUp(); return nil }

// A rig has two owners, each with one shard, and two searchers.
type rig struct {
	*testing.T
	tasks   sync.WaitGroup
	owners  map[string]*member
	cut     map[[2]string]*atomic.Bool // by searcher and owner
	victims chan uint64
	txns    uint64
}

type member struct {
	*server.Server
	Reporter
	shard   uint32
	session *owner.Session
}

var owners, searchers = []string{"a", "b"}, []string{"x", "y"}

func (r *rig) Send(reply *wire.Reply) {
	if reply.Kind == wire.Kind_VICTIM {
		r.victims <- reply.Txn
	}
}

func (r *rig) SendBriefs(stamp *wire.Reply, answers []wire.Brief) {
	wire.Expand(stamp, answers, r.Send)
}
func (r *rig) Close() {}

func newRig(t *testing.T) *rig {
	r := &rig{T: t, owners: map[string]*member{}, cut: map[[2]string]*atomic.Bool{}, victims: make(chan uint64, 16)}
	for shard, addr := range owners {
		m := &member{Server: server.New(server.Config{Shards: 2, LockMemory: 64 << 20}), shard: uint32(shard), session: owner.NewSession(r)}
		t.Cleanup(m.Server.Close)
		m.SetLease(clock.Now().Add(time.Hour))
		if err := m.Open(shard, 1, false); err != nil {
			t.Fatal(err)
		}
		m.request(&wire.Request{Op: wire.Op_HELLO, Hello: &wire.Hello{Token: make([]byte, wire.TokenLen), Generation: 1, LeaseNs: int64(time.Hour)}})
		r.owners[addr] = m
		for _, searcher := range searchers {
			r.cut[[2]string{searcher, addr}] = new(atomic.Bool)
		}
	}
	t.Cleanup(r.tasks.Wait)
	for _, self := range searchers {
		others := slices.DeleteFunc(slices.Clone(searchers), func(addr string) bool { return addr == self })
		s := NewSearcher(Config{
			Peers: func() ([]string, []string, <-chan struct{}) { return owners, others, nil },
			Dial:  func(ctx context.Context, owner, via string) (Link, error) { return r.dial(ctx, self, owner, via) },
		})
		r.tasks.Go(func() { s.Run(t.Context()) })
	}
	r.awaitFirst("x")
	return r
}

func (m *member) request(req *wire.Request) {
	req.Shard, req.Table, req.Epoch = m.shard, uint64(m.shard), 1
	m.Each(func(o *owner.Owner, now clock.Time) { o.Receive(m.session, req, now) })
}

func (r *rig) pipes(cut *atomic.Bool) (near, far *pipe) {
	ctx, hangUp := context.WithCancel(r.Context())
	there, back := make(chan []byte, 64), make(chan []byte, 64)
	return &pipe{back, there, cut, ctx, hangUp}, &pipe{there, back, cut, ctx, hangUp}
}

func (r *rig) dial(ctx context.Context, from, owner, via string) (Link, error) {
	cut := r.cut[[2]string{from, owner}]
	if via != "" {
		cut = r.cut[[2]string{via, owner}]
	}
	if cut.Load() {
		<-ctx.Done()
		return nil, ctx.Err()
	}
	near, far := r.pipes(cut)
	m := r.owners[owner]
	r.tasks.Go(func() { m.Reporter.Serve(r.Context(), m.Server, from, far) })
	if via == "" {
		return near, nil
	}
	nearer, middle := r.pipes(new(atomic.Bool))
	r.tasks.Go(func() { Relay(r.Context(), middle, near) })
	return nearer, nil
}

func (r *rig) awaitFirst(searcher string) {
	r.Helper()
	for addr, m := range r.owners {
		chosen := func() bool {
			m.mu.Lock()
			defer m.mu.Unlock()
			return m.first != nil && m.first.searcher == searcher
		}
		for end := time.Now().Add(10 * time.Second); !chosen(); time.Sleep(time.Millisecond) {
			if time.Now().After(end) {
				r.Fatalf("%s has not come to report to %s first", addr, searcher)
			}
		}
	}
}

// wantCycleEnded has two new transactions wait for each other, one at each owner.
func (r *rig) wantCycleEnded() {
	r.Helper()
	r.txns += 2
	key := keyspace.Pack(nil, []keyspace.Key{keyspace.Int(int64(r.txns))})
	for call := range uint64(2) {
		for i, addr := range owners {
			r.owners[addr].request(&wire.Request{
				Op: wire.Op_LOCK, Id: 1, Txn: r.txns - (uint64(i)+call)%2, Call: call + 1, Floor: call + 1, Holder: true, Mode: uint32(keyspace.Exclusive), Keys: key,
			})
		}
	}
	select {
	case victim := <-r.victims:
		if victim != r.txns {
			r.Fatalf("the victim is %d, and not %d", victim, r.txns)
		}
	case <-time.After(10 * time.Second):
		r.Fatal("the cycle stands")
	}
}

func (r *rig) setCut(searcher, owner string, is bool) { r.cut[[2]string{searcher, owner}].Store(is) }

func TestASilentSearcherIsPassedOverUntilItIsBack(t *testing.T) {
	r := newRig(t)
	r.wantCycleEnded()
	r.setCut("x", "a", true)
	r.setCut("x", "b", true)
	r.awaitFirst("y")
	r.wantCycleEnded()
	r.setCut("x", "a", false)
	r.setCut("x", "b", false)
	r.awaitFirst("x")
	r.wantCycleEnded()
}

func TestACycleIsFoundThoughNoSearcherReachesBothOwners(t *testing.T) {
	r := newRig(t)
	r.setCut("x", "a", true)
	r.setCut("y", "b", true)
	r.wantCycleEnded()
}

func TestFeedsThatBreakAreDialledAgain(t *testing.T) {
	r := newRig(t)
	for _, m := range r.owners {
		m.mu.Lock()
		for _, f := range m.feeds {
			f.link.Close()
		}
		m.mu.Unlock()
	}
	r.wantCycleEnded()
}
