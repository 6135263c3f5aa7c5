// Package books moves money in PostgreSQL by plain read-then-write, protected only by rowlock.
// It is the pattern to copy:
//
//  1. Lock the rows.
//  2. Stamp the grant's fence on them, and commit that.
//  3. Read them.
//  4. Validate.
//  5. Write them with the same fence. The trigger in schema.sql refuses it if anyone has stamped a row since.
package books

import (
	"context"
	_ "embed"
	"errors"
	"fmt"
	"slices"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgconn"
	"github.com/jackc/pgx/v5/pgxpool"

	"rowlock"
)

// Schema creates the table of accounts, and the trigger that enforces fences.
//
//go:embed schema.sql
var Schema string

const (
	stampSQL = `update accounts set fence = $2 where id = any($1)`
	readSQL  = `select balance from accounts where id = any($1) order by id`
	writeSQL = `update accounts set balance = ($3::bigint[])[n], fence = $2
	            from unnest($1::bigint[]) with ordinality changed(id, n) where accounts.id = changed.id`
)

// Treasury is the account that pays interest.
const Treasury = 0

// ErrFunds refuses a transfer that would overdraw an account.
var ErrFunds = errors.New("insufficient funds")

// Books are the accounts in DB, each guarded by the key of its id in Table.
type Books struct {
	DB    *pgxpool.Pool
	Locks *rowlock.Client
	Table rowlock.Table
}

// Transfer moves amount between two accounts.
func (b Books) Transfer(ctx context.Context, from, to, amount int64, opts ...rowlock.TxnOption) error {
	return b.run(ctx, opts, func(ctx context.Context, txn *rowlock.Txn) error {
		rows, err := b.lockAndRead(ctx, txn, from, to)
		if err != nil {
			return err
		}
		if rows.add(from, -amount) < 0 {
			return ErrFunds
		}
		rows.add(to, amount)
		if err := txn.Validate(ctx); err != nil {
			return err
		}
		// One statement that commits itself: a process that is paused here holds no row lock in PostgreSQL.
		_, err = b.DB.Exec(ctx, writeSQL, rows.ids, rows.fence, rows.balances)
		return err
	})
}

// Settle pays interest to the accounts from 1 to last, in one transaction. However many there are,
// rowlock soon holds them as one range, and accounts above last stay free.
func (b Books) Settle(ctx context.Context, last, interest int64) error {
	const batch = 10_000
	return b.run(ctx, []rowlock.TxnOption{rowlock.WithLabel("settlement")}, func(ctx context.Context, txn *rowlock.Txn) error {
		return pgx.BeginFunc(ctx, b.DB, func(tx pgx.Tx) error {
			for first := int64(Treasury); first <= last; first += batch {
				var ids []int64
				for id := first; id <= last && id < first+batch; id++ {
					ids = append(ids, id)
				}
				rows, err := b.lockAndRead(ctx, txn, ids...)
				if err != nil {
					return err
				}
				for _, id := range ids {
					if id == Treasury {
						rows.add(id, -last*interest)
					} else {
						rows.add(id, interest)
					}
				}
				if _, err := tx.Exec(ctx, writeSQL, rows.ids, rows.fence, rows.balances); err != nil {
					return err
				}
			}
			return txn.Validate(ctx)
		})
	})
}

// rows are accounts as they were read under a lock, in order of id.
type rows struct {
	ids, balances []int64
	fence         int64
}

func (r rows) add(id, amount int64) (balance int64) {
	i, _ := slices.BinarySearch(r.ids, id)
	r.balances[i] += amount
	return r.balances[i]
}

func (b Books) lockAndRead(ctx context.Context, txn *rowlock.Txn, ids ...int64) (r rows, err error) {
	r.ids = slices.Compact(slices.Sorted(slices.Values(ids)))
	keys := make([]rowlock.Key, len(r.ids))
	for i, id := range r.ids {
		keys[i] = rowlock.Int(id)
	}
	grant, err := txn.Lock(ctx, b.Table, rowlock.Exclusive, keys...)
	if err != nil {
		return r, err
	}
	// The stamp comes before the read. Otherwise an earlier holder could wake up and write between the read and the write.
	r.fence = grant.Fence
	if _, err := b.DB.Exec(ctx, stampSQL, r.ids, r.fence); err != nil {
		return r, err
	}
	found, _ := b.DB.Query(ctx, readSQL, r.ids)
	if r.balances, err = pgx.CollectRows(found, pgx.RowTo[int64]); err == nil && len(r.balances) != len(r.ids) {
		err = errors.New("no such account")
	}
	return r, err
}

// run calls f, whose last act is to commit, until it has committed or cannot.
func (b Books) run(ctx context.Context, opts []rowlock.TxnOption, f func(context.Context, *rowlock.Txn) error) error {
	committed := false
	err := b.Locks.Run(ctx, func(ctx context.Context, txn *rowlock.Txn) error {
		err := f(ctx, txn)
		committed = err == nil
		// A refused fence, or a deadlock in PostgreSQL with a holder whose time is up. Either rolled back, so Run may retry.
		if e, ok := errors.AsType[*pgconn.PgError](err); ok && (e.Code == "40001" || e.Code == "40P01") {
			return fmt.Errorf("%w: %w", rowlock.ErrAborted, err)
		}
		return err
	}, opts...)
	if committed {
		return nil // the money has moved, even if Release reports that the locks were lost meanwhile
	}
	return err
}
