package books

import (
	"context"
	"errors"
	"fmt"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgxpool"

	"rowlock"
	"rowlock/examples/ledger/twophase"
)

// Recover must be called at every start. If rowlock has lost prepared locks, as when disks fail in a power cut, it grants nothing in their shards.
// Recover then locks the accounts of each undecided settlement again, and only afterwards lets other work in. Otherwise it does nothing.
func (b Books) Recover(ctx context.Context) error {
	return b.Locks.Recover(ctx, func(ctx context.Context) error {
		return pgx.BeginFunc(ctx, b.log(), func(tx pgx.Tx) error {
			var name string
			var last int64
			rows, _ := tx.Query(ctx, "select name, last from undecided for share") // so that none is forgotten and released meanwhile
			_, err := pgx.ForEachRow(rows, []any{&name, &last}, func() error {
				_, err := b.Locks.Relock(ctx, name, func(ctx context.Context, txn *rowlock.Txn) error { return b.lockUpTo(ctx, txn, last) })
				return err // Settle attaches it
			})
			return err
		})
	})
}

func (b Books) lockUpTo(ctx context.Context, txn *rowlock.Txn, last int64) error {
	for server := range rowlock.Table(len(b.Servers)) {
		if _, err := txn.LockRange(ctx, b.FirstTable+server, rowlock.Exclusive, Accounts.LockKey(Treasury), Accounts.LockKey(last)); err != nil {
			return err
		}
	}
	return nil
}

// log returns the server that has the undecided settlements.
func (b Books) log() *pgxpool.Pool { return b.Servers[ServerOf(Treasury, len(b.Servers))] }

// remember comes before any server prepares its part of a settlement.
func (b Books) remember(ctx context.Context, name string, last int64) error {
	_, err := b.log().Exec(ctx, "insert into undecided values ($1, $2) on conflict (name) do update set last = $2", name, last)
	return err
}

// forget comes once a settlement is decided. A recovery may have prepared its locks again until then, so an Attach must follow.
func (b Books) forget(ctx context.Context, name string) error {
	_, err := b.log().Exec(ctx, "delete from undecided where name = $1", name)
	return err
}

// finishEarlier decides what an earlier attempt at the work has left undecided, and only then frees that attempt's locks.
func (b Books) finishEarlier(ctx context.Context, name string) error {
	for {
		var remembered bool
		if err := b.log().QueryRow(ctx, "select exists (select from undecided where name = $1)", name).Scan(&remembered); err != nil {
			return again(err)
		}
		earlier, err := b.Locks.Attach(ctx, name)
		if errors.Is(err, rowlock.ErrNotFound) && !remembered {
			return nil
		} else if err != nil && !errors.Is(err, rowlock.ErrNotFound) {
			return err
		}
		if err := b.decideAll(ctx); err != nil {
			return fmt.Errorf("%w: %w", rowlock.ErrAborted, err) // so Run attaches again
		}
		if err := b.forget(ctx, name); err != nil {
			return again(err)
		}
		if earlier != nil {
			if err := earlier.Release(ctx); err != nil {
				return err
			}
		}
	}
}

func (b Books) decideAll(ctx context.Context) error {
	for server := range b.Servers {
		committed, rolledBack, err := b.Servers.Recover(ctx, server, 0)
		if b.Recovered != nil {
			b.Recovered(committed, rolledBack)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// again has Run repeat its function after an error of PostgreSQL's that may pass.
func again(err error) error {
	if twophase.Transient(err) {
		return fmt.Errorf("%w: %w", rowlock.ErrAborted, err)
	}
	return err
}
