package deadlock

import (
	"time"

	"rowlock/internal/clock"
	"rowlock/internal/net/wire"
)

const (
	// MessageCost is several times the real cost of one, so that an Allowance takes a small part of a core.
	MessageCost = 50 * time.Microsecond
	burst       = 50 * time.Millisecond

	// Most cycles are no longer than shortPath. A probe that has gone past longPath calls for a sweep.
	shortPath = 8
	longPath  = 32
)

// CostWhenBehind is the cost of a message to a client or an owner whose own messages come that late. No fixed rate
// is low enough for one that is starved of CPU, and its grants queue behind its probes.
func CostWhenBehind(lag time.Duration) time.Duration {
	const step, mostSteps = 2 * time.Millisecond, 20
	return MessageCost * min(max(lag/step, 1), mostSteps)
}

// An Allowance caps one kind of work. It earns a second every second, and may be overdrawn by a burst.
type Allowance struct{ spent clock.Time }

// Spend charges for work that has been done.
func (a *Allowance) Spend(cost time.Duration, now clock.Time) { a.spent = max(a.spent, now).Add(cost) }

// Due returns from when more work is allowed.
func (a *Allowance) Due() clock.Time { return a.spent.Add(-burst) }

// Allows reports whether more work is allowed now.
func (a *Allowance) Allows(now clock.Time) bool { return a.Due() <= now }

// Admits is Allows for passing p on. The nearer a probe is to breaking a cycle, the deeper it may draw,
// so a crowd of others cannot shut it out.
func (a *Allowance) Admits(p *wire.Probe, now clock.Time) bool {
	switch {
	case p.Confirmation != nil:
		now = now.Add(3 * burst)
	case p.Length <= shortPath:
		now = now.Add(2 * burst)
	case !p.Fresh:
		now = now.Add(burst)
	}
	return a.Allows(now)
}

// CallsForSweep reports whether p shows that probes are slow: it has come a long way, or its client is dropping others.
func CallsForSweep(p *wire.Probe) bool { return p.Length > longPath || p.Crowded }
