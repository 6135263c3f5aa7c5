package locktable

import "rowlock/internal/core/keyspace"

// These show all of a transaction at once, for the simulator and for tests.

// A Lock is one key or range that a transaction holds.
type Lock struct {
	Table     keyspace.Table
	Mode      keyspace.Mode
	Keys      keyspace.Range
	IsRange   bool
	Coarsened bool
}

// Locks yields all that t holds, however much that is. An upgraded key comes once for each mode.
func (t *Txn) Locks(yield func(Lock)) {
	for _, h := range t.holdings {
		for _, m := range h.claims {
			c := m.value
			if c.kind != exactKeys {
				yield(Lock{h.table.id, c.mode, c.span, true, c.kind == coarseRange})
			}
			for i := range c.len() {
				yield(Lock{Table: h.table.id, Mode: c.mode, Keys: only(c.key(i))})
			}
		}
	}
}

// Replacement yields the ranges that a waiting call would coarsen into, if any.
func (t *Txn) Replacement(call uint64, yield func(keyspace.Mode, keyspace.Range)) {
	for _, r := range t.call(call).cover {
		for _, span := range r.ranges {
			yield(r.mode, span)
		}
	}
}

// A Wait describes a waiting call.
type Wait struct {
	Call        uint64
	Table       keyspace.Table
	Mode        keyspace.Mode
	Keys        int64          // how many it asks for and does not hold; none for a range
	Bounds      keyspace.Range // around its keys, its range, or the replacement that it awaits
	IsRange     bool
	Replacement bool
	Gap         bool // as in Result
	Outside     bool // it is kept out of a jammed table
}

// Waits yields the waiting calls of t.
func (t *Txn) Waits(yield func(Wait)) {
	for _, c := range t.calls {
		if c.age == 0 {
			continue
		}
		w := Wait{Call: c.id, Table: c.holding.table.id, Mode: c.mode, Keys: int64(len(c.keys)), Bounds: c.span, IsRange: c.isRange, Gap: c.gap, Outside: c.side == outside}
		if len(c.folded) > 0 {
			w.Keys += c.locked + c.inRange + int64(len(c.named.keys))
		}
		if len(c.cover) > 0 {
			w.Bounds, w.Replacement = c.cover.bounds(), true
		} else if len(c.keys) > 0 {
			w.Bounds = keysPiece(c.keys, c.mode).span
		}
		yield(w)
	}
}
