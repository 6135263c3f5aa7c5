package locktable

import (
	"cmp"
	"slices"

	"rowlock/internal/core/keyspace"
)

// An Edge says that a waiting call waits for another transaction. Edges are read off the claims, and never stored.
type Edge struct {
	Call    uint64
	Blocker *Txn
	Soft    bool // only the order of a queue, or a provisional grant, makes the call wait, and Pass would end that
	// Stamp differs between two sightings of a hard edge if the edge may have lapsed in between.
	Stamp uint32
	Table keyspace.Table
	Mode  keyspace.Mode  // the call's
	Keys  keyspace.Range // a key or range on which they meet
}

// Fork notes that t has other calls out, or has gained locks, in other shards. Work must follow.
func (t *Txn) Fork() {
	t.forked = true
	t.shard.holdsElsewhere(t)
	t.shard.forks.add(t, &t.forkSlot)
}

func (t *Txn) isFork() bool { return t.forked || t.waiting > 1 }

// Pass lets a waiting call ignore the reservations of earlier calls from now on, and asks for the provisional grants in its way.
func (s *Shard) Pass(t *Txn, call uint64) {
	if c := t.call(call); c != nil && c.age != 0 {
		s.insist(c)
		s.pass(c)
	}
}

// KeysToPass returns about how many keys the look that follows a Pass will go through.
func (t *Txn) KeysToPass(call uint64) (keys int) {
	c := t.call(call)
	if c == nil {
		return 0
	}
	if keys = len(c.keys) + c.joint.size(); len(c.cover) > 0 {
		keys += c.holding.records
	}
	return keys
}

func (s *Shard) pass(c *call) {
	c.passes, c.behind = true, nil
	c.holding.txn.partsPass = c.holding.txn.partsPass || c.isPart()
	s.wake(c)
}

// A Walk reads the edges of one transaction's waiting calls, a slice at a time, and the shard carries on in between.
// Each edge stands at the instant that it is read, but one to a gap that might be left open needs [Txn.EdgeTo] to confirm it.
// The zero Walk is about all the calls.
//
// A call that conflicts with holders has hard edges to exactly those, but a holder is reported for just the first call
// that it blocks: one edge is all that a cycle needs. An edge to a provisional grant is soft.
// Any other call has soft edges to whoever holds up the calls ahead
// of it. If that is its own transaction the call passes instead, so Work must follow. A call that Work has yet to look at
// may have no edges. An edge can come twice if another Walk has run between two slices.
type Walk struct {
	Call uint64 // unless 0, the only call to read
	// Unless Among is nil, the only blockers that are sure to be found are Among(0) to Among(Candidates-1), of which any may be nil.
	// Asking those is quicker when a call has very many blockers, and few of them matter.
	Among      func(int) *Txn
	Candidates int

	done bool

	next uint64 // the lowest id that is still to come
	call *call  // the one being read, if any
	last *call  // the latest that had hard edges

	// The search is for the holders in the way of this call: the one being read, or one that is ahead of it.
	ahead     *call
	search    search
	blocked   bool // it has found one
	candidate int  // the next to ask

	hardMark, softMark uint64 // on the blockers that it has reported: for any call, and for this one
}

// Begun reports whether Step has been called.
func (w *Walk) Begun() bool { return w.next != 0 }

// Done reports whether Step has nothing left to do.
func (w *Walk) Done() bool { return w.done }

// Step appends one slice of the edges of t, which must be the same transaction each time.
func (w *Walk) Step(t *Txn, edges []Edge) []Edge {
	s := t.shard
	if w.hardMark == 0 {
		w.hardMark, w.softMark, w.next = s.tick(), s.tick(), max(w.next, w.Call)
	}
	for e := effort(s.slice()); !w.done; {
		if w.call == nil {
			w.beginCall(t)
		} else if e > 0 {
			edges = w.readCall(s, &e, edges)
			continue
		}
		e--
		if e < 0 {
			break
		}
	}
	return edges
}

// hasNeed reports whether c waits, and its need is up to date.
func (c *call) hasNeed() bool { return c.holding != nil && c.age != 0 && !c.stale }

func (w *Walk) beginCall(t *Txn) {
	i, _ := t.findCall(w.next)
	w.done = i == len(t.calls) || w.Call != 0 && t.calls[i].id != w.Call
	if w.done {
		return
	}
	c := t.calls[i]
	w.next = c.id + 1
	// Thousands of calls for one row would each meet all its readers, and add no edge.
	if c.hasNeed() && (w.last == nil || !w.last.hasNeed() || !c.needsTheSame(w.last)) {
		w.call, w.ahead, w.search, w.blocked, w.candidate = c, c, search{}, false, 0
	}
	w.done = w.call == nil && w.next == 0
}

func (c *call) needsTheSame(o *call) bool {
	return c.holding == o.holding && (c.passive || !o.passive) && slices.EqualFunc(c.need, o.need, samePiece)
}

// readCall searches for the holders in the way of w.ahead. If there is none, it moves on to the call ahead of that one.
func (w *Walk) readCall(s *Shard, e *effort, edges []Edge) []Edge {
	c, ahead := w.call, w.ahead
	if !c.hasNeed() || !ahead.hasNeed() {
		w.endCall()
		return edges
	}
	report := func(blocker *Txn, at keyspace.Range, soft bool) {
		mark, seen := w.hardMark, &blocker.seen
		if soft {
			mark, seen = w.softMark, &blocker.seenAhead
		}
		if *seen != mark {
			*seen = mark
			edge := Edge{Call: c.id, Blocker: blocker, Soft: soft, Table: c.holding.table.id, Mode: c.mode, Keys: at}
			if !soft {
				edge.Stamp = c.sight(blocker.find(edge.Table), false, e)
			}
			edges = append(edges, edge)
		}
	}
	over := w.findHolders(e, func(held *holding, at keyspace.Range, soft bool) {
		// A claim of its own can be in the way of the call ahead only if it came between two slices.
		if held != ahead.holding && held != c.holding {
			w.blocked = true
			report(held.txn, at, ahead != c || soft)
		}
	})
	if !over {
		return edges
	}
	if ahead == c {
		w.softMark = s.tick()
		if w.blocked {
			w.last = c
		}
	}
	switch next := ahead.next(); {
	case w.blocked || next == nil || !next.hasNeed():
		w.endCall()
	case next.holding == c.holding || c.holding.blocks(next.need):
		s.pass(c)
		w.endCall()
	case next.holding.txn.isFork():
		report(next.holding.txn, c.meeting(cmp.Or(c.behind, next)), true)
		w.endCall()
	default:
		w.ahead, w.search = next, search{}
	}
	return edges
}

// findHolders goes on with the search for those in the way of w.ahead, and reports whether it is over.
// Candidates can only say who, so they are asked once it is known that somebody is.
func (w *Walk) findHolders(e *effort, found func(_ *holding, _ keyspace.Range, soft bool)) (over bool) {
	tb, need := w.ahead.holding.table, w.ahead.need
	if w.Among == nil || !w.blocked {
		return w.search.run(&tb.held, need, e, func(held *claim, at keyspace.Range) { found(held.holding, at, held.soft()) })
	}
	for ; w.candidate < w.Candidates && *e > 0; w.candidate, *e = w.candidate+1, *e-1 {
		t := w.Among(w.candidate)
		if t == nil {
			continue
		}
		if h := t.find(tb.id); h != nil {
			*e -= effort(w.ahead.entries)
			if at, soft, conflicts := h.conflict(need); conflicts {
				found(h, at, soft)
			}
		}
	}
	return w.candidate == w.Candidates
}

func (w *Walk) endCall() { w.call, w.ahead, w.done = nil, nil, w.next == 0 }

// EdgeTo returns a hard edge from a call of t to blocker, however many others block it too.
// Call 0 stands for any of the first few: whoever needs them all takes a Walk.
func (t *Txn) EdgeTo(blocker *Txn, id uint64) (Edge, bool) {
	calls := t.calls[:min(len(t.calls), fewClaims)]
	if i, found := t.findCall(id); found {
		calls = t.calls[i : i+1]
	}
	for _, c := range calls {
		if !c.hasNeed() || blocker == t || id != 0 && id != c.id {
			continue
		}
		if h := blocker.find(c.holding.table.id); h != nil {
			if at, soft, found := h.conflict(c.need); found && !soft && c.stillWaitsFor(h, false) {
				return Edge{Call: c.id, Blocker: blocker, Stamp: c.sight(h, true, new(effort)), Table: h.table.id, Mode: c.mode, Keys: at}, true
			}
		}
	}
	return Edge{}, false
}

// EdgeToPart returns a soft edge from a call of t to a provisional grant of blocker as if it were hard. That is for a grant which
// nobody can give back. Its stamp names the grant, whose id is not used again once it has been given back,
// and the replacement that the call waits for now.
func (t *Txn) EdgeToPart(blocker *Txn, id uint64) (e Edge, found bool) {
	c := t.call(id)
	if c == nil || !c.hasNeed() || blocker == t {
		return Edge{}, false
	}
	h, replacement := blocker.find(c.holding.table.id), uint64(0)
	if n := len(c.former); n > 0 {
		replacement = c.former[n-1].since
	}
	for i := 0; h != nil && i < len(c.need) && !found; i++ {
		p := &c.need[i]
		h.meet(p, func(held *claim, at keyspace.Range) step {
			if !held.mode.Conflicts(p.mode) || !held.soft() {
				return next
			}
			if p.kind == exactKeys {
				at.Hi = at.Lo
			}
			stamp := keyspace.Mix(held.part ^ keyspace.Mix(uint64(c.stamp(replacement, blocker.lapses))))
			e, found = Edge{Call: c.id, Blocker: blocker, Stamp: uint32(stamp), Table: h.table.id, Mode: c.mode, Keys: at}, true
			return stop
		})
	}
	if found && !c.stillWaitsFor(h, true) {
		return Edge{}, false
	}
	return e, found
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
