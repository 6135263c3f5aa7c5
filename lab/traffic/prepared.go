package traffic

import (
	"context"
	"fmt"
	"math/rand/v2"
	"time"

	"rowlock"
	"rowlock/internal/clock"
	"rowlock/lab/history"
	"rowlock/lab/workload"
)

// A preparer prepares each transaction on a new client, and finishes it on another. Half of the time the first is closed by then,
// perhaps for longer than its lease. A rival tries the keys throughout. What a failure leaves prepared is for the run's driver to attach.
type preparer struct {
	seeds   []string
	options []rowlock.Option
	out     *history.Writer
}

func (w preparer) Run(ctx context.Context, env *workload.Env) {
	repeat(ctx, env, 1, func(_ int, r *rand.Rand, first *history.Txn) { w.play(ctx, first.Recorder(), r) })
}

func (w preparer) play(ctx context.Context, heir *history.Recorder, r *rand.Rand) {
	client, err := dial(ctx, w.seeds, clock.Now().Add(Patience), w.options...)
	if err != nil {
		return
	}
	first := history.NewRecorder(client, w.out)
	defer first.Close()
	txn, keys := first.BeginWith(history.Options{}), ownKeys{table: firstDurable + durableTables}
	name := fmt.Sprint("transfer ", txn.ID())
	if !keys.lock(ctx, txn, r, 3) || txn.Prepare(ctx, name) != nil {
		_ = txn.Release(ctx)
		return
	}
	if r.IntN(2) == 0 {
		first.Close()
	}
	keys.contest(ctx, heir, r, workload.Between(r, 20*ms, 4*time.Second))
	if txn, err = txn.AttachTo(ctx, heir, name); err != nil {
		return
	}
	keys.lock(ctx, txn, r, 1)
	try(ctx, heir, keys.calls...)
	_ = txn.Validate(ctx)
	if txn.Release(ctx) == nil {
		try(ctx, heir, keys.calls...)
	}
}
