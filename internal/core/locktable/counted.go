package locktable

import (
	"cmp"
	"slices"

	"rowlock/internal/core/fifo"
	"rowlock/internal/core/keyspace"
)

// A revocable grant has records of its own, and each grant of a key goes through all the records of it and all the calls that wait.
// When thousands of a transaction's calls are granted one key at once, that would hold their owner for seconds. So in a burst they
// share a counted claim: one key or one range, in one mode and at one level, with the list of the grants that rely on it.
// It goes when the last of them is revoked, and is final once any is kept. No caller can tell it from a record for each.

// manyCalls is how many unsettled calls make a burst. Below that, a record for each is cheaper than a claim for each key.
const manyCalls = 64

func (t *Txn) inBurst() bool {
	return len(t.provisions)+len(t.calls) >= cmp.Or(t.shard.config.Bounds.Burst, manyCalls)
}

// beyondCounted returns need without what h has in counted claims of the same mode. Nobody is in the way of that, nor is anybody
// passed for it, and a search there would go through the thousands of its own calls that still wait.
func (h *holding) beyondCounted(need []piece) []piece {
	if len(need) != 1 || len(h.txn.provisions) == 0 || !h.txn.inBurst() {
		return need
	}
	p, at := need[0], need[0]
	if p.kind != exactKeys {
		at = keysPiece([]keyspace.Key{p.span.Lo}, p.mode)
	}
	var counted []keyspace.Key
	h.meet(&at, func(c *claim, where keyspace.Range) step {
		if c.count == nil || c.mode != p.mode || c.kind != p.kind || p.kind != exactKeys && c.span != p.span {
			return next
		}
		counted = append(counted, where.Lo)
		return nextKey
	})
	if len(counted) == 0 {
		return need
	}
	if keys := except(slices.Clone(p.keys), sorted(counted)); len(keys) > 0 {
		return []piece{keysPiece(keys, p.mode)}
	}
	return nil
}

// A count is the grants that share a claim.
type count struct {
	claim  *claim   // nil once that is final, or dropped
	grants []uint64 // ascending
}

func (n *count) has(id uint64) bool {
	_, found := slices.BinarySearch(n.grants, id)
	return found
}

// A repeat is a key or range that a grant is to share.
type repeat struct {
	piece
	count *count // nil if there is no counted claim yet
}

// repeatsInBurst takes out of a plan what other revocable grants have already, in the same mode and at the same level, and returns that.
// If memory is short it takes nothing, and the grant has the records for which it was admitted.
func (s *Shard) repeatsInBurst(h *holding, a *ask, planned *plan) (repeats []repeat) {
	t, keys, kind := h.txn, planned.keys, exactKeys
	if planned.addRange {
		keys, kind = []keyspace.Key{a.span.Lo}, explicitRange
	}
	if _, again := t.findProvision(a.part); !t.inBurst() || again || len(keys) == 0 || len(planned.cut.cover) > 0 {
		return nil
	}
	p, repeated, counts := keysPiece(keys, a.mode), make([]bool, len(keys)), make([]*count, len(keys))
	h.meet(&p, func(c *claim, at keyspace.Range) step {
		alike := c.kind == kind && c.mode == a.mode && c.level == a.level && (kind == exactKeys || c.span == a.span)
		if alike && c.revocable() {
			i := below(keys, at.Lo)
			repeated[i], counts[i] = true, cmp.Or(counts[i], c.count)
		}
		return next
	})
	var own []keyspace.Key
	var bytes int64
	for i, k := range keys {
		if !repeated[i] {
			own = append(own, k)
			continue
		}
		r := repeat{keysPiece([]keyspace.Key{k}, a.mode), counts[i]}
		if kind != exactKeys {
			r.piece = piece{span: a.span, mode: a.mode, kind: kind}
		}
		if repeats, bytes = append(repeats, r), bytes+shareBytes; r.count == nil {
			bytes += countBytes + cost([]piece{r.piece})
		}
	}
	if len(repeats) == 0 || !s.admit(bytes, t.entries+len(repeats)) {
		return nil
	}
	if planned.addRange && repeats[0].count != nil {
		planned.tally = h.tally
	}
	planned.keys, planned.addRange = own, false
	return repeats
}

// shareAll carries out what repeatsInBurst has taken from a plan, and reports whether h has gained a claim by that.
func (s *Shard) shareAll(h *holding, a *ask, repeats []repeat) (gained bool) {
	for _, r := range repeats {
		if r.count == nil {
			r.count, gained = s.holdCounted(h, &r.piece, a.level), true
		}
		s.share(h.txn, a.part, r.count)
	}
	return gained
}

// share makes a revocable grant one of those of a counted claim.
func (s *Shard) share(t *Txn, id uint64, n *count) {
	if at, found := slices.BinarySearch(n.grants, id); !found {
		i, _ := t.findProvision(id)
		n.grants, t.provisions[i].shares = slices.Insert(n.grants, at, id), append(t.provisions[i].shares, n)
		t.entries++
		s.used += shareBytes
	}
}

// holdCounted gives h a counted claim, which has no grants yet. The caller keeps the tally.
func (s *Shard) holdCounted(h *holding, p *piece, level uint32) *count {
	c := s.hold(h, p, origin{level: level})
	if p.kind == exactKeys {
		s.copyKeys(c, p.keys, tailBytes(p.keys...))
		h.resize(len(p.keys))
	}
	c.count = &count{claim: c}
	s.charge(c, countBytes)
	return c.count
}

// unshare takes a grant that has ended out of its counts.
func (s *Shard) unshare(t *Txn, p *provision) {
	for _, n := range p.shares {
		i, _ := slices.BinarySearch(n.grants, p.id)
		n.grants = fifo.Trim(fifo.Delete(n.grants, i))
	}
	t.entries -= len(p.shares)
	s.used -= shareBytes * int64(len(p.shares))
}

// uncount makes c an ordinary claim, if it was a counted one.
func (c *claim) uncount() {
	if c.count != nil {
		c.count.claim, c.count = nil, nil
	}
}
