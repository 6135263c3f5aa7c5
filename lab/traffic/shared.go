package traffic

import (
	"context"
	"math/rand/v2"
	"slices"
	"time"

	"rowlock"
	"rowlock/internal/clock"
	"rowlock/lab/history"
	"rowlock/lab/workload"
)

// A sharer has a creator and two workers, each on a new client, lock for one transaction. A rival tries the keys throughout.
// The transaction ends in good order, or else behind the backs of its workers, which go on trusting it for as long as they may.
type sharer struct {
	seeds   []string
	options []rowlock.Option
	network *network
}

func (w sharer) Run(ctx context.Context, env *workload.Env) {
	repeat(ctx, env, 1, func(_ int, r *rand.Rand, first *history.Txn) { w.play(ctx, first.Recorder(), r) })
}

// A member is a client that can lose its connections for good.
type member struct {
	*rowlock.Client
	cutOff func()
}

// withMembers calls f with a creator and two workers, unless they cannot connect.
func (w sharer) withMembers(ctx context.Context, f func(creator, first, second member)) {
	var all [3]member
	for i := range all {
		life, cutOff := context.WithCancel(context.WithoutCancel(ctx))
		defer cutOff()
		client, err := dial(ctx, w.seeds, clock.Now().Add(Patience), append(slices.Clip(w.options), w.network.dialDuring(life))...)
		if err != nil {
			return
		}
		defer client.Close()
		all[i] = member{client, cutOff}
	}
	f(all[0], all[1], all[2])
}

func (w sharer) play(ctx context.Context, recorder *history.Recorder, r *rand.Rand) {
	w.withMembers(ctx, func(creator, first, second member) {
		txn, team, err := recorder.BeginShared(ctx, creator.Client, first.Client, second.Client)
		if err != nil {
			workload.Sleep(ctx, 100*ms)
			return
		}
		keys := ownKeys{table: firstDurable + 2*durableTables}
		if !keys.lock(ctx, txn, r, 4) {
			_ = txn.Release(ctx)
			return
		}
		keys.contest(ctx, recorder, r, workload.Evenly(r, 0, 1500*ms))
		if ends := r.IntN(5); ends == 0 {
			_ = txn.Validate(ctx)
		} else {
			txn.ExpectKill() // from here on the history has the workers' view, to whom the creator's end is as a kill
			if r.IntN(2) == 0 {
				first.cutOff()
			}
			txn.NoteHeldUntil()
			switch ends {
			case 1:
				creator.cutOff()
			case 2:
				creator.Close()
			default:
				go team.Creator.Release(ctx)
			}
			outlast(ctx, txn, recorder, keys)
		}
		release(txn)
		try(ctx, recorder, keys.calls...)
	})
}

// outlast has rivals try the keys until the workers know that the transaction is over.
func outlast(ctx context.Context, txn *history.Txn, rivals *history.Recorder, keys ownKeys) {
	for history.OutcomeOf(txn.Err()) != history.Aborted && workload.Sleep(ctx, 10*ms) {
		txn.NoteHeldUntil()
		try(ctx, rivals, keys.calls[0])
	}
}

// transact runs some of an audit's random transactions as shared ones, so that their members meet others in queues and on cycles.
func (w sharer) transact(ctx context.Context, recorder *history.Recorder, dice *rand.Rand) {
	w.withMembers(ctx, func(creator, first, second member) {
		for n := 0; n < 100 && workload.Sleep(ctx, 20*ms); n++ {
			joining, cancel := context.WithTimeout(ctx, time.Second)
			txn, _, err := recorder.BeginShared(joining, creator.Client, first.Client, second.Client)
			if cancel(); err == nil {
				_ = transact(txn, dice)
			}
		}
	})
}
