package check

import (
	"slices"

	"rowlock/internal/clock"
)

// A cycle that is not late may hide one that is: one that closed at another time, or whose members were heard from
// later, or that no member's fault excuses. There are too many cycles to try each. But when one is late depends only
// on when it closed and on which faults touch it, and with those fixed it takes one search to find it.

// seekLate finds the late cycles that were closed by a link from one of these transactions, no two with a call in common.
func (c *Checker) seekLate(closers []*txn, member func(*txn) bool) {
	for _, t := range closers {
		for _, k := range t.open {
			if !c.mayBeLate(k) {
				continue
			}
			for _, closed := range k.closings() {
				c.seekClosedBy(k, closed, member)
			}
		}
	}
}

func (c *Checker) mayBeLate(k *call) bool { return k.txn.believedAt().Sub(k.ask.At.Latest) > c.limit() }

// closings returns when k may have closed a cycle: as it was asked, or as a rival that was waiting too was granted.
func (k *call) closings() []clock.Time {
	times := []clock.Time{k.ask.At.Latest}
	for b := range k.holders {
		at := b.answer.At.Latest
		if at > times[0] && slices.ContainsFunc(b.txn.open, func(o *call) bool { return o.ask.At.Latest <= at }) {
			times = append(times, at)
		}
	}
	return times
}

func (c *Checker) seekClosedBy(k *call, closed clock.Time, member func(*txn) bool) {
	// Those that need every member to have a longer lease are left to judgeCycle.
	relevant := slices.DeleteFunc(c.delays(), func(o stall) bool { return o.among != nil }).excusing(closed, c.limit())
	for touching, avoided := range relevant.choices {
		due := closed.Add(c.limit() + touching.excusing(closed, c.limit()).extra(closed))
		s := cycleSearch{id: c.newSearch(), since: closed, home: k.txn}
		s.member = func(t *txn) bool { return t.believedAt() > due && member(t) && !t.reported() }
		s.allows = func(l link) bool {
			return (l.waiter.txn != k.txn || l.waiter == k && l.since() == closed) &&
				!slices.ContainsFunc(avoided, func(o stall) bool { return o.touches(l) })
		}
		if cycle := s.from(k.txn); cycle != nil {
			c.judgeCycle(cycle)
			return
		}
	}
}

// behind returns a victim and all that it waits for, directly or not, who have waited long enough to be on a late cycle.
func (c *Checker) behind(victim *txn, member func(*txn) bool) (all []*txn) {
	s := cycleSearch{id: c.newSearch(), since: c.now.Add(-c.limit()), home: new(txn)} // so that it finds no cycle to stop at
	s.member = func(t *txn) bool {
		if !slices.ContainsFunc(t.open, c.mayBeLate) || !member(t) {
			return false
		}
		all = append(all, t)
		return true
	}
	s.from(victim)
	return all
}
