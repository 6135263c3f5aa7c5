package traffic

import (
	"context"
	"math/rand/v2"
	"slices"
	"time"

	"rowlock/internal/core/keyspace"
	"rowlock/lab/history"
	"rowlock/lab/workload"
)

// A sprawl is a transaction under an adaptive budget, with enough keys to pass the least budget and often to be packed.
// They are consecutive or spaced, and rivals try them and their gaps. An audit's hog makes memory short beside it.
type sprawl struct{}

const firstSprawled, sprawledTables = 1 << 22, AuditShards

func adaptSprawled(s history.Settings) {
	for i := range keyspace.Table(sprawledTables) {
		s.Tables[firstSprawled+i] = history.Limits{Adaptive: true}
	}
}

func (w sprawl) Run(ctx context.Context, env *workload.Env) {
	repeat(ctx, env, 1, func(_ int, r *rand.Rand, first *history.Txn) { w.play(ctx, first.Recorder(), r) })
}

func (sprawl) play(ctx context.Context, recorder *history.Recorder, r *rand.Rand) {
	defer workload.Sleep(ctx, time.Second) // which keeps the history small
	txn := recorder.BeginWith(history.Options{})
	defer txn.Release(ctx)
	table := firstSprawled + keyspace.Table(r.IntN(sprawledTables))
	mode := []keyspace.Mode{keyspace.Shared, keyspace.NoKeyUpdate, keyspace.Exclusive, keyspace.Exclusive}[r.IntN(4)]
	first, stride := r.Int64N(1<<60), 1+r.Int64N(3)
	end := first
	lock := func(keys int) bool {
		call := history.Call{Table: table, Mode: mode, Keys: slices.Grow([]keyspace.Key(nil), keys)}
		for range keys {
			call.Keys, end = append(call.Keys, keyspace.Int(end)), end+stride
		}
		_, err := txn.Do(ctx, call)
		return err == nil
	}
	if !lock(keyspace.LeastBudget + 1 + r.IntN(100)) {
		return
	}
	savepoint := txn.Savepoint()
	if !lock(1+r.IntN(keyspace.LeastBudget+100)) || !lock(1) || r.IntN(3) == 0 && txn.RollbackTo(ctx, savepoint) != nil {
		return
	}
	for range 1 + r.IntN(40) {
		try(ctx, recorder, history.Call{Table: table, Mode: keyspace.Exclusive, Keys: []keyspace.Key{keyspace.Int(first + r.Int64N(end-first+1))}})
		workload.Sleep(ctx, 20*ms)
	}
	_ = txn.Validate(ctx)
}
