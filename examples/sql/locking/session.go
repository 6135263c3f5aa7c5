// Package locking is all that the engine does with rowlock. docs/engines.md gives the reasons.
//
// It locks the keys of the store. Each begins with the number of its index, which is also its table in rowlock.
// A key is locked, then stamped with the grant's fence, and only then read. The commit shows the store those fences again.
package locking

import (
	"context"
	"encoding/binary"
	"errors"
	"math/rand/v2"
	"time"

	"github.com/tidwall/btree"

	"rowlock"
	"rowsql/store"
)

// PrefixLen is the length of a Prefix.
const PrefixLen = 4

// Prefix returns what all keys of an index begin with.
func Prefix(index uint32) string { return string(binary.BigEndian.AppendUint32(nil, index)) }

// split returns rowlock's names for a key of the store.
func split(key string) (rowlock.Table, rowlock.Key) {
	return rowlock.Table(binary.BigEndian.Uint32([]byte(key[:PrefixLen]))), rowlock.Bytes([]byte(key[PrefixLen:]))
}

// A Session runs the transactions of one SQL connection, one after another.
type Session struct {
	Client  *rowlock.Client
	Store   *store.Conn
	Label   string        // names its transactions in errors and in "rowlock waits"
	Timeout time.Duration // of each call for locks
	Unsafe  bool          // it takes no locks, which shows that the tests can fail
	Spent   time.Duration // in calls to rowlock, so far

	failed *rowlock.Txn // its latest attempt, if the client was told to repeat that
}

// Declare tells rowlock of a new index whose keys will be locked. The keys of a statement are scattered in all indexes but one,
// so they must stay exact: a range that covered them would lock nearly the whole index.
func (s *Session) Declare(ctx context.Context, index uint32, name string) error {
	return s.Client.SetTable(ctx, rowlock.Table(index), rowlock.TableSettings{Name: name, Adaptive: true})
}

// Forget undoes Declare, since only so many tables can have settings.
func (s *Session) Forget(ctx context.Context, index uint32) error {
	return s.Client.SetTable(ctx, rowlock.Table(index), rowlock.TableSettings{})
}

// Begin starts a transaction, without any I/O. It must end with Commit or Rollback.
func (s *Session) Begin() *Txn {
	options := []rowlock.TxnOption{rowlock.WithLabel(s.Label), rowlock.WithYield(true)}
	if s.failed != nil {
		options = append(options, rowlock.WithRetryOf(s.failed)) // if it is no retry, it only seems older than it is
	}
	return &Txn{session: s, locks: s.Client.Begin(options...), owner: rand.Uint64(), held: new(btree.Map[string, hold])}
}

// MustRetry reports whether err has rolled the whole transaction back, and says that it should be run again.
func MustRetry(err error) bool {
	for _, kind := range []error{rowlock.ErrDeadlock, rowlock.ErrAborted, rowlock.ErrUnavailable, rowlock.ErrYield, store.ErrStale, store.ErrChanged} {
		if errors.Is(err, kind) {
			return true
		}
	}
	return false
}

// prepareRetry follows the release of a transaction that must be run again.
//
// After a yield, its retry has to wait until the obstacle has gone. But the client's next statement may have nothing to do with it.
// So that wait is made here, by the statement that met the obstacle, before the client hears of the error.
func (s *Session) prepareRetry(ctx context.Context, failed *rowlock.Txn) {
	waiter := s.Client.Begin(rowlock.WithLabel(s.Label), rowlock.WithRetryOf(failed), rowlock.WithLockTimeout(s.Timeout))
	defer s.release(waiter)
	defer s.time(time.Now())
	if waiter.AwaitTurn(ctx) == nil {
		s.failed = waiter
	}
}

// release has no error, since none could undo a commit. If it takes longer than a failover, it goes on in the background.
func (s *Session) release(locks *rowlock.Txn) {
	defer s.time(time.Now())
	ctx, cancel := context.WithTimeout(context.Background(), 3*time.Second)
	defer cancel()
	_ = locks.Release(ctx)
}

func (s *Session) time(since time.Time) { s.Spent += time.Since(since) }
