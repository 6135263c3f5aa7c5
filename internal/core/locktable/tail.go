package locktable

import (
	"cmp"
	"unsafe"

	"rowlock/internal/core/keyspace"
)

// A backlog can leave tens of thousands of newcomers waiting for a table's few hottest keys. If they all stood in the indexes,
// every call would pay for their size. And each holder that turned long would have them all looked at, twice, which takes
// long enough to turn other holders long: the table would never get back to its rate.
//
// So only the front of a long queue waits in the usual way. The rest is its tail, a line that one of those calls leads.
// A call in a tail has no claims where other calls search, so it holds up nobody and is never stuck, and nothing wakes it until it is the first.
// Its keys are in a layer of their own, which only says whether someone waits for a holder (rule 22).
// Its leader keeps later newcomers from the key that it queues for. Its other keys stay free, for if it reserved one that is
// in demand, that key's queue would have to wait for the whole of this one.
//
// A call joins a tail only behind an earlier call, moves up whenever its leader leaves, and is passed there only by earlier calls.
// So nobody starves. Its transaction holds and reserves nothing, so it is on no cycle, and it is woken if it becomes a holder.

// queueFront is how many calls stand in a queue before it gets a tail. Calm traffic has fewer in a whole table.
const queueFront = defaultCrowd

func (b Bounds) front() int { return cmp.Or(b.Front, queueFront) }

// sharesQueue reports whether a call can lead a tail or stand in one. Of the other three modes, any two either are the same
// or conflict. So whatever their order, a call in a tail is stopped by its leader, or by what stops its leader.
func (a *ask) sharesQueue() bool { return a.mode != keyspace.KeyShare }

// leadsAt reports whether c waits for k, and keeps it from later newcomers. Its transaction must hold nothing:
// if it held k in a weaker mode, it would never hear that the tail waits for it (rule 22).
func (c *call) leadsAt(k keyspace.Key) bool {
	reserves := len(c.reserved) > 0 && onlyKeys(c.need) && !c.scope.inRange()
	t := c.holding.txn
	return c.key == k && reserves && c.sharesQueue() && (!t.holder || t.emptyHanded)
}

// mayJoinTail is true of a newcomer's call for a few keys. A part stays out, since its client needs to hear of its progress.
// At its first look c does not have its ask yet.
func (c *call) mayJoinTail(a *ask, need []piece) bool {
	fewKeys := onlyKeys(need) && len(need[0].keys) <= maxStops
	return fewKeys && !c.holding.txn.holder && !c.overdue() && a.sharesQueue() && !a.isPart()
}

// tailFor returns the call in whose tail c is to wait for o, if any.
func (s *Shard) tailFor(c *call, a *ask, need []piece, o obstacle) *call {
	if o.claim == nil || o.claim.call == nil || o.scope.confined || !c.mayJoinTail(a, need) {
		return nil
	}
	leader := o.claim.call
	hasOwn := c.key == o.key && c.tail.first() != nil // those would all lose their places
	if hasOwn || leader.age > c.age || !leader.leadsAt(o.key) {
		return nil
	}
	for w, n := leader, 1; w != nil; w, n = w.next(), n+1 {
		if w.tail.first() != nil || n >= s.config.Bounds.front() {
			return leader
		}
	}
	return nil
}

// admitToTail reports whether c has room in a tail, where it is charged for a whole reservation. Only one that has claims may have less.
func (s *Shard) admitToTail(c *call, p *plan) bool {
	if tb := c.holding.table; tb.inTails == nil {
		if !s.admit(layerBytes, 0) {
			return false
		}
		tb.inTails, s.used = new(layer), s.used+layerBytes
	}
	return len(c.wanted) == 0 || s.admit(cost(p.need), 0)
}

const layerBytes = int64(unsafe.Sizeof(layer{}))

// tailEntries is how many keys the calls in the tails of tb need.
func (tb *table) tailEntries() int {
	if tb.inTails == nil {
		return 0
	}
	return tb.inTails.size()
}

// meetAllWaiters visits what the calls inside tb want of p, those in tails last. It reports false if it was told to stop.
func (tb *table) meetAllWaiters(p *piece, f filter, visit visitor) bool {
	return tb.wanted.conflicts(p, f, visit) && (tb.inTails == nil || tb.inTails.conflicts(p, f, visit))
}

// joinTail puts c in the tail of leader. It keeps its need, so that it can say whom it waits for.
func (s *Shard) joinTail(c, leader *call, a *ask, p *plan) {
	c.wasStuck = false // or every later call would go before it: see rank
	leader.tail.join(c)
	s.setAside(c, a, p)
	c.need, c.key, c.stops = []piece{keysPiece(c.keys, c.mode)}, leader.key, []keyspace.Key{leader.key}
	c.inTail = s.replaceClaims(c, c.holding.table.inTails, nil, c.need, inTurn)[0]
	s.resize(c, c.size(), c.cost()+pieceBytes+keyBytes+c.dueAtFront())
	c.setSide(uncounted)
}

// dueAtFront is how much more a call in a tail will take at the front, where it cannot be refused. It has two claims there.
func (c *call) dueAtFront() int64 {
	if c.inTail.run {
		return 2 * c.needCost // a run takes no room in an index
	}
	return c.needCost
}

// leaveTail makes c start afresh, as a call that joins a crowd.
func (s *Shard) leaveTail(c *call) {
	if c.inTail != nil {
		s.dropAtOnce(c.inTail) // its memory is about to pay for a claim at the front
		c.inTail, c.need, c.stops = nil, nil, c.stops[:0:0]
		c.shrunk++ // nobody has noted whether its edges lapsed
	}
}

// passTailOn wakes the first in the tail of c, and hands it the others.
func (s *Shard) passTailOn(c *call) {
	if first := c.tail.first(); first != nil {
		s.wake(first)
		first.tail.take(&c.tail)
	}
}
