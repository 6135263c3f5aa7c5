// Package node is one rowlock process, wired together: a lock server, its incarnation and its lease,
// perhaps a coordinator's etcd member, grantor and controller, and the admin interface.
package node

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"path/filepath"
	"sync"
	"sync/atomic"
	"time"

	"rowlock"
	"rowlock/internal/clock"
	"rowlock/internal/cluster/coordinator"
	"rowlock/internal/cluster/placement"
	"rowlock/internal/cluster/record"
	"rowlock/internal/cluster/store"
	"rowlock/internal/folder"
	"rowlock/internal/net/wire"
	"rowlock/internal/node/callers"
	"rowlock/internal/node/gateway"
	"rowlock/internal/node/server"
)

var (
	errRecovered = errors.New("its cluster has been recovered under a new ID")
	errNewGroup  = errors.New("the coordinators have started etcd afresh")
)

type node struct {
	cfg     Config
	self    record.Node
	log     *slog.Logger
	network *network
	callers *callers.Frontend
	store   *store.Store
	keeper  *coordinator.Keeper
	asker   *asker
	tasks   sync.WaitGroup
	restart context.CancelCauseFunc

	sweepAsked   chan struct{}
	silentOwners sync.Map // the addresses of those that missed their last step of a sweep

	caller  atomic.Pointer[string]        // the address of the last node to greet this one
	server  atomic.Pointer[server.Server] // nil until the cluster is known
	agent   atomic.Pointer[agent]         // the latest incarnation's; nil before the first
	grantor atomic.Pointer[grantor]       // the latest, which may have ended

	drained  atomic.Bool // by an operator
	stopping atomic.Bool
	floor    atomic.Uint64
	loads    atomic.Pointer[map[uint32]float64]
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
	for {
		// Nothing that knew the old ID is kept, clients' connections least of all.
		if err := runOnce(ctx, cfg); !errors.Is(err, errRecovered) {
			return err
		}
	}
}

// runOnce runs a node for as long as its cluster keeps its ID.
func runOnce(ctx context.Context, cfg Config) error {
	disk, err := readDisk(cfg)
	if err != nil {
		return err
	}
	n := &node{cfg: cfg, self: cfg.self(), log: cfg.Log.With("node", cfg.Name), asker: newAsker(), sweepAsked: make(chan struct{}, 1)}
	if n.network, err = openNetwork(cfg); err != nil {
		return err
	}
	defer n.network.close()
	n.store = store.New(n.network.etcdDial)
	defer n.store.Close()
	n.point(disk)
	n.keeper = coordinator.New(coordinator.Config{Dir: filepath.Join(cfg.Dir, etcdFolder), Self: n.self, Certs: n.network.certs,
		Store: n.store, Disk: disk, Save: n.save, Survey: n.survey, Log: n.log})
	n.network.peers.Cluster = n.id

	life, end := context.WithCancelCause(context.WithoutCancel(ctx))
	n.restart = end
	defer context.AfterFunc(ctx, func() {
		n.leave(life)
		end(nil)
	})()
	err = n.run(life)
	if cause := context.Cause(life); cause == errRecovered && ctx.Err() == nil {
		err = cause
	} else if cause != nil {
		err = nil
	}
	end(nil)
	n.tasks.Wait()
	return err
}

func (n *node) run(ctx context.Context) error {
	routes := n.routes()
	public := gateway.New(gateway.Config{Seeds: []string{n.self.Addr}, Options: []rowlock.Option{rowlock.WithCerts(n.cfg.Certs)}, Ready: n.ready})
	defer public.Close()
	public.Mount(routes)
	n.acceptCallers(routes)
	defer n.finishRequests(ctx)

	n.tasks.Go(func() {
		// Coordinators that were given up, and all return, would start their old cluster. Only another node can tell them of its successor.
		if len(n.cfg.Etcd) == 0 {
			n.greet(ctx, n.cfg.Join)
		}
		n.keeper.Run(ctx)
	})
	if err := n.discover(ctx); err != nil {
		return err
	}
	n.tasks.Go(func() { n.keepInTouch(ctx) })
	cluster, err := n.connect(ctx)
	if err != nil {
		return err
	}
	srv := server.New(server.Config{Shards: cluster.Shards, Cluster: cluster.ID, Former: cluster.Former, LockMemory: n.cfg.LockMemory, Secret: cluster.Secret,
		MaxTxns: n.cfg.MaxTxns, IdleLimit: n.cfg.IdleLimit, Log: n.log})
	defer srv.Close()
	n.server.Store(srv)
	n.tasks.Go(func() { n.asker.tellServer(ctx, srv, n.log) })
	n.tasks.Go(func() { n.measureLoads(ctx, srv) })
	n.tasks.Go(func() { n.askForSweeps(ctx, srv) })
	n.tasks.Go(func() { n.sweepWhenAsked(ctx) })

	for err == nil {
		if err = n.incarnate(ctx, srv, cluster); err == nil {
			cluster, err = n.connect(ctx)
		}
	}
	return err
}

// finishRequests cuts requests off, but lets the answer to "rowlock recover" out before the node starts again.
func (n *node) finishRequests(ctx context.Context) {
	n.network.addr.Close()
	n.network.http.Close()
	if context.Cause(ctx) == errRecovered {
		n.callers.Close(time.Second)
	} else {
		n.callers.Close(0)
	}
}

// discover returns once the node belongs to a cluster.
func (n *node) discover(ctx context.Context) error {
	if n.id() == "" && n.cfg.founds() {
		return n.foundAlone(ctx)
	}
	remind := time.Now().Add(2 * time.Second)
	for pause := 10 * time.Millisecond; n.id() == ""; pause = min(pause*5/4, greetEvery) {
		hellos, refusal := n.greet(ctx, n.known())
		if refusal != nil && len(hellos) == 0 && !errors.Is(refusal, errStranger) {
			return refusal // its certificate or its version is wrong, and waiting will not mend that
		}
		if time.Now().After(remind) {
			n.log.Warn("waiting for a cluster", "why", n.whyNoQuorum(ctx))
			remind = time.Now().Add(30 * time.Second)
		}
		if err := clock.Sleep(ctx, pause); err != nil {
			return err
		}
	}
	return nil
}

// connect waits for a quorum of an etcd that holds this node's cluster.
func (n *node) connect(ctx context.Context) (cluster record.Cluster, err error) {
	err = n.insist(ctx, func(ctx context.Context) error {
		c, err := n.keeper.Refresh(ctx)
		if cluster = c.Cluster; errors.Is(err, coordinator.ErrDisk) {
			n.log.Error("cannot save a checkpoint", "err", err) // an owner needs no disk
			return nil
		}
		return err
	})
	if err == nil && n.cfg.Shards != 0 && n.cfg.Shards != cluster.Shards {
		err = fmt.Errorf("the cluster has %d shards, not %d, and that cannot change", cluster.Shards, n.cfg.Shards)
	}
	return cluster, err
}

// insist repeats a call to etcd until a quorum answers it.
func (n *node) insist(ctx context.Context, call func(context.Context) error) error {
	for try := 0; ; try++ {
		attempt, cancel := context.WithTimeout(ctx, placement.CallLimit)
		err := call(attempt)
		cancel()
		if !errors.Is(err, store.ErrNoQuorum) || ctx.Err() != nil {
			return cmp.Or(ctx.Err(), err)
		}
		if try%10 == 0 {
			n.log.Warn("waiting for etcd", "why", err, "because", n.whyNoQuorum(ctx))
		}
	}
}

// incarnate serves as one incarnation. It returns nil if the node should begin another.
func (n *node) incarnate(ctx context.Context, srv *server.Server, cluster record.Cluster) error {
	life, end := context.WithCancelCause(ctx)
	defer end(nil)
	go n.followGroup(life, cluster, end)
	if n.agent.Load() == nil {
		if err := n.checkVersions(life, cluster); err != nil {
			return err
		}
	}
	in, err := placement.Join(life, placement.Config{Store: n.store, Cluster: cluster, Self: n.member})
	if err != nil {
		return ctx.Err() // it fails only when life ends
	}
	n.log.Info("joined", "cluster", cluster.ID, "addr", n.self.Addr, "http", n.self.HTTP, "incarnation", in.ID)
	a := newAgent(n, srv, in, cluster.Shards)
	a.latest()
	n.agent.Store(a)
	n.tasks.Go(func() { n.askForLeases(in) })
	n.tasks.Go(func() { n.grantLeases(in) })
	n.tasks.Go(func() { n.saveCheckpoints(in) })
	a.run()
	why := in.Wait()
	if n.stopping.Load() || ctx.Err() != nil {
		<-ctx.Done()
		return ctx.Err()
	}
	// If several disks have gone back in time, this node may be the only one to remember these epochs.
	m, _ := in.View.Map()
	n.floor.Store(max(n.floor.Load(), m.HighestEpoch()))
	n.log.Error("dropped every shard: joining again as a new incarnation", "why", why)
	return nil
}

// followGroup ends an incarnation whose raft group has been succeeded by another. Its own never answers again, so it cannot say so.
func (n *node) followGroup(ctx context.Context, joined record.Cluster, end context.CancelCauseFunc) {
	for clock.Sleep(ctx, greetEvery) == nil {
		if n.hasQuorum() {
			continue
		}
		read, cancel := context.WithTimeout(ctx, placement.CallLimit)
		live, err := placement.ReadCluster(read, n.store, joined.ID)
		if cancel(); err == nil && live.Group != joined.Group {
			end(errNewGroup)
		}
	}
}

// hasQuorum reports whether the node has an incarnation that etcd has lately answered.
func (n *node) hasQuorum() bool {
	a := n.agent.Load()
	return a != nil && a.in.HasQuorum()
}

// saveCheckpoints keeps the data folder up with the map, until the incarnation ends.
func (n *node) saveCheckpoints(in *placement.Incarnation) {
	for ctx := in.Context(); ctx.Err() == nil; {
		m, changed := in.View.Map()
		err := n.keeper.Learn(m.Checkpoint(in.Cluster()))
		if err == nil && n.keeper.Disk().Cluster.Group != in.Cluster().Group {
			// Another node has told of a later group. If that is one that bad disks have made the cluster forget, it must give way.
			_, err = n.keeper.Refresh(ctx)
		}
		if err != nil && ctx.Err() == nil {
			n.log.Error("cannot save a checkpoint", "err", err)
			clock.Sleep(ctx, time.Second)
			continue
		}
		select {
		case <-changed:
		case <-ctx.Done():
		}
	}
}

func (n *node) draining() bool { return n.drained.Load() || n.stopping.Load() }

func (n *node) member() record.Member {
	return record.Member{Node: n.self, Capacity: n.cfg.Capacity, Draining: n.draining(), Leaving: n.stopping.Load(), Floor: n.floor.Load(),
		Returns: n.asker.returns(), Versions: wire.Spoken}
}

const greetEvery = 400 * time.Millisecond

// keepInTouch asks around while etcd does not answer, in case the coordinators have been moved, or the cluster recovered.
func (n *node) keepInTouch(ctx context.Context) {
	for len(n.cfg.Etcd) == 0 && clock.Sleep(ctx, 3*greetEvery) == nil {
		if n.hasQuorum() {
			continue
		}
		known := n.known()
		addrs := []string{known[rand.N(len(known))]}
		if owners := n.owners(); len(owners) > 0 {
			addrs = append(addrs, owners[rand.N(len(owners))])
		}
		n.greet(ctx, addrs)
	}
}
