package traffic

import (
	"context"
	"fmt"
	"math/rand/v2"
	"net"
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
}

func (w preparer) Run(ctx context.Context, env *workload.Env) {
	repeat(ctx, env, 1, func(_ int, r *rand.Rand, first *history.Txn) { w.play(ctx, first.Recorder(), r) })
}

func (w preparer) play(ctx context.Context, heir *history.Recorder, r *rand.Rand) {
	life, die := context.WithCancel(context.WithoutCancel(ctx))
	defer die()
	client, err := dial(ctx, w.seeds, clock.Now().Add(Patience), append(slices.Clip(w.options), w.dialDuring(life))...)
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
	switch r.IntN(3) {
	case 0:
		first.Close()
	case 1:
		die()
	}
	keys.contest(ctx, heir, r, workload.Evenly(r, 0, 4*time.Second))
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

// dialDuring gives a client connections only for as long as life lasts.
func (w preparer) dialDuring(life context.Context) rowlock.Option {
	return rowlock.WithDialer(func(ctx context.Context, addr string) (net.Conn, error) {
		if life.Err() != nil {
			return nil, life.Err()
		}
		conn, err := w.network.dial(ctx, addr)
		if err == nil {
			context.AfterFunc(life, func() { conn.Close() })
		}
		return conn, err
	})
}
