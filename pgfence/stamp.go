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
		found, stamped, err := read(ctx, db, s, columns, scan)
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
// The rows' positions are looked up, since a join would add its columns to those of "*".
func read[ID, Row any](ctx context.Context, db DB, s Stamp[ID], columns string, scan pgx.RowToFunc[Row]) (found []Row, stamped int, err error) {
	var batch pgx.Batch
	var rows int // a second row of one id could pass for that of another
	t := s.table
	batch.Queue(t.stampAll("READ", "count(*), count(distinct rowlock_n)"), t.Name, s.cluster, s.ids, s.fences).
		QueryRow(func(row pgx.Row) error { return row.Scan(nil, &rows, &stamped) })
	batch.Queue(fmt.Sprintf(`select %[1]s from %[2]s as stamped where %[3]s = any(%[4]s) order by (
			select jsonb_object_agg(%[3]s::text, rowlock_n) from %[2]s, unnest(%[4]s) with ordinality as rowlock_rows(rowlock_id, rowlock_n) where %[3]s = rowlock_id
		) -> %[3]s::text`, columns, t.Name, t.Key, t.keys(1)), s.ids,
	).Query(func(rows pgx.Rows) (err error) {
		found, err = pgx.CollectRows(rows, scan)
		return err
	})
	err = db.SendBatch(ctx, &batch).Close() // which is when the stamps have committed
	if err == nil && rows > stamped {
		err = fmt.Errorf("%w: an id matches several rows of %s", ErrNoRow, t.Name)
	}
	return found, stamped, err
}

func adviseInstall(err error) error {
	const undefinedFunction = "42883"
	if e, ok := errors.AsType[*pgconn.PgError](err); ok && e.Code == undefinedFunction && strings.Contains(e.Message, "rowlock_") {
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
	s.change(batch, "UPDATE", fmt.Sprintf("update %s set %s, fence = rowlock_mine from %s", s.table.Name, set, s.table.rows(len(args)+1)), args)
}

// Delete queues the deletion of all the rows, on the same terms as Update.
func (s Stamp[ID]) Delete(batch *pgx.Batch) {
	s.change(batch, "DELETE", fmt.Sprintf("delete from %s using %s", s.table.Name, s.table.rows(1)), nil)
}

// change has PostgreSQL count the rows, since a COMMIT may follow in the same batch, before Go could look.
func (s Stamp[ID]) change(batch *pgx.Batch, operation, sql string, args []any) {
	t := s.table
	batch.Queue(t.stampAll(operation, "rowlock_open(count(*), $5)"), t.Name, s.cluster, s.ids, s.fences, len(s.ids))
	batch.Queue(fmt.Sprintf(`with changed as (%s returning rowlock_own(rowlock_n) as rowlock_n, rowlock_id, %s as rowlock_key)
		select rowlock_changed(count(*), $%d),
			set_config('rowlock.new_keys', coalesce((array_agg(rowlock_key) filter (where rowlock_key <> rowlock_id))::text, ''), true)
		from changed`, sql, t.Key, len(args)+3),
		append(slices.Clip(args), s.ids, s.fences, len(s.ids))...)
	unstamp := t.stamp("NEW KEY", "null", fmt.Sprintf("unnest($3::%s[], array[]::bigint[]) with ordinality as rowlock_rows(rowlock_id, rowlock_mine, rowlock_n) where %s = rowlock_id", t.KeyType, t.Key))
	batch.Queue("select rowlock_close($1, $2, $3)", unstamp, t.Name, s.cluster)
}

// stampAll is stamp for the ids and the fences in the parameters 3 and 4.
func (t Table[ID]) stampAll(operation, also string) string {
	return t.stamp(operation, also, t.rows(3))
}

// stamp returns the statement that locks rows, passes them to rowlock_stamp, and also selects some aggregates.
// Its first two parameters are the table's name and the cluster's id. A view has no tableoid, so there that name finds the outer null.
func (t Table[ID]) stamp(operation, also, rows string) string {
	return fmt.Sprintf(`select rowlock_stamp($1::text::regclass, $2, '%s', array_agg(relation), rowlock_digests(array_agg(id)), array_agg(written), array_agg(coalesce(rowlock_mine, 0))), %s
		from (select null::oid as tableoid) as rowlock_view, lateral (
			select tableoid as relation, %s as id, coalesce(fence, 0) as written, rowlock_mine, rowlock_n from %s, %s for no key update
		) as rowlock_locked`, operation, also, t.Key, t.Name, rows)
}

// rows joins the table to the ids and the fences, which are parameter number first and the next.
func (t Table[ID]) rows(first int) string {
	return fmt.Sprintf("unnest(%s, $%d::bigint[]) with ordinality as rowlock_rows(rowlock_id, rowlock_mine, rowlock_n) where %s = rowlock_id",
		t.keys(first), first+1, t.Key)
}

// keys gives a parameter its type without a cast. One to varchar(8) or numeric(9) would cut or round an id into another row's.
func (t Table[ID]) keys(n int) string {
	return fmt.Sprintf("coalesce($%d, null::%s[])", n, t.KeyType)
}
