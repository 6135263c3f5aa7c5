package locktable

import (
	"time"

	"rowlock/internal/clock"
	"rowlock/internal/core/keyspace"
	"rowlock/internal/core/list"
	"rowlock/internal/net/wire"
)

// A wakeQueue is the calls that waited for a large transaction which has gone. They are looked at over a while, and meanwhile
// keep their ages and their reservations. All at once, they and whatever their transactions do next would stand in front of
// everybody else, on every link and at every owner that they go on to.
type wakeQueue struct {
	line  list.Ring[Wait]
	gap   time.Duration // between two calls
	next  clock.Time
	delay time.Duration // see NoteDelay
}

// NoteDelay says how long requests now wait at the node before they are read. The calls that a release lets go spend no credit,
// so only this keeps them from burying a node that is behind.
func (s *Shard) NoteDelay(delay time.Duration) { s.wakeQueue.delay = delay }

const (
	// They go this many times as fast as they came, but all within longestSpread. A cycle of queue order
	// can be hidden among them for that long, and must still be found in time.
	wakeQueueSpeedup = 4
	longestSpread    = wire.CycleBound / 2

	leastWakeGap   = 20 * time.Microsecond  // a few times what a call and its release cost an owner
	longestWakeGap = 125 * time.Microsecond // so few, so far apart, disturb nobody
	leastSpread    = time.Millisecond       // no timer is finer
	mostOverdue    = 4 * time.Millisecond   // making up for a longer stall would only cause the next

	// At a node that is behind, so many go in the time that its requests wait, and at least a thousand a second.
	wakesPerDelay, slowestWakeGap = 256, time.Millisecond

	mostHurried = 64 // looks at others that one request may bring forward
)

func spreadFor(waited time.Duration) time.Duration {
	return min(waited/wakeQueueSpeedup, longestSpread)
}

// gather moves the calls that wait for h into the wake queue, if h is large, or long at a node that is behind.
// Release must follow. Whoever has only a few keys may be passing on a hot one, and that must not wait.
func (s *Shard) gather(h *holding) {
	if s.waiting < 2 || h.behindRange.Empty() && h.parked.Empty() && h.awaiting.Empty() {
		return
	}
	lasted := s.now.Sub(h.branch.holdsSince)
	if !s.wakeQueue.line.Empty() && spreadFor(lasted) < longestSpread/wakeQueueSpeedup {
		return // its few waiters could only keep their time by hurrying all those ahead of them
	}
	if spreadFor(lasted) >= leastSpread && h.large() || lasted >= wire.LongAfter && s.wakeQueue.delay > wire.Tick {
		s.pace(lasted)
		s.upsets++
		h.eachLine(s.wakeQueue.line.Take)
	}
}

func (h *holding) large() bool {
	if h.held.Coarsened() || h.held.Entries() >= keyspace.ManyKeys {
		return true
	}
	w := h.parked.First()
	return w != nil && w.scope.extent == inRange
}

// pace must come before calls join the wake queue that have gathered over the given time.
func (s *Shard) pace(lasted time.Duration) {
	q := &s.wakeQueue
	gap := min(max(spreadFor(lasted)/time.Duration(s.waiting), leastWakeGap), longestWakeGap)
	if q.line.Empty() {
		q.gap, q.next = gap, max(q.next, s.now)
	}
	q.gap = min(q.gap, gap)
}

// letGo wakes those whose time has come.
func (s *Shard) letGo() {
	q := &s.wakeQueue
	q.next = max(q.next, s.now.Add(-mostOverdue))
	for w := q.line.First(); w != nil && q.next <= s.now; w = q.line.First() {
		q.next = q.next.Add(max(q.gap, min(q.delay/wakesPerDelay, slowestWakeGap)))
		if s.runQueue.Push(&w.link, w); w.Manner == wire.Manner_AWAIT {
			w.place = leaving
		}
	}
}

// mayBeDue reports whether w may stand in a line of Work's or in the wake queue. Whole lines are moved there unseen.
func (s *Shard) mayBeDue(w *Wait) bool {
	return w.looked == 0 || w.looked != s.upsets && (!s.runQueue.Empty() || !s.wakeQueue.line.Empty())
}

// HasStaleSeal reports whether w has been woken, and still reserves no more than the range that last blocked it allowed.
func (w *Wait) HasStaleSeal() bool { return w.scope.sealed() && w.Branch.shard.mayBeDue(w) }

// hurry wakes a call that another has queued behind, if it may be in the wake queue. That costs it one needless look at most.
func (s *Shard) hurry(w *Wait) {
	if !s.wakeQueue.line.Empty() && w.behind == nil && s.mayBeDue(w) {
		s.wake(w)
	}
}

// makeWay looks at the wait that stops a request which cannot wait, if that may be due, and reports whether it has.
// It may reserve what it no longer needs, or what a range no longer lets it.
func (s *Shard) makeWay(o *obstacle) bool {
	w := o.ahead()
	if w == nil || !s.mayBeDue(w) {
		return false
	}
	s.look(w)
	return true
}
