package pgfence

import (
	"context"
	"fmt"

	"github.com/jackc/pgx/v5"

	"rowlock"
)

// Increment queues an update of rows that were locked in [rowlock.Increment], and have not been read. set is as for [Stamp.Update].
// It must commute with other increments, as "balance = balance + $1" does, and leave the key alone. ctx must last until the batch is sent.
//
// Increments are accepted in any order. The batch's error is [Stale] if a later holder has read or written one of the rows, and
// an earlier holder's read or write is Stale afterwards. If a row is missing, or an id is named twice, the error has the SQLSTATE P0002.
//
// PostgreSQL keeps its own lock on a row from the update until the commit, so queue this last.
func (t Table[ID]) Increment(ctx context.Context, batch *pgx.Batch, grant rowlock.Grant, ids []ID, set string, args ...any) error {
	s, err := t.stampFor(grant, ids)
	if err != nil {
		return err
	}
	needArguments(batch, set, args)
	var statements [3]statement // they need the layout, and so the connection
	for i := range statements {
		batch.Queue("", lateQuery(func(conn *pgx.Conn) (_ string, _ []any, err error) {
			if i == 0 {
				err = s.complete(ctx, conn, t.cachedLayout)
				statements = s.statements(s.openIncrement(), s.update(set, args), args)
				if s.layout.kind == partitioned || s.layout.kind == view {
					statements[2] = s.closeAndFollowMoves()
				}
			}
			return statements[i].sql, statements[i].args, err
		})).Fn = func(results pgx.BatchResults) error {
			_, err := results.Exec()
			if outdated(err) {
				s.layout.forget()
			}
			return adviseInstall(err)
		}
	}
	return nil
}

// openIncrement has the parameters of open.
func (s Stamp[ID]) openIncrement() string {
	const repeatedIDs = "(count(distinct rowlock_n) - count(distinct rowlock_key))"
	stamp, count, rows := s.stampAll("INCREMENT"), "count(*) - "+repeatedIDs, s.lockAll()
	if s.single() {
		stamp, count, rows = "null", "count("+s.stampOne("INCREMENT")+")", s.lockOne(s.keyParam(3))
	}
	return fmt.Sprintf("select %s, %srowlock_open_increment(%s, $5) from %s", stamp, s.layout.home, count, rows)
}

// closeAndFollowMoves ends an increment that may have moved rows to other partitions.
func (s Stamp[ID]) closeAndFollowMoves() statement {
	return statement{
		fmt.Sprintf("select %s, %srowlock_close($5, $6, $1, $2) from %s", s.stampAll("MOVED"), s.layout.home, s.lockAll()),
		[]any{s.table.Name, s.cluster, s.keys, s.fenceArg(), len(s.ids), s.layout.unstamp},
	}
}
