package locktable

import (
	"slices"

	"rowlock/internal/core/keyspace"
)

const (
	shownRanges = 16
	shownClaims = 4096 // the most that HoldingAt looks at in one table
)

// Entries returns what t retains in table.
func (t *Txn) Entries(table keyspace.Table) int {
	if h := t.find(table); h != nil {
		return h.tally.entries()
	}
	return 0
}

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

func (h *holding) describe() Holding {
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
	}
	d.Bytes = holdingBytes + d.Bytes*int64(len(h.claims))/int64(len(shown))
	slices.SortStableFunc(d.Ranges, func(a, b HeldRange) int { return byLo(a.Range, b.Range) })
	return d
}
