package pgfence

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgconn"

	"rowlock"
)

// ErrNoRow is Read's error if one of its ids is not in the table, or is there more than once.
var ErrNoRow = errors.New("pgfence: no such row")

// A Stamp is the right to change the rows that were read, until someone else reads one of them under a later grant.
type Stamp[ID any] struct {
	table   Table[ID]
	cluster string
	ids     []ID
	fences  []int64
	layout  layout
	keys    *string // the ids, as a parameter
}

// Read stamps the rows with grant's fences and returns their columns, in the order of ids. The ids must be distinct,
// and grant must be that of a call that locked them all. If a later holder has stamped one, the error is [Stale].
// The stamps are kept apart from the rows, so it fires none of the table's triggers.
//
// Pass a pool or a connection, so that the stamps commit at once. A transaction is as safe, but then a process that
// is paused keeps PostgreSQL's own locks on the rows.
func Read[ID, Row any](ctx context.Context, db DB, t Table[ID], grant rowlock.Grant, ids []ID, columns string, scan pgx.RowToFunc[Row]) ([]Row, Stamp[ID], error) {
	s := Stamp[ID]{table: t, cluster: grant.Cluster, ids: slices.Clone(ids), fences: make([]int64, len(ids))}
	for i, id := range ids {
		s.fences[i] = grant.FenceOf(t.LockKey(id))
		if s.fences[i] == 0 {
			return nil, Stamp[ID]{}, fmt.Errorf("%w: the grant has no fence for row %v", rowlock.ErrInvalid, id)
		}
	}
	// The stamping may wait for an earlier holder that is replacing a row, and cannot see the new one then.
	for range mostReads {
		found, stamped, err := read(ctx, db, &s, t.cachedLayout, columns, scan)
		if outdated(err) {
			first := err
			if found, stamped, err = read(ctx, db, &s, t.lookUpLayout, columns, scan); sqlState(err) == inFailedTransaction {
				err = first
			}
		}
		switch {
		case err != nil:
			return nil, Stamp[ID]{}, adviseInstall(err)
		case len(found) != len(ids):
			return nil, Stamp[ID]{}, fmt.Errorf("%w: %s has %d of the %d asked for", ErrNoRow, t.Name, len(found), len(ids))
		case stamped == len(ids):
			return found, s, nil
		}
	}
	return nil, Stamp[ID]{}, fmt.Errorf("pgfence: rows of %s cannot be stamped: a policy skips them, or they keep being replaced", t.Name)
}

// mostReads ends the tries if a policy skips a row. Otherwise each takes another holder that has lost its locks, and has yet to commit.
const mostReads = 8

// read has a statement of its own for the columns. The stamping may wait for an earlier holder's commit, and sees no other row of that.
// It completes s, once a pool has chosen the connection.
func read[ID, Row any](ctx context.Context, db DB, s *Stamp[ID], layoutAt func(context.Context, *pgx.Conn) (layout, error),
	columns string, scan pgx.RowToFunc[Row]) (found []Row, stamped int, err error) {
	var batch pgx.Batch
	var rows int // a second row of one id could pass for that of another
	batch.Queue("", lateQuery(func(conn *pgx.Conn) (sql string, args []any, err error) {
		if s.layout, err = layoutAt(ctx, conn); err != nil {
			return "", nil, err
		}
		s.keys, err = s.encodeKeys(conn.TypeMap())
		return s.stampForRead(), []any{s.table.Name, s.cluster, s.keys, s.fenceArg()}, err
	})).Query(func(answers pgx.Rows) error {
		var n int
		_, err := pgx.ForEachRow(answers, []any{nil, &n, &stamped}, func() error {
			rows += n
			return nil
		})
		return err
	})
	batch.Queue("", lateQuery(func(*pgx.Conn) (string, []any, error) {
		return s.selectColumns(columns), []any{s.keys}, nil
	})).Query(func(rows pgx.Rows) (err error) {
		found, err = pgx.CollectRows(rows, scan)
		return err
	})
	err = db.SendBatch(ctx, &batch).Close() // which is when the stamps have committed
	if outdated(err) {
		s.layout.forget()
	} else if err == nil && rows > stamped {
		err = fmt.Errorf("%w: an id matches several rows of %s", ErrNoRow, s.table.Name)
	}
	return found, stamped, err
}

// A lateQuery is written when its connection is known.
type lateQuery func(*pgx.Conn) (sql string, args []any, err error)

func (q lateQuery) RewriteQuery(_ context.Context, conn *pgx.Conn, _ string, _ []any) (string, []any, error) {
	return q(conn)
}

const (
	inFailedTransaction   = "25P02"
	invalidSchemaName     = "3F000"
	insufficientPrivilege = "42501"
	undefinedColumn       = "42703"
	undefinedFunction     = "42883"
)

func sqlState(err error) string {
	if e, ok := errors.AsType[*pgconn.PgError](err); ok {
		return e.Code
	}
	return ""
}

// outdated reports whether err may come from a layout that was looked up under another search_path or role, or for an earlier table of the name.
func outdated(err error) bool {
	return slices.Contains([]string{invalidSchemaName, insufficientPrivilege, undefinedColumn, undefinedFunction}, sqlState(err))
}

func adviseInstall(err error) error {
	if sqlState(err) == undefinedFunction && strings.Contains(err.Error(), "rowlock_") {
		return fmt.Errorf("pgfence: the database lacks the functions of this release: call Install: %w", err)
	}
	return err
}

// Update queues an update of all the rows. set is a SET clause with args as its parameters, and in it rowlock_n is a
// row's position among the ids, from 1. So "balance = ($1::bigint[])[rowlock_n]" gives each row a value of its own.
//
// A batch that is sent outside a transaction commits as a whole or not at all. Its error is [Stale] if a stamp has gone.
// It fails with another error if a trigger or a policy skips a row.
//
// To change a row's key, lock the new key too. The row then has no stamp, like one that has just been inserted.
func (s Stamp[ID]) Update(batch *pgx.Batch, set string, args ...any) {
	if s.single() && s.layout.kind != view {
		s.updateOne(batch, set, args)
		return
	}
	s.change(batch, "UPDATE", fmt.Sprintf("update %s set %s, fence = rowlock_mine from %s", s.table.Name, set, s.rows(len(args)+1)), args)
}

// updateOne is explained in sql/single.sql.
func (s Stamp[ID]) updateOne(batch *pgx.Batch, set string, args []any) {
	t, l := s.table, s.layout
	update := fmt.Sprintf("update %s set %s, fence = %srowlock_open_one($%d, %s, %s, fence, rowlock_mine) from %s",
		t.Name, set, l.home, len(args)+3, l.relation(), l.text(t.Key), s.rows(len(args)+1))
	batch.Queue(s.noteChanges(update), append(slices.Clip(args), s.keys, s.fences[0], t.Name)...)
	batch.Queue(fmt.Sprintf("select %[1]srowlock_close(%[1]srowlock_check_one($1, $2, $3, $4, $5), $6, $2, $3)", l.home),
		s.openOne("UPDATE", "$3::"+t.KeyType), t.Name, s.cluster, s.keys, s.fences[0], s.unstamp())
}

// Delete queues the deletion of all the rows, on the same terms as Update.
func (s Stamp[ID]) Delete(batch *pgx.Batch) {
	s.change(batch, "DELETE", fmt.Sprintf("delete from %s using %s", s.table.Name, s.rows(1)), nil)
}

// change has PostgreSQL count the rows, since a COMMIT may follow in the same batch, before Go could look.
func (s Stamp[ID]) change(batch *pgx.Batch, operation, sql string, args []any) {
	name, home := s.table.Name, s.layout.home
	batch.Queue(s.open(operation), name, s.cluster, s.keys, s.fenceArg(), len(s.ids))
	batch.Queue(s.noteChanges(sql), append(slices.Clip(args), s.keys, s.fenceArg())...)
	batch.Queue("select "+home+"rowlock_close($1, $2, $3, $4)", len(s.ids), s.unstamp(), name, s.cluster)
}
