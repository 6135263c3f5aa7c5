package workload

import (
	"cmp"
	"context"
	"errors"
	"math/rand/v2"
	"time"

	"rowlock"
	"rowlock/internal/clock"
	"rowlock/internal/core/keyspace"
)

// Bank is transfers that deadlock by themselves. Each reads two accounts under shared locks, in
// no agreed order, upgrades both, validates, and takes a millisecond to commit. Victims try again.
type Bank struct {
	Rate     float64 // transfers a second
	Accounts int     // at least 2; drawn from Zipf 0.8 and spread over 64 tables
}

// maxAccounts is how many keys below zero are kept for accounts.
const maxAccounts = 1 << 32

// Run implements Workload.
func (w Bank) Run(ctx context.Context, env *Env) {
	stream, accounts := env.stream(Transfer), newZipf(int64(w.Accounts), 0.8)
	env.openLoop(ctx, Transfer, w.Rate, func(ctx context.Context, n uint64, due clock.Time) {
		o, r := Outcome{Class: Transfer, Due: due, Begun: clock.Now()}, dice(stream, n)
		from, to := accounts.draw(r), accounts.draw(r)
		for to == from {
			to = accounts.draw(r)
		}
		o.Err = o.retry(ctx, env.client(n), Options{Class: Transfer}, func(txn Txn) error {
			err := transfer(ctx, txn, from, to, &o)
			if errors.Is(err, rowlock.ErrDeadlock) {
				o.Victims++
			}
			return err
		})
		o.Released = clock.Now()
		o.Acquired = cmp.Or(o.Acquired, o.Released)
		env.report(o)
	})
}

func transfer(ctx context.Context, txn Txn, from, to int64, o *Outcome) error {
	for _, mode := range []keyspace.Mode{keyspace.Shared, keyspace.Exclusive} {
		for _, account := range []int64{from, to} {
			o.Calls++
			grant, err := txn.Lock(ctx, keyspace.Table(account%64), mode, []keyspace.Key{keyspace.Int(-1 - account)})
			if err != nil {
				return err
			}
			o.Waited = o.Waited || grant.Waited > 0
		}
	}
	o.Acquired, o.Keys = clock.Now(), 2
	if err := txn.Validate(ctx); err != nil {
		return err
	}
	time.Sleep(time.Millisecond)
	return nil
}

// Retry runs and releases attempts until one is not a deadlock's victim. A Retrier does it its own way.
func Retry(ctx context.Context, c Client, o Options, attempt func(Txn) error) error {
	if r, ok := c.(Retrier); ok {
		return r.Run(ctx, o, attempt)
	}
	for backoff := time.Millisecond; ; backoff = min(2*backoff, 100*time.Millisecond) {
		txn := c.Begin(o)
		err, released := attempt(txn), txn.Release(ctx)
		if !errors.Is(err, rowlock.ErrDeadlock) || !Sleep(ctx, rand.N(backoff)) {
			return cmp.Or(err, released) // an attempt that has succeeded is not repeated, whatever its release says
		}
	}
}
