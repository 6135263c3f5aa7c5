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

// A durableLane remembers the keys of its latest transactions.
type durableLane struct{ ownKeys }

func (l *durableLane) play(ctx context.Context, recorder *history.Recorder, r *rand.Rand) {
	txn := recorder.BeginWith(history.Options{Durable: true})
	defer txn.Release(ctx)
	l.ownKeys = ownKeys{firstDurable, l.calls[max(0, len(l.calls)-mostRemembered):]}
	earlier := len(l.calls)
	lock := func() bool { return l.lock(ctx, txn, r, 1) }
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
	l.contest(ctx, recorder, r, workload.Between(r, 20*ms, 2*time.Second))
	try(ctx, recorder, l.calls[earlier:]...)
	_ = txn.Validate(ctx)
}

// ownKeys are calls, each for one key that no other lane wants, in durableTables from table on.
type ownKeys struct {
	table keyspace.Table
	calls []history.Call
}

// lock reports whether txn was granted so many new keys.
func (k *ownKeys) lock(ctx context.Context, txn *history.Txn, r *rand.Rand, keys int) bool {
	for range keys {
		if !k.ask(ctx, txn, k.draw(r)) {
			return false
		}
	}
	return true
}

func (k *ownKeys) draw(r *rand.Rand) history.Call {
	return history.Call{Table: k.table + keyspace.Table(r.IntN(durableTables)), Mode: keyspace.Exclusive,
		Keys: []keyspace.Key{keyspace.Int(r.Int64N(math.MaxInt64))}}
}

// ask reports whether txn was granted the call.
func (k *ownKeys) ask(ctx context.Context, txn *history.Txn, call history.Call) bool {
	k.calls = append(k.calls, call)
	_, err := txn.Do(ctx, call)
	return err == nil
}

// contest has rivals try the keys at random, for so long.
func (k *ownKeys) contest(ctx context.Context, rivals *history.Recorder, r *rand.Rand, length time.Duration) {
	for until := clock.Now().Add(length); clock.Now() < until && workload.Sleep(ctx, 20*ms); {
		try(ctx, rivals, k.calls[r.IntN(len(k.calls))])
	}
}

// try makes each call in a transaction of its own, without waiting.
func try(ctx context.Context, rivals *history.Recorder, calls ...history.Call) {
	for _, call := range calls {
		if ctx.Err() != nil {
			return
		}
		rival := rivals.BeginWith(history.Options{})
		call.NoWait = true
		_, _ = rival.Do(ctx, call)
		_ = rival.Release(ctx)
	}
}
