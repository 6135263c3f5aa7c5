package locktable

import "slices"

// Parts of one call may pass the budget only together: some are granted, and the next waits for a replacement. In a long wait
// their client gives the former back (rule 2). The one that waits would then fit and be granted, and they would swap without end.
// So it goes on waiting for that replacement, which its call still needs. It is granted only what it needs by itself,
// and the part that passes the budget again makes the replacement.
//
// To forget a joint need is always safe, and costs one swap. So it does not move with its shard, and is forgotten on any
// change after which the call might need less.

// A jointNeed is the replacement that a part needed together with others, which have been given back.
type jointNeed struct {
	cover  cover
	need   []piece
	limits Limits
}

// WithdrawPart is Withdraw for a part of the same call as lead.
func (s *Shard) WithdrawPart(t *Txn, part, lead uint64) {
	c := t.call(lead)
	if c == nil || lead == part || c.age == 0 || !c.isPart() || c.passive || c.side == outside {
		s.Withdraw(t, part)
		return
	}
	joint := c.joint
	if i, found := t.findProvision(part); joint == nil && found && t.provisions[i].holding == c.holding {
		joint = s.jointNeedOf(c)
	}
	s.Withdraw(t, part)
	c.joint = joint
}

// jointNeedOf returns the replacement that c needs now, if any.
func (s *Shard) jointNeedOf(c *call) *jointNeed {
	a := c.ask
	p := s.plan(c.holding, &a)
	if len(p.cut.cover) == 0 || p.limit != 0 {
		return nil
	}
	need := slices.DeleteFunc(slices.Clone(p.need), func(p piece) bool { return p.kind != coarseRange })
	return &jointNeed{p.cut.cover, need, s.config.Limits(c.holding.table.id)}
}

// addJointNeed adds that of c to p. A replacement of its own takes its place: once granted that stays, so it is never swapped.
func (s *Shard) addJointNeed(c *call, p *plan) {
	if c.joint == nil {
		return
	}
	if len(p.cut.cover) > 0 || len(p.need) == 0 || c.joint.limits != s.config.Limits(c.holding.table.id) {
		c.joint = nil
		return
	}
	p.need = append(p.need, c.joint.need...)
}

// standsAfter reports whether a grant to its transaction leaves j needed. A range may make room under the budget,
// and keys in the other writing mode may have that mode coarsened instead.
func (j *jointNeed) standsAfter(p *plan) bool {
	if len(p.cut.cover) > 0 || !onlyKeys(p.need) {
		return false
	}
	return !p.need[0].mode.Writes() || j.cover.replaces(p.need[0].mode)
}

func (j *jointNeed) cost() int64 {
	if j == nil {
		return 0
	}
	return pieceBytes * int64(1+cap(j.need)+j.cover.size())
}
