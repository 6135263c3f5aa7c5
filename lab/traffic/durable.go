package traffic

import (
	"context"
	"math"
	"math/rand/v2"
	"time"

	"rowlock/internal/clock"
	"rowlock/internal/core/keyspace"
	"rowlock/lab/history"
	"rowlock/lab/workload"
)

// durables are mirrored transactions that take keys in several shards and give some back in each way there is. A rival keeps trying
// all those keys, and the ones of the last few transactions. So a failover shows at once if a copy lacked a key, or had one too many.
type durables struct{ lanes int }

const (
	firstDurable  = 1 << 21 // the number of their first table
	durableTables = 64
	// mostRemembered keys of ended transactions are still tried. That reaches back several seconds.
	mostRemembered = 24
)

func (w durables) Run(ctx context.Context, env *workload.Env) {
	lanes := make([]durableLane, w.lanes)
	repeat(ctx, env, w.lanes, func(lane int, r *rand.Rand, first *history.Txn) { lanes[lane].play(ctx, first.Recorder(), r) })
}

// A durableLane remembers the calls of its latest transactions, each for one key that nobody else wants.
type durableLane struct{ calls []history.Call }

func (l *durableLane) play(ctx context.Context, recorder *history.Recorder, r *rand.Rand) {
	txn := recorder.BeginWith(history.Options{Durable: true})
	defer txn.Release(ctx)
	l.calls = l.calls[max(0, len(l.calls)-mostRemembered):]
	earlier := len(l.calls)
	lock := func() bool {
		call := history.Call{Table: firstDurable + keyspace.Table(r.IntN(durableTables)), Mode: keyspace.Exclusive,
			Keys: []keyspace.Key{keyspace.Int(r.Int64N(math.MaxInt64))}}
		l.calls = append(l.calls, call)
		_, err := txn.Do(ctx, call)
		return err == nil
	}
	unlockOne := func() bool {
		savepoint, granted := txn.Savepoint(), lock()
		last := l.calls[len(l.calls)-1]
		return granted && txn.Unlock(ctx, savepoint, last.Table, last.Keys) == nil
	}
	rollBackOne := func() bool {
		savepoint := txn.Savepoint()
		return lock() && txn.RollbackTo(ctx, savepoint) == nil
	}
	for _, step := range []func() bool{lock, unlockOne, lock, rollBackOne} {
		if !step() {
			return
		}
	}
	try := func(call history.Call) {
		rival := recorder.BeginWith(history.Options{})
		defer rival.Release(ctx)
		call.NoWait = true
		if _, err := rival.Do(ctx, call); err == nil {
			_ = txn.Err()
		}
	}
	for until := clock.Now().Add(workload.Between(r, 20*ms, 2*time.Second)); clock.Now() < until && workload.Sleep(ctx, 20*ms); {
		try(l.calls[r.IntN(len(l.calls))])
	}
	for _, own := range l.calls[earlier:] {
		try(own)
	}
	_ = txn.Validate(ctx)
}
