package locktable

import (
	"slices"

	"rowlock/internal/keyspace"
)

const (
	shownKeys   = 8
	shownRanges = 16
	shownClaims = 4096 // the most that Holdings looks at in one table
)

// Ranges appends to buf the lowest exclusive ranges that t holds in a table, at most 16.
func (s *Shard) Ranges(t *Txn, table keyspace.Table, buf []keyspace.Range) []keyspace.Range {
	h := t.find(table)
	if h == nil || h.tally.coarse+h.tally.ranges[1] == 0 {
		return buf
	}
	start := len(buf)
	if len(h.claims) <= fewClaims {
		for _, c := range h.claims {
			if c.value.kind != exactKeys && c.value.mode == keyspace.Exclusive {
				buf = append(buf, c.value.span)
			}
		}
		slices.SortFunc(buf[start:], byLo)
		return buf[:min(len(buf), start+shownRanges)]
	}
	most := start + min(shownRanges, h.tally.coarse+h.tally.ranges[1])
	h.table.held.of(keyspace.Exclusive).ranges.meet(piece{span: h.bounds, kind: explicitRange}, own(h), func(c *claim, _ keyspace.Range) step {
		if buf = append(buf, c.span); len(buf) == most {
			return stop
		}
		return next
	})
	return buf
}

// A Holding describes, in bounded space, what a transaction holds in one table.
type Holding struct {
	Table             keyspace.Table
	Shared, Exclusive int            // exact keys; an upgraded key is exclusive
	Entries           int            // as in Result
	Bounds            keyspace.Range // around all of it
	Sample            []keyspace.Key // a few of the exact keys, ascending
	Ranges            []HeldRange    // at most 16, ascending
	Locked            int64          // keys locked in this table so far, folded ones included
	Bytes             int64          // an estimate
}

// A HeldRange is a range in a Holding.
type HeldRange struct {
	Range     keyspace.Range
	Mode      keyspace.Mode
	Coarsened bool
}

// Holdings yields what t holds, table by table.
func (t *Txn) Holdings(yield func(Holding)) {
	for _, h := range t.holdings {
		if len(h.claims) > 0 {
			yield(h.describe(shownKeys))
		}
	}
}

func (h *holding) describe(sample int) Holding {
	d := Holding{
		Table: h.table.id, Shared: h.tally.keys - h.tally.exclusive, Exclusive: h.tally.exclusive,
		Entries: h.tally.entries(), Bounds: h.claims[0].value.span, Locked: h.locked,
	}
	shown := h.claims[:min(len(h.claims), shownClaims)]
	if len(shown) < len(h.claims) {
		d.Bounds = h.bounds
	}
	for _, m := range shown {
		c := m.value
		d.Bounds = hull(d.Bounds, c.span)
		if d.Bytes += c.bytes; !c.run {
			d.Bytes += entryBytes * int64(c.len())
		}
		if c.kind != exactKeys && len(d.Ranges) < shownRanges {
			d.Ranges = append(d.Ranges, HeldRange{c.span, c.mode, c.kind == coarseRange})
		}
		for i := 0; i < c.len() && len(d.Sample) < sample; i++ {
			d.Sample = append(d.Sample, c.key(i))
		}
	}
	d.Bytes = holdingBytes + d.Bytes*int64(len(h.claims))/int64(len(shown))
	d.Sample = slices.Compact(sorted(d.Sample))
	slices.SortStableFunc(d.Ranges, func(a, b HeldRange) int { return byLo(a.Range, b.Range) })
	return d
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
}

// Waits yields the waiting calls of t.
func (t *Txn) Waits(yield func(Wait)) {
	for _, c := range t.calls {
		if c.age == 0 {
			continue
		}
		w := Wait{Call: c.id, Table: c.holding.table.id, Mode: c.mode, Keys: int64(len(c.keys)), Bounds: c.span, IsRange: c.isRange, Gap: c.gap}
		if len(c.folded) > 0 {
			w.Keys += c.locked
		}
		if n := len(c.cover); n > 0 {
			w.Bounds, w.Replacement = hull(c.cover[0], c.cover[n-1]), true
		} else if len(c.keys) > 0 {
			w.Bounds = keysPiece(c.keys, c.mode).span
		}
		yield(w)
	}
}
