package deadlock

import (
	"sync/atomic"
	"time"

	"rowlock/internal/clock"
)

const (
	// MessageCost is several times the real cost of one, so that an Allowance takes a small part of a core.
	MessageCost = 50 * time.Microsecond
	// burst pays for a thousand messages, so the knots of ordinary traffic never wait for an Allowance.
	burst = 50 * time.Millisecond
)

// An Allowance caps one kind of work. It earns a second every second, and may be overdrawn by a burst.
// It is safe for concurrent use.
type Allowance struct{ spent atomic.Int64 } // a clock.Time

// Spend charges for work that has been done.
func (a *Allowance) Spend(cost time.Duration, now clock.Time) {
	for done := false; !done; {
		spent := a.spent.Load()
		done = a.spent.CompareAndSwap(spent, max(spent, int64(now))+int64(cost))
	}
}

// Due returns from when more work is allowed.
func (a *Allowance) Due() clock.Time { return clock.Time(a.spent.Load()).Add(-burst) }

// Allows reports whether more work is allowed now.
func (a *Allowance) Allows(now clock.Time) bool { return a.Due() <= now }
