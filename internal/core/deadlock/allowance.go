package deadlock

import (
	"time"

	"rowlock/internal/clock"
)

const (
	// MessageCost is several times the real cost of one, so that an Allowance takes a small part of a core.
	MessageCost = 50 * time.Microsecond
	burst       = 50 * time.Millisecond
)

// An Allowance caps one kind of work. It earns a second every second, and may be overdrawn by a burst.
type Allowance struct{ spent clock.Time }

// Spend charges for work that has been done.
func (a *Allowance) Spend(cost time.Duration, now clock.Time) { a.spent = max(a.spent, now).Add(cost) }

// Due returns from when more work is allowed.
func (a *Allowance) Due() clock.Time { return a.spent.Add(-burst) }

// Allows reports whether more work is allowed now.
func (a *Allowance) Allows(now clock.Time) bool { return a.Due() <= now }
