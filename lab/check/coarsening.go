package check

import (
	"fmt"
	"slices"

	"rowlock/internal/core/keyspace"
)

// reportedRanges is the most ranges that a grant lists. One that lists so many may have left some out.
const reportedRanges = 16

// covers reports whether one of h's ranges absorbs a lock on span.
func (h *holding) covers(span keyspace.Range, mode keyspace.Mode) bool {
	return slices.ContainsFunc(h.ranges, func(r *claim) bool { return doesFor(r.mode, mode) && r.span.Covers(span) })
}

// hasKey reports whether h has a claim on key in just that mode.
func (h *holding) hasKey(key keyspace.Key, mode keyspace.Mode) bool {
	within := extentOf(keyspace.Range{Lo: key, Hi: key})
	for _, k := range h.calls {
		if k.mode != mode || !k.extent.overlaps(within) {
			continue
		}
		for nth, asked := range k.ask.Keys {
			if asked == key && k.isStaked(nth) {
				return true
			}
		}
	}
	return false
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
	entries := h.count + 2*len(h.ranges)
	if h.explicit != nil {
		entries = min(entries+h.count, h.entries)
	}
	if h.table.id.IsSharded() || entries <= h.table.Budget && !h.mayHaveCoarsened() {
		return
	}
	h.passedBudget = true
	for i := range h.writes {
		w := &h.writes[i]
		if w.reach != nil {
			w.reach.drop()
		}
		if w.mode != 0 {
			w.reach = c.stakeRange(k, w.hull, w.mode, reach, w.reach)
		}
	}
}

// checkRanges takes in the ranges that k's grant reports.
func (c *Checker) checkRanges(k *call) {
	h, reported := k.holding, k.answer.Ranges
	if h.table.id.IsSharded() || k.undone {
		return // a sharded table has only ranges that were asked for, and those have their claims
	}
	if k.answer.Fence >= h.fence { // else a later grant's reply overtook this one
		h.fence = k.answer.Fence
		if !slices.EqualFunc(h.ranges, reported, func(cl *claim, r keyspace.Range) bool { return cl.span == r }) ||
			!slices.EqualFunc(h.ranges, k.answer.RangeModes, func(cl *claim, m keyspace.Mode) bool { return cl.mode == m }) {
			c.replaceRanges(k)
		}
		// It has told of whatever the calls before it left. But behind the public API, one that has failed for its caller can go on.
		if k.asked > h.untoldUntil && k.txn.via == "" {
			h.untold = nil
		}
	}
	if len(h.ranges) > 0 {
		c.foldKeys(h)
	}
	// Once every call has been answered, the grants have said all that the transaction holds.
	if h.mayHaveCoarsened() && !h.unsure && len(reported) < reportedRanges &&
		!slices.ContainsFunc(k.txn.open, func(o *call) bool { return o.holding == h }) {
		h.dropReaches()
	}
}

func (c *Checker) replaceRanges(k *call) {
	h, old := k.holding, k.holding.ranges
	h.ranges = nil
	var fresh []*claim
	for nth, r := range k.answer.Ranges {
		mode := k.answer.RangeModes[nth]
		if i := slices.IndexFunc(old, func(cl *claim) bool { return cl.span == r && cl.mode == mode }); i >= 0 {
			h.ranges = append(h.ranges, old[i])
			old = slices.Delete(old, i, i+1)
			continue
		}
		var known *claim
		if i := slices.IndexFunc(old, func(cl *claim) bool { return cl.mode == mode }); i >= 0 && r.Covers(old[i].span) {
			known = old[i]
		}
		cl := c.stakeRange(k, r, mode, coarsened, known)
		h.ranges, fresh = append(h.ranges, cl), append(fresh, cl)
		c.holdRange(cl)
	}
	for _, cl := range fresh {
		c.checkSmallest(cl, slices.Concat(old, h.former))
	}
	for _, cl := range old {
		// A grant leaves out the range of another call that is still open.
		open := func(r *claim) bool {
			return r.span == cl.span && r.call != k && (r.answer == nil || !r.answer.At.Before(k.ask.At))
		}
		if !h.covers(cl.span, cl.mode) && len(h.ranges) < reportedRanges && !slices.ContainsFunc(h.explicit, open) {
			c.violate(Smallest, fmt.Sprintf("the range %v is no longer covered", cl.span), cl.answer, k.answer)
		}
		cl.drop()
	}
}

// checkSmallest requires a new range to end at keys that were asked for in its mode, and to leave none of them out.
func (c *Checker) checkSmallest(r *claim, old []*claim) {
	h, k := r.holding, r.call
	c.report.Verdicts[Smallest].Evidence++
	for _, end := range []keyspace.Key{r.span.Lo, r.span.Hi} {
		endsAt := func(cl *claim) bool { return cl.mode == r.mode && (cl.span.Lo == end || cl.span.Hi == end) }
		if !slices.ContainsFunc(old, endsAt) && !slices.ContainsFunc(h.explicit, endsAt) && !h.hasKey(end, r.mode) {
			c.violate(Smallest, fmt.Sprintf("the range ends at %v, which was never asked for %v", end, r.mode), k.ask, k.answer)
			return
		}
	}
	if h.explicit != nil || slices.ContainsFunc(h.former, func(cl *claim) bool { return cl.span == r.span }) {
		return // then it need not be a new replacement
	}
	if h.entries <= h.table.Budget {
		c.violate(Smallest, fmt.Sprintf("%d keys were coarsened under a budget of %d", h.entries, h.table.Budget), k.ask, k.answer)
	}
	if h.table.KeepsGaps {
		return
	}
	for cl := range h.claims {
		// Beside other calls, k may have been granted after the one that coarsened.
		if cl.mode != r.mode || !cl.held() || r.span.Covers(cl.span) || cl.call == k && k.overlapped || c.mayPostdate(&cl, k) {
			continue
		}
		// A key that is held exclusive needs no weaker record.
		if r.mode == keyspace.Exclusive || !h.covers(cl.span, keyspace.Exclusive) && !h.hasKey(cl.span.Lo, keyspace.Exclusive) {
			c.violate(Smallest, fmt.Sprintf("the replacement leaves out key %v", cl.span), cl.ask, cl.answer, k.answer)
			return
		}
	}
}

// mayPostdate reports whether cl can have been granted after the replacement of which k tells. Otherwise that covers it (rule 7.2).
// A fence says when a call was granted last, but it may have coarsened before: if it gave its part back, or its answer was lost.
func (c *Checker) mayPostdate(cl *claim, k *call) bool {
	earlier := func(o *call) bool {
		if o == nil || o.holding != k.holding || o.sharesPart(cl.call) || o.asked > cl.answer.At.Latest {
			return false
		}
		return !o.granted() || o.answer.Fence < cl.answer.Fence || o.joined() || !c.wasPrompt(o.txn, period{o.asked, o.answer.At.Latest})
	}
	return earlier(k) || earlier(k.untold) || slices.ContainsFunc(k.txn.open, earlier)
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
	if picked, most := len(k.answer.More().Picked), k.ask.More().Limit; picked > most || slices.Contains(k.answer.More().Picked, -1) {
		c.violate(Bound, "LockAvailable took more than it was asked to", k.ask, k.answer)
	}
	budget := h.table.Budget
	if h.table.Adaptive {
		budget = limit
	}
	if k.undone || h.count <= budget || len(h.ranges) >= reportedRanges {
		return
	}
	all, written := map[keyspace.Key]bool{}, map[keyspace.Key]bool{}
	for cl := range h.claims {
		// Grants tell only of ranges in the writing modes, and on a sharded table this checker does not take them in. A key inside another may cost nothing.
		mayBeCovered := h.explicit != nil && (!cl.mode.Writes() || h.table.id.IsSharded())
		if cl.kind == exact && cl.held() && !mayBeCovered && !h.covers(cl.span, cl.mode) {
			all[cl.span.Lo] = true
			if cl.mode.Writes() && !h.table.id.IsSharded() {
				written[cl.span.Lo] = true
			}
		}
	}
	if len(all) > limit+2 || len(written) > budget+2 {
		c.violate(Bound, fmt.Sprintf("%d granted keys lie outside its ranges under a budget of %d", len(all), budget), k.ask, k.answer)
	}
}
