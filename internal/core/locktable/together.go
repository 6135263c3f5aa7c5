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
// The replacement cannot be worked out once and kept: it depends on what the transaction holds, and where gaps are kept on what others do.
// Under a raised budget the keys can be millions, so a look neither copies them nor indexes them one by one: see lend.
//
// To forget a joint need is always safe, and costs one swap. So it does not move with its shard, and is forgotten when memory is short.

// fewRemembered is all that can be held at once under the default limits. So many can be gone through for each part that is given back.
const fewRemembered = keyspace.NumModes * keyspace.DefaultBudget

// A jointNeed is the replacement that a part needs together with others, which have been given back.
type jointNeed struct {
	keys  [keyspace.NumModes]keyPile // of those others, by mode
	cover cover                      // as of the last look; empty if they made no difference then
	need  []piece                    // likewise
	over  bool                       // those keys did not fit beside what was held then
	tails int64                      // see tailBytes
}

// A keyPile is ascending lists of keys, each at most half as long as the one before. So a thousand parts are not each merged with all the others.
// It is never changed in place.
type keyPile [][]keyspace.Key

func (p keyPile) with(keys []keyspace.Key) keyPile {
	for ; len(p) > 0 && len(p[len(p)-1]) < max(2*len(keys), fewRemembered); p = p[:len(p)-1] {
		keys = union(p[len(p)-1], keys)
	}
	return append(slices.Clip(p), keys)
}

// merged has at most one list.
func (p keyPile) merged() keyPile {
	if len(p) <= 1 {
		return p
	}
	all := p[len(p)-1]
	for _, keys := range slices.Backward(p[:len(p)-1]) {
		all = union(keys, all)
	}
	return keyPile{all}
}

// union merges two ascending lists into a new one.
func union(a, b []keyspace.Key) []keyspace.Key {
	all := make([]keyspace.Key, 0, len(a)+len(b))
	for len(a) > 0 && len(b) > 0 {
		if b[0].Less(a[0]) {
			a, b = b, a
		} else if a[0] == b[0] {
			b = b[1:]
		}
		all, a = append(all, a[0]), a[1:]
	}
	if all = append(append(all, a...), b...); len(all) < cap(all)/8*7 {
		return slices.Clone(all)
	}
	return all
}

// WithdrawPart is Withdraw for a part of the same call as lead.
func (s *Shard) WithdrawPart(t *Txn, part, lead uint64) {
	c := t.call(lead)
	if c == nil || lead == part || c.age == 0 || !c.isPart() || c.passive || c.side == outside {
		s.Withdraw(t, part)
		return
	}
	if i, found := t.findProvision(part); found && t.provisions[i].holding == c.holding {
		// Keys that go from held to remembered leave the need as it is, and a look for each of many large parts would take too long.
		remembered := s.remember(c, &t.provisions[i])
		c.keepsNeed = remembered && c.joint.size() > fewRemembered
	}
	s.Withdraw(t, part)
	c.keepsNeed = false
}

// remember adds the keys of a part to the joint need of c, if that has one or needs a replacement now, and reports whether it has.
func (s *Shard) remember(c *call, part *provision) bool {
	if c.joint != nil && c.joint.size() <= fewRemembered {
		s.setJoint(c, s.renewJoint(c))
	}
	var joint jointNeed
	if c.joint != nil {
		joint = *c.joint
	} else if len(s.jointNeedOf(c).cover) == 0 {
		return false
	}
	if joint.over {
		return false // This part was granted in the room that those had left. With its keys too they would never fit, and c would be granted.
	}
	var lengths [keyspace.NumModes]int
	for held := part.claims; held != nil; held = held.nextOfPart {
		lengths[held.mode.Index()] += held.len()
	}
	for i, n := range lengths {
		if n > 0 {
			keys := part.keysIn(keyspace.Modes[i], n)
			joint.keys[i], joint.tails = joint.keys[i].with(keys), joint.tails+tailBytes(keys...)
		}
	}
	fits := joint.size() <= keyspace.NumModes*s.config.Limits(c.holding.table.id).exact() // as any parts do that were held at once
	if !fits || !s.admit(max(joint.cost()-c.joint.cost(), 0), max(joint.size()-fewRemembered, 0)) {
		s.setJoint(c, nil)
		return false
	}
	s.setJoint(c, &joint)
	return true
}

// keysIn returns the n keys that a part holds in a mode, ascending.
func (p *provision) keysIn(mode keyspace.Mode, n int) []keyspace.Key {
	keys := make([]keyspace.Key, n)
	for held := p.claims; held != nil; held = held.nextOfPart { // the latest first
		if held.mode == mode {
			n -= held.len()
			held.appendKeys(keys[:n])
		}
	}
	return slices.Compact(sorted(keys))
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
	s.setFreshPlan(c, nil)
	if c.joint == nil {
		return s.plan(c.holding, a)
	}
	s.setJoint(c, s.renewJoint(c))
	p := s.plan(c.holding, a)
	switch {
	case c.joint == nil:
	case len(p.cut.cover) == 0 && len(p.need) > 0:
		p.need = append(p.need, c.joint.need...)
	default:
		s.setJoint(c, &jointNeed{keys: c.joint.keys, over: c.joint.over, tails: c.joint.tails})
	}
	return p
}

// renewJoint plans c while its holding has the keys that were given back. It has them only within this step, and nobody else is looked at.
// If they no longer fit by themselves, the replacement still covers c (rule 7), for c is granted before they are asked for again.
func (s *Shard) renewJoint(c *call) *jointNeed {
	h := c.holding
	if !s.admit((claimBytes+spanBytes)*int64(keyspace.NumModes+c.joint.size()/maxClaim), 0) {
		return nil
	}
	had, claims, keys := *h, len(h.claims), c.joint.keys
	for i := range keys {
		if keys[i] = keys[i].merged(); len(keys[i]) > 0 {
			s.lend(h, keys[i][0], &ask{mode: keyspace.Modes[i], level: c.level})
		}
	}
	j := s.jointNeedOf(c)
	j.over = !h.tally.fits(s.config.Limits(h.table.id))
	h.bounds = had.bounds
	for len(h.claims) > claims {
		lent := h.claims[len(h.claims)-1].value
		s.letGo(h, lent)
		s.dropped = pop(s.dropped)
		s.freeClaim(lent)
	}
	h.tally, h.topLevel, j.keys, j.tails = had.tally, had.topLevel, keys, c.joint.tails
	return &j
}

// lend gives h those of the ascending keys that a lacks, for this step. Its claims share them, and are runs however many others overlap.
func (s *Shard) lend(h *holding, keys []keyspace.Key, a *ask) {
	var pieces []piece
	for chunk := range slices.Chunk(keys, maxClaim) {
		has, fresh := s.alreadyHeld(h, a, chunk)
		if has != nil {
			var lacking []keyspace.Key
			for i, key := range has {
				if key&hasEnough == 0 {
					lacking = append(lacking, chunk[i])
				}
			}
			chunk = lacking
		}
		if h.tally.addKeys(a.mode, len(chunk), fresh); len(chunk) > 0 {
			pieces = append(pieces, keysPiece(chunk, a.mode))
		}
	}
	for _, p := range pieces {
		p.lent = true
		c := s.hold(h, &p, origin{level: a.level})
		c.keys = p.keys
		s.indexKeys(c, 0)
		h.resize(len(p.keys))
	}
}

func (j *jointNeed) size() (keys int) {
	for i := 0; j != nil && i < len(j.keys); i++ {
		for _, list := range j.keys[i] {
			keys += len(list)
		}
	}
	return keys
}

func (j *jointNeed) cost() int64 {
	if j == nil {
		return 0
	}
	bytes := pieceBytes*int64(3+cap(j.need)+j.cover.size()) + j.tails
	for _, pile := range j.keys {
		for _, list := range pile {
			bytes += keyBytes * int64(1+cap(list))
		}
	}
	return bytes
}
