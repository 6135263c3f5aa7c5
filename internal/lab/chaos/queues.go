package chaos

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
	"rowlock/internal/keyspace"
	"rowlock/internal/lab/history"
	"rowlock/internal/lab/workload"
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
	return p.env.Clients[client%len(p.env.Clients)].(*history.Recorder).BeginWith(o)
}

func (p plot) lock(txn *history.Txn, nthTable int, nthKeys ...int64) error {
	var keys []keyspace.Key
	for _, nth := range nthKeys {
		keys = append(keys, keyspace.Int(math.MinInt64/2+nth))
	}
	ctx, cancel := context.WithTimeout(p.ctx, 10*time.Second)
	defer cancel()
	_, err := txn.Lock(ctx, p.table+keyspace.Table(nthTable), keyspace.Exclusive, keys)
	return err
}

// once runs a transaction of one call.
func (p plot) once(client, nthTable int, nthKey int64) {
	txn := p.begin(client, history.Options{})
	_ = p.lock(txn, nthTable, nthKey)
	_ = txn.Release(p.ctx)
}

// A convoy has a transaction wait for an idle holder while it holds a key. Others then want that key, and the
// waiting call's other key. Its options decide whether it yields. If it does, it is tried again, against the next idle holder.
type convoy struct{}

func (convoy) Run(ctx context.Context, env *workload.Env) {
	const lanes = 3
	var yielded [lanes]*history.Txn
	repeat(ctx, env, lanes, func(lane int, r *rand.Rand, _ *history.Txn) {
		p := newPlot(ctx, env)
		options := history.Options{Yield: r.IntN(8) > 0, Priority: r.IntN(16) / 15, RetryOf: yielded[lane]}
		idle, stuck := p.begin(lane, history.Options{}), p.begin(lane+r.IntN(2), options)
		var all sync.WaitGroup
		if yielded[lane] = nil; p.lock(idle, 0, 1) == nil && p.lock(stuck, 1, 1) == nil {
			all.Go(func() {
				if errors.Is(p.lock(stuck, 0, 1, 2), rowlock.ErrYield) {
					yielded[lane] = stuck
					p.once(lane, 0, 2)
				}
				_ = stuck.Release(p.ctx)
			})
			time.Sleep(between(r, 200*ms, 3*time.Second))
			p.once(lane, 0, 2)
			all.Go(func() { p.once(lane, 1, 1) })
			time.Sleep(between(r, 200*ms, 4*time.Second))
		}
		_ = idle.Release(ctx)
		all.Wait()
		_ = stuck.Release(ctx)
	})
}

// An overtaking has holders follow one another on a key, for which a newcomer waits too. They go first, but not for ever.
type overtaking struct{}

func (overtaking) Run(ctx context.Context, env *workload.Env) {
	const holders, rounds = 3, 200 // more than the checker allows
	repeat(ctx, env, 1, func(int, *rand.Rand, *history.Txn) {
		p := newPlot(ctx, env)
		var served atomic.Bool
		var all sync.WaitGroup
		for i := range holders {
			all.Go(func() {
				for n := 0; n < rounds && !served.Load() && clock.Now() < env.End && ctx.Err() == nil; n++ {
					txn := p.begin(i, history.Options{})
					if p.lock(txn, 1, int64(i)) == nil && p.lock(txn, 0, 1) == nil {
						time.Sleep(2 * ms)
					}
					_ = txn.Release(ctx)
				}
			})
		}
		time.Sleep(20 * ms)
		p.once(0, 0, 1)
		served.Store(true)
		all.Wait()
		sleep(ctx, time.Second)
	})
}
