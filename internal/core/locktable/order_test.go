//go:build !race

package locktable

import (
	"math"
	"slices"

	"rowlock/internal/core/keyspace"
)

// These are the model's promises about who may pass whom, and about long waits. What a call reserves is read from the
// lock table, since a call with several obstacles may stand at any of them. checkReservation holds that to the contract.

func (w *world) locksIn(p piece) (locks mlocks) {
	if p.kind != exactKeys {
		return mlocks{w.mlock(p.span, p.mode, 0, p.kind)}
	}
	for _, k := range p.keys {
		locks = append(locks, w.mlock(only(k), p.mode, 0, exactKeys))
	}
	return locks
}

func (w *world) reserved(c *call) (locks mlocks) {
	for _, r := range c.reserved {
		locks = append(locks, w.locksIn(piece{keys: r.keys, span: r.span, mode: r.mode, kind: r.kind})...)
	}
	return locks
}

// isOverdue is also right for a call that is being granted, which the lock table has already forgotten.
func (w *world) isOverdue(c *mcall) bool {
	return c.seen != nil && c.seen.passed >= w.config.Bounds.Passes
}

// onlyKeys reports whether need takes no stretch of a range that its transaction does not have in that writing mode.
func (c *mcall) onlyKeys(need mlocks) bool {
	for _, r := range need.ranges() {
		had := c.txn.held.writing().in(r.mode).ranges()
		for k := r.lo; k == r.lo || k < r.hi; k++ {
			if !had.satisfy(mlock{k, min(k+1, r.hi), r.mode, math.MaxUint32, r.kind}) {
				return false
			}
		}
	}
	return true
}

func (w *world) goesFirst(c *mcall, need mlocks) bool {
	return (c.txn.holder || w.isOverdue(c)) && c.onlyKeys(need.replacements())
}

func (ls mlocks) replacements() mlocks {
	return ls.where(func(l mlock) bool { return l.kind == coarseRange })
}

// binding returns the part of o's reservation that c must leave alone.
func (w *world) binding(o, c *mcall, need mlocks) mlocks {
	reserved, earlier := w.reserved(o.real()), o.id < c.id
	switch {
	case o.txn == c.txn || c.passes:
	case o.real().band == ahead && c.seen != nil && c.seen.wasStuck && c.seen.isRange && !c.seen.mode.Writes() && !w.isOverdue(c) && c.onlyKeys(need.replacements()):
		return reserved
	case earlier && w.goesFirst(c, need) && o.real().band != overdue:
		return reserved.replacements()
	case earlier:
		return reserved
	case o.real().band == ahead && !w.goesFirst(c, need) && c.onlyKeys(need):
		return reserved
	}
	return nil
}

// checkBand: only an overdue call binds holders, and only a holder's call that waits for a lock binds earlier ones.
func (w *world) checkBand(c *mcall) {
	need, want := w.verdict(c).need, inTurn
	held := need.conflict(w.heldByOthers(c.txn))
	switch ranges, _ := w.rangesInTheWay(c); {
	case w.isOverdue(c):
		want = overdue
	case c.txn.holder && c.onlyKeys(need) && held && (len(ranges) == 0 || c.real().behind == nil):
		want = ahead
	}
	// One that queued behind a call is not woken when a holder joins its obstacles.
	if got := c.real().band; got != want && (want != ahead || got != inTurn || c.real().behind == nil) {
		w.Fatalf("call %d reserves in band %d, want %d", c.id, got, want)
	}
	most := w.grants - c.arrived
	if c.upgraded {
		most = int(w.config.Bounds.Passes)
	}
	if passed := int(c.real().passed); passed < min(c.passed, int(w.config.Bounds.Passes)) || passed > most {
		w.Fatalf("call %d has been passed %d times in %d grants, and counts %d", c.id, c.passed, w.grants-c.arrived, passed)
	}
}

// waitsFor reports whether o, or a call that it queues behind, waits for t or is one of t's.
func (w *world) waitsFor(o *call, t *mtxn) bool {
	for ; o != nil; o = o.next() {
		blocked := func(p piece) bool { return t.held.conflict(w.locksIn(p)) }
		if o.holding == nil || o.holding.txn == t.real || slices.ContainsFunc(o.need, blocked) {
			return true
		}
	}
	return false
}

// checkTurn: a grant takes nothing that binds it, unless it is an upgrade, or the other waits for it anyway (rule 4).
// It also counts whom the grant passes.
func (w *world) checkTurn(c *mcall, need mlocks) {
	others := slices.DeleteFunc(slices.Clone(w.waiting), func(o *mcall) bool { return o.txn == c.txn })
	for _, o := range others {
		taken := w.binding(o, c, need).where(func(l mlock) bool { return need.conflict(mlocks{l}) })
		if len(taken.beyond(c.txn.held)) > 0 && !w.waitsFor(o.real(), c.txn) {
			w.Fatalf("call %d jumped call %d", c.id, o.id)
		}
	}
	if c.onlyKeys(need) {
		need = need.keys() // it may restate a range that it has
	}
	// takes reports whether l conflicts with what is reserved, at a key that is new to the transaction if l is a range.
	takes := func(l mlock, reserved mlocks) bool {
		return slices.ContainsFunc(reserved, func(r mlock) bool {
			common := mlocks{{lo: max(l.lo, r.lo), hi: min(l.hi, r.hi)}}
			return l.conflicts(r) && (l.kind == exactKeys || len(common.beyond(c.txn.held)) > 0)
		})
	}
	if len(need) > 0 && (c.txn.holder || c.seen == nil) {
		if i := slices.IndexFunc(others, func(o *mcall) bool { return o.outside() && o.txn.way() == c.txn.way() }); i >= 0 {
			others[i].passedOutside++
		}
	}
	passed := map[*mcall]bool{}
	for _, l := range need {
		i := slices.IndexFunc(others, func(o *mcall) bool { return w.reserved(o.real()).keys().conflict(mlocks{l}) })
		if i >= 0 && takes(l, w.reserved(others[i].real()).keys()) && others[i].id < c.id && !passed[others[i]] && w.goesFirst(c, need) {
			passed[others[i]] = true
			others[i].passed++
		}
	}
	asked := func(o *mcall) mlocks {
		return w.reserved(o.real()).where(func(l mlock) bool { return l.kind == explicitRange })
	}
	i := slices.IndexFunc(others, func(o *mcall) bool { return o.real().band != overdue && asked(o).conflict(need) })
	if i >= 0 && others[i].id < c.id && !passed[others[i]] && w.goesFirst(c, need) &&
		slices.ContainsFunc(need, func(l mlock) bool { return takes(l, asked(others[i])) }) {
		others[i].passed++
	}
}

// noteObstacles follows each step and each answer. A call can be stuck and cease to be between two checks, and its scope stays empty
// after its range has gone. But the slow holder or the range was there while it waited, or Work had yet to look at a call that had met one.
func (w *world) noteObstacles() {
	slow := slices.ContainsFunc(w.txns, (*mtxn).slow) || !w.quiet && slices.ContainsFunc(w.waiting, func(o *mcall) bool { return o.metSlow })
	confined := !w.quiet && slices.ContainsFunc(w.waiting, func(o *mcall) bool { return o.metRange })
	for _, c := range w.waiting {
		c.metSlow = c.metSlow || slow
		c.metRange = c.metRange || confined || slices.ContainsFunc(w.txns, func(t *mtxn) bool { return t != c.txn && t.hasRange() })
	}
}

// hasRange reports whether t holds one or waits for one.
func (t *mtxn) hasRange() bool {
	return slices.ContainsFunc(t.held, func(l mlock) bool { return l.kind != exactKeys }) ||
		slices.ContainsFunc(t.calls, func(c *mcall) bool { return c.seen != nil && !onlyKeys(c.seen.need) })
}

// checkStuck: a call is stuck if, and only if, what it stands at is slow. Its owner, and a holder that would yield, know.
func (w *world) checkStuck(c *mcall) {
	real, need := c.real(), w.verdict(c).need
	q := c.txn.real.Queuing(c.id)
	if c.told != nil && (c.told.Stuck != q.Stuck || c.told.Deep != q.Deep || q.Stuck && c.told.Holder != q.Holder) {
		w.Fatalf("the owner of call %d was told %+v, and now it is %+v", c.id, *c.told, q)
	}
	if q.Stuck && !real.wasStuck || real.wasStuck && !c.metSlow {
		w.Fatalf("call %d is %+v, and remembers being stuck: %v", c.id, q, real.wasStuck)
	}
	if ahead := real.behind; ahead != nil {
		if q.Stuck != ahead.stuck() || q.Stuck && q.Holder != ahead.cause.holder {
			w.Fatalf("call %d is %+v, behind one that waits for %+v", c.id, q, ahead.cause)
		}
	} else if !slices.ContainsFunc(w.txns, func(t *mtxn) bool {
		blocks := t != c.txn && t.held.conflict(need)
		return blocks && t.slow() == q.Stuck && (!q.Stuck || t.real.ID == q.Holder) && (t.state.Active() || t.wanted)
	}) {
		w.Fatalf("call %d is %+v, and no holder in its way fits that and knows of it", c.id, q)
	}
	w.checkPlace(c, q, need)
	itsTurn := real.behind == nil || real.behind.id > c.id
	if i := slices.IndexFunc(w.txns, func(t *mtxn) bool { return t.real.ID == q.Holder }); q.Stuck && itsTurn && q.Holder != c.longHolder {
		c.longHolder = q.Holder
		if w.txns[i].firstGrant > c.aged {
			c.longHolders++
		}
	}
	if n := int(real.longHolders); n < min(c.longHolders, 3) || n > 0 && w.grants == c.arrived {
		w.Fatalf("%d long holders have come after call %d, and it counts %d", c.longHolders, c.id, n)
	}
}

// checkReservation: a call reserves all that it needs, except where a range confines it (rule 10), it is stuck, or it has joined a crowd.
func (w *world) checkReservation(c *mcall) {
	real, need := c.real(), w.verdict(c).need
	reserved := w.reserved(real)
	if extra := reserved.beyond(append(w.mayReserve(c), c.txn.held...)); len(extra) > 0 && !real.scope.sealed() {
		w.Fatalf("call %d reserves %v, against rule 10", c.id, extra)
	}
	patient := real.longHolders < 3
	switch {
	case real.scope.inRange():
	case real.scope.empty:
		if !real.stuck() || !c.txn.holder || !c.metRange || len(reserved) > 0 {
			w.Fatalf("call %d has an empty scope, and reserves %v; it has met a range: %v", c.id, reserved, c.metRange)
		}
	case real.stuck() && patient:
		stoppers := w.heldByOthers(c.txn)
		if real.behind != nil {
			stoppers = w.reserved(real.behind)
		}
		if len(reserved) == 0 || reserved.hull().lo != reserved.hull().hi || !reserved.conflict(stoppers) {
			w.Fatalf("call %d is stuck, and reserves %v", c.id, reserved)
		}
	case real.stops != nil && patient && !w.goesFirst(c, need):
		if !slices.Equal(reserved, w.locksIn(keysPiece(real.stops, real.mode))) {
			w.Fatalf("call %d was stopped at %v, and reserves %v", c.id, real.stops, reserved)
		}
	default:
		if open := need.beyond(append(reserved, c.txn.held.writing().ranges()...)); len(open) > 0 {
			w.Fatalf("call %d leaves %v unreserved", c.id, open)
		}
	}
}

// checkChains: no walk along the calls ahead comes round, not even while Work has calls to look at.
func (w *world) checkChains() {
	for _, c := range w.waiting {
		steps := 0
		for o := c.real(); o != nil; o = o.next() {
			steps++
			if steps > int(w.calls) {
				w.Fatalf("call %d stands in a ring", c.id)
			}
		}
	}
}

func (w *world) queuing(real *Txn, id uint64) {
	for _, c := range real.Data.(*mtxn).calls {
		if q := real.Queuing(id); c.id == id {
			c.told = &q
		}
	}
}

func (w *world) wanted(holder *Txn, by Waiter) {
	t, waiter, at := holder.Data.(*mtxn), by.Txn, by.At
	// The holder's grant may be the very step that the model has yet to hear of.
	if holder == waiter || holder.State().Active() || !w.locksOf(t).conflict(mlocks{w.mlock(at.Keys, keyspace.Exclusive, 0, 0)}) {
		w.Fatalf("txn %d is told that it is wanted at %+v", t.name, at)
	}
	t.wanted = true
}

// checkPlace: if a call is told that it is stuck at a key which that holder keeps from it, its retry will wait for that very key (rule 23).
func (w *world) checkPlace(c *mcall, q Queuing, need mlocks) {
	i := slices.IndexFunc(w.txns, func(t *mtxn) bool { return t.real.ID == q.Holder })
	if !q.Stuck || i < 0 || w.txns[i] == c.txn || q.At.Keys.Lo != q.At.Keys.Hi {
		return
	}
	at := mlocks{w.mlock(q.At.Keys, q.At.Mode, 0, 0)}
	needed := need.where(func(l mlock) bool { return l.mode >= q.At.Mode }).have(at[0].lo)
	if p, found := c.txn.real.PlaceOf(c.id, w.txns[i].real); needed && w.txns[i].held.conflict(at) && !(found && p.Keys.Contains(q.At.Keys.Lo)) {
		w.Fatalf("call %d is stuck at %+v, and its place is %+v", c.id, q.At, p)
	}
}
