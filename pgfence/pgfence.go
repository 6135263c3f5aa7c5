// Package pgfence keeps a transaction that has lost its locks from changing rows in PostgreSQL.
//
// A process can be paused just after [rowlock.Txn.Validate] has said yes, and send its write a minute later, when
// others have long had the rows. Only the database can refuse that write. It does so by the grant's fence:
//
//	err := pgfence.Run(ctx, client, func(ctx context.Context, txn *rowlock.Txn) error {
//		grant, err := txn.Lock(ctx, table, rowlock.Exclusive, rowlock.Int(id))
//		if err != nil {
//			return err
//		}
//		found, stamp, err := pgfence.Read(ctx, db, accounts, grant, []int64{id}, "balance", pgx.RowTo[int64])
//		if err != nil {
//			return err
//		}
//		var writes pgx.Batch
//		stamp.Update(&writes, "balance = $1", found[0]+10)
//		if err := txn.Validate(ctx); err != nil {
//			return err
//		}
//		return db.SendBatch(ctx, &writes).Close()
//	})
//
// # The mistakes that it prevents
//
//   - Checking the fence only on the write. A reads and is paused. B locks and reads. A's write passes, because B has
//     written nothing yet, and B then overwrites it. So [Read] stamps the row before it reads it.
//   - Writing with another fence than the row was read under, such as that of a later call, or [rowlock.Grant.Fence] on
//     a sharded table. A write needs a [Stamp], which remembers each row's own.
//   - Letting a write succeed for some of its rows. If any row has been stamped again or deleted, the statement fails,
//     and so does the transaction that it is in.
//   - A writer that knows nothing of fences. After [Table.Install], an UPDATE, DELETE or TRUNCATE from elsewhere is refused.
//     So is one that a statement of this package sets off, by a trigger, a cascade or a function: change such rows yourself, first.
//   - Repeating work that has committed, because Release then said that the locks were lost. See [Run].
//
// # What is left to you
//
//   - Lock in a writing mode. Holders that share a row would refuse each other's stamps.
//   - If you lock and read a row twice, write it with the later Stamp.
//   - Keep stamps as durable as writes: do not turn synchronous_commit off for them, or fail over to a replica that lags.
//   - A row that does not exist cannot be stamped. Let a unique index refuse the second of two inserts.
//   - Leave the column fence out of an INSERT. A fence that is copied from another key's row can be too high for every holder.
//   - A row that is only read is protected until the read, and by Validate. If a commit must depend on it, update it too.
//   - If the connection breaks during a commit, its outcome is unknown. Record an id for the work in the same transaction.
package pgfence

import (
	"context"
	_ "embed"
	"errors"
	"fmt"
	"slices"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgconn"

	"rowlock"
)

// A DB is a pgx pool, connection or transaction.
type DB interface {
	Exec(ctx context.Context, sql string, args ...any) (pgconn.CommandTag, error)
	SendBatch(ctx context.Context, batch *pgx.Batch) pgx.BatchResults
}

// A Table is a table in PostgreSQL whose rows have ids of type ID. Its strings are put into SQL as they are.
type Table[ID any] struct {
	Name    string               // such as "accounts"
	Key     string               // the column of its primary key, such as "id"
	KeyType string               // that column's type, such as "bigint"
	LockKey func(ID) rowlock.Key // the key that guards a row, such as rowlock.Int
}

//go:embed functions.sql
var functions string

// Install gives the table a column named fence, and triggers that refuse every UPDATE, DELETE and TRUNCATE but this package's,
// in its partitions and the tables that inherit from it too. Calling it again is harmless, also from several processes at once.
//
// Call it again after adding a partition or a table that inherits. PostgreSQL gives a new partition the guard against
// UPDATE and DELETE by itself, but not that against TRUNCATE. It gives a table that inherits neither,
// and until then this package refuses the table above it too.
//
// After an upgrade from release 0.1.0, call it for every guarded table, also for those that only triggers or cascades change.
// To use an updatable view, install the table that it shows. A statement is refused if a rule or a trigger would run instead of it.
func (t Table[ID]) Install(ctx context.Context, db DB) error {
	_, err := db.Exec(ctx, functions+fmt.Sprintf(`
		alter table %[1]s add column if not exists fence bigint not null default 0;
		select rowlock_install($name$%[1]s$name$);`, t.Name))
	return err
}

// ErrNoRow is Read's error if one of its ids is not in the table, or is there more than once.
var ErrNoRow = errors.New("pgfence: no such row")

// A Stamp is the right to change the rows that were read, until someone else reads one of them under a later grant.
type Stamp[ID any] struct {
	table  Table[ID]
	ids    []ID
	fences []int64
}

// Read stamps the rows with grant's fences and returns their columns, in the order of ids. The ids must be distinct,
// and grant must be that of a call that locked them all. If a later holder has stamped one, the error is [Stale].
//
// Pass a pool or a connection, so that the stamps commit at once. A transaction is as safe, but then a process that
// is paused keeps PostgreSQL's own locks on the rows.
func Read[ID, Row any](ctx context.Context, db DB, t Table[ID], grant rowlock.Grant, ids []ID, columns string, scan pgx.RowToFunc[Row]) ([]Row, Stamp[ID], error) {
	s := Stamp[ID]{table: t, ids: slices.Clone(ids), fences: make([]int64, len(ids))}
	for i, id := range ids {
		s.fences[i] = grant.FenceOf(t.LockKey(id))
		if s.fences[i] == 0 {
			return nil, Stamp[ID]{}, fmt.Errorf("%w: the grant has no fence for row %v", rowlock.ErrInvalid, id)
		}
	}
	// The stamping may wait for an earlier holder that is replacing a row, and cannot see the new one then.
	for range mostReads {
		found, err := read(ctx, db, s, columns, scan)
		if err != nil {
			return nil, Stamp[ID]{}, err
		} else if len(found) == len(ids) {
			return found, s, nil
		}
		there, err := db.Exec(ctx, fmt.Sprintf("select from %s where %s = any(%s)", t.Name, t.Key, s.keys(1)), s.ids)
		if err != nil {
			return nil, Stamp[ID]{}, err
		} else if n := there.RowsAffected(); n != int64(len(ids)) {
			return nil, Stamp[ID]{}, fmt.Errorf("%w: %s has %d of the %d asked for", ErrNoRow, t.Name, n, len(ids))
		}
	}
	return nil, Stamp[ID]{}, fmt.Errorf("pgfence: rows of %s cannot be stamped: a trigger or a policy skips them, or they keep being replaced", t.Name)
}

// mostReads ends the tries if a trigger skips a row. Otherwise each takes another holder that has lost its locks, and has yet to commit.
const mostReads = 8

// read has a statement of its own for the columns. The stamping may wait for an earlier holder's commit, and sees no other row of that.
// An id that is given twice counts once. IS TRUE keeps that from becoming a join, for which a generic plan would take a nested loop.
func read[ID, Row any](ctx context.Context, db DB, s Stamp[ID], columns string, scan pgx.RowToFunc[Row]) (found []Row, err error) {
	var batch pgx.Batch
	var surplus int64 // a second row of one id could pass for that of another
	batch.Queue(openGuard, s.table.Name, "UPDATE")
	batch.Queue(fmt.Sprintf(`with stamped as (update %s set fence = rowlock_fence(coalesce(fence, 0), rowlock_mine, false) from %s returning rowlock_own(rowlock_n), rowlock_id)
		select count(*) - count(distinct rowlock_id) from stamped`, s.table.Name, s.rows(1)), s.ids, s.fences,
	).QueryRow(func(row pgx.Row) error { return row.Scan(&surplus) })
	batch.Queue(fmt.Sprintf(`with stamped as (select %[1]s.*, rowlock_n from %[1]s, %[2]s and fence = rowlock_mine
			and (rowlock_n in (select min(n) from unnest(%[4]s) with ordinality as ids(id, n) group by id)) is true)
		select %[3]s from stamped order by rowlock_n`, s.table.Name, s.rows(1), columns, s.keys(1)), s.ids, s.fences,
	).Query(func(rows pgx.Rows) (err error) {
		found, err = pgx.CollectRows(rows, scan)
		return err
	})
	batch.Queue(closeGuard, s.unstamp())
	err = db.SendBatch(ctx, &batch).Close() // which is when the stamps have committed
	if err == nil && surplus > 0 {
		return nil, fmt.Errorf("%w: an id matches several rows of %s", ErrNoRow, s.table.Name)
	}
	return found, err
}

// Update queues an update of all the rows. set is a SET clause with args as its parameters, and in it rowlock_n is a
// row's position among the ids, from 1. So "balance = ($1::bigint[])[rowlock_n]" gives each row a value of its own.
//
// A batch that is sent outside a transaction commits as a whole or not at all. Its error is [Stale] if a stamp has gone.
// It fails with another error if a trigger or a policy skips a row, even one that would not have changed.
//
// To change a row's key, lock the new key too. The row then has no stamp, like one that has just been inserted.
func (s Stamp[ID]) Update(batch *pgx.Batch, set string, args ...any) {
	s.change(batch, "UPDATE", fmt.Sprintf("update %s set %s, fence = rowlock_fence(coalesce(fence, 0), rowlock_mine, true) from %s", s.table.Name, set, s.rows(len(args)+1)), args)
}

// Delete queues the deletion of all the rows, on the same terms as Update.
func (s Stamp[ID]) Delete(batch *pgx.Batch) {
	s.change(batch, "DELETE", fmt.Sprintf("delete from %s using %s and fence = rowlock_mine", s.table.Name, s.rows(1)), nil)
}

// change has PostgreSQL count the rows, since a COMMIT may follow in the same batch, before Go could look.
func (s Stamp[ID]) change(batch *pgx.Batch, operation, sql string, args []any) {
	skipped := fmt.Sprintf("select count(*) from %s, %s and fence = rowlock_mine and rowlock_n <> all($3)", s.table.Name, s.rows(1))
	batch.Queue(openGuard, s.table.Name, operation)
	batch.Queue(fmt.Sprintf(`with changed as (%s returning rowlock_own(rowlock_n) as rowlock_n, rowlock_id, %s as rowlock_key)
		select rowlock_changed(coalesce(array_agg(rowlock_n), '{}'), %s, $%d::bigint[], $%d),
			set_config('rowlock.new_keys', coalesce((array_agg(rowlock_key) filter (where rowlock_key <> rowlock_id))::text, ''), true)
		from changed`, sql, s.table.Key, s.keys(len(args)+1), len(args)+2, len(args)+3),
		append(slices.Clip(args), s.ids, s.fences, skipped)...)
	batch.Queue(closeGuard, s.unstamp())
}

// unstamp is the statement for rows whose key has changed. The old key's fence may be of another shard, and higher than any that the new key gets.
func (s Stamp[ID]) unstamp() string {
	return fmt.Sprintf("update %s set fence = 0 where %s = any($1::%s[]) returning rowlock_own(0)", s.table.Name, s.table.Key, s.table.KeyType)
}

// rows joins the table to the ids and the fences, which are parameter number first and the next.
func (s Stamp[ID]) rows(first int) string {
	return fmt.Sprintf("unnest(%s, $%d::bigint[]) with ordinality as rowlock_rows(rowlock_id, rowlock_mine, rowlock_n) where %s = rowlock_id",
		s.keys(first), first+1, s.table.Key)
}

// keys gives a parameter its type without a cast. One to varchar(8) or numeric(9) would cut or round an id into another row's.
func (s Stamp[ID]) keys(n int) string {
	return fmt.Sprintf("coalesce($%d, null::%s[])", n, s.table.KeyType)
}

const (
	openGuard  = "select rowlock_open($1::text::regclass, $2)"
	closeGuard = "select rowlock_close($1)"
)

// Stale reports whether err is the refusal of a fence. The transaction has lost its locks, and nothing was changed.
// Its SQLSTATE is 40001, like that of any other transaction that should be run again.
func Stale(err error) bool {
	e, ok := errors.AsType[*pgconn.PgError](err)
	return ok && e.ConstraintName == "rowlock_fence"
}

// Run is [rowlock.Client.Run] for a function whose last act is to commit. It also retries after a [Stale] error, but after no other of PostgreSQL's,
// such as a deadlock or a failure to serialize beside a former holder that has yet to commit.
// Once f has returned nil, so does Run: the fences have vouched for the commit, whatever Release says afterwards.
func Run(ctx context.Context, client *rowlock.Client, f func(context.Context, *rowlock.Txn) error, opts ...rowlock.TxnOption) error {
	committed := false
	err := client.Run(ctx, func(ctx context.Context, txn *rowlock.Txn) error {
		err := f(ctx, txn)
		committed = err == nil
		if Stale(err) {
			return fmt.Errorf("%w: %w", rowlock.ErrAborted, err)
		}
		return err
	}, opts...)
	if committed {
		return nil
	}
	return err
}
