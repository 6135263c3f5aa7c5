// Package remote is the Go client's side of shared transactions. Such a transaction lives in one node, which acts as its client
// (see gateway/shared.go). Each process that locks for it is a caller of that node's public API, and does what docs/api.md asks of one:
//
//	Txn: calls and trust --> stream: numbers, renewals, resumption --> rpc: gRPC on one connection --> the node
//
// A member's Err is nil only within the trust that the node has promised, counted from when the member asked for it.
package remote

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"net"
	"slices"
	"strings"
	"sync"
	"time"

	"rowlock/internal/client/remote/pb"
	"rowlock/internal/core/holder"
)

// A Network is what a Pool needs of its client.
type Network interface {
	Shards() int
	// Nodes lists the addresses of some.
	Nodes() []string
	// DialWeb connects to a node, for a protocol as TLS names it. It also returns the headers that each request must have.
	DialWeb(ctx context.Context, addr, protocol string) (net.Conn, map[string]string, error)
}

// A Pool has a client's streams: one to each node where it has shared transactions. It starts nothing until the first.
type Pool struct {
	network Network
	lease   time.Duration
	line    line
	running sync.WaitGroup

	mu      sync.Mutex
	streams map[string]*stream
	home    string // where the last transaction was begun. A retry keeps its age only there
	closed  bool
}

// NewPool returns one that must be closed. Its burst is as in admission.New.
func NewPool(network Network, lease time.Duration, burst int) *Pool {
	return &Pool{network: network, lease: lease, line: newLine(burst), streams: map[string]*stream{}}
}

// A node that has not begun a transaction after firstPatience is passed over. The time doubles with each, in case it is the route that is slow.
const firstPatience, longestPatience, leastTries = 500 * time.Millisecond, 4 * time.Second, 3

// Share begins a transaction that others can join. retryOf may be nil.
func (p *Pool) Share(ctx context.Context, begin *pb.Begin, retryOf *Txn) (t *Txn, err error) {
	refusal := p.line.pass(ctx, func() time.Duration {
		began := time.Now()
		if t, err = p.shareAtAny(ctx, begin, retryOf); err != nil {
			return time.Since(began)
		}
		return t.stream.beyondQuickest(time.Since(began))
	})
	return t, cmp.Or(refusal, err)
}

func (p *Pool) shareAtAny(ctx context.Context, begin *pb.Begin, retryOf *Txn) (t *Txn, err error) {
	begin.LeaseMs = millis(p.lease)
	nodes, patience := p.candidates(), firstPatience
	for try := range max(len(nodes), leastTries) {
		addr := nodes[try%len(nodes)]
		attempt, cancel := context.WithTimeout(ctx, patience)
		t, err = p.enlist(attempt, addr, &pb.Command{Share: new(pb.Empty), Begin: begin}, retryOf)
		cancel()
		if err == nil {
			p.mu.Lock()
			defer p.mu.Unlock()
			p.home = addr
			return t, nil
		} else if ctx.Err() != nil {
			return nil, ctx.Err()
		} else if errors.Is(err, context.DeadlineExceeded) {
			err, patience = fmt.Errorf("%w: no answer from %s", holder.ErrUnavailable, addr), min(2*patience, longestPatience)
		}
	}
	return nil, err
}

// candidates lists the nodes to begin at: the home first, and last those that are known to be in trouble.
func (p *Pool) candidates() []string {
	nodes := p.network.Nodes()
	rand.Shuffle(len(nodes), func(i, j int) { nodes[i], nodes[j] = nodes[j], nodes[i] })
	p.mu.Lock()
	defer p.mu.Unlock()
	ranks := map[string]int{}
	for addr, st := range p.streams {
		if !st.isWell() {
			ranks[addr] = 1
		} else if addr == p.home {
			ranks[addr] = -1
		}
	}
	slices.SortStableFunc(nodes, func(a, b string) int { return ranks[a] - ranks[b] })
	return nodes
}

// Join makes this process a worker of the transaction that has the token.
func (p *Pool) Join(ctx context.Context, token string) (*Txn, error) {
	addr, secret, _ := strings.Cut(token, "/")
	if _, _, err := net.SplitHostPort(addr); err != nil || secret == "" || len(token) > maxToken {
		return nil, fmt.Errorf("%w: that is no token of BeginShared", holder.ErrInvalid)
	}
	return p.enlist(ctx, addr, &pb.Command{Join: &pb.Join{Token: strings.ToValidUTF8(token, "")}, Begin: &pb.Begin{LeaseMs: millis(p.lease)}}, nil)
}

// maxToken holds the longest name of a host.
const maxToken = 512

func (p *Pool) enlist(ctx context.Context, addr string, first *pb.Command, retryOf *Txn) (*Txn, error) {
	if err := ctx.Err(); err != nil {
		return nil, err
	}
	t, c, err := p.open(addr, first, retryOf)
	if err != nil {
		return nil, err
	}
	if err := t.awaitEnlisting(ctx, c); err != nil {
		t.startRelease() // the node may yet begin it
		return nil, err
	}
	return t, nil
}

// open sends a transaction's first command, in a new stream if there is none.
func (p *Pool) open(addr string, first *pb.Command, retryOf *Txn) (*Txn, *command, error) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.closed {
		return nil, nil, errClosed
	}
	if st := p.streams[addr]; st != nil {
		if t, c := st.begin(first, retryOf); t != nil {
			return t, c, nil
		}
	}
	st := newStream(p, addr)
	t, c := st.begin(first, retryOf)
	p.streams[addr] = st
	p.running.Go(func() {
		st.watch()
		p.forget(st)
	})
	return t, c, nil
}

func (p *Pool) forget(st *stream) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.streams[st.addr] == st {
		delete(p.streams, st.addr)
	}
}

var errClosed = fmt.Errorf("%w: %w", holder.ErrAborted, holder.ErrClosed)

// Close abandons the open transactions, and returns when every goroutine has ended. A node that does not answer at once waits out their leases.
func (p *Pool) Close() {
	p.mu.Lock()
	p.closed = true
	streams := slices.Collect(maps.Values(p.streams))
	p.mu.Unlock()
	var closing sync.WaitGroup
	for _, st := range streams {
		closing.Go(st.close)
	}
	closing.Wait()
	p.running.Wait()
}
