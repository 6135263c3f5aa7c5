package pgfence

import (
	"context"
	"fmt"
	"slices"

	"github.com/jackc/pgx/v5"

	"rowlock"
	"rowlock/internal/client/grants"
)

// A Stamp is the right to change the rows that were read, until someone else reads one of them under a later grant.
type Stamp[ID any] struct {
	ctx      context.Context // of the Read. It bounds the wait to learn whether a refused write still has its locks
	table    Table[ID]
	cluster  string
	ids      []ID
	lockKeys []rowlock.Key
	granted  []int64       // the grant's fences
	fences   []int64       // those that the rows are stamped with: see move
	pin      string        // the cluster's id, and the version of the moves
	origin   grants.Origin // zero if no transaction has returned the grant
	locks    lockList
	layout   layout
	keys     *string // the ids, as a parameter
	storage  []int64 // each of the rows' tables, and its file at the Read
}

// stampFor returns one that has yet to be completed.
func (t Table[ID]) stampFor(ctx context.Context, grant rowlock.Grant, ids []ID) (Stamp[ID], error) {
	s := Stamp[ID]{ctx: ctx, table: t, cluster: grant.Cluster, ids: slices.Clone(ids), lockKeys: make([]rowlock.Key, len(ids)), granted: make([]int64, len(ids))}
	for i, id := range ids {
		s.lockKeys[i] = t.LockKey(id)
		s.granted[i] = grant.FenceOf(s.lockKeys[i])
		if s.granted[i] == 0 {
			return Stamp[ID]{}, fmt.Errorf("%w: the grant has no fence for row %v", rowlock.ErrInvalid, id)
		}
	}
	if origin, known := grants.OriginOf(grant); known || len(ids) == 0 {
		s.origin = origin
		s.locks = s.listLocks()
	}
	return s, nil
}

// complete gives s its layout, its fences and its keys.
func (s *Stamp[ID]) complete(ctx context.Context, conn *pgx.Conn, layoutAt layoutSource) error {
	err := s.takeLayout(ctx, conn, layoutAt)
	if err != nil && len(s.layout.moves) > 0 { // a later move, or a new pin, may have lifted the refusal
		err = s.takeLayout(ctx, conn, s.table.lookUpLayout)
	}
	if err == nil {
		s.keys, err = s.encodeKeys(conn.TypeMap())
	}
	return err
}

func (s *Stamp[ID]) takeLayout(ctx context.Context, conn *pgx.Conn, layoutAt layoutSource) (err error) {
	if s.layout, err = layoutAt(ctx, conn); err != nil {
		return err
	}
	s.pin = s.cluster + s.layout.movesVersion
	return s.applyMoves()
}

// Update queues an update of all the rows. set is a SET clause with args as its parameters, and in it rowlock_n is a
// row's position among the ids, from 1. So "balance = ($1::bigint[])[rowlock_n]" gives each row a value of its own.
//
// A batch that is sent outside a transaction commits as a whole or not at all. Its error is [Stale] if a rival has taken a stamp.
// If the transaction itself has since used a row under another grant, the write is refused too, but not as Stale: read the row again.
// If the table has been rewritten since the Read, the error has the SQLSTATE 40001 too, and [Run] retries.
// It fails with another error if a trigger or a policy skips a row, and with [rowlock.ErrInvalid] if a parameter has no argument.
//
// To change a row's key, lock the new key too. The row then has no stamp, like one that has just been inserted.
func (s Stamp[ID]) Update(batch *pgx.Batch, set string, args ...any) {
	needArguments(batch, set, args)
	if s.single() && s.layout.namesRows {
		s.updateOne(batch, set, args)
		return
	}
	s.change(batch, "UPDATE", s.update(set, args), args)
}

func (s Stamp[ID]) update(set string, args []any) string {
	return fmt.Sprintf("update %s set %s, fence = rowlock_mine from %s", s.table.Name, set, s.rows(len(args)+1))
}

// updateOne is explained in sql/single.sql.
func (s Stamp[ID]) updateOne(batch *pgx.Batch, set string, args []any) {
	t, l := s.table, s.layout
	update := fmt.Sprintf(`update %s set %s, fence = %srowlock_open_one($%d::text::regclass, tableoid, ctid, %s, fence, rowlock_mine) from %s
		returning set_config('rowlock.new_key', case when %[7]s <> rowlock_id then array[%[7]s]::text else 'same' end, true)`,
		t.Name, set, l.home, len(args)+3, l.text(t.Key), s.rows(len(args)+1), t.Key)
	s.queue(batch, update, append(slices.Clip(args), s.keys, s.fences[0], t.Name)...)
	s.queue(batch, l.closing, t.Name, s.pin, s.keys, s.fences[0], l.opening, l.unstamp, s.locks.param(), s.storage[0], s.storage[1])
}

// Delete queues the deletion of all the rows, on the same terms as Update.
func (s Stamp[ID]) Delete(batch *pgx.Batch) {
	s.change(batch, "DELETE", fmt.Sprintf("delete from %s using %s", s.table.Name, s.rows(1)), nil)
}

func (s Stamp[ID]) change(batch *pgx.Batch, operation, sql string, args []any) {
	for _, st := range s.statements(s.open(operation), s.noteChanges(sql, "", ""), args, s.locks) {
		s.queue(batch, st.sql, st.args...)
	}
}

type statement struct {
	sql  string
	args []any
}

// statements are those of a write. They have PostgreSQL count the rows, since a COMMIT may follow in the same batch, before Go could look.
func (s Stamp[ID]) statements(opening, sql string, args []any, list lockList) [3]statement {
	locks := list.param()
	closing := fmt.Sprintf("select %[1]srowlock_close($1, $2, $3, $4, $5), %[1]srowlock_need_storage($6::bigint[])", s.layout.home)
	return [3]statement{
		{opening, []any{s.table.Name, s.pin, s.keys, s.fenceArg(), len(s.ids), locks}},
		{sql, append(slices.Clip(args), s.keys, s.fenceArg())},
		{closing, []any{len(s.ids), s.layout.unstamp, s.table.Name, s.pin, locks, s.storage}},
	}
}
