package locktable

import (
	"slices"

	"rowlock/internal/core/held"
	"rowlock/internal/core/keyspace"
)

// A scope is the part of a table in which a call may reserve.
type scope struct {
	span   keyspace.Range
	extent extent
	coarse bool // a coarsened range is among its causes, held or awaited
	// If it lies in a range of a writing mode, this is that mode. The reservation is then
	// no stronger, so it holds up nobody who is not held up anyway.
	seal keyspace.Mode
}

type extent uint8

const (
	everywhere extent = iota
	inRange           // the span, which is what the ranges in its way have in common
	atKey             // the span, which is the key at which it is stuck
	nowhere
)

func (c *scope) sealed() bool { return c.seal != 0 }

func (c *scope) covers(k keyspace.Key) bool {
	return c.extent == everywhere || c.extent != nowhere && c.span.Contains(k)
}

func (c *scope) narrow(r keyspace.Range) {
	if c.extent == inRange {
		r = intersect(c.span, r)
	}
	c.span, c.extent = r, inRange
}

// meet takes in a range that blocks the call, and reports whether that is now its seal. A sealed call needs no other range:
// it is looked at again when that one goes.
func (c *scope) meet(r keyspace.Range, mode keyspace.Mode, coarse bool) (seals bool) {
	c.coarse = c.coarse || coarse
	switch {
	case c.sealed() && c.seal.Covers(mode):
	case mode.Writes():
		c.span, c.extent, c.seal = r, inRange, mode
		return true
	default:
		c.narrow(r)
	}
	return false
}

// giveUpAt is for a call that has more ranges in its way than one look sees. It keeps only the key at which it is parked.
func (c *scope) giveUpAt(k keyspace.Key) {
	if !c.sealed() {
		c.span = only(k)
	}
}

// weaken returns the mode in which a claim is reserved.
func (c *scope) weaken(mode keyspace.Mode) keyspace.Mode {
	if c.sealed() && mode.Covers(c.seal) {
		return c.seal
	}
	return mode
}

// wants returns the roles in which all that w needs is indexed. A hot range, or a settlement that widens, must not visit its whole queue.
func (w *Wait) wants() class {
	switch mayBar := w.standsAsideForShortRange() || w.hasHadEnoughRanges(); {
	case w.scope.sealed() && !(mayBar && w.needsMoreThan(w.scope.span)):
		return wanted
	case w.scope.extent == inRange && len(w.entries) == 1:
		return wanted | sealable
	}
	return wanted | sealable | confinable
}

func (w *Wait) needsMoreThan(r keyspace.Range) bool {
	return slices.ContainsFunc(w.need, func(c held.Claim) bool { return !r.Covers(c.Range) })
}

// confine wakes the calls that want something in c, which a range of h has just come to block: with by, only those behind that wait.
func (s *Shard) confine(h *holding, c *held.Claim, by *Wait) {
	q := search{roles: confinable, except: h.branch}
	if c.Form != held.Keys && c.Mode.Writes() {
		q.roles = sealable
	}
	h.table.index.meet(c, &q, func(e *entry, _ keyspace.Range) step {
		w := e.wait
		liesIn := w.scope.extent == inRange && c.Form != held.Keys && !c.Mode.Writes() && c.Range.Covers(w.scope.span)
		if !liesIn && (by == nil || by.olderThan(w)) {
			s.wake(w)
		}
		return next
	})
}
