package workload

import (
	"context"
	"errors"

	"rowlock"
)

// A Cause is a kind of failure, of a transaction or of one attempt at it.
type Cause string

// The causes.
const (
	Yield       Cause = "yield"
	Deadlock    Cause = "deadlock"
	Aborted     Cause = "aborted"
	Unavailable Cause = "unavailable" // a shard was away, or the call was refused
	Timeout     Cause = "timeout"     // the lock timeout
	NotBegun    Cause = "not_begun"   // see ErrBacklog
	Unfinished  Cause = "unfinished"  // it was still open when the run gave up on it
	Other       Cause = "other"
)

// CauseOf returns the kind of err, which is not nil. An error can be of several kinds, and the most telling counts.
func CauseOf(err error) Cause {
	switch {
	case errors.Is(err, rowlock.ErrTimeout):
		return Timeout
	case errors.Is(err, context.DeadlineExceeded), errors.Is(err, context.Canceled):
		return Unfinished
	case errors.Is(err, rowlock.ErrYield):
		return Yield
	case errors.Is(err, rowlock.ErrDeadlock):
		return Deadlock
	case errors.Is(err, rowlock.ErrAborted):
		return Aborted
	case errors.Is(err, rowlock.ErrUnavailable):
		return Unavailable
	case errors.Is(err, ErrBacklog):
		return NotBegun
	}
	return Other
}

// retry is Retry that counts in o why each attempt after the first was needed.
func (o *Outcome) retry(ctx context.Context, c Client, options Options, attempt func(Txn) error) error {
	var last error
	return Retry(ctx, c, options, func(txn Txn) error {
		if last != nil {
			if o.Retries == nil {
				o.Retries = map[Cause]int64{}
			}
			o.Retries[CauseOf(last)]++
			o.Earlier = append(o.Earlier, o.Last)
		}
		if named, ok := txn.(interface{ ID() rowlock.TxnID }); ok {
			o.Last = named.ID()
		}
		last = attempt(txn)
		if errors.Is(last, rowlock.ErrYield) {
			o.Yields++
		}
		return last
	})
}
