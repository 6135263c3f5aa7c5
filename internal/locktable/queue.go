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
	wanted    []*claim
	reserved  []*claim
	link      link
	behind    *call // the call that it is parked on, if it is not parked on a held claim
	followers line  // the calls that are parked on it
	shrunk    uint32
	passes    bool // it ignores reservations
	stale     bool // need is out of date until the next look
	gap       bool
}

// A window is the part of a table in which a call may reserve.
type window struct {
	span     keyspace.Range
	confined bool // otherwise it is the whole table
	sealed   bool // it lies in an exclusive range, where the reservation holds up nobody who is not held up anyway
}

func (w *window) narrow(r keyspace.Range) {
	if w.confined {
		r = intersect(w.span, r)
	}
	w.span, w.confined = r, true
}

func (c *call) setWindow(w window) {
	tb := c.holding.table
	if c.window.sealed {
		tb.sealed--
	}
	if c.window = w; w.sealed {
		tb.sealed++
	}
}

// An obstacle is why a call cannot be granted: one claim, held or reserved, and the window that ranges leave the call.
type obstacle struct {
	claim  *claim
	window window
}

// obstacle finds what stands in the way of need. It prefers a range, because the call must be looked at again when
// its window opens, and then the nearest call ahead, so that a hand-over wakes one call and not the whole queue.
func (c *call) obstacle(need []piece) (o obstacle) {
	tb := c.holding.table
	if c.findRanges(need, keyspace.Exclusive, &o); o.claim == nil {
		c.findRanges(need, keyspace.Shared, &o)
	}
	if !o.window.sealed && !c.passes && tb.reserved.size() > 0 {
		c.findCallAhead(need, &o)
	}
	for i := 0; o.claim == nil && i < len(need); i++ {
		tb.held.conflicts(&need[i], others(c.holding), func(held *claim, _ keyspace.Range) step {
			o.claim = held
			return stop
		})
	}
	return o
}

func (c *call) earlier() filter { return filter{before: c.age, holding: c.holding} }

// findRanges narrows o to the ranges of one mode, awaited or held, that block need.
func (c *call) findRanges(need []piece, mode keyspace.Mode, o *obstacle) {
	awaited, held := c.holding.table.reserved.of(mode).ranges, c.holding.table.held.of(mode).ranges
	if c.passes {
		awaited = nil
	}
	if awaited == nil && held == nil {
		return
	}
	visit := func(r *claim, _ keyspace.Range) step {
		if r.call != nil && c.holdsUp(r.call) {
			return next
		}
		if o.claim == nil || r.age > o.claim.age { // the youngest is likely to go last
			o.claim = r
		}
		if o.window.narrow(r.span); mode == keyspace.Exclusive {
			o.window.sealed = true
			return stop
		}
		return next
	}
	for _, p := range need {
		if mode.Conflicts(p.mode) && !(awaited.meet(p, c.earlier(), visit) && held.meet(p, others(c.holding), visit)) {
			return
		}
	}
}

// findCallAhead looks for earlier calls that reserve keys of need. Whoever is behind a confined call is confined with it.
func (c *call) findCallAhead(need []piece, o *obstacle) {
	tb := c.holding.table
	// Only a shared range can confine a call ahead without blocking this one itself.
	firstWillDo := tb.held[0].ranges == nil && tb.reserved[0].ranges == nil
	visit := func(r *claim, at keyspace.Range) step {
		if c.holdsUp(r.call) {
			if c.holding.blocks([]piece{keysPiece([]keyspace.Key{at.Lo}, keyspace.Exclusive)}) {
				return nextKey // an upgrade: all who queue for this key wait for it in the end
			}
			return next
		}
		ahead := r.call.window
		if o.claim == nil || ahead.confined && !o.window.confined {
			o.claim = r
		}
		if ahead.confined {
			o.window.narrow(ahead.span)
		}
		if firstWillDo {
			return stop
		}
		return nextKey
	}
	for i := range need {
		indexes := tb.reserved.against(need[i].mode)
		for j := len(indexes) - 1; j >= 0; j-- {
			if !indexes[j].meetKeys(&need[i], c.earlier(), visit) {
				return
			}
		}
	}
}

// holdsUp reports whether w waits for the transaction of c anyway, so that queueing behind w would close a cycle.
// It looks only a few calls ahead; Edges finds the longer cycles.
func (c *call) holdsUp(w *call) bool {
	h := c.holding
	if len(h.claims) == 0 && len(h.txn.calls) == 0 {
		return false
	}
	for steps := 0; w != nil && w.holding != nil && steps < 4; w, steps = w.behind, steps+1 {
		if w.holding == h || h.blocks(w.need) {
			return true
		}
	}
	return false
}

// look grants a waiting call, fails it, or parks it again.
func (s *Shard) look(c *call) {
	h, a := c.holding, c.ask
	p := s.plan(h, &a)
	var r Result
	if p.limit != 0 {
		s.withdraw(c)
		r = h.overLimit(p.limit)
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
	switch c.behind, c.stale = nil, false; {
	case o.claim == nil:
		s.wake(c)
	case o.claim.call != nil:
		c.behind = o.claim.call
		c.behind.followers.join(c)
	default:
		o.claim.parked.join(c)
	}
	c.gap = o.claim != nil && o.claim.kind == coarseRange && c.onlyCoarseHolders(p.need)
	if slices.ContainsFunc(c.cover, func(r keyspace.Range) bool { return covering(p.cut.cover, r) < 0 }) {
		c.shrunk++
	}
	c.cover = p.cut.cover
	changed := c.need == nil || len(a.keys) != len(c.keys) || !slices.EqualFunc(c.need, p.need, samePiece)
	if changed {
		s.want(c, a, p)
	}
	if changed || o.window != c.window {
		s.reserve(c, o.window)
	}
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
	c.wanted = s.stake(c, &c.holding.table.wanted, c.wanted, c.need)
}

// reserve makes c reserve what it needs inside w.
func (s *Shard) reserve(c *call, w window) {
	c.setWindow(w)
	s.wakeAll(&c.followers)
	parts := c.need
	if w.confined {
		parts = nil
		for i := range c.need {
			if part, ok := c.need[i].clip(w.span); ok {
				parts = append(parts, part)
			}
		}
	}
	c.reserved = s.stake(c, &c.holding.table.reserved, c.reserved, parts)
	if w.sealed || c.age == s.youngest {
		return
	}
	for i := range parts {
		if w.confined || parts[i].kind != exactKeys {
			s.confine(c.holding, &parts[i], c.age)
		}
	}
}

// stake replaces the old claims of c in a layer with claims on pieces. They share the keys of c.
func (s *Shard) stake(c *call, l *layer, old []*claim, pieces []piece) []*claim {
	for _, r := range old {
		s.drop(r)
	}
	var staked []*claim
	add := func(p piece) {
		r := s.newClaim(l, c.holding, &p, c.age)
		r.call, r.keys = c, p.keys
		s.indexKeys(r, 0)
		staked = append(staked, r)
	}
	for _, p := range pieces {
		if p.kind != exactKeys {
			add(p)
		}
		for part := range slices.Chunk(p.keys, maxClaim) {
			add(keysPiece(part, p.mode))
		}
	}
	return staked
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
	for _, c := range h.txn.calls {
		if c.holding == h && c.age != 0 && !c.stale {
			c.stale = true
			s.wake(c)
		}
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
		c.wanted, c.reserved = s.stake(c, nil, c.wanted, nil), s.stake(c, nil, c.reserved, nil)
		c.setWindow(window{})
		h.txn.waiting--
		if h.table.waiters--; h.table.waiters == 0 {
			s.contended.remove(&h.table.slot)
		}
	}
	s.resize(c, 0, 0)
	h.txn.calls = without(h.txn.calls, c)
	c.holding, c.behind = nil, nil
}

// enqueue gives c the next age. It is to be parked in the same step.
func (s *Shard) enqueue(c *call) {
	h := c.holding
	c.age = s.tick()
	s.youngest = c.age
	h.txn.calls = append(h.txn.calls, c)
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
