package locktable

import "rowlock/internal/keyspace"

// An Edge says that a waiting call waits for another transaction. Edges are read off the claims, and never stored.
type Edge struct {
	Call    uint64
	Blocker *Txn
	Soft    bool // only the order of a queue makes the call wait, and Pass would end that
	// Stamp differs between two sightings of an edge if the edge may have lapsed in between.
	Stamp uint32
	Table keyspace.Table
	Mode  keyspace.Mode  // the call's
	Keys  keyspace.Range // a key or range on which they meet
}

// Fork notes that t has waiting calls in other shards too.
func (t *Txn) Fork() {
	t.forked = true
	t.shard.forks.add(t, &t.forkSlot)
}

func (t *Txn) isFork() bool { return t.forked || t.waiting > 1 }

// Pass lets a waiting call ignore the reservations of earlier calls from now on.
func (s *Shard) Pass(t *Txn, call uint64) {
	if c := t.call(call); c != nil && c.age != 0 {
		s.pass(c)
	}
}

// maxYields is how many excuses one call makes way for while it is the oldest in their way. A jam on a hot key needs hundreds.
const maxYields = 1024

// Excuse reports whether a call may Pass although it may be on no cycle. Each excuse is charged to the oldest call
// that it would pass. So one that has k older calls ahead of it is passed at most (k+1)·maxYields times.
func (s *Shard) Excuse(t *Txn, id uint64) bool {
	c := t.call(id)
	if c == nil || c.age == 0 {
		return false
	}
	oldest := c
	for i := range c.need {
		c.holding.table.reserved.conflicts(&c.need[i], c.earlier(), func(r *claim, _ keyspace.Range) step {
			if r.age < oldest.age {
				oldest = r.call
			}
			return next
		})
	}
	if oldest.yields == maxYields {
		return false
	}
	oldest.yields++
	return true
}

func (s *Shard) pass(c *call) {
	c.passes, c.behind = true, nil
	s.wake(c)
}

// Edges yields the edges of the waiting calls of t, each pair of call and blocker once. yield must not re-enter the shard.
//
// A call that conflicts with holders has hard edges to exactly those. Any other has soft edges to whoever holds up
// the calls ahead of it. If that is t itself the call passes instead, so Work must follow. A call that Work has yet
// to look at may have no edges.
func (s *Shard) Edges(t *Txn, yield func(Edge)) {
	for _, c := range t.calls {
		if c.age == 0 || c.stale {
			continue
		}
		edge := Edge{Call: c.id, Table: c.holding.table.id, Mode: c.mode}
		stamp := c.shrunk
		emit := func(blocker *Txn, at keyspace.Range) {
			edge.Blocker, edge.Keys, edge.Stamp = blocker, at, stamp+blocker.shed
			yield(edge)
		}
		if s.holders(c, emit) {
			continue
		}
		edge.Soft = true
		for w := c.behind; w != nil && w.holding != nil && !w.stale; w = w.behind {
			stamp = uint32(keyspace.Mix(uint64(stamp+w.shrunk) + w.age<<32))
			if w.holding == c.holding || c.holding.blocks(w.need) {
				s.pass(c)
				break
			}
			if w.holding.txn.isFork() {
				emit(w.holding.txn, c.meeting(c.behind))
				break
			}
			if s.holders(w, emit) {
				break
			}
		}
	}
}

// EdgeTo returns a hard edge from a call of t to blocker, however many others block it too. Call 0 stands for any.
func (t *Txn) EdgeTo(blocker *Txn, call uint64) (Edge, bool) {
	for _, c := range t.calls {
		if c.age == 0 || c.stale || blocker == t || call != 0 && call != c.id {
			continue
		}
		if h := blocker.find(c.holding.table.id); h != nil {
			if at, found := h.conflict(c.need); found {
				return Edge{Call: c.id, Blocker: blocker, Stamp: c.shrunk + blocker.shed, Table: h.table.id, Mode: c.mode, Keys: at}, true
			}
		}
	}
	return Edge{}, false
}

// holders yields each transaction that holds something in conflict with the need of c, and reports whether there is one.
func (s *Shard) holders(c *call, yield func(*Txn, keyspace.Range)) (found bool) {
	search := s.tick()
	for i := range c.need {
		p := &c.need[i]
		c.holding.table.held.conflicts(p, others(c.holding), func(held *claim, at keyspace.Range) step {
			if p.kind == exactKeys {
				at.Hi = at.Lo
			}
			if t := held.holding.txn; t.seen != search {
				t.seen, found = search, true
				yield(t, at)
			}
			return next
		})
	}
	return found
}

// meeting returns a place where c meets the reservation of w.
func (c *call) meeting(w *call) (where keyspace.Range) {
	for i := range c.need {
		for _, r := range w.reserved {
			if r.mode.Conflicts(c.need[i].mode) && !r.meet(&c.need[i], func(_ *claim, at keyspace.Range) step {
				where = at
				return stop
			}) {
				return where
			}
		}
	}
	return c.need[0].span
}
