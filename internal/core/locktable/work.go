package locktable

import (
	"slices"

	"rowlock/internal/core/keyspace"
)

// sliceEffort is how much one call of Work does. One unit is about a key in cache: some tens of nanoseconds.
const sliceEffort = 384

// Work does one bounded slice of what other steps have put off, and reports whether there is more.
// The owner calls it after every step, and between steps for as long as it returns true.
func (s *Shard) Work() (more bool) {
	effort := s.lookAtDue()
	effort -= s.tidy(effort)
	s.order(effort)
	s.mergeKept(effort)
	s.keepFurther()
	s.noteBacklog()
	s.insistFurther()
	s.reconcile()
	return s.due.first() != nil || s.runQueue.first() != nil || len(s.dropped)+len(s.unordered)+len(s.unmerged)+len(s.settling)+len(s.insisting)+len(s.absorbing) > 0
}

// WorkUrgently may take the place of Work after a step, if Work is to follow anyway. It only looks at calls, unless memory is short.
// Tidying up after millions of keys takes seconds. If each request did a slice of that, it would cost several times what it does otherwise.
func (s *Shard) WorkUrgently() {
	if effort := s.lookAtDue(); s.memoryIsShort() {
		s.tidy(effort)
	}
	s.reconcile()
}

func (s *Shard) memoryIsShort() bool { m := s.config.Memory; return m.Used() > m.ceiling(1<<30) }

// lookAtDue returns the effort that it has left of a slice.
func (s *Shard) lookAtDue() (effort int) {
	effort = sliceEffort
	if c := s.runQueue.first(); c != nil {
		s.wake(c) // so that the run queue moves however many others fall due
	}
	for c := s.nextDue(); c != nil && effort > 0; c = s.nextDue() {
		keys := len(c.keys) + c.joint.size()
		s.look(c)
		effort -= 32 + 6*keys
		// While many calls wait to be granted, tidying up after them can wait, unless memory is short.
		if s.runQueue.first() == nil || s.memoryIsShort() {
			effort -= s.tidy(min(16+16*keys, sliceEffort))
		}
	}
	return effort
}

func (s *Shard) nextDue() *call {
	if c := s.due.first(); c != nil {
		return c
	}
	return s.runQueue.first()
}

// keyEffort is the effort of adding a key to x or removing one. A large index misses the cache.
func (x *index) keyEffort() int {
	if x.heapBytes() > 1<<20 {
		return 8
	}
	return 1
}

// drop ends a claim at once. Taking it out of its index is left to Work.
func (s *Shard) drop(c *claim) {
	s.wakeAll(&c.parked)
	c.holding, c.call = nil, nil
	if c.absorbedBy == nil {
		s.dropped = append(s.dropped, c)
	}
}

// dropAtOnce is drop for a claim of a few keys on which nobody is parked. It leaves nothing to Work.
func (s *Shard) dropAtOnce(c *claim) {
	c.holding, c.call = nil, nil
	if !c.run {
		s.unindexKeys(c, c.len())
	}
	s.freeClaim(c)
}

// tidy takes dropped claims out of their indexes, and returns the effort that it spent.
// The latest go first, so that a huge release delays no small one.
func (s *Shard) tidy(effort int) (spent int) {
	for spent < effort && len(s.dropped) > 0 {
		c := s.dropped[len(s.dropped)-1]
		if c.kind == exactKeys && !c.run {
			each := c.index.keyEffort()
			spent += each * s.unindexKeys(c, (effort-spent)/each+1)
			if c.len() > 0 {
				break
			}
		}
		spent += 8
		s.dropped = pop(s.dropped)
		s.freeClaim(c)
	}
	return spent
}

// unindexKeys takes the last keys of c out of its index, and returns how many.
func (s *Shard) unindexKeys(c *claim, most int) int {
	x, n := c.index, min(c.len(), most)
	before, left := x.heapBytes(), c.len()-n
	for i := c.len() - 1; i >= left; i-- {
		x.removeKey(c, i)
	}
	c.words, c.keys = c.words[:min(left, len(c.words))], c.keys[:min(left, len(c.keys))]
	x.size -= n
	s.used += x.heapBytes() - before
	return n
}

func (s *Shard) freeClaim(c *claim) {
	x := c.index
	if c.kind != exactKeys {
		x.ranges = x.ranges.remove(c)
	} else if c.run {
		x.runs = x.runs.remove(c)
	}
	x.size -= c.entries()
	x.claims[c.id], x.free = nil, append(x.free, c.id)
	if len(x.free) == len(x.claims) {
		s.used -= idBytes * int64(len(x.claims))
		s.unordered.remove(&x.slot)
		x.claims, x.free, x.unordered = emptied(x.claims), emptied(x.free), 0
	}
	s.used -= c.bytes
	if cap(c.words) == roomyWords {
		*c = claim{words: c.words[:0]}
		roomyClaims.Put(c)
	} else {
		*c = claim{}
		bareClaims.Put(c)
	}
	s.leaveTable(x.table)
}

// expectRanges is told of a need that is about to be looked for. A range in it has to read the hash tables whole,
// so keys are moved to the trees for the next one: a few if that was cheap, and all if it held up the shard.
func (s *Shard) expectRanges(tb *table, need []piece) {
	for i := range tb.held {
		x := &tb.held[i]
		reads := func(p piece) bool { return p.kind != exactKeys && x.hash.overlaps(p.span) }
		if x.hash.used < minBuckets || !slices.ContainsFunc(need, reads) {
			continue
		}
		x.unordered = x.hash.used
		if x.hash.used < 12*segmentKeys {
			x.unordered /= 64
		}
		s.unordered.add(x, &x.slot)
	}
}

// order moves keys from hash tables to trees, as expectRanges asked.
func (s *Shard) order(effort int) {
	for effort > 0 && len(s.unordered) > 0 {
		x := s.unordered[len(s.unordered)-1].value
		if x.unordered == 0 || x.hash.used == 0 {
			s.unordered.remove(&x.slot)
			continue
		}
		before, b := x.heapBytes(), x.hash.pick(keyspace.Mix(s.tick()))
		if !x.hash.remove(x.claims[b.id], int(b.at-1)) {
			panic(brokenIndex + "a key is not in its bucket")
		}
		x.insert(x.claims[b.id], int(b.at-1))
		x.unordered--
		s.used += x.heapBytes() - before
		effort -= 3 * x.keyEffort()
	}
}
