package sim

import (
	"cmp"
	"errors"
	"slices"
	"time"

	"rowlock/internal/core/holder"
	"rowlock/internal/net/wire"
)

const (
	mostYields = 3
	longAfter  = 100 * ms
	// A yield that is due, and a retry whose obstacle has gone, come within this.
	yieldBound = 500 * ms
)

// A conduct is what the oracle knows of a transaction's part in yielding, on either side.
type conduct struct {
	yielded           int      // with earlier attempts; calls that were out together count once
	mayHaveYielded    int      // the same, but each call counts
	yieldedTo, awaits []*yield // its own, and those of an earlier attempt. A retry waits for the obstacle of one
	inherited         []*yield // awaits, as it was at first
	keepsPlace        bool     // an earlier attempt has yielded to a queue: rule 23.4

	heldFrom, heldUntil time.Duration // when the views first showed a lock of it, and last
	wasStuck            bool
	idleSince           time.Duration
}

type yield struct {
	*holder.YieldError
	at time.Duration
}

// anyShard is the obstacle of a call that has given up on a shard. Its error does not say which.
const anyShard = -1

// keys returns what the call waited for, and in which table.
func (y *yield) keys() (table int, _ claim) {
	return placeOf(y.Stuck.Table), claimOf(spanOf(y.Stuck.Keys), y.Stuck.Mode)
}

// inherit makes t a retry of last, as WithRetryOf does.
func (t *txn) inherit(last *txn) {
	t.Retry(&last.Txn)
	t.Priority, t.MayYield, t.yielded, t.mayHaveYielded = last.Priority, last.MayYield, last.yielded, last.mayHaveYielded
	if t.awaits = last.yieldedTo; t.awaits == nil && last.Awaits() {
		t.awaits = last.awaits
	}
	t.inherited = t.awaits
	t.keepsPlace = last.keepsPlace || slices.ContainsFunc(last.yieldedTo, func(y *yield) bool { return y.Queue })
}

// mayBeLong reports whether t has coarsened, has been stuck, or has held a lock for long.
func (r *run) mayBeLong(t *txn) bool {
	if t.present {
		t.heldUntil = r.Now
	}
	return t.heldFrom != 0 && t.heldUntil-t.heldFrom >= fast(longAfter) || t.hadRange || t.wasStuck || !r.undisturbed(t, t.began)
}

// judgeYield follows a call that has failed with ErrYield.
func (r *run) judgeYield(c *call) {
	t := c.txn
	r.counts.Yields++
	y, told := errors.AsType[*holder.YieldError](c.Err)
	if !told || t.stage != unprepared || !t.MayYield || t.Priority > 0 || !c.locks() {
		r.fail(RightYield, "%s, with priority %d, may not yield: %v", c, t.Priority, c.Err)
	}
	t.yieldedTo, t.yielded, t.mayHaveYielded = append(t.yieldedTo, &yield{y, r.Now}), max(t.yielded, c.yielded+1), t.mayHaveYielded+1
	if t.yielded > mostYields && !y.Queue {
		r.fail(RightYield, "%s yields a fourth time", c)
	}
	if y.HeldUp.Holder.Seq != t.Seq || !r.heldUp(c, r.txn(y.HeldUp.Waiter.Seq), placeOf(y.HeldUp.Table)) {
		r.fail(RightYield, "%s has not held up whom it says: %v", c, y)
	}
	r.checkObstacle(c, &yield{YieldError: y})
	if !r.OneIn(4) {
		t.stepsLeft = 0 // as Run does; the others carry on with what they hold
	}
}

// heldUp reports whether waiter has waited for the transaction of c while that was busy.
func (r *run) heldUp(c *call, waiter *txn, table int) bool {
	// No view shows what lasts only for a part of a step: a wait that is refused memory for its edges, a replacement that is
	// planned again, or a lock that comes into the way of a wait just before that is reaped.
	fleeting := func(q *request) bool {
		mayBe := r.Memory < ampleMemory || r.mayPassBudget(waiter, table) || r.cutOff(waiter.client, waiter.began)
		return mayBe && q.table == table && q.canWait() && (q.state != returned || q.Err != nil || q.ended >= c.busySince) && r.mayNeed(q).conflicts(c.txn.mayHave(table))
	}
	return slices.ContainsFunc(waiter.made, fleeting) ||
		slices.ContainsFunc(c.txn.blocked, func(e *edge) bool { return e.txn == waiter && e.table == table && e.stoodSince(c.busySince) })
}

func (r *run) checkObstacle(c *call, y *yield) {
	t, o, v := c.txn, r.txn(y.Stuck.Holder.Seq), &r.views[y.Shard]
	table, keys := y.keys()
	// If the long holder has only just left, the error names a call that was waiting for it.
	toLong := func(e *edge) bool {
		return e.shard == y.Shard && e.table == table && e.stoodSince(c.began-longAfter) && r.mayBeLong(e.holder)
	}
	switch {
	case y.Stuck.Waiter.Seq != t.Seq || !c.names(table):
		r.fail(RightYield, "%s is told of another call: %v", c, y)
	case o == nil:
		// A shard is silent for as long as its client has not heard from it since a fault.
		if v.served() && v.openedAt < c.began && r.undisturbed(t, min(c.began-aftermath, t.client.Heard[v.node.Host])) {
			r.fail(RightYield, "%s yields to a shard that is well: %v", c, y)
		}
	case !c.canWait():
		r.fail(RightYield, "%s waits for no transaction, and yields to one: %v", c, y)
	case y.Queue:
		r.checkQueue(c, y, o)
	case keys.all&(c.claimIn(table).all|t.mayCover(table).all) == 0 || !slices.ContainsFunc(o.blocked, toLong) && !slices.ContainsFunc(o.waited, toLong):
		r.fail(RightYield, "%s was not stuck where it says: %v", c, y)
	}
}

// checkQueue wants two others to have asked for the key while c was out, the one that it names among them, unless some await their turn.
func (r *run) checkQueue(c *call, y *yield, named *txn) {
	table, key := y.keys()
	wanted := func(q *request) bool { return q.table == table && (q.keys|r.mayNeed(q).all)&key.all != 0 }
	awaited := func(o *yield) bool { return o.Queue && o.Stuck.Table == y.Stuck.Table && o.Stuck.Keys == y.Stuck.Keys }
	rivals, isAwaited := 0, false
	var stays []stay
	for _, o := range r.txns {
		meanwhile := len(o.calls) > 0 || o.idleSince >= c.began || !r.undisturbed(o, o.began)
		if meanwhile && slices.ContainsFunc(o.inherited, awaited) {
			rivals, isAwaited = rivals+1, true
		}
		var queued time.Duration
		for _, q := range o.made {
			s := r.stayOf(q)
			if queued += s.to - s.from; !wanted(q) {
				continue
			}
			if s.queued = queued; q.call != c && s.to >= c.began {
				rivals++
			}
			stays = append(stays, s)
		}
	}
	if r.counts.QueueYields++; rivals < 2 || key.all&c.claimIn(table).all == 0 || !slices.ContainsFunc(named.made, wanted) {
		r.fail(RightYield, "%s was in no long queue where it says: %v", c, y)
	}
	if longest := longestForecast(stays); longest < fast(longAfter) && !isAwaited {
		r.fail(RightYield, "%s yields to a queue that takes at most %v: %v", c, longest, y)
	}
}

// A stay is when a request may have been at its owner, and how long its transaction may have queued in all by then.
type stay struct{ from, to, queued time.Duration }

func (r *run) stayOf(q *request) stay {
	if q.state != returned || q.Err != nil && !r.undisturbed(q.txn, q.began) {
		return stay{from: q.began, to: r.Now}
	}
	return stay{from: q.began, to: q.ended}
}

// longestForecast is the most that anyone can have expected to queue (rule 22.4), since the last time that nobody asked for the key.
func longestForecast(stays []stay) time.Duration {
	slices.SortFunc(stays, func(a, b stay) int { return cmp.Compare(a.from, b.from) })
	var present []stay
	var ahead int
	var turn, queued time.Duration
	for _, s := range stays {
		if present = slices.DeleteFunc(present, func(o stay) bool { return o.to < s.from }); len(present) == 0 {
			ahead, turn, queued = 0, 0, 0
		}
		ahead, turn, queued = max(ahead, len(present)), max(turn, s.to-s.from), max(queued, s.queued)
		present = append(present, s)
	}
	return time.Duration(ahead)*turn + queued
}

// checkReturn follows each LOCK. A retry must not ask for anything while the lock that it has yielded to is still there.
func (r *run) checkReturn(t *txn, a *ask) {
	obstacles := t.awaits
	if obstacles == nil || a.manner == wire.Manner_AWAIT {
		return
	}
	t.awaits = nil
	r.counts.Returned++
	if r.Memory == ampleMemory && !slices.ContainsFunc(obstacles, r.mayHaveGone) { // an AWAIT needs memory
		r.fail(RetryWaits, "%s asks for locks, after %v", t, obstacles[0])
	}
}

// mayHaveGone is false if the holder has had that lock ever since the yield.
func (r *run) mayHaveGone(y *yield) bool {
	o := r.txn(y.Stuck.Holder.Seq)
	if y.Queue || o == nil || o.cause != nil || o.condemned || o.lost != nil {
		return true
	}
	table, keys := y.keys()
	since, there := o.believesSince(table, keys.without(^r.tables[table].in[y.Shard]))
	return !there || since > y.at
}

// auditYields looks for a yield that is due and does not come, and for a retry that holds something or does not come back.
func (r *run) auditYields() {
	for _, t := range r.open {
		if t.Awaits() && t.heldFrom != 0 {
			r.fail(RetryWaits, "%s holds something while it awaits its obstacle", t)
		}
		if t.cause != nil || len(t.calls) == 0 || !t.MayYield || !r.undisturbed(t, r.Now) {
			continue
		}
		if c := r.dueYield(t); c != nil && r.lasts(DueYield, c, yieldBound) {
			r.fail(DueYield, "%s waits for an idle holder, and others wait for it", c)
		}
		lacksCredit := r.MostCredit != 0 && len(t.asks) == 0 // its AWAIT is a newcomer's, and has yet to leave (rule 2.7)
		if t.Awaits() && t.awaits != nil && !lacksCredit && !slices.ContainsFunc(t.awaits, r.isThere) && r.lasts(RetryWaits, t, yieldBound) {
			r.fail(RetryWaits, "%s has not come back after %v", t, t.awaits)
		}
	}
}

// isThere reports whether the holder has what was yielded to or stops a call for that, or its shard has no owner who could say otherwise.
func (r *run) isThere(y *yield) bool {
	if y.Shard == anyShard {
		return slices.ContainsFunc(r.views, func(v view) bool { return !v.served() })
	}
	v := &r.views[y.Shard]
	if !v.served() || y.Stuck.Holder.Seq == 0 {
		return !v.served()
	}
	table, keys := y.keys()
	if y.Queue { // those who only await their turn are called back by the clock
		return slices.ContainsFunc(v.waits, func(w wait) bool { return w.table == table && w.manner == wire.Manner_WAIT && w.need.all&keys.all != 0 })
	}
	wanted := slices.ContainsFunc(v.waits, func(w wait) bool { return w.table == table && w.need.conflicts(keys) })
	return slices.ContainsFunc(v.holds, func(h hold) bool {
		return h.txn == r.txn(y.Stuck.Holder.Seq) && h.table == table && (wanted || h.conflicts(keys))
	})
}

// dueYield returns a call of t that waits for an idle holder while t may yield and holds someone up, or nil.
func (r *run) dueYield(t *txn) *call {
	holdsUp := func(e *edge) bool {
		return e.end == stands && (e.part == nil || e.part.succeeded()) && r.aloneStops(e)
	}
	if t.stage != unprepared || t.Priority > 0 || t.mayHaveYielded >= mostYields || t.condemned || !slices.ContainsFunc(t.blocked, holdsUp) {
		return nil
	}
	for _, e := range t.waited {
		if e.end == stands && r.queues(e) && r.isIdle(e.holder, longAfter) {
			return e.call
		}
	}
	return nil
}

// aloneStops reports whether a call that is still wanted would be granted but for the holder of e. An owner need not know of any other.
func (r *run) aloneStops(e *edge) bool {
	v := &r.views[e.shard]
	another := func(o *edge) bool { return o.ask == e.ask && o != e }
	return r.queues(e) && v.waitOf(e.ask).ahead == nil && !slices.ContainsFunc(v.edges, another)
}

// judgeIdler follows when the idle limit has ended t. Those who have yielded to it wait without an edge.
func (r *run) judgeIdler(t *txn) {
	r.counts.Idlers++
	awaited := slices.ContainsFunc(r.txns, func(o *txn) bool { return o.yieldedTo != nil })
	if !r.isIdle(t, fast(r.IdleLimit)) || len(t.blocked) == 0 && !awaited {
		r.fail(IdleLimit, "%s: %v", t, t.cause)
	}
}

// auditIdlers looks for an idle transaction that is all that a call waits for, and that outlasts the limit.
func (r *run) auditIdlers() {
	for e := range r.edges {
		t := e.holder
		if r.IdleLimit == 0 || t.stage != unprepared || !r.isIdle(t, auditEvery) || t.cause != nil || !r.aloneStops(e) {
			continue
		}
		if r.undisturbed(t, r.Now) && r.lasts(IdleLimit, [2]any{e, t.idleSince}, r.IdleLimit+time.Second) {
			r.fail(IdleLimit, "%s lives on, and %v", t, e)
		}
	}
}
