package callers

import (
	"slices"
	"sort"
	"sync"
	"time"

	"rowlock/internal/clock"
	"rowlock/internal/net/transport"
)

// turns share out the cores among requests, by fair queueing: the next goes to the caller that has had the least time,
// and of its connections to the one that has had the least.
//
// Go's scheduler gives each goroutine that is ready up to 10 ms. So a few hundred connections that always have another request
// would make everything else, leases included, wait for seconds. Those that wait for a turn are not ready.
//
// A turn cannot be taken back, and a caller with short requests often has none waiting for an instant. A flood of long ones would
// take every turn in each such instant. So once a caller has waited long, those that have had more than it get only half of the turns each.
type turns struct {
	mu      sync.Mutex
	free    int
	half    int
	callers queue

	owed      *queue // the last caller that has waited long, though it has had less than its share
	owedUntil clock.Time

	oneCore bool       // no core can be set aside for leases and links, so the only turn makes way for them
	yielded clock.Time // when it last did; this belongs to whoever has that turn
}

// newTurns leaves the last core to leases and links.
func newTurns(cores int) *turns {
	return &turns{free: max(1, cores-1), half: max(1, (cores-1)/2), oneCore: cores == 1}
}

const (
	// mostSaved is how far a caller that asks for little stays behind those that ask for much. It must outlast a turn of theirs, and what has piled up behind that.
	mostSaved = 4 * longestTurn
	// owedFor is how often a caller can meet a flood that has all the turns.
	owedFor = time.Second
)

// A queue is a connection's, a caller's, or that of all callers. It is in its parent for as long as any request waits in it.
type queue struct {
	had      time.Duration
	level    time.Duration // the most that a child has had when it was chosen for having the least
	children []child       // the one that has had the least first
	requests []waiter      // only in a connection's
	running  int           // only in a caller's: how many turns it has
}

// A waiter is a request in a queue.
type waiter struct {
	caller  *queue
	since   clock.Time
	granted chan clock.Time
}

// A child is a queue, and what it had had when it was put in its place.
type child struct {
	*queue
	rank time.Duration
}

func (q *queue) empty() bool { return len(q.children)+len(q.requests) == 0 }

// join comes before a request is added to c. One that has been idle has saved up only so much.
func (q *queue) join(c *queue, saved time.Duration) {
	if c.empty() {
		c.had = max(c.had, q.level-saved)
		q.place(c)
	}
}

func (q *queue) place(c *queue) {
	at := sort.Search(len(q.children), func(i int) bool { return q.children[i].rank > c.had })
	q.children = slices.Insert(q.children, at, child{c, c.had})
}

// next removes the request whose turn it is, if there is any. It passes over the children that have enough.
func (q *queue) next(hasEnough func(*queue) bool) (_ waiter, found bool) {
	if len(q.requests) > 0 {
		first := q.requests[0]
		q.requests = q.requests[1:]
		return first, true
	}
	for {
		at := slices.IndexFunc(q.children, func(c child) bool { return !hasEnough(c.queue) })
		if at < 0 {
			return waiter{}, false
		}
		first := q.children[at]
		if q.children = slices.Delete(q.children, at, at+1); first.rank != first.had {
			q.place(first.queue)
			continue
		}
		request, _ := first.next(func(*queue) bool { return false })
		if at == 0 {
			q.level = max(q.level, first.had)
		}
		if !first.empty() {
			q.place(first.queue)
		}
		return request, true
	}
}

// hasEnough reports whether a caller must leave any further turn to one that is owed it.
func (t *turns) hasEnough(caller *queue, now clock.Time) bool {
	return t.owed != nil && now < t.owedUntil && caller.running >= t.half && caller.had >= t.callers.level && caller.had > t.owed.had
}

// passOn gives out the free turns. If it leaves any, each caller that waits has a turn, whose end brings it here again.
func (t *turns) passOn(now clock.Time) {
	for t.free > 0 {
		w, found := t.callers.next(func(caller *queue) bool { return t.hasEnough(caller, now) })
		if !found {
			return
		}
		if now.Sub(w.since) >= lateAfter && w.caller.had < t.callers.level {
			t.owed, t.owedUntil = w.caller, now.Add(owedFor)
		}
		t.free--
		w.caller.running++
		w.granted <- now
	}
}

// TakeTurn waits until the request may compute. It must not wait for anything else before EndTurn.
// The two are for the request's own goroutine, and either does nothing if it is repeated.
func (c *Charge) TakeTurn() {
	if c.turnBegan != 0 {
		return
	}
	a, t, began := c.account, c.account.pool.turns, clock.Now()
	caller := &a.caller.queue
	t.mu.Lock()
	if t.free > 0 && caller.empty() && !t.hasEnough(caller, began) {
		t.free--
		caller.running++
		t.mu.Unlock()
		c.turnBegan = began
	} else {
		granted := make(chan clock.Time, 1)
		t.callers.join(caller, mostSaved)
		caller.join(&a.queue, 0)
		a.queue.requests = append(a.queue.requests, waiter{caller, began, granted})
		crowds := len(caller.children) > crowd
		t.passOn(began)
		t.mu.Unlock()
		if crowds {
			a.pool.offenders.note(a, slowed)
		}
		// The turn counts from when it was passed on, not from when this goroutine runs. On busy cores that is most of a short
		// turn, and a flood of those would otherwise get dozens for each of an honest caller's.
		c.beginQueueing()
		c.turnBegan = <-granted
		c.endQueueing(clock.Now().Sub(began))
	}
	if t.oneCore && c.turnBegan.Sub(t.yielded) >= transport.YieldEvery {
		paused := clock.Now()
		transport.YieldToNetwork()
		t.yielded = clock.Now()
		c.turnBegan = c.turnBegan.Add(t.yielded.Sub(paused))
	}
}

// longestTurn bounds what one is held against its caller, since it may have met a collection or a pause of the process.
// It is about what the largest request takes to decode.
const longestTurn = 50 * time.Millisecond

// crowd is how many of a caller's connections must wait for a turn before that is worth telling an operator.
const crowd = 64

// EndTurn charges the turn's time to the request's caller and connection, and passes it on.
func (c *Charge) EndTurn() {
	if c.turnBegan == 0 {
		return
	}
	a, t, now := c.account, c.account.pool.turns, clock.Now()
	took := min(now.Sub(c.turnBegan), longestTurn)
	c.turnBegan = 0
	t.mu.Lock()
	defer t.mu.Unlock()
	t.free++
	a.caller.queue.running--
	if t.callers.empty() {
		return // what nobody else wanted is not held against it later
	}
	a.caller.queue.had += took
	a.queue.had += took
	t.passOn(now)
}

func (t *turns) hasWaiting(q *queue) bool {
	t.mu.Lock()
	defer t.mu.Unlock()
	return !q.empty()
}
