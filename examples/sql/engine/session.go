package engine

import (
	"context"
	"slices"
	"strings"
	"time"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/expression"
	"github.com/dolthub/go-mysql-server/sql/plan"
	"github.com/dolthub/go-mysql-server/sql/types"
	"github.com/tidwall/btree"

	"rowsql/locking"
	"rowsql/store"
)

// A session is one connection.
type session struct {
	*sql.BaseSession
	locking locking.Session
	txn     *txn          // nil between two
	spent   time.Duration // in all its statements

	// These are of the statement that is running.
	clause    lockClause
	rowByRow  bool  // it handles a duplicate key itself, and so must hear of one at once
	next, now hints // for the scan that is to be built, and the one that is being built
}

func sessionOf(ctx *sql.Context) *session { return ctx.Session.(*session) }

// A txn is a SQL transaction.
type txn struct {
	locks      *locking.Txn
	writes     *btree.Map[string, string] // by key; an empty value deletes
	tables     map[string]*table          // as it first saw them, by their key in the catalog
	written    []*table
	start      savepoint // of the statement
	savepoints []savepoint
}

type savepoint struct {
	name   string
	locks  locking.Savepoint
	writes *btree.Map[string, string]
}

func (t *txn) savepoint(name string) savepoint {
	return savepoint{name, t.locks.Savepoint(), t.writes.Copy()}
}

func (t *txn) rollbackTo(ctx context.Context, sp savepoint) error {
	t.writes = sp.writes.Copy()
	return mysqlError(t.locks.RollbackTo(context.WithoutCancel(ctx), sp.locks))
}

// value returns what the transaction sees at a key that it has locked.
func (t *txn) value(key string) string {
	if value, ok := t.writes.Get(key); ok {
		return value
	}
	return t.locks.Value(key)
}

// current returns the transaction, and begins one if need be.
func (s *session) current() *txn {
	if s.txn == nil {
		s.txn = &txn{locks: s.locking.Begin(), writes: new(btree.Map[string, string]), tables: map[string]*table{}}
		s.txn.start = s.txn.savepoint("")
		s.locking.Store.NewSnapshot()
	}
	return s.txn
}

// run makes a statement atomic. If it fails, its writes are undone and its locks are freed.
func (s *session) run(parent context.Context, clause lockClause, statement func() error) error {
	defer func(began time.Time) { s.spent += time.Since(began) }(time.Now())
	ctx := sql.NewContext(parent, sql.WithSession(s))
	seconds, err := s.GetSessionVariable(ctx, lockTimeout)
	if err != nil {
		return err
	}
	s.locking.Timeout = time.Duration(seconds.(int64)) * time.Second
	s.locking.Store.NewSnapshot()
	s.clause, s.rowByRow, s.next = clause, false, hints{}
	t := s.current()
	t.start = t.savepoint("")

	err = statement()
	autocommit, _ := plan.IsSessionAutocommit(ctx)
	isAlone := autocommit && !s.GetIgnoreAutoCommit()
	if err != nil && !isAlone {
		_ = t.rollbackTo(ctx, t.start) // an error that matters ends the transaction
	}
	ended := t.locks.Ended()
	if err != nil && locking.MustRetry(ended) {
		err = mysqlError(ended) // whatever else has gone wrong, the client must hear of that
	}
	if isAlone || err != nil && ended != nil {
		s.rollback() // which does nothing after a commit
		s.SetTransaction(nil)
		s.SetIgnoreAutoCommit(false)
	}
	return err
}

func (s *session) commit(ctx *sql.Context) error {
	t := s.current()
	defer s.rollback()
	var commit store.Commit
	for key := range t.writes.Scan {
		commit.Alone = commit.Alone || strings.HasPrefix(key, catalogPrefix)
	}
	for _, written := range t.written {
		commit.Unchanged = append(commit.Unchanged, written.stored)
	}
	return mysqlError(t.locks.Commit(ctx, commit, t.writes))
}

func (s *session) rollback() {
	if s.txn != nil {
		s.txn.locks.Rollback()
		s.txn = nil
	}
}

func (s *session) close() {
	s.rollback()
	s.locking.Store.Close()
}

// The rest is sql.TransactionSession. Its transactions are only handles, and the session has the real one.

type handle struct{ readOnly bool }

func (handle) String() string     { return "transaction" }
func (h handle) IsReadOnly() bool { return h.readOnly }

func (s *session) StartTransaction(_ *sql.Context, kind sql.TransactionCharacteristic) (sql.Transaction, error) {
	return handle{kind == sql.ReadOnly}, nil
}

func (s *session) CommitTransaction(ctx *sql.Context, _ sql.Transaction) error {
	if err := ctx.Err(); err != nil {
		return mysqlError(err) // go-mysql-server would commit a statement that was killed halfway
	}
	return s.commit(ctx)
}

func (s *session) Rollback(*sql.Context, sql.Transaction) error {
	s.rollback()
	return nil
}

func named(name string) func(savepoint) bool {
	return func(sp savepoint) bool { return strings.EqualFold(sp.name, name) }
}

func (s *session) CreateSavepoint(_ *sql.Context, _ sql.Transaction, name string) error {
	t := s.current()
	t.savepoints = append(slices.DeleteFunc(t.savepoints, named(name)), t.savepoint(name))
	return nil
}

func (s *session) RollbackToSavepoint(ctx *sql.Context, _ sql.Transaction, name string) error {
	t := s.current()
	i := slices.IndexFunc(t.savepoints, named(name))
	if i < 0 {
		return noSavepoint(name)
	}
	t.savepoints, t.start = t.savepoints[:i+1], t.savepoints[i]
	return t.rollbackTo(ctx, t.start)
}

func (s *session) ReleaseSavepoint(_ *sql.Context, _ sql.Transaction, name string) error {
	t := s.current()
	i := slices.IndexFunc(t.savepoints, named(name))
	if i < 0 {
		return noSavepoint(name)
	}
	t.savepoints = t.savepoints[:i]
	return nil
}

// lock_share() is the share of the session's time in statements that was spent in calls to rowlock, waits included.
var lockShareFunction = sql.NewFunction0("lock_share", func(ctx *sql.Context) sql.Expression {
	s := sessionOf(ctx)
	return expression.NewLiteral(float64(s.locking.Spent)/float64(max(s.spent, 1)), types.Float64)
})

// lock_microseconds() is that time itself.
var lockTimeFunction = sql.NewFunction0("lock_microseconds", func(ctx *sql.Context) sql.Expression {
	return expression.NewLiteral(sessionOf(ctx).locking.Spent.Microseconds(), types.Int64)
})
