package holder

import (
	"errors"
	"fmt"

	"rowlock/internal/core/keyspace"
	"rowlock/internal/net/wire"
)

// The kinds of failure. The root package exports and documents them.
var (
	ErrAborted     = errors.New("rowlock: transaction aborted")
	ErrLimit       = errors.New("rowlock: over the limit")
	ErrConflict    = errors.New("rowlock: lock not available")
	ErrUnavailable = errors.New("rowlock: shard unavailable")
	ErrInvalid     = errors.New("rowlock: invalid call")
	ErrNotFound    = errors.New("rowlock: no such prepared transaction")
	ErrYield       = errors.New("rowlock: transaction yields")
)

var (
	// ErrClosed is the cause given to transactions that were open when their client closed.
	ErrClosed = errors.New("the client is closed")
	// ErrFull is a refusal by the client itself, which a retry would only make worse.
	ErrFull = fmt.Errorf("%w: the client is overloaded", ErrUnavailable)
	// ErrClusterClosed is an owner's refusal of any transaction but a recovery.
	ErrClusterClosed = fmt.Errorf(`%w: the cluster is closed until its databases have recovered their prepared transactions; see "rowlock status"`, ErrUnavailable)
	// ErrNameInUse refuses a Prepare. The name follows.
	ErrNameInUse = fmt.Errorf("%w: another transaction is prepared as", ErrInvalid)
	// ErrWithdrawn ends a call that Withdraw has taken back. Its caller knows why.
	ErrWithdrawn = errors.New("rowlock: call withdrawn")

	errReleased   = fmt.Errorf("%w: the transaction has been released", ErrInvalid)
	errRolledBack = fmt.Errorf("%w: the transaction was rolled back to a savepoint before this call", ErrInvalid)
)

// refusal words an owner's refusal of a call on table.
func refusal(table keyspace.Table, r *wire.Reply) error {
	switch r.Status {
	case wire.Status_CONFLICT:
		if r.Blocker != nil {
			return blockerOf(r.Blocker).Explain(ErrConflict)
		}
		return fmt.Errorf("%w: another transaction holds or awaits one of the keys in table %s", ErrConflict, table)
	case wire.Status_CLOSED:
		return ErrClusterClosed
	case wire.Status_OVER_LIMIT, wire.Status_OVER_MEMORY:
		if r.Text != "" {
			return fmt.Errorf("%w: %s", ErrLimit, r.Text)
		}
		if r.Status == wire.Status_OVER_MEMORY {
			return fmt.Errorf("%w: the owner of table %s is short of lock memory; lock a range or fewer keys, or try again later", ErrLimit, table)
		}
		return overLimit(table, int(r.Entries))
	}
	return fmt.Errorf("%w: %s", ErrInvalid, r.Text)
}

func overLimit(table keyspace.Table, limit int) error {
	advice := "lock a shared range before the keys inside it, unlock some keys, or raise the table's exact limit"
	if table.IsSharded() {
		advice = "lock a range before the keys inside it, lock the whole table, unlock some keys, or raise the table's exact limit"
	} else if limit == 1 {
		advice = "lock a shared range instead of shared keys and keep to one writing mode, or raise the table's budget"
	}
	return fmt.Errorf("%w: a transaction may retain %d exact keys in table %s; %s", ErrLimit, limit, table, advice)
}
