package pgfence

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"slices"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgconn"

	"rowlock"
	"rowlock/internal/client/grants"
)

// ErrMoved is the error of a Read or an Increment whose row [Table.Move] has given to another lock table. Nothing was changed.
var ErrMoved = errors.New("pgfence: the row has moved to another lock table")

// Move gives the rows whose lock keys are in keys to another lock table, as when a table becomes sharded, or the bounds of partitions change.
// Fences of two tables cannot be compared, so use the grants of from until they fail with [ErrMoved], and only then those of to.
// It changes no row, and it holds for all guarded tables that share t's schema of functions. Calling it again is harmless.
//
// It waits for all who hold those keys, in either table. It then waits for the open SQL transactions that have used pgfence, and holds up new ones.
// If those take over a second, it fails with the SQLSTATE 55P03. If it is itself held up for 5 s meanwhile, PostgreSQL closes its
// connection, and nothing has moved. db is a pool or a connection of the role that first called Install.
func (t Table[ID]) Move(ctx context.Context, db Beginner, client *rowlock.Client, from, to rowlock.Table, keys rowlock.Range) error {
	if from == to {
		return fmt.Errorf("%w: the rows cannot move from table %v to itself", rowlock.ErrInvalid, from)
	}
	return Run(ctx, client, func(ctx context.Context, txn *rowlock.Txn) error {
		lockBoth := func() (left, entered rowlock.Grant, err error) {
			if left, err = txn.LockRange(ctx, from, rowlock.Exclusive, keys.Lo, keys.Hi); err == nil {
				entered, err = txn.LockRange(ctx, to, rowlock.Exclusive, keys.Lo, keys.Hi)
			}
			return left, entered, err
		}
		left, _, err := lockBoth()
		if err != nil {
			return err
		}
		return pgx.BeginTxFunc(ctx, db, pgx.TxOptions{IsoLevel: pgx.ReadCommitted}, func(tx pgx.Tx) error {
			l, err := t.lookUpLayout(ctx, tx.Conn())
			if err != nil {
				return err
			}
			var earlier moves
			if err := tx.QueryRow(ctx, "select "+l.home+"rowlock_hold_moves($1)", left.Cluster).Scan(&earlier); err != nil {
				return err
			}
			// Nothing can be stamped from now until the commit. So this grant is above every stamp, however long the process pauses.
			left, entered, err := lockBoth()
			if err != nil {
				return err
			}
			m := move{From: from, To: to, Lo: keys.Lo.Append(nil), Hi: keys.Hi.Append(nil), Since: entered.Fence, SinceIn: shardFences(entered)}
			m.Offset = max(highestFence(left)+earlier.offsetIn(from, keys)-entered.Fence, earlier.offsetIn(to, keys))
			text, _ := json.Marshal(append(earlier, m)) // none of its types can fail
			_, err = tx.Exec(ctx, "select "+l.home+"rowlock_set_moves($1, $2::text::jsonb)", left.Cluster, string(text))
			return err
		})
	})
}

// shardFences returns nil unless the grant is of a sharded table. Its Fence is then the lowest of these.
func shardFences(grant rowlock.Grant) map[int]int64 {
	origin, _ := grants.OriginOf(grant)
	return origin.Fences
}

func highestFence(grant rowlock.Grant) int64 {
	highest := grant.Fence
	for _, fence := range shardFences(grant) {
		highest = max(highest, fence)
	}
	return highest
}

// A Beginner is a pgx pool or connection.
type Beginner interface {
	BeginTx(ctx context.Context, options pgx.TxOptions) (pgx.Tx, error)
}

// A move says that the keys from Lo to Hi have left one lock table for another. Their rows are stamped with the fences of To
// plus Offset, which are above all that they had. A fence below Since is from before the move, so it could pass a later holder of From.
type move struct {
	From   rowlock.Table `json:"from"`
	To     rowlock.Table `json:"to"`
	Lo     []byte        `json:"lo"`
	Hi     []byte        `json:"hi"`
	Since  int64         `json:"since"`
	Offset int64         `json:"offset"`
	// If To is sharded, each shard has its own Since. A new pin sets Since to 0, and these are then void.
	SinceIn map[int]int64 `json:"since_in,omitempty"`
}

// predates reports whether a fence that a shard of To has given is from before the move.
func (m move) predates(fence int64, shard int) bool {
	return m.Since != 0 && fence < max(m.Since, m.SinceIn[shard])
}

func (m move) keys() rowlock.Range {
	return rowlock.Range{Lo: rowlock.Bytes(m.Lo), Hi: rowlock.Bytes(m.Hi)}
}

// moves are the earliest first.
type moves []move

// offsetIn returns the largest offset that any of the keys has had in a table.
func (all moves) offsetIn(table rowlock.Table, keys rowlock.Range) (offset int64) {
	for _, m := range all {
		if m.To == table && m.keys().Overlaps(keys) {
			offset = max(offset, m.Offset)
		}
	}
	return offset
}

// applyMoves sets the fences that the rows are stamped with. The latest move of a key into or out of the grant's table decides.
func (s *Stamp[ID]) applyMoves() error {
	s.fences = s.granted
	if len(s.layout.moves) == 0 {
		return nil
	}
	if s.locks.Rows == nil {
		return fmt.Errorf("%w: rows have moved between lock tables, so the grant must be one that a transaction has returned", rowlock.ErrInvalid)
	}
	s.fences = slices.Clone(s.granted)
	decided := make([]bool, len(s.ids))
	for _, m := range slices.Backward(s.layout.moves) {
		if m.From != s.origin.Table && m.To != s.origin.Table {
			continue
		}
		keys := m.keys()
		for i, key := range s.lockKeys {
			if decided[i] || !keys.Contains(key) {
				continue
			}
			if m.From == s.origin.Table {
				return fmt.Errorf("%w: row %v of %s is now locked in table %v, and not in %v", ErrMoved, s.ids[i], s.table.Name, m.To, m.From)
			}
			if m.predates(s.granted[i], s.locks.Rows[i].shard) {
				return &pgconn.PgError{
					Severity: "ERROR", Code: serializationFailure, ConstraintName: "rowlock_fence",
					Message: "the lock has been lost: it is from before the row moved to its lock table",
				}
			}
			decided[i], s.fences[i] = true, s.granted[i]+m.Offset
		}
	}
	return nil
}
