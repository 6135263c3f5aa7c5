// Package server gives package owner its sockets and its clock.
//
// One mutex guards the owner. The poller takes it for each connection that is ready, handles the requests that have
// arrived, lets it go, and writes the replies: to that client, and to any other whose call it has just let through.
package server

import (
	"crypto/tls"
	"log/slog"
	"math/rand/v2"
	"runtime"
	"sync"
	"sync/atomic"
	"time"

	"rowlock/internal/clock"
	"rowlock/internal/core/keyspace"
	"rowlock/internal/core/locktable"
	"rowlock/internal/core/owner"
	"rowlock/internal/net/transport"
	"rowlock/internal/net/wire"
	"rowlock/internal/node/room"
)

// Config is what never changes while a Server runs.
type Config struct {
	Cluster        string
	Former         []string // as in owner.Config
	Shards         int
	LockMemory     int64
	Secret         []byte        // the same on every node
	TLS            *tls.Config   // nil for none; its NextProtos must include transport.Protocol
	IdleLimit      time.Duration // as in owner.Config
	MaxTxns        int           // likewise
	MaxConnections int           // links from one host; 0 for the default
	Log            *slog.Logger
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
	closing sync.Once
	kick    chan struct{}
	closed  chan struct{}
	running sync.WaitGroup

	surveying, sweeping chan struct{} // one of each at a time
	sweepWanted         chan struct{}

	footprint         int // of one link
	strangers, linked *room.Room
	newcomers         atomic.Int32 // links that want the mutex and have not been welcomed

	mu     sync.Mutex
	owner  *owner.Owner
	memory *locktable.Memory
	links  map[*link]struct{} // nil once closed
	dirty  []*link            // those that need a flush or a close once mu is free
	wake   clock.Time         // when run wakes by itself
}

// New returns a Server with no lease and no shards.
func New(config Config) *Server {
	if config.Log == nil {
		config.Log = slog.New(slog.DiscardHandler)
	}
	s := &Server{
		config:      config,
		poller:      transport.NewPoller(),
		kick:        make(chan struct{}, 1),
		closed:      make(chan struct{}),
		surveying:   make(chan struct{}, 1),
		sweeping:    make(chan struct{}, 1),
		sweepWanted: make(chan struct{}, 1),
		memory:      locktable.NewMemory(config.LockMemory),
		links:       map[*link]struct{}{},
	}
	// Links may take half the lock memory, so that there is always some for locks.
	shares := room.Share(config.MaxConnections)
	s.footprint = transport.Footprint(config.TLS != nil)
	shares.Links.Total = min(shares.Links.Total, int(config.LockMemory/2)/s.footprint)
	s.strangers, s.linked = room.New("handshakes", shares.Handshakes), room.New("links", shares.Links)
	s.owner = owner.New(owner.Config{
		Cluster: config.Cluster, Former: config.Former, Shards: config.Shards, Memory: s.memory, Secret: config.Secret, Seed: rand.Uint64(),
		IdleLimit: config.IdleLimit, MaxTxns: config.MaxTxns,
	})
	s.running.Go(s.run)
	return s
}

// lock returns the time, read under the mutex so that the owner never sees it go back.
func (s *Server) lock() clock.Time {
	s.mu.Lock()
	return clock.Now()
}

// A thread that sleeps for the mutex takes longer to wake than a batch takes to serve, and the mutex stands idle meanwhile.
const spinFor = 200 * time.Microsecond

// lockSoon is lock for the poller's threads.
func (s *Server) lockSoon() clock.Time {
	for began := clock.Now(); !s.mu.TryLock(); {
		if runtime.NumCPU() == 1 || clock.Now().Sub(began) > spinFor {
			return s.lock()
		}
	}
	return clock.Now()
}

// unlock does the system calls that were put off while the mutex was held.
func (s *Server) unlock() {
	var few [8]*link
	dirty := append(few[:0], s.dirty...)
	clear(s.dirty)
	s.dirty = s.dirty[:0]
	kick := s.wake != 0 && (s.owner.Busy() || s.owner.Due() < s.wake)
	if kick {
		s.wake = 0
	}
	sweep := s.owner.WantsSweep()
	s.mu.Unlock()
	for _, l := range dirty {
		l.flush()
	}
	if kick {
		signal(s.kick)
	}
	if sweep {
		signal(s.sweepWanted)
	}
}

func signal(c chan<- struct{}) {
	select {
	case c <- struct{}{}:
	default:
	}
}

// Deferred work rests after so long. Giving up the mutex between slices is not enough: on a node with few cores,
// the thread that polls also needs one to be free when a request comes.
const (
	workBeforeRest = time.Millisecond
	rest           = time.Millisecond // no sleep is shorter
)

// run gives the owner the time, and the slices of its deferred work.
func (s *Server) run() {
	timer := time.NewTimer(0)
	defer timer.Stop()
	for {
		select {
		case <-s.closed:
			return
		case <-s.kick:
		case <-timer.C:
		}
		now := s.lock()
		s.wake = 0
		for worked := time.Duration(0); ; now = s.lock() {
			s.owner.Tick(now)
			if s.owner.Work(now); !s.owner.Busy() {
				break
			}
			s.unlock()
			if worked += clock.Now().Sub(now); worked < workBeforeRest {
				runtime.Gosched()
			} else {
				time.Sleep(rest)
				worked = 0
			}
		}
		s.wake = s.owner.Due()
		timer.Reset(s.wake.Sub(now))
		s.unlock()
	}
}

// With calls f with the owner to itself. It holds up every request, so f must be quick.
func (s *Server) With(f func(*owner.Owner, clock.Time)) {
	now := s.lock()
	defer s.unlock()
	f(s.owner, now)
}

// SetLease says until when no other node can be given this one's shards. Past that, nothing is granted.
// It returns owner.Owner.WantsLongLease.
func (s *Server) SetLease(until clock.Time) (wantsLong bool) {
	s.With(func(o *owner.Owner, now clock.Time) {
		o.SetLease(until, now)
		wantsLong = o.WantsLongLease(now)
	})
	return wantsLong
}

// SetLimits changes the budgets and exact limits of tables. limits is called for every request.
func (s *Server) SetLimits(limits func(keyspace.Table) locktable.Limits) {
	s.With(func(o *owner.Owner, _ clock.Time) { o.SetLimits(limits) })
}

// SetRoutes notes where some shards are, for the clients that ask.
func (s *Server) SetRoutes(routes []Route) {
	list := make([]*wire.Route, len(routes))
	for i, r := range routes {
		list[i] = &wire.Route{Shard: uint32(r.Shard), Epoch: r.Epoch, Addr: r.Addr}
	}
	s.With(func(o *owner.Owner, now clock.Time) { o.SetRoutes(list, now) })
}

// Open is owner.Owner.Open.
func (s *Server) Open(shard int, epoch uint64, inherit bool) (err error) {
	s.With(func(o *owner.Owner, now clock.Time) { err = o.Open(shard, epoch, inherit, now) })
	return err
}

// Freeze is owner.Owner.Freeze, with the snapshot encoded.
func (s *Server) Freeze(shard int) (_ []byte, err error) {
	var snapshot *wire.Snapshot
	s.With(func(o *owner.Owner, now clock.Time) { snapshot, err = o.Freeze(shard, now) })
	if err != nil {
		return nil, err
	}
	return snapshot.MarshalVT()
}

// Stage is owner.Owner.Stage, with the snapshot encoded.
func (s *Server) Stage(encoded []byte) (err error) {
	var snapshot wire.Snapshot
	if err := snapshot.UnmarshalVT(encoded); err != nil {
		return err
	}
	s.With(func(o *owner.Owner, now clock.Time) { err = o.Stage(&snapshot, now) })
	return err
}

// Drop forgets a shard, whatever state it is in.
func (s *Server) Drop(shard int) {
	s.With(func(o *owner.Owner, now clock.Time) { o.Drop(shard, now) })
}

// Jams lists the tables that are jammed now, the longest first.
func (s *Server) Jams() (jams []owner.Jam) {
	s.With(func(o *owner.Owner, now clock.Time) { jams = o.Jams(now) })
	return jams
}

// Stats describes the node now.
func (s *Server) Stats() (stats Stats) {
	s.With(func(o *owner.Owner, now clock.Time) { stats = o.Stats(now) })
	return stats
}

// Close drops every link, closes the listeners given to Serve, and waits for its goroutines.
func (s *Server) Close() {
	s.closing.Do(func() {
		s.With(func(o *owner.Owner, _ clock.Time) {
			for l := range s.links {
				o.Disconnect(l.state)
			}
			s.links = nil
		})
		close(s.closed)
		s.running.Wait()
		s.poller.Close()
	})
}

// handshakeTimeout is how long a stranger may take to say what it wants.
const handshakeTimeout = 5 * time.Second
