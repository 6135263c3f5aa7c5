package main

import (
	"context"
	"errors"
	"fmt"
	"io"
	"sync"
	"sync/atomic"
	"time"

	"github.com/jackc/pgx/v5/pgconn"
	"golang.org/x/sync/errgroup"

	"rowlock"
	"rowlock/examples/ledger/books"
	"rowlock/internal/node/api"
)

// A standoff is how a deadlock went.
type standoff struct {
	stood   time.Duration // from when both transfers had their first account, until one had committed
	waiters []int         // on databases 1 and 2, if it still stood when PostgreSQL had looked for it
	states  []string      // the SQLSTATEs of PostgreSQL's errors
	broken  int           // cycles, by rowlock
}

// PostgreSQL looks for a deadlock once a statement has waited for a second.
const postgresHasLooked = 1200 * time.Millisecond

// showDeadlock has two ledgers pay each other's account, one on database 1 and one on database 2.
// Each is held back after its first statement until the other has got as far.
func showDeadlock(ctx context.Context, without string, lockTimeout time.Duration, out io.Writer) (d standoff, err error) {
	s, err := openSite(ctx, scenario{Busy: 2, Without: without, LockTimeout: lockTimeout}, out)
	defer s.close()
	if err != nil {
		return d, err
	}
	var mu sync.Mutex
	var armed atomic.Bool
	arrived, proceed := make(chan struct{}), make(chan struct{})
	watch := watcher{after: func(err error) {
		if armed.Swap(false) {
			arrived <- struct{}{}
			<-proceed
		}
		if e, ok := errors.AsType[*pgconn.PgError](err); ok {
			mu.Lock()
			defer mu.Unlock()
			s.say("PostgreSQL says: %s", e.Message)
			d.states = append(d.states, e.Code)
		}
	}}
	var ledgers [2]ledger
	for i := range ledgers {
		l, hangUp, err := s.openLedger(ctx, i, watch)
		if err != nil {
			return d, err
		}
		defer hangUp()
		if err := l.Transfer(ctx, fmt.Sprint("opening connections ", i), int64(1+i), int64(2-i), 1); err != nil {
			return d, err
		}
		if b, ok := l.(books.Books); ok { // if they are held back for 100 ms, one would yield before it is a victim
			b.Options = []rowlock.TxnOption{rowlock.WithYield(false)}
			l = b
		}
		ledgers[i] = l
	}

	var transfers errgroup.Group
	done := make(chan time.Time, 2)
	for i, l := range ledgers {
		armed.Store(true)
		transfers.Go(func() error {
			defer func() { done <- time.Now() }()
			return l.Transfer(ctx, []string{"rent", "refund"}[i], int64(1+i), int64(2-i), 1)
		})
		<-arrived
		s.say("a transfer has account %d, on database %[1]d, and will ask for account %d", 1+i, 2-i)
	}
	began := time.Now()
	close(proceed)
	select {
	case first := <-done:
		d.stood = first.Sub(began)
	case <-time.After(postgresHasLooked):
		d.waiters = s.countWaiters(ctx)
		d.stood = (<-done).Sub(began)
	}
	if err := transfers.Wait(); err != nil {
		return d, err
	}
	if s.cluster != nil {
		d.broken, err = s.countCycles(ctx)
	}
	s.say("the first transfer committed after %v, and both after %v", d.stood.Round(100*time.Microsecond), (<-done).Sub(began).Round(100*time.Microsecond))
	return d, err
}

func (s *site) countWaiters(ctx context.Context) []int {
	waiters := make([]int, 2)
	for i := range waiters {
		if err := s.servers[1+i].QueryRow(ctx, "select count(*) from pg_locks where not granted").Scan(&waiters[i]); err == nil {
			s.say("database %d has looked for a deadlock, and sees only %d waiter", 1+i, waiters[i])
		}
	}
	return waiters
}

func (s *site) countCycles(ctx context.Context) (int, error) {
	list, err := api.Client{}.Deadlocks(ctx, s.Seeds[0], api.Query{})
	for _, d := range list.Deadlocks {
		s.say("rowlock has broken a cycle of %d, and its victim was %q", d.Length, d.Cycle[0].Label)
	}
	return len(list.Deadlocks), err
}
