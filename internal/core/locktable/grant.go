package locktable

import (
	"slices"

	"rowlock/internal/core/keyspace"
)

// grant carries out a plan that nothing stands in the way of.
func (s *Shard) grant(h *holding, a *ask, p *plan) Result {
	h.locked += p.locked
	h.txn.locked += p.locked
	if len(p.keys) == 0 && !p.addRange && len(p.cut.cover) == 0 {
		return h.result(Granted)
	}
	if len(p.cut.cover) > 0 {
		s.holdRanges(h, p, p.cut.cover, piece{mode: keyspace.Exclusive, kind: coarseRange}, 0)
	}
	if p.addRange {
		s.holdRanges(h, p, []keyspace.Range{a.span}, piece{mode: a.mode, kind: explicitRange}, a.level)
	}
	s.apply(&p.cut, h, p.lost)
	s.holdKeys(h, p.keys, a.mode, a.level)
	h.tally = p.tally
	for i := range p.need {
		if p.need[i].kind != exactKeys {
			s.confine(h, &p.need[i], 0)
		}
	}
	s.replanAfterGain(h)
	if !h.txn.holder {
		h.admitted()
	}
	s.becomeHolder(h.txn)
	if len(p.cut.cover) > 0 {
		s.SetState(h.txn, Long)
		h.txn.coarsened = true
	}
	s.recount(h)
	r := h.result(Granted)
	r.Coarsened = len(p.cut.cover) > 0
	return r
}

// holdRanges gives h the ascending ranges. Calls parked on an exclusive range that one of them replaces move over unwoken.
func (s *Shard) holdRanges(h *holding, p *plan, ranges []keyspace.Range, like piece, level uint32) {
	made := make([]*claim, len(ranges))
	p.lost = slices.DeleteFunc(p.lost, func(c *claim) bool {
		if c.kind != coarseRange || like.kind != coarseRange {
			return false
		}
		i := covering(ranges, c.span)
		if ranges[i] == c.span {
			made[i] = c // unchanged, so it stays
		}
		return made[i] == c
	})
	for i, r := range ranges {
		if like.span = r; made[i] == nil {
			made[i] = s.hold(h, &like, level)
		}
	}
	for _, c := range p.lost {
		if c.kind != exactKeys && c.mode == keyspace.Exclusive && like.mode == keyspace.Exclusive {
			made[covering(ranges, c.span)].parked.take(&c.parked)
		}
	}
}

func (h *holding) result(status Status) Result {
	return Result{Status: status, Entries: h.tally.entries(), Locked: h.txn.locked}
}
