package held

import (
	"slices"

	"rowlock/internal/core/keyspace"
)

// A range can absorb one record of a key, and leave a stronger one. If that may be undone while the range stays, the range must
// stand for the key too, or it would drop out of the weight. The key then weighs what it would if the range had come first.

// absorbedBesideExclusive counts the exact exclusive keys that p leaves inside its cover, if that absorbs a weaker lock on them which h has or a wants.
func (s *Store) absorbedBesideExclusive(h *Holding, a *Ask, p *Plan) (n int64) {
	const x = keyspace.Exclusive
	if len(p.cover) == 0 || p.cover[0].mode == x {
		return 0
	}
	weighsAlready := func(k keyspace.Key) bool { // as any key does that is named inside a coarsened range
		return slices.ContainsFunc(h.coarse, func(r *record) bool { return r.span.Contains(k) })
	}
	var all []firsts
	count := func(keys *keyList, of *record, mayFail bool) {
		s.keys = slices.DeleteFunc(keys.appendTo(s.keys[:0]), func(k keyspace.Key) bool { return !p.cover.absorbs(p.cover[0].mode, only(k)) })
		all = h.findFirsts(all, s.keys, everyRecord)
		for i, f := range all {
			hasWeaker := slices.ContainsFunc(f[:], func(o mention) bool { return o.record != nil && o.mode != x })
			if f[x.Index()].record == of && (hasWeaker || mayFail && a.namesBelow(x, s.keys[i]) && !weighsAlready(s.keys[i])) {
				n++
			}
		}
	}
	h.each(setOf(x), func(r *record) bool {
		if mayFail := r.call >= a.floor(); r.doubled || mayFail {
			count(&r.keys, r, mayFail)
		}
		return true
	})
	if r := h.pack(x.Index()); r != nil && r.doubled {
		n += s.packedBesideWeaker(r, p.cover)
	}
	for _, c := range p.adds {
		if c.Mode == x {
			count(&keyList{keys: c.Keys}, nil, false)
		}
	}
	return n
}

// packedBesideWeaker counts the keys of an exclusive pack that have a weaker record, and lie in a replacement of NoKeyUpdate.
// That covers all of its own mode's pack, and the set knows how many keys the two have in common. So it need not search there for each.
func (s *Store) packedBesideWeaker(r *record, c cover) (n int64) {
	h := r.holding
	entries, keys := h.packing.set.Count(keyspace.NoKeyUpdate)
	n = int64(entries - keys)
	inside := absorbingCut(r.mode, c.bounds(), 0)
	for keys := range inside.packedLosses(r) {
		has := s.blankPossessions(len(keys))
		h.meetKeysBut(setOf(keyspace.NoKeyUpdate), keys, allModes&^setOf(r.mode), func(o *record, i int) step {
			has[i].exact = o.mode
			return nextMode
		})
		s.keys = s.keys[:0]
		for i, k := range keys {
			if has[i].exact != 0 && c.absorbs(keyspace.NoKeyUpdate, only(k)) {
				s.keys = append(s.keys, k)
			}
		}
		n += int64(len(s.keys))
		for range h.packing.set.In(keyspace.NoKeyUpdate).Find(s.keys) {
			n--
		}
	}
	return n
}

// namesBelow reports whether a wants k in a mode that does not do for the given one.
func (a *Ask) namesBelow(mode keyspace.Mode, k keyspace.Key) bool {
	return slices.ContainsFunc(a.Claims, func(c Claim) bool {
		from, to := within(c.Keys, only(k))
		return from < to && !c.Mode.Covers(mode)
	})
}

// mayAllGo reports whether a key has records, all of which the explicit range of c cannot absorb, and may outlast.
func (f *firsts) mayAllGo(c *cut) bool {
	stays := func(o mention) bool { return o.record != nil && (o.call < c.mayGoFrom || c.by.mode.Covers(o.mode)) }
	return *f != firsts{} && !slices.ContainsFunc(f[:], stays)
}
