package locktable

import (
	"slices"

	"rowlock/internal/core/keyspace"
)

const (
	shownRanges = 16   // an operator reads no more
	shownClaims = 4096 // the most that HoldingAt looks at in one table
)

// Entries returns what t retains in table.
func (t *Txn) Entries(table keyspace.Table) int {
	if h := t.find(table); h != nil {
		return h.entries()
	}
	return 0
}

// HoldsIn reports whether t has any lock in table.
func (t *Txn) HoldsIn(table keyspace.Table) bool {
	h := t.find(table)
	return h != nil && len(h.claims) > 0
}

// Ranges appends to buf the lowest ranges that t holds in a table in the writing modes, at most 16.
func (s *Shard) Ranges(t *Txn, table keyspace.Table, buf []HeldRange) []HeldRange {
	return t.ranges(table, shownRanges, buf, func(buf []HeldRange, c *claim) []HeldRange { return append(buf, c.describe()) })
}

// A rangeLister appends what is to be shown of a held range, if anything.
type rangeLister func([]HeldRange, *claim) []HeldRange

func (t *Txn) ranges(table keyspace.Table, most int, buf []HeldRange, list rangeLister) []HeldRange {
	h, start := t.find(table), len(buf)
	if h == nil || h.entries() == h.tally.keys.all() {
		return buf
	}
	for _, mode := range keyspace.Modes {
		if mode.Writes() && h.tally.ranges[mode.Index()] > 0 {
			buf = h.appendRanges(buf, mode, most, list)
		}
	}
	slices.SortStableFunc(buf[start:], lowestFirst)
	return buf[:min(len(buf), start+most)]
}

// appendRanges appends the ranges of h in one mode: at least the lowest so many.
func (h *holding) appendRanges(buf []HeldRange, mode keyspace.Mode, most int, list rangeLister) []HeldRange {
	if len(h.claims) <= fewClaims {
		for _, c := range h.claims {
			if c.value.kind != exactKeys && c.value.mode == mode {
				buf = list(buf, c.value)
			}
		}
		return buf
	}
	end, left := len(buf)+most, h.tally.ranges[mode.Index()]
	h.table.held.of(mode).ranges.meet(piece{span: h.bounds, kind: explicitRange}, own(h), func(c *claim, _ keyspace.Range) step {
		if buf, left = list(buf, c), left-1; len(buf) >= end || left == 0 {
			return stop
		}
		return next
	})
	return buf
}

// A Holding describes, in bounded space, what a transaction holds in one table.
type Holding struct {
	Table   keyspace.Table
	Keys    [keyspace.NumModes]int // the exact ones, each under the Index of its strongest mode
	Entries int                    // as in Result
	Bounds  keyspace.Range         // around all of it
	Ranges  []HeldRange            // at most 16, ascending
	Locked  int64                  // keys locked in this table so far, folded ones included
	Bytes   int64                  // an estimate
}

// A HeldRange is a range in a Holding.
type HeldRange struct {
	Range     keyspace.Range
	Mode      keyspace.Mode
	Coarsened bool
	Level     uint32
	Grant     uint64 // unless 0, the id of the grant with which it may yet be taken back
}

func (c *claim) describe() HeldRange {
	return HeldRange{c.span, c.mode, c.kind == coarseRange, c.level, c.savedPart()}
}

func lowestFirst(a, b HeldRange) int { return byLo(a.Range, b.Range) }

func (h *holding) describe() Holding {
	d := Holding{Table: h.table.id, Entries: h.tally.entries(), Bounds: h.claims[0].value.span, Locked: h.locked}
	for i, mode := range keyspace.Modes {
		d.Keys[i] = h.tally.keys.in(mode)
	}
	shown := h.claims[:min(len(h.claims), shownClaims)]
	if len(shown) < len(h.claims) {
		d.Bounds = h.bounds
	}
	for _, m := range shown {
		c := m.value
		d.Bounds = hull(d.Bounds, c.span)
		d.Bytes += c.bytes
		if !c.run {
			d.Bytes += entryBytes * int64(c.len())
		}
		if c.kind != exactKeys && len(d.Ranges) < shownRanges {
			d.Ranges = append(d.Ranges, c.describe())
		}
	}
	d.Bytes = holdingBytes + d.Bytes*int64(len(h.claims))/int64(len(shown))
	slices.SortStableFunc(d.Ranges, lowestFirst)
	return d
}
