// Package node is one rowlock process, wired together: a lock server, the incarnation whose lease
// lets it grant, perhaps an etcd member and the controller, and the admin interface.
package node

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"net/http"
	"path/filepath"
	"sync"
	"sync/atomic"
	"time"

	"rowlock"
	"rowlock/internal/access"
	"rowlock/internal/clock"
	"rowlock/internal/folder"
	"rowlock/internal/gateway"
	"rowlock/internal/placement"
	"rowlock/internal/placement/controller"
	"rowlock/internal/placement/coordinator"
	"rowlock/internal/placement/record"
	"rowlock/internal/placement/store"
	"rowlock/internal/room"
	"rowlock/internal/server"
	"rowlock/internal/transport"
)

// resumeMargin is how many epochs are skipped after etcd had to start from a disk, in case that
// disk had forgotten some.
const resumeMargin = 100

var errResumed = errors.New("its etcd member is starting from a disk")

type node struct {
	cfg       Config
	self      record.Node
	log       *slog.Logger
	network   *network
	store     *store.Store
	directory *directory
	keeper    *coordinator.Keeper
	tasks     sync.WaitGroup

	sweepAsked   chan struct{}
	silentOwners sync.Map // the addresses of those that missed their last step of a sweep

	server atomic.Pointer[server.Server] // nil until the cluster is known
	agent  atomic.Pointer[agent]         // the latest incarnation's; nil before the first

	resumed        atomic.Bool // etcd has started from this disk, and floor does not allow for that yet
	endIncarnation atomic.Pointer[context.CancelCauseFunc]

	drained  atomic.Bool // by an operator
	stopping atomic.Bool
	floor    atomic.Uint64
	loads    atomic.Pointer[map[int]float64]
	moves    moveStats
}

// Run runs a node until ctx ends, and then hands over what it can before it returns.
func Run(ctx context.Context, cfg Config) error {
	if err := cfg.complete(); err != nil {
		return err
	}
	release, err := folder.Claim(cfg.Dir)
	if err != nil {
		return err
	}
	defer release()
	n := &node{cfg: cfg, self: cfg.self(), log: cfg.Log.With("node", cfg.Name), sweepAsked: make(chan struct{}, 1)}
	if n.network, err = openNetwork(cfg); err != nil {
		return err
	}
	defer n.network.close()
	n.store = store.New(n.network.etcdDial)
	defer n.store.Close()
	if n.directory, err = openDirectory(cfg, n.network.peers, n.store); err != nil {
		return err
	}
	n.keeper = coordinator.New(coordinator.Config{
		Dir: filepath.Join(cfg.Dir, etcdFolder), Self: n.self, ListenEtcd: cfg.Listen.Etcd, ListenPeer: cfg.Listen.Peer,
		Certs: n.network.certs, Store: n.store, Roster: n.directory.roster, Survey: n.directory.survey, Silent: n.directory.silent,
		Resuming: n.resuming, Log: n.log,
	})
	n.network.relayEtcd(n.keeper)
	n.directory.seat, n.directory.leaving = n.keeper.Seat, n.draining

	life, end := context.WithCancel(context.WithoutCancel(ctx))
	defer context.AfterFunc(ctx, func() {
		n.leave(life)
		end()
	})()
	err = n.run(life)
	if life.Err() != nil {
		err = nil
	}
	end()
	n.tasks.Wait()
	return err
}

func (n *node) run(ctx context.Context) error {
	routes := n.routes()
	public := gateway.New(gateway.Config{Seeds: []string{n.self.Addr}, Options: []rowlock.Option{rowlock.WithCerts(n.cfg.Certs)},
		Ready: n.ready, Memory: n.cfg.LockMemory / 4})
	defer public.Close()
	public.Mount(routes)
	guarded := access.Guard(access.Config{Secure: n.network.certs != nil, Named: n.goesBy, Log: n.log}, routes)
	web := &http.Server{Handler: guarded, MaxHeaderBytes: 32 << 10, IdleTimeout: time.Minute,
		ReadHeaderTimeout: 5 * time.Second, ReadTimeout: 30 * time.Second, // to send a request, and not to wait for its answer
		ErrorLog: slog.NewLogLogger(n.log.Handler(), slog.LevelDebug)}
	gateway.EnableGRPC(web)
	room.Bound(web, n.network.shares.HTTP)
	defer web.Close()
	gate := newGate(n.network.addr)
	go web.Serve(n.network.web(gate.early))
	go web.Serve(n.network.web(n.network.http))

	if err := n.discover(ctx); err != nil {
		return err
	}
	n.tasks.Go(func() { n.keeper.Run(ctx) })
	n.tasks.Go(func() { n.keepInTouch(ctx) })
	cluster, err := n.connect(ctx)
	if err != nil {
		return err
	}
	srv := server.New(server.Config{Shards: cluster.Shards, Cluster: cluster.ID, LockMemory: n.cfg.LockMemory, Secret: cluster.Secret,
		TLS: n.network.listening(transport.Protocol), MaxConnections: n.cfg.MaxConnections, MaxTxns: n.cfg.MaxTxns,
		IdleLimit: n.cfg.IdleLimit, Log: n.log})
	defer srv.Close()
	n.server.Store(srv)
	go web.Serve(srv.Serve(gate.late))
	gate.opened.Store(true)
	n.tasks.Go(func() { n.measureLoads(ctx, srv) })
	n.tasks.Go(func() { n.askForSweeps(ctx, srv) })
	n.tasks.Go(func() { n.sweepWhenAsked(ctx) })

	for err == nil {
		if err = n.incarnate(ctx, srv, cluster); err == nil {
			_, err = n.connect(ctx)
		}
	}
	return err
}

// connect waits for a quorum, and checks that etcd holds this node's cluster.
func (n *node) connect(ctx context.Context) (cluster record.Cluster, err error) {
	err = n.insist(ctx, func(ctx context.Context) (err error) {
		if cluster, err = placement.ReadCluster(ctx, n.store); err != nil || !n.resumed.Swap(false) {
			return err
		}
		m, err := placement.NewView(n.store, cluster.Shards).Refresh(ctx)
		if err != nil {
			n.resumed.Store(true)
			return err
		}
		n.floor.Store(max(n.floor.Load(), m.HighestEpoch()) + resumeMargin)
		return nil
	})
	if errors.Is(err, placement.ErrNoCluster) {
		err = fmt.Errorf("etcd has lost the cluster of %s: restore it from a backup, into empty folders", n.cfg.Dir)
	}
	if err == nil {
		err = n.directory.belong(cluster)
	}
	if err == nil && n.cfg.Shards != 0 && n.cfg.Shards != cluster.Shards {
		err = fmt.Errorf("the cluster has %d shards, not %d, and that cannot change", cluster.Shards, n.cfg.Shards)
	}
	return cluster, err
}

// resuming sends the node through connect again, so that its next record has the margin.
func (n *node) resuming() {
	n.resumed.Store(true)
	if end := n.endIncarnation.Load(); end != nil {
		(*end)(errResumed)
	}
}

// insist repeats a call to etcd until a quorum answers it.
func (n *node) insist(ctx context.Context, call func(context.Context) error) error {
	for try := 0; ; try++ {
		attempt, cancel := context.WithTimeout(ctx, placement.Lease)
		err := call(attempt)
		cancel()
		if !errors.Is(err, store.ErrNoQuorum) || ctx.Err() != nil {
			return cmp.Or(ctx.Err(), err)
		}
		if try%10 == 0 {
			n.log.Warn("waiting for etcd", "why", err)
		}
	}
}

// incarnate serves as one incarnation. It returns nil if the node should begin another.
func (n *node) incarnate(ctx context.Context, srv *server.Server, cluster record.Cluster) error {
	life, end := context.WithCancelCause(ctx)
	defer end(nil)
	if n.endIncarnation.Store(&end); n.resumed.Load() {
		return nil
	}
	in, err := placement.Join(life, placement.Config{Store: n.store, Cluster: cluster, Self: n.member, Renewed: srv.SetLease, Log: n.log})
	if err != nil {
		return ctx.Err() // it fails only when life ends
	}
	n.log.Info("joined", "cluster", cluster.ID, "addr", n.self.Addr, "http", n.self.HTTP, "incarnation", in.ID)
	a := newAgent(n, srv, in, cluster.Shards)
	n.agent.Store(a)
	n.tasks.Go(func() { controller.Run(in, n.store, cluster, n.log) })
	a.run()
	why := in.Wait()
	if n.stopping.Load() {
		<-ctx.Done()
		return ctx.Err()
	}
	// If etcd has gone back in time, this node may be the only one to remember these epochs.
	m, _ := in.View.Map()
	n.floor.Store(max(n.floor.Load(), m.HighestEpoch()))
	n.log.Error("dropped every shard: joining again as a new incarnation", "why", why)
	return nil
}

func (n *node) draining() bool { return n.drained.Load() || n.stopping.Load() }

func (n *node) member() record.Member {
	m := record.Member{Node: n.self, Capacity: n.cfg.Capacity, Volunteer: n.cfg.Coordinator,
		Votes: n.keeper.Votes(), Draining: n.draining(), Floor: n.floor.Load(), Saved: n.directory.onDisk.Load(), Forgotten: n.directory.forgotten()}
	if loads := n.loads.Load(); loads != nil {
		m.Loads = *loads
	}
	return m
}

// keepInTouch looks for the coordinators while renewals fail, in case they have all been replaced.
// Coordinators also keep greeting the founder, which may have lost its disk.
func (n *node) keepInTouch(ctx context.Context) {
	for round := 1; clock.Sleep(ctx, knockEvery) == nil; round++ {
		if a := n.agent.Load(); a != nil && a.in.Left() > 0 {
			n.directory.refute(func() (*placement.Map, error) {
				ctx, cancel := context.WithTimeout(ctx, knockEvery)
				defer cancel()
				return a.in.View.Refresh(ctx)
			})
		}
		var addrs []string
		if id := n.directory.identity(); id.Roster.Has(n.self.Addr) {
			addrs = append(addrs, id.Founder)
		}
		if a := n.agent.Load(); (a == nil || a.in.Left() == 0) && round%3 == 0 {
			known := n.directory.known()
			addrs = append(addrs, known[rand.N(len(known))])
			if a != nil {
				m, _ := a.in.View.Map()
				addrs = append(addrs, m.Shards[rand.N(len(m.Shards))].Owner.Addr)
			}
		}
		n.directory.greet(ctx, addrs)
	}
}
