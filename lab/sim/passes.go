package sim

import (
	"cmp"
	"slices"
	"time"

	"rowlock/internal/core/held"
	"rowlock/internal/net/wire"
)

// mostPasses is that of rule 4.3. Most seeds set a lower bound.
const mostPasses = 64

// A passing is how often a wait has been passed since a view first showed it.
type passing struct {
	seen  time.Duration
	times int
}

// countPasses follows a step of an owner, and counts the later calls that it has granted the key of an earlier one.
func (r *run) countPasses(v *view, before *sight) {
	for _, w := range v.waits {
		if !w.mustReserve() {
			continue
		}
		p := r.passed[w.ask]
		if p == nil {
			p = &passing{seen: r.Now}
			r.passed[w.ask] = p
		}
		passes := func(l record) bool { return r.passes(l, w, p.seen, before.records) }
		for _, h := range v.holds {
			if h.table != w.table || !slices.ContainsFunc(h.records, passes) || !slices.Contains(before.waits, w) || !before.isOldest(w) {
				continue
			}
			r.counts.Passed++
			if p.times++; p.times > int(cmp.Or(r.Bounds.Passes, mostPasses)) {
				r.fail(FewPasses, "%s has been passed %d times, the last by %s", w.call, p.times, h.txn)
			}
		}
	}
}

// mustReserve is false for a call that may leave its key to others, by rules 4.4, 4.6, 4.7 and 4.10.
func (w wait) mustReserve() bool {
	return w.manner == wire.Manner_WAIT && !w.outside && !w.inTail && w.need.all.len() == 1 && !w.spans && w.Deadline == 0
}

func (s *sight) isOldest(w wait) bool {
	return !slices.ContainsFunc(s.waits, func(o wait) bool {
		return o.ask != w.ask && o.table == w.table && o.need.all&w.need.all != 0 && o.rank <= w.rank
	})
}

// passes reports whether l is a later call's, and has just come into the way of w.
func (r *run) passes(l record, w wait, seen time.Duration, before []record) bool {
	inWay := func(o record) bool { return o.txn == l.txn && o.table == w.table && o.conflicts(w.need) }
	if l.txn == w.txn || l.form == held.Coarsened || !inWay(l) || slices.ContainsFunc(before, inWay) {
		return false
	}
	letsThrough := func(o record) bool { // rule 4.9
		return o.table == w.table && o.form != held.Keys && o.written&w.need.all != 0 && !o.conflicts(l.claim)
	}
	c := l.txn.callOf(l.number)
	endsCycle := c.reordered || r.views[w.shard].node.Reordering // rule 13.3
	return c.began > seen && !l.txn.keepsPlace && !endsCycle && !slices.ContainsFunc(before, letsThrough)
}
