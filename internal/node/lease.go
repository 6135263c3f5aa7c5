package node

import (
	"context"
	"errors"
	"log/slog"
	"net/http"
	"sync"
	"sync/atomic"
	"time"

	"rowlock/internal/clock"
	"rowlock/internal/cluster/placement"
	"rowlock/internal/cluster/record"
	"rowlock/internal/core/lease"
	"rowlock/internal/net/wire"
	"rowlock/internal/node/api"
	"rowlock/internal/node/server"
)

// mostUnanswered is how many requests a coordinator is sent before it answers one. A node that is heard but
// hears nothing would otherwise keep shards for which it has no lease.
const mostUnanswered = 4

// An asker gives the node's lease.Grantee its connections and its clock.
type asker struct {
	kick     chan struct{} // a request may be due sooner
	extended chan struct{}
	long     atomic.Bool  // the lock server wants a long lease
	told     atomic.Int64 // the clock.Time at which the lock server was last told of the lease

	mu      sync.Mutex
	grantee lease.Grantee
	links   map[string]*leaseLink // by the coordinator's address
	covered chan struct{}         // closed at the next reply; nil unless somebody waits for that
}

// A leaseLink is the connection from one coordinator.
type leaseLink struct {
	*api.LeaseLink
	next       chan *wire.LeaseRequest // the latest, until it is sent
	unanswered chan struct{}
}

func newAsker() *asker {
	return &asker{kick: make(chan struct{}, 1), extended: make(chan struct{}, 1), links: map[string]*leaseLink{}}
}

func signal(c chan<- struct{}) {
	select {
	case c <- struct{}{}:
	default:
	}
}

func (k *asker) with(f func(*lease.Grantee)) {
	k.mu.Lock()
	defer k.mu.Unlock()
	due := k.grantee.Due()
	if f(&k.grantee); k.grantee.Due() < due {
		signal(k.kick)
	}
}

func (k *asker) follow(in *placement.Incarnation, m *placement.Map) {
	k.with(func(g *lease.Grantee) { g.Follow(in.List(m), addrsOf(m.Grantors().Nodes), m.Tables.Lease()) })
}

func (k *asker) forget(shard int) { k.with(func(g *lease.Grantee) { g.Forget(shard) }) }

// claim asks for a shard's lease from now on. It returns nil if the lease covers the shard, or else a channel that is closed when it may.
func (k *asker) claim(shard int, epoch uint64, inherited bool) (pending <-chan struct{}) {
	k.with(func(g *lease.Grantee) {
		if g.Claim(shard, epoch, inherited); !g.Covers(shard) {
			if k.covered == nil {
				k.covered = make(chan struct{})
			}
			pending = k.covered
		}
	})
	return pending
}

// left returns what remains of the lease.
func (k *asker) left() (left time.Duration) {
	k.with(func(g *lease.Grantee) { left = max(g.Until().Sub(clock.Now()), 0) })
	return left
}

func (k *asker) returns() (count int) {
	k.with(func(g *lease.Grantee) { count = g.Returns() })
	return count
}

func (k *asker) unanimous() (list lease.List, sent clock.Time) {
	k.with(func(g *lease.Grantee) { list, sent = g.Unanimous() })
	return list, sent
}

func (k *asker) inTouch() (is bool) {
	k.with(func(g *lease.Grantee) { is = g.InTouch(clock.Now()) })
	return is
}

// askForLeases sends requests until the incarnation ends. It waits neither for the lock server nor for the log.
func (n *node) askForLeases(in *placement.Incarnation) {
	k, timer := n.asker, time.NewTimer(0)
	defer timer.Stop()
	for {
		select {
		case <-timer.C:
		case <-k.kick:
		case <-in.Context().Done():
			return
		}
		k.with(func(g *lease.Grantee) {
			now := clock.Now()
			r := g.Ask(k.long.Load(), now)
			timer.Reset(g.Due().Sub(now))
			if r.Quorum = in.HasQuorum(); n.loads.Load() != nil {
				r.Loads = *n.loads.Load()
			}
			// A lock server that is stuck for good must not keep its shards.
			if now.Sub(clock.Time(k.told.Load())) < lease.Max {
				k.sendAll(r, in)
			}
		})
		signal(k.extended)
	}
}

func (k *asker) sendAll(r *wire.LeaseRequest, in *placement.Incarnation) {
	for _, l := range k.links {
		select {
		case <-l.next:
		default:
		}
		// A coordinator that falls silent may be the member of etcd from which this node would hear of the failover.
		if len(l.unanswered) == mostUnanswered/2 {
			in.Hurry()
		}
		l.next <- r
	}
}

// tellServer passes the lease on to the lock server, and its lapses to the log, until ctx ends.
func (k *asker) tellServer(ctx context.Context, srv *server.Server, log *slog.Logger) {
	lapsed := false
	for {
		var until clock.Time
		var lapses []string
		k.with(func(g *lease.Grantee) { until, lapses = g.Until(), g.Lapses() })
		k.long.Store(srv.SetLease(until))
		k.told.Store(int64(clock.Now()))
		for _, why := range lapses {
			lapsed = true
			go log.Warn("the lease has lapsed: granting nothing until it is renewed", "why", why) // the log may be on a disk that has stalled
		}
		if lapsed && clock.Now() < until {
			lapsed = false
			go log.Info("the lease is renewed: granting again")
		}
		select {
		case <-k.extended:
		case <-ctx.Done():
			return
		}
	}
}

// serveLease takes a coordinator's connection, and keeps it for as long as the incarnation that it is for lasts.
func (n *node) serveLease(w http.ResponseWriter, r *http.Request) {
	a := n.agent.Load()
	switch {
	case a == nil || a.ctx.Err() != nil:
		http.Error(w, api.ErrNotJoined.Error(), http.StatusServiceUnavailable) // the one that it asks for may be about to begin
	case a.in.ID != r.FormValue("to"):
		http.Error(w, "the lease is for another incarnation", http.StatusGone)
	default:
		if link, err := api.AcceptLease(w); err == nil {
			n.asker.serve(a.in, r.FormValue("from"), link)
			a.in.Hurry() // as in sendAll
		}
	}
}

func (k *asker) serve(in *placement.Incarnation, from string, link *api.LeaseLink) {
	ctx, hangUp := context.WithCancel(in.Context())
	defer hangUp()
	context.AfterFunc(ctx, func() { link.Close() })
	l := &leaseLink{link, make(chan *wire.LeaseRequest, 1), make(chan struct{}, mostUnanswered)}
	k.mu.Lock()
	if old := k.links[from]; old != nil {
		go old.Close()
	}
	k.links[from] = l
	k.mu.Unlock()
	signal(k.kick)
	go func() { l.write(ctx); hangUp() }()

	for r := new(wire.LeaseReply); l.Receive(r) == nil; r = new(wire.LeaseReply) {
		select {
		case <-l.unanswered:
		default:
		}
		k.receive(in, from, r)
	}
	k.mu.Lock()
	defer k.mu.Unlock()
	if k.links[from] == l {
		delete(k.links, from)
	}
}

func (k *asker) receive(in *placement.Incarnation, from string, r *wire.LeaseReply) {
	k.with(func(g *lease.Grantee) {
		before, returns := g.Until(), g.Returns()
		if g.Receive(from, r, clock.Now()); g.Until() > before {
			signal(k.extended)
		}
		if g.Returns() > returns {
			in.Hurry() // see placement.End
		}
		if k.covered != nil {
			close(k.covered)
			k.covered = nil
		}
	})
}

func (l *leaseLink) write(ctx context.Context) {
	for {
		select {
		case r := <-l.next:
			select {
			case l.unanswered <- struct{}{}:
			case <-ctx.Done():
				return
			}
			if l.Send(r) != nil {
				return
			}
		case <-ctx.Done():
			return
		}
	}
}

var errNoLease = errors.New("it has no lease, for no majority of the coordinators reaches it through the port that clients use: it grants nothing")

// claim waits until the lease covers the shard as s has it, or until s is out of date.
func (a *agent) claim(shard int, s record.Shard, inherited bool) (covered bool) {
	for {
		m, changed := a.latest()
		if m.Shards[shard].Revision != s.Revision || a.ctx.Err() != nil {
			return false
		}
		pending := a.node.asker.claim(shard, s.Epoch, inherited)
		if pending == nil {
			return true
		}
		select {
		case <-pending:
		case <-changed:
		case <-a.ctx.Done():
			return false
		}
	}
}
