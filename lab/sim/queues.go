package sim

import (
	"slices"
	"time"

	"rowlock/internal/core/held"
	"rowlock/internal/net/wire"
)

const (
	// surelyLong is how long a holder must have been idle for every owner and client to have acted on that.
	surelyLong = 300 * ms
	// gateBound is how long a call may stay outside a gate with no reason in sight. A holder that owes a permit is long
	// after 100 ms, and then the clock lets the next in.
	gateBound = 500 * ms
)

// auditQueues looks for a call that waits inside a table for no reason: no holder is in its way, and no call that has a reason.
// It has missed a wake-up, or another reserves what it should have left free.
func (r *run) auditQueues() {
	for shard := range r.views {
		v := &r.views[shard]
		if len(v.waits) == 0 || !v.served() {
			continue
		}
		for _, w := range v.withoutReason(func(ahead, _ wait) claim { return ahead.need }) {
			if r.lasts(Live, [2]any{w.ask, len(w.txn.waited)}, 2*auditEvery) { // a new edge shows a reason between two audits
				r.fail(Live, "%s waits in shard %d for nobody", w.call, shard)
			}
		}
		for _, w := range v.withoutReason(func(ahead, behind wait) claim { return r.mayReserve(v, ahead, behind.isRange()) }) {
			if r.lasts(OtherKeys, w.ask, 4*auditEvery) {
				r.fail(OtherKeys, "%s waits in shard %d for a call that is stuck at other keys", w.call, shard)
			}
		}
	}
}

func (v *view) withoutReason(reserved func(ahead, behind wait) claim) (rest []wait) {
	var ahead []wait
	for _, w := range v.waits {
		switch {
		case w.manner != wire.Manner_WAIT || w.outside:
		case v.isBlocked(w.ask):
			ahead = append(ahead, w)
		default:
			rest = append(rest, w)
		}
	}
	for i := 0; i < len(ahead) && len(rest) > 0; i++ {
		a := ahead[i]
		rest = slices.DeleteFunc(rest, func(w wait) bool {
			behind := w.table == a.table && w.txn != a.txn && w.need.conflicts(a.need) && w.need.conflicts(reserved(a, w))
			if behind {
				ahead = append(ahead, w)
			}
			return behind
		})
	}
	return rest
}

// mayReserve returns the most of its need at which w may hold others up (rules 4 and 10).
func (r *run) mayReserve(v *view, w wait, againstRanges bool) claim {
	var ranges, contested keySet
	long := false
	for i := range v.records {
		l := &v.records[i]
		if l.table != w.table || l.txn == w.txn || !l.conflicts(w.need) {
			continue
		}
		contested, long = contested|l.all, long || r.isIdle(l.txn, surelyLong)
		if l.form == held.Coarsened || l.form == held.Explicit && (w.retreats <= wire.RetreatsForRanges || !againstRanges) {
			ranges |= l.all
		}
	}
	reserved := w.need
	if ranges != 0 {
		reserved = reserved.without(^ranges)
	}
	if long && w.retreats <= wire.RetreatsForLongHolders {
		for _, o := range v.waits { // it may be stuck through one of these
			if o.table == w.table && o.txn != w.txn && o.manner == wire.Manner_WAIT && (v.isBlocked(o.ask) || o.ask == w.ahead && o.isRange()) {
				contested |= o.need.all
			}
		}
		reserved = reserved.without(^contested)
	}
	return reserved
}

// isIdle reports whether t has had no call out for so long.
func (r *run) isIdle(t *txn, d time.Duration) bool { return len(t.calls) == 0 && r.Now-t.idleSince > d }

// queues reports whether e leads from a call that stands in a line that can move, and is still wanted.
func (r *run) queues(e *edge) bool {
	v := &r.views[e.shard]
	return v.served() && e.manner == wire.Manner_WAIT && e.state == out && !v.waitOf(e.ask).outside
}

func (v *view) waitOf(a *ask) wait {
	return v.waits[slices.IndexFunc(v.waits, func(w wait) bool { return w.ask == a })]
}

// auditParts looks for a call that waits for an idle holder, and keeps a part elsewhere.
func (r *run) auditParts() {
	for e := range r.edges {
		t := e.txn
		if !e.spans || !r.isIdle(e.holder, surelyLong) || !r.queues(e) || t.cause != nil || !r.undisturbed(t, r.Now) ||
			r.views[e.shard].waitOf(e.ask).retreats > wire.RetreatsForLongHolders {
			continue
		}
		isPart := func(l record) bool { return l.txn == t && l.number == e.Number() }
		if slices.ContainsFunc(r.views, func(v view) bool { return !v.stale() && slices.ContainsFunc(v.records, isPart) }) && r.lasts(OtherKeys, e.call, surelyLong) {
			r.fail(OtherKeys, "%s waits for %s, which is idle, and keeps its other parts", e.call, e.holder)
		}
	}
}

// auditGates looks for a call that is kept outside though its transaction holds a lock that may be wanted, or though it is the oldest
// and no holder behind that gate waits.
func (r *run) auditGates() {
	for shard := range r.views {
		v := &r.views[shard]
		for _, w := range v.waits {
			if !w.outside || !v.served() {
				continue
			}
			r.counts.KeptOut++
			holds := len(w.txn.granted) > 0 && r.undisturbed(w.txn, r.Now) && r.mayHoldUp(w)
			busy := func(h hold) bool {
				return r.shareGate(h.table, w.table) && (len(h.txn.calls) > 0 || !r.undisturbed(h.txn, r.Now))
			}
			older := func(o wait) bool { return o.outside && r.shareGate(o.table, w.table) && o.began < w.began }
			if (holds || !slices.ContainsFunc(v.holds, busy) && !slices.ContainsFunc(v.waits, older)) && r.lasts(Admitted, w.ask, gateBound) {
				r.fail(Admitted, "%s stays outside in shard %d; it holds a lock: %t", w.call, shard, holds)
			}
		}
	}
}

// mayHoldUp is false if the transaction of w has no other call out, holds locks only in that table, and none that is waited for.
func (r *run) mayHoldUp(w wait) bool {
	elsewhere := func(v view) bool {
		return !v.stale() && slices.ContainsFunc(v.holds, func(h hold) bool { return h.txn == w.txn && h.table != w.table })
	}
	return len(w.txn.calls) > 1 || r.tables[w.table].id.IsSharded() || slices.ContainsFunc(r.views, elsewhere) ||
		slices.ContainsFunc(w.txn.blocked, func(e *edge) bool { return e.end == stands && r.queues(e) })
}

// shareGate reports whether one gate admits to both tables, in a shard that has both.
func (r *run) shareGate(a, b int) bool {
	return a == b || r.tables[a].id.IsSharded() && r.tables[b].id.IsSharded()
}
