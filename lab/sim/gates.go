package sim

import (
	"cmp"
	"slices"
	"time"

	"rowlock/lab/sim/world"
)

// gateBound is how long a call may stay outside a gate with no reason in sight. A holder that owes a permit is long
// after 100 ms, and then the clock lets the next in.
const gateBound = 500 * time.Millisecond

// auditGates looks for a call that is kept outside though its transaction holds a lock, or though no holder behind that gate waits.
func (r *run) auditGates() {
	var since map[*ask]time.Duration
	for _, v := range r.views {
		for _, w := range v.waits {
			if !w.outside || !v.served() || r.disturbed(r.Now-gateBound, world.Everyone) {
				continue
			}
			holds := r.holdsFirmly(w.ask.txn)
			if !holds && slices.ContainsFunc(v.holds, func(h hold) bool { return r.shareGate(h.table, w.ask.table) && len(h.txn.calls) > 0 }) {
				continue
			}
			if since == nil {
				since = map[*ask]time.Duration{}
			}
			since[w.ask] = cmp.Or(r.keptOut[w.ask], r.Now)
			if r.Now-since[w.ask] > gateBound {
				r.fail(Admitted, "call %d of %s stays outside table %d; it holds a lock: %t", w.ask.id, w.ask.txn, w.ask.table, holds)
			}
		}
	}
	r.keptOut = since
}

// shareGate reports whether one gate admits to both tables, in a shard that has both.
func (r *run) shareGate(a, b int) bool {
	return a == b || r.tables[a].id.IsSharded() && r.tables[b].id.IsSharded()
}
