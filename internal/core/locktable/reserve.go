package locktable

import (
	"slices"

	"rowlock/internal/core/held"
	"rowlock/internal/core/keyspace"
)

// want makes need that of w, and gives it entries that are in no tree yet. With no room for them it changes nothing.
// A key of a run pays for an entry too. That is more than its grant takes, which therefore is not refused.
func (s *Shard) want(w *Wait, need []held.Claim) (changed, room bool) {
	if len(w.need) > 0 && slices.EqualFunc(w.need, need, sameClaim) {
		return false, true
	}
	entries, spans, bytes := 0, 0, int64(0)
	runs := make([]bool, 0, 8)
	for i := range need {
		c := &need[i]
		runs = append(runs, w.holding.table.index.takesAsSpan(c))
		if runs[i] {
			entries, spans, bytes = entries+2, spans+1, bytes+claimBytes+entryBytes*int64(len(c.Keys))
		} else {
			entries += len(c.Keys)
		}
		if bytes += claimBytes; w.asked(c) == nil {
			bytes += keyBytes * int64(len(c.Keys))
		}
	}
	grows := 0
	if w.place == arriving && onlyKeys(need) {
		grows = countKeys(need) // or waiters could fill memory past what their grants are allowed
	}
	if !s.charge(w, grows, bytes+entryBytes*int64(max(entries, cap(w.entries)))) {
		return false, false
	}
	w.unindex()
	w.need, w.clipped, w.entries = sized(w.need, len(need)), sized(w.clipped, spans), sized(w.entries, entries)
	for i, c := range need {
		if c.Keys = w.asked(&c); c.Keys == nil {
			c.Keys = slices.Clone(need[i].Keys)
		}
		c.Range = bounds(&c)
		w.need = append(w.need, c)
		s.addEntries(w, &w.need[i], runs[i])
	}
	return true, true
}

// sized returns an empty list with room for n, so that its elements never move.
func sized[T any](list []T, n int) []T {
	if cap(list) < n {
		return make([]T, 0, n)
	}
	clear(list)
	return list[:0]
}

// asked returns the keys of c as w keeps them, if it asks for just those.
func (w *Wait) asked(c *held.Claim) []keyspace.Key {
	for _, a := range w.ask.Claims {
		if slices.Equal(a.Keys, c.Keys) {
			return a.Keys
		}
	}
	return nil
}

// takesAsSpan reports whether c is to be indexed by its bounds. That saves a large call a long step, but costs a binary search
// to each call that comes within them. So only so many runs of keys may overlap.
func (x *index) takesAsSpan(c *held.Claim) bool {
	most := max(32, len(c.Keys)/32)
	return c.Form != held.Keys || len(c.Keys) > fewKeys && x.spans.root.spansOver(bounds(c), most) < most
}

func (s *Shard) addEntries(w *Wait, c *held.Claim, asSpan bool) {
	add := func(kind entryKind, k keyspace.Key, c *held.Claim) {
		priority := uint32(keyspace.Mix(s.nextSerial() ^ s.config.Held.Seed))
		w.entries = append(w.entries, entry{key: k, began: w.Began, wait: w, claim: c, priority: priority, kind: kind})
	}
	if asSpan {
		w.clipped = append(w.clipped, *c)
		add(wantedSpan, c.Range.Lo, c)
		add(reservedSpan, c.Range.Lo, &w.clipped[len(w.clipped)-1])
		return
	}
	for _, k := range c.Keys {
		add(point, k, c)
	}
}

// unindex takes w out of its table's index.
func (w *Wait) unindex() {
	for i := range w.entries {
		w.holding.table.index.put(&w.entries[i], 0)
	}
}

// reindex makes the index show what w wants, and what its scope, its band and its stops let it reserve.
func (w *Wait) reindex() {
	x, wants := &w.holding.table.index, w.wants()
	for i := range w.entries {
		e := &w.entries[i]
		if e.kind == reservedSpan {
			x.put(e, 0)
			x.put(e, w.clipSpan(e, w.entries[i-1].claim))
			continue
		}
		c := wants & inMode(e.claim.Mode)
		if e.kind == point && w.scope.covers(e.key) && (w.stops == 0 || w.stops>>i&1 != 0) {
			c |= w.band & inMode(w.scope.weaken(e.claim.Mode))
		}
		x.put(e, c)
	}
}

// clipSpan makes e stand for what w reserves of whole, and returns its class.
func (w *Wait) clipSpan(e *entry, whole *held.Claim) class {
	part, some := *whole, w.scope.extent != nowhere
	if some && w.scope.extent != everywhere {
		part, some = clip(part, w.scope.span)
	}
	if !some {
		return 0
	}
	part.Mode = w.scope.weaken(part.Mode)
	*e.claim, e.key = part, part.Range.Lo
	switch {
	case part.Form == held.Keys:
		return w.band & inMode(part.Mode)
	case part.Form == held.Explicit && w.band != overdue:
		return passableRange & inMode(part.Mode)
	}
	return firmRange & inMode(part.Mode)
}

// reserve must follow when what w may reserve has changed.
func (s *Shard) reserve(w *Wait) {
	w.reindex()
	s.wakeAll(&w.followers)
	x := &w.holding.table.index
	for i := 0; i < len(w.entries) && x.has(sealable); i++ {
		e := &w.entries[i]
		isRange := e.class&reservedRange != 0
		// The range that seals w has confined the others already, but for the holders that pass it.
		bindsHolders := w.band == overdue || e.claim.Form == held.Coarsened
		if !isRange && (w.scope.extent != inRange || e.class&reservedKeys == 0) || w.scope.sealed() && !bindsHolders {
			continue
		}
		c := e.claim
		if e.kind == point {
			c = &s.probe.key(e.key, w.scope.weaken(c.Mode))[0]
		}
		s.confine(w.holding, c, w)
	}
}

// crowd is how many waiting calls make a table crowded, and a queue very long. Calm traffic has fewer in a whole table.
const crowd = 32

// dueStops keeps a call that joins a crowd from reserving any keys but those that have stopped it. Reserving them all would put
// everyone who wants any of them behind its longest queue, and after a stall that convoy drains more slowly than new calls arrive.
// It is stopped at most once by each key.
func (w *Wait) dueStops(o *obstacle, changed bool) uint64 {
	stops, joins := w.stops, w.place == arriving || w.place == outside
	switch {
	case o.scope.extent != everywhere || !onlyFewKeys(w.need) || w.goesFirst(w.need) || w.outOfPatience():
		return 0
	case w.place == inTail:
		stops = 0
	case joins && w.holding.table.waiting <= crowd, !joins && (changed || stops == 0):
		return 0
	}
	for i := range w.entries {
		if w.entries[i].key == o.at.Lo {
			stops |= 1 << i
		}
	}
	return stops
}
