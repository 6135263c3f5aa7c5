package locktable

import (
	"cmp"

	"rowlock/internal/core/keyspace"
)

// A scope is the part of a table in which a call may reserve.
type scope struct {
	span     keyspace.Range
	confined bool // otherwise it is the whole table
	stuck    bool // no range is the cause, but a long wait for one key
	coarse   bool // one of the ranges is a replacement, or waits for one
	empty    bool // nothing may be reserved, not even that key: see slowHolderOr
	// If it lies in a range of a writing mode, this is that mode. The reservation is then
	// no stronger, so it holds up nobody who is not held up anyway.
	seal keyspace.Mode
}

// nowhere is the scope of a call that stands aside.
var nowhere = scope{confined: true, stuck: true, empty: true}

func (w *scope) sealed() bool { return w.seal != 0 }

// clip returns what may be reserved of pieces inside w.
func (w *scope) clip(pieces []piece) (parts []piece) {
	for i := range pieces {
		if part, ok := pieces[i].clip(w.span); ok && !w.empty {
			part.mode = min(part.mode, cmp.Or(w.seal, part.mode))
			parts = append(parts, part)
		}
	}
	return parts
}

// reserves reports whether w, which is confined, leaves room for a reservation in r.
func (w *scope) reserves(r keyspace.Range) bool {
	common := intersect(w.span, r)
	return !w.empty && !common.Hi.Less(common.Lo)
}

func (w *scope) inRange() bool { return w.confined && !w.stuck }

// liesIn reports whether p is a range that would leave w as it is.
func (w *scope) liesIn(p *piece) bool {
	return w.inRange() && p.kind != exactKeys && !p.mode.Writes() && intersect(w.span, p.span) == w.span
}

func (w *scope) narrow(r keyspace.Range) {
	if w.confined {
		r = intersect(w.span, r)
	}
	w.span, w.confined = r, true
}

func (c *call) setScope(w scope) {
	tb := c.holding.table
	if c.scope.sealed() {
		tb.sealed--
	}
	c.scope = w
	if w.sealed() {
		tb.sealed++
	}
}

// An obstacle is why a call cannot be granted: one claim, held or reserved, and the scope that ranges leave the call.
type obstacle struct {
	claim *claim
	key   keyspace.Key // where; for a range, the first key that it blocks
	scope scope

	instead bool // claim is a slow holder's, taken in place of a call ahead. The scope is that call's doing, and may open unnoticed.
}

// obstacle finds what stands in the way of need. It prefers a range, because the call must be looked at again when
// its scope opens, and then the nearest call ahead, so that a hand-over wakes one call and not the whole queue.
// A call that goes first prefers a holder to a call ahead: see dueBand.
func (c *call) obstacle(need []piece) obstacle {
	c.holding.txn.shard.inquiry++
	need = c.holding.beyondCounted(need)
	if o := c.anotherObstacle(need); o.claim != nil {
		return o
	}
	if o := c.passerAhead(); o.claim != nil && len(need) > 0 {
		return o
	}
	return c.starvedAhead(need)
}

// anotherObstacle is obstacle for keys, of the same holding as the last time, with nothing changed since.
func (c *call) anotherObstacle(need []piece) (o obstacle) {
	tb := c.holding.table
	if c.onlyAsks && c.findHolder(need, &o) {
		return o
	}
	for mode := keyspace.Exclusive; mode.Valid() && !o.scope.sealed(); mode-- {
		c.findRanges(need, mode, &o)
	}
	if o.scope.confined && !o.scope.sealed() && onlyKeys(need) {
		o.scope.narrow(need[0].span) // so that a further range over the same keys changes nothing: see confine
	}
	first := c.goesFirst(need)
	if first && o.claim == nil {
		if found := c.findHolder(need, &o); found {
			return o
		}
	}
	if !o.scope.sealed() && !c.passes && tb.reserved.size() > 0 {
		c.findCallAhead(need, &o)
	}
	if !first && o.claim == nil {
		c.findHolder(need, &o)
		return o
	}
	holdersUnseen := !first || o.scope.confined
	if holdersUnseen && c.holding.txn.holder && o.isMovingQueue() {
		return c.slowHolderOr(need, o)
	}
	return o
}

// isMovingQueue reports whether o is a call ahead that is not stuck.
func (o *obstacle) isMovingQueue() bool { return o.claim.call != nil && o.cause().age == 0 }

// slowHolderOr returns a slow holder in the way of c, if there is one, in place of the call ahead that o names.
// That queue may be waiting for this very transaction, and would seem to move for as long as the slow holder stays.
func (c *call) slowHolderOr(need []piece, o obstacle) obstacle {
	slow := obstacle{scope: o.scope, instead: true}
	if found := c.findHolder(need, &slow); !found || slow.cause().age == 0 {
		return o
	}
	// A call that is stuck reserves the key that stops it, but under rule 10 only if that lies in every range in its way.
	// The search for those has stopped at the first that seals.
	if o.scope.sealed() || o.scope.confined && !o.scope.span.Contains(slow.key) {
		if c.outOfPatience() {
			return o
		}
		slow.scope.empty = true
	}
	return slow
}

// findHolder looks for a held claim in conflict with need. Among the first few it prefers the one
// that will be there longest. Any that it misses is found when the others have gone.
func (c *call) findHolder(need []piece, o *obstacle) (found bool) {
	looks := 32
	for i := 0; o.claim == nil && i < len(need); i++ {
		c.holding.table.held.conflicts(&need[i], others(c.holding), func(held *claim, at keyspace.Range) step {
			state := held.holding.txn.state
			if o.claim == nil || state > o.claim.holding.txn.state {
				o.claim, o.key = held, at.Lo
			}
			looks--
			if looks == 0 || state == Long {
				return stop
			}
			return next
		})
	}
	return o.claim != nil
}

func (c *call) earlier() filter { return inTurn.before(c.age, c.holding) }

// findRanges narrows o to the ranges of one mode, awaited or held, that block need.
func (c *call) findRanges(need []piece, mode keyspace.Mode, o *obstacle) {
	awaited, held := c.holding.table.reserved.of(mode).ranges, c.holding.table.held.of(mode).ranges
	if c.passes {
		awaited = nil
	}
	if awaited == nil && held == nil {
		return
	}
	visit := func(r *claim, at keyspace.Range) step {
		if r.call != nil && (c.passesRange(r, need) || c.holdsUp(r.call)) {
			return next
		}
		if o.claim == nil || r.age > o.claim.age { // the youngest is likely to go last
			o.claim, o.key = r, at.Lo
		}
		o.scope.narrow(r.span)
		o.scope.coarse = o.scope.coarse || r.kind == coarseRange || r.call != nil && r.call.scope.coarse
		if mode.Writes() {
			o.scope.seal = mode
			return stop
		}
		if c.onlyAsks {
			return stop
		}
		return next
	}
	for _, p := range need {
		if mode.Conflicts(p.mode) && !(awaited.meet(p, c.earlier(), visit) && held.meet(p, others(c.holding), visit)) {
			return
		}
	}
}

// findCallAhead looks for calls whose reservations of keys bind c. Whoever is behind a confined call is confined with it.
func (c *call) findCallAhead(need []piece, o *obstacle) {
	tb := c.holding.table
	// Only a range in a sharing mode can confine a call ahead without blocking this one itself.
	firstWillDo := !tb.held.hasSharingRanges() && !tb.reserved.hasSharingRanges()
	visit := func(r *claim, at keyspace.Range) step {
		if c.holdsUp(r.call) {
			if c.holding.blocksKey(at.Lo, max(r.mode, keyspace.NoKeyUpdate)) {
				return nextKey // an upgrade that stops the writers: all who queue for this key wait for it in the end
			}
			return next
		}
		theirs := r.call.scope
		if o.claim == nil || theirs.inRange() && !o.scope.confined {
			o.claim, o.key = r, at.Lo
		}
		if theirs.inRange() {
			o.scope.narrow(theirs.span)
		}
		o.scope.coarse = o.scope.coarse || theirs.coarse
		if firstWillDo {
			return stop
		}
		return nextKey
	}
	for b := range bands {
		f, any := c.binding(b, need)
		for i := 0; any && i < len(need); i++ {
			indexes := tb.reserved.against(need[i].mode)
			for j := len(indexes) - 1; j >= 0; j-- {
				if !indexes[j].meetKeys(&need[i], f, visit) {
					return
				}
			}
		}
	}
}

// holdsUp reports whether w waits for the transaction of c anyway, so that queueing behind w would close a cycle.
// It looks only a few calls ahead; a Walk finds the longer cycles.
func (c *call) holdsUp(w *call) bool {
	h := c.holding
	if len(h.claims) == 0 && len(h.txn.calls) == 0 {
		return false
	}
	for steps := 0; w != nil && w.holding != nil && steps < 4; w, steps = w.next(), steps+1 {
		if w.holding == h || w.isBlockedBy(h) {
			return true
		}
	}
	return false
}

// isBlockedBy looks up all that c needs. A search for an obstacle meets c at each key that they share, so the answer is kept for as long as that lasts.
func (c *call) isBlockedBy(h *holding) bool {
	if inquiry := h.txn.shard.inquiry; c.inquiry != inquiry {
		c.inquiry, c.blocked = inquiry, h.blocks(c.need)
	}
	return c.blocked
}
