package check

import (
	"iter"
	"slices"

	"rowlock/internal/keyspace"
	"rowlock/internal/lab/history"
)

// A claim is a key or range that a transaction possibly holds or awaits.
type claim struct {
	*call      // that brought it about
	span       keyspace.Range
	mode       keyspace.Mode
	kind       claimKind
	hash       uint64 // of a key and its table
	prev, next *claim // in the keyIndex
}

type claimKind uint8

const (
	exact     claimKind = iota
	explicit            // asked for with LockRange
	coarsened           // reported by a grant
	reach               // all that a replacement could cover; never certainly held
)

// held reports whether cl is known to have been granted.
func (cl *claim) held() bool { return cl.kind != reach && cl.granted() }

// A holding is what one transaction has asked of one table.
type holding struct {
	txn    *txn
	table  *table
	claims []*claim // exact and explicit, less the keys that its ranges cover
	ranges []*claim // coarsened, as of its newest grant
	reach  *claim

	hull     keyspace.Range // of all that it asked exclusive
	hasHull  bool
	asked    int   // entries, duplicates too
	fence    int64 // of its newest grant
	explicit bool  // it has used LockRange
	unsure   bool  // it may hold more than it was told
	index    int   // in table.holdings
}

type table struct {
	history.Limits
	id       keyspace.Table
	holdings []*holding
	bounds   []keyspace.Range // of each holding's claims, side by side so that a range can skip 100,000 of them quickly
	spans    []*claim         // every claim that is not exact
	past     []*claim         // the last few ranges that were held, for their fences
	served   map[uint64]*served
}

func (c *Checker) holding(t *txn, id keyspace.Table) *holding {
	for _, h := range t.holdings {
		if h.table.id == id {
			return h
		}
	}
	tb := c.tables[id]
	if tb == nil {
		tb = &table{id: id, Limits: c.config.Of(id), served: map[uint64]*served{}}
		c.tables[id] = tb
	}
	h := &holding{txn: t, table: tb, index: len(tb.holdings)}
	tb.bounds = append(tb.bounds, keyspace.Range{})
	tb.holdings, t.holdings = append(tb.holdings, h), append(t.holdings, h)
	return h
}

func (c *Checker) dropHolding(h *holding) {
	for _, cl := range h.claims {
		c.drop(cl)
	}
	for _, cl := range h.ranges {
		c.drop(cl)
	}
	if h.reach != nil {
		c.drop(h.reach)
	}
	h.claims, h.ranges, h.reach = nil, nil, nil
	all := h.table.holdings
	last := all[len(all)-1]
	h.table.bounds[h.index] = h.table.bounds[last.index]
	h.table.bounds = h.table.bounds[:last.index]
	all[h.index], last.index, all[len(all)-1] = last, h.index, nil
	h.table.holdings = all[:len(all)-1]
}

// stake records what a call asked for, unless the transaction is known to hold it already.
func (c *Checker) stake(cl *claim) {
	h := cl.holding
	widen(&h.table.bounds[h.index], cl.span, h.asked == 0)
	if h.asked++; cl.kind == explicit {
		h.asked++
	}
	if cl.mode == keyspace.Exclusive {
		widen(&h.hull, cl.span, !h.hasHull)
		h.hasHull = true
	}
	if cl.kind == exact && h.covers(cl.span) {
		return
	}
	if cl.kind == exact {
		cl.hash = keyspace.Mix(cl.span.Lo.Hash() + uint64(h.table.id))
		c.keys.add(cl)
		for o := cl.next; o != nil; o = o.next {
			if o.hash == cl.hash && o.holding == h && o.span == cl.span && o.mode >= cl.mode && o.held() {
				c.keys.remove(cl)
				return
			}
		}
	} else {
		h.table.spans = append(h.table.spans, cl)
	}
	h.claims = append(h.claims, cl)
	c.meet(cl, nil)
}

func (c *Checker) drop(cl *claim) {
	if cl.kind == exact {
		c.keys.remove(cl)
		return
	}
	tb := cl.table
	i := slices.Index(tb.spans, cl)
	tb.spans = slices.Delete(tb.spans, i, i+1)
	if cl.held() {
		const kept = 4
		tb.past = append(slices.Delete(tb.past, 0, max(0, len(tb.past)+1-kept)), cl)
	}
}

func (cl *claim) conflicts(o *claim) bool {
	return o.span.Overlaps(cl.span) && cl.mode.Conflicts(o.mode) && o.txn != cl.txn && o.table == cl.table
}

// rivals yields the claims of other transactions that conflict with cl.
func (cl *claim) rivals() iter.Seq[*claim] {
	return func(yield func(*claim) bool) {
		for _, o := range cl.table.spans {
			if cl.conflicts(o) && !yield(o) {
				return
			}
		}
		if cl.kind == exact {
			first := cl
			for first.prev != nil {
				first = first.prev
			}
			for o := first; o != nil; o = o.next {
				if o != cl && cl.conflicts(o) && !yield(o) {
					return
				}
			}
			return
		}
		for i := range cl.table.bounds {
			if !cl.table.bounds[i].Overlaps(cl.span) || i == cl.index {
				continue
			}
			for _, o := range cl.table.holdings[i].claims {
				if o.kind == exact && cl.conflicts(o) && !yield(o) {
					return
				}
			}
		}
	}
}

// meet notes, for a new claim and each of its rivals, that either may be in the other's way.
// Rivals that touch known, a span that the transaction claimed before, have been noted already.
func (c *Checker) meet(cl, known *claim) {
	for o := range cl.rivals() {
		if cl.kind != coarsened {
			cl.blockedBy(o, c)
		}
		if o.kind != coarsened && (known == nil || !known.span.Overlaps(o.span)) {
			o.blockedBy(cl, c)
		}
	}
}

func (cl *claim) blockedBy(o *claim, c *Checker) {
	note := func(k *call) {
		if k.possiblyWaiting().to < c.now {
			return
		}
		if k.blockers == nil {
			k.txn.waits = append(k.txn.waits, k)
		}
		k.blockers = append(k.blockers, o)
	}
	note(cl.call)
	if cl.kind != reach {
		return
	}
	for _, k := range cl.txn.open { // any of them may be the one that coarsens
		if k != cl.call && k.holding == cl.holding {
			note(k)
		}
	}
}
