package edges

import (
	"math"

	"rowlock/internal/clock"
	"rowlock/internal/core/deadlock"
	"rowlock/internal/core/held"
	"rowlock/internal/core/keyspace"
	"rowlock/internal/core/list"
	"rowlock/internal/core/locktable"
	"rowlock/internal/net/wire"
)

// A holder is a branch that is in the way of a reported wait, or is at either end of a pin.
type holder struct {
	branch    *locktable.Branch // nil once it is leaving
	id        deadlock.TxnID
	holds     list.List[hold]
	pins      list.Ring[pin]        // those that lead to it
	waiting   list.Ring[pin]        // those of its waits, whose needs depend on what it holds
	recalls   map[uint64]clock.Time // by call
	inLeaving list.Link[holder]
}

// A hold is the edge from a claim to a holder.
type hold struct {
	edge
	holdKey
	inClaim, inHolder list.Place[hold]
}

type holdKey struct {
	claim  *claim
	holder *holder
}

func (h *hold) describe(m *wire.Edge) {
	m.Kind, m.Claim, m.Client, m.Seq = wire.Edge_HELD, h.claim.number, h.holder.id.Client, h.holder.id.Seq
}

// A gain is a range that has been granted, and how far it has been compared with the claims.
type gain struct {
	holder *holder
	table  keyspace.Table
	span   keyspace.Range
	after  *claim
}

func (r *Reporter) holderOf(b *locktable.Branch) *holder {
	h := r.holders[b]
	if h == nil {
		h = &holder{branch: b, id: b.ID}
		r.holders[b] = h
	}
	return h
}

// tidy forgets a holder of which there is nothing left to know.
func (r *Reporter) tidy(h *holder) {
	if r.holders[h.branch] == h && h.holds.Len() == 0 && h.pins.Empty() && h.waiting.Empty() && h.recalls == nil && len(r.gains) == 0 {
		delete(r.holders, h.branch)
	}
}

// Gained is part of locktable.Observer.
func (r *Reporter) Gained(h *held.Holding, need []held.Claim) {
	x := r.claims[h.Table.ID]
	if x == nil {
		return
	}
	if gainer := r.holders[locktable.BranchOf(h)]; gainer != nil && !r.checks.Empty() {
		defer r.testPins(&gainer.waiting)
	}
	for _, got := range need {
		if got.Form != held.Keys {
			r.gains = append(r.gains, gain{holder: r.holderOf(locktable.BranchOf(h)), table: h.Table.ID, span: got.Range})
			continue
		}
		r.eachBlocked(x, got.Mode, got.Keys, func(c *claim) { r.block(c, h) })
	}
}

// Follows is for locktable.Observer.
func (r *Reporter) Follows(table keyspace.Table, mode keyspace.Mode, keys []keyspace.Key) (follows bool) {
	if x := r.claims[table]; x != nil {
		r.eachBlocked(x, mode, keys, func(*claim) { follows = true })
	}
	return follows
}

// eachBlocked visits the claims that ascending keys are in the way of. Among many keys and few claims, it passes over the keys between those.
func (r *Reporter) eachBlocked(x *index, mode keyspace.Mode, keys []keyspace.Key, visit func(*claim)) {
	const manyKeys, keysPerClaim = 4096, 16
	if most := len(keys) / keysPerClaim; len(keys) > manyKeys {
		if few := overlapping(x.root, nil, &keyspace.Range{Lo: keys[0], Hi: keys[len(keys)-1]}, nil, most); len(few) < most {
			for _, c := range few {
				from, to := (&held.Claim{Keys: keys}).Within(c.span)
				r.eachBlockedBy(x, mode, keys[from:to], visit)
				keys = keys[to:]
			}
			return
		}
	}
	r.eachBlockedBy(x, mode, keys, visit)
}

func (r *Reporter) eachBlockedBy(x *index, mode keyspace.Mode, keys []keyspace.Key, visit func(*claim)) {
	for _, k := range keys {
		if !x.mayHave(k) {
			continue
		}
		at := keyspace.Range{Lo: k, Hi: k}
		r.found = overlapping(x.root, r.found[:0], &at, nil, math.MaxInt)
		for _, c := range r.found {
			if c.mode.Conflicts(mode) && c.meets(at) && c.counts(held.Lock{Keys: at}) {
				visit(c)
			}
		}
		clear(r.found)
	}
}

// compareGains goes through the claims that new ranges overlap, which may be any number, and returns how much work that was.
func (r *Reporter) compareGains(most int) (work int) {
	for work < most && len(r.gains) > 0 {
		g := &r.gains[0]
		r.found = r.found[:0]
		if x := r.claims[g.table]; x != nil && g.holder.branch != nil {
			r.found = overlapping(x.root, r.found, &g.span, g.after, most)
		}
		for _, c := range r.found {
			if h := g.holder.blocking(c); h != nil {
				r.block(c, h)
			}
			g.after = c
		}
		if work += 1 + len(r.found); len(r.found) < most {
			*g, r.gains = gain{}, r.gains[1:]
		}
		clear(r.found)
	}
	return work
}

// blocking returns the holding of h that is in the way of c, or nil.
func (h *holder) blocking(c *claim) *held.Holding {
	if holding := h.branch.Held.Holding(c.table); holding != nil && c.isBlockedBy(holding) {
		return holding
	}
	return nil
}

// block notes that h has come into the way of c, unless c has been abandoned since it was found.
func (r *Reporter) block(c *claim, h *held.Holding) {
	if !c.needs.Empty() && !r.addHold(c, h, c.needs.First().wait) {
		r.abandon(c)
	}
}

// addHold reports whether the edge fits in memory.
func (r *Reporter) addHold(c *claim, holding *held.Holding, payer *wait) bool {
	b := locktable.BranchOf(holding)
	if b.Doomed() || r.holds[holdKey{c, r.holders[b]}] != nil {
		return true
	}
	if c.holds.Len() > 0 && !r.charge(payer, holdBytes) {
		return false
	}
	h := &hold{holdKey: holdKey{c, r.holderOf(b)}}
	h.of, r.holds[h.holdKey] = h, h
	if h.holder.holds.Len() == 0 {
		r.cfg.Awaited(b)
	}
	c.holds.Push(&h.inClaim, h)
	h.holder.holds.Push(&h.inHolder, h)
	if r.publish(&h.edge, c.audience); c.holds.Len() > r.cfg.Slice {
		r.widenHolds(c, all) // while that is still a short step
	}
	if !c.contended {
		c.contended = true
		for n := range c.needs.All {
			r.widen(n, n.wait.waits.audience)
		}
	}
	return true
}

// Claimed reports whether an edge leads to b, if only from the claim of its own upgrade. Others can join that claim at any time.
func (r *Reporter) Claimed(b *locktable.Branch) bool {
	h := r.holders[b]
	return h != nil && h.holds.Len() > 0
}

// Awaited reports whether b is in the way of another branch's reported wait. Only then can it be on a cycle.
func (r *Reporter) Awaited(b *locktable.Branch) bool {
	h := r.holders[b]
	if h == nil {
		return false
	}
	for edge := range h.holds.All {
		if h.blocking(edge.claim) == nil {
			r.dropHold(edge)
			continue
		}
		for n := range edge.claim.needs.All {
			if n.wait.Branch != b {
				return true
			}
		}
	}
	return false
}

func (r *Reporter) dropHold(h *hold) {
	r.retract(&h.edge)
	delete(r.holds, h.holdKey)
	h.inHolder.Leave()
	if h.inClaim.Leave(); h.claim.holds.Len() > 0 {
		r.refund(holdBytes)
	}
	r.tidy(h.holder)
}

// testHold drops an edge that has lapsed.
func (r *Reporter) testHold(h *hold) {
	if h != nil && h.holder.blocking(h.claim) == nil {
		r.dropHold(h)
	}
}

// maxTested is the most edges that are looked at in the step in which their holder loses something.
const maxTested = 64

// Lost is part of locktable.Observer. A holder with very many edges keeps them all (rule 4): a settlement may unlock
// a row in each statement, and those who were waiting for just that row take their edges with them.
func (r *Reporter) Lost(b *locktable.Branch) {
	switch h := r.holders[b]; {
	case h == nil:
	case b.Doomed():
		r.Released(b)
	default:
		r.testPins(&h.pins)
		r.testPins(&h.waiting)
		if h.holds.Len() <= maxTested {
			for edge := range h.holds.All {
				r.testHold(edge)
			}
		}
	}
}

// Released is part of locktable.Observer.
func (r *Reporter) Released(b *locktable.Branch) {
	h := r.holders[b]
	if h == nil {
		return
	}
	delete(r.holders, b)
	h.branch = nil
	r.breakPinsTo(h)
	if r.dropHolds(h, maxTested); h.holds.Len() > 0 {
		r.leaving.Push(&h.inLeaving, h)
	}
}

func (r *Reporter) breakPinsTo(h *holder) {
	for p := range h.pins.All {
		r.breakPin(p, wire.Finding_LAPSED)
	}
}

// Resumed forgets the recalls of a branch that has a new session, since they may have been lost with the last one.
func (r *Reporter) Resumed(b *locktable.Branch) {
	if h := r.holders[b]; h != nil {
		h.recalls = nil
	}
}

func (r *Reporter) dropHolds(h *holder, most int) (dropped int) {
	for ; dropped < most && h.holds.Len() > 0; dropped++ {
		r.dropHold(h.holds.First())
	}
	return dropped
}

func (r *Reporter) dropLeaving(most int) (work int) {
	for h := r.leaving.First(); h != nil && work < most; h = r.leaving.First() {
		if work += r.dropHolds(h, most-work); h.holds.Len() == 0 {
			h.inLeaving.Leave()
		}
	}
	return work
}
