package locktable

import (
	"cmp"
	"math"

	"rowlock/internal/clock"
	"rowlock/internal/core/held"
	"rowlock/internal/core/keyspace"
)

// An index finds a table's waits by what they want and reserve.
type index struct {
	points, spans tree
}

// A class says what an entry stands for. It has a byte for each role, with a bit in it for each mode.
type class uint64

// A role is a byte of ones. The first three are for reservations of exact keys, and say whom those bind.
// The next two are for reserved ranges.
const (
	inTurn        class = 0xff << (8 * iota) // later calls, unless they go first
	ahead                                    // those, and earlier newcomers too
	overdue                                  // all later calls
	passableRange                            // one that was asked for, until its call is overdue. It binds as inTurn does
	firmRange                                // any other. It binds all later calls
	wanted                                   // all that a wait needs, reserved or not
	sealable                                 // the same, unless it is sealed: a range in a writing mode that came to block it would change its reservation
	confinable                               // the same, if any range could

	reservedKeys  = inTurn | ahead | overdue
	reservedRange = passableRange | firmRange
	everyRole     = 0x0101010101010101
)

func inMode(m keyspace.Mode) class { return everyRole << m.Index() }

func against(m keyspace.Mode) class { return everyRole * class(m.Against()) }

// A step tells a search how to go on.
type step uint8

const (
	next    step = iota
	nextKey      // leave out the other entries at this key
	stop
)

// A search visits the entries of other branches that conflict with a claim: the highest keys first, and at each the youngest first.
type search struct {
	roles  class
	except *Branch
	before *Wait // unless nil, only waits that are older

	classes  class
	began    clock.Time
	skipping bool
	skip     keyspace.Key
}

type visitor func(e *entry, at keyspace.Range) step

// meet runs q over c, and reports false if it was told to stop.
func (x *index) meet(c *held.Claim, q *search, visit visitor) bool {
	q.begin(c)
	return q.spans(x.spans.root, c, bounds(c), visit) && q.points(&x.points, c, visit)
}

func (q *search) begin(c *held.Claim) {
	q.classes, q.began, q.skipping = q.roles&against(c.Mode), math.MaxInt64, false
	if q.before != nil {
		q.began = q.before.rank
	}
}

func (q *search) points(t *tree, c *held.Claim, visit visitor) bool {
	switch {
	case c.Form != held.Keys:
		return q.between(t.root, c.Range, visit)
	case len(c.Keys) > fewKeys || !q.enters(t.root): // many keys share the way down, and may be far more than the entries
		return q.keys(t.root, c.Keys, visit)
	}
	for i := len(c.Keys) - 1; i >= 0; i-- {
		if top := t.tops.find(c.Keys[i].Head()); top != nil && !q.keys(top, c.Keys[i:i+1], visit) {
			return false
		}
	}
	return true
}

func (x *index) has(c class) bool { return x.points.has(c) || x.spans.has(c) }

// mayHave is false only if no wait wants or reserves any of these keys, which are ascending.
func (x *index) mayHave(keys []keyspace.Key) bool {
	if x.points.root != nil {
		for i := range keys {
			if x.points.tops.find(keys[i].Head()) != nil {
				return true
			}
		}
	}
	return x.spans.root != nil && len(keys) > 0 && x.spans.root.spansOver(keyspace.Range{Lo: keys[0], Hi: keys[len(keys)-1]}, 1) > 0
}

// any reports whether q finds an entry that conflicts with c.
func (x *index) any(c *held.Claim, q *search) bool {
	return !x.meet(c, q, func(*entry, keyspace.Range) step { return stop })
}

// put gives e a class. With none it leaves the index.
func (x *index) put(e *entry, c class) {
	if e.kind == point {
		x.points.put(e, c)
	} else {
		x.spans.put(e, c)
	}
}

// skipFrom leaves out the remaining points at k and above.
func (q *search) skipFrom(k keyspace.Key) {
	if !q.skipping || k.Less(q.skip) {
		q.skipping, q.skip = true, k
	}
}

func (q *search) skips(e *entry) bool { return q.skipping && !e.key.Less(q.skip) }

func (q *search) enters(e *entry) bool {
	return e != nil && e.classes&q.classes != 0 && e.oldest <= q.began && (e.sole == nil || e.sole != q.except)
}

func (q *search) selects(e *entry) bool {
	return e.class&q.classes != 0 && e.wait.Branch != q.except && (q.before == nil || e.wait.olderThan(q.before))
}

func (q *search) visitPoint(e *entry, visit visitor) bool {
	if q.skips(e) || !q.selects(e) {
		return true
	}
	how := visit(e, only(e.key))
	if how == nextKey {
		q.skipFrom(e.key)
	}
	return how != stop
}

func (q *search) keys(e *entry, keys []keyspace.Key, visit visitor) bool {
	for ; len(keys) > 0 && q.enters(e); e = e.left {
		i, found := position(keys, e.key)
		if !q.skips(e) && (!q.keys(e.right, keys[i:], visit) || found && !q.visitPoint(e, visit)) {
			return false
		}
		if found && !q.skips(e) {
			i++
		}
		keys = keys[:i]
	}
	return true
}

func (q *search) between(e *entry, r keyspace.Range, visit visitor) bool {
	for ; q.enters(e); e = e.left {
		if q.skips(e) || r.Hi.Less(e.key) {
			continue
		}
		if !q.between(e.right, r, visit) {
			return false
		}
		if e.key.Less(r.Lo) {
			break
		}
		if !q.visitPoint(e, visit) {
			return false
		}
	}
	return true
}

func (q *search) spans(e *entry, c *held.Claim, around keyspace.Range, visit visitor) bool {
	for ; q.enters(e) && !e.reach.Less(around.Lo); e = e.left {
		if around.Hi.Less(e.key) {
			continue
		}
		if !q.spans(e.right, c, around, visit) {
			return false
		}
		if q.selects(e) {
			if at, meet := meeting(e.claim, c); meet && visit(e, at) == stop {
				return false
			}
		}
	}
	return true
}

// oldestAt returns the oldest of the points at k that q selects, or nil. It is for a search that is under way.
func (q *search) oldestAt(e *entry, k keyspace.Key) *entry {
	for ; q.enters(e); e = e.right {
		if e.key.Less(k) {
			continue
		}
		if older := q.oldestAt(e.left, k); older != nil || k.Less(e.key) {
			return older
		}
		if q.selects(e) {
			return e
		}
	}
	return nil
}

// A gap is the keys between two spans. An end that is nil is open.
type gap struct{ above, below *keyspace.Key }

func (g gap) isEnteredBy(e *entry) bool {
	return (g.above == nil || g.above.Less(e.claim.Range.Hi)) && (g.below == nil || e.key.Less(*g.below))
}

// oldestSpan returns the oldest span that q selects, that meets c and that enters g, or nil. It makes q.before the wait of that span.
func (q *search) oldestSpan(e *entry, c *held.Claim, g gap) (oldest *entry) {
	around := bounds(c)
	if !q.enters(e) || e.reach.Less(around.Lo) {
		return nil
	}
	if around.Hi.Less(e.key) {
		return q.oldestSpan(e.left, c, g)
	}
	first, second := e.left, e.right
	if first != nil && second != nil && second.oldest < first.oldest { // what is found first then rules out most of the rest
		first, second = second, first
	}
	oldest = q.oldestSpan(first, c, g)
	if q.selects(e) && g.isEnteredBy(e) {
		if _, meet := meeting(e.claim, c); meet {
			oldest, q.before, q.began = e, e.wait, e.began
		}
	}
	return cmp.Or(q.oldestSpan(second, c, g), oldest)
}

// spansOver counts the spans that overlap r, up to most.
func (e *entry) spansOver(r keyspace.Range, most int) (n int) {
	for ; e != nil && n < most && !e.reach.Less(r.Lo); e = e.left {
		if r.Hi.Less(e.key) {
			continue
		}
		if e.claim.Range.Overlaps(r) {
			n++
		}
		n += e.right.spansOver(r, most-n)
	}
	return n
}
