package locktable

import (
	"slices"
	"time"
	"unsafe"

	"rowlock/internal/clock"
	"rowlock/internal/core/held"
	"rowlock/internal/core/keyspace"
	"rowlock/internal/net/wire"
)

// Tens of thousands of calls can wait for one key. If they all reserved their other keys, or their transactions went on holding
// what others want, the whole table would move at that key's pace. And each slow holder would have them all looked at.
//
// So only the front of a queue waits in the usual way. The rest is its tail, where a call reserves nothing and is not looked at.
// A queue gets a tail when it is crowded, or long: when a transaction would have queued for wire.LongAfter by the time that it is
// served. It stays long until its tail has gone. A call in a long tail steps aside, and its transaction may yield. That one then
// keeps its turn with an AWAIT, and is called back when its turn has come.
//
// All the calls of a queue have one key, mode and standing, so whatever stops the front stops the tail. A holder's call that is stuck leaves
// its queue, and so the tail follows: it must hear of that, and might be on a cycle that no edge shows. Neither is so in a long queue that a
// lock on its key stops. To look at all of that for each slow holder would make the next one slow.

// A queueID says which calls queue together.
type queueID struct {
	key      keyspace.Key
	mode     keyspace.Mode
	standing standing
}

// A keyQueue is the calls for a few keys that are stopped at one of them.
type keyQueue struct {
	id         queueID
	front      int   // parked, or woken from the tail. There is one at least while there is a tail
	latest     *Wait // the last that came to the front, while it is there
	tail, away turns // with WAIT, and with AWAIT
	long       bool
	crowded    bool // see noteCrowd

	tempo
	sent   clock.Time // the last time that one was called back
	pauses pauses
}

// A tempo is how fast calls are granted.
type tempo struct {
	pace   time.Duration // between two grants, on average
	served clock.Time    // the last grant
}

const (
	queueBytes = int64(unsafe.Sizeof(keyQueue{})+unsafe.Sizeof(queueID{})) + 32 // with its place in table.queues

	// shortFront is how many a tail keeps at the front. They do not yield, so they must be few.
	shortFront = 2
	// slowestCallBack is for a key that those who are called back turn out not to want.
	slowestCallBack = wire.Tick
)

// InTail reports whether w stands in the tail of a queue, and so reserves nothing.
func (w *Wait) InTail() bool { return w.place == inTail }

// A Queue names the queue for one key. It is only for comparing.
type Queue struct{ of *keyQueue }

// MovesUntil returns the queue of w, and until when that counts as moving. The time is 0 unless w is in its tail, and needs no other key.
//
// When a queue last served a call, nothing was in the way of its other calls. So a cycle through w is younger than that, and stops the queue.
// A queue counts as stopped once its next grant is late and its key's holder is known to wait, or else once that holder is long.
func (w *Wait) MovesUntil(now clock.Time) (Queue, clock.Time) {
	if !w.onlyAwaitsTurn() {
		return Queue{}, 0
	}
	q := w.queue
	if late := now.Sub(q.served) >= 2*q.pace; late && !w.holderRuns() {
		return Queue{}, 0
	}
	return Queue{q}, min(now.Add(max(q.pace, time.Millisecond)), q.served.Add(wire.LongAfter))
}

// holderRuns reports whether at most one transaction holds the key at which w is stopped, and is not known to wait.
func (w *Wait) holderRuns() (runs bool) {
	s, holders := w.Branch.shard, 0
	runs = true
	s.store.Conflicts(w.Holding, s.probe.key(w.key, w.mode), func(_ *held.Claim, l held.Lock) bool {
		holders++
		runs = holders == 1 && BranchOf(l.Holding).waiting() == running
		return runs
	})
	return runs
}

// onlyAwaitsTurn reports whether w stands in a tail, and needs nothing that the front of its queue does not.
func (w *Wait) onlyAwaitsTurn() bool {
	return w.place == inTail && w.turn > 0 && w.looked != 0 && onlyKeys(w.need) && held.CountKeys(w.need) == 1
}

// queueFor returns the queue that w belongs to while o stops it, or nil.
func (w *Wait) queueFor(o *obstacle) *keyQueue {
	byKeys := o.scope.extent == everywhere && o.lock.Form == held.Keys && (o.entry == nil || o.entry.claim.Form == held.Keys)
	if !byKeys || !onlyFewKeys(w.need) || w.passes || w.Holder() && w.Holding.Holds(o.at.Lo) {
		return nil
	}
	tb, id, stuck := w.holding.table, queueID{o.at.Lo, o.in.Mode, w.standing}, w.Holder() && o.cause.long()
	if q := w.queue; q != nil && q.id == id && (!stuck || q.long && o.entry == nil) {
		return q
	} else if stuck {
		return nil
	}
	q := tb.queues.of[id]
	if q == nil {
		q = &keyQueue{id: id}
		q.pauses.served = w.Branch.shard.now
		tb.queues.put(id, q)
	}
	return q
}

// takeTurn puts w in the queue for its obstacle, and reports whether its place is in the tail.
func (s *Shard) takeTurn(w *Wait, o *obstacle) (inTail bool) {
	q := w.queueFor(o)
	if q == w.queue {
		return w.turn > 0
	}
	s.leaveQueue(w)
	if w.queue = q; q == nil {
		return false
	}
	if long := q.isLongFor(w, s.now); long || q.followsWriters() && len(q.away) == 0 {
		s.setLong(q, long)
	}
	w.late = q.front >= shortFront && q.comesTooLate(w, s.now)
	if q.front > 0 && !w.overdue() && (w.late || q.hasOlder(w) || s.frontIsFull(q, w) && q.latest != nil && w.rank >= q.latest.rank) {
		q.tail.Push(w)
		return true
	}
	if q.front == 0 {
		q.served = s.now
	}
	q.front, q.latest = q.front+1, w
	return false
}

// followsWriters reports whether q is long only while a queue of writers is. Its calls are granted together, and must not yield
// to one another. Newcomers cannot yield, and gain from leaving their other keys free.
func (q *keyQueue) followsWriters() bool {
	return q.id.standing != newcomer && !q.id.mode.Conflicts(q.id.mode)
}

func (q *keyQueue) behind() int { return len(q.tail) + len(q.away) }

func (q *keyQueue) hasOlder(w *Wait) bool {
	return len(q.tail) > 0 && q.tail[0].olderThan(w) || len(q.away) > 0 && q.away[0].olderThan(w)
}

// isLongFor counts the time that the transaction has spent in other queues. Those may be for keys that the members of this one hold.
func (q *keyQueue) isLongFor(w *Wait, now clock.Time) bool {
	ahead := q.front + q.behind()
	if q.followsWriters() {
		return ahead >= shortFront && slices.ContainsFunc(keyspace.Modes[:], func(other keyspace.Mode) bool {
			writers := w.holding.table.queues.of[queueID{q.id.key, other, q.id.standing}]
			return other.Conflicts(q.id.mode) && writers != nil && writers.long
		})
	}
	wait := time.Duration(ahead) * q.pace
	if w.holding.gate.keptOut == 0 { // or that time may have been spent outside, which says nothing of this key
		wait += w.queuedBefore + now.Sub(w.Since)
	}
	return ahead >= shortFront && wait >= wire.LongAfter
}

// frontIsFull leaves room, once there is a tail, for those who have been called back.
// A phase of holders has a wider front. Often only a reservation stops them, and a tail hides a cycle through that for wire.LongAfter.
func (s *Shard) frontIsFull(q *keyQueue, w *Wait) bool {
	most := s.config.Bounds.Front
	if w.phased && q.followsWriters() {
		most *= most
	}
	return q.front >= most || q.long && q.front >= shortFront && q.behind() == 0
}

// standInTail takes the place of the rest of park.
func (s *Shard) standInTail(w *Wait, o *obstacle) {
	if w.place == outside {
		s.countOutside(w, -1)
	}
	s.standAside(w)
	w.place, w.key, w.mode, w.deep = inTail, o.at.Lo, o.in.Mode, !w.queue.long && o.deep()
	w.wasStuck = false // or every later call would go before it: see ranksBefore
	w.parts = min(w.parts, toBeAsked)
	s.setEntries(w, 0)
	s.show(w, w.activity())
}

func (s *Shard) setLong(q *keyQueue, long bool) {
	was := q.long
	if q.long = long; was == long || q.id.standing == newcomer {
		return
	}
	for _, w := range q.tail {
		w.deep = false
		s.show(w, blocked)
		s.tell(w)
	}
}

// noteServed must come before a call leaves its queue with its grant.
func (t *tempo) noteServed(now clock.Time) {
	t.pace += (min(now.Sub(t.served), wire.LongAfter) - t.pace) / 8
	t.served = now
}

// leaveQueue lets the next in turn take the place of w.
func (s *Shard) leaveQueue(w *Wait) {
	q := w.queue
	if q == nil {
		return
	}
	switch w.queue = nil; {
	case w.Manner == wire.Manner_AWAIT:
		q.away.Remove(int(w.turn))
	case w.turn > 0:
		q.tail.Remove(int(w.turn))
	default:
		if q.front--; q.latest == w {
			q.latest = nil
		}
		s.moveUp(q, w)
	}
	q.long = q.long && (q.behind() > 0 || q.front > shortFront)
	if s.watchAway(q); q.front+len(q.away) == 0 {
		w.holding.table.queues.delete(q.id)
	}
}

// moveUp fills a place at the front. One that is called back takes a while to come, and the key must not stand idle meanwhile.
// So a later call fills an empty front, and its grant calls back one more, until enough are on their way.
//
// A member of a phase hands its place to the next member, even if calls of a later rank fill the front.
func (s *Shard) moveUp(q *keyQueue, left *Wait) {
	if len(q.tail) > 0 && q.tail[0].opener != nil && q.tail[0].rank <= left.rank {
		s.bringToFront(q)
	}
	for calledBack := false; q.front < shortFront && (!calledBack || q.front == 0); {
		next, away := q.next(&q.tail, s.now), q.next(&q.away, s.now)
		switch {
		case away != nil && !calledBack && (next == nil || away.turnBefore(next)):
			q.away.Pop()
			away.queue, away.place, q.sent, calledBack = nil, leaving, s.now, true
			s.wake(away)
		case next != nil:
			s.bringToFront(q)
		default:
			return
		}
	}
}

func (s *Shard) bringToFront(q *keyQueue) {
	q.front, q.latest = q.front+1, q.tail.Pop()
	s.wake(q.latest)
}

// watchAway has the clock call back those who are away, while no grant will.
func (s *Shard) watchAway(q *keyQueue) {
	if q.front == 0 && len(q.away) > 0 {
		s.setTimer(q.next(&q.away, s.now), q.nextCallBack(s.now))
	}
}

func (q *keyQueue) nextCallBack(now clock.Time) clock.Time {
	return max(q.sent.Add(min(q.pace, slowestCallBack)), now.Add(-mostOverdue))
}

// awaitTurn is the first look at an AWAIT that names no holder.
func (s *Shard) awaitTurn(w *Wait, res *Result) {
	var q *keyQueue
	if c := w.ask.Claims; onlyKeys(c) && held.CountKeys(c) == 1 {
		q = w.holding.table.queues.of[queueID{c[0].Keys[0], c[0].Mode, holder}]
	}
	if q == nil || q.front < shortFront && q.behind() == 0 {
		res.Outcome = Granted
	} else if s.keep(w, res) {
		w.place, w.queue, w.key, w.mode = inTail, q, q.id.key, q.id.mode
		q.away.Push(w)
		s.setLong(q, true)
		s.watchAway(q)
		s.begin(w, res)
	}
}

// lookAtTurn is for one whose timer has run out, and reports whether it is called back.
func (s *Shard) lookAtTurn(w *Wait) (ends bool) {
	q := w.queue
	if w.link.Leave(); q.front == 0 {
		q.sent = q.nextCallBack(s.now)
	}
	return q.front == 0
}
