package pgfence

import (
	"context"
	"errors"
	"fmt"
	"regexp"
	"slices"
	"strings"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgconn"

	"rowlock"
)

// ErrNoRow is Read's error if one of its ids is not in the table, or is there more than once.
var ErrNoRow = errors.New("pgfence: no such row")

// Read stamps the rows with grant's fences and returns their columns, in the order of ids. The ids must be distinct,
// and grant must be that of a call that locked them all. If a later holder has stamped one, or has lately replaced it, the error is [Stale].
// The stamps are kept apart from the rows, so it fires none of the table's triggers.
//
// Pass a pool or a connection, so that the stamps commit at once. A transaction is as safe, but then a process that
// is paused keeps PostgreSQL's own locks on the rows.
//
// Do pass the transaction that will write, if that is REPEATABLE READ or SERIALIZABLE and has already run a statement.
// It cannot see a stamp that commits later, so its write would fail at every attempt, with an error that says so.
func Read[ID, Row any](ctx context.Context, db DB, t Table[ID], grant rowlock.Grant, ids []ID, columns string, scan pgx.RowToFunc[Row]) ([]Row, Stamp[ID], error) {
	s, err := t.stampFor(ctx, grant, ids)
	if err != nil {
		return nil, Stamp[ID]{}, err
	}
	// The stamping may wait for an earlier holder that is replacing a row, and cannot see the new one then.
	for range mostReads {
		found, stamped, err := read(ctx, db, &s, t.cachedLayout, columns, scan)
		if outdated(err) {
			s.layout.forget()
			first := err
			if found, stamped, err = read(ctx, db, &s, t.lookUpLayout, columns, scan); sqlState(err) == inFailedTransaction {
				err = first
			}
		}
		switch {
		case err != nil:
			return nil, Stamp[ID]{}, s.explain(adviseInstall(err), true)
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

type layoutSource func(context.Context, *pgx.Conn) (layout, error)

// read makes one try, and completes s.
func read[ID, Row any](ctx context.Context, db DB, s *Stamp[ID], layoutAt layoutSource, columns string, scan pgx.RowToFunc[Row]) (found []Row, stamped int, err error) {
	locks := s.excusingOwn(true)
	if s.single() && distinctNames(columns) {
		var batch pgx.Batch
		batch.Queue("", s.stamping(ctx, layoutAt, locks, func() string { return s.stampAndSelect(columns) })).Query(func(rows pgx.Rows) (err error) {
			found, err = pgx.CollectRows(rows, func(pgx.CollectableRow) (Row, error) {
				s.storage = make([]int64, hiddenColumns)
				if err := (userColumns{rows}).scanHidden(&s.storage[0], &s.storage[1]); err != nil {
					return *new(Row), err
				}
				return scan(userColumns{rows})
			})
			return err
		})
		if err := db.SendBatch(ctx, &batch).Close(); err != nil || len(found) == 1 {
			return found, len(found), err
		}
	}

	// Other columns need a statement of their own. The stamping may wait for an earlier holder's commit, and sees no other row of that.
	var batch pgx.Batch
	var n, rows int // a second row of one id could pass for that of another
	batch.Queue("", s.stamping(ctx, layoutAt, locks, func() string { return s.stampForRead(locks) })).Query(func(answers pgx.Rows) error {
		_, err := pgx.ForEachRow(answers, []any{nil, &n, &stamped, &s.storage}, func() error {
			rows += n
			return nil
		})
		return err
	})
	batch.Queue("", lateQuery(func(*pgx.Conn) (string, []any, error) { return s.selectColumns(columns), []any{s.keys}, nil })).Query(func(rows pgx.Rows) (err error) {
		found, err = pgx.CollectRows(rows, scan)
		return err
	})
	err = db.SendBatch(ctx, &batch).Close() // which is when the stamps have committed
	if err == nil && rows > stamped {
		err = fmt.Errorf("%w: an id matches several rows of %s", ErrNoRow, s.table.Name)
	}
	return found, stamped, err
}

var nameList = regexp.MustCompile(`^\w+(, ?\w+)*$`)

func distinctNames(columns string) bool {
	names := strings.Split(strings.ToLower(strings.ReplaceAll(columns, " ", "")), ",")
	slices.Sort(names)
	return nameList.MatchString(columns) && len(slices.Compact(names)) == len(names)
}

// stamping gives s its layout and its keys before it asks for the statement.
func (s *Stamp[ID]) stamping(ctx context.Context, layoutAt layoutSource, locks lockList, statement func() string) lateQuery {
	return func(conn *pgx.Conn) (string, []any, error) {
		if err := s.complete(ctx, conn, layoutAt); err != nil {
			return "", nil, err
		}
		return statement(), []any{s.table.Name, s.pin, s.keys, s.fenceArg(), locks.param()}, nil
	}
}

// A lateQuery is written when its connection is known.
type lateQuery func(*pgx.Conn) (sql string, args []any, err error)

func (q lateQuery) RewriteQuery(_ context.Context, conn *pgx.Conn, _ string, _ []any) (string, []any, error) {
	return q(conn)
}

const (
	inFailedTransaction   = "25P02"
	invalidSchemaName     = "3F000"
	serializationFailure  = "40001"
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

// outdated reports whether err may come from a layout that was looked up under another search_path or role, for an earlier table of the name, or before a Move.
func outdated(err error) bool {
	return violates(err, "rowlock_moves") || slices.Contains([]string{invalidSchemaName, insufficientPrivilege, undefinedColumn, undefinedFunction}, sqlState(err))
}

func adviseInstall(err error) error {
	if sqlState(err) == undefinedFunction && strings.Contains(err.Error(), "rowlock_") {
		return fmt.Errorf("pgfence: the database lacks the functions of this release: call Install: %w", err)
	}
	return err
}
