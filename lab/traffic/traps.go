package traffic

import (
	"context"
	"math"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"rowlock"
	"rowlock/internal/clock"
	"rowlock/internal/core/keyspace"
	"rowlock/lab/history"
	"rowlock/lab/workload"
)

// Ordinary traffic seldom wants a key at the very moment that it is wrongly free. These workloads always do.

// A relay has every process queue for one key in each shard, and hold it for up to two leases. The moment that a
// shard forgets the holder, a rival is granted the key, and the holder's next nil from Err proves it. Holds this
// long also outlast any doubt about clocks on different machines.
type relay struct {
	shards int
	hasty  bool // half of the holders leave it to Release to tell them of a loss
}

func (w relay) Run(ctx context.Context, env *workload.Env) {
	repeat(ctx, env, w.shards, func(lane int, r *rand.Rand, txn *history.Txn) {
		if _, err := txn.Lock(ctx, keyspace.Table(lane), keyspace.Exclusive, []keyspace.Key{keyspace.Int(math.MinInt64)}); err != nil {
			return
		}
		until := min(clock.Now().Add(workload.Between(r, 20*time.Millisecond, 3*time.Second)), env.End)
		if w.hasty && r.IntN(2) == 0 {
			time.Sleep(until.Sub(clock.Now()))
			return
		}
		for clock.Now() < until && txn.Err() == nil {
			time.Sleep(20 * time.Millisecond)
		}
		_ = txn.Validate(ctx)
	})
}

// A handover is a cycle that nobody waited on at first. Two transactions queue for a key that a third holds;
// whichever is handed it then asks for a key of the other, which is now waiting for a holder that it never saw.
type handover struct{ lanes int }

func (w handover) Run(ctx context.Context, env *workload.Env) {
	repeat(ctx, env, w.lanes, func(_ int, r *rand.Rand, first *history.Txn) {
		ctx, cancel := context.WithTimeout(ctx, 10*time.Second)
		defer cancel()
		table, key := keyspace.Table(r.IntN(64)), []keyspace.Key{keyspace.Int(math.MinInt64/2 - r.Int64N(1<<60))}
		lock := func(txn workload.Txn, nth int) error {
			_, err := txn.Lock(ctx, table+keyspace.Table(nth), keyspace.Exclusive, key)
			return err
		}
		if lock(first, 0) != nil {
			return
		}
		var members sync.WaitGroup
		for i := range 2 {
			members.Go(func() {
				txn := env.Clients[i%len(env.Clients)].Begin(workload.Options{})
				if lock(txn, 1+i) == nil && lock(txn, 0) == nil {
					_ = lock(txn, 2-i)
				}
				_ = txn.Release(ctx)
			})
		}
		time.Sleep(workload.Between(r, 20*time.Millisecond, time.Second))
		_ = first.Release(ctx)
		members.Wait()
	})
}

// A tangle crowds a few small tables, whose budget is small too, with everything that the contract allows: concurrent
// calls, calls across tables, ranges, upgrades, calls that give up, and replacements that wait while their transaction gains keys.
type tangle struct{ callers int }

const (
	firstTangled  = 1 << 20 // the number of its first table
	tangledTables = 16
	tangledBudget = 6
	tangledKeys   = 400
	tangledSpan   = 60 // of one transaction's keys
)

func (w tangle) Run(ctx context.Context, env *workload.Env) {
	repeat(ctx, env, w.callers, func(_ int, r *rand.Rand, txn *history.Txn) {
		tables := [2]keyspace.Table{firstTangled + keyspace.Table(r.IntN(tangledTables)), firstTangled + keyspace.Table(r.IntN(tangledTables))}
		tangledTxn(ctx, r, txn, tables, r.Int64N(tangledKeys), 30*time.Millisecond)
	})
}

// A shardedTangle does the same to a few keys of sharded tables. It holds them for long enough that parts stand aside.
type shardedTangle struct{ callers int }

func (w shardedTangle) Run(ctx context.Context, env *workload.Env) {
	repeat(ctx, env, w.callers, func(_ int, r *rand.Rand, txn *history.Txn) {
		table := func() keyspace.Table { return keyspace.Sharded(firstTangled + r.Uint64N(4)) }
		tangledTxn(ctx, r, txn, [2]keyspace.Table{table(), table()}, 0, 500*time.Millisecond)
	})
}

// A mixedTangle is a tangle in all modes, in tables of its own, whose transactions unlock some of what they have just locked.
type mixedTangle struct {
	callers int
	sharded bool // one of the tables is
}

const (
	firstMixed  = firstTangled + tangledTables
	mixedTables = 4
)

func (w mixedTangle) Run(ctx context.Context, env *workload.Env) {
	repeat(ctx, env, w.callers, func(_ int, r *rand.Rand, txn *history.Txn) {
		table, near := firstMixed+keyspace.Table(r.IntN(mixedTables)), r.Int64N(tangledKeys/4)
		if w.sharded && table == firstMixed {
			table = keyspace.Sharded(firstMixed)
		}
		savepoints := []history.Savepoint{txn.Savepoint()}
		for range 1 + r.IntN(6) {
			var calls sync.WaitGroup
			for range 1 + r.IntN(4)/3 {
				own := rand.New(rand.NewPCG(r.Uint64(), 0))
				calls.Go(func() { tangledCall(ctx, own, txn, table, near, keyspace.Modes[:]) })
			}
			calls.Wait()
			if r.IntN(3) == 0 {
				var keys []keyspace.Key
				for _, k := range r.Perm(tangledSpan)[:tangledSpan/2] {
					keys = append(keys, keyspace.Int(near+int64(k)))
				}
				_ = txn.Unlock(ctx, savepoints[r.IntN(len(savepoints))], table, keys)
			}
			savepoints = append(savepoints, txn.Savepoint())
			time.Sleep(workload.Between(r, time.Millisecond, 30*time.Millisecond))
		}
		_ = txn.Validate(ctx)
	})
}

// mostlyExclusive is the modes of the other tangles, with repeats, to draw from.
var mostlyExclusive = []keyspace.Mode{keyspace.Shared, keyspace.Exclusive, keyspace.Exclusive, keyspace.Exclusive, keyspace.Exclusive}

func tangledTxn(ctx context.Context, r *rand.Rand, txn *history.Txn, tables [2]keyspace.Table, near int64, longestHold time.Duration) {
	for range 1 + r.IntN(4) {
		var calls sync.WaitGroup
		for range 1 + r.IntN(4)/2 {
			own := rand.New(rand.NewPCG(r.Uint64(), 0))
			if own.IntN(4) == 0 {
				calls.Go(func() { tangledLockAll(ctx, own, txn, tables, near) })
				continue
			}
			calls.Go(func() { tangledCall(ctx, own, txn, tables[own.IntN(4)/3], near, mostlyExclusive) })
		}
		calls.Wait()
		time.Sleep(workload.Between(r, time.Millisecond, longestHold))
	}
	_ = txn.Validate(ctx)
}

// tangledLockAll may name a table twice, and may give up.
func tangledLockAll(ctx context.Context, r *rand.Rand, txn *history.Txn, tables [2]keyspace.Table, near int64) {
	ctx, cancel := context.WithTimeout(ctx, workload.Between(r, time.Millisecond, 5*time.Second))
	defer cancel()
	requests := make([]rowlock.Request, 2+r.IntN(4)/3)
	for i := range requests {
		q := rowlock.Request{Table: tables[i%2], Mode: []keyspace.Mode{keyspace.Shared, keyspace.Exclusive, keyspace.Exclusive}[r.IntN(3)]}
		for range 1 + r.IntN(3) {
			q.Keys = append(q.Keys, keyspace.Int(near+r.Int64N(60)))
		}
		requests[i] = q
	}
	_, _ = txn.LockAll(ctx, requests)
}

func tangledCall(ctx context.Context, r *rand.Rand, txn *history.Txn, table keyspace.Table, near int64, modes []keyspace.Mode) {
	patience := workload.Between(r, 100*time.Microsecond, 20*time.Millisecond)
	if r.IntN(4) > 0 {
		patience = 5 * time.Second
	}
	ctx, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	keys := make([]keyspace.Key, 1+r.IntN(5))
	mode := modes[r.IntN(len(modes))]
	for i := range keys {
		keys[i] = keyspace.Int(near + r.Int64N(tangledSpan))
		if r.IntN(32) == 0 {
			keys[i] = keyspace.Bytes(append(keys[i].Append(nil), make([]byte, keyspace.MaxKeyLen-8)...))
		}
	}
	switch kind := r.IntN(12); {
	case kind == 0:
		_, _ = txn.Do(ctx, history.Call{Table: table, Mode: mode, Range: hull(keys), NoWait: r.IntN(4) == 0})
	case kind == 3 && len(keys) == 1:
		_, _ = txn.Do(ctx, history.Call{Table: table, Mode: mode, Range: new(keyspace.Prefix(keys[0].Append(nil)))})
	case kind <= 2:
		_, _ = txn.Do(ctx, history.Call{Table: table, Mode: mode, Keys: keys, NoWait: true})
	default:
		_, _ = txn.Lock(ctx, table, mode, keys)
	}
}

// hull is the smallest range that covers keys.
func hull(keys []keyspace.Key) *keyspace.Range {
	return &keyspace.Range{Lo: slices.MinFunc(keys, keyspace.Key.Compare), Hi: slices.MaxFunc(keys, keyspace.Key.Compare)}
}

// tableLocks lock a table whole, in any mode, among calls for its keys. Some transactions do both, and so upgrade and deadlock.
type tableLocks struct {
	sharded bool // one of its two tables is
}

const lockedWhole = firstMixed + mixedTables

func (w tableLocks) Run(ctx context.Context, env *workload.Env) {
	const lanes = 3
	repeat(ctx, env, lanes, func(_ int, r *rand.Rand, txn *history.Txn) {
		table := keyspace.Table(lockedWhole)
		if w.sharded && r.IntN(2) == 0 {
			table = keyspace.Sharded(lockedWhole)
		}
		for range 1 + r.IntN(3) {
			if r.IntN(4) > 0 {
				tangledCall(ctx, r, txn, table, 0, keyspace.Modes[:])
			} else {
				patient, cancel := context.WithTimeout(ctx, workload.Between(r, time.Millisecond, 5*time.Second))
				_, _ = txn.Do(patient, history.Call{Table: table, Mode: keyspace.Modes[r.IntN(len(keyspace.Modes))], Range: &keyspace.AllKeys})
				cancel()
			}
			time.Sleep(workload.Between(r, time.Millisecond, 30*time.Millisecond))
		}
		_ = txn.Validate(ctx)
	})
}

// repeat runs one transaction after another in each lane. The history has their outcomes, so errors need no handling.
func repeat(ctx context.Context, env *workload.Env, lanes int, run func(lane int, r *rand.Rand, txn *history.Txn)) {
	var all sync.WaitGroup
	for lane := range lanes {
		all.Go(func() {
			r := rand.New(rand.NewPCG(env.Seed, uint64(env.Part<<16+lane)))
			for clock.Now() < env.End && ctx.Err() == nil {
				txn := env.Clients[lane%len(env.Clients)].Begin(workload.Options{}).(*history.Txn)
				run(lane, r, txn)
				_ = txn.Release(ctx)
				time.Sleep(time.Millisecond)
			}
		})
	}
	all.Wait()
}
