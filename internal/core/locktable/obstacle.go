package locktable

import (
	"rowlock/internal/clock"
	"rowlock/internal/core/held"
	"rowlock/internal/core/keyspace"
)

// An obstacle is why a call cannot be granted: one lock or one reservation, and the scope that ranges leave the call.
type obstacle struct {
	in    *held.Claim    // the part of its need that is stopped, or nil if none is
	at    keyspace.Range // where
	lock  held.Lock      // by this,
	entry *entry         // or else by this

	scope   scope
	cause   cause
	turning clock.Time // when a lock in the way will be long, if that is to come

	onlyGaps bool // a coarsened range stops the call, and no exact lock does
}

func (o *obstacle) found() bool { return o.in != nil }

func (o *obstacle) ahead() *Wait {
	if o.entry == nil {
		return nil
	}
	return o.entry.wait
}

func (o *obstacle) setLock(in *held.Claim, l *held.Lock, why cause) {
	o.in, o.at, o.lock, o.entry, o.cause = in, meetingLock(in, l), *l, nil, why
}

func (o *obstacle) setEntry(in *held.Claim, e *entry, at keyspace.Range) {
	o.in, o.at, o.lock, o.entry, o.cause = in, at, held.Lock{}, e, e.wait.cause
}

// deep reports whether the holder in the way is waiting too.
func (o *obstacle) deep() bool {
	if o.entry != nil {
		return o.entry.wait.deep
	}
	return BranchOf(o.lock.Holding).activity.waits()
}

// mostSeen bounds how many locks, and how many awaited ranges, one look sees. Any that it misses is found when the others have gone.
const mostSeen = 32

// plainlyFree is the short way for an arrival that meets no reservation.
func (w *Wait) plainlyFree(need []held.Claim) bool {
	x := &w.holding.table.index
	unreserved := !x.has(reservedKeys|reservedRange|barring(need)) || len(need) == 1 && onlyFewKeys(need) && !x.mayHave(need[0].Keys)
	return unreserved && !w.meetsLock(need)
}

func (w *Wait) meetsLock(need []held.Claim) bool {
	in, _ := w.Branch.shard.store.FirstConflict(w.Holding, need)
	return in != nil
}

// anyObstacle is findObstacle for a call that will not wait, so that any will do.
func (w *Wait) anyObstacle(need []held.Claim, o *obstacle) bool {
	s := w.Branch.shard
	if in, l := s.store.FirstConflict(w.Holding, need); in != nil {
		o.setLock(in, &l, cause{})
	}
	if o.found() || w.passes || w.holding.table.waiting == 0 {
		return o.found()
	}
	s.inquiry++
	if w.findRangesAhead(need, o); !o.found() {
		w.findKeysAhead(need, o)
	}
	return o.found()
}

// findObstacle finds what stands in the way of need. It prefers a range, because the call must be looked at again when
// its scope opens, and then the nearest call ahead, so that a hand-over wakes one call and not the whole queue.
// A call that goes first prefers a holder to a call ahead: see dueBand.
func (w *Wait) findObstacle(need []held.Claim, o *obstacle) bool {
	w.Branch.shard.inquiry++
	var exact obstacle
	w.findHolders(need, o, &exact)
	if !w.passes {
		w.findRangesAhead(need, o)
	}
	onlyHolder := !o.found() && exact.found() && w.goesFirst(need)
	if !onlyHolder && !o.scope.sealed() && !w.passes {
		w.findKeysAhead(need, o)
	}
	switch {
	case !o.found():
		*o = exact
	case o.entry != nil && !o.cause.long() && (w.standing != newcomer || !onlyKeys(need)) && exact.found():
		w.preferLongHolder(o, &exact)
	}
	o.onlyGaps = !exact.found() && (o.lock.Form == held.Coarsened || o.entry != nil && o.entry.claim.Form == held.Coarsened)
	if o.scope.extent == inRange && !o.scope.sealed() && len(need) == 1 {
		o.scope.narrow(bounds(&need[0])) // so that a further range over the same keys changes nothing: see confine
	}
	return o.found()
}

// findHolders looks at the first locks in the way of need. The ranges that confine w narrow ranges. Of the other locks,
// exact gets the one that will be there longest.
func (w *Wait) findHolders(need []held.Claim, ranges, exact *obstacle) {
	s := w.Branch.shard
	for i := range need {
		seen := 0
		s.store.Conflicts(w.Holding, need[i:i+1], func(_ *held.Claim, l held.Lock) bool {
			why, turning := s.judge(w, &need[i], &l)
			into := exact
			if l.Form != held.Keys {
				into = ranges
			}
			into.turning = clock.Earliest(into.turning, turning)
			if into == ranges && ranges.scope.meet(l.Keys, l.Mode, l.Form == held.Coarsened) || !into.found() ||
				!into.scope.sealed() && into.givesPlaceTo(&l, why) {
				into.setLock(&need[i], &l, why)
			}
			if seen++; seen == mostSeen && into == ranges {
				ranges.scope.giveUpAt(ranges.at.Lo)
			}
			return seen < mostSeen
		})
	}
}

// givesPlaceTo reports whether l will be there longer than the lock that o names.
func (o *obstacle) givesPlaceTo(l *held.Lock, why cause) bool {
	if why.long() || o.cause.long() {
		return !o.cause.long() || why.standsStill() && o.cause.moving
	}
	return BranchOf(l.Holding).waiting() > BranchOf(o.lock.Holding).waiting()
}

// preferLongHolder puts a long holder in place of the call ahead that o names, whose queue moves. That queue may be waiting
// for this very transaction, and would seem to move for as long as the long holder stays.
func (w *Wait) preferLongHolder(o, exact *obstacle) {
	if !exact.cause.long() {
		if exact.at != o.at { // there the call ahead keeps watch, or a whole queue would have timers
			o.turning = exact.turning
		}
		return
	}
	// A call that is stuck reserves the key that stops it, but only if that lies in every range in its way.
	was := o.scope
	forbidden := was.sealed() || was.extent != everywhere && !was.covers(exact.at.Lo)
	if !forbidden && was.extent != everywhere && w.outOfPatience() {
		exact.scope = was
	} else if forbidden && w.outOfPatience() {
		return
	} else if forbidden {
		exact.scope = scope{extent: nowhere, coarse: was.coarse}
	}
	*o = *exact
}

// findRangesAhead narrows o to the awaited ranges that bind w.
func (w *Wait) findRangesAhead(need []held.Claim, o *obstacle) {
	x, seen := &w.holding.table.index, 0
	if !x.spans.has(reservedRange) {
		return
	}
	q := search{roles: w.bindingRanges(need), except: w.Branch, before: w}
	for i := range need {
		x.meet(&need[i], &q, func(e *entry, at keyspace.Range) step {
			if w.holdsUp(e.wait) {
				return next
			}
			r, coarse := e.claim, e.claim.Form == held.Coarsened || e.wait.scope.coarse
			if o.meetRangeAhead(e, coarse) || !o.found() {
				o.setEntry(&need[i], e, at)
			}
			if seen++; seen >= mostSeen {
				o.scope.giveUpAt(o.at.Lo)
			}
			if r.Mode.Writes() || seen >= mostSeen {
				return stop
			}
			return next
		})
	}
}

// meetRangeAhead takes in an awaited range, and reports whether the call is to be parked on that: on its seal if it has one,
// and otherwise on the youngest, which is likely to go last.
func (o *obstacle) meetRangeAhead(e *entry, coarse bool) bool {
	r := e.claim
	// A queue for a hot range is handed on one by one. The call ahead keeps watch on the holder for both.
	if o.found() && o.entry == nil && r.Mode == o.scope.seal && r.Range.Overlaps(o.lock.Keys) && e.wait.cause == o.cause {
		o.scope.seal, o.turning = 0, 0
	}
	later := o.entry == nil || o.entry.wait.olderThan(e.wait)
	return o.scope.meet(r.Range, r.Mode, coarse) || !o.scope.sealed() && later
}

// findKeysAhead looks for calls whose reservations of keys bind w. Whoever is behind a confined call is confined with it.
func (w *Wait) findKeysAhead(need []held.Claim, o *obstacle) {
	x, seen := &w.holding.table.index, 0
	for _, q := range w.binding(need) {
		for i := 0; i < len(need) && x.has(q.roles); i++ {
			x.meet(&need[i], &q, func(e *entry, at keyspace.Range) step {
				if q.roles == confinable && !e.wait.bars(need[i].Form) {
					return next
				}
				if w.holdsUp(e.wait) {
					return w.passQueue(&q, e, &need[i])
				}
				theirs := &e.wait.scope
				confines := theirs.extent == inRange
				if !o.found() || confines && o.scope.extent == everywhere {
					o.setEntry(&need[i], e, at)
				}
				if confines {
					o.scope.narrow(theirs.span)
				}
				o.scope.coarse = o.scope.coarse || theirs.coarse
				if seen++; seen >= fewKeys {
					return stop
				}
				return nextKey
			})
		}
	}
}

// passQueue says how far a search can skip at a reservation that w passes, because its transaction holds that call up.
// If it stops every writer there, all who queue at that lock wait for it in the end. A settlement can have thousands in its range.
func (w *Wait) passQueue(q *search, e *entry, in *held.Claim) step {
	if e.kind == point {
		w.Holding.InTheWay(w.Branch.shard.probe.key(e.key, keyspace.NoKeyUpdate), func(_ *held.Claim, l held.Lock) bool {
			if q.skipFrom(e.key); l.Mode.Covers(in.Mode) {
				q.skipFrom(l.Keys.Lo)
			}
			return true
		})
	}
	return next
}

// holdsUp reports whether v waits for the transaction of w anyway, so that queueing behind v would close a cycle.
// It looks only a few calls ahead; the search for deadlocks finds the longer cycles.
func (w *Wait) holdsUp(v *Wait) bool {
	h := w.holding
	if len(h.waits) == 0 && h.held.Entries() == 0 {
		return false
	}
	if v.cause.branch == h.branch && v.cause.serial == h.branch.serial {
		return true // however far ahead, or w would be stuck behind its own lock, and yield to that
	}
	for steps := 0; v != nil && steps < 4; v, steps = v.Ahead(), steps+1 {
		if v.holding == h || v.isBlockedBy(h) {
			return true
		}
	}
	return false
}

// isBlockedBy looks up all that w needs. A search for an obstacle meets w at each key that they share, so the answer is kept for as long as that lasts.
func (w *Wait) isBlockedBy(h *holding) bool {
	if inquiry := h.branch.shard.inquiry; w.inquiry != inquiry {
		w.inquiry, w.isBlocked = inquiry, h.blocks(w.need)
	}
	return w.isBlocked
}

func (h *holding) blocks(need []held.Claim) bool {
	in, _ := h.held.FirstInTheWay(need)
	return in != nil
}

func (h *holding) blocksKey(k keyspace.Key, mode keyspace.Mode) bool {
	return h.blocks(h.branch.shard.probe.key(k, mode))
}
