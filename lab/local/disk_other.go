//go:build !linux

package local

import (
	"context"
	"time"
)

// DelayWrites needs Linux. Elsewhere it delays nothing.
func DelayWrites(context.Context, string, time.Duration) (delayed int) { return 0 }
