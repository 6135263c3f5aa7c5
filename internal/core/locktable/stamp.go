package locktable

import (
	"slices"

	"rowlock/internal/core/keyspace"
)

// A stamp must change if its edge lapses and comes back. It should not change otherwise, or a transaction that kept giving back
// other keys would fail every confirmation of a cycle that it is on. Nothing is kept for each edge, since a row can have thousands.
//
// A transaction counts its lapses: the times that it has let go of something that anyone waited for. A claim notes that count when it is made,
// and takes no keys after the next lapse. An edge's stamp is the least such count among the claims in the call's way.
// If the edge has lapsed, all of those were made afterwards, and so have a higher one.
//
// An older claim can come into the way in just two cases, and in those any lapse changes the stamp: the call's need changes,
// or an edge to a provisional grant turns hard.

// noteLapse must come before h lets go of p.
func (h *holding) noteLapse(p *piece) {
	if h.table.waiters == 0 || h.table.wanted.conflicts(p, others(h), func(*claim, keyspace.Range) step { return stop }) {
		return
	}
	if t := h.txn; t.mayHaveSoftClaims() {
		t.changeAllStamps()
	} else {
		t.lapses++
	}
}

func (t *Txn) mayHaveSoftClaims() bool {
	return len(t.provisions) > fewClaims || slices.ContainsFunc(t.provisions, func(p provision) bool { return !p.revocable })
}

// changeAllStamps is a lapse that counts for the edges to all of t's claims.
func (t *Txn) changeAllStamps() {
	t.lapses++
	t.leastStamp = t.lapses
}

// stampOf returns the stamp of the hard edge from c to h.
func (c *call) stampOf(h *holding, e *effort) uint32 {
	t, least := h.txn, h.txn.lapses
	for i := 0; i < len(c.need) && least != t.leastStamp && !c.altered; i++ {
		p := &c.need[i]
		*e -= effort(len(p.keys))
		h.meet(p, func(held *claim, _ keyspace.Range) step {
			if *e--; held.mode.Conflicts(p.mode) && !held.soft() {
				least = min(least, max(held.lapses, t.leastStamp))
			}
			if least == t.leastStamp {
				return stop
			}
			return next
		})
	}
	return c.shrunk + least
}
