package sim

import (
	"cmp"
	"errors"
	"slices"
	"time"

	"rowlock/internal/core/holder"
	"rowlock/internal/core/keyspace"
	"rowlock/internal/net/wire"
	"rowlock/lab/sim/world"
)

// The oracle does not ask an owner which grants are provisional. It knows which calls have returned.

// firm returns what of h its transaction cannot be asked to give back. A part is among that only if its call names the table twice
// and waits for a replacement there, since such a call can be a victim (rule 2).
func (h *hold) firm() claim {
	firm := h.final()
	for _, q := range h.txn.allowed {
		sameTable := func(o *request) bool { return o != q && o.table == q.table }
		if q.table == h.table && q.replaces[h.table] && slices.ContainsFunc(q.requests, sameTable) {
			c := q.claim()
			firm.add(claim{h.all & c.all, h.shared & c.shared, h.written & c.written, h.exclusive & c.exclusive})
		}
	}
	return firm
}

// noteReplacing brings up to date which calls wait for a replacement, and where.
func (r *run) noteReplacing() {
	for _, t := range r.open {
		for _, q := range t.allowed {
			clear(q.replaces[:])
		}
	}
	for i := range r.views {
		for _, w := range r.views[i].waits {
			for _, c := range w.ask.calls {
				c.replaces[w.ask.table] = c.replaces[w.ask.table] || w.replaces && !w.ask.passive
			}
		}
	}
}

// final returns what of h is no mere part of a call that is still out. A coarsened range never is.
// Nor is a round of LockAvailable, which nobody can ask to have back.
func (h *hold) final() claim {
	granted := h.coarse
	for _, q := range h.txn.allowed {
		if q.table == h.table && q.op == lockAvailable && q.done && q.Err == nil {
			granted.add(claimOf(setOf(q.Picked), q.mode)) // another call may have a provisional grant of one that it passed over
		} else if q.table == h.table && (!q.spans || q.done && q.Err == nil || q.kept || q.op == lockAvailable) {
			granted.add(q.claim())
		}
	}
	return claim{h.all & granted.all, h.shared & granted.shared, h.written & granted.written, h.exclusive & granted.exclusive}
}

// noteKept follows a client's word that calls have all their parts. One of them may not have returned, if a lock is in doubt.
func (r *run) noteKept(t *txn, ids []uint64) {
	for _, id := range ids {
		if a := t.asks[id]; a != nil && !slices.ContainsFunc(a.calls, func(c *call) bool { return c.done && c.Err == nil }) {
			for _, c := range a.calls {
				c.kept = true
			}
			r.findEdges()
		}
	}
}

func (r *run) holdsFirmly(t *txn) bool {
	return slices.ContainsFunc(r.views, func(v view) bool {
		return slices.ContainsFunc(v.holds, func(h hold) bool { return h.txn == t && h.firm().all != 0 })
	})
}

// checkSingleCall follows when an owner has chosen t as a victim.
func (r *run) checkSingleCall(t *txn) {
	if t.coarsens == [maxTables]bool{} && !slices.ContainsFunc(t.made, func(q *request) bool { return q.call != t.made[0].call }) {
		r.fail(SingleCall, "%s is chosen", t.made[0].call)
	}
}

// checkLeftNothing follows a call that has failed. Unless a fault kept its owners from answering, nothing of it is left by now.
// A rollback fails its calls at once, and is judged when it returns.
func (r *run) checkLeftNothing(c *call) {
	t := c.txn
	if c.locks() && t.cause == nil && !errors.Is(c.Err, holder.ErrInvalid) && !errors.Is(c.Err, holder.ErrYield) &&
		!errors.Is(c.Err, holder.ErrUnavailable) && !r.disturbed(0, world.Everyone) {
		r.checkGone(c, Whole)
	}
}

// checkGone takes away the right of c's transaction to what c asked for.
func (r *run) checkGone(c *call, promise Promise) {
	t := c.txn
	t.allowed = slices.DeleteFunc(t.allowed, func(q *request) bool { return q.call == c })
	for _, v := range r.views {
		for _, w := range v.waits {
			if len(w.ask.calls) == 1 && w.ask.calls[0] == c {
				r.fail(promise, "%s has failed, and still waits", c)
			}
		}
		for i := range v.holds {
			if h := &v.holds[i]; h.txn == t && h.unexplained() != 0 {
				r.fail(promise, "%s has failed, and leaves %v in table %d", c, h.unexplained(), h.table)
			}
		}
	}
}

// someViewIsStale reports whether a shard is between two owners. Its view then shows a lock table that may be gone, for as long
// as the lease of the earlier owner runs, which can be after the faults have ended. What it shows is judged once it is open again.
func (r *run) someViewIsStale() bool { return slices.ContainsFunc(r.views, view.stale) }

func (v view) stale() bool { return v.node != nil && (v.node.Dead || !v.open) }

// hasNoOwner reports whether all the keys of q lie in such shards, so that no owner could know of its wait.
func (r *run) hasNoOwner(q *request) bool {
	tb := r.tables[q.table]
	return !slices.ContainsFunc(tb.keys, func(k keyspace.Key) bool {
		asked := !tb.id.IsSharded() || q.keys>>numberOf(k)&1 != 0
		return asked && !r.views[tb.id.ShardOf(k, r.Shards)].stale()
	})
}

// awaitsCountAlone reports whether c may have given its parts back to count the keys of a sharded table, in a shard that has no owner,
// while nobody waits for its transaction. That is then on no cycle. Once somebody does, c must yield or fail.
func (r *run) awaitsCountAlone(c *call) bool {
	t := c.txn
	counts := func(q *request) bool { return t.countedAt[q.table] >= c.began }
	away := func(q *request) bool {
		tb := r.tables[q.table]
		return slices.ContainsFunc(tb.keys, func(k keyspace.Key) bool {
			return (q.isRange() || q.keys>>numberOf(k)&1 != 0) && r.views[tb.id.ShardOf(k, r.Shards)].stale()
		})
	}
	return slices.ContainsFunc(c.requests, counts) && slices.ContainsFunc(t.made, away) &&
		!slices.ContainsFunc(r.graph.edges, func(e edge) bool { return e.holder == t })
}

// cannotFit reports whether q alone passes the exact limit of a sharded table. It awaits a refusal then, and no holder.
func (r *run) cannotFit(q *request) bool {
	tb := r.tables[q.table]
	return tb.id.IsSharded() && !q.isRange() && q.keys.len() > tb.limits.ExactLimit
}

// spanBound is how long after a fault the owners may be wrong about the parts of a call.
const spanBound = time.Second

// A hiddenWait is a request that cannot be granted for a lock of holder, though no owner has that edge.
type hiddenWait struct {
	request *request
	holder  *txn
}

// auditSpans looks for the parts of a failed call that have outlasted the faults, and for a wait that no probe could follow.
// It takes the latter from what the applications know, since the cycles are read off the owners.
func (r *run) auditSpans() {
	var hidden map[hiddenWait]time.Duration
	for _, t := range r.open {
		if t.cause != nil || t.client.Dead || r.disturbed(r.Now-spanBound, world.Everyone) || r.stalled(t.client, r.Now) {
			continue
		}
		for _, q := range t.made {
			if q.done && q.Err != nil && r.Now-q.ended > spanBound && slices.Contains(t.allowed, q) && !r.someViewIsStale() {
				r.checkGone(q.call, Whole)
			}
			if q.done || len(t.granted) == 0 || q.op == tryLock || q.op == lockAvailable || r.hasNoOwner(q) || r.awaitsCountAlone(q.call) {
				continue
			}
			for _, o := range r.open {
				if o == t || !o.trusted() || !o.believed[q.table].conflicts(q.claim()) ||
					slices.ContainsFunc(r.graph.edges, func(e edge) bool { return e.ask.txn == t && e.holder == o }) {
					continue
				}
				if hidden == nil {
					hidden = map[hiddenWait]time.Duration{}
				}
				w := hiddenWait{q, o}
				hidden[w] = cmp.Or(r.hidden[w], r.Now)
				patience := 4 * auditEvery
				if r.cannotFit(q) {
					patience = wire.CycleBound // its refusal waits for the recounts ahead of it, but must come before a cycle would be overdue
				}
				if r.Now-hidden[w] > patience {
					r.fail(Visible, "%s waits for %s", q.call, o)
				}
			}
		}
	}
	r.hidden = hidden
}

// mostLongWaits is after how many a call may reserve all that it needs (rule 4), and so keep its parts.
const mostLongWaits = 3

func (a *ask) noteLongWait() {
	if !a.waitedLong {
		a.waitedLong = true
		for _, c := range a.calls {
			c.longWaits++
		}
	}
}

// auditLongWaits looks for a call that waits for an idle holder, and holds someone up with another of its parts.
// It owes no yield for such a part, so it must give that back, and as soon. LockTable has no other keys.
func (r *run) auditLongWaits() {
	var kept map[*call]time.Duration
	for _, e := range r.graph.edges {
		if len(e.holder.calls) > 0 || !r.queues(e) || len(e.ask.calls) != 1 {
			continue
		}
		c, t := e.ask.calls[0], e.ask.txn
		if !c.spans || c.op == lockTable || c.longWaits > mostLongWaits || t.cause != nil || t.client.Dead ||
			r.disturbed(r.Now-yieldBound, world.Everyone) || r.stalled(t.client, r.Now) {
			continue
		}
		mustGo := func(o edge) bool { return o.soft || r.facesAPart(o) }
		if !slices.ContainsFunc(r.graph.edges, func(o edge) bool { return o.holder == t && mustGo(o) && r.queues(o) && c.aloneNames(o.ask.table) }) {
			continue
		}
		if kept == nil {
			kept = map[*call]time.Duration{}
		}
		kept[c] = cmp.Or(r.kept[c], r.Now)
		if r.Now-kept[c] > yieldBound {
			r.fail(OtherKeys, "%s waits for %s, which is idle, and others wait for its parts", c, e.holder)
		}
	}
	r.kept = kept
}

// facesAPart reports whether nothing final stands in the way at e.
func (r *run) facesAPart(e edge) bool {
	v := &r.views[e.shard]
	w := v.waits[slices.IndexFunc(v.waits, func(w wait) bool { return w.ask == e.ask })]
	return !slices.ContainsFunc(v.holds, func(h hold) bool { return h.txn == e.holder && h.table == e.ask.table && h.final().conflicts(w.need) })
}

// aloneNames reports whether c is the only call that its transaction has out for a table.
func (c *call) aloneNames(table int) bool {
	return c.names(table) && !slices.ContainsFunc(c.txn.calls, func(o *call) bool { return o != c && o.names(table) })
}
