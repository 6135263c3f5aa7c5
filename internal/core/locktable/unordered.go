package locktable

import (
	"cmp"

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
	return setFor(c) == watchedSet && (x.ordering > 0 || x.unordered[watchedSet].len() == mostScanned)
}

// noteRange must come before a range asks whom it confines.
func (x *index) noteRange() {
	x.ordering = mostScanned
	for set, n := &x.unordered[watchedSet], 0; set.len() > 0 && n < orderedByRange; n++ {
		e := cmp.Or(set.hashed.first, set.unhashed.first)
		x.putPoint(e, e.class)
	}
}

// A keySet hashes its latest points only when it is searched. Most waits are over before that.
type keySet struct {
	unhashed entryList
	hashed   entryList                    // those of a key and mode are neighbours
	groups   shrinkingMap[uint64, *entry] // the first of each
	classes  class                        // all since it was last empty
}

const mostUnhashed = 1 << 13

func (u *keySet) len() int { return u.unhashed.len + u.hashed.len }

func (u *keySet) has(c class) bool { return u.classes&c != 0 }

func groupOf(k keyspace.Key, mode keyspace.Mode) uint64 { return k.Hash() + uint64(mode) }

func (e *entry) group() uint64 { return groupOf(e.key, e.claim.Mode) }

func (u *keySet) add(e *entry, c class) {
	e.class, e.home, u.classes = c, unhashed, u.classes|c
	u.unhashed.insert(e, u.unhashed.last)
	u.hashAllBut(mostUnhashed)
}

func (u *keySet) hashAllBut(latest int) {
	for u.unhashed.len > latest {
		e := u.unhashed.first
		u.unhashed.remove(e)
		after := u.groups.of[e.group()]
		if e.home, e.isTop = hashed, after == nil; e.isTop {
			u.groups.put(e.group(), e)
			after = u.hashed.last
		}
		u.hashed.insert(e, after)
	}
}

func (u *keySet) remove(e *entry) {
	if e.home == unhashed {
		u.unhashed.remove(e)
	} else {
		u.hashed.remove(e)
	}
	if heir := e.right; e.isTop && heir != nil && !heir.isTop {
		heir.isTop = true
		u.groups.put(e.group(), heir)
	} else if e.isTop {
		u.groups.delete(e.group())
	}
	if e.class, e.home, e.isTop = 0, inTree, false; u.len() == 0 {
		u.classes = 0
	}
}

// An entryList is linked by left and right.
type entryList struct {
	first, last *entry
	len         int
}

// insert puts e after another, which is nil only if the list is empty.
func (l *entryList) insert(e, after *entry) {
	if l.len++; after == nil {
		l.link(e, nil)
	} else {
		l.link(e, after.right)
	}
	l.link(after, e)
}

func (l *entryList) remove(e *entry) {
	l.link(e.left, e.right)
	l.len--
}

func (l *entryList) link(left, right *entry) {
	if left == nil {
		l.first = right
	} else {
		left.right = right
	}
	if right == nil {
		l.last = left
	} else {
		right.left = left
	}
}

// meet is index.meet, in no particular order.
func (u *keySet) meet(c *held.Claim, q *search, visit visitor) bool {
	if !u.has(q.classes) {
		return true
	}
	u.hashAllBut(0)
	stops := func(e *entry) bool { return q.selects(e) && visit(e, only(e.key)) == stop }
	if c.Form != held.Keys {
		for e, seen := u.hashed.first, 0; e != nil && seen < mostScanned; e, seen = e.right, seen+1 {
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
			top := u.groups.of[groupOf(k, mode)]
			for e := top; e != nil && (e == top || !e.isTop); e = e.right {
				if e.key == k && stops(e) {
					return false
				}
			}
		}
	}
	return true
}
