//go:build !race && !linux

package locktable

import "time"

// busyFor returns how long f takes. Only Linux gives a thread's CPU time.
func busyFor(f func()) time.Duration {
	began := time.Now()
	f()
	return time.Since(began)
}
