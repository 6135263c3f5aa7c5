package locktable

import (
	"slices"

	"rowlock/internal/core/held"
	"rowlock/internal/core/keyspace"
)

func only(k keyspace.Key) keyspace.Range { return keyspace.Range{Lo: k, Hi: k} }

// intersect returns what a and b have in common, which is upside down if that is nothing.
func intersect(a, b keyspace.Range) keyspace.Range {
	if a.Lo.Less(b.Lo) {
		a.Lo = b.Lo
	}
	if b.Hi.Less(a.Hi) {
		a.Hi = b.Hi
	}
	return a
}

// position returns where k is among ascending keys, or would be.
func position(keys []keyspace.Key, k keyspace.Key) (int, bool) {
	return slices.BinarySearchFunc(keys, k, keyspace.Key.Compare)
}

func bounds(c *held.Claim) keyspace.Range {
	if c.Form != held.Keys {
		return c.Range
	}
	return keyspace.Range{Lo: c.Keys[0], Hi: c.Keys[len(c.Keys)-1]}
}

// clip returns the part of c that lies in r, with its bounds as its Range, and whether there is any.
func clip(c held.Claim, r keyspace.Range) (held.Claim, bool) {
	if c.Form != held.Keys {
		c.Range = intersect(c.Range, r)
		return c, !c.Range.Hi.Less(c.Range.Lo)
	}
	from, to := c.Within(r)
	if from >= to {
		return c, false
	}
	c.Keys = c.Keys[from:to]
	c.Range = bounds(&c)
	return c, true
}

// meeting returns a key or range that a and b have in common, if there is one.
func meeting(a, b *held.Claim) (keyspace.Range, bool) {
	if k, found, known := a.FirstShared(b); known {
		return only(k), found
	}
	if a.Form != held.Keys || b.Form == held.Keys && len(b.Keys) < len(a.Keys) {
		a, b = b, a
	}
	part, some := clip(*a, bounds(b))
	if !some || a.Form != held.Keys {
		return part.Range, some
	}
	for _, k := range part.Keys {
		if _, found := position(b.Keys, k); found || b.Form != held.Keys {
			return only(k), true
		}
	}
	return keyspace.Range{}, false
}

// meetingLock returns where a claim meets a lock that is in its way.
func meetingLock(c *held.Claim, l *held.Lock) keyspace.Range {
	if l.Form == held.Keys {
		return l.Keys
	}
	at, _ := meeting(c, &held.Claim{Form: l.Form, Range: l.Keys})
	return at
}

func sameClaim(a, b held.Claim) bool {
	return a.Form == b.Form && a.Mode == b.Mode && held.SameKeys(a.Keys, b.Keys) && (a.Form == held.Keys || a.Range == b.Range)
}

func hasForm(need []held.Claim, form held.Form) bool {
	for i := range need {
		if need[i].Form == form {
			return true
		}
	}
	return false
}

func onlyKeys(need []held.Claim) bool {
	return !hasForm(need, held.Explicit) && !hasForm(need, held.Coarsened)
}

// fewKeys is the most that a short transaction is taken to lock in one table. It is the width of a keyMask.
const fewKeys = 64

func onlyFewKeys(need []held.Claim) bool { return onlyKeys(need) && held.CountKeys(need) <= fewKeys }

// A probe is room for a need of one key or range, so that asking about one allocates nothing.
type probe struct {
	need [1]held.Claim
	keys [1]keyspace.Key
}

func (p *probe) key(k keyspace.Key, mode keyspace.Mode) []held.Claim {
	p.keys[0] = k
	p.need[0] = held.Claim{Mode: mode, Keys: p.keys[:]}
	return p.need[:]
}

func (p *probe) lock(l *held.Lock) *held.Claim {
	if p.key(l.Keys.Lo, l.Mode); l.Form != held.Keys {
		p.need[0] = held.Claim{Form: l.Form, Mode: l.Mode, Range: l.Keys}
	}
	return &p.need[0]
}
