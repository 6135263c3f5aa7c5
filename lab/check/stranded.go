package check

import (
	"fmt"
	"slices"
	"time"

	"rowlock/internal/clock"
)

// A call is stranded if it still waits for a lock that a silent client must have lost, and nothing else explains that.
// It need not be on a cycle. If it is, no search for cycles would see that one, as the silent member says nothing.
const (
	// Its client must have been granted later calls in its table, in this many ticks, since its way was clear.
	// That shows that the owner is up, serves the shard, and is heard.
	strandedTicks = 3
	// What 2 s leave after the default lease.
	grantSlack = cycleLimit - defaultLease - reapGrace

	longestSpread = time.Second // of the grants to those who waited for a large transaction

	// A search looks at every running transaction, so in a backlog searches are further apart.
	searchGapEach = 20 * time.Microsecond
	longestQueue  = 4096 // claims that are looked at for one call
)

func (c *Checker) findStranded() {
	if c.now < c.nextStranded || !c.noteLapses() {
		return
	}
	c.nextStranded = c.now.Add(time.Duration(len(c.txns)) * searchGapEach)
	search, old := c.newSearch(), c.now.Add(-c.limit())
	for _, t := range c.txns {
		for _, k := range t.open {
			if k.ask.At.Latest < old && k.search != search && !k.stranded && !k.mayAwait() && k.servedAfter(strandedTicks) > k.asked {
				c.judgeStranded(k, search)
			}
		}
	}
}

func (c *Checker) judgeStranded(k *call, search int) {
	held := c.lapsedHolder(k)
	if held == nil {
		return
	}
	queue, free := c.queueOf(k, search)
	if free > c.now.Add(-grantSlack) || c.isBlind(period{k.asked, c.now}) {
		return
	}
	for _, o := range queue {
		// A LockAll needs its shards to serve all at the same time, which their grants do not show.
		if o.servedAfter(strandedTicks) <= max(free, o.asked) || o.joined() && c.nodeFaultNear(period{free, c.now}, outage) {
			return
		}
	}
	for _, o := range queue {
		o.stranded = true
	}
	silent := c.now.Sub(c.silentSince(c.pulses[held.txn.source]))
	c.violate(Freed, fmt.Sprintf("a call still waited for %v, whose client had been paused or dead for %v, while its table granted others",
		held.txn.id, round(silent)), k.ask, held.ask, held.answer)
}

// lapsedHolder returns a lock that k certainly wants, if all that are known to be in its way should be gone.
func (c *Checker) lapsedHolder(k *call) (held *claim) {
	for b := range k.holders {
		if min(c.lapsedFor(k, b), b.txn.gone) > c.now {
			return nil
		}
		if held == nil && c.lapsedFor(k, b) < c.now && k.certainlyWants(b) {
			held = b
		}
	}
	return held
}

// queueOf returns k and the waiting calls that it may be queued behind, directly or not, each with all its requests, and from when one of them
// was free to be granted: never, if a live transaction may hold what any of them wants.
func (c *Checker) queueOf(k *call, search int) (queue []*call, free clock.Time) {
	add := func(o *call) {
		for _, request := range o.requests() {
			request.search, queue = search, append(queue, request)
		}
	}
	add(k)
	queued, looked := k.servedAfter(strandedTicks), 0
	for i := 0; i < len(queue); i++ {
		for b := range queue[i].blockers {
			looked++
			if looked > longestQueue {
				return nil, never
			}
			switch cleared := c.cleared(queue[i], b); {
			case cleared < c.now:
				free = max(free, cleared)
			case b.answer != nil || b.kind == reach && b.overlapped:
				return nil, never
			case b.asked > queued && (b.first && b.txn.calls == 1 || !k.first) && !queue[i].joined():
				// It came when k was already there, and does not go first. But a LockAll may have given up its place.
			case b.search != search:
				add(b.call)
			case !slices.Contains(queue, b.call): // an earlier search has met it
				return nil, never
			}
		}
	}
	return queue, free
}

// cleared is by when k should not be waiting because of b.
func (c *Checker) cleared(k *call, b *claim) clock.Time {
	t, at := b.txn, c.lapsedFor(k, b)
	if at != never && t.isLarge() {
		at = at.Add(longestSpread)
	}
	if t.gone < c.now {
		// The next in line may only just have been granted, and a busy client is slow to say so.
		at = min(at, t.gone.Add(c.limit()-grantSlack))
	}
	return at
}

// isLarge reports whether the calls behind t may be granted over a while, and not all at once.
func (t *txn) isLarge() bool {
	const largeEntries = 1000
	entries := 0
	for _, h := range t.holdings {
		entries += h.entries
	}
	return entries >= largeEntries || slices.ContainsFunc(t.holdings, func(h *holding) bool { return len(h.ranges)+len(h.explicit) > 0 })
}
