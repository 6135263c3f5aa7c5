package sim

import (
	"errors"
	"slices"
	"time"

	"rowlock/internal/core/deadlock"
	"rowlock/internal/core/holder"
	"rowlock/internal/net/wire"
	"rowlock/lab/sim/world"
)

const (
	mostYields = 3
	// longAfter is the least that wire.LongAfter can be on a fast clock.
	longAfter = wire.LongAfter * 98 / 100
	// A yield that is due, and a retry whose obstacle has gone, come within this: a few rounds of blocking notices.
	yieldBound = time.Second
)

// A conduct is what the oracle knows of a transaction's part in yielding, on either side.
type conduct struct {
	yielded, announced int    // with earlier attempts: yields that calls returned, and that owners were told of
	announcedAt        int    // the step of the last
	yieldedTo, awaits  *yield // its own last, and that of an earlier attempt

	blocked []blocking // all that it has ever held up
	paces   map[int]*pace
	had     [maxTables]claim  // as of the last view
	letGo   [maxTables]keySet // all that it has ever let go of, or been left with in a weaker mode
	ranged  [maxTables]keySet // all that it has ever had in a range
	inWay   [maxTables]keySet // all that it has ever held in a call's way
	behind  []*txn            // the holders that it was told it was stuck behind at a key that they did not block
	wasLong bool              // an owner has had a reason to think so

	overdue          *ask // the call that should yield, as of the last audit
	dueAt, clearedAt time.Duration
	metIdle          bool // since dueAt, one of that call's holders has been idle for long, and not just between two calls
	lastCallEnded    time.Duration
}

type yield struct {
	*holder.YieldError
	direct bool // the holder itself blocked the one key that the error names
}

// wanted returns what the call waited for, and in which table.
func wanted(w deadlock.Wait) (table int, _ claim) {
	return placeOf(w.Table), claimOf(spanOf(w.Keys), w.Mode)
}

// noteLosses follows each new view.
func (t *txn) noteLosses() {
	for table, has := range t.has {
		t.letGo[table] |= t.had[table].beyond(has)
	}
	t.had = t.has
}

type blocking struct {
	ask   *ask
	shard int
}

// A pace is how a holder has been getting on, as far as one shard can know.
type pace struct {
	since   time.Duration
	blocked bool
}

// inherit makes t a retry of last, as WithRetryOf does.
func (t *txn) inherit(last *txn) {
	t.Retry(&last.Txn)
	t.Priority, t.MayYield, t.yielded, t.announced = last.Priority, last.MayYield, last.yielded, last.announced
	t.awaits = last.yieldedTo
	if t.awaits == nil && last.Awaits() {
		t.awaits = last.awaits
	}
}

func (t *txn) noteHolds(shard int, now time.Duration) {
	if t.paces == nil {
		t.paces = map[int]*pace{}
	}
	if t.paces[shard] == nil {
		t.paces[shard] = &pace{since: now}
	}
}

// forgetPaces follows when t may have let go of all that it had in a shard. Its owner forgets what it was told of t, and so begins anew.
func (r *run) forgetPaces(t *txn) {
	for shard := range t.paces {
		if !slices.ContainsFunc(r.views[shard].holds, func(h hold) bool { return h.txn == t }) {
			t.wasLong = r.mayBeLong(t)
			delete(t.paces, shard)
		}
	}
}

func (t *txn) noteBlocks(a *ask, shard int) {
	if b := (blocking{a, shard}); !slices.Contains(t.blocked, b) {
		t.blocked = append(t.blocked, b)
	}
}

// mayBeLong reports whether t has coarsened, has been stuck, or has run on for long. Time in a queue that moves does not count.
func (r *run) mayBeLong(t *txn) bool {
	for _, p := range t.paces {
		if !p.blocked && r.Now+r.Latency+r.Jitter-p.since >= longAfter {
			return true
		}
	}
	return t.wasLong || r.disturbed(t.began, world.Everyone) || r.stalled(t.client, t.began)
}

// stalled reports whether a connection of c has been held up lately. If it was idle, that can be long after its fault began.
func (r *run) stalled(c *world.Client, since time.Duration) bool {
	return slices.ContainsFunc(r.Faults, func(f *world.Fault) bool { return f.A == c.Host && f.Held > max(0, since-aftermath) })
}

// noteYieldRequest follows what a client says about yielding, and checks that a retry does not come back too soon.
func (r *run) noteYieldRequest(t *txn, m *wire.Request) {
	switch m.Op {
	case wire.Op_PROGRESS:
		if p := t.paces[int(m.Shard)]; p != nil {
			t.wasLong = r.mayBeLong(t)
			*p = pace{r.Now, m.Progress != wire.Progress_RUNNING}
		}
	case wire.Op_YIELD:
		if t.announcedAt != r.Steps {
			t.announced, t.announcedAt = t.announced+1, r.Steps
		}
	case wire.Op_LOCK, wire.Op_LOCK_RANGE:
		if t.awaits == nil {
			return
		}
		r.counts.Returned++
		// A watch needs memory, and does not outlive its owner's connection.
		if o := r.txns[t.awaits.Stuck.Holder]; o != nil && o.keeps(t.awaits) && r.Memory == ampleMemory && !r.disturbed(o.began, world.Everyone) {
			r.fail(RetryWaits, "%s asks for locks, and %s is still there", t, o)
		}
		t.awaits = nil
	}
}

// keeps reports whether t has never let go of the lock that y was stuck behind: that key, or a range around it.
// If y was stuck through another call, that can be any of its locks that has been in a call's way.
func (t *txn) keeps(y *yield) bool {
	if t.releasing || t.cause != nil || t.killed || t.victim != nil {
		return false
	}
	table, key := wanted(y.Stuck)
	lock := key.all
	if !y.direct {
		lock = t.inWay[table]
	}
	inRange := t.ranged[table]&lock != 0
	if inRange {
		lock |= t.ranged[table]
	}
	// Without a rollback or an unlock, it can only have given back a provisional grant.
	return t.letGo[table]&lock == 0 && (y.direct && !inRange || t.rollbacks == 0 && !t.unlocks)
}

// hasFreed reports whether t, which lives on, has nothing left of that lock.
func (t *txn) hasFreed(y *yield) bool {
	table, key := wanted(y.Stuck)
	return y.direct && !t.has[table].conflicts(key)
}

// checkObstacle follows an owner's word that a call of t is stuck.
func (r *run) checkObstacle(t *txn, obstacle *wire.Obstacle) {
	wait := deadlock.WaitOf(obstacle.Wait)
	o := r.txns[wait.Holder]
	if o == nil || !r.mayBeLong(o) {
		r.fail(RightYield, "%s is told that it is stuck behind %v, which is not long", t, o)
	}
	if table, key := wanted(wait); key.all.len() > 1 || !o.has[table].conflicts(key) {
		t.behind = append(t.behind, o)
	}
	t.wasLong = true
}

// judgeYield follows a call that has failed with ErrYield.
func (r *run) judgeYield(c *call) {
	t := c.txn
	r.counts.Yields++
	var y *holder.YieldError
	if !errors.As(c.Err, &y) || !t.MayYield || t.Priority > 0 || !c.locks() {
		r.fail(RightYield, "%s, with priority %d, may not yield: %v", c, t.Priority, c.Err)
	}
	// Calls that were out together may be one yield.
	t.yieldedTo, t.yielded = &yield{y, !slices.Contains(t.behind, r.txns[y.Stuck.Holder])}, max(t.yielded, c.yielded+1)
	if max(t.yielded, t.announced) > mostYields {
		r.fail(RightYield, "%s yields a fourth time", c)
	}
	if r.txns[y.HeldUp.Holder] != t || !slices.ContainsFunc(t.blocked, func(b blocking) bool {
		return b.ask.txn == r.txns[y.HeldUp.Waiter] && b.ask.table == placeOf(y.HeldUp.Table)
	}) {
		r.fail(RightYield, "%s has not held up whom it says: %v", c, y)
	}
	if !slices.ContainsFunc(t.blocked, func(b blocking) bool {
		return b.ask.txn == r.txns[y.HeldUp.Waiter] && slices.ContainsFunc(b.ask.calls, func(w *call) bool { return !w.done || w.ended >= c.busySince })
	}) {
		r.fail(RightYield, "%s yields for a call that had returned before it began: %v", c, y)
	}
	// A shard is silent for as long as its client has not heard from it since a fault.
	o, shard := r.txns[y.Stuck.Holder], &r.views[y.Shard]
	since := min(c.began-aftermath, t.client.Heard[shard.node.Host])
	calm := !r.disturbed(since, world.Everyone) && !r.stalled(t.client, c.began)
	well := r.onlyClientsPaused(since) && !r.stalled(t.client, c.began) && shard.served() && shard.openedAt < c.began
	table, stuck := placeOf(y.Stuck.Table), keySet(0)
	for _, q := range c.requests {
		if q.table == table && q.mode == y.Stuck.Mode {
			stuck |= q.keys
		}
	}
	switch {
	case r.txns[y.Stuck.Waiter] != t || stuck == 0:
		r.fail(RightYield, "%s is told of another call: %v", c, y)
	case o == nil && well:
		r.fail(RightYield, "%s yields to a shard that is well: %v", c, y)
	case o == nil:
	case c.op == tryLock || c.op == lockAvailable:
		r.fail(RightYield, "%s waits for no transaction, and yields to one: %v", c, y)
	case !r.mayBeLong(o) || spanOf(y.Stuck.Keys)&(stuck|t.mayCover(table).all) == 0 ||
		!slices.ContainsFunc(o.blocked, func(b blocking) bool { return b.shard == y.Shard && b.ask.table == table }):
		r.fail(RightYield, "%s was not stuck where it says: %v", c, y)
	}
	switch {
	case !calm:
	case o != nil || shard.served():
		r.checkGone(c, CleanYield)
	default:
		// A call that yields to a shard that is away returns at once. Its withdrawals have left, and get the time to arrive.
		r.After(r.Latency+r.Jitter+slicedRound, func() {
			if t.cause == nil && !r.disturbed(c.ended, world.Everyone) {
				r.checkGone(c, CleanYield)
			}
		})
	}
	if !r.OneIn(4) {
		t.stepsLeft = 0 // as Run does; the others carry on with what they hold
	}
}

// auditYields looks for a yield that is due and does not come, and for a retry that holds something or does not come back.
func (r *run) auditYields() {
	for _, t := range r.open {
		if t.Awaits() && t.present {
			r.fail(RetryWaits, "%s holds or queues for something while it awaits its obstacle", t)
		}
		calm := t.cause == nil && !t.client.Dead && !r.disturbed(r.Now-yieldBound, world.Everyone)
		if a := r.dueYield(t); a != t.overdue || !calm {
			t.overdue, t.dueAt, t.metIdle = a, r.Now, false
		} else if a != nil {
			t.metIdle = t.metIdle || r.waitsForIdle(a)
			if t.metIdle && r.Now-t.dueAt > yieldBound {
				r.fail(DueYield, "call %d of %s waits for an idle holder, and others wait for it", a.id, t)
			}
		}
		if !calm || !t.Awaits() || len(t.calls) == 0 || r.isThere(t.awaits) {
			t.clearedAt = r.Now
		} else if r.Now-max(t.clearedAt, t.began) > yieldBound {
			r.fail(RetryWaits, "%s has not come back after %v", t, t.awaits)
		}
	}
}

// isThere reports whether the lock that was yielded to remains, or its shard has no owner who could say otherwise.
func (r *run) isThere(obstacle *yield) bool {
	o := r.txns[obstacle.Stuck.Holder]
	return !r.views[obstacle.Shard].served() || o != nil && (o.present || o.cause == nil) && !o.hasFreed(obstacle)
}

// dueYield returns a call of t that waits for an idle holder while t may yield and holds someone up, or nil.
func (r *run) dueYield(t *txn) *ask {
	// A YIELD that a fault has swallowed counts too.
	if !t.MayYield || t.Priority > 0 || t.announced >= mostYields || r.disturbed(time.Duration(t.Born), world.Everyone) && t.Born != int64(t.began) {
		return nil
	}
	if !slices.ContainsFunc(r.graph.edges, func(e edge) bool { return e.holder == t && !e.soft && r.queues(e) }) {
		return nil
	}
	for _, e := range r.graph.edges {
		if e.ask.txn == t && r.queues(e) && len(e.holder.calls) == 0 {
			return e.ask
		}
	}
	return nil
}

// waitsForIdle tells one holder that is idle from a succession of them, each of which an audit has caught between two calls.
func (r *run) waitsForIdle(a *ask) bool {
	return slices.ContainsFunc(r.graph.edges, func(e edge) bool {
		return e.ask == a && len(e.holder.calls) == 0 && r.Now-e.holder.lastCallEnded > wire.LongAfter
	})
}

// queues reports whether the call that e leads from stands in a line that can move, and is still wanted.
func (r *run) queues(e edge) bool {
	return r.views[e.shard].served() && !e.ask.passive && !e.ask.outside && e.ask.wanted()
}
