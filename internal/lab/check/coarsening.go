package check

import (
	"fmt"
	"slices"

	"rowlock/internal/keyspace"
)

// reportedRanges is the most ranges that a grant lists. One that lists so many may have left some out.
const reportedRanges = 16

func (h *holding) covers(span keyspace.Range) bool {
	return slices.ContainsFunc(h.ranges, func(r *claim) bool { return r.span.Covers(span) })
}

func widen(r *keyspace.Range, span keyspace.Range, empty bool) {
	if empty || span.Lo.Less(r.Lo) {
		r.Lo = span.Lo
	}
	if empty || r.Hi.Less(span.Hi) {
		r.Hi = span.Hi
	}
}

// anticipateCoarsening claims the gaps too, if k could be the call that passes the budget.
func (c *Checker) anticipateCoarsening(k *call) {
	h := k.holding
	entries := len(h.claims) + 2*len(h.ranges)
	if h.explicit {
		entries += len(h.claims)
	}
	if !h.hasHull || h.table.id.IsSharded() || entries <= h.table.Budget && h.reach == nil {
		return
	}
	known := h.reach
	if known != nil {
		c.drop(known)
	}
	h.reach = &claim{call: k, span: h.hull, mode: keyspace.Exclusive, kind: reach}
	h.table.spans = append(h.table.spans, h.reach)
	c.meet(h.reach, known)
}

// checkRanges takes in the ranges that k's grant reports.
func (c *Checker) checkRanges(k *call) {
	h, reported := k.holding, k.answer.Ranges
	if k.answer.Fence >= h.fence { // else a later grant's reply overtook this one
		h.fence = k.answer.Fence
		if !slices.EqualFunc(h.ranges, reported, func(cl *claim, r keyspace.Range) bool { return cl.span == r }) {
			c.replaceRanges(k)
		}
	}
	if len(h.ranges) > 0 {
		h.claims = slices.DeleteFunc(h.claims, func(cl *claim) bool {
			covered := cl.kind == exact && cl.answer != nil && h.covers(cl.span)
			if covered {
				c.drop(cl)
			}
			return covered
		})
	}
	// Once every call has been answered, the grants have said all that the transaction holds.
	if h.reach != nil && !h.unsure && len(reported) < reportedRanges &&
		!slices.ContainsFunc(h.txn.open, func(o *call) bool { return o.holding == h }) {
		c.drop(h.reach)
		h.reach = nil
	}
}

func (c *Checker) replaceRanges(k *call) {
	h, old := k.holding, k.holding.ranges
	h.ranges = nil
	for _, r := range k.answer.Ranges {
		if i := slices.IndexFunc(old, func(cl *claim) bool { return cl.span == r }); i >= 0 {
			h.ranges = append(h.ranges, old[i])
			old = slices.Delete(old, i, i+1)
			continue
		}
		cl := &claim{call: k, span: r, mode: keyspace.Exclusive, kind: coarsened}
		h.ranges, h.table.spans = append(h.ranges, cl), append(h.table.spans, cl)
		c.checkSmallest(cl, old)
		var known *claim
		if len(old) > 0 && r.Covers(old[0].span) {
			known = old[0]
		}
		c.meet(cl, known)
		c.hold(cl)
	}
	for _, cl := range old {
		if !h.covers(cl.span) && len(h.ranges) < reportedRanges {
			c.violate(Smallest, fmt.Sprintf("the range %v is no longer covered", cl.span), cl.answer, k.answer)
		}
		c.drop(cl)
	}
}

// checkSmallest requires a new range to end at keys that were asked for, and to leave none of them out.
func (c *Checker) checkSmallest(r *claim, old []*claim) {
	h, k := r.holding, r.call
	c.report.Verdicts[Smallest].Evidence++
	for _, end := range []keyspace.Key{r.span.Lo, r.span.Hi} {
		endsAt := func(cl *claim) bool { return cl.mode == keyspace.Exclusive && (cl.span.Lo == end || cl.span.Hi == end) }
		if !slices.ContainsFunc(h.claims, endsAt) && !slices.ContainsFunc(old, endsAt) {
			c.violate(Smallest, fmt.Sprintf("the range ends at %v, which was never asked for exclusive", end), k.ask, k.answer)
			return
		}
	}
	if h.explicit {
		return // then a new range need not be a replacement
	}
	if h.asked <= h.table.Budget {
		c.violate(Smallest, fmt.Sprintf("%d keys were coarsened under a budget of %d", h.asked, h.table.Budget), k.ask, k.answer)
	}
	for _, cl := range h.claims {
		// Beside other calls, k may have been granted after the one that coarsened.
		if cl.mode == keyspace.Exclusive && cl.held() && !r.span.Covers(cl.span) && (cl.call != k || !k.overlapped) {
			c.violate(Smallest, fmt.Sprintf("the replacement leaves out key %v", cl.span), cl.ask, cl.answer, k.answer)
			return
		}
	}
}

// checkBound does not take the owner's word for it: it also counts the granted keys that no range covers.
func (c *Checker) checkBound(k *call) {
	h, limit := k.holding, k.table.ExactLimit
	c.report.Verdicts[Bound].Evidence++
	c.report.MostEntries = max(c.report.MostEntries, k.answer.Entries)
	if k.answer.Entries > limit+2 {
		c.violate(Bound, fmt.Sprintf("%d entries are retained under a limit of %d", k.answer.Entries, limit), k.answer)
		return
	}
	if len(h.claims) <= h.table.Budget || len(h.ranges) >= reportedRanges {
		return
	}
	all, exclusive := map[keyspace.Key]bool{}, map[keyspace.Key]bool{}
	for _, cl := range h.claims {
		// A key inside an explicit range may cost nothing.
		if cl.kind == exact && cl.held() && (cl.mode == keyspace.Exclusive || !h.explicit) {
			all[cl.span.Lo] = true
			if cl.mode == keyspace.Exclusive && !h.table.id.IsSharded() {
				exclusive[cl.span.Lo] = true
			}
		}
	}
	if len(all) > limit+2 || len(exclusive) > h.table.Budget+2 {
		c.violate(Bound, fmt.Sprintf("%d granted keys lie outside its ranges under a budget of %d", len(all), h.table.Budget), k.ask, k.answer)
	}
}
