package workload

import (
	"cmp"
	"context"
	"errors"
	"sync"
	"time"

	"rowlock"
	"rowlock/internal/clock"
	"rowlock/internal/core/keyspace"
)

// Rings plants deadlocks. Each member of a ring, on the next client and in another shard, takes a
// key that nobody else uses; then each asks for its neighbour's. A victim releases at once.
//
// A ring's Outcome has an error if any member failed other than as a victim. Only without one
// is the ring sure to have formed, and to be owed exactly one victim.
type Rings struct {
	Rate             float64 // rings a second
	MinSize, MaxSize int     // from 2 to MaxRing
	// The last member asks up to this long after the others, so that the ring closes on waits
	// that have been looked at already. Zero forms it all at once.
	Stagger time.Duration
	// Insist has a member whose own key is refused ask again, so that rings form on an overloaded service too.
	Insist bool
}

// MaxRing is the size of the largest ring.
const MaxRing = 1 << 12

// ringPatience is how long members wait for a ring that nobody breaks.
const ringPatience = 10 * time.Second

// Run implements Workload.
func (w Rings) Run(ctx context.Context, env *Env) {
	env.openLoop(ctx, Ring, w.Rate, func(ctx context.Context, n uint64, _ clock.Time) { env.report(w.Plant(ctx, env, n)) })
}

// Plant plants ring number n now, and returns once its members have ended.
func (w Rings) Plant(ctx context.Context, env *Env, n uint64) Outcome {
	r := dice(env.stream(Ring), n)
	ring := ring{id: 1 + n*uint64(env.parts()) + uint64(env.Part), firstTable: r.IntN(64), insist: w.Insist,
		size: w.MinSize + r.IntN(w.MaxSize-w.MinSize+1), stagger: time.Duration(r.Int64N(int64(w.Stagger) + 1))}
	return ring.plant(ctx, env)
}

type ring struct {
	id               uint64
	size, firstTable int
	stagger          time.Duration
	insist           bool

	holding sync.WaitGroup // of members that are yet to take their own key
	mu      sync.Mutex
	outcome Outcome
}

func (g *ring) plant(ctx context.Context, env *Env) Outcome {
	ctx, cancel := context.WithTimeout(ctx, ringPatience)
	defer cancel()
	g.outcome = Outcome{Class: Ring, Calls: 2 * g.size, Keys: g.size}
	g.holding.Add(g.size)
	var members sync.WaitGroup
	for i := range g.size {
		members.Go(func() {
			g.member(ctx, env.client(g.id+uint64(i)).Begin(Options{Class: Ring, Ring: g.id, RingSize: g.size}), i)
		})
	}
	members.Wait()
	o := g.outcome
	o.Begun, o.Released = o.Due, clock.Now()
	o.Acquired = cmp.Or(o.Acquired, o.Released)
	return o
}

func (g *ring) member(ctx context.Context, txn Txn, i int) {
	err := g.lock(ctx, txn, i)
	for g.insist && errors.Is(err, rowlock.ErrUnavailable) && txn.Err() == nil && Sleep(ctx, 10*time.Millisecond) {
		err = g.lock(ctx, txn, i)
	}
	g.holding.Done()
	g.holding.Wait()
	if i == g.size-1 {
		Sleep(ctx, g.stagger)
	}
	asked := clock.Now()
	if err == nil {
		err = g.lock(ctx, txn, (i+1)%g.size)
	}
	answered := clock.Now()
	releaseErr := txn.Release(ctx)

	g.mu.Lock()
	defer g.mu.Unlock()
	o := &g.outcome
	o.Due = max(o.Due, asked)
	if errors.Is(err, rowlock.ErrDeadlock) {
		o.Victims++
		o.Acquired, o.Told, err = min(cmp.Or(o.Acquired, answered), answered), err, nil
	}
	o.Err = cmp.Or(o.Err, err, releaseErr)
}

// lock takes member i's key. Neighbours' tables are 23 apart, which puts them on different owners
// whether shards are dealt out in turn or in blocks.
func (g *ring) lock(ctx context.Context, txn Txn, i int) error {
	table, key := keyspace.Table((g.firstTable+23*i)%64), keyspace.Int(-maxAccounts-int64(g.id)*MaxRing-int64(i))
	_, err := txn.Lock(ctx, table, keyspace.Exclusive, []keyspace.Key{key})
	return err
}
