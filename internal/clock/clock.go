// Package clock is the monotonic time that leases are counted in. Safety assumes only that two clocks run at nearly the same rate.
//
// # Rules
//
//  1. No process compares its Time with another's. It may echo another's, or bound it from below with a [Remote].
//  2. Whoever grants a lease counts it in full, from when the request arrived. Whoever holds it counts its Discount,
//     from when the request left. So the holder always stops first.
//
// For a lease of 0.5 s:
//
//	holder    asks at 10.000                  trusts until 10.000 + Discount(0.5 s) = 10.490
//	grantor   hears that at its own 73.200    grants to nobody else until 73.700
package clock

import (
	"context"
	"time"
)

// Time is an instant on one process's monotonic clock. It means nothing to another process.
type Time int64

// Now reads the clock. Setting the wall clock does not move it. On Linux and macOS a time daemon's slew does not change its rate,
// and it counts the time for which the machine was suspended, as a lease must: the lease ran out at the other end meanwhile.
// It is never zero, so that the zero Time can mean "not yet".
func Now() Time { return Time(time.Hour + elapsed()) }

// Add returns t+d.
func (t Time) Add(d time.Duration) Time { return t + Time(d) }

// Sub returns t-u.
func (t Time) Sub(u Time) time.Duration { return time.Duration(t - u) }

// Earliest is min for times at which something is due, where 0 means never.
func Earliest(times ...Time) (first Time) {
	for _, t := range times {
		if first == 0 || t != 0 && t < first {
			first = t
		}
	}
	return first
}

// MostError is how far off the time between two readings of Now can be, beside the drift that Discount allows for.
const MostError = 3 * time.Millisecond

// Discount shortens a lease for its holder, whose clock may run up to 2% slower than the grantor's.
func Discount(lease time.Duration) time.Duration { return lease - lease/50 }

// ForSlewedClock shortens a time that a user will count on an ordinary clock, such as Go's. chrony may begin at any moment
// to slow that by a twelfth.
func ForSlewedClock(d time.Duration) time.Duration { return d - max(d, 0)/12 }

// Sleep waits for d, or less if ctx ends, and returns the context's error.
func Sleep(ctx context.Context, d time.Duration) error {
	select {
	case <-time.After(d):
	case <-ctx.Done():
	}
	return ctx.Err()
}
