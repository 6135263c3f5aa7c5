// Package server gives package owner its sockets and its clock.
//
//  1. A node's shards are shared out among several owners, each behind a mutex of its own (worker.go, and package dispatch).
//  2. No system call is made under such a mutex. Replies are queued, and written when it has been let go.
//  3. Nobody keeps one for long. A link's turn ends by the clock, and deferred work, surveys and sweeps go in slices.
//  4. A link's buffers are charged to lock memory, and a client that does not read its replies is not read from (link.go).
//  5. A panic in a step that can change locks ends the node. One in a step that only looks at them costs just its request.
//
// For example, A's release arrives while B waits for its key. The poller reads A's connection, takes the mutex of the shard's
// owner and hands it the request. The owner queues A's answer and B's grant. The poller lets go of the mutex, and writes both.
package server

import (
	"log/slog"
	"maps"
	"slices"
	"sync"
	"time"

	"rowlock/internal/clock"
	"rowlock/internal/core/dispatch"
	"rowlock/internal/core/keyspace"
	"rowlock/internal/core/locktable"
	"rowlock/internal/core/owner"
	"rowlock/internal/net/transport"
	"rowlock/internal/net/wire"
	"rowlock/internal/notify"
)

// Config is what never changes while a Server runs.
type Config struct {
	Cluster    string
	Former     []string // as in owner.Config
	Shards     int
	LockMemory int64
	Secret     []byte        // the same on every node
	IdleLimit  time.Duration // as in owner.Config
	MaxTxns    int           // likewise
	Log        *slog.Logger

	EpochFences int64 // as in owner.Config
}

// The owner's figures.
type (
	Stats      = owner.Stats
	ShardStats = owner.ShardStats
)

// A Route says which node owns a shard.
type Route struct {
	Shard int
	Epoch uint64
	Addr  string
}

// A Server serves one node's shards. Its methods are safe for concurrent use.
type Server struct {
	config  Config
	poller  *transport.Poller
	workers []*worker
	shards  *dispatch.Map // to workers
	memory  *locktable.Memory
	shared  *owner.Shared
	closing sync.Once
	closed  chan struct{}
	running sync.WaitGroup

	surveying   chan struct{} // one at a time
	sweepWanted notify.Signal

	timing timing

	assigning sync.Mutex // held until a shard's worker is ready for it

	mu    sync.Mutex
	links map[*link]struct{} // nil once closed
}

// New returns a Server with no lease and no shards.
func New(config Config) *Server {
	if config.Log == nil {
		config.Log = slog.New(slog.DiscardHandler)
	}
	workers := min(mostWorkers(), config.Shards)
	s := &Server{
		poller:      transport.NewPoller(),
		shards:      dispatch.NewMap(config.Shards, workers),
		config:      config,
		closed:      make(chan struct{}),
		surveying:   make(chan struct{}, 1),
		sweepWanted: notify.New(),
		memory:      locktable.NewMemory(config.LockMemory),
		shared:      owner.NewShared(),
		links:       map[*link]struct{}{},
	}
	for range workers {
		s.workers = append(s.workers, s.newWorker(s.shared))
	}
	s.running.Go(s.workers[0].run)
	return s
}

// Each calls f with one owner after another, each to itself. That holds up the owner's requests, so f must be quick.
func (s *Server) Each(f func(*owner.Owner, clock.Time)) {
	for _, w := range s.workers {
		w.with(f)
	}
}

// Look is Each for an f that changes nothing. A panic in Each ends the node, while one in Look reaches its caller.
func (s *Server) Look(f func(*owner.Owner, clock.Time)) {
	for _, w := range s.workers {
		w.look(f)
	}
}

func (s *Server) workerOf(shard int) *worker { return s.workers[s.shards.Owner(shard)] }

// assign is workerOf for a shard that is about to arrive. A worker starts with its first, so a node with one shard runs one.
func (s *Server) assign(shard int) *worker {
	s.assigning.Lock()
	defer s.assigning.Unlock()
	if s.shards.Assign(shard) {
		s.mu.Lock()
		links := slices.Collect(maps.Keys(s.links))
		if s.links != nil {
			s.running.Go(s.workerOf(shard).run)
		}
		s.mu.Unlock()
		for _, l := range links {
			l.extend()
		}
	}
	return s.workerOf(shard)
}

// SetLease says until when no other node can be given this one's shards. Past that, nothing is granted.
// It returns owner.Owner.WantsLongLease.
func (s *Server) SetLease(until clock.Time) (wantsLong bool) {
	s.Each(func(o *owner.Owner, now clock.Time) {
		o.SetLease(until, now)
		wantsLong = wantsLong || o.WantsLongLease(now)
	})
	return wantsLong
}

// SetLimits changes the budgets and exact limits of tables. limits is called for every request.
func (s *Server) SetLimits(limits func(keyspace.Table) locktable.Limits) {
	s.Each(func(o *owner.Owner, _ clock.Time) { o.SetLimits(limits) })
}

// SetRoutes notes where some shards are, for the clients that ask.
func (s *Server) SetRoutes(routes []Route) {
	list := make([]*wire.Route, len(routes))
	for i, r := range routes {
		list[i] = &wire.Route{Shard: uint32(r.Shard), Epoch: r.Epoch, Addr: r.Addr}
	}
	s.Each(func(o *owner.Owner, now clock.Time) { o.SetRoutes(list, now) })
}

// Open is owner.Owner.Open.
func (s *Server) Open(shard int, epoch uint64, inherit bool) (err error) {
	s.assign(shard).with(func(o *owner.Owner, now clock.Time) { err = o.Open(shard, epoch, inherit, now) })
	return err
}

// Freeze is owner.Owner.Freeze or FreezeVouching, with the snapshot encoded.
func (s *Server) Freeze(shard int, vouch bool) (_ []byte, err error) {
	freeze := (*owner.Owner).Freeze
	if vouch {
		freeze = (*owner.Owner).FreezeVouching
	}
	var snapshot *wire.Snapshot
	s.workerOf(shard).with(func(o *owner.Owner, now clock.Time) { snapshot, err = freeze(o, shard, now) })
	if err != nil {
		return nil, err
	}
	return snapshot.MarshalVT()
}

// FinishesKill is owner.Owner.FinishesKill.
func (s *Server) FinishesKill(shard int) (does bool) {
	s.workerOf(shard).with(func(o *owner.Owner, now clock.Time) { does = o.FinishesKill(shard, now) })
	return does
}

// Worn is owner.Owner.Worn.
func (s *Server) Worn() (shards []int) {
	s.Look(func(o *owner.Owner, _ clock.Time) { shards = append(shards, o.Worn()...) })
	return shards
}

// EndEpoch is owner.Owner.EndEpoch.
func (s *Server) EndEpoch(shard int) {
	s.workerOf(shard).with(func(o *owner.Owner, now clock.Time) { o.EndEpoch(shard, now) })
}

// StopVouching is owner.Owner.StopVouching.
func (s *Server) StopVouching(shard int) {
	s.workerOf(shard).with(func(o *owner.Owner, now clock.Time) { o.StopVouching(shard, now) })
}

// Stage is owner.Owner.Stage, with the snapshot encoded.
func (s *Server) Stage(encoded []byte) (err error) {
	var snapshot wire.Snapshot
	if err := snapshot.UnmarshalVT(encoded); err != nil {
		return err
	}
	s.assign(int(snapshot.Shard)).with(func(o *owner.Owner, now clock.Time) { err = o.Stage(&snapshot, now) })
	return err
}

// LastLeases is owner.Owner.LastLeases.
func (s *Server) LastLeases(shard int) (last *wire.LastLeases) {
	s.workerOf(shard).with(func(o *owner.Owner, now clock.Time) { last = o.LastLeases(shard, now) })
	return last
}

// StageLeases is owner.Owner.StageLeases.
func (s *Server) StageLeases(last *wire.LastLeases) {
	s.workerOf(int(last.Shard)).with(func(o *owner.Owner, now clock.Time) { o.StageLeases(last, now) })
}

// Drop forgets a shard, whatever state it is in.
func (s *Server) Drop(shard int) {
	s.workerOf(shard).with(func(o *owner.Owner, now clock.Time) { o.Drop(shard, now) })
}

// Close drops every link, and waits for its goroutines.
func (s *Server) Close() {
	s.closing.Do(func() {
		s.mu.Lock()
		for l := range s.links {
			l.conn.Close()
		}
		s.links = nil
		s.mu.Unlock()
		close(s.closed)
		s.running.Wait()
		s.poller.Close()
	})
}
