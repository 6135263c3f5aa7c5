package workload

import (
	"errors"

	"rowlock"
)

// isYield reports whether a call failed because its transaction yielded.
func isYield(err error) bool { return errors.Is(err, rowlock.ErrYield) }
