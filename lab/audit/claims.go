//go:build unix

package main

import (
	"cmp"
	"slices"
	"time"
)

const never = time.Duration(1 << 62)

// A claim is a call for locks, with what the record proves about it and what it merely allows.
type claim struct {
	*event
	end      time.Duration // of the call
	held     time.Duration // from To until then, Got and Ranges were certainly held
	kept     time.Duration // the same, or until it heard that it was a victim: rule 15 promises that, but no answer proves it
	lost     time.Duration // when it heard of its abort, if that was before it let go
	vouched  time.Duration // when it asked to let go, if Release then returned nil
	gone     time.Duration // from From until then, it may have been in the way
	left     time.Duration // when its transaction was gone
	cover    keys          // what it may have been coarsened into
	ends     keys          // the exclusive keys and endpoints asked for so far in the table
	distinct int           // at least what the transaction counted against the budget
}

func (c *claim) exclusive() keys {
	k := keys(0)
	for _, r := range c.Ranges {
		k |= r
	}
	if c.X {
		k |= c.Got
	}
	return k
}

// blocks reports whether w cannot be granted while c is held.
func (c *claim) blocks(w *claim) bool {
	return c.Txn != w.Txn && (w.Op == "lock" || w.Op == "range") && (c.exclusive()&w.Keys != 0 || w.X && c.Got&w.Keys != 0)
}

// conflicts reports whether what c and o were granted cannot be held at once.
func (c *claim) conflicts(o *claim) bool {
	return o.Txn != c.Txn && (c.exclusive()&(o.Got|o.exclusive()) != 0 || o.exclusive()&c.Got != 0)
}

func (c *claim) mayConflict(o *claim) bool {
	return c.Txn != o.Txn && ((c.X || o.X) && c.Keys&o.Keys != 0 || c.cover&(o.Keys|o.cover) != 0 || o.cover&c.Keys != 0)
}

// claimsOf works out one transaction's claims.
func (j *court) claimsOf(calls []*event) (claims []*claim) {
	// Without a release that succeeded, its locks last until its lease has ended.
	gone := max(calls[len(calls)-1].From, calls[len(calls)-1].To) + long + 2*longLease
	released := false
	for _, e := range calls {
		if e.Op == "release" && e.To != 0 && e.Err == "" {
			gone, released = min(gone, e.To), true
		}
	}
	for _, e := range calls {
		if e.Keys == 0 {
			continue
		}
		c := &claim{event: e, end: cmp.Or(e.To, gone), gone: gone, left: gone}
		c.count(calls)
		freed, told, aborted := never, never, never
		for _, o := range calls {
			undoes := o.Op == "rollback" && o.Max < e.N && e.N < o.N
			if o.To >= e.To {
				c.held = max(c.held, o.Trusted)
			}
			if o.Err == "deadlock" {
				told = min(told, o.To)
			}
			if o.Err == "aborted" {
				aborted = min(aborted, o.To)
			}
			if undoes || o.Op == "release" {
				freed = min(freed, o.From)
			}
			if undoes && o.To != 0 && o.Err == "" && c.cover == 0 {
				c.gone = min(c.gone, o.To)
			}
		}
		if c.held = min(c.held, freed); e.Err != "" || e.To == 0 {
			c.held = 0
		}
		if c.kept = c.held; c.held != 0 && told != never {
			c.kept = max(c.held, min(told, freed))
		}
		if released && e.Err == "" && e.To != 0 {
			c.vouched = freed
		}
		if aborted < min(told, freed) {
			c.lost = aborted
		}
		// Only an owner that is silent is not asked to confirm that a call which yields has left nothing.
		withdrawn := e.Err == "yield" && e.Obstacle != "" && !during(j.faults, e.From, e.To, nil) && !j.stalled(e.From, e.To, 0)
		if e.Err == "limit" || (e.Err == "conflict" || withdrawn) && !e.Table.IsSharded() {
			c.gone = min(c.gone, e.To)
		}
		claims = append(claims, c)
	}
	return claims
}

func (c *claim) count(calls []*event) {
	var exact keys
	for _, o := range calls {
		if o.Keys == 0 || o.Table != c.Table || o.From > c.end {
			continue
		}
		ends := o.Keys
		if o.Op == "range" {
			ends, c.distinct = of(o.Keys.first(), o.Keys.last()), c.distinct+2
		} else {
			exact |= o.Keys
		}
		if o.X {
			c.ends |= ends
		}
	}
	if c.distinct += exact.count(); c.distinct > budget && c.ends != 0 && !c.Table.IsSharded() {
		c.cover = span(c.ends.first(), c.ends.last())
	}
}

// judgeCalls checks what each answer says by itself (rules 6, 7 and 9).
func (j *court) judgeCalls(claims []*claim) {
	for _, c := range claims {
		if c.Err == "limit" {
			j.check("limit for a reason", c.distinct > budget, c.event)
		}
		if c.Op == "try" || c.Op == "available" {
			// Every call of a victim says so, but it must be a victim through another call.
			victim := c.Err == "deadlock" && !slices.ContainsFunc(j.txns[c.Txn], func(o *event) bool {
				return (o.Op == "lock" || o.Op == "range") && (o.Err == "deadlock" || o.Err == "timeout" || o.Err == "yield") && o.From < c.To
			})
			j.excusable("never waits", !c.Waited && !victim && c.Err != "timeout",
				c.Err == "timeout" && during(j.faults, c.From, c.To, nil), c.event)
		}
		if c.Got == 0 {
			continue
		}
		j.check("bound", c.Entries <= budget+2 && c.Got&^c.Keys == 0 && (c.Op != "available" || c.Got.count() <= limit), c.event)
		for _, r := range c.Ranges {
			asked := slices.ContainsFunc(j.txns[c.Txn], func(o *event) bool { return o.Op == "range" && o.X && o.Table == c.Table })
			ends := of(r.first(), r.last())
			j.check("range is the smallest cover", ends&^c.ends == 0 && (c.cover != 0 || asked), c.event)
		}
	}
}

// judgeBlocking requires that a call which was refused, queued or skipped a key had an unreleased claim in its way.
// A first call at a crowded table counts as excused.
func (j *court) judgeBlocking(claims []*claim) {
	var live []*claim
	for i, c := range claims {
		live = slices.DeleteFunc(live, func(o *claim) bool { return o.gone < c.From })
		skipped := c.Op == "available" && c.To != 0 && c.Err == "" && c.distinct <= budget && c.Got.count() < min(limit, c.Keys.count())
		stuck := c.Err == "timeout" && c.To-c.From >= long && !during(j.faults, c.From, c.To, nil)
		if c.Err == "conflict" || c.Waited || skipped || stuck {
			later := claims[i:]
			n, _ := slices.BinarySearchFunc(later, c.To, func(o *claim, t time.Duration) int { return cmp.Compare(o.From, t) })
			inTheWay := slices.ContainsFunc(live, c.mayConflict) || slices.ContainsFunc(later[:n], c.mayConflict)
			j.excusable("blocked for a reason", inTheWay, !inTheWay && j.keptOut(c), c.event)
		}
		live = append(live, c)
	}
}

// judgeHolds checks rules 1 and 20, in the order that the holds began.
func (j *court) judgeHolds(claims []*claim) {
	holds := slices.DeleteFunc(slices.Clone(claims), func(c *claim) bool { return c.held <= c.To })
	slices.SortFunc(holds, func(a, b *claim) int { return cmp.Compare(a.To, b.To) })
	var live []*claim
	type stamp struct {
		fence int64
		*event
	}
	var highest [64]struct{ any, exclusive stamp }
	for _, c := range holds {
		live = slices.DeleteFunc(live, func(o *claim) bool { return o.held <= c.To })
		other := c
		for _, o := range live {
			if c.conflicts(o) {
				other = o
			}
		}
		j.check("exclusion", other == c, other.event, c.event)
		live = append(live, c)
		for i, k := 0, c.Got; k != 0; i, k = i+1, k&(k-1) {
			h, mine := &highest[k.first()], stamp{c.Fences[i], c.event}
			before := h.exclusive
			if c.X {
				before, h.exclusive = h.any, mine
			}
			if before.event != nil && before.Txn != c.Txn {
				j.check("fences rise", mine.fence > before.fence, before.event, c.event)
			}
			if mine.fence > h.any.fence {
				h.any = mine
			}
		}
	}
}
