package locktable

import (
	"slices"
	"unsafe"

	"rowlock/internal/core/keyspace"
)

// A replacement that keeps gaps prefers those that others hold, but a look for each of them who comes or goes would take too long.
// So its need may be out of date, and is worked out afresh before anyone is made a victim for it.
//
// That goes through all the keys of its transaction, and a thousand cycles can run through one call. So the outcome is kept.
// Of other transactions it depends only on the keys that its searches for held gaps were shown, and those are quick to search again.
// Any change of its own transaction brings a look, which forgets it.

// A freshPlan is the ranges that a waiting call would need at a look, and what they depend on.
type freshPlan struct {
	ranges   []piece
	searches []gapSearch
	limits   Limits
	waited   bool
}

// A gapSearch is what eachHeldGap has been shown.
type gapSearch struct {
	in      piece
	keys    int
	digest  uint64
	stopped bool // it did not ask for more
}

func (g *gapSearch) show(k keyspace.Key) {
	g.keys, g.digest = g.keys+1, keyspace.Mix(g.digest+k.Hash())
}

// repeats reports whether g would be shown the same keys now.
func (g *gapSearch) repeats(h *holding) bool {
	var now gapSearch
	eachHeldKey(h, &g.in, func(k keyspace.Key) bool {
		now.show(k)
		return now.keys < g.keys || now.keys == g.keys && !g.stopped
	})
	return now.keys == g.keys && now.digest == g.digest
}

func (f *freshPlan) cost() int64 {
	if f == nil {
		return 0
	}
	return int64(unsafe.Sizeof(*f)) + pieceBytes*int64(cap(f.ranges)+2*cap(f.searches))
}

func (f *freshPlan) stands(h *holding, limits Limits, waited bool) bool {
	if f == nil || f.limits != limits || f.waited != waited {
		return false
	}
	return !slices.ContainsFunc(f.searches, func(g gapSearch) bool { return !g.repeats(h) })
}

func (s *Shard) setFreshPlan(c *call, f *freshPlan) {
	s.used += f.cost() - c.fresh.cost()
	c.fresh = f
}

// freshRanges returns the ranges that c would need at a look now.
func (s *Shard) freshRanges(c *call, limits Limits) []piece {
	a := c.ask
	a.waited = c.question != answered
	if c.fresh.stands(c.holding, limits, a.waited) {
		return c.fresh.ranges
	}
	defer s.reconcile()
	f := &freshPlan{limits: limits, waited: a.waited}
	s.scratch.fresh = f
	need := s.planJointly(c, &a).need
	s.scratch.fresh = nil
	f.ranges = slices.DeleteFunc(slices.Clone(need), func(p piece) bool { return p.kind == exactKeys })
	if s.admit(f.cost(), 0) {
		s.setFreshPlan(c, f)
	}
	return f.ranges
}

// pieces returns what a needs whichever gaps are left open.
func (a *ask) pieces() (pieces []piece) {
	if len(a.keys) > 0 {
		pieces = append(pieces, keysPiece(a.keys, a.mode))
	}
	if a.isRange {
		pieces = append(pieces, piece{span: a.span, mode: a.mode, kind: explicitRange})
	}
	for _, r := range a.folded {
		pieces = append(pieces, piece{span: r, mode: a.mode, kind: coarseRange})
	}
	return pieces
}

// stillWaitsFor reports whether h, which is in the way of c as of its last look, would be so at a look now. If not, c is woken.
func (c *call) stillWaitsFor(h *holding, softToo bool) bool {
	if len(c.cover) == 0 {
		return true
	}
	s := h.txn.shard
	stops := func(need []piece) bool {
		_, soft, found := h.conflict(need)
		return found && (softToo || !soft)
	}
	if limits := s.config.Limits(h.table.id); !limits.KeepGaps || stops(c.pieces()) || stops(s.freshRanges(c, limits)) {
		return true
	}
	if s.outdate(c); s.config.Woken != nil {
		s.config.Woken(c.holding.txn)
	}
	return false
}
