package node

import (
	"context"
	"io"
	"net/http"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"rowlock/internal/clock"
	"rowlock/internal/core/deadlock"
	"rowlock/internal/net/wire"
	"rowlock/internal/node/api"
	"rowlock/internal/node/server"
)

const (
	// A node asks this many others to sweep, each for so long, before it does so itself.
	// Two sweeps at once are wasteful, but agree on their victims.
	sweepersTried   = 2
	sweeperPatience = 100 * time.Millisecond

	hedgeAfter = 75 * time.Millisecond

	maxSweepRequest = 64 << 20
)

// sweepRoutes are for other nodes.
func (n *node) sweepRoutes(mux *http.ServeMux) {
	mux.Handle("POST /v1/node/sweep", answer(func(*http.Request) (struct{}, error) {
		if n.agent.Load() == nil {
			return struct{}{}, api.ErrNotJoined
		}
		n.sweepSoon()
		return struct{}{}, nil
	}))
	mux.Handle("POST /v1/node/sweep/step", answer(func(r *http.Request) ([]byte, error) {
		var request wire.SweepRequest
		body, err := io.ReadAll(io.LimitReader(r.Body, maxSweepRequest))
		if err == nil {
			err = request.UnmarshalVT(body)
		}
		if err != nil {
			return nil, api.Invalid(err)
		}
		return n.sweepHere(r.Context(), &request).MarshalVT()
	}))
}

func (n *node) sweepSoon() {
	select {
	case n.sweepAsked <- struct{}{}:
	default:
	}
}

// sweepHere stops early enough for a part of an answer to arrive.
func (n *node) sweepHere(ctx context.Context, r *wire.SweepRequest) *wire.SweepReply {
	srv := n.server.Load()
	if srv == nil {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, deadlock.SweepPatience*3/4)
	defer cancel()
	return srv.Sweep(ctx, r)
}

// owners lists the addresses of the nodes that have shards, in an order that all agree on.
func (n *node) owners() (addrs []string) {
	if a := n.agent.Load(); a != nil {
		m, _ := a.in.View.Map()
		for _, s := range m.Shards {
			if s.Owner.Addr != "" {
				addrs = append(addrs, s.Owner.Addr)
			}
		}
	}
	slices.Sort(addrs)
	return slices.Compact(addrs)
}

// askForSweeps passes the server's wishes on to the first owner that answers.
func (n *node) askForSweeps(ctx context.Context, srv *server.Server) {
	accepts := func(addr string) bool {
		ctx, cancel := context.WithTimeout(ctx, sweeperPatience)
		defer cancel()
		return n.network.peers.AskForSweep(ctx, addr) == nil
	}
	for {
		select {
		case <-srv.SweepWanted():
		case <-ctx.Done():
			return
		}
		owners := n.owners()
		before, _ := slices.BinarySearch(owners, n.self.Addr)
		if !slices.ContainsFunc(owners[:min(before, sweepersTried)], accepts) {
			n.sweepSoon()
		}
		_ = clock.Sleep(ctx, deadlock.SweepGap(len(owners)))
	}
}

// sweepWhenAsked goes on sweeping until one finds no cycle.
func (n *node) sweepWhenAsked(ctx context.Context) {
	var rest time.Duration
	for {
		select {
		case <-n.sweepAsked:
		case <-ctx.Done():
			return
		}
		sweep := n.sweep(ctx)
		if sweep.Found() {
			n.sweepSoon()
		}
		rest = sweep.Rest(rest)
		_ = clock.Sleep(ctx, rest)
	}
}

func (n *node) sweep(ctx context.Context) *deadlock.Sweep {
	owners := n.owners()
	for addr := range n.silentOwners.Range {
		if !slices.Contains(owners, addr.(string)) {
			n.silentOwners.Delete(addr)
		}
	}
	sweep, requests := deadlock.NewSweep(len(owners))
	for requests != nil {
		requests = sweep.Next(n.sweepStep(ctx, owners, requests))
	}
	return sweep
}

// sweepStep sends each owner its request, if it has one. The reply of one that is silent is nil.
// One that was silent last time is asked all the same, but not waited for until it has answered again.
func (n *node) sweepStep(ctx context.Context, owners []string, requests []*wire.SweepRequest) []*wire.SweepReply {
	arrived := make([]atomic.Pointer[wire.SweepReply], len(owners))
	var awaited sync.WaitGroup
	for i, r := range requests {
		if r == nil {
			continue
		}
		ask := func() { arrived[i].Store(n.askToSweep(ctx, owners[i], r)) }
		if _, silent := n.silentOwners.Load(owners[i]); silent && r.Gather {
			go ask()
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

func (n *node) askToSweep(ctx context.Context, owner string, r *wire.SweepRequest) *wire.SweepReply {
	ctx, cancel := context.WithTimeout(ctx, deadlock.SweepPatience)
	defer cancel()
	if owner == n.self.Addr {
		return n.sweepHere(ctx, r)
	}
	ask := n.hedge
	if _, silent := n.silentOwners.Load(owner); silent {
		ask = n.network.peers.SweepStep // one that is cut off would cost every sweep six connections
	}
	reply, err := ask(ctx, owner, r)
	if err != nil {
		n.silentOwners.Store(owner, true)
	} else {
		n.silentOwners.Delete(owner)
	}
	return reply
}

// hedge sends r again, on another connection, whenever hedgeAfter passes without an answer. Doing a step twice is harmless,
// and TCP takes 200 ms or more to make up for a lost packet.
func (n *node) hedge(ctx context.Context, owner string, r *wire.SweepRequest) (*wire.SweepReply, error) {
	type answer struct {
		reply *wire.SweepReply
		err   error
	}
	first := make(chan answer, 1)
	for {
		go func() {
			reply, err := n.network.peers.SweepStep(ctx, owner, r)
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
