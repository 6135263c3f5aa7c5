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
type turns struct {
	mu      sync.Mutex
	free    int
	callers queue

	oneCore bool       // no core can be set aside for leases and links, so the only turn makes way for them
	yielded clock.Time // when it last did; this belongs to whoever has that turn
}

// newTurns leaves the last core to leases and links.
func newTurns(cores int) *turns { return &turns{free: max(1, cores-1), oneCore: cores == 1} }

// A queue is a connection's, a caller's, or that of all callers. It is in its parent for as long as any request waits in it.
type queue struct {
	had      time.Duration
	level    time.Duration     // what the child that was chosen last had had by then
	children []child           // the one that has had the least first
	requests []chan clock.Time // only in a connection's
}

// A child is a queue, and what it had had when it was put in its place.
type child struct {
	*queue
	rank time.Duration
}

func (q *queue) empty() bool { return len(q.children)+len(q.requests) == 0 }

// join comes before a request is added to c. One that has been idle has saved nothing up.
func (q *queue) join(c *queue) {
	if c.empty() {
		c.had = max(c.had, q.level)
		q.place(c)
	}
}

func (q *queue) place(c *queue) {
	at := sort.Search(len(q.children), func(i int) bool { return q.children[i].rank > c.had })
	q.children = slices.Insert(q.children, at, child{c, c.had})
}

// next removes the request whose turn it is. q must not be empty.
func (q *queue) next() (request chan clock.Time) {
	if len(q.requests) > 0 {
		request, q.requests = q.requests[0], q.requests[1:]
		return request
	}
	for request == nil {
		first := q.children[0]
		if q.children = slices.Delete(q.children, 0, 1); first.rank == first.had {
			request, q.level = first.next(), first.had
		}
		if !first.empty() {
			q.place(first.queue)
		}
	}
	return request
}

// TakeTurn waits until the request may compute. It must not wait for anything else before EndTurn.
// The two are for the request's own goroutine, and either does nothing if it is repeated.
func (c *Charge) TakeTurn() {
	if c.turnBegan != 0 {
		return
	}
	a, t := c.account, c.account.pool.turns
	t.mu.Lock()
	if t.free > 0 {
		t.free--
		t.mu.Unlock()
		c.turnBegan = clock.Now()
	} else {
		granted := make(chan clock.Time, 1)
		t.callers.join(&a.caller.queue)
		a.caller.queue.join(&a.queue)
		a.queue.requests = append(a.queue.requests, granted)
		crowds := len(a.caller.queue.children) > crowd
		t.mu.Unlock()
		if crowds {
			a.pool.offenders.note(a, slowed)
		}
		// The turn counts from when it was passed on, not from when this goroutine runs. On busy cores that is most of a short
		// turn, and a flood of those would otherwise get dozens for each of an honest caller's.
		began := clock.Now()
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
	if t.callers.empty() {
		t.free++ // and what nobody else wanted is not held against it later
		return
	}
	a.caller.queue.had += took
	a.queue.had += took
	t.callers.next() <- now
}

func (t *turns) hasWaiting(q *queue) bool {
	t.mu.Lock()
	defer t.mu.Unlock()
	return !q.empty()
}
