package pgfence

import (
	"errors"
	"strings"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgconn"
)

// A selfRefusal is the refusal of a lock that is still held. No rival has caused it, so another attempt is likely to meet it again.
type selfRefusal struct{ *pgconn.PgError }

func (e selfRefusal) Unwrap() error { return e.PgError }

// explain makes sure that err is Stale only if the locks may have been lost. It refuses all that PostgreSQL has refused.
func (s Stamp[ID]) explain(err error, writing bool) error {
	if Stale(err) && s.held(writing) {
		return despiteLock(err)
	}
	return err
}

// despiteLock rewords a refusal whose locks are known to be held.
func despiteLock(err error) error {
	refusal, _ := errors.AsType[*pgconn.PgError](err)
	const held = "the lock is still held, but "
	reworded := *refusal
	reworded.ConstraintName = ""
	switch {
	case !Stale(err):
		reworded.Message = held + "the row was stamped after this SQL transaction took its snapshot: give Read the transaction, and not the pool"
	case strings.Contains(refusal.Where, "rowlock_check_floors"):
		reworded.Message = held + "too many rows have been removed since its grant: try again"
		return &reworded
	default:
		reworded.Message = held + strings.TrimPrefix(refusal.Message, "the lock has been lost: ") +
			". If this transaction has used the row again since, read it again. Otherwise its fence may be of another row, or of another lock table"
	}
	return selfRefusal{&reworded}
}

// stampIsTooNew reports whether a transaction that keeps its snapshot has met a stamp from after that.
// The failures that only SERIALIZABLE has come from predicate.c.
func stampIsTooNew(err error) bool {
	e, ok := errors.AsType[*pgconn.PgError](err)
	return ok && e.Code == serializationFailure && e.ConstraintName == "" && e.File != "predicate.c" && strings.Contains(e.Where, "rowlock_stamps")
}

// queue adds one of a write's statements to the batch.
func (s Stamp[ID]) queue(batch *pgx.Batch, sql string, args ...any) {
	batch.Queue(sql, args...).Fn = func(results pgx.BatchResults) error {
		_, err := results.Exec()
		if stampIsTooNew(err) && s.held(true) { // unlike a read, a write meets no earlier holder's stamp
			return despiteLock(err)
		}
		return s.explain(err, true)
	}
}
