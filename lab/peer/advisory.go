package peer

import (
	"cmp"
	"context"
	"errors"
	"fmt"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgconn"
	"github.com/jackc/pgx/v5/pgxpool"

	"rowlock"
	"rowlock/internal/core/keyspace"
	"rowlock/lab/bench"
	"rowlock/lab/workload"
)

// PostgresAdvisory uses PostgreSQL as a lock service, through its advisory locks. Like rowlock's, they lock keys that need
// no row, and live in memory. It has a pooled connection for each caller, and a lock table that fits the run.
func PostgresAdvisory(ctx context.Context, c bench.Config) (*bench.System, error) {
	if err := supported(c); err != nil {
		return nil, err
	}
	return run(func(g *group) (*bench.System, error) {
		conns, locks := cmp.Or(c.Callers, 64), int64(0)
		for _, rows := range c.Rows {
			locks += rows
		}
		pool, err := startPool(ctx, g, conns, "--plan_cache_mode=force_generic_plan", fmt.Sprint("--max_locks_per_transaction=", 64+locks/int64(conns)))
		if err != nil {
			return nil, err
		}
		return &bench.System{Name: "postgres-advisory",
			Connect: func(context.Context) (bench.Conn, error) { return advisory{pool}, nil },
			Usage:   func(context.Context, bool) bench.Usage { return bench.ProcessUsage(family(g.pids[0])...) }}, nil
	})
}

type advisory struct{ pool *pgxpool.Pool }

func (advisory) Close() error { return nil }

func (p advisory) Begin(o workload.Options) workload.Txn {
	if o.Class == workload.Settling {
		return &advisoryTxn{pool: p.pool, queries: sessionLocks}
	}
	return &advisoryTxn{pool: p.pool, queries: transactionLocks}
}

type queries struct{ exclusive, shared, release string }

// After each statement that took more than 15 transaction locks, PostgreSQL scans all that the session
// holds. That is quadratic for a settlement, which therefore takes session locks.
var (
	transactionLocks = &queries{
		"select count(pg_advisory_xact_lock(k)) from unnest($1::bigint[]) k",
		"select count(pg_advisory_xact_lock_shared(k)) from unnest($1::bigint[]) k",
		"commit"}
	sessionLocks = &queries{
		"select count(pg_advisory_lock(k)) from unnest($1::bigint[]) k",
		"select count(pg_advisory_lock_shared(k)) from unnest($1::bigint[]) k",
		"commit; select pg_advisory_unlock_all()"}
)

// An advisoryTxn takes one round trip for each call and one to release, as rowlock's does.
type advisoryTxn struct {
	unleased
	*queries
	pool *pgxpool.Pool
	conn *pgxpool.Conn
}

func (t *advisoryTxn) Lock(ctx context.Context, table keyspace.Table, mode keyspace.Mode, keys []keyspace.Key) (_ workload.Grant, err error) {
	var batch pgx.Batch
	if t.conn == nil {
		if t.conn, err = t.pool.Acquire(ctx); err != nil {
			return workload.Grant{}, err
		}
		batch.Queue("begin")
	}
	ids := make([]int64, len(keys))
	for i, k := range keys {
		n, _ := k.Int()
		ids[i] = int64(table)<<48 + n // no workload's keys are that far from zero
	}
	query := t.exclusive
	if mode == keyspace.Shared {
		query = t.shared
	}
	batch.Queue(query, ids)
	err = t.conn.SendBatch(ctx, &batch).Close()
	if e, ok := errors.AsType[*pgconn.PgError](err); ok && e.Code == "40P01" {
		err = rowlock.ErrDeadlock
	}
	return workload.Grant{}, err
}

func (t *advisoryTxn) Release(ctx context.Context) error {
	if t.conn == nil {
		return nil
	}
	defer t.conn.Release()
	_, err := t.conn.Exec(ctx, t.release)
	return err
}
