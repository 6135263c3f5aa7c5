package locktable

import (
	"slices"

	"rowlock/internal/core/keyspace"
)

// Parts of one call may pass the budget only together: some are granted, and the next waits for a replacement. In a long wait
// their client gives the former back (rule 2). The one that waits would then fit and be granted, and they would swap without end.
// So it remembers their keys, and goes on waiting for the replacement that it would need if they were held. That is worked out at each look,
// as any need is. It is granted only what it needs by itself, and the part that passes the budget again makes the replacement.
//
// A look goes through all those keys in one step, and under a raised budget they can be millions. So beyond mostRemembered it keeps none.
// Its joint need is then fixed, and is forgotten on any change after which the call might need less.
//
// To forget a joint need is always safe, and costs one swap. So it does not move with its shard, and is forgotten when memory is short.

// mostRemembered leaves room for all that can be held at once under the default limits.
const mostRemembered = keyspace.NumModes * keyspace.DefaultBudget

// A jointNeed is the replacement that a part needs together with others, which have been given back.
type jointNeed struct {
	keys  [keyspace.NumModes][]keyspace.Key // of those others, by mode; ascending
	cover cover                             // as of the last look; empty if they made no difference then
	need  []piece                           // likewise
	over  bool                              // those keys did not fit beside what was held then

	fixed  bool   // it has no keys, and is not worked out again
	limits Limits // under which it was fixed
}

func (j *jointNeed) isFixed() bool { return j != nil && j.fixed }

// WithdrawPart is Withdraw for a part of the same call as lead.
func (s *Shard) WithdrawPart(t *Txn, part, lead uint64) {
	c := t.call(lead)
	if c == nil || lead == part || c.age == 0 || !c.isPart() || c.passive || c.side == outside {
		s.Withdraw(t, part)
		return
	}
	if i, found := t.findProvision(part); found && t.provisions[i].holding == c.holding && !c.joint.isFixed() {
		s.remember(c, &t.provisions[i])
	}
	joint := c.joint
	s.Withdraw(t, part)
	s.setJoint(c, joint) // a fixed one has allowed for that loss
	s.reconcile()
}

// remember adds the keys of a part to the joint need of c, if that has one or needs a replacement now.
func (s *Shard) remember(c *call, part *provision) {
	if c.joint != nil {
		// This part was granted in the room that those had left. With its keys too they would never fit, and c would be granted.
		if j := s.renewJoint(c); j != nil && j.over {
			return
		}
	}
	all := c.joint.size()
	for held := part.claims; held != nil; held = held.nextOfPart {
		all += held.len()
	}
	if all > mostRemembered {
		s.fixJoint(c)
		return
	}
	if c.joint == nil && len(s.jointNeedOf(c).cover) == 0 {
		return
	}
	var joint jointNeed
	if c.joint != nil {
		joint = *c.joint
	}
	var added [keyspace.NumModes][]keyspace.Key
	for held := part.claims; held != nil; held = held.nextOfPart {
		added[held.mode.Index()] = held.appendKeys(added[held.mode.Index()])
	}
	for i, keys := range added {
		if len(keys) > 0 {
			joint.keys[i] = slices.Clone(slices.Compact(sorted(append(keys, joint.keys[i]...))))
		}
	}
	fits := joint.size() <= keyspace.NumModes*s.config.Limits(c.holding.table.id).exact() // as any parts do that were held at once
	if fits && s.admit(max(joint.cost()-c.joint.cost(), 0), 0) {
		s.setJoint(c, &joint)
	} else {
		s.setJoint(c, nil)
	}
}

// fixJoint has c go on waiting for the replacement that it needs now, if any.
func (s *Shard) fixJoint(c *call) {
	var now jointNeed
	if c.joint == nil {
		now = s.jointNeedOf(c)
	} else if j := s.renewJoint(c); j != nil {
		now = *j
	}
	if len(now.cover) == 0 {
		s.setJoint(c, nil)
		return
	}
	s.setJoint(c, &jointNeed{cover: now.cover, need: now.need, fixed: true, limits: s.config.Limits(c.holding.table.id)})
}

// standsAfter reports whether a grant to its transaction leaves j needed, which is fixed. A range may make room under the budget,
// and keys in the other writing mode may have that mode coarsened instead.
func (j *jointNeed) standsAfter(p *plan) bool {
	if len(p.cut.cover) > 0 || !onlyKeys(p.need) {
		return false
	}
	return !p.need[0].mode.Writes() || j.cover.replaces(p.need[0].mode)
}

func (s *Shard) setJoint(c *call, j *jointNeed) {
	s.resize(c, c.entries, c.bytes+j.cost()-c.joint.cost())
	c.joint = j
}

// jointNeedOf returns the replacement that c needs now, if any.
func (s *Shard) jointNeedOf(c *call) (j jointNeed) {
	a := c.ask
	if p := s.plan(c.holding, &a); len(p.cut.cover) > 0 && p.limit == 0 {
		j.cover, j.need = p.cut.cover, slices.DeleteFunc(slices.Clone(p.need), func(p piece) bool { return p.kind != coarseRange })
	}
	return j
}

// planJointly is plan for a call that waits, and a is a copy of its ask. A replacement of its own takes the place of a joint one:
// once granted that stays, so it is never swapped.
func (s *Shard) planJointly(c *call, a *ask) *plan {
	if c.joint == nil {
		return s.plan(c.holding, a)
	}
	if !c.joint.fixed {
		s.setJoint(c, s.renewJoint(c))
	} else if c.joint.limits != s.config.Limits(c.holding.table.id) {
		s.setJoint(c, nil)
	}
	p := s.plan(c.holding, a)
	switch {
	case c.joint == nil:
	case len(p.cut.cover) == 0 && len(p.need) > 0:
		p.need = append(p.need, c.joint.need...)
	case c.joint.fixed:
		s.setJoint(c, nil)
	default:
		s.setJoint(c, &jointNeed{keys: c.joint.keys})
	}
	return p
}

// renewJoint plans c while its holding has the keys that were given back. It has them only within this step, and nobody else is looked at.
// If they no longer fit by themselves, their own parts will make the replacement, which c may lie outside.
func (s *Shard) renewJoint(c *call) *jointNeed {
	h, j := c.holding, jointNeed{}
	var pieces []piece
	for i, keys := range c.joint.keys {
		if len(keys) > 0 {
			pieces = append(pieces, keysPiece(keys, keyspace.Modes[i]))
		}
	}
	if !s.admit(cost(pieces), 0) {
		return nil
	}
	had, claims := *h, len(h.claims)
	clear(h.open[:])
	for _, p := range pieces {
		keys, fresh := s.sift(h, &ask{mode: p.mode, level: c.level}, p.keys)
		h.tally.addKeys(p.mode, len(keys), fresh)
		s.holdKeys(h, keys, p.mode, origin{level: c.level})
	}
	if j.over = !h.tally.fits(s.config.Limits(h.table.id)); !j.over {
		j = s.jointNeedOf(c)
	}
	h.bounds = had.bounds
	for len(h.claims) > claims {
		s.letGo(h, h.claims[len(h.claims)-1].value)
	}
	h.open, h.tally, h.topLevel, j.keys = had.open, had.tally, had.topLevel, c.joint.keys
	return &j
}

func (j *jointNeed) size() (keys int) {
	for i := 0; j != nil && i < len(j.keys); i++ {
		keys += len(j.keys[i])
	}
	return keys
}

func (j *jointNeed) cost() int64 {
	if j == nil {
		return 0
	}
	bytes := pieceBytes * int64(3+cap(j.need)+j.cover.size())
	for _, keys := range j.keys {
		bytes += keyBytes*int64(cap(keys)) + tailBytes(keys...)
	}
	return bytes
}
