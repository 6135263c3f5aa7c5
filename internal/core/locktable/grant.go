package locktable

import (
	"slices"

	"rowlock/internal/core/keyspace"
)

// grant carries out a plan that nothing stands in the way of.
func (s *Shard) grant(h *holding, a *ask, p *plan) Result {
	s.noteNamed(h, a, p)
	s.noteUpgradesInRange(h, a, p)
	s.endGroupsOf(h.sketch, a.id)
	p.locked += h.sketch.count(a.inRange)
	o, absorbs := origin{level: a.level, part: a.part}, 0
	var repeats []repeat
	if a.revocable {
		absorbed := p.tally
		if p.addRange && !s.putOffAbsorbing(h, a, p) {
			o.part = 0
		} else {
			repeats = s.repeatsInBurst(h, a, p)
		}
		absorbs = h.entriesOf(&p.tally) - h.entriesOf(&absorbed)
		if a.isRange && !p.addRange { // it may be asked for again because its answer was lost
			absorbs += h.absorbedOnceKept(a.part)
		}
	}
	s.noteAbsorbed(h, &p.cut, p.lost, &p.tally)
	if o.part != 0 {
		s.provide(h, a, p, len(repeats) > 0)
	}
	h.locked += p.locked
	h.txn.locked += p.locked
	if gained := s.shareAll(h, a, repeats); !gained && len(p.keys) == 0 && !p.addRange && len(p.cut.cover) == 0 {
		return h.granted(absorbs)
	}
	sole := p.soleGrant(a)
	for _, r := range p.cut.cover {
		s.holdRanges(h, p, r.ranges, piece{mode: r.mode, kind: coarseRange}, origin{part: sole})
	}
	if sole != 0 {
		h.noteRevocable(h.claims[len(h.claims)-1].value)
	}
	if p.addRange {
		s.holdRanges(h, p, []keyspace.Range{a.span}, piece{mode: a.mode, kind: explicitRange}, o)
		h.noteRevocable(h.claims[len(h.claims)-1].value)
	}
	s.apply(&p.cut, h, p.lost)
	open := h.open[a.mode.Index()]
	s.holdKeys(h, p.keys, a.mode, o)
	if c := h.open[a.mode.Index()]; a.revocable && o.part != 0 && c != open && len(p.keys) < minRun {
		h.noteRevocable(c)
		h.open[a.mode.Index()] = open // which c joins when it is kept
	}
	h.tally = p.tally
	s.boundSketch(h)
	for i := range p.need {
		if p.need[i].kind != exactKeys {
			s.confine(h, &p.need[i], 0)
		}
	}
	s.replanAfterGain(h)
	if !h.txn.holder {
		h.takePermit()
	}
	s.becomeHolder(h.txn)
	if len(p.cut.cover) > 0 {
		s.SetState(h.txn, Long)
		h.txn.coarsened = true
	}
	s.reclassify(h)
	r := h.granted(absorbs)
	r.Coarsened = len(p.cut.cover) > 0
	return r
}

// holdRanges gives h the ascending ranges. Calls parked on a range that one of them widens move over unwoken,
// unless one was asked for and the other is coarsened: see bindsRanges.
func (s *Shard) holdRanges(h *holding, p *plan, ranges []keyspace.Range, like piece, o origin) {
	made := make([]*claim, len(ranges))
	p.lost = slices.DeleteFunc(p.lost, func(c *claim) bool {
		i := c.widenedBy(ranges, like.mode)
		if i < 0 || c.kind != coarseRange || like.kind != coarseRange {
			return false
		}
		if ranges[i] == c.span && !c.provisional() {
			made[i] = c // unchanged, so it stays
		}
		return made[i] == c
	})
	for i, r := range ranges {
		like.span = r
		if made[i] == nil {
			made[i] = s.hold(h, &like, o)
		}
	}
	for _, c := range p.lost {
		if i := c.widenedBy(ranges, like.mode); i >= 0 && c.kind == like.kind && c.parked.first() != nil {
			made[i].parked.take(&c.parked)
			made[i].noteAwaited()
		}
	}
}

func (h *holding) result(status Status) Result {
	return Result{Status: status, Entries: h.entries(), Locked: h.txn.locked}
}

// granted is the answer to a call whose range, once it is kept, takes away so many entries.
func (h *holding) granted(absorbs int) Result {
	r := h.result(Granted)
	r.Entries -= absorbs
	return r
}

// entries is what h counts towards the limit. In a sharded table a lock on every key has a range in each shard, so its client counts that.
func (h *holding) entries() int { return h.entriesOf(&h.tally) }

func (h *holding) entriesOf(t *tally) int {
	if h.table.id.IsSharded() {
		return t.keys.all()
	}
	return t.entries()
}
