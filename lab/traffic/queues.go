package traffic

import (
	"context"
	"errors"
	"math"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"time"

	"rowlock"
	"rowlock/internal/clock"
	"rowlock/internal/core/keyspace"
	"rowlock/lab/history"
	"rowlock/lab/workload"
)

// A plot is a few tables that nobody else uses, so that the history shows plainly who waited for whom.
type plot struct {
	ctx   context.Context
	env   *workload.Env
	table keyspace.Table
}

func newPlot(ctx context.Context, env *workload.Env) plot {
	return plot{ctx, env, keyspace.Table(1<<21 + rand.Int64N(1<<40))}
}

func (p plot) begin(client int, o history.Options) *history.Txn {
	type recorder interface {
		BeginWith(history.Options) *history.Txn
	}
	return p.env.Clients[client%len(p.env.Clients)].(recorder).BeginWith(o)
}

func (p plot) lock(txn *history.Txn, nthTable int, nthKeys ...int64) error {
	return p.lockIn(keyspace.Exclusive, txn, nthTable, nthKeys...)
}

func (p plot) lockIn(mode keyspace.Mode, txn *history.Txn, nthTable int, nthKeys ...int64) error {
	var keys []keyspace.Key
	for _, nth := range nthKeys {
		keys = append(keys, keyspace.Int(math.MinInt64/2+nth))
	}
	ctx, cancel := context.WithTimeout(p.ctx, 10*time.Second)
	defer cancel()
	_, err := txn.Lock(ctx, p.table+keyspace.Table(nthTable), mode, keys)
	return err
}

// once runs a transaction of one call.
func (p plot) once(nthTable int, nthKey int64) {
	txn := p.begin(0, history.Options{})
	_ = p.lock(txn, nthTable, nthKey)
	_ = txn.Release(p.ctx)
}

// convoy has a transaction wait for an idle holder while it holds a key. After a while others want the waiting call's
// other key, and then that key. The holder lets go when they have it, or at the latest after a further while.
// It returns the transaction if it yielded.
func (p plot) convoy(client int, options history.Options, calm, wanted time.Duration) (yielded *history.Txn) {
	idle, stuck := p.begin(0, history.Options{}), p.begin(client, options)
	if options.RetryOf != nil && rand.IntN(2) == 0 {
		ctx, cancel := context.WithTimeout(p.ctx, ms<<rand.IntN(10))
		_ = stuck.AwaitTurn(ctx) // if it fails, the first call waits
		cancel()
	}
	var all sync.WaitGroup
	if p.lock(idle, 0, 1) == nil && p.lock(stuck, 1, 1) == nil {
		all.Go(func() {
			if errors.Is(p.lock(stuck, 0, 1, 2), rowlock.ErrYield) {
				yielded = stuck
				p.once(0, 2) // that call must have left nothing
			}
			_ = stuck.Release(p.ctx)
		})
		time.Sleep(calm)
		all.Go(func() { p.once(0, 2) })
		time.Sleep(50 * ms)
		idling, served := context.WithTimeout(p.ctx, wanted)
		all.Go(func() {
			defer served()
			p.once(1, 1)
		})
		<-idling.Done()
	}
	_ = idle.Release(p.ctx)
	all.Wait()
	_ = stuck.Release(p.ctx)
	return yielded
}

// overtake has holders follow one another on a key, for which a newcomer waits too. They go first, but not for ever.
func (p plot) overtake() {
	const holders, rounds = 3, 200 // more than the checker allows
	first := p.begin(0, history.Options{})
	_ = p.lock(first, 0, 1)
	var served atomic.Bool
	var all sync.WaitGroup
	all.Go(func() {
		p.once(0, 1)
		served.Store(true)
	})
	time.Sleep(20 * ms)
	for i := range holders {
		all.Go(func() {
			for n := 0; n < rounds && !served.Load(); n++ {
				txn := p.begin(i, history.Options{})
				if p.lock(txn, 1, int64(i)) == nil && p.lock(txn, 0, 1) == nil {
					time.Sleep(2 * ms)
				}
				_ = txn.Release(p.ctx)
			}
		})
	}
	time.Sleep(100 * ms)
	_ = first.Release(p.ctx)
	all.Wait()
}

// account has callers want one key in several modes, most of them in one that they share, so that it is served in phases.
// Some hold a row of their own by then, and some take it afterwards.
func (p plot) account(r *rand.Rand) {
	const rounds = 10
	stream := []keyspace.Mode{keyspace.Increment, keyspace.Shared, keyspace.KeyShare}[r.IntN(3)]
	var all sync.WaitGroup
	for i := range 4 + r.IntN(20) {
		mode, rowFirst, options := stream, r.IntN(2) == 0, history.Options{Yield: r.IntN(2) == 0}
		if i < 2 || r.IntN(5) == 0 {
			mode = keyspace.Modes[r.IntN(keyspace.NumModes)]
		}
		all.Go(func() {
			for range rounds {
				txn := p.begin(i, options)
				if (!rowFirst || p.lock(txn, 1, int64(i)) == nil) && p.lockIn(mode, txn, 0, 1) == nil && (rowFirst || p.lock(txn, 1, int64(i)) == nil) {
					time.Sleep(2 * ms)
				}
				_ = txn.Release(p.ctx)
			}
		})
	}
	all.Wait()
}

// PlantQueues puts each rule of queues and of yielding to the test once. Its clients must be Recorders.
func PlantQueues(ctx context.Context, env *workload.Env) {
	var all sync.WaitGroup
	all.Go(newPlot(ctx, env).overtake)
	newPlot(ctx, env).convoy(1, history.Options{Yield: true}, 500*ms, 5*time.Second)
	all.Wait()
}

// queues does that again and again, with options drawn at random. One that has yielded is tried again, in the next convoy.
type queues struct{}

func (queues) Run(ctx context.Context, env *workload.Env) {
	const lanes = 4
	// The checker judges these rules only well clear of faults, and on a busy machine it takes a holder for idle only after 2 s.
	// Random draws seldom put so slow a convoy in the calm at the end. There are several, since a stall can spoil one.
	var last sync.WaitGroup
	defer last.Wait()
	for _, beforeEnd := range []time.Duration{2000 * ms, 1500 * ms, 1000 * ms, 500 * ms} {
		last.Go(func() {
			if workload.Sleep(ctx, env.End.Sub(clock.Now())-beforeEnd) {
				newPlot(ctx, env).convoy(1, history.Options{Yield: true}, 2500*ms, 5*time.Second)
			}
		})
	}
	var yielded [lanes]*history.Txn
	repeat(ctx, env, lanes, func(lane int, r *rand.Rand, _ *history.Txn) {
		p := newPlot(ctx, env)
		if lane == 0 {
			p.overtake()
			newPlot(ctx, env).account(r)
			workload.Sleep(ctx, time.Second)
			return
		}
		options := history.Options{Yield: r.IntN(8) > 0, Priority: r.IntN(16) / 15, RetryOf: yielded[lane]}
		yielded[lane] = p.convoy(r.IntN(2), options, workload.Between(r, 50*ms, 2*time.Second), workload.Between(r, 500*ms, 4*time.Second))
	})
}
