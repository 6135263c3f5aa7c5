package locktable

import "rowlock/internal/core/keyspace"

// A Place is one lock of a holder, as those see it who wait for it. All who wait for one range in one mode have the same.
type Place struct {
	Table   keyspace.Table
	Mode    keyspace.Mode  // the waiters'
	Keys    keyspace.Range // one key, unless IsRange
	IsRange bool
}

// mostAhead bounds the search for a Place. Nearly always the call itself meets the holder, or the one that it is parked behind.
const mostAhead = 64

// PlaceOf returns the lock of holder for which a call of t waits, directly or through the calls that it is parked behind.
// It prefers the key at which the call is said to be stopped, since that is what its caller is told that it has yielded to.
func (t *Txn) PlaceOf(call uint64, holder *Txn) (p Place, found bool) {
	c := t.call(call)
	h := holder.find(c.holding.table.id)
	if h == nil {
		return Place{}, false
	}
	if at := c.stop().Keys; at.Lo == at.Hi {
		p, found = c.placeAt(at.Lo, h)
	}
	for n := 0; !found && n < mostAhead && c != nil; n, c = n+1, c.behind {
		p, found = c.placeAt(c.key, h)
	}
	return p, found
}

// placeAt returns the lock of h that keeps k from c.
func (c *call) placeAt(k keyspace.Key, h *holding) (_ Place, found bool) {
	for i := range c.need {
		if p, needed := c.need[i].clip(only(k)); needed {
			if held := h.inTheWay(k, p.mode, func(*claim) bool { return true }); held != nil && held.kind == exactKeys {
				return Place{h.table.id, p.mode, only(k), false}, true
			} else if held != nil {
				return Place{h.table.id, p.mode, held.span, true}, true
			}
		}
	}
	return Place{}, false
}

// HoldsPlace reports whether t still has that lock, or one that has taken it in.
func (t *Txn) HoldsPlace(p Place) bool {
	h := t.find(p.Table)
	return h != nil && nil != h.inTheWay(p.Keys.Lo, p.Mode, func(c *claim) bool {
		return !p.IsRange || c.kind != exactKeys && c.span.Contains(p.Keys.Hi)
	})
}

// inTheWay returns a claim of h that counts, and that would stop another transaction which asked for k in the given mode; or nil.
func (h *holding) inTheWay(k keyspace.Key, mode keyspace.Mode, counts func(*claim) bool) (held *claim) {
	p := keysPiece([]keyspace.Key{k}, mode)
	h.meet(&p, func(c *claim, _ keyspace.Range) step {
		if !c.mode.Conflicts(mode) || !counts(c) {
			return next
		}
		held = c
		return stop
	})
	return held
}
