//go:build !next

package holder

import "rowlock/internal/core/holder"

// The types of the selected core.
type (
	Backoff    = holder.Backoff
	Call       = holder.Call
	Grant      = holder.Grant
	Holder     = holder.Holder
	Request    = holder.Request
	Savepoint  = uint32
	Txn        = holder.Txn
	YieldError = holder.YieldError
)

// DefaultLease is a client's.
const DefaultLease = holder.DefaultLease

// Its errors.
var (
	ErrAborted     = holder.ErrAborted
	ErrClosed      = holder.ErrClosed
	ErrConflict    = holder.ErrConflict
	ErrInvalid     = holder.ErrInvalid
	ErrLimit       = holder.ErrLimit
	ErrUnavailable = holder.ErrUnavailable
	ErrYield       = holder.ErrYield
)
