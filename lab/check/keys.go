package check

import (
	"slices"

	"rowlock/internal/clock"
	"rowlock/internal/core/keyspace"
)

// A call's keys are claims too, but there are a million a second. They stay in its Ask, and a claim is made of one
// only when it meets another.

func (k *call) claim(nth int) claim {
	key := k.ask.Keys[nth]
	return claim{call: k, txn: k.txn, span: keyspace.Range{Lo: key, Hi: key}, mode: k.mode}
}

// keptClaim is for a range to keep. There is one for each key, however many ranges meet it.
func (k *call) keptClaim(nth int) *claim {
	if k.kept == nil {
		k.kept = make([]*claim, len(k.ask.Keys))
	}
	if k.kept[nth] == nil {
		k.kept[nth] = new(k.claim(nth))
	}
	return k.kept[nth]
}

func (k *call) isStaked(nth int) bool { return k.unstaked == nil || !k.unstaked[nth] }

func (k *call) markUnstaked(nth int) {
	if k.unstaked == nil {
		k.unstaked = make([]bool, len(k.ask.Keys))
	}
	k.unstaked[nth] = true
	k.staked--
	k.count--
}

func (k *call) member(nth int) *member {
	if k.members == nil {
		return nil
	}
	return k.members[nth]
}

// hashes returns those of k's keys, valid until it is called again.
func (c *Checker) hashes(k *call) []uint64 {
	hashes, id := slices.Grow(c.scratch.hashes[:0], len(k.ask.Keys)), k.table.id
	for _, key := range k.ask.Keys {
		hashes = append(hashes, hashOf(id, key))
	}
	c.scratch.hashes = hashes
	return hashes
}

// near returns the ranges that may conflict with a key of k, valid until it is called again.
func (c *Checker) near(k *call, lists ...[]*claim) []*claim {
	near := c.scratch.near[:0]
	for _, ranges := range lists {
		for _, r := range ranges {
			if r.txn != k.txn && conflict(k.mode, r.mode) && k.extent.overlaps(extentOf(r.span)) {
				near = append(near, r)
			}
		}
	}
	c.scratch.near = near
	return near
}

// stakeKeys records the keys that k asked for, but for those that its transaction is known to hold already.
func (c *Checker) stakeKeys(k *call) {
	h, keys := k.holding, k.ask.Keys
	span := keyspace.Range{Lo: keys[0], Hi: keys[0]}
	for _, key := range keys[1:] {
		widen(&span, keyspace.Range{Lo: key, Hi: key}, false)
	}
	h.noteAsked(span, k.mode, len(keys))
	k.id, k.extent, k.staked = c.keys.calls.add(k), extentOf(span), len(keys)
	h.calls, h.count = append(h.calls, k), h.count+len(keys)

	hashes, near := c.hashes(k), c.near(k, h.table.spans)
	c.keys.reserve(len(keys))
	c.keys.warm(hashes)
	for nth, key := range keys {
		if len(h.ranges) > 0 && h.covers(keyspace.Range{Lo: key, Hi: key}, k.mode) {
			k.markUnstaked(nth)
			continue
		}
		if taken := c.keys.add(k, nth, uint32(hashes[nth])); taken != nil {
			g := c.gather(taken)
			if g.heldBy(k) {
				h.entries--
				k.markUnstaked(nth)
				continue
			}
			g.join(k, nth, c.now)
		}
		near = slices.DeleteFunc(near, func(r *claim) bool {
			if !r.span.Contains(key) {
				return false
			}
			c.introduce(k.keptClaim(nth), r, nil)
			return !r.caresWhichKey(c.now)
		})
	}
	if k.staked == 0 {
		c.keys.calls.remove(k.id)
		h.calls = h.calls[:len(h.calls)-1]
	}
}

// caresWhichKey reports whether a judgement may yet ask which keys of a call were in a range's way. If not, one stands
// for all: a settlement that starts again passes millions of keys under the range that it failed to release.
func (r *claim) caresWhichKey(now clock.Time) bool {
	return r.kind != coarsened && (r.judged >= now || len(r.txn.unanswered()) > 0)
}

func (c *Checker) dropKey(k *call, nth int, hash uint64) {
	if m := k.member(nth); m != nil {
		c.leave(m)
	} else {
		c.keys.remove(slot{uint32(hash), k.id, int32(nth)})
	}
}

func (c *Checker) dropKeys(k *call) {
	hashes := c.hashes(k)
	c.keys.warm(hashes)
	for nth, hash := range hashes {
		if k.isStaked(nth) {
			c.dropKey(k, nth, hash)
		}
	}
	c.keys.calls.remove(k.id)
}

// foldKeys drops the keys of answered calls that h's ranges cover, unless one may be a range that a rollback can take away from over them.
func (c *Checker) foldKeys(h *holding) {
	if h.explicit != nil {
		return
	}
	h.calls = slices.DeleteFunc(h.calls, func(k *call) bool {
		if k.answer == nil || !slices.ContainsFunc(h.ranges, func(r *claim) bool { return k.extent.overlaps(extentOf(r.span)) }) {
			return false
		}
		hashes := c.hashes(k)
		c.keys.warm(hashes)
		for nth, key := range k.ask.Keys {
			if k.isStaked(nth) && h.covers(keyspace.Range{Lo: key, Hi: key}, k.mode) {
				c.remindWaiters(k.member(nth))
				c.dropKey(k, nth, hashes[nth])
				k.markUnstaked(nth)
			}
		}
		if k.staked == 0 {
			c.keys.calls.remove(k.id)
		}
		return k.staked == 0
	})
}

// remindWaiters keeps a holder whose key is folded into a range among the holders that its rivals wait for.
// They meet the range too, but their cycle may be older than it.
func (c *Checker) remindWaiters(m *member) {
	if m == nil || !m.held() {
		return
	}
	for _, o := range m.crowd.roll.members {
		if o.crowd != nil && o.conflicts(&m.claim) {
			o.blockedBy(&m.claim, c.now)
		}
	}
}
