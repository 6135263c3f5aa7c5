//go:build !next

// Package sweeper gives a deadlock.Sweep its connections and its clock. A sweep collects the wait-for graph from all owners
// and chooses the victims in one place. It is for the cycles that probes find too slowly: see package deadlock.
//
//	any owner ── "please sweep" ──► the first owner, by address ── each step ──► every owner
//
// # Rules
//
//  1. Nobody is elected. An owner asks the first few in an order that all agree on, and sweeps by itself if none answers.
//     Two sweeps at once are wasteful, but agree on their victims.
//  2. Doing a step twice is harmless, so a step that is not answered soon is sent again.
//  3. An owner that missed its last step is still asked, but the others' waits are not held back for it.
//  4. The same goes at first for the owners in whose place a node is asked to lead. If they do answer it, another sweep follows.
package sweeper

import (
	"context"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"rowlock/internal/clock"
	"rowlock/internal/core/deadlock"
	"rowlock/internal/net/wire"
	"rowlock/internal/node/api"
	"rowlock/internal/node/server"
	"rowlock/internal/notify"
)

const (
	// A node asks this many others to sweep, each for so long, before it does so itself.
	// That is a tenth of the 2 s within which a cycle must be broken.
	sweepersTried   = 2
	sweeperPatience = 100 * time.Millisecond

	// hedgeAfter is well short of the 200 ms that TCP takes to make up for a lost packet.
	hedgeAfter = 75 * time.Millisecond
)

// Config is what a Sweeper needs from its node.
type Config struct {
	Addr   string
	Peers  api.Client
	Server func() *server.Server // nil until the node has joined
	Owners func() []string       // the addresses of the nodes that have shards, sorted
}

// A Sweeper is one node's part in all sweeps.
type Sweeper struct {
	cfg    Config
	asked  notify.Signal
	silent sync.Map // a silence for the address of each owner that a gathering does not wait for
}

type silence int

const (
	missedAStep silence = iota // rule 3
	suspected                  // rule 4
)

// New starts nothing.
func New(cfg Config) *Sweeper { return &Sweeper{cfg: cfg, asked: notify.New()} }

// Run asks for sweeps when the lock server wants one, and makes those that this node is asked for, until ctx ends.
func (s *Sweeper) Run(ctx context.Context) {
	var both sync.WaitGroup
	both.Go(func() { s.askForSweeps(ctx) })
	both.Go(func() { s.sweepWhenAsked(ctx) })
	both.Wait()
}

// SweepSoon has this node make a sweep.
func (s *Sweeper) SweepSoon() { s.asked.Send() }

// Step takes one step of any node's sweep here. It stops early enough for a part of an answer to arrive.
func (s *Sweeper) Step(ctx context.Context, r *wire.SweepRequest) *wire.SweepReply {
	srv := s.cfg.Server()
	if srv == nil {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, deadlock.SweepPatience*3/4)
	defer cancel()
	return srv.Sweep(ctx, r)
}

// askForSweeps is rule 1.
func (s *Sweeper) askForSweeps(ctx context.Context) {
	for {
		select {
		case <-s.cfg.Server().SweepWanted():
		case <-ctx.Done():
			return
		}
		owners := s.cfg.Owners()
		if accepted := s.askInTurn(ctx, s.askedFirst(owners)); !accepted {
			s.SweepSoon()
		}
		_ = clock.Sleep(ctx, deadlock.SweepGap(len(owners)))
	}
}

// askedFirst returns the owners that are asked to lead before this node.
func (s *Sweeper) askedFirst(owners []string) []string {
	ahead, _ := slices.BinarySearch(owners, s.cfg.Addr)
	return owners[:min(ahead, sweepersTried)]
}

func (s *Sweeper) askInTurn(ctx context.Context, addrs []string) (accepted bool) {
	for _, addr := range addrs {
		ctx, cancel := context.WithTimeout(ctx, sweeperPatience)
		err := s.cfg.Peers.AskForSweep(ctx, addr)
		cancel()
		if err == nil {
			return true
		}
	}
	return false
}

// sweepWhenAsked goes on sweeping until one finds no cycle.
func (s *Sweeper) sweepWhenAsked(ctx context.Context) {
	var rest time.Duration
	var ended time.Time
	for {
		select {
		case <-s.asked:
		case <-ctx.Done():
			return
		}
		if deadlock.TakesOver(time.Since(ended)) {
			s.takeOver()
		}
		sweep := s.sweep(ctx)
		if ended = time.Now(); sweep.Found() {
			s.SweepSoon()
		}
		rest = sweep.Rest(rest)
		_ = clock.Sleep(ctx, rest)
	}
}

// takeOver is rule 4.
func (s *Sweeper) takeOver() {
	for _, addr := range s.askedFirst(s.cfg.Owners()) {
		s.silent.Store(addr, suspected)
	}
}

func (s *Sweeper) sweep(ctx context.Context) *deadlock.Sweep {
	owners := s.cfg.Owners()
	for addr := range s.silent.Range {
		if !slices.Contains(owners, addr.(string)) {
			s.silent.Delete(addr)
		}
	}
	sweep, requests := deadlock.NewSweep(len(owners))
	for requests != nil {
		requests = sweep.Next(s.askAll(ctx, owners, requests))
	}
	return sweep
}

func (s *Sweeper) isSilent(owner string) bool {
	_, is := s.silent.Load(owner)
	return is
}

// askAll sends each owner its request, if it has one. The reply of one that does not answer is nil.
func (s *Sweeper) askAll(ctx context.Context, owners []string, requests []*wire.SweepRequest) []*wire.SweepReply {
	arrived := make([]atomic.Pointer[wire.SweepReply], len(owners))
	var awaited sync.WaitGroup
	for i, r := range requests {
		if r == nil {
			continue
		}
		ask := func() { arrived[i].Store(s.ask(ctx, owners[i], r)) }
		if r.Gather && s.isSilent(owners[i]) {
			go ask() // rule 3
		} else {
			awaited.Go(ask)
		}
	}
	awaited.Wait()
	replies := make([]*wire.SweepReply, len(owners))
	for i := range replies {
		replies[i] = arrived[i].Load()
	}
	return replies
}

func (s *Sweeper) ask(ctx context.Context, owner string, r *wire.SweepRequest) *wire.SweepReply {
	ctx, cancel := context.WithTimeout(ctx, deadlock.SweepPatience)
	defer cancel()
	if owner == s.cfg.Addr {
		return s.Step(ctx, r)
	}
	send := s.hedge
	if s.isSilent(owner) {
		send = s.cfg.Peers.SweepStep // one that is cut off would cost every sweep six connections
	}
	reply, err := send(ctx, owner, r)
	if err != nil {
		s.silent.Store(owner, missedAStep)
	} else if why, _ := s.silent.LoadAndDelete(owner); why == suspected {
		s.SweepSoon()
	}
	return reply
}

// hedge sends r again, on another connection, whenever hedgeAfter passes without an answer (rule 2).
func (s *Sweeper) hedge(ctx context.Context, owner string, r *wire.SweepRequest) (*wire.SweepReply, error) {
	type answer struct {
		reply *wire.SweepReply
		err   error
	}
	first := make(chan answer, 1)
	for {
		go func() {
			reply, err := s.cfg.Peers.SweepStep(ctx, owner, r)
			select {
			case first <- answer{reply, err}:
			default:
			}
		}()
		select {
		case a := <-first:
			return a.reply, a.err
		case <-time.After(hedgeAfter):
		}
	}
}
