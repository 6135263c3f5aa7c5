package pgfence

import (
	"context"
	"fmt"
	"strings"
	"time"

	"github.com/jackc/pgx/v5"

	"rowlock"
	"rowlock/internal/clock"
)

// Increment queues an update of rows that were locked in [rowlock.Increment], and have not been read. set is as for [Stamp.Update].
// It must commute with other increments, as "balance = balance + $1" does, and leave the key alone. ctx must last until the batch is sent.
//
// Increments are accepted in any order. The batch's error is [Stale] if a later holder has read, written or removed one of the rows, and
// an earlier holder's read or write is Stale afterwards. If a row is missing, or an id is named twice, the error has the SQLSTATE P0002.
//
// PostgreSQL keeps its own lock on a row from the update until the commit, so queue this last.
func (t Table[ID]) Increment(ctx context.Context, batch *pgx.Batch, grant rowlock.Grant, ids []ID, set string, args ...any) error {
	s, err := t.stampFor(ctx, grant, ids)
	if err != nil {
		return err
	}
	if s.locks.Rows == nil {
		return fmt.Errorf("%w: the grant is not one that a transaction has returned", rowlock.ErrInvalid)
	}
	needArguments(batch, set, args)
	var statements [3]statement // they need the layout, and so the connection
	for i := range statements {
		batch.Queue("", lateQuery(func(conn *pgx.Conn) (_ string, _ []any, err error) {
			if i == 0 {
				statements, err = s.increment(ctx, conn, set, args)
			}
			return statements[i].sql, statements[i].args, err
		})).Fn = func(results pgx.BatchResults) error {
			_, err := results.Exec()
			if outdated(err) {
				s.layout.forget()
			}
			return s.explain(adviseInstall(err), false)
		}
	}
	return nil
}

// longTransaction is the age from which an increment spends a round trip on rule 3 of sql/removals.sql. In less time
// a floor seldom passes a grant, and another attempt is cheap.
const longTransaction = 250 * time.Millisecond

// increment completes s, and returns the statements to send on conn now.
func (s *Stamp[ID]) increment(ctx context.Context, conn *pgx.Conn, set string, args []any) (statements [3]statement, err error) {
	if err := s.complete(ctx, conn, s.table.cachedLayout); err != nil {
		return statements, err
	}
	locks := s.excusingOwn(false)
	if len(s.ids) > 0 && clock.Now().Sub(s.origin.Began) >= longTransaction {
		var last int64
		if err := conn.QueryRow(ctx, "select "+s.layout.home+"rowlock_seen_generation()").Scan(&last); err != nil {
			s.layout.forget()
			return statements, adviseInstall(err)
		}
		if s.origin.Held(ctx, s.lockKeys) { // which proves something only after the query
			locks.Seen = last
		}
	}
	statements = s.statements(s.openIncrement(locks), s.noteChanges(s.update(set, args), "", ""), args, locks)
	opening, update := &statements[0], &statements[1]
	opening.args = append(opening.args, s.recount(), s.keys)
	if s.layout.showsTables {
		update.sql = s.followMoves(s.update(set, args), len(update.args)+1)
		update.args = append(update.args, s.table.Name, s.pin)
	}
	return statements, nil
}

// openIncrement has the parameters of open, and then recount and the ids again.
func (s Stamp[ID]) openIncrement(locks lockList) string {
	const repeatedIDs = "(count(distinct rowlock_n) - count(distinct rowlock_key))"
	stamp, count, rows := s.stampAll("INCREMENT", locks.withOrder("$6")), "count(*) - "+repeatedIDs, s.lockAll()
	if s.single() {
		stamp, count, rows = "null", "count("+s.stampOne("INCREMENT")+")", s.lockOne(s.keyParam(3))
	}
	return fmt.Sprintf("select %srowlock_open_increment(%s, $5, $7, $8), %s from %s", s.layout.home, count, stamp, rows)
}

// recount counts the ids that have a row. It is a pattern for PostgreSQL's format, which is given the ids.
func (s Stamp[ID]) recount() string {
	escape := strings.NewReplacer("%", "%%").Replace
	ids := strings.Replace(escape(s.keyParam(1)), "$1", "%L", 1)
	if !s.single() {
		ids = "any(" + ids + ")"
	}
	return fmt.Sprintf("select count(distinct %[1]s) from (select %[1]s from %[2]s where %[1]s = %[3]s for no key update) as rowlock_locked",
		escape(s.table.Key), escape(s.table.Name), ids)
}

// followMoves is noteChanges for an increment that may move rows to other partitions. Parameter number first and the next are the table's name and the cluster's id.
// The rows show whether the table has partitions, and not the layout, which may be that of an earlier table of the name.
func (s Stamp[ID]) followMoves(sql string, first int) string {
	return s.noteChanges(sql, ", tableoid as rowlock_relation", fmt.Sprintf(
		`, case when bool_or(rowlock_relation <> $%[2]d::text::regclass) then
			%[1]srowlock_stamp($%[2]d::text::regclass, $%[3]d, 'MOVED', array_agg(rowlock_relation), %[1]srowlock_texts(array_agg(rowlock_key)), null, null, null) end`,
		s.layout.home, first, first+1))
}
