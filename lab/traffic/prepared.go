package traffic

import (
	"context"
	"errors"
	"math/rand/v2"
	"slices"
	"time"

	"rowlock"
	"rowlock/internal/clock"
	"rowlock/lab/history"
	"rowlock/lab/workload"
)

// A preparer prepares each transaction on a new client, and finishes it on another. By then the first may have been closed, or
// have died without a word. A rival tries the keys throughout. What a failure leaves prepared is for the run's driver to attach.
type preparer struct {
	seeds   []string
	options []rowlock.Option
	network *network
	out     *history.Writer
	log     undecidedLog
	tally   *tally
}

func (w preparer) Run(ctx context.Context, env *workload.Env) {
	repeat(ctx, env, 1, func(_ int, r *rand.Rand, first *history.Txn) { w.play(ctx, first.Recorder(), r) })
}

func (w preparer) play(ctx context.Context, heir *history.Recorder, r *rand.Rand) {
	life, die := context.WithCancel(context.WithoutCancel(ctx))
	defer die()
	client, err := dial(ctx, w.seeds, clock.Now().Add(Patience), append(slices.Clip(w.options), w.network.dialDuring(life))...)
	if err != nil {
		return
	}
	first := history.NewRecorder(client, w.out)
	defer first.Close()
	txn, keys := first.BeginWith(history.Options{}), ownKeys{table: firstDurable + durableTables}
	if !keys.lock(ctx, txn, r, 3) {
		_ = txn.Release(ctx)
		return
	}
	later := keys.draw(r) // which the heir locks
	u := describeUndecided(txn, append(slices.Clip(keys.calls), later))
	must(w.log.add(u))
	if txn.Prepare(ctx, u.name()) != nil {
		_ = txn.Release(ctx) // first, since a recovery may be waiting for these keys
		must(w.log.decide(u))
		return
	}
	w.tally.notePrepared()
	switch r.IntN(3) {
	case 0:
		first.Close()
	case 1:
		die()
	}
	keys.contest(ctx, heir, r, workload.Evenly(r, 0, 4*time.Second))
	if txn = attach(ctx, txn, heir, u.name(), keys); txn == nil {
		return
	}
	keys.ask(ctx, txn, later)
	try(ctx, heir, keys.calls...)
	_ = txn.Validate(ctx)
	// One that has been aborted stays in the log, so that the history shows whether a recovery was the cause, or has followed.
	if txn.NoteDecided(); !errors.Is(txn.Err(), rowlock.ErrAborted) {
		must(w.log.decide(u))
	}
	if txn.Release(ctx) == nil {
		try(ctx, heir, keys.calls...)
	}
}

// attach returns nil once ctx has ended. A transaction that has lost its locks comes back with the recovery, and until then rivals keep trying.
func attach(ctx context.Context, txn *history.Txn, heir *history.Recorder, name string, keys ownKeys) *history.Txn {
	for ; ctx.Err() == nil; workload.Sleep(ctx, 100*ms) {
		if attached, err := txn.AttachTo(ctx, heir, name); err == nil {
			return attached
		}
		try(ctx, heir, keys.calls...)
	}
	return nil
}

func describeUndecided(txn *history.Txn, calls []history.Call) undecided {
	u := undecided{ID: history.TxnID(txn.ID())}
	for _, call := range calls {
		key, _ := call.Keys[0].Int()
		u.Rows = append(u.Rows, row{call.Table, key})
	}
	return u
}

// must ends a client whose log has failed, since its history could no longer be judged.
func must(err error) {
	if err != nil {
		panic(err)
	}
}
