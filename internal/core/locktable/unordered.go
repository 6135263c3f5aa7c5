package locktable

import (
	"rowlock/internal/core/held"
	"rowlock/internal/core/keyspace"
)

// The calls of a backlog want millions of keys, and reserve few of them. In the tree the others would slow every call in the table,
// though only two questions are asked about them, both rare. So they are kept in hash sets:
const (
	// A holder asks whether it is in anybody's way. That is all for a call in a tail, or one that a range has sealed.
	idleSet = iota
	// For other calls, a new range asks whom it confines. That takes a scan, so this set is bounded, and shrinks while ranges come.
	watchedSet
)

const (
	// mostScanned takes under a millisecond. A call of the idle set that a scan misses is found when it is next looked at.
	mostScanned    = 1 << 16
	orderedByRange = 1 << 10
)

func setFor(c class) int {
	if c&^wanted == 0 {
		return idleSet
	}
	return watchedSet
}

func (x *index) needsOrder(c class) bool {
	if c == 0 || c&reservedKeys != 0 {
		return true
	}
	x.ordering = max(x.ordering-1, 0)
	return setFor(c) == watchedSet && (x.ordering > 0 || x.unordered[watchedSet].len == mostScanned)
}

// noteRange must come before a range asks whom it confines.
func (x *index) noteRange() {
	x.ordering = mostScanned
	for set, n := &x.unordered[watchedSet], 0; set.len > 0 && n < orderedByRange; n++ {
		x.putPoint(set.first, set.first.class)
	}
}

// A keySet is one list of points, by left and right, in which those of a key and mode are neighbours.
type keySet struct {
	first, last *entry
	groups      map[uint64]*entry // the first of each
	len         int
	classes     class // all since it was last empty
}

func (u *keySet) has(c class) bool { return u.classes&c != 0 }

func groupOf(k keyspace.Key, mode keyspace.Mode) uint64 { return k.Hash() + uint64(mode) }

func (e *entry) group() uint64 { return groupOf(e.key, e.claim.Mode) }

func (u *keySet) add(e *entry, c class) {
	e.class, e.unordered, u.classes, u.len = c, true, u.classes|c, u.len+1
	if u.groups == nil {
		u.groups = map[uint64]*entry{}
	}
	group := e.group()
	after := u.groups[group]
	if e.isTop = after == nil; e.isTop {
		u.groups[group], after = e, u.last
	}
	if after == nil {
		u.link(e, nil)
	} else {
		u.link(e, after.right)
	}
	u.link(after, e)
}

func (u *keySet) remove(e *entry) {
	u.link(e.left, e.right)
	switch heir := e.right; {
	case u.first == nil:
		u.groups, u.classes = nil, 0 // a map never shrinks
	case e.isTop && heir != nil && !heir.isTop:
		u.groups[e.group()], heir.isTop = heir, true
	case e.isTop:
		delete(u.groups, e.group())
	}
	e.class, e.unordered, e.isTop, u.len = 0, false, false, u.len-1
}

func (u *keySet) link(left, right *entry) {
	if left == nil {
		u.first = right
	} else {
		left.right = right
	}
	if right == nil {
		u.last = left
	} else {
		right.left = left
	}
}

// meet is index.meet, in no particular order.
func (u *keySet) meet(c *held.Claim, q *search, visit visitor) bool {
	if !u.has(q.classes) {
		return true
	}
	stops := func(e *entry) bool { return q.selects(e) && visit(e, only(e.key)) == stop }
	if c.Form != held.Keys {
		for e, seen := u.first, 0; e != nil && seen < mostScanned; e, seen = e.right, seen+1 {
			if c.Range.Contains(e.key) && stops(e) {
				return false
			}
		}
	}
	for _, k := range c.Keys {
		for _, mode := range keyspace.Modes {
			if !u.has(q.classes & inMode(mode)) {
				continue
			}
			top := u.groups[groupOf(k, mode)]
			for e := top; e != nil && (e == top || !e.isTop); e = e.right {
				if e.key == k && stops(e) {
					return false
				}
			}
		}
	}
	return true
}
