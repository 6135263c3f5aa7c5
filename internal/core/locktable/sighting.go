package locktable

import (
	"slices"
	"unsafe"

	"rowlock/internal/core/keyspace"
)

// The stamps of stamp.go change needlessly if a holder renews all its claims in the way after a lapse that concerned somebody else,
// or if a replacement changes its shape. So a call also remembers a few edges that have been read, each with the stamp that it showed,
// and shows that one for as long as the edge is known to have stood ever since. That is a stamp which the edge has had without a lapse
// in between, so it too differs from all that came before a lapse or come after one.
//
// A hard edge can lapse in just two ways, and after each the edges that it may concern are looked at again, within the same step:
//
//  1. The holder lets go of something that the call needs: see doubtSightings.
//  2. The call's need changes: see reviewSightings.
//
// What there is no time to look at is forgotten, which is always safe.

// A sightedEdge has stood since it showed a stamp.
type sightedEdge struct {
	holder *sighted
	stamp  uint32
}

// A sighted stands for a holding in all the sightings of it, so that they can be forgotten at once. Holdings are reused, also by other shards.
type sighted struct{ holding *holding }

func (s sightedEdge) stands() bool { return s.holder != nil && s.holder.holding != nil }

// sightings are a call's. An edge that has only been read is remembered if there is a free place among the first few.
// Once all places are taken only the last changes hands, or the checks of many cycles would each make another's fail.
type sightings []sightedEdge

const fewSightings, mostSightings = 2, 16

func (all sightings) cost() int64 { return int64(cap(all)) * int64(unsafe.Sizeof(sightedEdge{})) }

func (h *holding) forgetSightings() {
	if h.isSighted {
		s := h.txn.shard
		s.sighted[h].holding, h.isSighted = nil, false
		if delete(s.sighted, h); len(s.sighted) == 0 {
			s.sighted = nil // a map never shrinks by itself
		}
	}
}

// asSighted is kept beside h, because few holdings need it, and each byte of theirs counts against the ration of short transactions.
func (h *holding) asSighted() *sighted {
	s := h.txn.shard
	if s.sighted == nil {
		s.sighted = map[*holding]*sighted{}
	}
	if !h.isSighted {
		s.sighted[h], h.isSighted = &sighted{h}, true
	}
	return s.sighted[h]
}

func (all sightings) indexOf(h *holding) int {
	return slices.IndexFunc(all, func(s sightedEdge) bool { return s.holder != nil && s.holder.holding == h })
}

// sight returns the stamp of the hard edge from c to h. An edge that is suspected of being on a cycle takes the place of another if need be.
func (c *call) sight(h *holding, suspected bool, e *effort) uint32 {
	if at := c.sightings.indexOf(h); at >= 0 {
		return c.sightings[at].stamp
	}
	stamp, room := c.stampOf(h, e), fewSightings
	if suspected {
		room = mostSightings
	}
	if c.hasSteadyStamp(h) || c.inTail != nil { // no lapse is noted for a call in a tail
		return stamp
	}
	switch at := slices.IndexFunc(c.sightings, func(s sightedEdge) bool { return !s.stands() }); {
	case at >= 0 && at < room:
		c.sightings[at] = sightedEdge{h.asSighted(), stamp}
	case len(c.sightings) < room:
		before := c.sightings.cost()
		c.sightings = append(c.sightings, sightedEdge{h.asSighted(), stamp})
		h.txn.shard.resize(c, c.entries, c.bytes+c.sightings.cost()-before)
		h.txn.shard.reconcile()
	case suspected:
		c.sightings[room-1] = sightedEdge{h.asSighted(), stamp}
	}
	return stamp
}

// doubts are the calls whose sightings are to be reviewed when a holder has let go, and what it takes to find and review them.
type doubts struct {
	calls  []*call
	effort int
}

// mostDoubtEffort lets a scan give back a row that thousands wait for.
const mostDoubtEffort = 16 * DefaultSlice

// doubtSightings must come before h lets go of p, and settleDoubts must follow before h gains anything.
func (h *holding) doubtSightings(p *piece) {
	d := &h.txn.shard.scratch.doubts
	if h.isSighted && !h.table.wanted.conflicts(p, others(h), func(w *claim, _ keyspace.Range) step {
		d.effort++
		if w.call.sightings.indexOf(h) >= 0 {
			d.calls, d.effort = append(d.calls, w.call), d.effort+w.call.entries
		}
		if d.effort > mostDoubtEffort {
			return stop
		}
		return next
	}) {
		h.forgetSightings()
	}
}

// settleDoubts has nothing to do if doubtSightings has run out of time.
func (s *Shard) settleDoubts(h *holding) {
	d := &s.scratch.doubts
	for i := 0; i < len(d.calls) && h.isSighted; i++ {
		if at := d.calls[i].sightings.indexOf(h); at >= 0 {
			d.calls[i].reviewSighting(at)
		}
	}
	clear(d.calls)
	*d = doubts{calls: d.calls[:0]}
}

// reviewSightings forgets those whose edges have lapsed. It must follow every change to the need of c.
func (c *call) reviewSightings() {
	for i := range c.sightings {
		c.reviewSighting(i)
	}
}

func (c *call) reviewSighting(i int) {
	if s := c.sightings[i]; s.stands() {
		if _, soft, found := s.holder.holding.conflict(c.need); !found || soft {
			c.sightings[i] = sightedEdge{}
		}
	}
}
