package locktable

import (
	"slices"

	"rowlock/internal/core/held"
	"rowlock/internal/core/keyspace"
)

// want makes the need of p that of w, and takes it out of the index if that is a change. With no room for its entries it changes nothing.
// Each key pays for an entry, whether it gets one or not. That is more than its grant takes, which therefore is not refused.
func (s *Shard) want(w *Wait, p *held.Plan) (changed, room bool) {
	need := p.Need
	if len(w.need) > 0 && slices.EqualFunc(w.need, need, sameClaim) {
		w.basis = p.Basis
		return false, true
	}
	entries, bytes := 0, int64(0)
	runs := make([]bool, 0, 8)
	for i := range need {
		c := &need[i]
		runs = append(runs, w.holding.table.index.takesAsSpan(c))
		if runs[i] {
			entries, bytes = entries+2, bytes+claimBytes+entryBytes*int64(len(c.Keys))
		} else {
			entries += len(c.Keys)
		}
		if bytes += claimBytes; w.asked(c) == nil {
			bytes += keyBytes * int64(len(c.Keys))
		}
	}
	grows := 0
	if w.place == arriving && onlyKeys(need) {
		grows = held.CountKeys(need) // or waiters could fill memory past what their grants are allowed
	}
	if !s.charge(w, grows, bytes+entryBytes*int64(max(entries, cap(w.entries)))) {
		return false, false
	}
	w.unindex()
	w.need, w.basis = sized(w.need, len(need)), p.Basis
	for i, c := range need {
		if c.Keys = w.asked(&c); c.Keys == nil {
			c.Keys = slices.Clone(need[i].Keys)
		}
		c.Range = bounds(&c)
		w.need = append(w.need, c)
	}
	if w.indexed, w.entries = 0, sized(w.entries, 0); !onlyFewKeys(need) {
		w.indexed, w.clipped, w.entries = allKeys, sized(w.clipped, len(need)), sized(w.entries, entries)
		for i := range w.need {
			s.addEntries(w, &w.need[i], runs[i])
		}
	}
	return true, true
}

// setEntries gives w entries for just these keys, which are in no tree yet if they are new.
func (s *Shard) setEntries(w *Wait, keys keyMask) {
	if keys != w.indexed {
		w.unindex()
		w.indexed, w.entries = keys, s.appendPoints(sized(w.entries, min(keys.len(), held.CountKeys(w.need))), w, keys)
	}
	s.deferOtherKeys(w)
}

func (s *Shard) appendPoints(entries []entry, w *Wait, keys keyMask) []entry {
	for i := range w.need {
		for _, k := range w.need[i].Keys {
			if keys&1 != 0 {
				entries = append(entries, s.newEntry(w, point, k, &w.need[i]))
			}
			keys >>= 1
		}
	}
	return entries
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
		if held.SameKeys(a.Keys, c.Keys) {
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
	if asSpan {
		w.clipped = append(w.clipped, *c)
		w.entries = append(w.entries, s.newEntry(w, wantedSpan, c.Range.Lo, c), s.newEntry(w, reservedSpan, c.Range.Lo, &w.clipped[len(w.clipped)-1]))
		return
	}
	for _, k := range c.Keys {
		w.entries = append(w.entries, s.newEntry(w, point, k, c))
	}
}

func (s *Shard) newEntry(w *Wait, kind entryKind, k keyspace.Key, c *held.Claim) entry {
	priority := uint32(keyspace.Mix(s.nextSerial() ^ s.config.Held.Seed))
	return entry{key: k, began: w.rank, wait: w, claim: c, priority: priority, kind: kind}
}

// unindex takes w out of its table's index.
func (w *Wait) unindex() {
	for i := range w.entries {
		w.holding.table.index.put(&w.entries[i], 0)
	}
	w.unlistOtherKeys()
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
		if e.kind == point && w.scope.covers(e.key) {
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
