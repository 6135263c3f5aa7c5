package holder

import (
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
}

// judged handles a verdict, which has ended a request of c at its owner. If the transaction has gained keys since it was weighed,
// another member may have been chosen in its place. So it is no victim, and must ask again.
func (h *Holder) judged(c *Call, verdict *wire.Probe) (victim bool) {
	t := c.txn
	if verdict.GetTarget().GetLocked() >= max(h.weight(t), c.weight) {
		h.abort(t, deadlock.ErrorOf(verdict))
		return true
	}
	if t.pin == nil || t.pin.locked < c.weight {
		t.pin = &pin{t.Locked(), h.now.Add(pinFor)}
	}
	return false
}
