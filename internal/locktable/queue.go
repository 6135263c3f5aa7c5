package locktable

import (
	"slices"

	"rowlock/internal/keyspace"
)

// A call is a request that is waiting, or whose parts are still arriving.
type call struct {
	ask
	id      uint64
	holding *holding
	age     uint64 // zero while it is staged
	bytes   int64
	entries int

	parts uint32       // how many have been staged
	last  keyspace.Key // the last key that they had

	need      []piece          // as of the last look
	cover     []keyspace.Range // likewise: the replacement
	window    window
	stops     []keyspace.Key // if not nil, it reserves only these: see noteStop
	wanted    []*claim
	reserved  []*claim
	link      link
	behind    *call // the call that it is parked on, if it is not parked on a held claim
	followers line  // the calls that are parked on it
	shrunk    uint32
	gathered  uint32 // the shard's, at the last look
	yields    uint16 // see Excuse
	passes    bool   // it ignores reservations
	stale     bool   // need is out of date until the next look
	gap       bool
	scout     bool
}

// look grants a waiting call, fails it, or parks it again.
func (s *Shard) look(c *call) {
	h, a := c.holding, c.ask
	p := s.plan(h, &a)
	var r Result
	if p.limit != 0 {
		s.withdraw(c)
		r = h.overLimit(p.limit)
	} else if c.scout {
		s.post(c, &a, p)
		return
	} else if o := c.obstacle(p.need); o.claim != nil {
		s.park(c, &a, p, o)
		return
	} else {
		s.withdraw(c) // which frees more memory than the grant takes
		r = s.grant(h, &a, p)
	}
	s.config.Done(h.txn, c.id, r)
}

// park makes c wait for its obstacle, and brings its claims up to date.
func (s *Shard) park(c *call, a *ask, p *plan, o obstacle) {
	switch c.behind, c.stale, c.gathered = nil, false, s.gathered; {
	case o.claim == nil:
		s.wake(c)
	case o.claim.call != nil:
		c.behind = o.claim.call
		c.behind.followers.join(c)
		s.hurry(c.behind)
	default:
		o.claim.parked.join(c)
	}
	c.gap = o.claim != nil && o.claim.kind == coarseRange && c.onlyCoarseHolders(p.need)
	if slices.ContainsFunc(c.cover, func(r keyspace.Range) bool { return covering(p.cut.cover, r) < 0 }) {
		c.shrunk++
	}
	c.cover = p.cut.cover
	changed := c.need == nil || len(a.keys) != len(c.keys) || !slices.EqualFunc(c.need, p.need, samePiece)
	stopped := s.noteStop(c, p, o, changed)
	if changed {
		s.want(c, a, p)
	}
	if changed || stopped || o.window != c.window {
		s.reserve(c, o.window)
	}
}

const (
	defaultCrowd = 32 // waiting calls in one table
	maxStops     = 64
)

// noteStop keeps a call that joins a crowd from reserving any keys but those that have stopped it, and reports
// whether that has changed. Reserving them all would put everyone who wants any of them behind its longest queue,
// and after a stall that convoy drains more slowly than new calls arrive. It is stopped at most once by each key.
func (s *Shard) noteStop(c *call, p *plan, o obstacle, changed bool) bool {
	simple := o.claim != nil && !o.window.confined && len(p.need) == 1 && p.need[0].kind == exactKeys && len(p.keys) <= maxStops
	switch joins := c.need == nil && (c.stops != nil || c.holding.table.waiters > s.crowd); {
	case !joins && c.stops == nil:
		return false
	case !simple || changed && !joins:
		c.stops = nil
		return true
	}
	at, known := slices.BinarySearchFunc(c.stops, o.key, keyspace.Key.Compare)
	if !known {
		c.stops = slices.Concat(c.stops[:at], []keyspace.Key{o.key}, c.stops[at:]) // the old claim still uses the old list
	}
	return !known
}

func samePiece(a, b piece) bool {
	return a.span == b.span && a.mode == b.mode && a.kind == b.kind && slices.Equal(a.keys, b.keys)
}

func (c *call) onlyCoarseHolders(need []piece) bool {
	return !slices.ContainsFunc(need, func(p piece) bool {
		return !c.holding.table.held.conflicts(&p, others(c.holding), func(held *claim, _ keyspace.Range) step {
			if held.kind == coarseRange {
				return next
			}
			return stop
		})
	})
}

// want makes c keep its own copy of what it asks for and needs.
func (s *Shard) want(c *call, a *ask, p *plan) {
	c.ask, c.need = *a, append([]piece{}, p.need...)
	if limits := s.config.Limits(c.holding.table.id); c.mustFold(c.holding.table.id, limits) {
		s.fold(c.holding, &c.ask, limits)
	}
	c.keys = append([]keyspace.Key(nil), c.keys...)
	if len(p.keys) > 0 && len(p.cut.cover) == 0 {
		c.need[0].keys = c.keys
	}
	s.resize(c, c.size(), c.cost()+pieceBytes*int64(cap(c.need)+len(c.cover)))
	c.wanted = s.replaceClaims(c, &c.holding.table.wanted, c.wanted, c.need)
}

// reserve makes c reserve what it needs inside w.
func (s *Shard) reserve(c *call, w window) {
	parts := c.need
	if c.stops != nil {
		parts = []piece{keysPiece(c.stops, c.mode)}
	}
	if c.window.confined && !s.admit(cost(parts), 0) {
		parts = nil // with no memory left, it does without
	}
	c.setWindow(w)
	s.wakeAll(&c.followers)
	if w.confined {
		parts = clipAll(parts, w.span)
	}
	c.reserved = s.replaceClaims(c, &c.holding.table.reserved, c.reserved, parts)
	if w.sealed || c.age == s.youngest {
		return
	}
	for i := range parts {
		if w.confined || parts[i].kind != exactKeys {
			s.confine(c.holding, &parts[i], c.age)
		}
	}
}

// replaceClaims replaces the old claims of c in a layer with claims on pieces. They share the keys of c.
func (s *Shard) replaceClaims(c *call, l *layer, old []*claim, pieces []piece) []*claim {
	for _, r := range old {
		s.drop(r)
	}
	var made []*claim
	add := func(p piece) {
		r := s.newClaim(l, c.holding, &p, c.age)
		r.call, r.keys = c, p.keys
		s.indexKeys(r, 0)
		made = append(made, r)
	}
	for _, p := range pieces {
		if p.kind != exactKeys {
			add(p)
		}
		for part := range slices.Chunk(p.keys, maxClaim) {
			add(keysPiece(part, p.mode))
		}
	}
	return made
}

// confine wakes the calls younger than age that want something in p, which a range has just come to block.
func (s *Shard) confine(h *holding, p *piece, age uint64) {
	if h.table.sealed == h.table.waiters {
		return // which keeps the hand-over of a hot range from visiting its whole queue
	}
	for i := range h.table.wanted {
		h.table.wanted[i].meet(p, others(h), func(r *claim, _ keyspace.Range) step {
			if r.age > age && !r.call.window.sealed {
				s.wake(r.call)
			}
			return next
		})
	}
}

// replan wakes the waiting calls of a holding that has changed.
func (s *Shard) replan(h *holding) {
	if h.txn.ending {
		return // they are all about to be withdrawn
	}
	for _, c := range h.txn.calls {
		if c.holding == h {
			s.outdate(c)
		}
	}
}

// replanAfterGain leaves alone the calls that wait for a holder of their keys and are still far from any limit.
// Otherwise each grant would cost a transaction with thousands of waiting calls thousands of looks.
func (s *Shard) replanAfterGain(h *holding) {
	if h.txn.waiting == 0 || h.txn.ending {
		return
	}
	room := s.config.Limits(h.table.id).Budget - h.tally.counted()
	for _, c := range h.txn.calls {
		if c.holding == h && (c.behind != nil || c.isRange || c.cover != nil || len(c.keys)+c.elsewhere > room) {
			s.outdate(c)
		}
	}
}

func (s *Shard) outdate(c *call) {
	if c.age != 0 && !c.stale {
		c.stale = true
		s.wake(c)
	}
}

func (s *Shard) wake(c *call) { s.due.join(c) }

// wakeAll wakes a line. Most of a long one goes to the backlog, so that it delays no other wake-up.
func (s *Shard) wakeAll(q *line) {
	for range 16 {
		c := q.first()
		if c == nil {
			return
		}
		s.wake(c)
	}
	s.backlog.take(q)
}

// withdraw removes every trace of c.
func (s *Shard) withdraw(c *call) {
	h := c.holding
	if c.age != 0 {
		if c.followers.first() != nil {
			s.replan(h) // the other calls of h may have passed those followers
		}
		c.link.leave()
		s.wakeAll(&c.followers)
		c.wanted, c.reserved = s.replaceClaims(c, nil, c.wanted, nil), s.replaceClaims(c, nil, c.reserved, nil)
		c.setWindow(window{})
		h.txn.waiting--
		if h.table.waiters--; h.table.waiters == 0 {
			s.contended.remove(&h.table.slot)
		}
	}
	s.resize(c, 0, 0)
	h.txn.removeCall(c)
	c.holding, c.behind = nil, nil
}

// enqueue gives c the next age. It is to be parked in the same step.
func (s *Shard) enqueue(c *call) {
	h := c.holding
	c.age = s.tick()
	s.youngest = c.age
	h.txn.addCall(c)
	if h.txn.waiting++; h.txn.waiting > 1 {
		s.forks.add(h.txn, &h.txn.forkSlot)
	}
	h.table.waiters++
	s.contended.add(h.table, &h.table.slot)
}

func (a *ask) size() int { return len(a.keys) + 2*len(a.folded) }

func (a *ask) cost() int64 {
	return callBytes + keyBytes*int64(cap(a.keys)+2*cap(a.folded)) + tailBytes(a.keys...)
}

func (s *Shard) resize(c *call, entries int, bytes int64) {
	c.holding.txn.entries += entries - c.entries
	s.used += bytes - c.bytes
	c.entries, c.bytes = entries, bytes
}
