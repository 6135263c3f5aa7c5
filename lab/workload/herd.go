package workload

import (
	"context"
	"sync"
	"time"

	"rowlock/internal/clock"
	"rowlock/internal/core/keyspace"
)

// A Herd is many calls waiting behind one range, in table 0. It is taken, and they arrive, during the
// second fifth of the run, and it is released at HerdRelease. Of several generators, the first runs it.
type Herd struct{ Waiters int }

// HerdRelease is the share of the run that has passed when a herd is let go.
const HerdRelease = 0.85

// Run implements Workload.
func (h Herd) Run(ctx context.Context, env *Env) {
	if env.Part != 0 || h.Waiters == 0 {
		return
	}
	until := func(share float64) {
		Sleep(ctx, env.Start.Add(time.Duration(share*float64(env.End-env.Start))).Sub(clock.Now()))
	}
	s := Settlement{Rows: int64(h.Waiters), CallSize: h.Waiters, Shape: Dense}
	rows := s.AppendRows(nil, 0)
	until(0.2)
	holder, whole := env.client(0).Begin(Options{Class: Settling}), Outcome{Class: Settling, Due: clock.Now(), Begun: clock.Now()}
	grant, err := holder.Lock(ctx, 0, keyspace.Exclusive, rows)
	whole.Calls, whole.Keys, whole.Entries, whole.Err = 1, len(rows), grant.Entries, err

	var waiters sync.WaitGroup
	for i := range rows {
		until(0.2 + 0.2*float64(i)/float64(len(rows)))
		waiters.Go(func() {
			txn, o := env.client(uint64(i)).Begin(Options{Class: WantedRow}), Outcome{Class: WantedRow, Due: clock.Now(), Begun: clock.Now()}
			grant, err := txn.Lock(ctx, 0, keyspace.Exclusive, rows[i:i+1])
			o.Acquired, o.Calls, o.Keys, o.Waited, o.Err = clock.Now(), 1, 1, grant.Waited > 0, err
			_ = env.finish(ctx, txn, o)
		})
	}
	until(HerdRelease)
	whole.Acquired = clock.Now()
	_ = env.finish(ctx, holder, whole)
	waiters.Wait()
}
