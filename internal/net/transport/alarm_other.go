//go:build !linux

package transport

import "time"

// An Alarm cannot be set on this system.
type Alarm struct{ Ring func() }

// Set reports false.
func (*Alarm) Set(time.Duration) bool { return false }

// Close does nothing.
func (*Alarm) Close() {}
