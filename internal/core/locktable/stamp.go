package locktable

import (
	"math"
	"slices"
	"unsafe"

	"rowlock/internal/core/keyspace"
)

// A stamp must change if its edge lapses and comes back. It should not change otherwise, or a transaction that kept giving back
// other keys would fail every confirmation of a cycle that it is on. Little is kept for each edge (sighting.go), since a row can have thousands.
//
// A transaction counts its lapses: the times that it has let go of something that anyone waited for. A claim notes that count, as of the last
// lapse in its table, when edges to it become hard: when it is made, or when its part is kept or pinned. It takes no keys after the next lapse there.
//
// A stamp names something that the call has needed without a break, and the least count among the claims in the way of that.
// Suppose that two sightings show the same need and count. If the edge had lapsed in between, the holder would have let go of all that was in
// the way of that need. Whatever is in its way now would have become hard afterwards, and have a higher count.
//
// What a call has asked for is always needed. Its replacement grows and shrinks with its transaction's other locks,
// so it remembers a few earlier ones that the present one still includes. A stamp names the one in whose way the holder has been the longest.

// A formerCover is a replacement that a call has needed ever since some age.
type formerCover struct {
	cover cover
	since uint64
	named bool // by some stamp
}

// maxFormerCovers bounds what a call remembers. It keeps those that stamps have named. If they are too many, it keeps them further apart
// the older they are, so the longer an edge has stood, the more rarely its stamp changes for that.
const maxFormerCovers = 8

// noteLapse must come before h lets go of p, and settleDoubts after.
func (h *holding) noteLapse(p *piece) {
	h.doubtSightings(p)
	if h.table.waiters > 0 && !h.table.wanted.conflicts(p, others(h), func(*claim, keyspace.Range) step { return stop }) {
		h.txn.countLapse()
		h.lapses = h.txn.lapses
	}
}

// noteUnlock is noteLapse for some of the ascending keys that h is giving back. A cursor takes its next row before it gives back the last,
// so it stays in the way of a call for a range. No edge lapses then, and the row that it gives back last will count.
// The search is bounded, and what it does not settle counts as a lapse.
func (h *holding) noteUnlock(p *piece, all []keyspace.Key) {
	const mostWaiters = 64
	seen := 0
	h.doubtSightings(p)
	if h.table.waiters > 0 && !h.table.wanted.conflicts(p, others(h), func(w *claim, _ keyspace.Range) step {
		if seen++; seen <= mostWaiters && w.call.isRange && h.staysInTheWay(&w.call.ask, all) {
			return next
		}
		return stop
	}) {
		h.txn.countLapse()
		h.lapses = h.txn.lapses
	}
}

// staysInTheWay reports whether one of the latest keys of h makes a hard edge from the range of a, and is not among those that go.
func (h *holding) staysInTheWay(a *ask, going []keyspace.Key) bool {
	const latestClaims = 4
	for _, m := range h.claims[max(len(h.claims)-latestClaims, 0):] {
		c := m.value
		if c.kind != exactKeys || c.len() == 0 || c.soft() || !c.mode.Conflicts(a.mode) {
			continue
		}
		for _, k := range [...]keyspace.Key{c.key(0), c.key(c.len() - 1)} {
			if _, goes := slices.BinarySearchFunc(going, k, keyspace.Key.Compare); !goes && a.span.Contains(k) {
				return true
			}
		}
	}
	return false
}

// changeAllStamps is a lapse that counts for the edges to all of t's claims.
func (t *Txn) changeAllStamps() {
	t.countLapse()
	t.leastStamp = t.lapses
}

// countLapse begins the count again when it is used up, for all claims, or later ones would seem to be the older.
// That changes all stamps. It goes through all that t holds in one step, but only once in four billion lapses.
func (t *Txn) countLapse() {
	if t.lapses == math.MaxUint32 {
		t.lapses, t.leastStamp = 0, 1
		for _, h := range t.holdings {
			h.lapses = 0
			for _, c := range h.claims {
				c.value.lapses = 0
			}
		}
	}
	t.lapses++
}

// joinPart lists a new claim with its grant, if edges to that are soft.
func (c *claim) joinPart() {
	if p := c.provision(); p != nil && !p.revocable {
		c.nextOfPart, p.claims = p.claims, c
	}
}

func (p *provision) unlist(c *claim) {
	for at := &p.claims; *at != nil; at = &(*at).nextOfPart {
		if *at == c {
			*at, c.nextOfPart = c.nextOfPart, nil
			return
		}
	}
}

// harden must come when edges to a part become hard.
func (p *provision) harden() {
	for c := p.claims; c != nil && !p.pinned; c = c.nextOfPart {
		c.lapses = p.holding.lapses
	}
}

// noteCover follows each look at a call that goes on waiting.
func (s *Shard) noteCover(c *call, p *plan) {
	c.cover = p.cut.cover
	if c.joint != nil && len(c.joint.cover) > 0 {
		c.cover = c.joint.cover
	}
	if len(c.cover)+len(c.former) == 0 {
		return
	}
	before := c.formerCost()
	c.former = slices.DeleteFunc(c.former, func(f formerCover) bool { return !c.cover.includes(f.cover) })
	if n := len(c.former); len(c.cover) > 0 && (n == 0 || !c.former[n-1].cover.includes(c.cover)) {
		c.former, c.replaced = append(c.former, formerCover{cover: c.cover, since: s.tick()}), true
		if n > 0 && !s.admit(c.former[n-1].cover.cost(), 0) {
			c.former = slices.Delete(c.former, 0, n)
		} else if n == maxFormerCovers {
			i := leastMissed(c.former)
			c.former = slices.Delete(c.former, i, i+1)
		}
	}
	s.resize(c, c.entries, c.bytes+c.formerCost()-before)
}

// leastMissed returns the one whose loss leaves the smallest gap for its age. It is neither the first nor the last.
func leastMissed(former []formerCover) (least int) {
	gap := func(i int) float64 {
		share := float64(former[i+1].since-former[i-1].since) / float64(former[len(former)-1].since-former[i-1].since)
		if former[i].named {
			return 1 + share
		}
		return share
	}
	least = 1
	for i := 2; i < len(former)-1; i++ {
		if gap(i) < gap(least) {
			least = i
		}
	}
	return least
}

// formerCost leaves out the ranges of the last, which is the present one.
func (c *call) formerCost() int64 {
	bytes := int64(unsafe.Sizeof(formerCover{})) * int64(cap(c.former))
	for i := range len(c.former) - 1 {
		bytes += c.former[i].cover.cost()
	}
	return bytes
}

func (c cover) cost() (bytes int64) {
	for _, r := range c {
		bytes += int64(unsafe.Sizeof(r)) + 2*keyBytes*int64(cap(r.ranges))
		for _, span := range r.ranges {
			bytes += tailBytes(span.Lo, span.Hi)
		}
	}
	return bytes
}

// A witness is the claim with the least count among those in the way of something that a call needs.
type witness struct {
	found  bool
	lapses uint32
	age    uint64
}

// look goes through the claims of h that are in the way of p.
func (w *witness) look(h *holding, p piece, e *effort) {
	least := h.txn.leastStamp
	if w.found && w.lapses == least {
		return
	}
	*e -= effort(1 + len(p.keys))
	h.meet(&p, func(held *claim, _ keyspace.Range) step {
		lapses := max(held.lapses, least)
		if *e--; held.mode.Conflicts(p.mode) && !held.soft() && (!w.found || lapses < w.lapses) {
			*w = witness{true, lapses, held.age}
		}
		if w.found && w.lapses == least {
			return stop
		}
		return next
	})
}

// hasSteadyStamp reports whether neither c nor h has done anything yet that could change the stamp of an edge between them.
func (c *call) hasSteadyStamp(h *holding) bool {
	return len(c.former) == 0 && h.lapses <= h.txn.leastStamp
}

// stampOf returns the stamp of the hard edge from c to h, unless an earlier one is remembered: see sighting.go.
func (c *call) stampOf(h *holding, e *effort) uint32 {
	t := h.txn
	if c.hasSteadyStamp(h) {
		return c.stamp(0, t.leastStamp)
	}
	var best witness
	if c.isRange {
		best.look(h, piece{span: c.span, mode: c.mode, kind: explicitRange}, e)
	} else if len(c.keys) > 0 {
		best.look(h, keysPiece(c.keys, c.mode), e)
	}
	named := &formerCover{} // which stands for what was asked
	for i := range c.former {
		f := &c.former[i]
		if best.found && best.age <= f.since {
			break
		}
		var w witness
		for _, r := range f.cover {
			for _, span := range r.ranges {
				w.look(h, piece{span: span, mode: r.mode, kind: coarseRange}, e)
			}
		}
		if w.age = max(w.age, f.since); w.found && (!best.found || w.age < best.age) {
			best, named = w, f
		}
	}
	if !best.found {
		return c.stamp(t.shard.tick(), 0) // it is like no other
	}
	named.named = true
	return c.stamp(named.since, best.lapses)
}

// stamp makes one number of a replacement's age, or 0 for what was asked, and a count. Those of one replacement never coincide by chance.
func (c *call) stamp(since uint64, lapses uint32) uint32 {
	return uint32(keyspace.Mix(since^uint64(c.shrunk)<<40)) + lapses
}
