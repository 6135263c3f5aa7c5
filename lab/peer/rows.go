package peer

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgxpool"
	"github.com/prometheus/procfs"

	"rowlock/internal/core/keyspace"
	"rowlock/lab/bench"
	"rowlock/lab/workload"
)

// PostgresRows locks real rows with SELECT ... FOR UPDATE, which is what a ledger that fits one PostgreSQL would do.
// Such a lock is a mark in the row's own page, so it takes no memory, and it needs the row to be there.
// It runs only bulk, on a table that it first fills with the settlement's rows.
func PostgresRows(ctx context.Context, c bench.Config) (*bench.System, error) {
	if c.Workload != "bulk" || len(c.Addr) > 0 {
		return nil, errors.New("this peer runs only bulk, on a server of its own")
	}
	return run(func(g *group) (*bench.System, error) {
		// A checkpoint in the middle would be timed as part of the locking.
		pool, err := startPool(ctx, g, 8, "--max_wal_size=16GB")
		if err == nil {
			err = fill(ctx, pool, c.Settlements()[0])
		}
		if err != nil {
			return nil, err
		}
		return &bench.System{Name: "postgres-rows",
			Connect: func(context.Context) (bench.Conn, error) { return rows{pool}, nil },
			Usage:   func(context.Context, bool) bench.Usage { return privateUsage(family(g.pids[0])) }}, nil
	})
}

// fill makes a table of the settlement's rows, and one more at each end, which bulk expects to find free.
func fill(ctx context.Context, pool *pgxpool.Pool, s workload.Settlement) error {
	defer pool.Reset() // or the locking could reuse the memory that building the index took
	if _, err := pool.Exec(ctx, "create table ledger (id bigint not null, balance bigint not null default 0)"); err != nil {
		return err
	}
	_, err := pool.CopyFrom(ctx, pgx.Identifier{"ledger"}, []string{"id"}, pgx.CopyFromSlice(int(s.Rows)+2, func(i int) ([]any, error) {
		switch row := int64(i) - 1; row {
		case -1:
			return []any{s.Row(0) - 1}, nil
		case s.Rows:
			return []any{s.Row(s.Rows-1) + 1}, nil
		default:
			return []any{s.Row(row)}, nil
		}
	}))
	for _, statement := range []string{"alter table ledger add primary key (id)", "vacuum (freeze, analyze) ledger", "checkpoint"} {
		if err == nil {
			_, err = pool.Exec(ctx, statement)
		}
	}
	return err
}

// privateUsage adds the memory that the processes do not share. Their RSS also counts each page of the buffer cache
// that they have touched, which is there with or without locks.
func privateUsage(pids []int) bench.Usage {
	u := bench.ProcessUsage(pids...)
	for _, pid := range pids {
		p, _ := procfs.NewProc(pid)
		status, _ := p.NewStatus() // zero if it has ended
		u.LiveHeap += int64(status.RssAnon)
	}
	return u
}

type rows struct{ pool *pgxpool.Pool }

func (rows) Close() error { return nil }

func (r rows) Begin(workload.Options) workload.Txn { return &rowsTxn{pool: r.pool} }

type rowsTxn struct {
	unleased
	pool *pgxpool.Pool
	tx   pgx.Tx
}

// Lock names the rows by their bounds, as a settlement's statement would. The count shows that those were just the keys.
func (t *rowsTxn) Lock(ctx context.Context, _ keyspace.Table, _ keyspace.Mode, keys []keyspace.Key) (_ workload.Grant, err error) {
	if t.tx == nil {
		if t.tx, err = t.pool.Begin(ctx); err != nil {
			return workload.Grant{}, err
		}
	}
	lo, _ := slices.MinFunc(keys, keyspace.Key.Compare).Int()
	hi, _ := slices.MaxFunc(keys, keyspace.Key.Compare).Int()
	var locked int
	err = t.tx.QueryRow(ctx, "select count(*) from (select from ledger where id between $1 and $2 for update) locked", lo, hi).Scan(&locked)
	if err == nil && locked != len(keys) {
		err = fmt.Errorf("it locked %d rows for %d keys", locked, len(keys))
	}
	return workload.Grant{}, err
}

func (t *rowsTxn) Release(ctx context.Context) error {
	if t.tx == nil {
		return nil
	}
	return t.tx.Commit(ctx)
}
