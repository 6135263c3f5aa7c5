package holder

import (
	"errors"
	"fmt"
	"time"

	"rowlock/internal/clock"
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
)

var (
	// ErrClosed is the cause given to transactions that were open when their client closed.
	ErrClosed = errors.New("the client is closed")
	// ErrWithdrawn ends a call that Withdraw has taken back. Its caller knows why.
	ErrWithdrawn = errors.New("rowlock: call withdrawn")

	errReleased   = fmt.Errorf("%w: the transaction has been released", ErrInvalid)
	errRolledBack = fmt.Errorf("%w: the transaction was rolled back to a savepoint before this call", ErrInvalid)
)

// failure words an owner's refusal of a call on table.
func failure(table keyspace.Table, r *wire.Reply) error {
	switch r.Status {
	case wire.Status_CONFLICT:
		return fmt.Errorf("%w: another transaction holds or awaits one of the keys in table %s", ErrConflict, table)
	case wire.Status_OVER_LIMIT:
		advice := "lock a shared range instead of shared keys, or raise the table's exact limit"
		if table.IsSharded() {
			advice = "use a whole table, where keys can be coarsened and ranges locked, or raise the table's exact limit"
		} else if r.Entries == 1 {
			advice = "lock a shared range instead of shared keys and keep to one writing mode, or raise the table's budget"
		}
		return fmt.Errorf("%w: a transaction may retain %d exact keys in table %s; %s", ErrLimit, r.Entries, table, advice)
	case wire.Status_OVER_MEMORY:
		if r.Text != "" {
			return fmt.Errorf("%w: %s", ErrLimit, r.Text)
		}
		return fmt.Errorf("%w: the owner of table %s is short of lock memory; lock a range or fewer keys, or try again later", ErrLimit, table)
	case wire.Status_WITHDRAWN:
		return ErrWithdrawn
	}
	return fmt.Errorf("%w: %s", ErrInvalid, r.Text)
}

func tooFar(l *Link, now clock.Time) error {
	return fmt.Errorf("%w: a round trip to the node at %s takes %v, and its answers are older than their lease; lengthen the cluster's lease and the client's",
		ErrUnavailable, l.addr, l.way(now).Round(time.Millisecond))
}
