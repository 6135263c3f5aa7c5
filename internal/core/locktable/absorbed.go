package locktable

import (
	"slices"
	"unsafe"

	"rowlock/internal/core/keyspace"
)

// An exact key has added to its transaction's weight. When its record goes and a range still holds it, it must go into the sketch
// as one that has counted. That happens when a range absorbs it, and when an upgrade inside a range is given back.
//
// Under a raised budget one range can absorb millions, and one part can give back as many, too many for one step. The claims that have the others form a backlog.
// They are dropped like any, so they block nobody, but stay in their indexes until Work has noted their keys. A key that is named meanwhile is found there.

// An absorbedClaim is one in a backlog.
type absorbedClaim struct {
	claim *claim
	span  keyspace.Range // its keys outside this are still exact
	left  int            // so many of its first keys are still to be noted
	twice bool           // a stronger record of each may stay
}

const backlogBytes = 2 * int64(unsafe.Sizeof(absorbedClaim{}))

// appendHashes appends those of the last n keys that are left.
func (b *absorbedClaim) appendHashes(hashes []uint64, n int) []uint64 {
	for i := b.left - n; i < b.left; i++ {
		if key := b.claim.key(i); b.span.Contains(key) {
			hashes = append(hashes, hashOf(key))
		}
	}
	return hashes
}

// addCounted adds keys that have counted to the sketch of h. twice says that they may still be held exact.
func (s *Shard) addCounted(h *holding, hashes []uint64, retained *tally, twice bool) {
	before, beside := h.sketch.distinct(), *retained
	if twice {
		beside.keys = keyCount{} // they may be these very keys, so that is left to boundSketch
	}
	for _, hash := range hashes {
		s.addToSketch(h, hash, &beside)
	}
	if k := h.sketch; k != nil {
		k.counted += k.distinct() - before
		if twice {
			k.overlap += len(hashes)
		}
	}
}

// noteAbsorbed must come before a range takes the place of claims, and leaves h with that tally.
// Once the budget has been passed there is no backlog, and the keys that this step leaves out may count once more (rule 14).
func (s *Shard) noteAbsorbed(h *holding, x *cut, lost []*claim, after *tally) {
	var hashes []uint64
	for ; len(lost) > 0 && len(hashes) < mostNoted; lost = lost[1:] {
		c := lost[0]
		all := x.takes(c, c.span)
		for i := range c.len() {
			if key := c.key(i); all || x.takes(c, only(key)) {
				hashes = append(hashes, hashOf(key))
			}
		}
	}
	s.addCounted(h, hashes, after, h.tally.twice)
	for _, c := range lost {
		if c.kind == exactKeys && after.coarse == 0 {
			s.addToBacklog(h, c, x.span)
		}
	}
}

// addToBacklog leaves the keys of c in span for Work to note. It must come before h lets go of c.
func (s *Shard) addToBacklog(h *holding, c *claim, span keyspace.Range) {
	if k := h.sketch; k != nil && k.form != capping {
		c.absorbedBy, k.backlog = h, append(k.backlog, absorbedClaim{c, span, c.len(), h.tally.twice})
		s.charge(c, backlogBytes)
		s.absorbing.add(h, &k.slot)
	}
}

// appendRemembered appends those of the ascending keys that are in the sketch of h or in its backlog, or else the others.
func (h *holding) appendRemembered(to, keys []keyspace.Key, remembered bool) []keyspace.Key {
	var inBacklog []bool
	if len(h.sketch.backlog) > 0 && len(keys) > 0 {
		inBacklog = make([]bool, len(keys))
		p := keysPiece(keys, keyspace.Exclusive)
		meetAll(h.table.held[:], &p, absorbedBy(h), func(_ *claim, at keyspace.Range) step {
			inBacklog[below(keys, at.Lo)] = true
			return next
		})
	}
	for i, key := range keys {
		if known := inBacklog != nil && inBacklog[i] || h.sketch.has(hashOf(key)); known == remembered {
			to = append(to, key)
		}
	}
	return to
}

// inBacklog reports whether key has counted, and may not be in the sketch yet.
func (h *holding) inBacklog(key keyspace.Key) bool {
	if h.sketch == nil || len(h.sketch.backlog) == 0 {
		return false
	}
	p := keysPiece([]keyspace.Key{key}, keyspace.Exclusive)
	return !meetAll(h.table.held[:], &p, absorbedBy(h), func(*claim, keyspace.Range) step { return stop })
}

// noteBacklog is Work's.
func (s *Shard) noteBacklog() {
	if len(s.absorbing) == 0 {
		return
	}
	h := s.absorbing[len(s.absorbing)-1].value
	k := h.sketch
	for effort := s.slice(); effort > 0 && len(k.backlog) > 0; {
		b := &k.backlog[len(k.backlog)-1]
		n := min(b.left, effort)
		s.addCounted(h, b.appendHashes(nil, n), &h.tally, b.twice)
		if effort, b.left = effort-n, b.left-n; b.left == 0 {
			s.endBacklog(k, len(k.backlog)-1)
		}
	}
	s.boundSketch(h)
}

// endBacklog leaves the claims of a backlog to be tidied away, from some position on.
func (s *Shard) endBacklog(k *sketch, from int) {
	for len(k.backlog) > from {
		c := k.backlog[len(k.backlog)-1].claim
		c.absorbedBy, s.dropped, k.backlog = nil, append(s.dropped, c), pop(k.backlog)
	}
	if from == 0 {
		k.backlog = nil
		s.absorbing.remove(&k.slot)
	}
}

// keysInRanges returns the keys of a held claim, ascending, if noteLeftInRange may have a use for them.
func (c *claim) keysInRanges() []keyspace.Key {
	if !c.holding.remembersKeysInRanges() {
		return nil
	}
	return sorted(c.appendKeys(nil))
}

func (h *holding) remembersKeysInRanges() bool {
	return h.tally.entries() > h.tally.keys.all() && !h.sketch.isCapping()
}

// noteLeftInRange follows when h has given back records of the ascending keys, and keeps their weight. Its ranges up to level stay.
func (s *Shard) noteLeftInRange(h *holding, keys []keyspace.Key, level uint32) {
	if len(keys) == 0 || !h.remembersKeysInRanges() {
		return
	}
	p, inRange := keysPiece(keys, keyspace.Exclusive), make([]bool, len(keys))
	for i := range h.table.held {
		h.table.held[i].ranges.meet(p, own(h), func(c *claim, at keyspace.Range) step {
			for from, to := within(keys, at); from < to && c.level <= level; from++ {
				inRange[from] = true
			}
			if !slices.Contains(inRange, false) {
				return stop
			}
			return next
		})
	}
	var hashes []uint64
	for i, key := range keys {
		if inRange[i] {
			hashes = append(hashes, hashOf(key))
		}
	}
	s.addCounted(h, hashes, &h.tally, h.tally.twice)
	s.boundSketch(h)
}

// notInSketch returns the other keys of some claims, ascending, if the sketch has any of their keys.
func (h *holding) notInSketch(claims []*claim) (unknown []keyspace.Key, someKnown bool) {
	if !h.sketch.isWhole() {
		return nil, false
	}
	for _, c := range claims {
		unknown = c.appendKeys(unknown)
	}
	all := slices.Compact(sorted(unknown))
	unknown = h.appendRemembered(all[:0], all, false)
	return unknown, len(unknown) < len(all)
}
