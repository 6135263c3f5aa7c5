package holder

import (
	"slices"

	"rowlock/internal/clock"
	"rowlock/internal/core/deadlock"
	"rowlock/internal/net/wire"
)

// pinFor is as long as a cycle may stand. Only how soon a victim is found depends on it, not how many there are.
const pinFor = wire.CycleBound

// A pin keeps a transaction's weight still after it has outgrown a verdict. Otherwise one that goes on
// gaining keys through other calls could outgrow them all, and its cycle would stand.
type pin struct {
	locked int64
	until  clock.Time
	cycles [][]deadlock.Wait // whose verdicts it has refused since it was last unpinned
}

// mostRefusals is for how many cycles in a row a transaction insists on its true weight. Each costs all that it is on another search.
const mostRefusals = 4

// belittles reports whether a transaction with so many keys should refuse a verdict on its pinned weight. The pin is for the cycles
// that it has already put off. Another may have closed when it was heavier, and so may any if it has more than doubled,
// which it cannot do often.
func (p *pin) belittles(locked int64, cycle []deadlock.Wait) bool {
	isNew := !slices.ContainsFunc(p.cycles, func(old []deadlock.Wait) bool { return sameMembers(old, cycle) })
	return locked > 2*p.locked || locked > p.locked && isNew && len(p.cycles) < mostRefusals
}

func sameMembers(a, b []deadlock.Wait) bool {
	return slices.EqualFunc(a, b, func(a, b deadlock.Wait) bool { return a.Waiter == b.Waiter })
}

// weight is the count of keys that t shows to probes and owners. It never falls.
func (h *Holder) weight(t *Txn) int64 {
	if t.pin != nil && h.now < t.pin.until {
		return t.pin.locked
	}
	t.pin = nil
	return t.Locked()
}

func (h *Holder) weigh(t *Txn, out *wire.Request) {
	out.Weighed, out.Priority, out.Locked, out.Born = true, t.Priority, h.weight(t), t.Born
	out.OnlyCarried = t.locked == 0 && t.Carried > 0
	out.SeveralCalls = t.locked == 0 && t.lockCalls > 1 // a key for good says as much
}

// isTimely reports whether a verdict has come before its owner can have taken the client for silent, and chosen another member (rule 14).
// A route that has been slow for as long beforehand has not held up just this one. It would make every verdict late, and the cycle would stand.
func (h *Holder) isTimely(l *Link, verdict *wire.Reply) bool {
	echo := clock.Time(verdict.Echo)
	return h.now.Sub(echo) < DefaultLease || echo.Sub(l.prompt) >= DefaultLease
}

// judged handles a verdict, which has ended a request of c at its owner. If the transaction has gained keys since it was weighed,
// another member may have been chosen in its place. So it is no victim, and must ask again.
func (h *Holder) judged(c *Call, verdict *wire.Probe) (victim bool) {
	t, report := c.txn, deadlock.ErrorOf(verdict)
	current := verdict.GetTarget().GetLocked() >= max(h.weight(t), c.weight)
	switch {
	case current && (t.pin == nil || !t.pin.belittles(t.Locked(), report.Cycle)):
		h.abort(t, report)
		return true
	case t.pin == nil:
		t.pin = new(pin)
	case !current && t.pin.locked >= c.weight:
		return false // the verdict is from before the pin
	}
	t.pin.locked, t.pin.until = t.Locked(), h.now.Add(pinFor)
	if len(t.pin.cycles) < mostRefusals {
		t.pin.cycles = append(t.pin.cycles, report.Cycle)
	}
	return false
}
