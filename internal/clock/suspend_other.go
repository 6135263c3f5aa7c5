//go:build !linux && !darwin

package clock

import "time"

var start = time.Now()

func elapsed() time.Duration { return time.Since(start) }
