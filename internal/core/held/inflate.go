package held

import (
	"rowlock/internal/clock"
)

// inflatedAtOnce take under a tenth of a millisecond.
const inflatedAtOnce = 16

// Change returns what t has added to its transaction. It is good until the store is next used.
func (s *Store) Change(t *Thin) Change {
	s.keys = t.keys.appendTo(s.keys[:0])
	for i, k := range t.keys.keys {
		s.keys[i] = k.Clone() // they may share their memory, and a record can lose some
	}
	return Change{op: opAdd, mode: t.mode, table: t.Table.ID, first: t.call, keys: s.keys}
}

// Inflate turns a transaction's thin grants into a Branch, given the first, and tells Config.Inflated.
func (s *Store) Inflate(first *Thin) *Branch {
	b := s.newBranch()
	for t := first; t != nil; t = t.Next {
		kept, h := int64(0), b.Holding(t.Table.ID)
		if t.first {
			kept = branchBytes + s.config.Extra.Branch
		}
		if h == nil {
			h, kept = s.newHolding(b, t.Table), kept+holdingBytes+s.config.Extra.Holding
		}
		s.Refund(int64(t.bytes) - kept) // the estimate for its record
		t.bytes, t.extra = 0, 0
		s.make(h, s.Change(t), t.Since)
	}
	s.thin.inflated++
	s.config.Inflated(b, first)
	s.ReleaseThin(first)
	return b
}

// InflateOlder inflates a slice of the transactions whose first thin grant came before a time.
// It returns when that of the oldest came that is left, or 0 if none is.
func (s *Store) InflateOlder(than clock.Time) (oldest clock.Time) {
	g, left := &s.thin, min(inflatedAtOnce, s.config.Slice)
	for t := range s.EachThin {
		if t.Since >= than || left == 0 {
			return t.Since
		}
		s.Inflate(t)
		left--
	}
	if len(g.slots) > poolSize {
		*g = thinGrants{inflated: g.inflated}
	}
	return 0
}

// InflateInTheWay inflates a slice of the transactions whose thin grants conflict with c, and reports whether there may be more.
// Once there are none, Table.Holdings has all who are in its way.
func (s *Store) InflateInTheWay(table *Table, c *Claim) (more bool) {
	left := min(inflatedAtOnce, s.config.Slice)
	return !s.inflateInTheWay(table, c, func(*Holding) bool {
		left--
		return left > 0
	})
}

// inflateInTheWay inflates those that conflict with c, one by one, and yields their holdings. It reports false if yield did.
func (s *Store) inflateInTheWay(table *Table, c *Claim, yield func(*Holding) bool) bool {
	if len(table.thin) == 0 {
		return true
	}
	visit := func(t *Thin) bool {
		return t.Table != table || !t.conflicts(c) || yield(s.Inflate(s.FindThin(t.ID)).Holding(table.ID))
	}
	unknown, span := c.Form != Keys, c.Range // some are in the way whose slots the filter does not tell
	keys := c.Keys
	if len(keys) > max(s.sizes.record, 16*len(table.thin)) { // it is quicker to look for the few among the many
		keys, unknown, span = nil, true, boundsOf(keys)
	}
	for _, k := range keys {
		switch slot, count := s.thin.filter.find(table.hash(k), against[c.Mode]); {
		case count > 1:
			unknown, span = true, boundsOf(c.Keys)
		case count == 1 && !visit(s.thin.slots[slot]):
			return false
		}
	}
	// Backwards, because the last takes the place of one that is inflated.
	lo, hi := head(span.Lo), head(span.Hi)
	for left := len(table.thin); unknown && left > 0; left = min(left-1, len(table.thin)) {
		if l := &table.thin[left-1]; l.lo <= hi && lo <= l.hi && !visit(l.grant) {
			return false
		}
	}
	return true
}

func (t *Thin) conflicts(c *Claim) bool {
	if !t.mode.Conflicts(c.Mode) {
		return false
	}
	if c.Form != Keys {
		_, found := t.keys.firstIn(c.Range)
		return found
	}
	return t.keys.hasAny(c.Keys)
}
