//go:build !next

package deadlock

import (
	"rowlock/internal/core/deadlock"
)

// The types of the selected core.
type (
	TxnID = deadlock.TxnID
	Wait  = deadlock.Wait
	Error = deadlock.Error
)

// Its functions and variables.
var (
	Err        = deadlock.Err
	ParseTxnID = deadlock.ParseTxnID
)
