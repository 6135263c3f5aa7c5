package sim

import (
	"cmp"
	"slices"
	"time"

	"rowlock/internal/clock"
	"rowlock/internal/core/held"
	"rowlock/internal/core/keyspace"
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
	r.notePlaces(v, before)
	for _, w := range v.waits {
		if !w.mustReserve() {
			continue
		}
		p := r.passed[w.ask]
		if p == nil {
			p = &passing{seen: r.Now}
			r.passed[w.ask] = p
		}
		passes := func(l record) bool {
			return r.passes(l, w, p.seen, before.records) && !r.hasPlaceBefore(l, w, v, before) && !before.queuesFor(w, l.txn)
		}
		for _, h := range v.holds {
			if h.table != w.table || !slices.ContainsFunc(h.records, passes) || !slices.Contains(before.waits, w) || !r.isOldest(w, before) {
				continue
			}
			r.counts.Passed++
			r.Logf("%s passes %s", h.txn, w.call)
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

func (r *run) isOldest(w wait, s *sight) bool {
	return !slices.ContainsFunc(s.waits, func(o wait) bool {
		return o.ask != w.ask && o.table == w.table && o.need.all&w.need.all != 0 && r.places[o.ask].earliest <= w.dated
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
	if w.lagging && !l.conflicts(claimOf(w.need.all, keyspace.NoKeyUpdate)) { // it does not yet reserve its key against KeyShare (rule 4.3)
		return false
	}
	c := l.txn.callOf(l.number)
	endsCycle := c.reordered || r.views[w.shard].node.Reordering // rule 13.3
	// An owner knows a call's age only by its client's clock (rule 4.2).
	later := c.began-seen > r.Now-c.began-clock.Discount(r.Now-c.began)
	return later && !l.txn.keepsPlace && !endsCycle && !slices.ContainsFunc(before, letsThrough)
}

// queuesFor reports whether w stands behind a call that t is in the way of. To queue behind w would make a cycle of t (rule 13.3).
func (s *sight) queuesFor(w wait, t *txn) bool {
	for range s.waits {
		i := slices.IndexFunc(s.waits, func(o wait) bool { return o.ask == w.ahead })
		if i < 0 {
			return false
		}
		w = s.waits[i]
		if w.txn != t && slices.ContainsFunc(s.records, func(l record) bool { return l.txn == t && l.table == w.table && l.conflicts(w.need) }) {
			return true
		}
	}
	return false
}

// A place is how early rule 4.2 lets a call stand. It is worked out from the calls' own ages, and not from the order that their owner has chosen.
type place struct {
	opening  clock.Time // if it opens a phase
	earliest clock.Time // or joins one. A place that is only borrowed is not lent on, so each phase must close
}

// notePlaces is for the calls that have just come, or are still outside.
func (r *run) notePlaces(v *view, before *sight) {
	for _, w := range v.waits {
		p, known := r.places[w.ask]
		if known && !slices.ContainsFunc(before.waits, func(o wait) bool { return o.ask == w.ask && o.outside }) {
			continue
		}
		if !known {
			p = place{w.dated, w.dated}
		}
		r.places[w.ask] = r.lowerPlace(p, w.call, w.table, w.need, v, before)
	}
	for _, w := range v.waits {
		if p := r.places[w.ask]; p.earliest < w.dated && !slices.ContainsFunc(before.waits, func(o wait) bool { return o.ask == w.ask }) {
			r.counts.Phased++
		}
	}
}

// lowerPlace takes in the calls that wait for the keys which c wants to share.
func (r *run) lowerPlace(p place, c *call, table int, need claim, v *view, before *sight) place {
	need = need.without(need.written)
	for _, o := range slices.Concat(before.waits, v.waits) {
		if o.txn == c.txn || o.table != table || o.manner != wire.Manner_WAIT || o.outside {
			continue
		}
		if o.need.written&need.all != 0 {
			p.opening = min(p.opening, o.dated.Add(wire.LongAfter))
		}
		if theirs := o.need.without(o.need.written); theirs.sharesModeWith(need) {
			p.earliest = min(p.earliest, cmp.Or(r.places[o.ask].opening, o.dated))
		}
	}
	p.earliest = min(p.earliest, p.opening)
	return p
}

// sharesModeWith reports whether two claims without written keys have a key in the same mode. Two modes on one key count for both.
func (c claim) sharesModeWith(o claim) bool {
	onlyChecked := func(c claim) keySet { return c.all &^ c.shared &^ c.incremented }
	return c.shared&o.shared|c.incremented&o.incremented|onlyChecked(c)&onlyChecked(o) != 0
}

// hasPlaceBefore reports whether l has been granted in a phase that may stand before w.
func (r *run) hasPlaceBefore(l record, w wait, v *view, before *sight) bool {
	c, p := l.txn.callOf(l.number), place{w.dated, w.dated}
	for _, o := range before.waits {
		if o.call == c && o.table == l.table && o.manner == wire.Manner_WAIT && !o.outside {
			return r.places[o.ask].earliest < w.dated
		}
	}
	return r.lowerPlace(p, c, l.table, c.claimIn(l.table), v, before).earliest < w.dated
}
